//! The run's application, with tours that each start one job over a map of orders.

use std::sync::Arc;

use epochwright_engine::actions::{self, Given};
use epochwright_engine::jobs::{self, NewJob, Source};
use epochwright_engine::{
    Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored,
};
use serde_json::{Value, json};

const FUNCTIONS: [(&str, &str); 9] = [
    ("tour", "call_off"),
    ("tour", "stop"),
    ("tour", "unlock"),
    ("tour", "remove"),
    ("tour", "then"),
    ("tour", "drop_entry"),
    ("booking", "refund"),
    ("diary", "add"),
    ("diary", "get"),
];
const ORDERS: FieldId = FieldId(1);
const IS_LOCKED: FieldId = FieldId(2);
const NOTES: FieldId = FieldId(3);

/// Whether the refund of the order with this number aborts.
pub(super) fn is_disputed(order: u64) -> bool {
    order % 7 == 3
}

pub(super) struct Tours {
    inner: Arc<dyn Application>,
    functions: Vec<Function>,
}

/// A key of two texts, as a sorted map encodes it.
fn map_key(group: &str, order: &str) -> Vec<u8> {
    format!("\x02{group}\0\x02{order}\0").into_bytes()
}

impl Tours {
    pub(super) fn around(inner: Arc<dyn Application>) -> Arc<dyn Application> {
        let own = FUNCTIONS.map(|(entity, name)| Function {
            entity: entity.into(),
            name: name.into(),
            internal: false,
        });
        let functions = [inner.functions(), &own].concat();
        actions::install(Arc::new(Self { inner, functions }))
    }

    fn id(&self, name: &str) -> FunctionId {
        let index = FUNCTIONS.iter().position(|it| it.1 == name).expect("it is listed");
        FunctionId((self.inner.functions().len() + index) as u16)
    }

    fn tell(&self, scope: &mut dyn Scope, name: &str, key: &str, value: Value) -> Result<(), Stop> {
        let arguments = json!({"value": value}).to_string();
        let (function, arguments) = (self.id(name), arguments.as_bytes());
        scope.call(Invocation { function, key, arguments, result_used: false }).map(drop)
    }

    /// Each tour has a diary, which nothing deletes, of what has committed.
    fn run(&self, name: &str, key: &str, args: &Value, scope: &mut dyn Scope) -> Result<(), Stop> {
        match name {
            "call_off" => {
                for number in 0..args["orders"].as_u64().unwrap_or_default() {
                    // Some are listed twice.
                    for group in &["a", "b"][..if number % 5 == 0 { 2 } else { 1 }] {
                        let entry = map_key(group, &format!("{key}/{number}"));
                        scope.put_entry(ORDERS, &entry, Some(b""))?;
                    }
                }
                scope.write(IS_LOCKED, &b"x"[..usize::from(args["is_locked"] == true)]);
                let job = NewJob {
                    source: Source::Map { field: ORDERS, low: Vec::new(), high: None },
                    function: self.id("refund"),
                    arguments: "{}",
                    then: Some(self.id("then")),
                    name: Some("refunds"),
                    per_second: None,
                };
                let id = jobs::start(self, scope, ("tour", key), job)?;
                self.tell(scope, "add", key, id.into())?;
                abort_if(args["aborts"] == true)
            }
            "refund" => {
                let (tour, number) = key.split_once('/').expect("a tour and a number");
                let number: u64 = number.parse().expect("a number");
                self.tell(scope, "drop_entry", tour, key.into())?;
                self.tell(scope, "add", tour, number.into())?;
                abort_if(is_disputed(number))
            }
            "drop_entry" => {
                let order = args["value"].as_str().unwrap_or_default();
                scope.put_entry(ORDERS, &map_key("a", order), None)
            }
            "stop" => {
                jobs::cancel(self, scope, "refunds")?;
                self.tell(scope, "add", key, "stop".into())
            }
            "then" => {
                self.tell(scope, "add", key, args["value"].clone())?;
                abort_if(!read(scope, IS_LOCKED)?.is_empty())
            }
            "remove" => {
                scope.delete();
                self.tell(scope, "add", key, "remove".into())
            }
            "unlock" => {
                scope.write(IS_LOCKED, b"");
                Ok(())
            }
            _ => read(scope, NOTES)
                .map(|notes| scope.write(NOTES, format!("{notes},{}", args["value"]).as_bytes())),
        }
    }
}

fn abort_if(aborts: bool) -> Result<(), Stop> {
    if aborts { Err(Stop::abort("no", "")) } else { Ok(()) }
}

fn read(scope: &mut dyn Scope, field: FieldId) -> Result<String, Stop> {
    let text =
        |(Stored::Small(bytes) | Stored::Large { bytes, .. })| String::from_utf8_lossy(bytes);
    Ok(scope.read(field)?.map(text).unwrap_or_default().into())
}

impl Application for Tours {
    fn version(&self) -> &str {
        self.inner.version()
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn continuation_parameter(&self, _: FunctionId, _: Given) -> Result<Option<&str>, String> {
        Ok(Some("value"))
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let own = usize::from(invocation.function.0).checked_sub(self.inner.functions().len());
        let Some(own) = own else { return self.inner.invoke(invocation, scope) };
        if FUNCTIONS[own].1 == "get" {
            let notes = read(scope, NOTES)?;
            return Ok(format!("[{}]", notes.trim_start_matches(',')).into_bytes().into());
        }
        let arguments = serde_json::from_slice(invocation.arguments).expect("they are JSON");
        self.run(FUNCTIONS[own].1, invocation.key, &arguments, scope)?;
        Ok(Json::from_slice(b"null"))
    }
}
