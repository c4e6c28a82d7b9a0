//! The smallest application in which a lost or repeated call shows.

use epochwright_engine::{
    Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored,
};

const COUNT: FieldId = FieldId::named("count");

pub(crate) struct Counter {
    version: String,
    /// Workers that differ in this are an application that is not deterministic.
    stride: u8,
    functions: [Function; 6],
}

impl Counter {
    pub(crate) fn new(version: String, stride: u8) -> Self {
        let function =
            |name: &str| Function { entity: "counter".into(), name: name.into(), internal: false };
        Self {
            version,
            stride,
            functions: ["add", "time", "add_later", "add_and_fill", "add_entry", "add_and_emit"]
                .map(function),
        }
    }
}

impl Application for Counter {
    fn version(&self) -> &str {
        &self.version
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, call: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        if self.functions[usize::from(call.function.0)].name == "time" {
            return Ok(scope.now().to_string().as_bytes().into());
        }
        if self.functions[usize::from(call.function.0)].name == "add_later" {
            scope.schedule(None, 0, Invocation { function: FunctionId(0), ..call })?;
            return Ok(b"null"[..].into());
        }
        if self.functions[usize::from(call.function.0)].name == "add_and_fill" {
            scope.write(FieldId::named("filling"), &[7; 10_000]);
        }
        if self.functions[usize::from(call.function.0)].name == "add_entry" {
            scope.put_entry(FieldId::named("map"), b"key", Some(&[7; 1_000_000]))?;
        }
        let count = match scope.read(COUNT)? {
            Some(Stored::Small(&[count])) => count + self.stride,
            _ => self.stride,
        };
        scope.write(COUNT, &[count]);
        if self.functions[usize::from(call.function.0)].name == "add_and_emit" {
            scope.emit("counts", count.to_string().as_bytes());
        }
        Ok(count.to_string().as_bytes().into())
    }
}
