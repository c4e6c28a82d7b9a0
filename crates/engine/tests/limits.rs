//! Transactions at the engine's limits: each gets the same reply on any placement and in a replay,
//! and costs only itself.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochwright_engine::kind::FIELD;
use epochwright_engine::limits::{
    CALLS, ENTITY_BYTES, KEY_BYTES, TIMERS, TOPICS, TRANSACTION_BYTES,
};
use epochwright_engine::{
    Action, Allow, AllowHash, Answer, Application, Batch, BatchWriter, Call, Engine, EpochInput,
    EpochReport, FieldId, Found, Function, FunctionId, GatewayId, Inbox, Input, Invocation, Json,
    Lockstep, Monitor, Partition, Placement, Progress, QuarantineDecision, Reply, Request,
    RequestHash, Scope, Secret, Stamp, Stop, Stored,
};

const MAP: FieldId = FieldId(100);
/// Whether `gather` has gone on far beyond the limit.
static HAS_RUN_ON: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Whether `once` has run on the state that it left.
    static HAS_RUN_TWICE: Cell<bool> = const { Cell::new(false) };
    /// It moves only where a test says so.
    static CLOCK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

struct Clock;

impl Monitor for Clock {
    fn elapsed(&self) -> Duration {
        CLOCK.get()
    }
}

/// A function takes a number. The `Callee` calls another by name, and says whether it uses the result.
type Body = fn(&mut dyn Scope, &Callee, usize) -> Result<String, Stop>;
type Callee<'a> = dyn Fn(&mut dyn Scope, (&str, &str, usize), bool) -> Result<Json, Stop> + 'a;

struct Functions(Vec<Function>, Vec<Body>);

impl Application for Functions {
    fn version(&self) -> &str {
        "1"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, arguments: &[u8]) -> Result<(), String> {
        serde_json::from_slice::<usize>(arguments).map(drop).map_err(|error| error.to_string())
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let number = serde_json::from_slice(invocation.arguments)
            .map_err(|_| Stop::abort("unreadable_arguments", ""))?;
        let callee: &Callee = &|scope, (key, name, number), result_used| {
            let function = FunctionId(self.0.iter().position(|it| it.name == name).unwrap() as u16);
            let arguments = number.to_string();
            scope.call(Invocation { function, key, arguments: arguments.as_bytes(), result_used })
        };
        let result = self.1[usize::from(invocation.function.0)](scope, callee, number)?;
        Ok(Json::from_slice(result.as_bytes()))
    }
}

fn done(result: Result<(), Stop>) -> Result<String, Stop> {
    result.map(|()| "0".into())
}

/// A key that makes each entry of a map count for 8 KB.
fn long_key(number: usize) -> String {
    "k".repeat(8000) + &number.to_string()
}

/// The key of an entity that gets as many timers as it may have.
fn full_key() -> String {
    "k".repeat(80)
}

const BODIES: &[(&str, Body)] = &[
    ("text", |_, _, length| Ok("1".repeat(length))),
    ("write", |scope, _, length| {
        scope.write(FieldId(0), &vec![1; length]);
        done(Ok(()))
    }),
    ("write_elsewhere", |scope, call, entity| {
        done(call(scope, (&format!("k{entity}"), "write", 3_000_000), entity % 2 == 0).map(drop))
    }),
    // Comes to just under the limit, and passes it on entering that entity.
    ("nearly", |scope, call, entity| {
        let mut left = TRANSACTION_BYTES - 64 - (ENTITY_BYTES + "root".len() + 1) - "k0".len() - 1;
        while left > 0 {
            let cost = "root".len() + 7;
            let length = if left > 4_000_000 { 2_000_000 } else { left - cost };
            left -= cost + call(scope, ("root", "text", length), true)?.len();
        }
        done(call(scope, (&format!("k{entity}"), "text", 1), true).map(drop))
    }),
    ("abort_and_grow", |scope, call, entity| {
        call(scope, (&format!("k{entity}"), "write", 1), false)?;
        scope.emit("not a topic", b"0");
        (0..5).for_each(|field| scope.write(FieldId(field), &vec![1; 15 << 20]));
        done(Ok(()))
    }),
    // As `all` does it.
    ("gather", |scope, call, _| {
        for number in 0..=CALLS as usize / 10 {
            if let Err(abort @ Stop::Abort(_)) = call(scope, (&long_key(number), "text", 1), true) {
                return Err(abort);
            }
        }
        HAS_RUN_ON.store(true, Relaxed);
        Err(Stop::Pending)
    }),
    ("fill", |scope, _, count| {
        done((0..count).try_for_each(|n| scope.put_entry(MAP, &n.to_be_bytes(), Some(b"value"))))
    }),
    ("remind", |scope, _, count| {
        let (key, arguments) = ("root", &[b'1'; 40][..]);
        let call = Invocation { function: FunctionId(0), key, arguments, result_used: false };
        done((0..count).try_for_each(|_| scope.schedule(None, 1 << 40, call)))
    }),
    ("name", |scope, _, number| {
        let (key, arguments) = ("root", &b"1"[..]);
        let call = Invocation { function: FunctionId(0), key, arguments, result_used: false };
        done(scope.schedule(Some(&number.to_string()), 1 << 40, call))
    }),
    ("name_in_full", |scope, call, number| {
        done(call(scope, (&full_key(), "name", number), true).map(drop))
    }),
    ("remind_full", |scope, call, count| {
        done(call(scope, (&full_key(), "remind", count), true).map(drop))
    }),
    ("count", |scope, _, _| Ok(scope.count_entries(MAP)?.to_string())),
    ("delete", |scope, _, _| {
        scope.delete();
        done(Ok(()))
    }),
    ("clear", |scope, _, _| done(scope.clear_entries(MAP))),
    ("delete_all", |scope, call, count| {
        done((0..count).try_for_each(|n| call(scope, (&long_key(n), "delete", 0), false).map(drop)))
    }),
    ("delete_one", |scope, call, n| {
        done(call(scope, (&long_key(n), "delete", 0), false).map(drop))
    }),
    ("clear_one", |scope, call, n| done(call(scope, (&long_key(n), "clear", 0), true).map(drop))),
    // The deletion is over its share of the limit, so the call needs the serial lane.
    ("delete_beside", |scope, call, n| {
        (0..3).try_for_each(|m| call(scope, (&format!("{n}-{m}"), "write", 1), false).map(drop))?;
        done(call(scope, (&long_key(n), "delete", 0), false).map(drop))
    }),
    ("clear_all", |scope, call, count| {
        done((0..count).try_for_each(|n| call(scope, (&long_key(n), "clear", 0), true).map(drop)))
    }),
    ("photograph", |scope, _, length| {
        (0..5).for_each(|field| scope.write(FieldId(field), &vec![field as u8; length]));
        done(Ok(()))
    }),
    ("front", |scope, _, _| Ok(length(scope, 0)?.to_string())),
    ("all_sides", |scope, _, _| {
        Ok((0..5).map(|field| length(scope, field)).sum::<Result<usize, _>>()?.to_string())
    }),
    ("fronts", |scope, call, count| {
        let all =
            Vec::from_iter((0..count).map(|n| call(scope, (&n.to_string(), "front", 0), true)));
        done(all.into_iter().try_for_each(|result| result.map(drop)))
    }),
    ("grow_elsewhere", |scope, call, count| {
        scope.delete();
        done(
            (0..count)
                .try_for_each(|n| call(scope, (&n.to_string(), "write", 200), false).map(drop)),
        )
    }),
    ("shout", |scope, _, topic| {
        scope.emit(&format!("topic-{topic}"), b"0");
        done(Ok(()))
    }),
    ("shout_later", |scope, _, topic| {
        let function = BODIES.iter().position(|(name, _)| *name == "shout").unwrap();
        let (function, arguments) = (FunctionId(function as u16), topic.to_string());
        let call = Invocation {
            function,
            key: "root",
            arguments: arguments.as_bytes(),
            result_used: false,
        };
        done(scope.schedule(None, 1, call))
    }),
    (
        "refuse_zero",
        |_, _, amount| if amount == 0 { Err(Stop::abort("zero", "")) } else { done(Ok(())) },
    ),
    // The invoice's key depends on how many sales have committed.
    ("sell", |scope, call, sale| {
        let sold = length(scope, 0)? + 1;
        scope.write(FieldId(0), &vec![0; sold]);
        done(call(scope, (&format!("{sale}-{sold}"), "refuse_zero", sale % 5), false).map(drop))
    }),
    ("link", |scope, _, next| {
        scope.write(FieldId(0), &vec![0; next]);
        done(Ok(()))
    }),
    ("take", |scope, call, _| {
        let head = length(scope, 0)?.to_string();
        let next = serde_json::from_slice(&call(scope, (&head, "front", 0), true)?).unwrap();
        scope.write(FieldId(0), &vec![0; next]);
        Ok(head)
    }),
    ("walk", |scope, call, count| {
        let next = |at: Json, _| call(scope, (str::from_utf8(&at).unwrap(), "front", 0), true);
        Ok(String::from_utf8_lossy(&(0..count).try_fold(Json::from_slice(b"1"), next)?).into())
    }),
    ("wander", |scope, call, count| {
        let key = |n| format!("{n} at {}", scope.now());
        let keys = Vec::from_iter((0..count).map(key));
        let next = |sum: usize, (n, key): (usize, &String)| {
            // Each result differs from the last, so that no guess leads to the right key.
            Ok::<_, Stop>(sum + call(scope, (&format!("{key} {sum}"), "text", 1 + n), true)?.len())
        };
        keys.iter()
            .enumerate()
            .try_fold(0, next)
            .map(|sum| sum.abs_diff(count * (count - 1) / 2).to_string())
    }),
    ("wander_to_large", |scope, call, count| {
        let result = call(scope, ("root", "wander", count), true)?;
        // No run on guesses comes to these, which the next epochs overwrite. Each attempt has others.
        for n in (0..4).filter(|_| *result == *count.to_string().as_bytes()) {
            let first = 2 * (scope.now() + 1) + scope.now() / 24 % 2 * 4;
            let large = format!("large-{}", (first + n) % 16);
            call(scope, (&large, "front", 0), true)?;
        }
        Ok(String::from_utf8_lossy(&result).into())
    }),
    ("stroll_to_large", |scope, call, count| to_large_after(4, scope, call, count)),
    ("dawdle_to_large", |scope, call, count| to_large_after(120, scope, call, count)),
    ("copy", |scope, call, length| {
        call(scope, ("original", "front", 0), true)?;
        scope.write(FieldId(0), &vec![0; length]);
        done(Ok(()))
    }),
    ("once", |scope, _, _| {
        HAS_RUN_TWICE.set(HAS_RUN_TWICE.get() || length(scope, 0)? > 0);
        scope.write(FieldId(0), &[1]);
        done(Ok(()))
    }),
    ("slow_front", |scope, _, millis| {
        CLOCK.set(CLOCK.get() + Duration::from_millis(millis as u64));
        Ok(length(scope, 0)?.to_string())
    }),
];

fn to_large_after(
    millis: u64,
    scope: &mut dyn Scope,
    call: &Callee,
    count: usize,
) -> Result<String, Stop> {
    CLOCK.set(CLOCK.get() + Duration::from_millis(millis));
    Ok(String::from_utf8_lossy(&call(scope, ("root", "wander_to_large", count), true)?).into())
}

fn length(scope: &mut dyn Scope, field: u32) -> Result<usize, Stop> {
    let stored = scope.read(FieldId(field))?;
    Ok(stored.map_or(0, |(Stored::Small(bytes) | Stored::Large { bytes, .. })| bytes.len()))
}

struct Cluster {
    engines: Lockstep,
    /// Each epoch's input, with its plan, and its digest.
    log: Vec<(Input, u64)>,
    decisions: Vec<(RequestHash, QuarantineDecision)>,
    calls: u64,
    is_full: bool,
    huge_write_bytes: Option<usize>,
    log_room: Option<usize>,
    write_limit: Option<usize>,
}

fn engines(workers: u16) -> Lockstep {
    let function =
        |name: &str| Function { entity: "it".into(), name: name.into(), internal: false };
    let (functions, bodies) = BODIES.iter().map(|(name, body)| (function(name), *body)).unzip();
    let application: Arc<dyn Application> = Arc::new(Functions(functions, bodies));
    Lockstep::new(&application, &Placement::even(12, workers), || Box::new(Clock))
}

fn batch<'a>(requests: impl IntoIterator<Item = (String, &'a str, &'a str, String)>) -> Batch {
    let mut batch = BatchWriter::new(GatewayId(0));
    for (ticket, (id, key, function, arguments)) in (0..).zip(requests) {
        let call = Call { entity: "it", key, function, arguments: arguments.as_bytes() };
        batch.push(&Request { ticket, id: &id, action: Action::Run(call) });
    }
    Batch::verify(batch.finish().into()).unwrap()
}

/// By ticket: a result, an abort's code, or the name of any other answer.
fn answers(reports: &[EpochReport]) -> BTreeMap<u64, String> {
    let frames = reports.iter().flat_map(|report| &report.replies);
    let replies = frames.flat_map(|(_, frame)| Reply::read_all(frame)).map(Result::unwrap);
    let text = |answer| match answer {
        Answer::Committed { result, .. } => String::from_utf8_lossy(result).into(),
        Answer::Aborted { code, .. } => code.into(),
        other => format!("{other:?}"),
    };
    replies.map(|reply| (reply.ticket, text(reply.answer))).collect()
}

impl Cluster {
    fn new(workers: u16) -> Self {
        Self {
            engines: engines(workers),
            log: Vec::new(),
            decisions: Vec::new(),
            calls: 0,
            is_full: false,
            huge_write_bytes: None,
            log_room: None,
            write_limit: None,
        }
    }

    fn epoch(&mut self, batch: Option<Batch>) -> Vec<EpochReport> {
        let (shards, decisions) = (vec![Vec::from_iter(batch)], self.decisions.clone());
        let stamp = Stamp { time: self.engines.epoch, seed: 0 };
        let input = Input {
            stamp,
            shards,
            decisions,
            is_full: self.is_full,
            huge_write_bytes: self.huge_write_bytes,
            log_room: self.log_room,
            write_limit: self.write_limit,
            ..Input::default()
        };
        let reports = self.engines.run(&input);
        self.log
            .push((Input { replay: Some(reports[0].plan.clone()), ..input }, reports[0].digest));
        reports
    }

    /// Sends the calls together, and returns their answers and how many epochs they took.
    fn finish(&mut self, calls: &[(&str, &str, usize)]) -> (Vec<String>, usize) {
        let requests = (self.calls..).zip(calls);
        let mut batch = Some(batch(requests.map(|(id, (key, function, number))| {
            (id.to_string(), *key, *function, number.to_string())
        })));
        self.calls += calls.len() as u64;
        let mut all = BTreeMap::new();
        for epochs in 1..200 {
            all.extend(answers(&self.epoch(batch.take())));
            if all.len() == calls.len() {
                return (all.into_values().collect(), epochs);
            }
        }
        panic!("some call never finished")
    }

    /// Calls one function with each of these keys and numbers.
    fn each(
        &mut self,
        function: &str,
        calls: impl Iterator<Item = (String, usize)>,
    ) -> (Vec<String>, usize) {
        let calls = Vec::from_iter(calls);
        self.finish(&Vec::from_iter(calls.iter().map(|(key, number)| (&**key, function, *number))))
    }

    fn call(&mut self, key: &str, function: &str, number: usize) -> String {
        self.finish(&[(key, function, number)]).0.remove(0)
    }

    fn replay(&self, workers: u16) {
        let mut engines = engines(workers);
        for (input, digest) in &self.log {
            assert_eq!(engines.run(input)[0].digest, *digest, "a replay on {workers} differs");
        }
    }
}

#[test]
fn the_reply_to_a_transaction_that_is_too_large_does_not_depend_on_placement() {
    let mut cluster = Cluster::new(3);
    for entity in 0..3 {
        cluster.call(&format!("k{entity}"), "write", 100);
    }
    let before = cluster.log.len();
    for entity in 0..3 {
        assert_eq!(cluster.call("root", "nearly", entity), "transaction_too_large");
    }
    // As a plan's hints do, these give the replay a copy that the first run lacked.
    let (first, last) = cluster.log.split_at(before);
    let message = |workers| {
        let mut engines = engines(workers);
        first.iter().for_each(|(input, _)| _ = engines.run(input));
        let reports = last.iter().flat_map(|(input, _)| engines.run(input));
        let frames = Vec::from_iter(reports.flat_map(|report| report.replies));
        let replies = frames.iter().flat_map(|(_, frame)| Reply::read_all(frame));
        Vec::from_iter(replies.map(|reply| match reply.unwrap().answer {
            Answer::Aborted { message, .. } => message.to_owned(),
            other => panic!("{other:?}"),
        }))
    };
    for workers in [1, 2, 3] {
        assert_eq!(
            message(workers),
            ["a transaction may touch 64 MiB. To call many entities, start a job with `for_each`";
                3]
        );
        cluster.replay(workers);
    }
}

#[test]
fn a_transaction_that_passes_the_limit_after_its_abort_keeps_that_abort() {
    let mut cluster = Cluster::new(3);
    for entity in 0..3 {
        cluster.call(&format!("k{entity}"), "write", 100);
        assert_eq!(cluster.call("root", "abort_and_grow", entity), "bad_topic");
    }
    cluster.replay(2);
}

#[test]
fn a_loop_that_goes_on_past_pending_calls_ends_at_the_limits() {
    assert_eq!(Cluster::new(3).call("root", "gather", 0), "transaction_too_large");

    let mut cluster = Cluster::new(3);
    let suspect = RequestHash::of(&Secret::PUBLIC, "suspect");
    cluster.decisions = vec![(suspect, QuarantineDecision::IsolatedRetry(0))];
    cluster.epoch(Some(batch([("suspect".into(), "root", "gather", "0".into())])));
    cluster.epoch(None);
    assert!(!HAS_RUN_ON.load(Relaxed));
}

#[test]
fn a_call_or_a_read_for_another_version_gets_retry_and_leaves_its_id_unused() {
    let mut cluster = Cluster::new(3);
    let misfits = || {
        let calls = [("added", "1"), ("text", "[]")];
        batch(calls.map(|(function, number)| (function.into(), "root", function, number.into())))
    };
    let refused = answers(&cluster.epoch(Some(misfits())));
    assert!(refused.values().eq(["OtherVersion"; 2]), "{refused:?}");
    for worker in 0..3 {
        cluster.engines.engines[worker].read(&misfits(), |_| None);
        let refused = BTreeMap::from_iter((0..4).flat_map(|_| answers(&cluster.epoch(None))));
        assert!(refused.values().eq(["OtherVersion"; 2]), "{refused:?}");
    }
    let again = batch(["added", "text"].map(|id| (id.into(), "root", "text", "1".into())));
    assert!(answers(&cluster.epoch(Some(again))).values().eq(["1"; 2]));
    cluster.replay(2);
}

#[test]
fn a_users_call_or_read_runs_only_under_the_marks_that_its_gateway_has_checked() {
    let mut cluster = Cluster::new(3);
    let from_gateway = |marks: &[Allow]| {
        let mut arguments = "@3:ada1".to_owned();
        AllowHash::of(marks).write(&mut arguments);
        batch([("id".into(), "root", "text", arguments)])
    };
    let (other, own) = (&[Allow::SignedIn], &[]);
    assert_eq!(answers(&cluster.epoch(Some(from_gateway(other))))[&0], "OtherVersion");
    for (marks, answer) in [(&other[..], "OtherVersion"), (own, "1")] {
        cluster.engines.engines[0].read(&from_gateway(marks), |_| None);
        let read = BTreeMap::from_iter((0..4).flat_map(|_| answers(&cluster.epoch(None))));
        assert_eq!(read[&0], answer);
    }
    // The second is a repeat, and gets the first reply.
    for marks in [&own[..], other] {
        assert_eq!(answers(&cluster.epoch(Some(from_gateway(marks))))[&0], "1");
    }
    cluster.replay(2);
}

/// Gives each entity entries that count for 24 MB.
fn fill(cluster: &mut Cluster, entities: usize) {
    for entity in 0..entities {
        assert_eq!(cluster.call(&long_key(entity), "fill", 3000), "0");
    }
}

#[test]
fn removed_entries_count_towards_the_limit() {
    for (workers, function) in [(1, "delete_all"), (3, "delete_all"), (3, "clear_all")] {
        let mut cluster = Cluster::new(workers);
        fill(&mut cluster, 3);
        assert_eq!(cluster.call("root", function, 3), "transaction_too_large");
        assert_eq!(cluster.call(&long_key(0), "count", 0), "3000");
        assert_eq!(cluster.call("root", function, 2), "0");
        assert_eq!(cluster.call(&long_key(0), "count", 0), "0");
        cluster.replay(2);
    }
}

#[test]
fn removed_timers_take_little_room_however_long_their_entitys_key_is() {
    const COUNT: usize = 12_000;
    let (mut cluster, key) = (Cluster::new(1), "k".repeat(KEY_BYTES));
    let removable = TRANSACTION_BYTES / TIMERS * COUNT;
    // A client's key is shorter, but the engine does not check that.
    (0..2).for_each(|_| assert_eq!(cluster.call(&key, "remind", COUNT / 2), "0"));
    let (saved, before) = (cluster.engines.epoch, cluster.engines.fingerprint());
    let engine = &mut cluster.engines.engines[0];
    engine.checkpoint(saved);
    engine.release(saved);

    assert_eq!(cluster.call(&key, "delete", 0), "0");
    let engine = &mut cluster.engines.engines[0];
    let writes = engine.take_writes();
    assert!(engine.next_timer().is_none() && writes.bytes() < removable);
    assert!(engine.unsaved_bytes() < COUNT * KEY_BYTES / 16);
    engine.roll_back(saved);
    assert_eq!(cluster.engines.fingerprint(), before);

    let engine = &mut cluster.engines.engines[0];
    writes.by_partition().for_each(|(id, part)| engine.redo(id, &[part]));
    assert!(engine.next_timer().is_none());
    let changes = engine.checkpoint(saved + 1);
    let removed =
        changes.iter().flat_map(|(_, it)| it.to_vec()).filter(|(_, value)| value.is_none());
    assert_eq!(removed.filter(|(key, _)| key.len() > KEY_BYTES).count(), COUNT);
}

#[test]
fn an_entity_with_a_million_timers_can_be_deleted() {
    let (mut cluster, key) = (Cluster::new(2), full_key());
    for _ in 0..10 {
        assert_eq!(cluster.call(&key, "remind", 100_000), "0");
    }
    assert_eq!(cluster.call(&key, "remind", TIMERS - 1_000_000 - 4), "0");
    assert_eq!(cluster.call(&key, "name", 1), "0");
    // Callers race for the last three places, and each name is set three times.
    let (replies, _) = cluster.each("name_in_full", (0..18).map(|n| (n.to_string(), 10 + n % 6)));
    assert_eq!(replies.iter().filter(|it| *it == "0").count(), 9, "{replies:?}");
    assert!(replies[..6] == replies[6..12] && replies[..6] == replies[12..], "{replies:?}");
    // It may have no more than that, although a caller on another worker sees only some of them.
    for caller in ["a", "b", "c", "d", "e", "f"] {
        assert_eq!(cluster.call(caller, "name_in_full", 1), "0");
        assert_eq!(cluster.call(caller, "name_in_full", 2), "too_many_timers");
        assert_eq!(cluster.call(caller, "remind_full", 1), "too_many_timers");
    }
    assert_eq!(cluster.call(&key, "remind", 100_000), "too_many_timers");
    assert_eq!(cluster.call(&key, "delete", 0), "0");
    assert!(cluster.engines.engines.iter_mut().all(|engine| engine.next_timer().is_none()));
}

#[test]
fn many_large_deletions_are_spread_over_epochs() {
    let mut cluster = Cluster::new(1);
    fill(&mut cluster, 8);
    let keys = Vec::from_iter((0..8).map(long_key));
    let (answers, epochs) =
        cluster.finish(&Vec::from_iter(keys.iter().map(|key| (&**key, "delete", 0))));
    assert_eq!(answers, ["0"; 8]);
    assert!(epochs >= 3, "{epochs} epochs");
}

#[test]
fn sublanes_together_remove_no_more_than_one_transaction_may() {
    let mut cluster = Cluster::new(8);
    fill(&mut cluster, 8);
    let calls =
        (0..8).map(|n| (format!("id{n}"), &"abcdefgh"[n..=n], "delete_beside", n.to_string()));
    let (mut calls, mut finished) = (Some(batch(calls)), 0);
    for _ in 0..12 {
        let reports = cluster.epoch(calls.take());
        let serial: u64 = reports.iter().map(|report| report.stats.serial).sum();
        assert!(serial <= 2, "{serial} deletions of 24 MB shared an epoch");
        finished += answers(&reports).values().filter(|answer| *answer == "0").count();
    }
    assert_eq!(finished, 8);
    cluster.replay(3);
}

#[test]
fn large_removals_wait_while_too_much_is_unsaved() {
    let mut cluster = Cluster::new(3);
    fill(&mut cluster, 7);
    cluster.call("small", "fill", 10);
    cluster.is_full = true;
    let key = long_key(6);
    let elsewhere = ["delete_one", "clear_one", "delete_beside"].repeat(2).into_iter().enumerate();
    let calls = elsewhere.map(|(n, function)| (&"abcdef"[n..=n], function, n));
    let calls = calls.chain([(&*key, "delete", 6), ("small", "delete", 7)]);
    let mut calls =
        Some(batch(calls.map(|(key, it, n)| (format!("id{n}"), key, it, n.to_string()))));
    let finished = BTreeMap::from_iter((0..8).flat_map(|_| answers(&cluster.epoch(calls.take()))));
    assert_eq!(finished, BTreeMap::from([(7, "0".into())]));
    cluster.is_full = false;
    let finished = BTreeMap::from_iter((0..10).flat_map(|_| answers(&cluster.epoch(None))));
    assert!(finished.values().eq(["0"; 7]), "{finished:?}");
    cluster.replay(2);
}

#[test]
fn large_writes_wait_while_too_much_is_unsaved() {
    let mut cluster = Cluster::new(2);
    cluster.is_full = true;
    let mut call = Some(batch([("id".into(), "root", "write", "2000000".into())]));
    assert!((0..5).all(|_| answers(&cluster.epoch(call.take())).is_empty()));
    cluster.is_full = false;
    assert!(answers(&cluster.epoch(None)).values().eq(["0"]));
    cluster.replay(1);
}

#[test]
fn an_owner_takes_one_huge_write_in_an_epoch_from_all_lanes_together() {
    for workers in [1, 3] {
        let mut cluster = Cluster::new(workers);
        cluster.huge_write_bytes = Some(2_000_000);
        let keys = Vec::from_iter((0..36).map(|n| format!("root{n}")));
        let mut calls = Some(batch(keys.iter().enumerate().map(|(n, key)| match n % 3 {
            0 => (key.clone(), &**key, "write", "3000000".into()),
            _ => (key.clone(), &**key, "write_elsewhere", n.to_string()),
        })));
        let mut finished = BTreeMap::new();
        for _ in 0..60 {
            finished.extend(answers(&cluster.epoch(calls.take())));
            for engine in &mut cluster.engines.engines {
                let bytes = engine.take_writes().bytes();
                assert!(bytes < 4_000_000, "one of {workers} took {bytes}");
            }
        }
        assert!(finished.values().eq(["0"; 36]), "{finished:?}");
        cluster.replay(2);
    }
}

#[test]
fn an_epoch_writes_little_more_than_the_store_has_room_for() {
    for workers in [1, 3] {
        let mut cluster = Cluster::new(workers);
        let keys = Vec::from_iter((0..90).map(|n| format!("root{n}")));
        let mut calls = Some(batch(keys.iter().enumerate().map(|(n, key)| match n % 9 {
            0 => (key.clone(), &**key, "write_elsewhere", n.to_string()),
            _ => (key.clone(), &**key, "write", "100000".into()),
        })));
        cluster.write_limit = Some(0);
        assert!((0..3).all(|_| answers(&cluster.epoch(calls.take())).is_empty()));
        cluster.write_limit = Some(250_000);
        let mut finished = BTreeMap::new();
        for _ in 0..60 {
            let some = answers(&cluster.epoch(None));
            assert!(some.len() <= 3 * usize::from(workers), "{} on {workers}", some.len());
            finished.extend(some);
        }
        assert!(finished.values().eq(["0"; 90]), "{finished:?}");
        cluster.replay(2);
    }
}

#[test]
fn only_a_call_that_writes_more_than_the_log_has_room_for_is_shed() {
    for workers in [1, 3] {
        let mut cluster = Cluster::new(workers);
        for (room, large) in [(500_000, "Shed"), (50_000_000, "0")] {
            cluster.log_room = Some(room);
            let keys = Vec::from_iter((0..9).map(|n| format!("root{n}")));
            let mut calls = Some(batch(keys.iter().enumerate().map(|(n, key)| match n % 3 {
                0 => (key.clone(), &**key, "write", "400000".into()),
                1 => (key.clone(), &**key, "write", "600000".into()),
                _ => (key.clone(), &**key, "write_elsewhere", n.to_string()),
            })));
            let finished =
                BTreeMap::from_iter((0..20).flat_map(|_| answers(&cluster.epoch(calls.take()))));
            assert!(finished.values().eq(&["0", large, large].repeat(3)), "{finished:?}");
        }
        cluster.replay(2);
    }
}

#[test]
fn only_a_few_small_calls_wait_behind_a_huge_write_of_their_function() {
    let mut cluster = Cluster::new(1);
    cluster.huge_write_bytes = Some(2_000_000);
    let calls = (0..3000).map(|n| (n.to_string(), if n == 0 { 3_000_000 } else { 1 }));
    let (answers, epochs) = cluster.each("write", calls);
    assert_eq!((answers.iter().filter(|it| *it != "0").count(), epochs), (0, 2));
}

#[test]
fn written_entries_count_their_entitys_key() {
    assert_eq!(Cluster::new(1).call(&long_key(0), "fill", 9000), "transaction_too_large");
}

#[test]
fn copies_carry_few_values_that_are_not_read() {
    const READ: usize = 200 * 200_000;
    let mut cluster = Cluster::new(4);
    (0..200).for_each(|n| _ = cluster.call(&n.to_string(), "photograph", 200_000));
    let before = cluster.engines.sent_bytes;
    assert_eq!(cluster.call("root", "fronts", 200), "0");
    let sent = cluster.engines.sent_bytes - before;
    // It runs at its root, and then in the serial lane.
    assert!(sent < 2 * (READ + (9 << 20)), "{sent} bytes were sent");

    let read = batch([(String::new(), "root", "fronts", "200".into())]);
    cluster.engines.engines[0].read(&read, |_| None);
    let reply = (0..30).find_map(|_| answers(&cluster.epoch(None)).remove(&0));
    assert_eq!(reply.unwrap(), "0");
}

/// Runs an epoch that overwrites 30 MiB, and takes 50 ms. Returns its steps, and the reply to a read.
fn overwrite(cluster: &mut Cluster) -> (u32, Option<String>) {
    let epoch = cluster.engines.epoch as usize;
    let key = |n| format!("large-{}", (2 * epoch + n) % 16);
    // The repeat gives the epoch a third step, as a visit would.
    let (keys, size) = ([key(0), key(1), key(1)], ((3 << 20) + epoch).to_string());
    let calls = keys.iter().map(|it| (format!("{epoch} {it}"), &**it, "photograph", size.clone()));
    let reports = cluster.epoch(Some(batch(calls)));
    CLOCK.set(CLOCK.get() + Duration::from_millis(50));
    (reports[0].stats.steps, answers(&reports).into_values().find(|it| it != "0"))
}

fn with_large_writes() -> Cluster {
    let mut cluster = Cluster::new(2);
    cluster.each("link", (1..=60).map(|n| (n.to_string(), n + 1)));
    (0..8).for_each(|_| assert_eq!(overwrite(&mut cluster), (3, None)));
    cluster
}

/// Sends a read of 60 keys, each found from the last.
fn send_long_read(cluster: &mut Cluster, worker: usize, function: &str) {
    send_read(cluster, worker, function, b"60");
}

fn send_read(cluster: &mut Cluster, worker: usize, function: &str, arguments: &[u8]) {
    let mut read = BatchWriter::new(GatewayId(0));
    let call = Call { entity: "it", key: "root", function, arguments };
    read.push(&Request { ticket: 9, id: "", action: Action::Run(call) });
    cluster.engines.engines[worker].read(&Batch::verify(read.finish().into()).unwrap(), |_| None);
}

fn read_beside_large_writes(function: &str) -> Option<String> {
    let mut cluster = with_large_writes();
    send_long_read(&mut cluster, 0, function);
    (0..60).find_map(|_| {
        let (steps, reply) = overwrite(&mut cluster);
        assert_eq!(steps, 3, "calls waited for the read");
        reply
    })
}

#[test]
fn a_long_read_finishes_while_more_is_overwritten_than_owners_can_keep() {
    assert_eq!(read_beside_large_writes("walk").as_deref(), Some("61"));
}

#[test]
fn a_read_whose_keys_keep_changing_finishes_too() {
    assert_eq!(read_beside_large_writes("wander").expect("no reply"), "60");
}

#[test]
fn a_read_whose_keys_keep_changing_may_end_at_what_is_being_overwritten() {
    let mut cluster = with_large_writes();
    send_long_read(&mut cluster, 0, "wander_to_large");
    let mut held = Vec::new();
    let reply = (0..60).find_map(|epoch| {
        let (steps, reply) = overwrite(&mut cluster);
        held.extend((steps != 3).then_some((epoch, steps)));
        reply
    });
    assert_eq!(reply.expect("no reply"), "60");
    // It waits for its state to be dropped, and then adds at most a step for each of its 64 keys.
    assert!(matches!(held[..], [(2.., ..=67)]), "calls waited in {held:?}");
    cluster.replay(3);
}

#[test]
fn ordinary_reads_of_what_is_being_overwritten_add_no_step() {
    let mut cluster = with_large_writes();
    let mut replies = 0;
    for epoch in 0..24 {
        send_read(&mut cluster, epoch % 2, "wander_to_large", b"1");
        let (steps, reply) = overwrite(&mut cluster);
        assert_eq!(steps, 3, "calls waited for a read");
        replies += usize::from(reply.inspect(|it| assert_eq!(it, "1")).is_some());
    }
    assert!(replies >= 12, "{replies}");
}

/// A known issue: see journal/bugs/K53.md.
#[test]
#[should_panic = "Shed"]
fn such_a_read_may_need_over_a_second() {
    let mut cluster = with_large_writes();
    send_long_read(&mut cluster, 0, "dawdle_to_large");
    assert_eq!((0..90).find_map(|_| overwrite(&mut cluster).1).expect("no reply"), "60");
}

#[test]
fn a_stream_of_such_reads_holds_up_few_epochs() {
    let (mut cluster, mut held) = (with_large_writes(), Duration::ZERO);
    for epoch in 0..90 {
        if epoch % 5 == 0 {
            send_long_read(&mut cluster, epoch % 2, "stroll_to_large");
        }
        let began = CLOCK.get();
        if overwrite(&mut cluster).0 > 3 {
            held += CLOCK.get() - began;
        }
    }
    assert!(!held.is_zero() && held < CLOCK.get() / 6, "{held:?} of {:?}", CLOCK.get());
}

/// Whether a call of 10 ms finishes behind so many of its function whose values the store has yet to send.
fn passes_calls_that_wait_for_the_store(waiting: usize) -> bool {
    let (mut cluster, mut heir) = (Cluster::new(1), engines(1).engines.remove(0));
    cluster.each("photograph", (0..waiting).map(|n| (n.to_string(), 1 << 16)));
    for (id, changes) in cluster.engines.engines[0].checkpoint(1) {
        let mut partition = Partition::empty(id, Secret::PUBLIC);
        for (key, value) in changes.to_vec().into_iter().filter(|(key, _)| key[0] != FIELD) {
            partition.restore(&key, &value.unwrap()).unwrap();
        }
        heir.install(partition);
    }
    cluster.engines.engines[0] = heir;
    let keys = Vec::from_iter((0..=waiting).map(|n| n.to_string()));
    let calls = keys.iter().map(|key| (format!("slow {key}"), &**key, "slow_front", "10".into()));
    let mut calls = Some(batch(calls));
    (0..50).any(|_| answers(&cluster.epoch(calls.take())).values().any(|it| it == "0"))
}

#[test]
fn a_call_passes_a_few_that_wait_for_the_store() {
    assert!(passes_calls_that_wait_for_the_store(2));
}

/// A known issue: see journal/bugs/B39.md.
#[test]
#[should_panic = "it waited too"]
fn calls_that_wait_for_the_store_do_not_use_up_their_functions_budget() {
    assert!(passes_calls_that_wait_for_the_store(12), "it waited too");
}

#[test]
fn a_replay_holds_few_of_the_values_that_it_reads() {
    const MIB: usize = 1 << 20;
    let mut cluster = Cluster::new(4);
    (0..16).for_each(|n| _ = cluster.call(&n.to_string(), "photograph", 3 * MIB));
    let (mut store, mut heirs) = (BTreeMap::new(), engines(2).engines);
    for (id, changes) in cluster.engines.engines.iter_mut().flat_map(|it| it.checkpoint(1)) {
        let (mut partition, changes) = (Partition::empty(id, Secret::PUBLIC), changes.to_vec());
        for (key, value) in changes.into_iter().filter_map(|(key, value)| Some((key, value?))) {
            match key[0] {
                FIELD => _ = store.insert(key.to_vec(), Found::new(&key, &value)),
                _ => partition.restore(&key, &value).unwrap(),
            }
        }
        heirs[id as usize % 2].install(partition);
    }
    assert_eq!(cluster.each("all_sides", (0..16).map(|n| (n.to_string(), 0))).1, 1);

    let (Input { stamp, shards, replay, .. }, digest) = cluster.log.pop().unwrap();
    let mut outboxes = Vec::from_iter(heirs.iter_mut().enumerate().map(|(me, engine)| {
        engine.begin(EpochInput {
            epoch: cluster.engines.epoch,
            stamp: (me == 0).then_some(stamp),
            shards: (0..).zip(shards.clone()).filter(|_| me == 0).collect(),
            replay: replay.clone(),
            ..EpochInput::default()
        })
    }));
    while !outboxes.is_empty() {
        for (engine, inbox) in heirs.iter_mut().zip(Inbox::of_each(std::mem::take(&mut outboxes))) {
            let bytes: usize = inbox.message_batches.iter().map(|(_, it)| it.len()).sum();
            assert!(bytes < 64 * MIB, "one step brought {bytes} bytes");
            engine.lacks(&inbox).iter().for_each(|absent| engine.fill(&store[&*absent.key]));
            match engine.step(inbox) {
                Progress::Continue(outbox) => outboxes.push(outbox),
                Progress::Finished(report) => assert_eq!(report.digest, digest),
            }
        }
        assert!(heirs.iter().map(Engine::cached_bytes).all(|bytes| bytes <= 64 * MIB));
    }
}

#[test]
fn one_worker_does_not_hold_all_that_a_replay_writes() {
    let mut cluster = Cluster::new(12);
    cluster.each("copy", (0..48).map(|n| (n.to_string(), 4 << 20)));
    let (mut heirs, mut most) = (engines(12), 0);
    for (input, digest) in &cluster.log {
        // They forget which copies the epoch needs, as if the replay began with it.
        for (me, engine) in (0..).zip(&mut heirs.engines) {
            engine.join(me, Placement::even(12, 12), Secret::PUBLIC);
        }
        let reports = heirs.run_watched(input, |_, sent| {
            let batches = sent.iter().flat_map(|outbox| &outbox.message_batches);
            most = most.max(batches.map(|(_, batch)| batch.len()).sum());
        });
        assert_eq!(reports[0].digest, *digest);
    }
    assert!((1..80).contains(&(most >> 20)), "a worker sent {most} bytes in one step");
}

#[test]
fn while_memory_is_short_only_calls_that_free_some_commit() {
    for workers in [1, 3] {
        let mut cluster = Cluster::new(workers);
        fill(&mut cluster, 3);
        cluster.call("large", "write", 1000);
        cluster.engines.engines[0].set_short_of_memory(true);
        for (function, number) in [("write", 1), ("count", 0), ("grow_elsewhere", 5)] {
            assert_eq!(cluster.call("root", function, number), "ShortOfMemory");
        }
        assert_eq!(cluster.call("large", "write", 1), "0");
        assert_eq!(cluster.call(&long_key(2), "clear", 0), "0");
        assert_eq!(cluster.call("root", "delete_all", 2), "0");
        cluster.engines.engines[0].set_short_of_memory(false);
        assert_eq!(cluster.each("count", (0..3).map(|n| (long_key(n), 0))).0, ["0"; 3]);
        assert_eq!(cluster.call("0", "front", 0), "0");
        cluster.replay(2);
    }
}

#[test]
fn a_timer_has_its_topic_however_many_calls_have_used() {
    let mut cluster = Cluster::new(1);
    cluster.each("shout", (0..TOPICS).map(|topic| ("root".into(), topic)));
    assert_eq!(cluster.call("root", "shout", TOPICS), "TopicBlocked");
    cluster.call("root", "shout_later", TOPICS + 1);
    cluster.epoch(None);
    assert_eq!(cluster.engines.engines[0].next_timer(), None);
}

#[test]
fn calls_behind_aborts_finish_in_few_epochs() {
    let mut cluster = Cluster::new(4);
    let (answers, epochs) = cluster.each("sell", (0..300).map(|sale| ("till".into(), sale)));
    assert_eq!(answers.iter().filter(|answer| *answer == "zero").count(), 60);
    assert!(epochs <= 8, "{epochs} epochs");
    cluster.replay(3);
}

#[test]
fn a_queue_in_which_each_call_needs_a_round_finishes_in_few_epochs() {
    let mut cluster = Cluster::new(4);
    cluster.each("link", (0..250).map(|item| (item.to_string(), item + 1)));
    let (answers, epochs) = cluster.each("take", (0..250).map(|_| ("pool".into(), 0)));
    assert_eq!(BTreeSet::from_iter(answers).len(), 250);
    assert!(epochs <= 8, "{epochs} epochs");
    cluster.replay(3);
}

#[test]
fn a_repeat_is_not_run() {
    let mut cluster = Cluster::new(3);
    for _ in 0..2 {
        let twice = batch([(); 2].map(|()| ("id".into(), "root", "once", "0".into())));
        assert!(answers(&cluster.epoch(Some(twice))).values().eq(["0"; 2]));
    }
    assert!(!HAS_RUN_TWICE.get());
}

/// Sends a call again after its partition has gone to other workers, and `later` other calls have come.
fn repeat_runs_after_a_move(later: usize) -> bool {
    let call = |id: &str, key, function| batch([(id.into(), key, function, "0".into())]);
    let mut cluster = Cluster::new(3);
    cluster.epoch(Some(call("id", "root", "once")));
    let mut heirs = Lockstep { epoch: cluster.engines.epoch, ..engines(2) };
    for partition in cluster.engines.engines.iter_mut().flat_map(Engine::leave) {
        heirs.engines[partition.id() as usize % 2].install(partition);
    }
    cluster.engines = heirs;
    // Epochs without calls take no more steps.
    assert_eq!(cluster.epoch(None)[0].stats.steps, 2);
    (0..later).for_each(|n| _ = cluster.epoch(Some(call(&n.to_string(), "other", "front"))));
    for _ in 0..2 {
        assert_eq!(answers(&cluster.epoch(Some(call("id", "root", "once"))))[&0], "0");
    }
    HAS_RUN_TWICE.get()
}

#[test]
fn a_repeat_is_not_run_by_a_new_owner() {
    assert!(!repeat_runs_after_a_move(0));
}

#[test]
fn a_repeat_is_not_run_by_a_promoted_standby() {
    let call = |id: &str, function| Some(batch([(id.into(), "root", function, "0".into())]));
    let mut cluster = Cluster::new(1);
    cluster.epoch(call("id", "once"));
    let writes = cluster.engines.engines[0].take_writes();
    let mut heirs = Lockstep { epoch: cluster.engines.epoch, ..engines(1) };

    let heir = &mut heirs.engines[0];
    heir.set_savepoint(0, 0);
    let (standbys, _) = heir.step_down(0, 0);
    for mut standby in standbys {
        let parts = writes.by_partition().filter(|(id, _)| *id == standby.id());
        let parts = Vec::from_iter(parts.map(|(_, part)| part));
        standby.redo(&parts);
        heirs.engines[0].promote(standby, 0, None, heirs.epoch);
    }
    cluster.engines = heirs;
    assert_eq!(answers(&cluster.epoch(call("id", "once")))[&0], "0");
    assert!(!HAS_RUN_TWICE.get());
}

#[test]
fn a_much_later_repeat_is_not_run_either() {
    assert!(!repeat_runs_after_a_move(10_000), "it ran");
}
