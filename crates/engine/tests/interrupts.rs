//! Loops that end on every real state, and what they cost on guesses.

use std::cell::Cell;
use std::sync::Arc;

use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, FieldId, Function, FunctionId,
    GatewayId, Input, Invocation, Json, Lockstep, Monitor, Placement, Reply, Request, Running,
    Scope, Stop,
};

thread_local! {
    static HAS_GUESSED: Cell<bool> = const { Cell::new(false) };
    static MAY_BE_STALE: Cell<bool> = const { Cell::new(false) };
    static IS_LOOPING: Cell<bool> = const { Cell::new(false) };
    static INTERRUPTS: Cell<u32> = const { Cell::new(0) };
    static SLOW_RUNS: Cell<u32> = const { Cell::new(0) };
    static GUESSES: Cell<u32> = const { Cell::new(0) };
    static HANGS: Cell<u32> = const { Cell::new(0) };
}

struct Watchdog;

impl Monitor for Watchdog {
    fn enter(&self, _: Running) {
        HAS_GUESSED.set(false);
        MAY_BE_STALE.set(false);
        IS_LOOPING.set(false);
    }

    fn may_be_stale(&self) {
        MAY_BE_STALE.set(true);
    }

    fn predicted(&self) {
        HAS_GUESSED.set(true);
        MAY_BE_STALE.set(false);
        GUESSES.set(GUESSES.get() + 1);
    }

    fn is_interrupted(&self) -> bool {
        IS_LOOPING.get() && (HAS_GUESSED.get() || MAY_BE_STALE.get())
    }
}

/// Stands for an endless loop.
fn spin() -> Result<Json, Stop> {
    IS_LOOPING.set(true);
    let count = if Watchdog.is_interrupted() { &INTERRUPTS } else { &HANGS };
    count.set(count.get() + 1);
    Err(Stop::Pending)
}

const NAMES: [&str; 13] = [
    "name",
    "refuse",
    "read_all",
    "draw",
    "draw_and_read",
    "pay_and_count",
    "open",
    "flag",
    "watch",
    "tell",
    "compare",
    "slow",
    "tally",
];

struct Loops([Function; 13]);

impl Application for Loops {
    fn version(&self) -> &str {
        "1"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let name = NAMES[usize::from(invocation.function.0)];
        if matches!(name, "open" | "flag") {
            scope.write(FieldId(0), b"1");
        }
        let has_flag =
            matches!(name, "watch" | "tell" | "compare") && scope.read(FieldId(0))?.is_some();
        let mut call = |function, key: &str, result_used| {
            scope.call(Invocation {
                function: FunctionId(function),
                key,
                result_used,
                ..invocation
            })
        };
        match name {
            "flag" => Ok(Json::new()),
            // It comes first, so no serial run finds a root without its flag.
            "open" => (0..12)
                .try_for_each(|n| call(7, &format!("root {n}"), false).map(drop))
                .map(|()| Json::new()),
            "watch" | "compare" if has_flag => Err(Stop::abort("seen", "")),
            "watch" | "compare" => spin(),
            "tell" if has_flag => Err(Stop::abort("seen", "")),
            "tell" => call(10, &format!("beside {}", invocation.key), false),
            "tally" => {
                (0..90).try_for_each(|n| call(0, &n.to_string(), true).map(drop))?;
                if HAS_GUESSED.get() { spin() } else { Ok(Json::from_slice(b"90")) }
            }
            "slow" if MAY_BE_STALE.get() => spin(),
            "slow" => Err(Stop::abort("computed", "")),
            "name" => Ok(Json::from_slice(invocation.key.as_bytes())),
            "refuse" => Err(Stop::abort("poor", "")),
            "read_all" => {
                for key in (0..60).map(|n: u32| n.to_string()) {
                    if *call(0, &key, true)? != *key.as_bytes() {
                        return spin();
                    }
                }
                Err(Stop::abort("read", ""))
            }
            "draw" | "draw_and_read" => {
                (0..6).try_for_each(|n| call(0, &format!("sponsor {n}"), false).map(drop))?;
                // It now computes for long, though within its limit.
                SLOW_RUNS.set(SLOW_RUNS.get() + 1);
                if HAS_GUESSED.get() {
                    return spin();
                }
                let is_read = name == "draw_and_read";
                (0..20).try_for_each(|n| call(0, &format!("fan {n}"), is_read).map(drop))?;
                Err(Stop::abort("drawn", ""))
            }
            _ => {
                call(1, "wallet", false)?;
                // The watchdog measures from the last guess, so it never stops a loop that reports more.
                let guesses = GUESSES.get();
                (0..9).try_for_each(|_| call(1, "wallet", false).map(drop))?;
                HAS_GUESSED.set(HAS_GUESSED.get() && GUESSES.get() == guesses);
                spin()
            }
        }
    }
}

fn cluster() -> Lockstep {
    let functions =
        NAMES.map(|it| Function { entity: "it".into(), name: it.into(), internal: false });
    let application: Arc<dyn Application> = Arc::new(Loops(functions));
    Lockstep::new(&application, &Placement::even(12, 3), || Box::new(Watchdog))
}

/// Calls the function on so many keys, and returns the codes of their aborts.
fn finish(function: &str, keys: usize) -> Vec<String> {
    finish_each(&vec![function; keys])
}

fn finish_each(called: &[&str]) -> Vec<String> {
    let mut cluster = cluster();
    let mut batch = BatchWriter::new(GatewayId(0));
    for (ticket, &function) in (0..).zip(called) {
        let key = format!("root {ticket}");
        let call = Call { entity: "it", key: &key, function, arguments: b"{}" };
        batch.push(&Request { ticket, id: &key, action: Action::Run(call) });
    }
    let mut batch = Some(Batch::verify(batch.finish().into()).unwrap());
    let epoch =
        |_| cluster.run(&Input { shards: vec![Vec::from_iter(batch.take())], ..Input::default() });
    let frames = Vec::from_iter((0..100).flat_map(epoch).flat_map(|report| report.replies));
    let replies = frames.iter().flat_map(|(_, frame)| Reply::read_all(frame));
    Vec::from_iter(replies.map(|reply| match reply.unwrap().answer {
        Answer::Aborted { code, .. } => code.into(),
        Answer::Committed { .. } => String::new(),
        other => panic!("{other:?}"),
    }))
}

#[test]
fn a_loop_behind_a_call_that_will_abort_is_interrupted() {
    assert_eq!(finish("pay_and_count", 12), ["poor"; 12]);
    assert_eq!(HANGS.get(), 0);
    assert!((1..=12).contains(&INTERRUPTS.get()), "{}", INTERRUPTS.get());
}

#[test]
fn a_call_is_not_interrupted_at_each_of_its_guesses() {
    assert_eq!(finish("read_all", 1), ["read"]);
    assert!((1..=12).contains(&INTERRUPTS.get()), "{}", INTERRUPTS.get());
}

#[test]
fn a_slow_call_needs_few_runs_after_its_interruption() {
    for function in ["draw", "draw_and_read"] {
        assert_eq!(finish(function, 1), ["drawn"]);
        assert!(SLOW_RUNS.get() <= 4, "{function}: {}", SLOW_RUNS.get());
        SLOW_RUNS.set(0);
    }
}

#[test]
fn a_loop_on_what_an_earlier_transaction_changes_is_interrupted_in_a_run_and_in_a_check() {
    for function in ["watch", "tell"] {
        let mut called = [function; 12];
        called[0] = "open";
        let codes = finish_each(&called);
        assert_eq!(codes.iter().filter(|it| *it == "seen").count(), 11, "{function}: {codes:?}");
        assert_eq!(HANGS.get(), 0, "{function}");
        assert!(INTERRUPTS.take() > 0, "{function}");
    }
}

#[test]
fn a_call_that_needs_nearly_all_its_time_is_interrupted_only_once() {
    assert_eq!(finish("slow", 3), ["computed"; 3]);
    assert_eq!(INTERRUPTS.get(), 3);
}

#[test]
fn a_slow_read_that_is_polled_keeps_its_guesses() {
    let mut cluster = cluster();
    cluster.run(&Input::default());
    let epochs = [(); 8].map(|()| {
        let mut batch = BatchWriter::new(GatewayId(0));
        let call = Call { entity: "it", key: "root", function: "tally", arguments: b"{}" };
        batch.push(&Request { ticket: 0, id: "poll", action: Action::Run(call) });
        cluster.engines[0].read(&Batch::verify(batch.finish().into()).unwrap(), |_| None);
        (1..200)
            .find(|_| cluster.run(&Input::default()).iter().any(|it| !it.replies.is_empty()))
            .unwrap()
    });
    assert!(epochs.iter().all(|it| *it <= epochs[0]), "{epochs:?}");
}
