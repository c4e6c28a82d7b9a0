//! A built-in entity type, in which `import` notes the rows that it may send before it sends any.
//!
//! Each entity is a *page* of text that is written once. So two runs that write the same page cannot both
//! succeed, and the notes are saved and restored together with the rows' effects.
//!
//! The text is the only entry of a map, since a large value has no mirror in the store. Earlier releases kept it in a field.

use serde::Deserialize;

use crate::actions::layer::{json, read};
use crate::actions::store::entry;
use crate::{FieldId, Json, Scope, Stop, Stored};

pub const TYPE: &str = "$imports";
/// Returns the page's text, which is empty if it was never written.
pub const READ: &str = "read";
/// Takes a `text`, and stores it unless the page has one. Returns whether the page now has this text.
pub const WRITE: &str = "write";
/// In the order of their IDs.
pub(crate) const FUNCTIONS: [&str; 2] = [READ, WRITE];

const TEXT: FieldId = FieldId::named("\0text");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Arguments {
    #[serde(default)]
    text: String,
}

pub(crate) fn check(arguments: &[u8]) -> Result<(), String> {
    serde_json::from_slice::<Arguments>(arguments).map(drop).map_err(|it| it.to_string())
}

/// `function` is an index into [`FUNCTIONS`].
pub(crate) fn run(function: usize, arguments: &[u8], scope: &mut dyn Scope) -> Result<Json, Stop> {
    let stored = match scope.read(TEXT)? {
        Some(Stored::Small(bytes) | Stored::Large { bytes, .. }) => Some(bytes.to_vec()),
        None => entry(scope, TEXT, [])?,
    };
    if FUNCTIONS[function] == READ {
        return Ok(json(&String::from_utf8_lossy(&stored.unwrap_or_default())));
    }
    let Arguments { text } = read(arguments)?;
    if let Some(stored) = stored {
        return Ok(json(&(stored == text.as_bytes())));
    }
    if !text.is_empty() {
        scope.put_entry(TEXT, &[], Some(text.as_bytes()))?;
    }
    Ok(json(&true))
}
