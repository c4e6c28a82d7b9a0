//! Timers on whole clusters of engines: against the serial oracle, in replays, and beside each other.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::testing::{Oracle, RandomApplication, SeededRng};
use epochwright_engine::{
    Abort, Action, Answer, Application, Batch, BatchWriter, Call, Engine, EpochReport, Function,
    FunctionId, GatewayId, Input, Invocation, Json, Lockstep, Monitor, Partition, Placement,
    QuarantineDecision, Reply, Request, Retention, Running, Scope, Secret, Stamp, Stop, TimerRun,
};

const PARTITIONS: u32 = 32;
/// From this seed on, the time stands still in every third of the first hundred epochs. If that went on,
/// a timer that takes three epochs and reads the time would never finish.
const STANDSTILLS: u64 = 1 << 20;

thread_local! {
    static RUNS: RefCell<Vec<TimerRun>> = const { RefCell::new(Vec::new()) };
    static CLOCK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static HEALTHY_RUNS: Cell<usize> = const { Cell::new(0) };
    static LAST_ENTERED: Cell<Option<Running>> = const { Cell::new(None) };
}

/// Notes the timers that run. With a generator, its clock leaps, so that timers wait or are shed.
struct Recorder(Option<RefCell<SeededRng>>);

impl Monitor for Recorder {
    fn elapsed(&self) -> Duration {
        if let Some(mut rng) = self.0.as_ref().map(RefCell::borrow_mut) {
            CLOCK.set(CLOCK.get() + Duration::from_millis(rng.below(100) * (rng.below(3) / 2)));
        }
        CLOCK.get()
    }

    fn enter(&self, running: Running) {
        LAST_ENTERED.set(Some(running));
    }

    fn timer_ran(&self, describe: &dyn Fn() -> TimerRun) {
        RUNS.with_borrow_mut(|runs| runs.push(describe()));
    }
}

fn cluster(application: &Arc<dyn Application>, workers: u16, leaps: Option<u64>) -> Lockstep {
    let monitor = || Box::new(Recorder(leaps.map(|seed| SeededRng(seed).into()))) as Box<_>;
    Lockstep::new(application, &Placement::even(PARTITIONS, workers), monitor)
}

/// The calls get the tickets from `first` on, and those are their IDs too.
fn input<'a>(time: u64, first: usize, calls: impl IntoIterator<Item = Call<'a>>) -> Input {
    let mut batch = BatchWriter::new(GatewayId(0));
    for (ticket, call) in (first as u64..).zip(calls) {
        batch.push(&Request { ticket, id: &ticket.to_string(), action: Action::Run(call) });
    }
    let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
    Input { stamp: Stamp { time, seed: time }, shards, ..Input::default() }
}

fn next_timer(cluster: &Lockstep) -> Option<u64> {
    cluster.engines.iter().filter_map(Engine::next_timer).min()
}

/// From this seed on, most types are placed by a prefix of their keys.
const PLACED: u64 = 10_000;

fn random_application(seed: u64) -> RandomApplication {
    let random = RandomApplication::with_timers(seed, 1);
    if seed >= PLACED { random.placed_by_prefix(seed) } else { random }
}

/// Runs a random application until no timer is left, and checks every epoch against the oracle.
/// Returns each epoch's input with its plan and digest, and the timers that ran.
fn run_and_check(seed: u64, cluster: &mut Lockstep) -> (Vec<(Input, u64)>, Vec<TimerRun>) {
    let random = Arc::new(random_application(seed));
    let (mut oracle, rng) = (Oracle::new(random.clone(), Secret::PUBLIC), &mut SeededRng(seed));
    let (mut calls, mut epochs, mut all_runs) = (Vec::new(), Vec::new(), Vec::new());
    let (mut is_busy, mut is_audited) = (true, false);
    while is_busy || !is_audited {
        let first = calls.len();
        if cluster.epoch < 8 {
            calls.extend((0..rng.below(40)).map(|_| random.random_call(rng)));
        } else if !is_busy {
            calls.extend(random.audit());
            is_audited = true;
        }
        let mut input = input(cluster.epoch, first, calls[first..].iter().map(|it| it.borrow()));
        input.time_stands_still =
            seed >= STANDSTILLS && cluster.epoch % 3 == 2 && cluster.epoch < 100;
        oracle.still_stamps.extend(input.time_stands_still.then_some(input.stamp));
        let reports = cluster.run(&input);
        assert!(!input.time_stands_still || reports.iter().all(|it| it.stats.timers.started == 0));
        let frames = reports.iter().flat_map(|report| &report.replies);
        let replies = frames.flat_map(|(_, frame)| Reply::read_all(frame)).map(Result::unwrap);
        let (runs, mut serial) = (RUNS.take(), BTreeMap::new());
        for reply in replies {
            if let Answer::Committed { position, .. } | Answer::Aborted { position, .. } =
                reply.answer
            {
                serial.insert(position, Ok(reply));
            }
        }
        runs.iter().for_each(|run| assert!(serial.insert(run.position, Err(run)).is_none()));
        for next in serial.into_values() {
            let verdict = match next {
                Ok(Reply { ticket, answer }) => {
                    let call = calls[ticket as usize].borrow();
                    oracle.check(&ticket.to_string(), call, input.stamp, &answer)
                }
                Err(run) => oracle.check_timer(run, input.stamp),
            };
            verdict.unwrap_or_else(|wrong| panic!("seed {seed}: {wrong}"));
        }
        assert_eq!(next_timer(cluster), oracle.next_timer(), "seed {seed}");
        is_busy = reports[0].deferred > 0 || next_timer(cluster).is_some();
        input.replay = Some(reports[0].plan.clone());
        epochs.push((input, reports[0].digest));
        all_runs.extend(runs);
        assert!(cluster.epoch < 5000, "seed {seed}: some timer never runs");
    }
    (epochs, all_runs)
}

fn random_cluster(seed: u64, workers: u64) -> Lockstep {
    let application: Arc<dyn Application> = Arc::new(random_application(seed));
    cluster(&application, 1 + workers as u16 % 8, (seed % 5 == workers % 2).then_some(seed))
}

#[test]
fn timers_run_as_in_a_serial_run_and_none_is_lost() {
    let runs = Vec::from_iter(
        (0..1200)
            .chain(1500..1700)
            .chain(PLACED..PLACED + 100)
            .flat_map(|n| run_and_check(n, &mut random_cluster(n, n)).1),
    );
    let aborted = runs.iter().filter(|run| run.abort.is_some()).count();
    let deferred = runs.iter().filter(|run| run.position.rank < 0).count();
    let in_serial_lane = runs.iter().filter(|run| run.position.rank < -(1 << 52)).count();
    let counts = [runs.len(), aborted, deferred, in_serial_lane];
    assert!(counts.iter().all(|count| *count > 1000), "too few hard cases: {counts:?}");
}

#[test]
fn a_replay_runs_the_same_timers_on_other_workers_and_after_a_rollback_or_a_load() {
    const CHECKPOINT: usize = 4;
    for seed in 1200..1500 {
        let mut first = random_cluster(seed, seed);
        let (epochs, _) = run_and_check(seed, &mut first);
        let replay = |cluster: &mut Lockstep, epochs: &[(Input, u64)]| {
            for (input, digest) in epochs {
                assert_eq!(cluster.run(input)[0].digest, *digest, "seed {seed}");
            }
        };
        let (mut survivors, mut successor) =
            (random_cluster(seed, seed + 3), random_cluster(seed, 0));
        replay(&mut survivors, &epochs[..CHECKPOINT]);
        for (id, changes) in survivors.engines.iter_mut().flat_map(|it| it.checkpoint(4)) {
            let mut partition = Partition::empty(id, Secret::PUBLIC);
            for (key, value) in changes.to_vec() {
                value.inspect(|value| partition.restore(&key, value).unwrap());
            }
            successor.engines[0].install(partition);
        }
        replay(&mut survivors, &epochs[CHECKPOINT..CHECKPOINT + 4]);
        survivors.engines.iter_mut().for_each(|engine| engine.roll_back(4));
        for mut cluster in [survivors, successor] {
            cluster.epoch = CHECKPOINT as u64;
            replay(&mut cluster, &epochs[CHECKPOINT..]);
            assert_eq!(cluster.fingerprint(), first.fingerprint(), "seed {seed}");
            assert_eq!(next_timer(&cluster), None, "seed {seed}");
        }
        RUNS.take();
    }
}

#[test]
fn nothing_uses_a_time_that_stands_still_and_a_replay_need_not_know_that_it_did() {
    for seed in STANDSTILLS..STANDSTILLS + 100 {
        let (mut first, mut second) = (random_cluster(seed, 1 + seed % 5), random_cluster(seed, 2));
        for (input, digest) in run_and_check(seed, &mut first).0 {
            assert_eq!(second.run(&input)[0].digest, digest, "seed {seed}");
        }
        assert_eq!(second.fingerprint(), first.fingerprint(), "seed {seed}");
        RUNS.take();
    }
}

/// `set` schedules the function that its key begins with, as often as its arguments say.
struct Scheduler(Vec<Function>);

impl Scheduler {
    fn with(names: &[&str]) -> Arc<dyn Application> {
        let function =
            |name: &&str| Function { entity: "e".into(), name: (*name).into(), internal: false };
        Arc::new(Self(names.iter().map(function).collect()))
    }
}

impl Application for Scheduler {
    fn version(&self) -> &str {
        "scheduler"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let target = self.0.iter().position(|it| invocation.key.starts_with(&it.name));
        let call = Invocation { function: FunctionId(target.unwrap() as u16), ..invocation };
        let timers = match &*self.0[usize::from(invocation.function.0)].name {
            "set" => str::from_utf8(invocation.arguments).unwrap().parse().unwrap(),
            "double" => 2,
            "slow" => {
                CLOCK.set(CLOCK.get() + Duration::from_millis(1));
                0
            }
            "emit" if invocation.key.contains("huge") => {
                CLOCK.set(CLOCK.get() + Duration::from_millis(500));
                scope.emit("huge", &[b'1'; 50_000]);
                0
            }
            "emit" if invocation.key.contains("blocked") => {
                let millis = invocation.key.contains("slowly").into();
                CLOCK.set(CLOCK.get() + Duration::from_millis(millis));
                let bytes = if invocation.key.contains("much") { 4000 } else { 1 };
                scope.emit("blocked", &vec![b'1'; bytes]);
                0
            }
            "emit" if invocation.key.contains("aborts") => {
                return Err(Stop::Abort(Abort { code: "no".into(), message: "no".into() }.into()));
            }
            "emit" => {
                HEALTHY_RUNS.set(HEALTHY_RUNS.get() + 1);
                0
            }
            _ => 0,
        };
        (0..timers).try_for_each(|_| scope.schedule(None, 0, call))?;
        Ok(Json::from_slice(b"null"))
    }
}

fn set<'a>(key: &'a str, timers: &'a str) -> Call<'a> {
    Call { entity: "e", key, function: "set", arguments: timers.as_bytes() }
}

/// Runs an epoch, and counts its timers by function.
fn run(cluster: &mut Lockstep, calls: &[Call]) -> (BTreeMap<String, usize>, Vec<EpochReport>) {
    let time = cluster.epoch;
    let reports = cluster.run(&input(time, time as usize * 10, calls.iter().copied()));
    let mut counts = BTreeMap::new();
    RUNS.take().into_iter().for_each(|run| *counts.entry(run.function).or_default() += 1);
    (counts, reports)
}

#[test]
fn timers_that_multiply_or_are_slow_take_a_bounded_part_of_each_epoch_and_delay_no_others() {
    let mut cluster = cluster(&Scheduler::with(&["set", "double", "slow", "plain"]), 1, None);
    run(&mut cluster, &[set("double", "1"), set("slow", "5000"), set("plain", "1")]);
    for epoch in 0..50 {
        let (counts, reports) = run(&mut cluster, &[set("plain", "1")]);
        assert_eq!((counts["plain"], reports[0].stats.committed), (1, 1));
        assert!(counts["double"] <= 1000 && (1..=20).contains(&counts["slow"]), "{counts:?}");
        assert!(epoch < 20 || counts["double"] > 50 && counts["slow"] <= 2, "{counts:?}");
    }
}

#[test]
fn timers_that_emit_to_a_blocked_topic_delay_no_others_and_run_once_it_is_unblocked() {
    // More than an epoch ever starts, and all due at the same time.
    const STUCK: usize = 20_000;
    const EPOCH_MICROS: u64 = 10_000;
    let application = Scheduler::with(&["set", "emit"]);
    let usual = Retention::default().blocked_event_bytes;
    // Each with the number of stuck timers that the reserve lets run.
    for (stuck_key, topic, reserve, on_reserve) in [
        ("emit blocked", "blocked", 0, 0..=0),
        ("emit blocked", "blocked", usual, STUCK..=STUCK),
        ("emit blocked much", "blocked", usual, 4000..=usual / 4000),
        ("emit aborts", "failed_timers", usual, 0..=0),
    ] {
        let (mut first, mut replay) =
            (cluster(&application, 2, None), cluster(&application, 3, None));
        leave_reserve(&mut first, reserve);
        // Returns how many timers ran.
        let mut run = |is_blocked: bool, calls: &[Call]| {
            for engine in &mut first.engines {
                engine.block_topics(is_blocked.then(|| topic.into()).into_iter().collect());
            }
            let epoch = first.epoch;
            let mut input =
                input(epoch * EPOCH_MICROS, epoch as usize * 100, calls.iter().copied());
            let (reports, runs) = (first.run(&input), RUNS.take());
            input.replay = Some(reports[0].plan.clone());
            assert_eq!(replay.run(&input)[0].digest, reports[0].digest);
            assert_eq!(RUNS.take().len(), runs.len());
            runs.len()
        };
        let mut early = run(true, &[set(stuck_key, "1000"); STUCK / 1000]);
        let keys = Vec::from_iter((0..10).map(|n| format!("emit {n}")));
        let healthy = Vec::from_iter(keys.iter().map(|key| set(key, "1")));
        for _ in 0..2 {
            let second = (0..100).map(|epoch| run(true, if epoch == 0 { &healthy } else { &[] }));
            HEALTHY_RUNS.set(0);
            early += second.sum::<usize>() - healthy.len();
            assert_eq!(HEALTHY_RUNS.get(), 2 * healthy.len(), "{stuck_key}, with the replay");
        }
        assert!(on_reserve.contains(&early), "{stuck_key}: {early}");
        assert_eq!((0..200).map(|_| run(false, &[])).sum::<usize>(), STUCK - early, "{stuck_key}");
        assert_eq!(next_timer(&first), None);
    }
}

#[test]
fn a_timer_finds_its_function_by_name_after_an_upgrade_and_fails_if_that_is_gone() {
    let mut old = cluster(&Scheduler::with(&["set", "gone", "kept"]), 1, None);
    run(&mut old, &[set("gone", "1"), set("kept", "1")]);
    let mut new = cluster(&Scheduler::with(&["kept", "added", "set"]), 1, None);
    old.engines[0].leave().into_iter().for_each(|partition| new.engines[0].install(partition));
    new.run(&input(1, 0, []));
    let outcomes = RUNS.take().into_iter().map(|run| (run.function, run.abort.map(|it| it.0)));
    let expected = [("gone".into(), Some("unknown_function".into())), ("kept".into(), None)];
    assert_eq!(BTreeMap::from_iter(outcomes), expected.into());
    assert_eq!(next_timer(&new), None);
}

#[test]
fn a_timer_that_killed_its_worker_is_retried_alone_and_then_set_aside() {
    let mut cluster = cluster(&Scheduler::with(&["set", "bad"]), 3, None);
    run(&mut cluster, &[set("bad", "1")]);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.checkpoint(1));
    run(&mut cluster, &[]);
    let request = LAST_ENTERED.get().unwrap().request;
    for decision in [QuarantineDecision::IsolatedRetry(1), QuarantineDecision::SetAside] {
        cluster.engines.iter_mut().for_each(|engine| engine.roll_back(1));
        LAST_ENTERED.set(None);
        for time in 5..8 {
            cluster.run(&Input { decisions: vec![(request, decision)], ..input(time, 0, []) });
        }
        let [TimerRun { abort, .. }] = &RUNS.take()[..] else { panic!("it runs once") };
        let (code, ran_alone) =
            (abort.as_ref().map(|it| &*it.0), LAST_ENTERED.get().map(|it| it.suspect));
        let is_set_aside = decision == QuarantineDecision::SetAside;
        assert_eq!(
            (code, ran_alone),
            if is_set_aside { (Some("set_aside"), None) } else { (None, Some(true)) }
        );
        assert_eq!(next_timer(&cluster), None);
    }
}

#[test]
fn a_timer_runs_while_its_entity_is_overloaded() {
    let mut cluster = cluster(&Scheduler::with(&["set", "slow"]), 1, None);
    run(&mut cluster, &[set("slow", "1")]);
    let flood = [Call { entity: "e", key: "slow", function: "slow", arguments: b"{}" }; 400];
    let mut shed = 0;
    let has_run = (1..100).any(|epoch| {
        shed += cluster.run(&input(epoch, epoch as usize * 1000, flood))[0].stats.shed;
        !RUNS.take().is_empty()
    });
    assert!(has_run && shed > 0);
}

fn leave_reserve(cluster: &mut Lockstep, blocked_event_bytes: usize) {
    let retention = Retention { blocked_event_bytes, ..Retention::default() };
    cluster.engines.iter_mut().for_each(|engine| engine.retain(retention));
}

#[test]
fn timers_emit_to_a_blocked_topic_until_their_reserve_is_used_up() {
    let cluster = &mut cluster(&Scheduler::with(&["set", "emit"]), 1, None);
    leave_reserve(cluster, 100_000);
    run(cluster, &[set("emit blocked", "1000")]);
    let mut ran_while = |blocked: &[&str]| -> usize {
        let each = (0..200).flat_map(|_| {
            cluster.engines[0].block_topics(blocked.iter().map(|it| (*it).into()).collect());
            run(cluster, &[]).0.into_values()
        });
        each.sum()
    };
    let on_reserve = ran_while(&["blocked"]);
    assert!((500..1000).contains(&on_reserve), "{on_reserve}");
    assert_eq!(ran_while(&[]), 1000 - on_reserve);
}

/// A known issue: see journal/bugs/B20.md.
#[test]
#[should_panic = "it waits"]
fn a_timer_runs_without_a_reserve_too() {
    let cluster = &mut cluster(&Scheduler::with(&["set", "emit"]), 1, None);
    leave_reserve(cluster, 0);
    cluster.engines[0].block_topics(["blocked".into()].into());
    run(cluster, &[set("emit blocked", "1")]);
    (0..10).for_each(|_| _ = run(cluster, &[]));
    assert_eq!(next_timer(cluster), None, "it waits");
}

#[test]
fn a_timer_does_not_wait_for_a_sweep_through_slow_ones_that_are_blocked() {
    assert_eq!(healthy_and_all_runs_beside_blocked_ones(0), (2, 2));
    assert_eq!(healthy_and_all_runs_beside_blocked_ones(16 << 20).0, 2);
}

fn healthy_and_all_runs_beside_blocked_ones(reserve: usize) -> (usize, usize) {
    let application = Scheduler::with(&["set", "emit"]);
    let (mut first, mut replay) = (cluster(&application, 1, None), cluster(&application, 2, None));
    first.engines[0].block_topics(["blocked".into()].into());
    let stuck = [set("emit blocked slowly", "1000"); 10];
    leave_reserve(&mut first, reserve);
    let (mut healthy, mut ran) = (0, 0);
    // Epochs are 100 ms apart. A second heap falls due during the sweep through the first.
    for epoch in 0..100 {
        let calls = match epoch {
            0 | 40 => &stuck[..],
            10 | 50 => &[set("emit", "1")],
            _ => &[],
        };
        let mut input = input(epoch * 100_000, epoch as usize * 100, calls.iter().copied());
        HEALTHY_RUNS.set(0);
        let reports = first.run(&input);
        (healthy, ran) = (healthy + HEALTHY_RUNS.get(), ran + RUNS.take().len());
        input.replay = Some(reports[0].plan.clone());
        assert_eq!(replay.run(&input)[0].digest, reports[0].digest);
        RUNS.take();
    }
    (healthy, ran)
}

#[test]
fn a_slow_timer_that_the_log_has_no_room_for_takes_little_time_and_delays_no_other() {
    let mut cluster = cluster(&Scheduler::with(&["set", "emit"]), 1, None);
    let (began, mut idle) = (CLOCK.get(), Duration::ZERO);
    // Returns the time after the epoch, and how many timers have run in it.
    let mut run = |log_room, calls: &[Call]| {
        idle += Duration::from_millis(20);
        let time = (CLOCK.get() - began + idle).as_micros() as u64;
        let input = input(time, cluster.epoch as usize, calls.iter().copied());
        cluster.run(&Input { log_room, ..input });
        (CLOCK.get() - began + idle, RUNS.take().len())
    };
    let (mut time, _) = run(Some(10_000), &[set("emit huge", "1")]);
    while time < Duration::from_secs(60) {
        run(Some(10_000), &[set("emit", "1")]);
        let epochs = Vec::from_iter((0..25).map(|_| run(Some(10_000), &[])));
        assert_eq!(epochs.iter().map(|(_, ran)| ran).sum::<usize>(), 1, "the small timer runs");
        time = epochs[24].0;
    }
    let wasted = CLOCK.get() - began;
    assert!(wasted < time / 5, "it ran for {wasted:?} of {time:?}");
    let mut with_room = (0..).map(|_| run(None, &[]));
    let (at, ran) = with_room.find(|(at, ran)| *ran > 0 || *at > time * 2).unwrap();
    assert!(ran == 1 && at < time + Duration::from_secs(12), "{at:?}, after {time:?}");
}

#[test]
fn late_timers_use_all_the_time_that_they_are_given() {
    let mut cluster = cluster(&Scheduler::with(&["set", "slow"]), 1, None);
    run(&mut cluster, &[set("slow", "5000")]);
    (0..30).for_each(|_| _ = run(&mut cluster, &[]));
    cluster.run(&Input { late_timer_budget: Duration::from_millis(600), ..input(99, 0, []) });
    assert!((500..=610).contains(&RUNS.take().len()));
}
