//! What an application says about its functions, for people and for code generators.

use serde::Deserialize;
use serde_json::{Map, Value};

/// The engine itself never reads this.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Description {
    /// Indexed by function ID. Nothing is known about a function that is left out.
    pub functions: Vec<Signature>,
    /// The schemas of named types. Others refer to one as `#/components/schemas/NAME`.
    pub schemas: Map<String, Value>,
}

/// One function's documentation, and the JSON Schemas of what goes in and what comes out.
#[derive(Clone, Debug, Deserialize)]
pub struct Signature {
    pub doc: String,
    pub arguments: Value,
    pub result: Value,
    /// Its author says that it changes nothing, so clients send it as a read.
    pub read_only: bool,
}
