//! No repeat runs, whichever release stored its ID, and a new call waits for no check unless it must.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use epochwright_engine::kind::{EXPIRING_MARKS, MARKS, REPLY};
use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, CoolDown, FieldId, Function, FunctionId,
    GatewayId, Input, Invocation, Json, Lockstep, Partition, Placement, QuarantineDecision, Reply,
    Request, RequestHash, Scope, Secret, Stamp, Stop, Stored, Unmonitored,
};

const PARTITIONS: u32 = 8;

thread_local! {
    static RUNS: Cell<u32> = const { Cell::new(0) };
}

/// Its one function counts its calls at an entity.
struct Counter([Function; 1]);

impl Application for Counter {
    fn version(&self) -> &str {
        "1"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, _: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        RUNS.set(RUNS.get() + 1);
        let count = match scope.read(FieldId(0))? {
            Some(Stored::Small(&[count])) => count + 1,
            _ => 1,
        };
        scope.write(FieldId(0), &[count]);
        Ok(Json::from_slice(count.to_string().as_bytes()))
    }
}

/// Two engines, and what their checkpoints have stored.
struct Cluster {
    engines: Lockstep,
    store: Vec<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// All of the next epoch's input but its calls.
    input: Input,
}

/// What an epoch did: its answers by ticket, how many functions it ran, and its steps.
type Outcome = (Vec<String>, u32, u32);

fn outcome(answers: &[&str], runs: u32, steps: u32) -> Outcome {
    (answers.iter().map(|it| it.to_string()).collect(), runs, steps)
}

impl Cluster {
    fn new() -> Self {
        let function = Function { entity: "it".into(), name: "count".into(), internal: false };
        let application: Arc<dyn Application> = Arc::new(Counter([function]));
        let placement = Placement::even(PARTITIONS, 2);
        let engines = Lockstep::new(&application, &placement, || Box::new(Unmonitored));
        Self { engines, store: vec![BTreeMap::new(); PARTITIONS as usize], input: Input::default() }
    }

    fn at(&mut self, second: u64) -> &mut Self {
        self.input.stamp = Stamp { time: second * 1_000_000, seed: 0 };
        self
    }

    /// Runs an epoch of calls, each given by its ID and its root.
    fn run(&mut self, calls: &[(&str, &str)]) -> Outcome {
        let mut batch = BatchWriter::new(GatewayId(0));
        for (ticket, (id, key)) in (0..).zip(calls) {
            let call = Call { entity: "it", key, function: "count", arguments: b"{}" };
            batch.push(&Request { ticket, id, action: Action::Run(call) });
        }
        let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
        let reports = self.engines.run(&Input { shards, ..self.input.clone() });
        let frames = reports.iter().flat_map(|report| &report.replies);
        let replies = frames.flat_map(|(_, frame)| Reply::read_all(frame)).map(Result::unwrap);
        let answers = BTreeMap::from_iter(replies.map(|reply| match reply.answer {
            Answer::Committed { result, .. } => {
                (reply.ticket, String::from_utf8_lossy(result).into())
            }
            other => (reply.ticket, format!("{other:?}")),
        }));
        (answers.into_values().collect(), RUNS.take(), reports[0].stats.steps)
    }

    fn checkpoint(&mut self) {
        let epoch = self.engines.epoch;
        for engine in &mut self.engines.engines {
            for (id, changes) in engine.checkpoint(epoch) {
                for (key, value) in changes.to_vec() {
                    match value {
                        Some(value) => self.store[id as usize].insert(key, value),
                        None => self.store[id as usize].remove(&key),
                    };
                }
            }
            engine.release(epoch);
        }
    }

    /// Takes a checkpoint, removes these kinds from the store, and loads it into new engines.
    fn restart_without(&mut self, kinds: &[u8]) {
        self.checkpoint();
        self.engines = Lockstep { epoch: self.engines.epoch, ..Self::new().engines };
        for (id, entries) in (0..).zip(&mut self.store) {
            entries.retain(|key, _| !kinds.contains(&key[0]));
            let mut partition = Partition::empty(id, Secret::PUBLIC);
            entries.iter().for_each(|(key, value)| partition.restore(key, value).unwrap());
            self.engines.engines[id as usize % 2].install(partition);
        }
    }

    fn restart(&mut self) {
        self.restart_without(&[]);
    }

    /// Restarts as if a release without marks had stored the state.
    fn upgrade(&mut self) {
        self.restart_without(&[MARKS, EXPIRING_MARKS]);
    }

    /// Admits a call, and defers it before it runs.
    fn defer(&mut self, id: &str, root: &str) {
        let suspect = RequestHash::of(&Secret::PUBLIC, id);
        self.input.decisions = vec![(suspect, QuarantineDecision::IsolatedRetry(0))];
        assert_eq!(self.run(&[(id, root)]), outcome(&[], 0, 2));
        self.input.decisions.clear();
    }
}

#[test]
fn a_new_call_waits_for_no_check_and_its_repeats_never_run() {
    for id in ["id", "until:9:id"] {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.run(&[(id, "root"); 2]), outcome(&["1", "1"], 1, 3));
        assert_eq!(cluster.run(&[(id, "root")]), outcome(&["1"], 0, 3));
        cluster.restart();
        assert_eq!(cluster.run(&[("new", "root")]), outcome(&["2"], 1, 2));
        assert_eq!(cluster.run(&[(id, "root")]), outcome(&["1"], 0, 3));
    }
}

#[test]
fn a_repeat_does_not_hold_up_the_calls_behind_it() {
    let mut cluster = Cluster::new();
    cluster.run(&[("a", "root")]);
    let calls = ["b", "a", "c", "b", "d"].map(|id| (id, "root"));
    assert_eq!(cluster.run(&calls), outcome(&["2", "1", "3", "2", "4"], 3, 3));
}

#[test]
fn a_repeat_of_a_deferred_call_does_not_run() {
    // Some of these are not on the worker that runs the serial lane.
    for root in ["a", "b", "c", "d", "e", "f"] {
        let runs_beside = |calls: &[_]| {
            let mut cluster = Cluster::new();
            cluster.defer("id", root);
            cluster.restart();
            let runs = (0..3).map(|_| cluster.run(calls).1).sum::<u32>();
            assert_eq!(cluster.run(&[("id", root)]), outcome(&["1"], 0, 3));
            runs
        };
        assert_eq!(runs_beside(&[("id", root)]), runs_beside(&[]));
    }
}

#[test]
fn an_id_that_is_reused_at_another_root_takes_no_effect_there() {
    let mut cluster = Cluster::new();
    cluster.run(&[("id", "root")]);
    let (answers, ..) = cluster.run(&[("a", "other"), ("id", "other"), ("b", "other")]);
    assert_eq!(answers, ["1", "IdReused", "2"]);
}

#[test]
fn a_new_call_that_finds_a_mark_runs_in_the_next_epoch() {
    let mut cluster = Cluster::new();
    cluster.run(&[("id", "root")]);
    cluster.restart_without(&[REPLY]);
    assert_eq!(cluster.run(&[("id", "root")]), outcome(&[], 0, 2));
    assert_eq!(cluster.run(&[]), outcome(&["2"], 1, 2));
}

#[test]
fn a_call_that_was_shed_or_rolled_back_leaves_no_mark() {
    let mut cluster = Cluster::new();
    cluster.input.cool_down = CoolDown { sheds_writers: true, ..CoolDown::default() };
    assert_eq!(cluster.run(&[("id", "root")]), outcome(&["Shed"], 0, 2));
    cluster.input.cool_down = CoolDown::default();
    for _ in 0..2 {
        assert_eq!(cluster.run(&[("id", "root")]), outcome(&["1"], 1, 2));
        cluster.engines.engines.iter_mut().for_each(|engine| engine.roll_back(0));
    }
}

#[test]
fn an_expired_id_does_not_run_once_its_mark_is_forgotten() {
    let mut cluster = Cluster::new();
    cluster.at(9).run(&[("until:9:id", "root")]);
    cluster.at(10).run(&[]);
    cluster.checkpoint();
    assert_eq!(cluster.run(&[("until:9:id", "root")]), outcome(&["IdExpired"], 0, 3));
}

#[test]
fn the_ids_of_an_earlier_release_are_checked_before_anything_runs() {
    let mut cluster = Cluster::new();
    cluster.run(&[("old", "root")]);
    cluster.upgrade();
    for round in 0..3 {
        // Every partition gets new IDs too.
        let ids = Vec::from_iter((0..100).map(|number| format!("{round}-{number}")));
        let calls = Vec::from_iter(ids.iter().map(|id| (&**id, &**id)));
        assert_eq!(cluster.run(&calls), outcome(&["1"; 100], 100, 3));
        let repeats = [("old", "root"), ("old", "other")];
        assert_eq!(cluster.run(&repeats), outcome(&["1", "IdReused"], 0, 3));
        cluster.restart();
    }
}

#[test]
fn a_call_that_it_left_deferred_gets_a_mark() {
    let mut cluster = Cluster::new();
    cluster.defer("old", "root");
    cluster.upgrade();
    (0..2).for_each(|_| _ = cluster.run(&[]));
    assert_eq!(cluster.run(&[("old", "root")]), outcome(&["1"], 0, 3));
    assert_eq!(cluster.run(&[("new", "root")]), outcome(&["2"], 1, 2));
}

#[test]
fn that_check_ends_when_the_last_of_those_ids_expires() {
    let mut cluster = Cluster::new();
    cluster.run(&[("until:5:old", "root"), ("until:9:old", "root")]);
    cluster.upgrade();
    assert_eq!(cluster.at(9).run(&[("until:9:old", "root")]), outcome(&["2"], 0, 3));
    assert_eq!(cluster.run(&[("a", "root")]), outcome(&["3"], 1, 3));
    assert_eq!(cluster.at(10).run(&[("b", "root")]), outcome(&["4"], 1, 2));
}

#[test]
fn without_an_opening_the_ids_travel_while_the_calls_run() {
    let mut cluster = Cluster::new();
    cluster.engines.skips_openings = true;
    cluster.run(&[("a", "root")]);
    assert_eq!(cluster.run(&[]), outcome(&[], 0, 1));
    assert_eq!(cluster.run(&[("b", "root")]), outcome(&["2"], 1, 2));
    let calls = ["c", "a", "c", "d"].map(|id| (id, "root"));
    assert_eq!(cluster.run(&calls), outcome(&["3", "1", "3", "4"], 2, 3));
    let (answers, ..) = cluster.run(&[("e", "other"), ("a", "other"), ("f", "other")]);
    assert_eq!(answers, ["1", "IdReused", "2"]);
}

#[test]
fn every_epoch_has_an_opening_while_ids_of_an_earlier_release_last() {
    let mut cluster = Cluster::new();
    cluster.run(&[("old", "root")]);
    cluster.upgrade();
    cluster.engines.skips_openings = true;
    for _ in 0..3 {
        assert_eq!(cluster.run(&[("old", "root")]), outcome(&["1"], 0, 3));
    }
}
