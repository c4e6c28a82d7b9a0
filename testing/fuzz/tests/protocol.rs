//! Notices when what nodes send each other changes, but the number of the protocol does not.
//!
//! Each format has a fingerprint, and the folder `protocols` has those of each number. A decoder's
//! fingerprint is a hash of what it makes of fixed random bytes. So it follows every field and
//! variant, however deeply nested, and ignores their names. Engines send each other opaque bytes, so
//! theirs is a hash of all that they send while they run some fixed calls.

use std::fmt::Write;
use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::worker::{PeerFrame, PeerMessage};
use epochwright_cluster::{
    ControlRecord, CopyRequest, Handshake, Heartbeat, HeartbeatAnswer, Preview, ReadBatch,
    Subscription, WorkerFrame, WorkerStats,
};
use epochwright_engine::{
    Application, Batch, Engine, Input, Lockstep, Placement, Reply, Stamp, Unmonitored,
};
use epochwright_link::PROTOCOL;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

type Recode = fn(&[u8]) -> Option<Vec<u8>>;

const DECODERS: [(&str, Recode); 13] = [
    ("handshake", |bytes| Some(Handshake::decode(bytes).ok()?.encode())),
    ("heartbeat", |bytes| Some(Heartbeat::decode(bytes).ok()?.encode())),
    ("answer to a heartbeat", |bytes| Some(HeartbeatAnswer::decode(bytes).ok()?.encode())),
    ("worker statistics", |bytes| Some(WorkerStats::decode(bytes).ok()?.encode())),
    ("preview", |bytes| Some(Preview::decode(bytes).ok()?.encode())),
    ("peer message", |bytes| Some(PeerMessage::decode(bytes).ok()?.encode())),
    ("subscription", |bytes| Some(Subscription::decode(bytes).ok()?.encode())),
    ("request for copies", |bytes| Some(CopyRequest::decode(bytes).ok()?.encode())),
    ("embedded log", epochwright_log::embedded::recode_request),
    ("worker frame", |bytes| {
        Some(WorkerFrame::decode(&Bytes::copy_from_slice(bytes)).ok()?.0.encode())
    }),
    ("peer frame", |bytes| {
        // A frame must end where its contents do.
        let (bytes, mut again) = (Bytes::copy_from_slice(bytes), Vec::new());
        let frame = (0..100).find_map(|end| PeerFrame::decode(&bytes.slice(..end)).ok())?;
        frame.encode(&mut again);
        Some(again)
    }),
    ("reply", |bytes| {
        let mut again = Vec::new();
        Reply::read_all(bytes).next()?.ok()?.write(&mut again);
        Some(again)
    }),
    ("control record", |bytes| {
        // Random bytes never spell a field's name, so they are read in the format that has no names.
        let mut record = [&[2], bytes].concat();
        record.extend(crc_fast::crc32_iso_hdlc(&record).to_le_bytes());
        Some(ControlRecord::decode(&record).ok()?.encode())
    }),
];

/// Bytes that are mostly 0 and 1, as lengths, options and booleans must be.
fn sample(number: u64) -> Vec<u8> {
    let byte = |place: u64| {
        let [kind, value, ..] = xxh3_64(&(number << 16 | place).to_le_bytes()).to_le_bytes();
        match u64::from(kind) % (8 + number % 64) {
            _ if place == 0 => value % 24,
            0 => value,
            1 | 2 => value % 16,
            3..7 => 1,
            _ => 0,
        }
    };
    (0..200).map(byte).collect()
}

fn of_decoder(name: &str, recode: Recode, samples: &[Vec<u8>]) -> u64 {
    let (mut hash, mut accepted) = (Xxh3::new(), 0);
    for again in samples.iter().map(|sample| recode(sample)) {
        accepted += usize::from(again.is_some());
        hash.update(&again.map_or(0, |again| xxh3_64(&again)).to_le_bytes());
    }
    assert!(accepted >= 500, "only {accepted} samples are a {name}");
    hash.digest()
}

/// The fingerprints of the input, of the engines' messages, and of what they redo, plan and answer.
fn of_engines() -> [(&'static str, u64); 3] {
    let application: Arc<dyn Application> = Arc::new(larkspur::application());
    let mut cluster =
        Lockstep::new(&application, &Placement::even(12, 3), || Box::new(Unmonitored));
    let [mut records, mut messages, mut outcomes] = [(); 3].map(|()| Xxh3::new());
    for (epoch, record) in (1..).zip(epochwright_fuzz::sale()) {
        records.update(&ReadBatch::encode(1, record.clone()));
        let shards = vec![vec![Batch::verify(record.into()).unwrap()]];
        let stamp = Stamp { time: epoch * 1_000_000, seed: epoch };
        let reports =
            cluster.run_watched(&Input { stamp, shards, ..Input::default() }, |_, sent| {
                sent.iter()
                    .flat_map(|it| &it.message_batches)
                    .for_each(|it| messages.update(&it.1));
            });
        for (report, engine) in reports.iter().zip(&mut cluster.engines) {
            let mut encoded = Vec::new();
            epochwright_engine::append(
                &mut encoded,
                &(report.digest, &report.plan, engine.take_writes().encoded().to_vec()),
            );
            outcomes.update(&encoded);
            report.replies.iter().for_each(|(_, replies)| outcomes.update(replies));
        }
    }
    [("input record", records), ("engine messages", messages), ("epoch outcome", outcomes)]
        .map(|(name, hash)| (name, hash.digest()))
}

#[test]
fn the_formats_are_those_of_the_protocols_number() {
    let samples = Vec::from_iter((0..30_000).map(sample));
    let decoders = DECODERS.map(|(name, recode)| (name, of_decoder(name, recode, &samples)));
    let engines = std::thread::Builder::new().stack_size(Engine::STACK_BYTES).spawn(of_engines);
    let mut found = String::new();
    for (name, fingerprint) in decoders.into_iter().chain(engines.unwrap().join().unwrap()) {
        writeln!(found, "{fingerprint:016x} {name}").unwrap();
    }

    let path = format!("tests/protocols/{PROTOCOL}");
    if std::env::var_os("RECORD_PROTOCOL").is_some() {
        fs::write(&path, &found).unwrap();
    }
    let recorded = fs::read_to_string(&path).unwrap_or_default();
    let changed = Vec::from_iter(found.lines().filter(|line| !recorded.contains(line)));
    assert!(
        changed.is_empty(),
        "these formats are not those in {path}: {changed:#?}. If a release has protocol {PROTOCOL}, \
         raise PROTOCOL in crates/link/src/greeting.rs. Then run this test with RECORD_PROTOCOL=1"
    );
}
