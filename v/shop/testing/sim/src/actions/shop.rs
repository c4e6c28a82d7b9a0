//! The run's application, with purchases that each start an action.
//!
//! Every continuation that commits leaves a note under the action's ID, on an entity that nothing deletes.

use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::actions::{self, ActionType, Continuations, Failure, Given, Policy};
use epochwright_engine::{
    Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Shape, Span, Stop, Stored,
};
use serde_json::{Value, json};

pub(super) const ACTION: &str = "charge";
pub(super) const POLICY: Policy = Policy {
    attempts: 3,
    concurrency: 6,
    timeout: Duration::from_millis(500),
    backoff: Duration::from_millis(200),
};

const FUNCTIONS: [(&str, &str); 9] = [
    ("purchase", "pay"),
    ("purchase", "toggle"),
    ("purchase", "remove"),
    ("purchase", "then"),
    ("purchase", "failed"),
    ("purchase", "undo"),
    ("notes", "add"),
    ("notes", "get"),
    ("purchase", "pay_and_abort"),
];
const IS_CLOSED: FieldId = FieldId(1);
/// The IDs that a purchase has started since it was last deleted.
const OWN: FieldId = FieldId(2);
const NOTES: FieldId = FieldId(3);

pub(super) struct Shop {
    inner: Arc<dyn Application>,
    functions: Vec<Function>,
    actions: [ActionType; 1],
}

impl Shop {
    pub(super) fn around(inner: Arc<dyn Application>) -> Arc<dyn Application> {
        let own = FUNCTIONS.map(|(entity, name)| Function {
            entity: entity.into(),
            name: name.into(),
            internal: false,
        });
        let functions = [inner.functions(), &own].concat();
        let action = ActionType {
            name: ACTION.into(),
            policy: POLICY,
            arguments_shape: Shape::PLAIN.into(),
        };
        actions::install(Arc::new(Self { inner, functions, actions: [action] }))
    }

    fn id(&self, name: &str) -> FunctionId {
        let index = FUNCTIONS.iter().position(|it| it.1 == name).expect("it is listed");
        FunctionId((self.inner.functions().len() + index) as u16)
    }

    fn note(&self, scope: &mut dyn Scope, id: &str, text: &str) -> Result<(), Stop> {
        let arguments = json!({"value": text}).to_string();
        let (function, arguments) = (self.id("add"), arguments.as_bytes());
        scope.call(Invocation { function, key: id, arguments, result_used: false }).map(drop)
    }

    /// The same for `then` and `failed`, which abort while the purchase is closed.
    fn accept(&self, scope: &mut dyn Scope, id: &str, text: &str) -> Result<(), Stop> {
        let is_own =
            !scope.read_entries(Span::of_key(OWN, &[id.as_bytes(), &[0]].concat()))?.is_empty();
        self.note(scope, id, if is_own { text } else { "stranger" })?;
        if read(scope, IS_CLOSED)?.is_empty() { Ok(()) } else { Err(Stop::abort("closed", "")) }
    }

    fn run(
        &self,
        name: &str,
        key: &str,
        value: &Value,
        scope: &mut dyn Scope,
    ) -> Result<Value, Stop> {
        let text = value.as_str().unwrap_or_default();
        match name {
            "pay" | "pay_and_abort" => {
                let [then, failed, undo] = ["then", "failed", "undo"].map(|it| Some(self.id(it)));
                let continuations =
                    Continuations { then, failed, undo: undo.filter(|_| value == true) };
                let arguments = json!({"key": key}).to_string();
                let id =
                    actions::start(self, scope, ("purchase", key), (0, &arguments), continuations)?;
                scope.put_entry(OWN, id.as_bytes(), Some(&[]))?;
                return if name == "pay" { Ok(id.into()) } else { Err(Stop::abort("no", "")) };
            }
            "toggle" => {
                let is_closed = read(scope, IS_CLOSED)?.is_empty();
                scope.write(IS_CLOSED, &b"x"[..usize::from(is_closed)]);
            }
            "remove" => scope.delete(),
            "then" => self.accept(scope, text, "paid")?,
            "failed" => {
                let Failure { id, refused, .. } =
                    serde_json::from_value(value.clone()).expect("a failure");
                self.accept(scope, &id, if refused { "refused" } else { "unknown" })?;
            }
            "undo" => self.note(scope, text, "undone")?,
            "add" => {
                let notes = read(scope, NOTES)? + text;
                scope.write(NOTES, notes.as_bytes());
            }
            _ => return Ok(read(scope, NOTES)?.into()),
        }
        Ok(Value::Null)
    }
}

fn read(scope: &mut dyn Scope, field: FieldId) -> Result<String, Stop> {
    Ok(match scope.read(field)? {
        Some(Stored::Small(bytes) | Stored::Large { bytes, .. }) => {
            String::from_utf8_lossy(bytes).into()
        }
        None => String::new(),
    })
}

impl Application for Shop {
    fn version(&self) -> &str {
        self.inner.version()
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn actions(&self) -> &[ActionType] {
        &self.actions
    }

    fn continuation_parameter(&self, _: FunctionId, _: Given) -> Result<Option<&str>, String> {
        Ok(Some("value"))
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let Some(own) =
            usize::from(invocation.function.0).checked_sub(self.inner.functions().len())
        else {
            return self.inner.invoke(invocation, scope);
        };
        let arguments: Value = serde_json::from_slice(invocation.arguments).expect("they are JSON");
        let result = self.run(FUNCTIONS[own].1, invocation.key, &arguments["value"], scope)?;
        Ok(Json::from_slice(result.to_string().as_bytes()))
    }
}
