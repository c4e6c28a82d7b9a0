//! One client's slow calls, beside another's calls of the same function and entity.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, Client, FieldId, Function, FunctionId,
    GatewayId, Input, Invocation, Json, Lockstep, Monitor, Placement, Reply, Request, Scope, Stop,
};

thread_local! {
    static CLOCK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

struct Watch;

impl Monitor for Watch {
    fn elapsed(&self) -> Duration {
        CLOCK.get()
    }
}

/// `work` takes 2 ms, and `relay` calls that on one entity.
struct Slow([Function; 2]);

impl Application for Slow {
    fn version(&self) -> &str {
        "slow"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, call: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        if call.function == FunctionId(1) {
            scope.call(Invocation {
                function: FunctionId(0),
                key: "hot",
                result_used: false,
                ..call
            })?;
        } else {
            scope.read(FieldId::named("last"))?;
            CLOCK.set(CLOCK.get() + Duration::from_millis(2));
            let number = scope.random();
            scope.write(FieldId::named("last"), &number.to_le_bytes());
        }
        Ok(Json::from_slice(b"null"))
    }
}

/// The epochs until one call of the second client commits, which comes behind 2,000 of the first's.
fn epochs_beside_a_flood(function: &str, keys: u64) -> u64 {
    let declare = |name: &str| Function { entity: "e".into(), name: name.into(), internal: false };
    let application: Arc<dyn Application> = Arc::new(Slow(["work", "relay"].map(declare)));
    let mut cluster = Lockstep::new(&application, &Placement::even(32, 3), || Box::new(Watch));
    for epoch in 0..100 {
        let mut batch = BatchWriter::new(GatewayId(1));
        let flood = (0..2000).filter(|_| epoch <= 8).map(|number| Client(1).ticket(number));
        for ticket in flood.chain((epoch == 8).then(|| Client(2).ticket(0))) {
            let (id, key) = (&format!("{epoch} {ticket}"), &(ticket % keys).to_string());
            let call = Call { entity: "e", key, function, arguments: b"{}" };
            batch.push(&Request { ticket, id, action: Action::Run(call) });
        }
        let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
        let reports = cluster.run(&Input { shards, ..Input::default() });
        let frames = reports.iter().flat_map(|report| &report.replies);
        let mut replies = frames.flat_map(|(_, frame)| Reply::read_all(frame)).map(Result::unwrap);
        if let Some(reply) = replies.find(|it| Client::of_ticket(it.ticket) == Client(2)) {
            assert!(
                matches!(reply.answer, Answer::Committed { .. }),
                "{function} on {keys}: {reply:?}"
            );
            return epoch - 7;
        }
    }
    panic!("{function} on {keys} keys got no reply")
}

#[test]
fn a_flood_of_slow_calls_neither_sheds_nor_holds_up_another_clients() {
    for (function, keys) in [("work", 1), ("work", 1999), ("relay", 1999)] {
        let epochs = epochs_beside_a_flood(function, keys);
        assert!(epochs <= 3, "{function} on {keys} keys took {epochs} epochs");
    }
}
