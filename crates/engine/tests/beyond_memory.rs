//! Calls that wait for the store or a slow disk, and a worker whose memory is full.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::testing::MemoryDevice;
use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, Crowded, Disk, EpochStats, FieldId,
    Found, Function, FunctionId, GatewayId, Input, Invocation, Json, Lockstep, Placement, Reply,
    Request, Scope, Stop, Unmonitored,
};

const NAMES: [&str; 4] = ["write", "read", "insert", "store"];
const VALUE: [u8; 1000] = [7; 1000];

/// Given the key of another entity, a function calls itself there.
struct Things([Function; 4]);

impl Application for Things {
    fn version(&self) -> &str {
        "test"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, call: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let key = str::from_utf8(call.arguments).unwrap().trim_matches('"');
        match NAMES[usize::from(call.function.0)] {
            _ if !key.is_empty() => {
                scope.call(Invocation { key, arguments: b"\"\"", result_used: false, ..call })?;
            }
            "write" => scope.write(FieldId(0), b"1"),
            "read" => _ = scope.read(FieldId(1))?,
            "insert" => scope.put_entry(FieldId(2), b"key", Some(b"value"))?,
            _ => scope.write(FieldId(1), &VALUE),
        }
        Ok(b"null"[..].into())
    }
}

struct Cluster {
    engines: Lockstep,
    input: Input,
    tickets: u64,
    /// Two entities of each worker.
    keys: [[String; 2]; 2],
}

fn call<'a>(key: &'a str, function: &'a str, arguments: &'a str) -> Call<'a> {
    Call { entity: "thing", key, function, arguments: arguments.as_bytes() }
}

impl Cluster {
    fn new() -> Self {
        let function =
            |name: &str| Function { entity: "thing".into(), name: name.into(), internal: false };
        let application: Arc<dyn Application> = Arc::new(Things(NAMES.map(function)));
        let engines = Lockstep::new(&application, &Placement::even(8, 2), || Box::new(Unmonitored));
        let keys = [0, 1].map(|worker| {
            let is_its =
                |key: &String| engines.engines[0].root_owner(&call(key, "read", "")) == worker;
            let mut keys = (0..).map(|n| format!("k{n}")).filter(is_its);
            [(); 2].map(|()| keys.next().unwrap())
        });
        let input = Input { parks_at: Some(Duration::ZERO), ..Input::default() };
        Self { engines, input, tickets: 0, keys }
    }

    /// Runs an epoch with calls that each have an ID, a root, a function and perhaps a callee. It must defer none.
    /// Returns the answers in order of their tickets.
    fn run(&mut self, calls: &[[&str; 4]]) -> (Vec<&'static str>, Vec<EpochStats>) {
        let mut batch = BatchWriter::new(GatewayId(0));
        for [id, key, function, callee] in calls {
            self.tickets += 1;
            let arguments = format!("{callee:?}");
            let action = Action::Run(call(key, function, &arguments));
            batch.push(&Request { ticket: self.tickets, id, action });
        }
        self.input.shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
        let reports = self.engines.run(&self.input);
        assert_eq!(reports[0].deferred, 0);
        let replies =
            reports.iter().flat_map(|it| &it.replies).flat_map(|it| Reply::read_all(&it.1));
        let answers = BTreeMap::from_iter(replies.map(Result::unwrap).map(|reply| {
            let answer = match reply.answer {
                Answer::Committed { .. } => "committed",
                Answer::Ready => "ready",
                Answer::Shed => "shed",
                Answer::ShortOfMemory => "full",
                other => panic!("{other:?}"),
            };
            (reply.ticket, answer)
        }));
        (answers.into_values().collect(), reports.into_iter().map(|it| it.stats).collect())
    }

    fn assert_costs_nothing(&mut self) {
        let (answers, stats) = self.run(&[]);
        assert!(answers.is_empty() && stats.iter().all(|it| it.runs + it.checks == 0));
        assert!(!self.engines.wants_opening);
    }

    /// Leaves worker 0's first entity with a value that only the store has.
    fn with_cold_value() -> Self {
        let mut cluster = Self::new();
        cluster.run(&[["store", &cluster.keys[0][0].clone(), "store", ""]]);
        let engine = &mut cluster.engines.engines[0];
        engine.checkpoint(1);
        engine.release(1);
        cluster.drop_value();
        cluster
    }

    fn drop_value(&mut self) {
        (0..8).for_each(|_| self.assert_costs_nothing());
        self.engines.engines[0].drop_values(0, false);
    }

    fn fetch(&mut self) {
        let engine = &mut self.engines.engines[0];
        let wanted = engine.wanted_values().next().unwrap();
        engine.fill(&Found::new(&wanted.key, &VALUE));
    }
}

#[test]
fn calls_that_wait_for_a_value_cost_nothing_until_it_has_come() {
    let mut cluster = Cluster::with_cold_value();
    let [[cold, near], [far, _]] = &cluster.keys.clone();
    let calls = [["a", cold, "read", ""], ["b", near, "read", cold], ["c", far, "read", cold]];
    assert!(cluster.run(&calls).0.is_empty());
    cluster.assert_costs_nothing();
    cluster.fetch();
    assert_eq!(cluster.run(&[]).0, ["ready"; 3]);
    assert_eq!(cluster.run(&calls).0, ["committed"; 3]);
}

#[test]
fn a_call_whose_value_never_comes_is_shed() {
    let mut cluster = Cluster::with_cold_value();
    cluster.run(&[["a", &cluster.keys[0][0].clone(), "read", ""]]);
    cluster.input.parks_at = Some(Duration::from_secs(5));
    assert_eq!(cluster.run(&[]).0, ["shed"]);
    assert!(!cluster.engines.engines[0].has_parked_calls());
}

#[test]
fn no_step_waits_for_a_stalled_disk_until_a_call_has_come_back_twice_in_vain() {
    let (mut cluster, device) = (Cluster::new(), MemoryDevice::default());
    let [[cold, near], [far, _]] = &cluster.keys.clone();
    cluster.run(&[["write", cold, "write", ""]]);
    cluster.engines.disk = Some(Disk::new(device.clone()));
    let calls = [["a", cold, "read", ""], ["b", near, "read", cold], ["c", far, "read", cold]];
    for round in 0..3 {
        cluster.assert_costs_nothing();
        device.lock().is_busy_one_time_in = 1;
        if round == 2 {
            break;
        }
        assert!(cluster.run(&calls).0.is_empty());
        cluster.assert_costs_nothing();
        assert_eq!(cluster.run(&[[&round.to_string(), far, "read", near]]).0, ["committed"]);
        device.lock().is_busy_one_time_in = 0;
        assert_eq!(cluster.run(&[]).0, ["ready"; 3]);
    }
    assert_eq!(device.lock().stalls, 0);
    assert_eq!(cluster.run(&calls).0, ["committed"; 3]);
    assert!(device.lock().stalls > 0);
}

#[test]
fn a_crowded_worker_refuses_only_what_it_has_no_room_for() {
    for (crowded, new_row) in [(Crowded::MemoryAndDisk, "full"), (Crowded::Memory, "committed")] {
        let mut cluster = Cluster::new();
        let [[old, new], [far, other]] = &cluster.keys.clone();
        cluster.run(&[["write", old, "write", ""]]);
        cluster.input.crowded = Some(crowded);
        let cases = [
            (old, "write", "committed"),
            (old, "insert", "full"),
            (old, "store", "full"),
            (new, "read", "committed"),
            (new, "write", new_row),
            (other, "insert", "committed"),
        ];
        for (n, (key, function, answer)) in cases.into_iter().enumerate() {
            for (root, callee) in [(far, &key[..]), (old, key), (key, "")] {
                let id = format!("{n} {root} {callee}");
                assert_eq!(cluster.run(&[[&id, root, function, callee]]).0, [answer], "{id}");
            }
        }
    }
}
