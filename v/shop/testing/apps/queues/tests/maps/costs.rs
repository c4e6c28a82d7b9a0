//! Counts what transactions on a map of a million entries allocate, send, log and store.
//!
//! The engines run in one thread with a clock that stands still, so every count repeats exactly. Each
//! answer is also compared with the model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright_engine::kind::ENTRY;
use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, Engine, GatewayId, Input, Lockstep,
    Partition, Placement, Reply, Request, Router, Secret, Unmonitored,
};
use queues::Operation::{self, *};
use queues::model::{Body, Model, Transaction};

use crate::allocations::{self, ALLOCATED};

const WORKERS: u16 = 4;
const MAP: &str = "map";

#[derive(Debug, Default)]
struct Cost {
    allocated_bytes: usize,
    sent_bytes: usize,
    redo_bytes: usize,
    checkpoint_bytes: usize,
    /// With different keys. The snapshot drops all but the last write of each.
    checkpoint_entries: usize,
    epochs: u64,
    runs: u64,
    checks: u64,
    serial: u64,
}

struct Rig {
    cluster: Lockstep,
    model: Model,
    /// Entities that the map's worker does not own.
    others: Vec<String>,
    /// Another worker than the map's.
    reader: usize,
    ids: u64,
}

impl Rig {
    /// One map has the keys from 0 to before `entries`.
    fn new(entries: u64) -> Self {
        let application: Arc<dyn Application> = Arc::new(epochwright::application!(queues::Queue));
        let placement = Placement::even(16, WORKERS);
        let cluster = Lockstep::new(&application, &placement, || Box::new(Unmonitored));
        let router = Router::new(&*application, Secret::PUBLIC, placement);
        let owner = |key: &str| {
            router.owner(&Call { entity: "queue", key, function: "ask", arguments: b"" })
        };
        let others = (0..100).map(|n| n.to_string()).filter(|key| owner(key) != owner(MAP));
        let (others, reader) = (others.collect(), usize::from((owner(MAP) + 1) % WORKERS));
        let mut rig = Self { cluster, model: Model::default(), others, reader, ids: 0 };
        for tenth in 0..10 {
            rig.run(&[ask(MAP, Fill(tenth * entries / 10, entries / 10))]);
        }
        rig
    }

    /// Sends the transactions together, runs until all are answered, and takes a checkpoint.
    fn run(&mut self, transactions: &[Transaction]) -> Cost {
        let [mut calls, mut reads] = [GatewayId(0); 2].map(BatchWriter::new);
        for (ticket, transaction) in (0..).zip(transactions) {
            self.ids += 1;
            let (function, arguments) = transaction.call();
            let (key, arguments) = (&transaction.root, arguments.to_string());
            let action = Action::Run(Call {
                entity: "queue",
                key,
                function,
                arguments: arguments.as_bytes(),
            });
            let batch = if transaction.is_read { &mut reads } else { &mut calls };
            batch.push(&Request { ticket, id: &format!("{:09}", self.ids), action });
        }
        let [calls, reads] = [calls, reads].map(|it| Batch::verify(it.finish().into()).unwrap());
        let (allocated, sent) = (ALLOCATED.get(), self.cluster.sent_bytes);
        if self.cluster.epoch > 0 {
            self.cluster.engines[self.reader].read(&reads, |_| None);
        }
        let mut input = Input { shards: vec![vec![calls]], ..Input::default() };
        let (mut cost, mut outcomes) = (Cost::default(), BTreeMap::new());
        while outcomes.len() < transactions.len() {
            cost.epochs += 1;
            for report in self.cluster.run(&std::mem::take(&mut input)) {
                cost.runs += report.stats.runs;
                cost.checks += report.stats.checks;
                cost.serial += report.stats.serial;
                for reply in report.replies.iter().flat_map(|(_, it)| Reply::read_all(it)) {
                    let Reply { ticket, answer } = reply.unwrap();
                    let (position, outcome) = match answer {
                        Answer::Committed { position, result } => {
                            (position, Ok(serde_json::from_slice(result).unwrap()))
                        }
                        Answer::Aborted { position, code, .. } => (position, Err(code.into())),
                        other => panic!("{other:?}"),
                    };
                    outcomes.insert((position, ticket as usize), outcome);
                }
            }
            cost.redo_bytes +=
                self.cluster.engines.iter_mut().map(|it| it.take_writes().bytes()).sum::<usize>();
        }
        let epoch = self.cluster.epoch;
        for engine in &mut self.cluster.engines {
            for (_, changes) in engine.checkpoint(epoch) {
                cost.checkpoint_bytes += changes.bytes();
                let keys =
                    changes.to_vec().into_iter().map(|(key, _)| key).filter(|key| key[0] == ENTRY);
                cost.checkpoint_entries += BTreeSet::from_iter(keys).len();
            }
            engine.release(epoch);
        }
        cost.allocated_bytes = ALLOCATED.get() - allocated;
        cost.sent_bytes = self.cluster.sent_bytes - sent;
        for ((_, ticket), outcome) in outcomes {
            assert_eq!(
                outcome,
                self.model.run(&transactions[ticket]),
                "{:?}",
                transactions[ticket]
            );
        }
        cost
    }

    fn partitions(&self) -> impl Iterator<Item = &Partition> {
        self.cluster.engines.iter().flat_map(Engine::partitions)
    }
}

fn ask(root: &str, operation: Operation) -> Transaction {
    Transaction::new(root, Body::Ask(vec![(MAP.into(), operation)]))
}

fn tell(root: &str, operation: Operation) -> Transaction {
    Transaction::new(root, Body::Tell(vec![(MAP.into(), operation)]))
}

fn read(root: &str, operation: Operation) -> Transaction {
    Transaction { is_read: true, ..ask(root, operation) }
}

/// Some transactions, the entries that they change, and a sign that they took the intended path.
type Case = (&'static str, Vec<Transaction>, usize, fn(&Cost) -> bool);

fn cases(others: &[String]) -> Vec<Case> {
    let other = &others[0];
    // The first fails on another worker, so the second runs again on the map without its write.
    let doomed = vec![(MAP.into(), Add(503, 1)), (other.clone(), Get(vec![0]))];
    let repaired = vec![Transaction::new(MAP, Body::Tell(doomed)), ask(MAP, Add(503, 1))];
    let rivals = others[..8].iter().map(|other| ask(other, Add(504, 1)));
    vec![
        ("at its owner", vec![ask(MAP, Add(500, 1))], 1, |it| it.epochs == 1),
        ("visited", vec![tell(other, Add(501, 1))], 1, |it| it.epochs == 1 && it.checks == 1),
        ("copied", vec![ask(other, Add(502, 1))], 1, |it| it.epochs > 1 && it.serial == 0),
        ("repaired", repaired, 1, |it| it.epochs == 1 && it.runs > 2),
        ("in the serial lane", rivals.collect(), 1, |it| it.serial > 0),
        ("popped", vec![ask(other, Pop(1))], 1, |it| it.epochs > 1),
        ("read", vec![read(other, Get(vec![505]))], 0, |it| it.epochs > 1),
        (
            "read during a write",
            vec![read(other, Before(507, 1)), ask(MAP, Add(506, 1))],
            1,
            |it| it.epochs > 1,
        ),
    ]
}

#[test]
fn changing_one_of_a_million_entries_costs_one_entry() {
    let [mut small, mut large] = [1_000, 1_000_000].map(Rig::new);
    for (name, transactions, changed, took_the_path) in cases(&small.others) {
        let [small, large] = [&mut small, &mut large].map(|rig| rig.run(&transactions));
        println!("{name}:\n  1,000: {small:?}\n  1,000,000: {large:?}");
        assert!(took_the_path(&large), "{name}: {large:?}");
        assert_eq!(large.checkpoint_entries, changed, "{name}");
        // These include the calls' arguments and replies. The smaller map alone has 7 KB.
        let calls = transactions.len();
        assert!(large.checkpoint_bytes <= 100 * calls, "{name}: {large:?}");
        assert!(large.redo_bytes <= 600 * calls, "{name}: {large:?}");
        assert!(large.sent_bytes <= 1_200 * calls, "{name}: {large:?}");
        // Only the numbers of epochs and of entries take more digits, and the tree has more levels.
        assert!(large.sent_bytes <= small.sent_bytes + 10 * calls, "{name}: {small:?}, {large:?}");
        let deeper = 2_000 * (large.runs + large.checks + 1) as usize;
        assert!(
            large.allocated_bytes <= small.allocated_bytes + deeper,
            "{name}: {small:?}, {large:?}"
        );
    }
}

#[test]
fn many_callers_insert_without_a_run_at_the_owner() {
    let mut rig = Rig::new(1_000);
    // After an epoch with a failure, the first pass leaves a hot entity's entries to the second.
    for (round, follows_a_failure) in [(1, false), (2, true)] {
        if follows_a_failure {
            // The call after a read is not run blind. As an ordinary visit it would ask for the second pass.
            let operations = [Get(vec![5_000]), Put(0, 0), Put(0, 0), Put(0, 0)];
            rig.run(&operations.map(|operation| tell(&rig.others[0], operation)));
        }
        let roots = rig.others.iter().cycle().take(300);
        let puts = (0..).zip(roots).map(|(n, root)| tell(root, Put(round * 10_000 + n / 2, n)));
        let cost = rig.run(&Vec::from_iter(puts));
        assert!(cost.epochs == 1 && cost.checks == 0 && cost.checkpoint_entries == 150, "{cost:?}");
        rig.run(&[ask(MAP, From(round * 10_000, 150))]);
    }
}

#[test]
fn rivals_for_an_empty_range_see_no_phantoms() {
    let mut rig = Rig::new(1_000);
    // Each claims a key of its own, so only the range makes them conflict.
    for (round, send) in (1..).zip([ask, tell]) {
        let roots = rig.others[..20].iter().map(String::as_str).chain([MAP]);
        let (low, high) = (round * 10_000, round * 10_000 + 100);
        let claims =
            Vec::from_iter((low..).zip(roots).map(|(key, root)| send(root, Claim(low, high, key))));
        assert_eq!(rig.run(&claims).checkpoint_entries, 1);
    }
}

#[test]
fn clearing_another_workers_map_copies_none_of_it() {
    let mut rig = Rig::new(10_000);
    let cost = rig.run(&[ask(&rig.others[0], Clear)]);
    assert!(cost.checkpoint_entries == 10_000 && cost.sent_bytes < 1_000, "{cost:?}");
}

#[test]
fn loops_over_another_workers_map_take_few_epochs() {
    let mut rig = Rig::new(100_000);
    let other = rig.others[0].clone();
    let keys = |first: u64| Get(Vec::from_iter((0..300).map(|n| first + n * 100)));
    // A worker learns from the first of each what the function usually does.
    for (operation, max_epochs) in
        [(keys(10_000), 4), (keys(10_050), 3), (Pop(1000), 5), (Pop(20), 2)]
    {
        let cost = rig.run(&[ask(&other, operation)]);
        println!("{cost:?}");
        assert!(cost.epochs <= max_epochs, "{cost:?}");
    }
}

#[test]
fn many_callers_take_from_one_queue_in_few_epochs() {
    let mut rig = Rig::new(100_000);
    let roots = rig.others.iter().cycle().take(1_000);
    let takes = Vec::from_iter(roots.map(|root| Transaction::new(root, Body::Take(MAP.into(), 1))));
    for max_epochs in [4, 3, 3] {
        let cost = rig.run(&takes);
        println!("{cost:?}");
        assert!(cost.epochs <= max_epochs && cost.runs < 5_000, "{cost:?}");
    }
}

#[test]
fn many_callers_count_and_insert_in_few_epochs() {
    let mut rig = Rig::new(100_000);
    for round in 0..2 {
        // Every other key is there already, and the map fills up in the second round.
        let keys = (0..1_000).map(|n| (n * 7_919 + round) % 200_000);
        let admit = |(key, root): (u64, &String)| ask(root, Admit(key, 100_800));
        let cost = rig.run(&Vec::from_iter(keys.zip(rig.others.iter().cycle()).map(admit)));
        println!("{cost:?}");
        assert!(cost.epochs <= 3, "{cost:?}");
    }
}

#[test]
fn the_memory_that_a_map_takes_is_accounted_for_and_given_back() {
    // What dropping the engines frees, and what they say that they hold.
    let measure = |rig: Rig| {
        let accounted = rig.partitions().map(Partition::fixed_bytes).sum::<usize>() as isize;
        let before = allocations::held();
        drop(rig.cluster);
        (before - allocations::held(), accounted)
    };
    // All three get as many calls, so their replies take the same memory.
    let [empty, full, emptied] =
        [(0, 0), (300_000, 0), (300_000, 30_000)].map(|(entries, popped)| {
            let mut rig = Rig::new(entries);
            (0..10).for_each(|_| _ = rig.run(&[tell(MAP, Pop(popped))]));
            measure(rig)
        });
    let (used, accounted) = (full.0 - empty.0, full.1 - empty.1);
    println!("{used} bytes are used, and {accounted} accounted for");
    assert!(used <= accounted && accounted <= used * 3 / 2, "{used}, {accounted}");
    assert!(emptied.0 - empty.0 < used / 100, "{empty:?}, {emptied:?}");
    assert!(emptied.1 - empty.1 < used / 100, "{empty:?}, {emptied:?}");
}
