//! JSON Schemas of a function's arguments and result.

use epochwright_engine::Signature;
use serde_json::{Map, Value, json};

/// Each parameter comes with its schema, and whether it may be left out.
pub fn signature(doc: &[&str], parameters: &[(&str, Value, bool)], result: Value) -> Signature {
    let doc: Vec<_> = doc.iter().map(|line| line.strip_prefix(' ').unwrap_or(line)).collect();
    let properties: Map<_, _> =
        parameters.iter().map(|(name, schema, _)| (name.to_string(), schema.clone())).collect();
    let required: Vec<_> =
        parameters.iter().filter(|(.., optional)| !optional).map(|(name, ..)| name).collect();
    let arguments = json!({
        "type": "object",
        "properties": properties,
        "required": required,
        "additionalProperties": false,
    });
    Signature { doc: doc.join("\n"), arguments, result, read_only: false }
}
