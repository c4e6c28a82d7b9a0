//! A function's arguments as a JSON object, on their way out and on their way in.

use serde::{Deserialize, Serialize};

use crate::SCRATCH_BYTES;

/// Writes the object for a typed reference's call.
pub struct Arguments(Vec<u8>);

impl Default for Arguments {
    #[inline]
    fn default() -> Self {
        Self(Vec::with_capacity(SCRATCH_BYTES))
    }
}

impl Arguments {
    /// `label` is the parameter's name, already quoted and followed by a colon.
    #[inline]
    pub fn push(&mut self, label: &str, value: &impl Serialize) {
        self.0.push(if self.0.is_empty() { b'{' } else { b',' });
        self.0.extend_from_slice(label.as_bytes());
        if let Err(error) = serde_json::to_writer(&mut self.0, value) {
            panic!("the argument {label} cannot be written as JSON: {error}");
        }
    }

    #[inline]
    pub fn finish(&mut self) -> &[u8] {
        if self.0.is_empty() {
            return b"{}";
        }
        self.0.push(b'}');
        &self.0
    }
}

/// Reads the object, or says which argument is wrong and how.
#[inline]
pub fn parse<'json, A: Deserialize<'json>>(json: &'json [u8]) -> Result<A, String> {
    // Checking the whole text once is quicker than checking each string in it.
    let json = str::from_utf8(json).map_err(|error| error.to_string())?;
    serde_json::from_str(json).map_err(|error| explain::<A>(json, &error))
}

/// Keeping track of the path costs allocations, so only a failed parse is made again with it.
#[cold]
fn explain<'json, A: Deserialize<'json>>(json: &'json str, error: &serde_json::Error) -> String {
    // A line and a column would refer to the canonical text, which the client never saw.
    let place = format!(" at line {} column {}", error.line(), error.column());
    let text = error.to_string();
    let problem = text.strip_suffix(&place).unwrap_or(&text);
    match serde_path_to_error::deserialize::<_, A>(&mut serde_json::Deserializer::from_str(json)) {
        Err(traced) if traced.path().iter().len() > 0 => format!("`{}`: {problem}", traced.path()),
        _ => problem.replacen("missing field", "missing argument", 1),
    }
}
