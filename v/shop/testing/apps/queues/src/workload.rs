//! Clients that send random transactions to a cluster, and the check of what they got back.
//!
//! Running the transactions on the [`Model`] in order of position must give every reply, and then the
//! cluster's final state. That order must also agree with real time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use epochwright::client::{self, Call, Client};
use epochwright_engine::testing::SeededRng;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::Operation::{self, *};
use crate::model::{Body, Model, Outcome, Transaction};

const QUEUES: u64 = 12;
const KEYS: u64 = 20_000;
const CLIENTS: u64 = 24;
/// A call that has no final reply by then fails the check.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Each client sends one transaction after another. Dropping this stops them.
pub struct Clients {
    runtime: Runtime,
    client: Client,
    set_up: Vec<Record>,
    running: Vec<JoinHandle<anyhow::Result<Vec<Record>>>>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    answered: AtomicUsize,
    is_over: AtomicBool,
}

struct Record {
    transaction: Transaction,
    sent: Instant,
    answered: Instant,
    position: Vec<i64>,
    outcome: Outcome,
}

/// The size of a history that has passed the check.
pub struct Checked {
    pub transactions: usize,
    pub aborts: usize,
}

impl Clients {
    /// Fills the queues of a new cluster, and starts the clients.
    pub fn start(gateways: &[String], seed: u64) -> anyhow::Result<Self> {
        let runtime = Runtime::new()?;
        let options = client::Options { timeout: TIMEOUT, ..Default::default() };
        let client = runtime.block_on(async { Client::with_options(gateways, options) })?;
        // The last queue begins so small that it is copied whole.
        let fill = |queue| runtime.block_on(send(&client, at(queue, Fill(0, KEYS))));
        let set_up = (0..QUEUES - 1).map(fill).collect::<Result<_, _>>()?;

        let progress = Arc::<Progress>::default();
        let start = |number| {
            let (client, progress) = (client.clone(), progress.clone());
            let mut rng = SeededRng(seed.wrapping_mul(CLIENTS).wrapping_add(number));
            runtime.spawn(async move {
                let mut history = Vec::new();
                while !progress.is_over.load(Relaxed) {
                    history.push(send(&client, transaction(&mut rng)).await?);
                    progress.answered.fetch_add(1, Relaxed);
                }
                Ok(history)
            })
        };
        let running = (0..CLIENTS).map(start).collect();
        Ok(Self { runtime, client, set_up, running, progress })
    }

    pub fn answered(&self) -> usize {
        self.progress.answered.load(Relaxed)
    }

    /// Stops the clients, checks their replies, and reads every queue back.
    pub fn finish(self) -> anyhow::Result<Checked> {
        let Self { runtime, client, set_up: mut history, running, progress } = self;
        progress.is_over.store(true, Relaxed);
        for client in running {
            history.extend(runtime.block_on(client)??);
        }
        let model = replay(&mut history)?;
        for queue in 0..QUEUES {
            let entries = runtime.block_on(read_back(&client, queue))?;
            let expected = model.queues.get(&queue.to_string()).cloned().unwrap_or_default();
            ensure!(entries.into_iter().eq(expected), "queue {queue} differs from the model");
        }
        let aborts = history.iter().filter(|record| record.outcome.is_err()).count();
        Ok(Checked { transactions: history.len(), aborts })
    }
}

fn replay(history: &mut [Record]) -> anyhow::Result<Model> {
    // A read sees the call that has its position.
    history.sort_by_key(|it| (it.position.clone(), it.transaction.is_read, it.sent));
    let (mut model, mut last_sent) = (Model::default(), None);
    for Record { transaction, sent, answered, position, outcome } in &*history {
        let expected = model.run(transaction);
        ensure!(
            *outcome == expected,
            "{transaction:?} at {position:?} gave {outcome:?}, not {expected:?}"
        );
        last_sent = last_sent.max(Some(sent));
        ensure!(
            last_sent <= Some(answered),
            "a call before {position:?} was sent after that one's reply"
        );
    }
    Ok(model)
}

async fn read_back(client: &Client, queue: u64) -> anyhow::Result<crate::Entries> {
    let mut entries = Vec::new();
    loop {
        let next = entries.last().map_or(0, |(key, _)| key + 1);
        let page = send(client, at(queue, From(next, 10_000))).await?.outcome;
        match page.map_err(anyhow::Error::msg)? {
            page if page.is_empty() => return Ok(entries),
            page => entries.extend(page),
        }
    }
}

async fn send(client: &Client, transaction: Transaction) -> anyhow::Result<Record> {
    let (function, arguments) = transaction.call();
    let (call, sent) =
        (Call::new("queue", &transaction.root, function, &arguments)?, Instant::now());
    let reply = client.send(if transaction.is_read { call.into_read() } else { call }).await?;
    let (answered, position) = (Instant::now(), reply.position.clone());
    let outcome = match reply.into_result() {
        Ok(entries) => Ok(entries),
        Err(client::Error::Aborted(problem)) => Err(problem.code),
        Err(error) => bail!("{transaction:?}: {error}"),
    };
    Ok(Record { transaction, sent, answered, position: position.context("no position")?, outcome })
}

fn at(queue: u64, operation: Operation) -> Transaction {
    Transaction::new(queue, Body::Ask(vec![(queue.to_string(), operation)]))
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_write_and_a_stale_position_are_found() {
        let start = Instant::now();
        let record = |operation, rank, second, entries: &[_]| Record {
            transaction: at(0, operation),
            sent: start + Duration::from_secs(second),
            answered: start + Duration::from_secs(second + 1),
            position: vec![1, rank],
            outcome: Ok(entries.into()),
        };
        let is_accepted = |rank, entries| {
            replay(&mut [record(Put(3, 4), 5, 0, &[]), record(From(0, 9), rank, 2, entries)])
                .is_ok()
        };
        assert!(is_accepted(6, &[(3, 4)]));
        assert!(!is_accepted(6, &[]) && !is_accepted(4, &[]));
    }
}
