//! What it costs a step to find out whether a new function is slow.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, Function, FunctionId, GatewayId, Heard, Helper,
    Helpers, Helping, Input, Invocation, Json, Line, Lockstep, Monitor, NoHelper, Placement, Reply,
    Request, Scope, Stop,
};

thread_local! {
    static TRIPS: Cell<u32> = const { Cell::new(0) };
    static CLOCK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// An application whose one function returns at once. It is its own monitor and helper too.
#[derive(Clone)]
struct Quick {
    functions: [Function; 1],
    received: Vec<u8>,
}

impl Application for Quick {
    fn version(&self) -> &str {
        "1"
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, _: Invocation<'_>, _: &mut dyn Scope) -> Result<Json, Stop> {
        Ok(Json::new())
    }
}

impl Monitor for Quick {
    fn elapsed(&self) -> Duration {
        CLOCK.get()
    }

    fn helpers(&self) -> Option<Box<dyn Helpers>> {
        Some(Box::new(self.clone()))
    }
}

impl Helpers for Quick {
    fn take(&mut self, _: FunctionId) -> Result<Box<dyn Helper>, NoHelper> {
        Ok(Box::new(self.clone()))
    }
}

struct NoQuestions;

impl Line for NoQuestions {
    fn ask(&mut self, _: &[u8]) -> Option<Vec<u8>> {
        panic!("the function asks nothing")
    }
}

impl Helper for Quick {
    fn send(&mut self, message: &[u8]) {
        TRIPS.set(TRIPS.get() + 1);
        // The helper waits so long for a CPU. If that counted as the function's time, other calls would be deferred.
        CLOCK.set(CLOCK.get() + Duration::from_millis(300));
        self.received = message.into();
    }

    fn receive(&mut self, _: Duration) -> Heard {
        let last = Helping::default().run(self, &self.received, &mut NoQuestions);
        Heard::Message(last, Duration::from_micros(1))
    }

    fn finish(self: Box<Self>) {}
}

/// The trips in each of 200 epochs that have so many calls.
fn trips_with(calls: usize) -> Vec<u32> {
    let function = Function { entity: "it".into(), name: "run".into(), internal: false };
    let quick = Quick { functions: [function], received: Vec::new() };
    let application: Arc<dyn Application> = Arc::new(quick.clone());
    let mut cluster =
        Lockstep::new(&application, &Placement::even(4, 1), || Box::new(quick.clone()));
    Vec::from_iter((0..200).map(|epoch| {
        let mut batch = BatchWriter::new(GatewayId(0));
        for ticket in 0..calls as u64 {
            let key = format!("{epoch} {ticket}");
            let call = Call { entity: "it", key: &key, function: "run", arguments: b"{}" };
            batch.push(&Request { ticket, id: &key, action: Action::Run(call) });
        }
        let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
        let reports = cluster.run(&Input { shards, ..Input::default() });
        let replies = reports[0].replies.iter().flat_map(|(_, frame)| Reply::read_all(frame));
        assert_eq!(replies.count(), calls);
        TRIPS.take()
    }))
}

#[test]
fn a_new_function_is_tried_in_a_helper_once_in_each_epoch_until_it_has_often_been_quick() {
    for (calls, epochs) in [(1, 128), (50, 3)] {
        assert_eq!(trips_with(calls), [vec![1; epochs], vec![0; 200 - epochs]].concat());
    }
}
