//! The client's side of the benchmark. It reaches the cluster only through the public API.

mod check;
mod population;
mod report;
mod run;
mod terminal;

pub use check::{Audit, check};
use epochwright::client::Call;
pub use population::{Population, populate};
pub use report::{Figures, Report};
pub use run::{Load, Wave, run};
use serde_json::value::{RawValue, to_raw_value};
pub use terminal::{Mix, Terminal};

/// One call, before it has an ID.
pub struct Request {
    pub entity: &'static str,
    pub key: String,
    pub function: &'static str,
    pub arguments: Box<RawValue>,
}

impl Request {
    fn new(
        entity: &'static str,
        key: impl ToString,
        function: &'static str,
        arguments: impl serde::Serialize,
    ) -> Self {
        let arguments = to_raw_value(&arguments).expect("the arguments are plain data");
        Self { entity, key: key.to_string(), function, arguments }
    }

    fn call(&self) -> Call {
        Call::new(self.entity, &self.key, self.function, &self.arguments).expect("it is JSON")
    }
}
