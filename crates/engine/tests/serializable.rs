//! Random applications on whole clusters of engines, against the serial oracle.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::kind::{FIELD, MARKS};
use epochwright_engine::testing::{
    MemoryDevice, Oracle, OwnedCall, RandomApplication, RandomHelpers, SeededRng,
};
use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Disk, Engine, Epoch, EpochReport, GatewayId,
    Helpers, Input, Lockstep, Monitor, Partition, Placement, Position, QuarantineDecision, Reply,
    Request, RequestHash, Retention, Running, Secret, Stamp, Standby, Unmonitored, Writes,
};

const PARTITIONS: u32 = 32;
/// From this seed on, applications have hot entities, and epochs are large enough to contend for
/// them.
const CONTENDED: u64 = 10_000;
/// From this seed on, most visits to the hot entities only add to integers or read them.
const COUNTING: u64 = 20_000;
/// From this seed on, there are no isolated retries, so the serial lane is divided among the
/// workers.
const DIVIDED: u64 = 30_000;
/// From this one on, applications use sorted maps, and those with even seeds have isolated retries.
const MAPS: u64 = 40_000;
/// From this one on, functions also delete their entities.
const DELETING: u64 = 90_000;
/// From this one on, the limit on a transaction's size is so small that many calls pass it.
const TINY: u64 = 100_000;
/// From this one on, any entity that an epoch has only added to is in escrow in the next.
const ESCROW: u64 = 200_000;
/// From this one on, applications are like shops, whose calls mostly run on predicted rows.
const PURCHASES: u64 = 300_000;
/// From this one on, most types are placed by a prefix of their keys.
const PLACED: u64 = 400_000;
/// From this one on, calls come from end users too, and functions ask who they are.
const CALLERS: u64 = 500_000;
/// From this one on, functions run in helpers, and seem slow at random.
const SLOW: u64 = 600_000;
/// From this one on, any conflict over a result brings forecasts. One seed in five has helpers.
const FORECASTS: u64 = 700_000;

/// From this one on, epochs skip their openings where they may. The applications are those of the seeds that are
/// so much lower.
const UNOPENED: u64 = 1 << 20;

/// In seeds with this bit, rows go to a disk before every step, and some writes to it fail.
const ON_DISK: u64 = 1 << 21;

/// A run of one random application, with everything that was logged and answered.
struct History {
    application: Arc<dyn Application>,
    /// By ticket.
    requests: Vec<(String, Option<OwnedCall>)>,
    /// Each epoch's input, with its plan, and what came of it.
    epochs: Vec<(Input, Outcome)>,
    fingerprint: u64,
    /// The visits that reached their entities only as a sum.
    summed: u64,
    forecasts: u64,
    /// The runs in epochs without an opening.
    unopened_runs: u64,
    /// The live state that was on the disk at the end.
    spilled_bytes: usize,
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

/// A clock that sometimes jumps, so that entities seem expensive and calls are deferred or shed.
struct ErraticMonitor(RefCell<(SeededRng, Duration)>);

impl Monitor for ErraticMonitor {
    fn elapsed(&self) -> Duration {
        let (rng, now) = &mut *self.0.borrow_mut();
        *now += Duration::from_millis(if rng.below(3) == 0 { rng.below(100) } else { 0 });
        *now
    }
}

/// Has helpers, and now and then finds a run in the step too slow.
struct HelpedMonitor {
    helpers: RandomHelpers,
    ticks: Cell<u32>,
}

impl Monitor for HelpedMonitor {
    fn elapsed(&self) -> Duration {
        self.ticks.update(|ticks| ticks + 1);
        Duration::from_micros(self.ticks.get().into())
    }

    fn helpers(&self) -> Option<Box<dyn Helpers>> {
        Some(Box::new(self.helpers.clone()))
    }

    fn enter(&self, _: Running) {
        self.helpers.enter();
    }

    fn stays(&self) {
        self.helpers.stay();
    }

    fn is_interrupted(&self) -> bool {
        self.helpers.must_move()
    }

    fn must_move(&self) -> bool {
        self.helpers.must_move()
    }

    fn repeat_one_in(&self) -> u32 {
        7
    }

    fn diverged(&self, function: &epochwright_engine::Function) {
        panic!("{function} is deterministic, and was reported not to be");
    }
}

fn cluster(application: &Arc<dyn Application>, workers: u16, seed: u64) -> Lockstep {
    let (is_on_disk, seed) = (seed & ON_DISK != 0, seed & !ON_DISK);
    let rng = &mut SeededRng(seed);
    let mut cluster =
        Lockstep::new(application, &Placement::even(PARTITIONS, workers), || match seed % 5 {
            rest if seed >= SLOW && (seed < FORECASTS || rest == 4) => {
                let helpers = RandomHelpers::new(application.clone(), rng.roll());
                Box::new(HelpedMonitor { helpers, ticks: 0.into() })
            }
            0 | 1 => Box::new(ErraticMonitor(RefCell::new((SeededRng(seed), Duration::ZERO)))),
            _ => Box::new(Unmonitored),
        });
    let retention = Retention {
        is_eager_to_grant: seed >= ESCROW,
        is_eager_to_forecast: seed >= FORECASTS,
        ..Retention::default()
    };
    cluster.engines.iter_mut().for_each(|engine| engine.retain(retention));
    cluster.disk = is_on_disk.then(unreliable_disk);
    cluster
}

fn unreliable_disk() -> Arc<Disk> {
    let device = MemoryDevice::default();
    device.lock().fails_one_write_in = 20;
    Disk::new(device)
}

/// Each of the seeds, and every fourth again [on a disk](ON_DISK).
fn also_on_disk(seeds: impl Iterator<Item = u64> + Clone) -> impl Iterator<Item = u64> {
    seeds.clone().chain(seeds.step_by(4).map(|seed| seed | ON_DISK))
}

fn any_kind(seed: u64) -> RandomApplication {
    match seed % 7 {
        0 => RandomApplication::new(seed).emitting(seed).with_tiny_limit(seed),
        1 => RandomApplication::with_purchases(seed),
        2 => RandomApplication::with_sums(seed),
        3 => RandomApplication::with_deletions(seed),
        4 => RandomApplication::with_maps(seed),
        _ => RandomApplication::new(seed),
    }
}

fn record(seed: u64, workers: u16) -> History {
    let (on_disk, seed) = (seed & ON_DISK, seed & !ON_DISK);
    let (skips_openings, seed) = (seed >= UNOPENED, seed % UNOPENED);
    // Few large epochs leave no call deferred.
    let fewer = if skips_openings { 1 + seed % 8 } else { 1 };
    let (random, max_calls) = match seed {
        FORECASTS.. => {
            let random = match seed % 11 {
                0..3 => any_kind(seed),
                3 => RandomApplication::with_allocators(seed).with_tiny_limit(seed),
                4 => RandomApplication::with_allocators(seed).placed_by_prefix(seed),
                _ => RandomApplication::with_allocators(seed),
            };
            (Arc::new(random.with_callers(seed)), [8, 20, 60][seed as usize / 7 % 3])
        }
        SLOW.. => (Arc::new(any_kind(seed).with_callers(seed)), [4, 12, 40][seed as usize / 7 % 3]),
        CALLERS.. => (Arc::new(any_kind(seed).with_callers(seed)), 60),
        PLACED.. => (Arc::new(any_kind(seed).placed_by_prefix(seed)), 60),
        PURCHASES.. => {
            let random = RandomApplication::with_purchases(seed);
            let random = if seed % 7 < 2 { random.with_tiny_limit(seed) } else { random };
            (Arc::new(random), [10, 40, 40, 120, 400][seed as usize / 7 % 5])
        }
        ESCROW.. => {
            let random = match seed % 7 {
                0 => RandomApplication::with_counters(seed),
                1 | 2 => RandomApplication::with_sums(seed).with_tiny_limit(seed),
                _ => RandomApplication::with_sums(seed),
            };
            (Arc::new(random), [6, 20, 60][seed as usize / 7 % 3])
        }
        TINY.. => {
            let random = match seed % 7 {
                0 | 1 => RandomApplication::new(seed).emitting(seed),
                2 => RandomApplication::with_counters(seed),
                3 => RandomApplication::with_deletions(seed),
                _ => RandomApplication::with_maps(seed),
            };
            (Arc::new(random.with_tiny_limit(seed)), 60)
        }
        DELETING.. => (Arc::new(RandomApplication::with_deletions(seed)), 150),
        MAPS.. => (Arc::new(RandomApplication::with_maps(seed)), 60),
        ..CONTENDED | DIVIDED.. => (Arc::new(RandomApplication::new(seed)), 60),
        CONTENDED..COUNTING => (Arc::new(RandomApplication::with_hot_entities(seed)), 400),
        _ => (Arc::new(RandomApplication::with_counters(seed)), 200),
    };
    let application: Arc<dyn Application> = random.clone();
    let (mut cluster, rng) = (cluster(&application, workers, seed | on_disk), &mut SeededRng(seed));
    cluster.skips_openings = skips_openings;
    let (requests, epochs, fingerprint, summed, forecasts, unopened_runs, spilled_bytes) =
        Default::default();
    let mut history = History {
        application,
        requests,
        epochs,
        fingerprint,
        summed,
        forecasts,
        unopened_runs,
        spilled_bytes,
    };
    let (mut deferred, mut audited) = (0, false);
    while deferred > 0 || !audited {
        let first = history.requests.len();
        if cluster.epoch < fewer * if seed < ESCROW { 5 } else { 12 } {
            for _ in 0..rng.below(max_calls) / fewer {
                let (id, call) = (format!("r{}", history.requests.len()), random.random_call(rng));
                let earlier = history.requests.get(rng.below(300) as usize).cloned();
                history.requests.push(match (rng.below(10), earlier) {
                    (0, Some(repeated)) => repeated,
                    (1, Some((id, _))) => (id, Some(call)),
                    (2, Some((id, _))) => (id, None),
                    _ => (id, Some(call)),
                });
            }
        } else if deferred == 0 {
            let audit = random.audit().enumerate().map(|(n, call)| (format!("a{n}"), Some(call)));
            history.requests.extend(audit);
            audited = true;
        }
        let mut writers: Vec<_> = (0..3).map(|n| BatchWriter::new(GatewayId(n))).collect();
        for (ticket, (id, call)) in (0..).zip(&history.requests).skip(first) {
            let action = call.as_ref().map_or(Action::Lookup, |call| Action::Run(call.borrow()));
            writers[rng.below(3) as usize].push(&Request { ticket, id, action });
        }
        let batches = writers.into_iter().map(|w| vec![Batch::verify(w.finish().into()).unwrap()]);
        let stamp = Stamp { time: cluster.epoch, seed: rng.roll() };
        let suspects = match seed {
            ..DIVIDED => 3,
            MAPS..DELETING if seed.is_multiple_of(2) => 3,
            // They go straight to the serial lane, and so write entities that are in escrow.
            ESCROW.. if seed.is_multiple_of(3) => 40,
            _ => 0,
        };
        let suspects =
            (0..suspects).map(|_| RequestHash::of(&Secret::PUBLIC, format!("r{}", rng.below(200))));
        let decisions = suspects
            .map(|request| (request, QuarantineDecision::IsolatedRetry(workers / 2)))
            .collect();
        let mut input = Input { stamp, shards: batches.collect(), decisions, ..Input::default() };
        let reports = cluster.run(&input);
        (deferred, input.replay) = (reports[0].deferred, Some(reports[0].plan.clone()));
        input.stamp = reports[0].stamp;
        let unopened = reports.iter().filter(|report| report.stats.skipped_opening);
        history.unopened_runs += unopened.map(|report| report.stats.runs).sum::<u64>();
        history.summed += reports.iter().map(|report| report.stats.summed).sum::<u64>();
        history.forecasts += reports.iter().map(|report| report.stats.forecasts).sum::<u64>();
        history.epochs.push((input, Outcome::of(&reports)));
        assert!(cluster.epoch < 500, "seed {seed}: some transaction never finishes");
    }
    history.fingerprint = cluster.fingerprint();
    let partitions = cluster.engines.iter().flat_map(Engine::partitions);
    history.spilled_bytes = partitions.map(Partition::spilled_bytes).sum();
    history
}

#[test]
fn every_function_sees_who_began_its_transaction() {
    for seed in CALLERS..CALLERS + 210 {
        check_against_oracle(&record(seed, 1 + seed as u16 % 8), seed);
    }
}

#[test]
fn replies_are_those_of_a_serial_run_in_position_order() {
    let seeds =
        [0..1550, CONTENDED..CONTENDED + 620, COUNTING..COUNTING + 1550, DIVIDED..DIVIDED + 1550];
    let seeds = seeds.into_iter().chain(std::iter::once(TINY..TINY + 1550));
    let seeds = seeds.flatten().chain(DELETING..DELETING + 930).chain(MAPS..MAPS + 930);
    const THREADS: usize = 8;
    std::thread::scope(|threads| {
        for first in 0..THREADS {
            let share = seeds.clone().skip(first).step_by(THREADS);
            let check = |seed| check_against_oracle(&record(seed, 1 + seed as u16 % 8), seed);
            threads.spawn(move || share.for_each(check));
        }
    });
}

/// A replay has nothing in escrow, so it also shows that the digest does not depend on that.
#[test]
fn entities_in_escrow_give_the_serial_replies_and_the_usual_digest() {
    let mut summed = 0;
    for seed in ESCROW..ESCROW + 1550 {
        let history = record(seed, 2 + seed as u16 % 4);
        check_against_oracle(&history, seed);
        check_replay(&history, seed, 3);
        summed += history.summed;
    }
    assert!(summed > 10_000, "only {summed} visits were summed");
}

#[test]
fn entities_that_are_placed_by_prefix_give_the_serial_replies() {
    for seed in PLACED..PLACED + 300 {
        let history = record(seed, 2 + seed as u16 % 4);
        check_against_oracle(&history, seed);
        check_replay(&history, seed, [1, 3][seed as usize / 4 % 2]);
    }
}

/// A replay has no helpers, so it also shows that they change no outcome.
#[test]
fn slow_calls_give_the_serial_replies_and_the_usual_digest() {
    for seed in SLOW..SLOW + 600 {
        let history = record(seed + seed / 21 % 2 * UNOPENED, 1 + seed as u16 % 4);
        check_against_oracle(&history, seed);
        check_replay(&history, seed, [1, 3][seed as usize / 4 % 2]);
    }
}

/// A replay has no forecasts.
#[test]
fn calls_on_forecasts_give_the_serial_replies_and_the_usual_digest() {
    let mut forecasts = 0;
    for seed in FORECASTS..FORECASTS + 500 {
        let history = record(seed + seed / 21 % 2 * UNOPENED, 2 + seed as u16 % 4);
        check_against_oracle(&history, seed);
        check_replay(&history, seed, [1, 3][seed as usize / 4 % 2]);
        forecasts += history.forecasts;
    }
    assert!(forecasts > 5_000, "only {forecasts} visits had forecasts");
}

/// A replay begins with no predictions, and has other placements.
#[test]
fn calls_on_predicted_rows_give_the_serial_replies_and_the_usual_digest() {
    for seed in PURCHASES..PURCHASES + 400 {
        let history = record(seed, 2 + seed as u16 % 4);
        check_against_oracle(&history, seed);
        check_replay(&history, seed, [1, 3][seed as usize / 4 % 2]);
    }
}

/// A replay has an opening in every epoch.
#[test]
fn epochs_without_an_opening_give_the_serial_replies_and_the_usual_digest() {
    let (mut runs, mut summed) = (0, 0);
    for first in [0, COUNTING, DIVIDED, MAPS, TINY, ESCROW, PURCHASES, PLACED] {
        for seed in (first..first + 100).map(|seed| UNOPENED + seed) {
            let history = record(seed, 1 + seed as u16 % 5);
            check_against_oracle(&history, seed);
            check_replay(&history, seed % UNOPENED, 3);
            (runs, summed) = (runs + history.unopened_runs, summed + history.summed);
        }
    }
    assert!(runs > 10_000 && summed > 100, "only {runs} such runs, and {summed} summed visits");
}

/// A replay has no disk, so it also shows that a disk changes no outcome.
#[test]
fn rows_on_a_disk_give_the_serial_replies_and_the_usual_digest() {
    let kinds = [0, CONTENDED, COUNTING, DIVIDED, MAPS, DELETING, TINY, ESCROW, PURCHASES, PLACED];
    for first in kinds.into_iter().chain([SLOW, UNOPENED, UNOPENED + PURCHASES]) {
        let mut spilled_bytes = 0;
        for seed in first..first + 42 {
            let history = record(seed | ON_DISK, 1 + seed as u16 % 4);
            check_against_oracle(&history, seed);
            check_replay(&history, seed % UNOPENED, 3);
            spilled_bytes += history.spilled_bytes;
        }
        assert!(spilled_bytes > 1000, "only {spilled_bytes} bytes on disk from seed {first} on");
    }
}

fn check_replay(history: &History, seed: u64, workers: u16) {
    let mut cluster = cluster(&history.application, workers, seed + 1);
    for (input, outcome) in &history.epochs {
        assert_eq!(Outcome::of(&cluster.run(input)), *outcome, "seed {seed} on {workers}");
    }
    assert_eq!(cluster.fingerprint(), history.fingerprint, "seed {seed} on {workers}");
}

fn check_against_oracle(history: &History, seed: u64) {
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
    let mut oracle = Oracle::new(history.application.clone(), Secret::PUBLIC);
    for (position, (id, call)) in serial {
        let stamp = history.epochs[position.epoch as usize - 1].0.stamp;
        if let Err(wrong) = oracle.check(id, call.borrow(), stamp, by_id[id]) {
            panic!("seed {seed}: {wrong}");
        }
    }
}

/// Runs a history's input again with reads between its epochs, which must change no epoch's outcome.
/// Returns the reads by ticket, each with the epoch after which it began and with its reply.
fn read_beside(history: &History, seed: u64, workers: u16) -> Vec<(OwnedCall, Epoch, Vec<u8>)> {
    const READER: GatewayId = GatewayId(9);
    let (mut cluster, rng) = (cluster(&history.application, workers, seed), &mut SeededRng(seed));
    let calls = Vec::from_iter(history.requests.iter().filter_map(|(_, call)| call.as_ref()));
    let mut reads: Vec<(OwnedCall, Epoch, Vec<u8>)> = Vec::new();
    let mut epochs = history.epochs.iter().peekable();
    while epochs.peek().is_some() || cluster.engines.iter().any(Engine::has_reads) {
        let recorded = epochs.next();
        let idle = Input { stamp: Stamp { time: cluster.epoch, seed: 0 }, ..Input::default() };
        let input = recorded.map_or(idle, |(input, _)| Input { replay: None, ..input.clone() });
        let mut reports = cluster.run(&input);
        for report in &mut reports {
            for (_, frame) in report.replies.extract_if(.., |(gateway, _)| *gateway == READER) {
                for reply in Reply::read_all(&frame).map(Result::unwrap) {
                    reply.write(&mut reads[reply.ticket as usize].2);
                }
            }
        }
        let Some((input, outcome)) = recorded else { continue };
        assert_eq!(Outcome::of(&reports), *outcome, "seed {seed}");
        assert_eq!(Some(&reports[0].plan), input.replay.as_ref(), "seed {seed}");
        for engine in &mut cluster.engines {
            let mut batch = BatchWriter::new(READER);
            for _ in 0..rng.below(8) {
                let (call, ticket) =
                    (calls[rng.below(calls.len() as u64) as usize], reads.len() as u64);
                batch.push(&Request { ticket, id: "", action: Action::Run(call.borrow()) });
                reads.push((call.clone(), cluster.epoch, Vec::new()));
            }
            engine.read(&Batch::verify(batch.finish().into()).unwrap(), |_| None);
        }
    }
    reads
}

fn positioned(reply: &[u8]) -> Option<(Position, Answer<'_>)> {
    match Reply::read_all(reply).next().expect("a reply").unwrap().answer {
        answer @ (Answer::Committed { position, .. } | Answer::Aborted { position, .. }) => {
            Some((position, answer))
        }
        Answer::Shed => panic!("something was shed"),
        _ => None,
    }
}

#[test]
fn reads_see_the_state_at_their_position_and_change_no_epoch() {
    let mut checked = 0;
    // An erratic clock would run the calls differently, since reads look at it too.
    let seeds = (0..620).chain(CONTENDED..CONTENDED + 80).chain(COUNTING..COUNTING + 160);
    for seed in seeds.chain(DELETING..DELETING + 160).chain(MAPS..MAPS + 240) {
        let (seed, workers) = (seed / 5 * 5 + 2 + seed % 3, 1 + seed as u16 % 8);
        let history = record(seed, workers);
        let reads = read_beside(&history, seed, workers);
        // A read comes after the call that has its position, and goes by its index.
        let mut serial = BTreeMap::new();
        for (&ticket, reply) in history.epochs.iter().flat_map(|(_, outcome)| &outcome.replies) {
            if let ((id, Some(call)), Some((position, answer))) =
                (&history.requests[ticket as usize], positioned(reply))
            {
                serial.insert((position, None), (&**id, call, answer));
            }
        }
        for (index, (call, began, reply)) in reads.iter().enumerate() {
            let Some((position, answer)) = positioned(reply) else { continue };
            assert!(position.epoch >= *began, "seed {seed}: a stale read");
            serial.insert((position, Some(index)), ("", call, answer));
            checked += 1;
        }
        let mut oracle = Oracle::new(history.application.clone(), Secret::PUBLIC);
        for ((Position { epoch, .. }, read), (id, call, answer)) in serial {
            let recorded = history.epochs.get(epoch as usize - 1);
            let stamp = recorded.map_or(Stamp { time: epoch - 1, seed: 0 }, |it| it.0.stamp);
            let verdict = match read {
                Some(_) => oracle.check_read(call.borrow(), 0, stamp, &answer),
                None => oracle.check(id, call.borrow(), stamp, &answer),
            };
            verdict.unwrap_or_else(|wrong| panic!("seed {seed}: {wrong}"));
        }
    }
    assert!(checked > 10_000, "only {checked} reads were checked");
}

#[test]
fn checking_an_id_runs_nothing_and_finds_a_first_attempt_in_the_same_epoch() {
    let random = Arc::new(RandomApplication::new(2));
    let calls = Vec::from_iter(random.audit());
    let (first, other) = (calls[0].borrow(), calls[1].borrow());
    let application: Arc<dyn Application> = random;
    let (mut cluster, mut replayer) = (cluster(&application, 3, 2), cluster(&application, 2, 2));
    let mut run = |requests: &[(&str, Action)]| {
        let mut writer = BatchWriter::new(GatewayId(0));
        for &(id, action) in requests {
            writer.push(&Request { ticket: writer.requests() as u64, id, action });
        }
        let shards = vec![vec![Batch::verify(writer.finish().into()).unwrap()]];
        let mut input = Input { shards, ..Input::default() };
        let reports = cluster.run(&input);
        input.replay = Some(reports[0].plan.clone());
        assert_eq!(Outcome::of(&replayer.run(&input)), Outcome::of(&reports));
        let answer = |reply: Vec<u8>| {
            format!("{:?}", Reply::read_all(&reply).next().unwrap().unwrap().answer)
        };
        Vec::from_iter(Outcome::of(&reports).replies.into_values().map(answer))
    };
    let checks =
        [("a", first), ("a", other), ("b", first)].map(|(id, call)| (id, Action::CheckId(call)));

    let answers = run(&[&checks[..], &[("a", Action::Run(first))]].concat());
    assert!(answers[3].contains("position"), "{answers:?}");
    assert_eq!(answers[..3], [&answers[3], "IdReused", "NotFound"]);
    assert_eq!(run(&checks), answers[..3]);
    assert!(run(&[("b", Action::Run(other))])[0].contains("position"));
}

#[test]
fn one_log_gives_the_same_replies_and_state_on_any_number_of_workers() {
    let with_hot_entities =
        (CONTENDED + 400..CONTENDED + 560).chain(COUNTING + 1000..COUNTING + 1310);
    for seed in (1000..1470)
        .chain(with_hot_entities)
        .chain(DELETING + 600..DELETING + 760)
        .chain(MAPS + 600..MAPS + 840)
        .chain(TINY + 1000..TINY + 1470)
    {
        let history = record(seed, [1, 3, 8][seed as usize % 3]);
        for workers in [1, 3, 8] {
            check_replay(&history, seed, workers);
        }
    }
}

/// What the store would hold, by partition.
#[derive(Clone, PartialEq)]
struct Store(Vec<BTreeMap<Vec<u8>, Vec<u8>>>);

impl Store {
    fn new() -> Self {
        Self(vec![BTreeMap::new(); PARTITIONS as usize])
    }

    fn checkpoint(&mut self, cluster: &mut Lockstep, epoch: Epoch) {
        for (id, changes) in cluster.engines.iter_mut().flat_map(|e| e.checkpoint(epoch)) {
            for (key, value) in changes.to_vec() {
                match value {
                    // Which marks share a list depends on when the checkpoints were taken.
                    Some(list) if key[0] == MARKS && key.len() > 1 => {
                        let lists = list.chunks(5).map(|it| ([&[MARKS], it].concat(), it.into()));
                        self.0[id as usize].extend(lists);
                        None
                    }
                    Some(value) => self.0[id as usize].insert(key, value),
                    None => self.0[id as usize].remove(&*key),
                };
            }
        }
    }

    /// Gives a cluster of two the entries whose keys are `wanted`.
    fn load(&self, mut cluster: Lockstep, wanted: fn(&[u8]) -> bool) -> Lockstep {
        for (id, entries) in (0..).zip(&self.0) {
            let mut partition = Partition::empty(id, Secret::PUBLIC);
            for (key, value) in entries.iter().filter(|(key, _)| wanted(key)) {
                partition.restore(key, value).unwrap();
                cluster
                    .disk
                    .iter()
                    .for_each(|disk| _ = partition.spill(disk, epochwright_engine::Urgency::Usual));
            }
            cluster.engines[id as usize % 2].install(partition);
        }
        cluster
    }
}

#[test]
fn a_rollback_and_a_restore_both_return_to_the_checkpoint() {
    let seeds = (2000..2160)
        .chain(DELETING + 700..DELETING + 860)
        .chain(MAPS + 800..MAPS + 960)
        .chain(PURCHASES + 500..PURCHASES + 580)
        .chain(PLACED + 300..PLACED + 380);
    for seed in also_on_disk(seeds) {
        let history = record(seed, 3);
        let mut survivors = cluster(&history.application, 3, seed);
        let (mut announced, mut unannounced) = (Store::new(), Store::new());
        for (epoch, (input, _)) in (1..).zip(&history.epochs[..5]) {
            survivors.run(input);
            let store = if epoch <= 3 { &mut announced } else { &mut unannounced };
            store.checkpoint(&mut survivors, epoch);
        }
        for engine in &mut survivors.engines {
            engine.release(2);
            engine.roll_back(3);
        }
        let newcomers = announced.load(cluster(&history.application, 2, seed), |_| true);

        for mut cluster in [survivors, newcomers] {
            cluster.epoch = 3;
            for (input, outcome) in &history.epochs[3..] {
                assert_eq!(cluster.run(input)[0].digest, outcome.digest, "seed {seed}");
            }
            assert_eq!(cluster.fingerprint(), history.fingerprint, "seed {seed}");
        }
    }
}

/// No digest checks a redo, so this test does: on survivors, and on new owners that lack the large
/// values.
#[test]
fn a_redo_leaves_the_state_and_the_next_checkpoint_that_running_left() {
    const BASE: Epoch = 2;
    let mut absent = 0;
    let seeds = (3000..3310).chain(DELETING + 800..DELETING + 960).chain(MAPS + 900..MAPS + 1060);
    for seed in also_on_disk(seeds) {
        let history = record(seed, 3);
        let (before, after) = history.epochs.split_at(BASE as usize);
        let (mut authors, mut base) = (cluster(&history.application, 3, seed), Store::new());
        before.iter().for_each(|(input, _)| _ = authors.run(input));
        base.checkpoint(&mut authors, BASE);
        let base_fingerprint = authors.fingerprint();

        // Checkpoints that were never announced fall between the redo entries.
        let (mut entries, mut expected) = (Vec::new(), base.clone());
        let last = history.epochs.len() as Epoch;
        for (epoch, (input, _)) in (BASE + 1..).zip(after) {
            authors.run(input);
            entries.extend(authors.engines.iter_mut().map(Engine::take_writes));
            if epoch % 2 == 0 || epoch == last {
                expected.checkpoint(&mut authors, epoch);
            }
        }
        authors.engines.iter_mut().for_each(|engine| engine.roll_back(BASE));
        let successors = base.load(cluster(&history.application, 2, seed), |key| key[0] != FIELD);
        let partitions = successors.engines.iter().flat_map(Engine::partitions);
        absent += partitions.flat_map(Partition::absent_values).count();

        for mut cluster in [authors, successors] {
            for engine in &mut cluster.engines {
                for id in Vec::from_iter(engine.partitions().map(Partition::id)) {
                    let parts =
                        entries.iter().flat_map(Writes::by_partition).filter(|it| it.0 == id);
                    engine.redo(id, &Vec::from_iter(parts.map(|(_, part)| part)));
                }
            }
            assert_eq!(cluster.fingerprint(), history.fingerprint, "seed {seed}");
            let mut stored = base.clone();
            stored.checkpoint(&mut cluster, last);
            assert!(stored == expected, "seed {seed}: the checkpoints differ");
            cluster.engines.iter_mut().for_each(|engine| engine.roll_back(BASE));
            assert_eq!(cluster.fingerprint(), base_fingerprint, "seed {seed}");
        }
    }
    assert!(absent > 100, "only {absent} large values were absent");
}

#[test]
fn an_image_gives_the_state_and_the_next_checkpoint_of_its_accepted_epoch() {
    const BASE: Epoch = 1;
    let mut absent = 0;
    for seed in (3300..3360).chain(DELETING + 930..DELETING + 960).chain(MAPS + 1030..MAPS + 1060) {
        let history = record(seed, 3);
        let accepted = BASE + seed % history.epochs.len() as Epoch;
        let [mut stopped, mut copied] = [(); 2].map(|()| cluster(&history.application, 3, seed));
        let [mut expected, mut stored] = [Store::new(), Store::new()];
        for (epoch, (input, _)) in (1..).zip(&history.epochs) {
            copied.run(input);
            if epoch <= accepted {
                stopped.run(input);
            }
            if epoch == BASE {
                expected.checkpoint(&mut stopped, BASE);
                stored.checkpoint(&mut copied, BASE);
                copied.engines.iter_mut().for_each(|it| it.release(BASE));
            } else if (epoch + seed / 7).is_multiple_of(3) {
                // It is never announced.
                Store::new().checkpoint(&mut copied, epoch);
            }
            copied.engines.iter_mut().for_each(|it| it.set_savepoint(epoch, accepted.min(epoch)));
        }
        let count = PARTITIONS as usize;
        let copy = |partition: &Partition| {
            let image = partition.image(|| true).unwrap();
            let empty = Partition::empty(partition.id(), Secret::PUBLIC);
            Standby::from_image(empty, count, &image, accepted).unwrap()
        };
        for engine in &mut copied.engines {
            let of_owner = Vec::from_iter(engine.partitions().map(copy));
            engine.step_down(BASE, accepted);
            for standby in of_owner {
                assert!(standby.partition().image(|| false).is_none());
                absent += standby.partition().absent_values().count();
                let standby = if seed % 2 == 0 { copy(standby.partition()) } else { standby };
                engine.promote(standby, BASE, None, accepted);
            }
        }
        // A copy has no reply that the store has, and no such large value.
        for engine in &mut stopped.engines {
            engine.set_savepoint(accepted, accepted);
            for mut standby in engine.step_down(BASE, accepted).0 {
                standby.release(BASE);
                engine.promote(standby, BASE, None, accepted);
            }
        }
        let counts = |cluster: &Lockstep| {
            let all = cluster.engines.iter().flat_map(Engine::partitions);
            Vec::from_iter(all.map(|it| (it.old_ids(), it.live_bytes())))
        };
        assert_eq!(counts(&copied), counts(&stopped), "seed {seed}");
        assert_eq!(copied.fingerprint(), stopped.fingerprint(), "seed {seed}");
        let timers = |it: &Lockstep| Vec::from_iter(it.engines.iter().map(Engine::next_timer));
        assert_eq!(timers(&copied), timers(&stopped), "seed {seed}");
        expected.checkpoint(&mut stopped, accepted + 1);
        stored.checkpoint(&mut copied, accepted + 1);
        assert!(stored == expected, "seed {seed}: the checkpoints differ");
        for cluster in [&mut copied, &mut stopped] {
            cluster.engines.iter_mut().for_each(|engine| engine.roll_back(BASE));
        }
        assert_eq!(copied.fingerprint(), stopped.fingerprint(), "seed {seed}");
    }
    assert!(absent > 50, "only {absent} large values were absent");
}

#[test]
fn a_rewind_leaves_the_state_and_the_next_checkpoint_that_stopping_there_would() {
    const BASE: Epoch = 1;
    let seeds = (3200..3260).chain(DELETING + 900..DELETING + 930).chain(MAPS + 1000..MAPS + 1030);
    for seed in also_on_disk(seeds) {
        let history = record(seed, 3);
        let accepted = BASE + seed % history.epochs.len() as Epoch;
        let [mut stopped, mut rewound] = [(); 2].map(|()| cluster(&history.application, 3, seed));
        let [mut expected, mut stored] = [Store::new(), Store::new()];
        for (epoch, (input, _)) in (1..).zip(&history.epochs) {
            rewound.run(input);
            if epoch <= accepted {
                stopped.run(input);
            }
            if epoch == BASE {
                expected.checkpoint(&mut stopped, BASE);
                stored.checkpoint(&mut rewound, BASE);
            } else if (epoch + seed / 7).is_multiple_of(3) {
                // It is never announced.
                Store::new().checkpoint(&mut rewound, epoch);
            }
            rewound.engines.iter_mut().for_each(|it| it.set_savepoint(epoch, accepted.min(epoch)));
        }
        for engine in &mut rewound.engines {
            let (standbys, epoch) = engine.step_down(BASE, accepted);
            standbys.into_iter().for_each(|standby| engine.promote(standby, BASE, None, epoch));
        }
        assert_eq!(rewound.fingerprint(), stopped.fingerprint(), "seed {seed}");
        expected.checkpoint(&mut stopped, accepted + 1);
        stored.checkpoint(&mut rewound, accepted + 1);
        assert!(stored == expected, "seed {seed}: the checkpoints differ");
    }
}
