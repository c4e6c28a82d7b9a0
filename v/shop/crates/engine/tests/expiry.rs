//! An ID that has expired is rejected, cannot take effect, and leaves nothing in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwright_engine::testing::{RandomApplication, SeededRng};
use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Engine, EpochReport, GatewayId, Input,
    Lockstep, Partition, Placement, QuarantineDecision, Reply, ReplyLookup, Request, RequestHash,
    Retention, Secret, Stamp, Unmonitored, expiring_hash,
};

const ID: &str = "until:10:x";

fn cluster() -> Lockstep {
    cluster_of(4)
}

fn cluster_of(partitions: u32) -> Lockstep {
    let application: Arc<dyn Application> = Arc::new(RandomApplication::new(1));
    Lockstep::new(&application, &Placement::even(partitions, 1), || Box::new(Unmonitored))
}

/// An epoch at `second`, with the same call under each of the IDs.
fn input(second: u64, ids: &[&str]) -> Input {
    let call = RandomApplication::new(1).random_call(&mut SeededRng(1));
    let mut batch = BatchWriter::new(GatewayId(0));
    for (ticket, id) in (0..).zip(ids) {
        batch.push(&Request { ticket, id, action: Action::Run(call.borrow()) });
    }
    let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
    Input { stamp: Stamp { time: second * 1_000_000, seed: 0 }, shards, ..Input::default() }
}

fn answers(reports: &[EpochReport]) -> Vec<Answer<'_>> {
    let replies = reports[0].replies.iter().flat_map(|(_, frame)| Reply::read_all(frame));
    replies.map(|reply| reply.unwrap().answer).collect()
}

fn memory(engine: &Engine) -> (usize, usize) {
    let total = |each: fn(&Partition) -> usize| engine.partitions().map(each).sum();
    (total(Partition::reply_bytes), total(Partition::old_ids))
}

#[test]
fn a_reply_is_forgotten_only_with_a_checkpoint_that_was_accepted() {
    let mut cluster = cluster();
    let first = cluster.run(&input(10, &[ID]));
    cluster.engines[0].checkpoint(1);
    cluster.engines[0].release(1);
    assert_eq!(answers(&cluster.run(&input(99, &[ID]))), [Answer::IdExpired]);
    cluster.engines[0].checkpoint(2);

    // That epoch was not accepted, and the one that replaces it has other clocks.
    cluster.engines[0].roll_back(1);
    assert_eq!(answers(&cluster.run(&input(10, &[ID]))), answers(&first));

    cluster.run(&input(11, &[]));
    cluster.engines[0].checkpoint(4);
    cluster.engines[0].release(4);
    assert_eq!(memory(&cluster.engines[0]), (0, 0));
    assert_eq!(answers(&cluster.run(&input(11, &[ID]))), [Answer::IdExpired]);
}

#[test]
fn a_deferred_call_is_dropped_with_its_id() {
    let mut cluster = cluster();
    // A suspect is deferred in its first epoch, and in every epoch that is not its turn.
    let isolated_retry = |id, worker| {
        (RequestHash::of(&Secret::PUBLIC, id), QuarantineDecision::IsolatedRetry(worker))
    };
    let deferring = |input| Input { decisions: vec![isolated_retry(ID, 7)], ..input };
    assert_eq!(answers(&cluster.run(&deferring(input(10, &[ID])))), []);
    let expired = cluster.run(&deferring(input(11, &[ID])));
    assert_eq!(answers(&expired), [Answer::IdExpired; 2]);
    let later = cluster.run(&input(11, &[]));
    assert_eq!((later[0].finished, later[0].deferred), (0, 0));
}

#[test]
fn an_id_that_expires_while_the_store_is_asked_is_not_taken_for_new() {
    let mut cluster = cluster();
    cluster.engines[0].retain(Retention { mistake_one_in: 1, ..Retention::default() });
    assert_eq!(answers(&cluster.run(&input(10, &[ID]))), []);
    let unanswered: Vec<ReplyLookup> = cluster.engines[0].take_reply_lookups();
    cluster.engines[0].replies_looked_up(unanswered);
    assert_eq!(answers(&cluster.run(&input(11, &[]))), [Answer::IdExpired]);
}

/// Two IDs that a partition cannot tell apart without their replies.
fn colliding_ids() -> [String; 2] {
    let mut seen = BTreeMap::new();
    let mut ids = (0..).map(|number| format!("until:99:{number}"));
    ids.find_map(|id| {
        let hash = expiring_hash(&Secret::PUBLIC, id.as_bytes());
        seen.insert(hash, id.clone()).map(|earlier| [earlier, id])
    })
    .unwrap()
}

#[test]
fn a_call_waits_for_its_lookup_although_every_old_id_has_expired_meanwhile() {
    let (mut cluster, [recent, new]) = (cluster_of(1), colliding_ids());
    let run_and_store = |cluster: &mut Lockstep, second, ids: &[&str]| {
        let reports = cluster.run(&input(second, ids));
        cluster.engines[0].checkpoint(cluster.epoch);
        cluster.engines[0].release(cluster.epoch);
        reports[0].finished
    };
    let evict_replies = |cluster: &mut Lockstep| {
        [true, false].into_iter().for_each(|it| cluster.engines[0].set_short_of_memory(it));
    };
    run_and_store(&mut cluster, 10, &[ID]);
    evict_replies(&mut cluster);
    run_and_store(&mut cluster, 10, &[&recent]);
    run_and_store(&mut cluster, 11, &[&new]);
    let slow_lookups = cluster.engines[0].take_reply_lookups();
    assert_eq!((slow_lookups.len(), memory(&cluster.engines[0]).1), (1, 0));

    let mut runs = run_and_store(&mut cluster, 11, &[&new]);
    cluster.engines[0].replies_looked_up(slow_lookups);
    for _ in 0..2 {
        evict_replies(&mut cluster);
        runs += run_and_store(&mut cluster, 11, &[&new]);
    }
    assert_eq!(runs, 1);
}
