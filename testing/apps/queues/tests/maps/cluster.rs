//! Random transactions on real processes, while workers are killed, added and all restarted. Running
//! them on the model in order of position must give every reply, and then the cluster's final state.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use epochwright::client::{self, Call, Client};
use epochwright_engine::testing::SeededRng;
use epochwright_infra::Cluster;
use queues::Operation::{self, *};

use crate::model::{Body, Model, Outcome, Transaction};

const QUEUES: u64 = 12;
const KEYS: u64 = 20_000;
const CLIENTS: u64 = 24;
const TIMEOUT: Duration = Duration::from_secs(120);

type Answered = (Vec<i64>, Transaction, Outcome);

/// Half of all choices fall on one queue, and on the keys near its front.
fn queue(rng: &mut SeededRng) -> String {
    (rng.below(QUEUES) * rng.below(2)).to_string()
}

fn operation(rng: &mut SeededRng, is_read: bool) -> Operation {
    let key = |rng: &mut SeededRng| rng.below(2 * KEYS) >> (6 * rng.below(2));
    let (at, count) = (key(rng), 1 + rng.below(20));
    match rng.below(if is_read { 4 } else { 12 }) {
        0 => Get(vec![at, key(rng)]),
        1 => From(at, count as usize),
        2 => Before(at, count as usize),
        3 => Count,
        4 => Fill(at, count),
        5 => Put(at, count),
        6 => Remove(at),
        7 => Add(at, count),
        8 => Push(count),
        9 => Pop(count),
        10 => Admit(at, KEYS as usize),
        _ => Claim(at, at + count, at + rng.below(count)),
    }
}

fn transaction(rng: &mut SeededRng) -> Transaction {
    let (root, is_read) = (queue(rng), rng.below(5) == 0);
    let steps = Vec::from_iter((0..=rng.below(3)).map(|_| (queue(rng), operation(rng, is_read))));
    let body = match rng.below(4) {
        0 if !is_read => Body::Take(queue(rng), 1 + rng.below(3)),
        1 if !is_read => Body::Tell(steps),
        _ => Body::Ask(steps),
    };
    Transaction { root, body, is_read }
}

async fn send(client: &Client, transaction: Transaction) -> Answered {
    let (function, arguments) = transaction.call();
    let call = Call::new("queue", &transaction.root, function, &arguments).unwrap();
    let reply =
        client.send(if transaction.is_read { call.into_read() } else { call }).await.unwrap();
    let outcome = match reply.outcome {
        client::Outcome::Committed => {
            Ok(serde_json::from_str(reply.result.unwrap().get()).unwrap())
        }
        client::Outcome::Aborted => Err(reply.error.unwrap().code),
        _ => panic!("{reply:?}"),
    };
    (reply.position.unwrap(), transaction, outcome)
}

/// Stops the clients, also when the test has failed.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn every_reply_and_the_final_state_agree_with_a_model_through_kills_scaling_and_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let options = |workers| ["--workers", workers, "--partitions", "24", "--no-restart"];
    let mut cluster =
        Cluster::start(env!("CARGO_BIN_EXE_queues"), dir.path(), &options("3")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let patient = client::Options { timeout: TIMEOUT, ..Default::default() };
    let gateways = &cluster.manifest().gateways;
    let client = &runtime.block_on(async { Client::with_options(gateways, patient) }).unwrap();
    let at = |queue: u64, operation| {
        Transaction::new(queue, Body::Ask(vec![(queue.to_string(), operation)]))
    };
    // The last queue begins so small that it is copied whole.
    let fills =
        (0..QUEUES - 1).map(|queue| runtime.block_on(send(client, at(queue, Fill(0, KEYS)))));
    let mut history = Vec::from_iter(fills);

    let (is_over, answered) = (&AtomicBool::new(false), &AtomicUsize::new(0));
    let load = (0..CLIENTS).map(async |seed| {
        let (rng, mut history) = (&mut SeededRng(seed), Vec::new());
        while !is_over.load(Relaxed) {
            history.push(send(client, transaction(rng)).await);
            answered.fetch_add(1, Relaxed);
        }
        history
    });
    // Long enough for a checkpoint, so that recovery needs both the store and the redo log.
    let let_it_run = || {
        let (since, before) = (Instant::now(), answered.load(Relaxed));
        while answered.load(Relaxed) < before + 300 || since.elapsed() < Duration::from_millis(800)
        {
            assert!(since.elapsed() < TIMEOUT, "the cluster has stopped answering");
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    std::thread::scope(|threads| {
        let load = threads.spawn(|| runtime.block_on(futures::future::join_all(load)));
        let stop = Stop(is_over);
        for worker in ["worker-1", "worker-0"] {
            let_it_run();
            cluster.kill(worker).unwrap();
            let_it_run();
            cluster.revive(worker).unwrap();
        }
        assert!(cluster.scale(4).unwrap().wait().unwrap().success());
        let_it_run();
        cluster.kill_everything().unwrap();
        cluster.start_again(&options("2")).unwrap();
        let_it_run();
        drop(stop);
        history.extend(load.join().unwrap().into_iter().flatten());
    });

    // A read sees the call that has its position.
    history.sort_by_key(|(position, transaction, _)| (position.clone(), transaction.is_read));
    let mut model = Model::default();
    for (position, transaction, outcome) in &history {
        assert_eq!(*outcome, model.run(transaction), "{transaction:?} at {position:?}");
    }
    let aborts = history.iter().filter(|(.., outcome)| outcome.is_err()).count();
    assert!(aborts > 50 && aborts < history.len() / 2, "{aborts} of {} aborted", history.len());
    for queue in 0..QUEUES {
        let mut entries = Vec::new();
        loop {
            let next = entries.last().map_or(0, |(key, _)| key + 1);
            match runtime.block_on(send(client, at(queue, From(next, 10_000)))).2.unwrap() {
                page if page.is_empty() => break,
                page => entries.extend(page),
            }
        }
        assert!(entries.into_iter().eq(model.queues[&queue.to_string()].clone()), "queue {queue}");
    }
}
