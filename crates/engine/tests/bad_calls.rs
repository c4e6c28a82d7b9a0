//! What a call that is suspected of harming workers may cost the others.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, CoolDown, EpochReport, FieldId,
    Function, FunctionId, GatewayId, Input, Invocation, Json, Lockstep, Monitor, Placement, Reply,
    Request, Running, Scope, Stop,
};

const FUNCTIONS: [&str; 3] = ["debit", "purchase", "other"];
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
