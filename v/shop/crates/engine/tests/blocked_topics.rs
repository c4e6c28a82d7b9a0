//! What happens to calls that emit to a topic while it takes no events.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, Function, FunctionId, GatewayId, Input,
    Invocation, Json, Lockstep, Monitor, Placement, Reply, Request, RequestHash, Scope, Stop,
    Unmonitored,
};

/// `announce` reads entities on every worker, so it is deferred once. `shout` reads none.
struct Announcer([Function; 3]);

impl Application for Announcer {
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
        let name = &self.0[usize::from(invocation.function.0)].name;
        if name == "announce" {
            let (function, arguments, result_used) = (FunctionId(0), b"{}", true);
            let results = ["a", "b", "c", "d", "e", "f"]
                .map(|key| scope.call(Invocation { function, key, arguments, result_used }));
            results.into_iter().try_for_each(|result| result.map(drop))?;
        }
        if name != "get" {
            scope.emit("news", b"1");
        }
        Ok(Json::from_slice(b"null"))
    }
}

/// Every run takes 100 ms, and a twentieth of its limit.
#[derive(Default)]
struct Slow(Cell<Duration>);

impl Monitor for Slow {
    fn elapsed(&self) -> Duration {
        self.0.get()
    }

    fn leave(&self) {
        self.0.update(|now| now + Duration::from_millis(100));
    }

    fn take_time_used(&self, _: RequestHash, _: Duration) -> u16 {
        50
    }
}

fn cluster() -> Lockstep {
    cluster_with(|| Box::new(Unmonitored))
}

fn cluster_with(monitor: fn() -> Box<dyn Monitor>) -> Lockstep {
    let function =
        |name: &str| Function { entity: "it".into(), name: name.into(), internal: false };
    let application: Arc<dyn Application> =
        Arc::new(Announcer(["get", "announce", "shout"].map(function)));
    Lockstep::new(&application, &Placement::even(8, 2), monitor)
}

/// Runs an epoch with a call of each function, and returns the first word of each answer.
fn run(cluster: &mut Lockstep, blocked: &[&str], functions: &[&str]) -> Vec<String> {
    let mut batch = BatchWriter::new(GatewayId(0));
    for (number, &function) in functions.iter().enumerate() {
        let call = Call { entity: "it", key: "root", function, arguments: b"{}" };
        let id = &format!("{function}-{number}");
        batch.push(&Request { ticket: 0, id, action: Action::Run(call) });
    }
    for engine in &mut cluster.engines {
        engine.block_topics(blocked.iter().map(|topic| (*topic).into()).collect());
    }
    let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
    let reports = cluster.run(&Input { shards, ..Input::default() });
    let frames = reports.iter().flat_map(|report| &report.replies);
    let answers = frames.flat_map(|(_, frame)| Reply::read_all(frame)).map(|it| it.unwrap().answer);
    answers.map(|answer| format!("{answer:?}").split(' ').take(1).collect()).collect()
}

#[test]
fn a_short_block_refuses_new_calls_but_only_delays_deferred_ones() {
    let cluster = &mut cluster();
    assert!(run(cluster, &[], &["announce"]).is_empty());
    assert_eq!(run(cluster, &["news"], &["shout"]), ["TopicBlocked"]);
    assert!(run(cluster, &["news"], &[]).is_empty());
    assert_eq!(run(cluster, &[], &[]), ["Committed"]);
}

#[test]
fn a_long_block_refuses_deferred_calls_too() {
    let cluster = &mut cluster();
    assert!(run(cluster, &[], &["announce"]).is_empty());
    // It waits as long as it would for the store.
    assert!((0..512).all(|_| run(cluster, &["news"], &[]).is_empty()));
    assert_eq!(run(cluster, &["news"], &[]), ["TopicBlocked"]);
}

#[test]
fn a_slow_call_is_not_set_aside_for_the_runs_that_a_block_has_wasted() {
    let cluster = &mut cluster_with(|| Box::<Slow>::default());
    assert!(run(cluster, &[], &["announce"]).is_empty());
    for _ in 0..300 {
        assert_eq!(run(cluster, &["news"], &[]), [""; 0]);
    }
    assert_eq!(Vec::from_iter((0..9).flat_map(|_| run(cluster, &[], &[]))), ["Committed"]);
}

#[test]
fn only_so_many_calls_wait_for_a_topic() {
    let cluster = &mut cluster();
    assert!(run(cluster, &[], &["announce"; 1000]).is_empty());
    assert_eq!(run(cluster, &["news"], &[]), ["TopicBlocked"; 1000 - 256]);
    assert_eq!(run(cluster, &[], &[]), ["Committed"; 256]);
}
