//! What one invocation costs outside the engine: `cargo bench --bench invoke`.

use std::any::Any;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use epochwright_engine::{
    Application, Caller, Entries, FieldId, FunctionId, Invocation, Json, Scope, Span, Stop, Stored,
};

#[global_allocator]
static ALLOCATOR: epochwright::glue::Allocator = epochwright::glue::Allocator;

/// One entity. Its calls are answered at once, and its writes are dropped after the set-up.
#[derive(Default)]
struct Fixture {
    fields: Vec<(FieldId, Vec<u8>)>,
    decoded: Option<Arc<dyn Any + Send + Sync>>,
    frozen: bool,
}

impl Scope for Fixture {
    fn emit(&mut self, _: &str, _: &[u8]) {}

    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        Ok(self.fields.iter().rfind(|(id, _)| *id == field).map(|(_, bytes)| match bytes.len() {
            ..1024 => Stored::Small(bytes),
            _ => Stored::Large { bytes, decoded: self.decoded.clone() },
        }))
    }

    fn remember(&mut self, _: FieldId, decoded: Arc<dyn Any + Send + Sync>) {
        self.decoded = Some(decoded);
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        if !self.frozen {
            self.fields.push((field, value.into()));
        }
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        unreachable!("only an index asks")
    }

    fn delete(&mut self) {
        unreachable!()
    }

    fn read_entries(&mut self, _: Span<'_>) -> Result<Entries, Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn count_entries(&mut self, _: FieldId) -> Result<usize, Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn put_entry(&mut self, _: FieldId, _: &[u8], _: Option<&[u8]>) -> Result<(), Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn schedule(&mut self, _: Option<&str>, _: u64, _: Invocation<'_>) -> Result<(), Stop> {
        unreachable!("these functions set no timer")
    }

    fn clear_entries(&mut self, _: FieldId) -> Result<(), Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        Ok(Json::from_slice(match (invocation.result_used, invocation.arguments) {
            (false, _) => b"",
            (true, b"{}") => br#"{"owner":null,"ticket":null}"#,
            (true, _) => br#"{"ticket":"seat:show-1-123456#1","price":4500}"#,
        }))
    }

    fn revision(&self) -> u32 {
        0
    }

    fn now(&mut self) -> u64 {
        0
    }

    fn caller(&mut self) -> Caller<'_> {
        Caller::Token
    }

    fn random(&mut self) -> u64 {
        0
    }
}

/// The fastest of many short rounds, which is the least disturbed by other load on the machine.
fn nanoseconds(mut run: impl FnMut()) -> u128 {
    let round = |_| {
        let start = Instant::now();
        (0..10_000).for_each(|_| run());
        start.elapsed().as_nanos() / 10_000
    };
    (0..100).map(round).min().unwrap_or_default()
}

fn main() {
    let application = larkspur::application();
    let application: &dyn Application = &application;
    let profile = format!(r#"{{"profile":"{}"}}"#, "x".repeat(30_000));
    let seats: Vec<_> = (0..28_000).map(|seat| format!("show-1-{seat}")).collect();
    let seats = format!(r#"{{"seats":{seats:?}}}"#);
    let (amount, fan) = (r#"{"amount":4500}"#, r#"{"fan":"fan-1234567"}"#);
    let cases: [(_, &[(&str, &str)], _); 5] = [
        ("wallet", &[("set_profile", &profile), ("deposit", amount)], ("debit", amount)),
        ("promoter", &[("credit", amount)], ("credit", amount)),
        ("ticket", &[], ("issue", r#"{"fan":"fan-1234567","price":4500}"#)),
        ("seat", &[("list", r#"{"price":4500,"promoter":"p"}"#)], ("purchase", fan)),
        ("section", &[("open", &seats)], ("best_available", fan)),
    ];
    for (entity, set_up, (name, arguments)) in cases {
        let invocation = |name: &str, arguments| {
            let functions = application.functions();
            let id = functions.iter().position(|f| f.entity == entity && f.name == name).unwrap();
            let (function, result_used) = (FunctionId(id as u16), !functions[id].internal);
            Invocation { function, key: "show-1-123456", arguments, result_used }
        };
        let mut fixture = Fixture::default();
        for (name, arguments) in set_up {
            application.invoke(invocation(name, arguments.as_bytes()), &mut fixture).unwrap();
        }
        fixture.frozen = true;
        let timed = invocation(name, arguments.as_bytes());
        let invoke = nanoseconds(|| {
            black_box(application.invoke(black_box(timed), &mut fixture).unwrap());
        });
        let check = nanoseconds(|| {
            application.check_arguments(timed.function, black_box(timed.arguments)).unwrap();
        });
        println!("{entity}.{name}: invoke {invoke} ns, check_arguments {check} ns");
    }
}
