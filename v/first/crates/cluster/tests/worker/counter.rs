//! The smallest application in which a lost or repeated call shows.

use epochwright_engine::{
    Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored,
};

const COUNT: FieldId = FieldId::named("count");

pub(crate) struct Counter {
    version: String,
    /// Workers that differ in this are an application that is not deterministic.
    stride: u8,
    functions: [Function; 1],
}

impl Counter {
    pub(crate) fn new(version: String, stride: u8) -> Self {
        let add = Function { entity: "counter".into(), name: "add".into(), internal: false };
        Self { version, stride, functions: [add] }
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

    fn invoke(&self, _: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let count = match scope.read(COUNT)? {
            Some(Stored::Small(&[count])) => count + self.stride,
            _ => self.stride,
        };
        scope.write(COUNT, &[count]);
        Ok(count.to_string().as_bytes().into())
    }
}
