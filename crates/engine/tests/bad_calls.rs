//! What a call that is suspected of harming workers may cost the others.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, CoolDown, EpochReport, FieldId,
    Function, FunctionId, GatewayId, Input, Invocation, Json, Lockstep, Monitor, Placement,
    QuarantineDecision, Reply, Request, Running, Scope, Stop,
};

const FUNCTIONS: [&str; 5] = ["debit", "purchase", "other", "loop", "gather"];
const LONG_RUN: Duration = Duration::from_millis(1200);
const DEBIT: FunctionId = FunctionId(0);

thread_local! {
    static CLOCK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static ENTERED: Cell<Option<Running>> = const { Cell::new(None) };
    /// The function that a crash in each run of `debit` would have been reported for.
    static ACCUSED: RefCell<Vec<Option<FunctionId>>> = const { RefCell::new(Vec::new()) };
}

struct Watch;

impl Monitor for Watch {
    fn elapsed(&self) -> Duration {
        CLOCK.get()
    }

    fn enter(&self, running: Running) {
        ENTERED.set(Some(running));
    }
}

struct Shop(Vec<Function>);

impl Application for Shop {
    fn version(&self) -> &str {
        "shop"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, call: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let debit = |scope: &mut dyn Scope, key: &str, result_used| {
            scope.call(Invocation { function: DEBIT, key, arguments: b"{}", result_used }).map(drop)
        };
        match FUNCTIONS[usize::from(call.function.0)] {
            "debit" => {
                scope.read(FieldId::named("balance"))?;
                scope.write(FieldId::named("balance"), &[1]);
                ACCUSED.with_borrow_mut(|all| all.push(ENTERED.get().unwrap().function));
            }
            "purchase" => debit(scope, &format!("wallet of {}", call.key), false)?,
            name @ ("loop" | "gather") => {
                CLOCK.set(CLOCK.get() + LONG_RUN);
                let mut results = (0..100).map(|n| debit(scope, &n.to_string(), true));
                match name {
                    "loop" => results.try_for_each(|result| result)?,
                    _ => Vec::from_iter(results).into_iter().try_for_each(|result| result)?,
                }
            }
            _ => {}
        }
        Ok(Json::from_slice(b"null"))
    }
}

fn cluster() -> Lockstep {
    let function = |name: &str| Function { entity: "e".into(), name: name.into(), internal: false };
    let application: Arc<dyn Application> = Arc::new(Shop(FUNCTIONS.map(function).into()));
    Lockstep::new(&application, &Placement::even(32, 3), || Box::new(Watch))
}

/// Each call is a function and its ID, which is its key too.
fn input(calls: impl IntoIterator<Item = (&'static str, String)>) -> Input {
    let mut batch = BatchWriter::new(GatewayId(0));
    for (ticket, (function, id)) in (0..).zip(calls) {
        let call = Call { entity: "e", key: &id, function, arguments: b"{}" };
        batch.push(&Request { ticket, id: &id, action: Action::Run(call) });
    }
    Input { shards: vec![vec![Batch::verify(batch.finish().into()).unwrap()]], ..Input::default() }
}

fn committed(reports: &[EpochReport]) -> usize {
    let frames = reports.iter().flat_map(|report| &report.replies);
    let replies = frames.flat_map(|(_, frame)| Reply::read_all(frame)).map(Result::unwrap);
    replies.filter(|reply| matches!(reply.answer, Answer::Committed { .. })).count()
}

#[test]
fn the_breaker_keeps_every_call_from_a_bad_callee_and_refuses_no_other_function() {
    let mut cluster = cluster();
    let calls = |round: &str| {
        let each = |function| (0..50).map(move |n| (function, format!("{round} {function} {n}")));
        input(each("purchase").chain(each("other")))
    };
    assert_eq!(committed(&cluster.run(&calls("first"))), 100);
    let shed_functions = ACCUSED.take();
    assert!(shed_functions.contains(&Some(DEBIT)) && !shed_functions.contains(&None));

    // Only the callee is accused so far, which protects the workers that it is visited on.
    let cool_down =
        |shed_functions| CoolDown { shed_functions, shed_exponent: 64, ..CoolDown::default() };
    cluster.run(&Input { cool_down: cool_down(vec![Some(DEBIT)]), ..calls("second") });
    assert!(!ACCUSED.take().contains(&Some(DEBIT)));

    let reports = cluster.run(&Input { cool_down: cool_down(shed_functions), ..calls("third") });
    assert_eq!((committed(&reports), ACCUSED.take()), (50, Vec::new()));
}

#[test]
fn a_deferred_call_is_sent_back_while_the_log_has_no_room_for_its_writes() {
    let mut cluster = cluster();
    let call = || input([("other", "a".to_owned())]);
    let decisions =
        vec![(cluster.engines[0].request_hash("a"), QuarantineDecision::IsolatedRetry(1))];
    assert_eq!(cluster.run(&Input { decisions, ..call() })[0].deferred, 1);
    let cool_down = CoolDown { sheds_writers: true, ..CoolDown::default() };
    let reports = cluster.run(&Input { cool_down, ..input([]) });
    assert_eq!((committed(&reports), reports[0].deferred), (0, 0));
    assert_eq!(committed(&cluster.run(&call())), 1);
}

#[test]
fn a_function_does_not_rest_because_its_worker_was_frozen() {
    // The clock leaps in each run of `gather`, but the monitor charges it nothing.
    let mut cluster = cluster();
    let mut epochs_for = |id: &str| {
        let mut call = Some(("gather", id.to_owned()));
        // This sends it to the serial lane.
        let request = cluster.engines[0].request_hash(id);
        let decisions = vec![(request, QuarantineDecision::IsolatedRetry(1))];
        let mut next =
            || cluster.run(&Input { decisions: decisions.clone(), ..input(call.take()) });
        (1..50).find(|_| committed(&next()) == 1).unwrap()
    };
    let first = epochs_for("first");
    assert_eq!([epochs_for("second"), epochs_for("third")], [first; 2]);
}

#[test]
fn other_calls_commit_between_the_runs_of_a_long_isolated_retry() {
    for (function, max_epochs) in [("loop", 110), ("gather", 4)] {
        let mut cluster = cluster();
        let request = cluster.engines[0].request_hash("suspect");
        let decisions = vec![(request, QuarantineDecision::IsolatedRetry(1))];
        let mut suspect = Some((function, "suspect".to_owned()));
        let has_finished = (0..max_epochs).any(|epoch| {
            let calls = suspect.take().into_iter().chain([("other", epoch.to_string())]);
            let began = CLOCK.get();
            let reports = cluster.run(&Input { decisions: decisions.clone(), ..input(calls) });
            assert!(CLOCK.get() - began <= 2 * LONG_RUN, "{function}, in epoch {epoch}");
            reports[0].deferred == 0 && committed(&reports) == 2
        });
        assert!(has_finished, "{function}");
    }
}

#[test]
fn a_suspect_keeps_what_it_has_found_while_another_worker_has_its_turn() {
    let time_beside = |others: usize| {
        let (mut cluster, began) = (cluster(), CLOCK.get());
        let decide = |id: usize| {
            let request = cluster.engines[0].request_hash(&id.to_string());
            (request, QuarantineDecision::IsolatedRetry(1 + u16::from(id > 0)))
        };
        let decisions = Vec::from_iter((0..=others).map(decide));
        let mut suspect = Some(("loop", "0".to_owned()));
        let mut next =
            || cluster.run(&Input { decisions: decisions.clone(), ..input(suspect.take()) });
        assert!((0..220).any(|_| committed(&next()) == 1), "beside {others}");
        CLOCK.get() - began
    };
    assert_eq!([1, 20].map(time_beside), [time_beside(0); 2]);
}
