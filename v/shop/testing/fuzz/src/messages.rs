//! What nodes send each other, and the records of the input and control logs.
//!
//! The first byte chooses the decoder. What it accepts must survive being encoded again.

use bytes::Bytes;
use epochwright_cluster::worker::{PeerFrame, PeerMessage};
use epochwright_cluster::{
    ControlLog, ControlRecord, Handshake, Heartbeat, Preview, Subscription, WorkerStats,
};
use epochwright_engine::{Batch, BatchWriter, Malformed, Reply};
use xxhash_rust::xxh3::xxh3_64;

const WIRE_KINDS: u8 = 8;
const CONTROL_VARIANTS: u8 = 4;

pub(crate) fn wire(input: &[u8]) -> bool {
    let Some((kind, bytes)) = input.split_first() else { return false };
    match kind % WIRE_KINDS {
        0 => is_stable(bytes, |bytes| Ok(Handshake::decode(bytes)?.encode())),
        1 => is_stable(bytes, |bytes| Ok(Heartbeat::decode(bytes)?.encode())),
        2 => is_stable(bytes, |bytes| Ok(WorkerStats::decode(bytes)?.encode())),
        3 => is_stable(bytes, |bytes| Ok(Preview::decode(bytes)?.encode())),
        4 => is_stable(bytes, |bytes| {
            let mut again = Vec::new();
            PeerFrame::decode(&Bytes::copy_from_slice(bytes))?.encode(&mut again);
            Ok(again)
        }),
        5 => is_stable(bytes, |bytes| Ok(PeerMessage::decode(bytes)?.encode())),
        6 => is_stable(bytes, |frame| {
            let subscription = Subscription::decode(frame)?;
            drop(subscription.clone().receive(&Bytes::copy_from_slice(frame)));
            Ok(subscription.encode())
        }),
        _ => is_stable(bytes, |bytes| {
            Reply::read_all(bytes).try_fold(Vec::new(), |mut again, reply| {
                reply?.write(&mut again);
                Ok(again)
            })
        }),
    }
}

pub(crate) fn log(input: &[u8]) -> bool {
    let [kind, format, body @ ..] = input else { return false };
    if kind % 2 == 0 {
        let checksummed = [&[*format], &xxh3_64(body).to_le_bytes()[..], body].concat();
        return is_stable(&checksummed, |bytes| {
            let batch = Batch::verify(Bytes::copy_from_slice(bytes))?;
            let mut again = BatchWriter::new(batch.gateway());
            batch.requests().for_each(|request| again.push(&request));
            Ok(again.finish())
        });
    }
    let checksummed = [&input[1..], &crc_fast::crc32_iso_hdlc(&input[1..]).to_le_bytes()].concat();
    is_stable(&checksummed, |bytes| {
        let record = ControlRecord::decode(bytes).map_err(|_| Malformed("control record"))?;
        let mut log = ControlLog::default();
        for offset in 0..3 {
            log.accept(offset, &record);
        }
        Ok(record.encode())
    })
}

fn is_stable(bytes: &[u8], recode: impl Fn(&[u8]) -> Result<Vec<u8>, Malformed>) -> bool {
    recode(bytes).map(|once| assert_eq!(recode(&once), Ok(once))).is_ok()
}

pub(crate) fn wire_seeds() -> Vec<Vec<u8>> {
    (0..WIRE_KINDS).flat_map(|kind| with_zeros(vec![kind])).collect()
}

pub(crate) fn log_seeds() -> Vec<Vec<u8>> {
    let formats = 1..4;
    let starts = formats.flat_map(|format| {
        (0..CONTROL_VARIANTS).map(move |variant| vec![1, format, variant]).chain([vec![0, format]])
    });
    starts.flat_map(with_zeros).collect()
}

/// The right number of zeros encodes the smallest value of any type, so these seeds survive changes
/// to the type.
fn with_zeros(start: Vec<u8>) -> impl Iterator<Item = Vec<u8>> {
    (0..96).map(move |zeros| [&start[..], &vec![0; zeros]].concat())
}
