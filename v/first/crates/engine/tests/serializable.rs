//! Random applications on whole clusters of engines, against the serial oracle.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwright_engine::testing::{Dice, Oracle, OwnedCall, RandomApplication};
use epochwright_engine::{
    Answer, Application, Batch, BatchWriter, EpochReport, GatewayId, Input, Lockstep, Partition,
    Placement, Reply, Request, Stamp, Unmonitored,
};

const PARTITIONS: u32 = 32;

/// A run of one random application, with everything that was logged and answered.
struct History {
    application: Arc<dyn Application>,
    /// By ticket.
    requests: Vec<(String, Option<OwnedCall>)>,
    /// Each epoch's input, with its plan, and what came of it.
    epochs: Vec<(Input, Outcome)>,
    fingerprint: u64,
}

#[derive(Debug, PartialEq)]
struct Outcome {
    digest: u64,
    /// Encoded, by ticket.
    replies: BTreeMap<u64, Vec<u8>>,
}

impl Outcome {
    fn of(reports: &[EpochReport]) -> Self {
        let buffers = reports.iter().flat_map(|report| &report.replies);
        let replies = buffers.flat_map(|(_, bytes)| Reply::read_all(bytes)).map(|reply| {
            let (reply, mut bytes) = (reply.unwrap(), Vec::new());
            reply.write(&mut bytes);
            (reply.ticket, bytes)
        });
        Self { digest: reports[0].digest, replies: replies.collect() }
    }
}

fn cluster(application: &Arc<dyn Application>, workers: u16) -> Lockstep {
    Lockstep::new(application, &Placement::even(PARTITIONS, workers), || Box::new(Unmonitored))
}

fn record(seed: u64, workers: u16) -> History {
    let random = Arc::new(RandomApplication::new(seed));
    let application: Arc<dyn Application> = random.clone();
    let (mut cluster, dice) = (cluster(&application, workers), &mut Dice(seed));
    let mut history = History { application, requests: vec![], epochs: vec![], fingerprint: 0 };
    let (mut carried, mut audited) = (0, false);
    while carried > 0 || !audited {
        let first = history.requests.len();
        if cluster.epoch < 5 {
            for _ in 0..dice.below(60) {
                let (id, call) = (format!("r{}", history.requests.len()), random.random_call(dice));
                let earlier = history.requests.get(dice.below(300) as usize).cloned();
                history.requests.push(match (dice.below(10), earlier) {
                    (0, Some(repeated)) => repeated,
                    (1, Some((id, _))) => (id, Some(call)),
                    (2, Some((id, _))) => (id, None),
                    _ => (id, Some(call)),
                });
            }
        } else if carried == 0 {
            let audit = random.audit().enumerate().map(|(n, call)| (format!("a{n}"), Some(call)));
            history.requests.extend(audit);
            audited = true;
        }
        let mut writers: Vec<_> = (0..3).map(|n| BatchWriter::new(GatewayId(n))).collect();
        for (ticket, (id, call)) in (0..).zip(&history.requests).skip(first) {
            let call = call.as_ref().map(OwnedCall::borrow);
            writers[dice.below(3) as usize].push(&Request { ticket, id, call });
        }
        let batches = writers.into_iter().map(|w| vec![Batch::verify(w.finish().into()).unwrap()]);
        let stamp = Stamp { time: cluster.epoch, seed: dice.roll() };
        let mut input = Input { stamp, shards: batches.collect(), ..Input::default() };
        let reports = cluster.run(&input);
        (carried, input.replay) = (reports[0].carried, Some(reports[0].plan.clone()));
        history.epochs.push((input, Outcome::of(&reports)));
        assert!(cluster.epoch < 500, "seed {seed}: some transaction never finishes");
    }
    history.fingerprint = cluster.fingerprint();
    history
}

#[test]
fn replies_are_those_of_a_serial_run_in_position_order() {
    for seed in 0..400 {
        let history = record(seed, 1 + seed as u16 % 8);
        let replies: BTreeMap<_, _> = (history.epochs.iter())
            .flat_map(|(_, outcome)| outcome.replies.values())
            .map(|bytes| Reply::read_all(bytes).next().unwrap().unwrap())
            .map(|reply| (reply.ticket as usize, reply.answer))
            .collect();
        assert_eq!(replies.len(), history.requests.len(), "seed {seed}: unanswered requests");

        let (mut serial, mut by_id) = (BTreeMap::new(), BTreeMap::new());
        for (&ticket, answer) in &replies {
            let (id, call) = &history.requests[ticket];
            if let Answer::Committed { position, .. } | Answer::Aborted { position, .. } = answer {
                assert_eq!(*by_id.entry(id).or_insert(answer), answer, "seed {seed}: two replies");
                if let Some(call) = call {
                    assert_eq!(*serial.entry(position).or_insert((id, call)), (id, call));
                }
            }
        }
        let mut oracle = Oracle::new(history.application.clone());
        for (position, (id, call)) in serial {
            let stamp = history.epochs[position.epoch as usize - 1].0.stamp;
            if let Err(wrong) = oracle.check(id, call.borrow(), stamp, by_id[id]) {
                panic!("seed {seed}: {wrong}");
            }
        }
    }
}

#[test]
fn one_log_gives_the_same_replies_and_state_on_any_number_of_workers() {
    for seed in 1000..1150 {
        let history = record(seed, [1, 3, 8][seed as usize % 3]);
        for workers in [1, 3, 8] {
            let mut cluster = cluster(&history.application, workers);
            for (input, outcome) in &history.epochs {
                assert_eq!(Outcome::of(&cluster.run(input)), *outcome, "seed {seed} on {workers}");
            }
            assert_eq!(cluster.fingerprint(), history.fingerprint, "seed {seed} on {workers}");
        }
    }
}

#[test]
fn a_rollback_and_a_restore_both_return_to_the_checkpoint() {
    for seed in 2000..2100 {
        let history = record(seed, 3);
        let mut survivors = cluster(&history.application, 3);
        let mut snapshots = vec![BTreeMap::new(); PARTITIONS as usize];
        for (epoch, (input, _)) in (1..).zip(&history.epochs[..5]) {
            survivors.run(input);
            let checkpoints = survivors.engines.iter_mut().flat_map(|e| e.checkpoint(epoch));
            for (id, changes) in checkpoints.collect::<Vec<_>>().iter().filter(|_| epoch <= 3) {
                let entries = changes.iter().map(|(k, v)| (k.to_vec(), v.map(<[u8]>::to_vec)));
                snapshots[*id as usize].extend(entries);
            }
        }
        for engine in &mut survivors.engines {
            engine.release(2);
            engine.roll_back(3);
        }

        let mut newcomers = cluster(&history.application, 2);
        for (id, snapshot) in (0..).zip(&snapshots) {
            let mut partition = Partition::empty(id);
            for (key, value) in snapshot.iter().filter_map(|(k, v)| Some((k, v.as_ref()?))) {
                partition.restore(key, value).unwrap();
            }
            newcomers.engines[id as usize % 2].install(partition);
        }

        for mut cluster in [survivors, newcomers] {
            cluster.epoch = 3;
            for (input, outcome) in &history.epochs[3..] {
                assert_eq!(cluster.run(input)[0].digest, outcome.digest, "seed {seed}");
            }
            assert_eq!(cluster.fingerprint(), history.fingerprint, "seed {seed}");
        }
    }
}
