//! What an application says about its functions and fields, for people and for code generators.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Map, Value};

/// The engine itself never reads this.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Description {
    /// Indexed by function ID. Nothing is known about a function that is left out.
    pub functions: Vec<Signature>,
    /// The schemas of named types. Others refer to one as `#/components/schemas/NAME`.
    pub schemas: Map<String, Value>,
    /// Each entity type's fields, by name.
    pub fields: BTreeMap<String, BTreeMap<String, FieldType>>,
}

/// What a field's declared type says of its JSON in an export, apart from null.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum FieldType {
    Boolean,
    /// It fits in an `i64`, unless the language's integers have no limit.
    Integer,
    /// It fits in a `u64`.
    Unsigned,
    Float,
    Text,
    /// A collection, a record, or one of several types.
    Json,
    /// The type has its own encoding.
    Unknown,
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
