//! What engines take from each other, and from the rows of a checkpoint.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use epochwright_engine::{
    Application, Batch, BatchWriter, EpochInput, Inbox, Input, Lockstep, Partition, Placement,
    Progress, QuarantineDecision, Reply, Secret, Stamp, Unmonitored, append, kind,
};

static APPLICATION: LazyLock<Arc<dyn Application>> =
    LazyLock::new(|| Arc::new(larkspur::application()));
/// The first few calls in each epoch of the sale.
static EPOCHS: LazyLock<Vec<Input>> = LazyLock::new(|| {
    Vec::from_iter((1..).zip(crate::sale()).map(|(epoch, record)| {
        let all = Batch::verify(record.into()).unwrap();
        let mut few = BatchWriter::new(all.gateway());
        all.requests().take(16).for_each(|request| few.push(&request));
        let shards = vec![vec![Batch::verify(few.finish().into()).unwrap()]];
        Input { stamp: Stamp { time: epoch * 1_000_000, seed: epoch }, shards, ..Input::default() }
    }))
});

fn engines(workers: u16) -> Lockstep {
    Lockstep::new(&APPLICATION, &Placement::even(workers.into(), workers), || Box::new(Unmonitored))
}

/// The input is keys and values in turn. They replace those of a sound checkpoint, which is then used.
pub(crate) fn rows(mut input: &[u8]) -> bool {
    let mut entries = BTreeMap::from_iter(SOUND.iter().map(|(key, value)| (&key[..], &value[..])));
    while let Ok(((key, value), rest)) = postcard::take_from_bytes(input) {
        entries.insert(key, value);
        input = rest;
    }
    let mut partition = Partition::empty(0, Secret::PUBLIC);
    if entries.iter().try_for_each(|(key, value)| partition.restore(key, value)).is_err() {
        return false;
    }
    let mut cluster = Lockstep { epoch: SAVED_EPOCHS as u64, ..engines(1) };
    cluster.engines[0].install(partition);
    for input in EPOCHS.iter() {
        let stamp =
            Stamp { time: input.stamp.time + EPOCHS[SAVED_EPOCHS].stamp.time, ..input.stamp };
        for (_, replies) in &cluster.run(&Input { stamp, ..input.clone() })[0].replies {
            assert!(Reply::read_all(replies).all(|reply| reply.is_ok()));
        }
    }
    let engine = &mut cluster.engines[0];
    engine.unpublished_events().for_each(|chunk| chunk.records().for_each(drop));
    drop((engine.take_writes(), engine.checkpoint(cluster.epoch)));
    true
}

const SAVED_EPOCHS: usize = 10;

/// No hold is confirmed, which leaves timers. The last two calls are suspects, and so are deferred.
static SOUND: LazyLock<Vec<(Vec<u8>, Vec<u8>)>> = LazyLock::new(|| {
    let mut cluster = engines(1);
    let suspect = |ticket| cluster.engines[0].request_hash(&format!("{SAVED_EPOCHS}-{ticket}"));
    let suspects = [14, 15].map(|ticket| (suspect(ticket), QuarantineDecision::IsolatedRetry(0)));
    for (_, input) in (1..=SAVED_EPOCHS).zip(EPOCHS.iter()).filter(|(epoch, _)| *epoch != 9) {
        cluster.run(&Input { decisions: suspects.into(), ..input.clone() });
    }
    let changes = cluster.engines[0].checkpoint(SAVED_EPOCHS as u64).remove(0).1.to_vec();
    changes.into_iter().filter_map(|(key, value)| Some((key.to_vec(), value?.to_vec()))).collect()
});

/// Some entries of each kind.
pub(crate) fn row_seeds() -> Vec<Vec<u8>> {
    let kinds = [
        kind::ENTITY,
        kind::FIELD,
        kind::VALUE_ID,
        kind::ENTRY,
        kind::OUTBOX,
        kind::DEFERRED,
        kind::REPLY,
        kind::MARKS,
    ];
    Vec::from_iter(kinds.into_iter().flat_map(|kind| {
        let entries = Vec::from_iter(SOUND.iter().filter(|(key, _)| key[0] == kind));
        assert!(!entries.is_empty(), "the sale has stored no `{}`", kind as char);
        (0..8).map(move |at| {
            let mut seed = Vec::new();
            append(&mut seed, entries[at * entries.len() / 8]);
            seed
        })
    }))
}

/// Runs the sale on three engines, and lets `edit` change each message batch on its way. Returns a hash
/// of the state that this leaves.
pub fn sale_with_edited_messages(mut edit: impl FnMut(&mut Bytes)) -> u64 {
    let mut cluster = engines(3);
    for (epoch, Input { stamp, shards, .. }) in (1..).zip(EPOCHS.iter()) {
        let mut sent =
            Vec::from_iter(cluster.engines.iter_mut().enumerate().map(|(me, engine)| {
                let shards = (0..).zip(shards.clone()).filter(|_| me == 0).collect();
                let stamp = (me == 0).then_some(*stamp);
                engine.begin(EpochInput { epoch, stamp, shards, ..EpochInput::default() })
            }));
        while !sent.is_empty() {
            sent.iter_mut().flat_map(|it| &mut it.message_batches).for_each(|it| edit(&mut it.1));
            let inboxes = Inbox::of_each(std::mem::take(&mut sent));
            for (engine, inbox) in cluster.engines.iter_mut().zip(inboxes) {
                if let Progress::Continue(outbox) = engine.step(inbox) {
                    sent.push(outbox);
                }
            }
        }
    }
    cluster.fingerprint()
}
