//! A call's log lines and spans are those of a serial run, however many runs it took, and wherever.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwright_engine::testing::SeededRng;
use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, Detail, EpochReport, FieldId, Function,
    FunctionId, FunctionStats, GatewayId, Input, Invocation, Json, Level, Lockstep, Origin,
    Placement, Position, Reply, Request, Scope, Stop, Stored, Unmonitored, limits,
};
use serde::{Deserialize, Serialize};

const BALANCE: FieldId = FieldId(1);

/// The argument of the application's one function.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Program {
    key: String,
    /// It is added to the balance, which may not become negative. With 0 nothing is read.
    amount: i64,
    lines: usize,
    uses_result: bool,
    /// It calls others only if the balance is even, so a second run may make other visits.
    is_conditional: bool,
    calls: Vec<Program>,
}

struct Accounts {
    functions: [Function; 1],
    logs: bool,
}

impl Application for Accounts {
    fn version(&self) -> &str {
        "test"
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let program: Program = serde_json::from_slice(invocation.arguments).unwrap();
        let log = |scope: &mut dyn Scope, text: String| {
            (0..program.lines).filter(|_| self.logs).for_each(|_| scope.log(Level::Info, &text));
        };
        let mut balance = 0;
        if program.amount != 0 {
            if let Some(Stored::Small(bytes)) = scope.read(BALANCE)? {
                balance = i64::from_le_bytes(bytes.try_into().unwrap());
            }
            if balance + program.amount < 0 {
                log(scope, format!("has only {balance}"));
                return Err(Stop::abort("poor", ""));
            }
            scope.write(BALANCE, &(balance + program.amount).to_le_bytes());
        }
        log(scope, format!("found {balance}"));
        for call in program.calls.iter().filter(|_| !program.is_conditional || balance % 2 == 0) {
            let (key, arguments) = (&call.key, &serde_json::to_vec(call).unwrap());
            let result_used = call.uses_result;
            let returned = scope.call(Invocation { key, arguments, result_used, ..invocation });
            log(scope, format!("{key} gave {returned:?}"));
            returned?;
        }
        Ok((balance % 3).to_string().as_bytes().into())
    }
}

fn draw(rng: &mut SeededRng, keys: u64, depth: u32) -> Program {
    let calls =
        if depth < 2 && rng.below(u64::from(1 + 3 * depth)) == 0 { rng.below(4) } else { 0 };
    Program {
        key: format!("k{}", rng.below(keys)),
        amount: rng.below(8) as i64 - 2,
        lines: usize::from(rng.below(3) > 0),
        uses_result: rng.below(8) == 0,
        is_conditional: rng.below(3) == 0,
        calls: (0..calls).map(|_| draw(rng, keys, depth + 1)).collect(),
    }
}

fn cluster(workers: u16, logs: bool) -> Lockstep {
    let functions = [Function { entity: "e".into(), name: "f".into(), internal: false }];
    let application: Arc<dyn Application> = Arc::new(Accounts { functions, logs });
    Lockstep::new(&application, &Placement::even(12, workers), || Box::new(Unmonitored))
}

/// A call's ID is its number. Every third call is traced.
fn input<'a>(calls: impl IntoIterator<Item = (usize, &'a Program)>) -> Input {
    let mut batch = BatchWriter::new(GatewayId(0));
    for (number, program) in calls {
        let (key, arguments) = (&program.key, &serde_json::to_vec(program).unwrap());
        let action = Action::Run(Call { entity: "e", key, function: "f", arguments });
        let ticket = number as u64 | if number % 3 == 0 { Request::TRACED } else { 0 };
        batch.push(&Request { ticket, id: &number.to_string(), action });
    }
    Input { shards: vec![vec![Batch::verify(batch.finish().into()).unwrap()]], ..Input::default() }
}

/// Adds each call's lines, and then each of its spans with its depth.
fn collect(reports: &[EpochReport], all: &mut BTreeMap<usize, Vec<String>>) {
    for call in reports.iter().flat_map(|report| &report.calls) {
        let (mut lines, mut spans, mut open) = (Vec::new(), Vec::new(), Vec::new());
        for (_, it) in &call.diagnostics {
            if let Detail::Span { last_tick, .. } = it.detail {
                open.retain(|last| it.tick <= *last);
                spans.push(format!("{}: span at depth {}", it.key, open.len()));
                open.push(last_tick);
            } else {
                lines.push(format!("{}: {:?}", it.key, it.detail));
            }
        }
        let Origin::Request(id) = &call.origin else { panic!("it has no ID") };
        assert_eq!(spans.is_empty(), call.tracers.is_empty());
        assert!(
            all.insert(id.parse().unwrap(), [lines, spans].concat()).is_none(),
            "{id} came twice"
        );
    }
}

fn positions(reports: &[EpochReport]) -> impl Iterator<Item = (Position, usize)> {
    let frames = reports.iter().flat_map(|report| &report.replies);
    frames.flat_map(|(_, frame)| Reply::read_all(frame).flatten()).map(|reply| match reply.answer {
        Answer::Committed { position, .. } | Answer::Aborted { position, .. } => {
            (position, (reply.ticket & !Request::TRACED) as usize)
        }
        other => panic!("{other:?}"),
    })
}

#[test]
fn each_call_reports_once_what_a_serial_run_would() {
    let mut total = FunctionStats::default();
    for seed in 0..150 {
        let rng = &mut SeededRng(seed);
        let (workers, keys) = (1 + rng.below(4) as u16, 4 + rng.below(60));
        let programs = Vec::from_iter((0..80).map(|_| draw(rng, keys, 0)));
        let (mut together, mut found, mut order) =
            (cluster(workers, true), BTreeMap::new(), BTreeMap::new());
        let mut replays = [cluster(3, true), cluster(2, false)];
        let mut counted = FunctionStats::default();
        while order.len() < programs.len() {
            // Half of each epoch's calls are repeats.
            let first = together.epoch as usize * 10;
            let input = input(programs.iter().enumerate().skip(first).take(20));
            let reports = together.run(&input);
            collect(&reports, &mut found);
            order.extend(positions(&reports));
            reports.iter().flat_map(|it| &it.stats.functions.0).for_each(|it| counted.add(&it.1));
            for replay in &mut replays {
                let again =
                    replay.run(&Input { replay: Some(reports[0].plan.clone()), ..input.clone() });
                assert!(
                    again.iter().all(|it| it.calls.is_empty() && it.digest == reports[0].digest)
                );
            }
        }
        let (mut alone, mut expected, mut aborted) = (cluster(1, true), BTreeMap::new(), 0);
        for &number in order.values() {
            let reports = alone.run(&input([(number, &programs[number])]));
            collect(&reports, &mut expected);
            aborted += reports[0].stats.aborted;
        }
        for number in 0..programs.len() {
            assert_eq!(found.get(&number), expected.get(&number), "seed {seed}, call {number}");
        }
        assert_eq!((counted.committed, counted.aborted()), (80 - aborted, aborted));
        total.add(&counted);
    }
    let hard_cases = [total.aborted(), total.deferred, total.serial, total.checks];
    assert!(hard_cases.iter().all(|count| *count > 200), "{total:?}");
}

#[test]
fn a_call_that_logs_too_much_loses_its_last_lines_and_still_commits() {
    let callee = |n| Program { key: format!("k{n}"), lines: 300, ..Program::default() };
    let program = Program { calls: (1..9).map(callee).collect(), ..callee(0) };
    let reports = cluster(4, true).run(&input([(1, &program)]));
    let call = reports.iter().find_map(|report| report.calls.first()).unwrap();
    assert!(call.position.is_some() && call.abort_code.is_none());
    assert!((300..limits::DIAGNOSTIC_BYTES / 64).contains(&call.diagnostics.len()));
    assert_eq!(call.diagnostics.last().unwrap().1.detail, Detail::Truncated);
}
