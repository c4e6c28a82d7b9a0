//! The checks of a call that are the same for every application.

use crate::canonical::Canonicalizer;
use crate::limits;

/// Why a call is rejected, with the message.
#[derive(Debug)]
pub enum BadCall {
    Malformed(String),
    TooLarge(String),
}

impl BadCall {
    pub fn too_large(what: &str, limit: usize, unit: &str) -> Self {
        Self::TooLarge(format!("{what} may have at most {limit} {unit}"))
    }

    pub fn into_code_and_message(self) -> (&'static str, String) {
        match self {
            Self::Malformed(message) => ("bad_request", message),
            Self::TooLarge(message) => ("too_large", message),
        }
    }
}

/// The arguments that a function gets when a client sends `text` for `key`.
pub fn canonical_arguments(key: &str, text: &str) -> Result<String, BadCall> {
    check_key(key)?;
    let mut canonical = String::new();
    let written = Canonicalizer::default().write(text, &mut canonical);
    written.map_err(|invalid| BadCall::Malformed(invalid.message()))?;
    check_size(canonical.as_bytes())?;
    Ok(canonical)
}

#[inline]
pub fn check_key(key: &str) -> Result<(), BadCall> {
    if key.is_empty() {
        return Err(BadCall::Malformed("a key must not be empty".into()));
    } else if key.len() > limits::KEY_BYTES {
        return Err(BadCall::too_large("a key", limits::KEY_BYTES, "bytes"));
    }
    Ok(())
}

#[inline]
pub fn check_size(canonical: &[u8]) -> Result<(), BadCall> {
    if canonical.len() > limits::CALL_BYTES {
        let what = "the arguments, with their numbers written out,";
        return Err(BadCall::too_large(what, limits::CALL_BYTES, "bytes"));
    }
    Ok(())
}
