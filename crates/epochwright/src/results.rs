//! A function's result, on its way out and on its way in.

use epochwright_engine::{Json, ONLY_FOR_CLIENTS};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::arguments::{NOT_FINITE, check_read_back, loses_number};
use crate::frame::Frame;
use crate::scratch::Scratch;
use crate::stored::proof::CallProof;
use crate::stored::unordered_digest;
use crate::{Error, Result, packed};

/// It is JSON unless the caller is known to be a function.
#[inline]
pub(crate) fn write<T: Serialize + DeserializeOwned + 'static>(
    result: &T,
    proofs @ &CallProof { result: proof, .. }: &CallProof,
    is_same: fn(&T, &T) -> bool,
    is_for_function: bool,
) -> Result<Json> {
    let mut out = Scratch::default();
    if is_for_function && packed::write(result, proof, &mut out) {
        return Ok(out.into_json());
    }
    if let Err(error) = serde_json::to_writer(&mut *out, result) {
        panic!("the result cannot be written as JSON: {error}");
    }
    if !proof.always_passes() && loses_number(result, &out) {
        let message = format!("the result cannot be written: {NOT_FINITE}");
        return Err(Error::new("unreadable_result", message));
    }
    if !proof.passes && check_read_back::<T, T>(result, proof, is_same, &out).is_err() {
        check_for_clients(result, proofs, &out).map_err(|problem| {
            Error::new("unreadable_result", format!("JSON cannot carry the result: {problem}"))
        })?;
        out.push(ONLY_FOR_CLIENTS);
    }
    Ok(out.into_json())
}

/// A type may leave members out for a client, or add some. But its JSON must not be that of another value,
/// nor one that the type's own conversion refuses.
#[cold]
fn check_for_clients<T: Serialize + DeserializeOwned + 'static>(
    result: &T,
    CallProof { result: proof, results_show_alike, .. }: &CallProof,
    json: &[u8],
) -> Result<(), String> {
    match serde_json::from_slice::<T>(json) {
        _ if Frame::replays_earlier_release() => Ok(()),
        Ok(read) if is_json_of_another(result, &read, results_show_alike(result, &read), json) => {
            Err("it would be read as another value".into())
        }
        Err(error)
            if proof.has_conversions
                && error.is_data()
                && !error.to_string().starts_with("missing field") =>
        {
            Err(error.to_string())
        }
        _ => Ok(()),
    }
}

/// `read` came from the JSON of `value`, and differs from it. Returns whether it has just that JSON, and
/// differs by more than what the type hides on purpose.
pub(crate) fn is_json_of_another<T: Serialize>(
    value: &T,
    read: &T,
    shows_alike: bool,
    json: &[u8],
) -> bool {
    (!shows_alike || unordered_digest(read) != unordered_digest(value))
        && serde_json::to_vec(read).is_ok_and(|again| again == json)
}

#[inline]
pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    if packed::is_packed(bytes) {
        return packed::read(bytes);
    }
    let result = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
    match bytes.last() {
        Some(&ONLY_FOR_CLIENTS) => Err("it would be read as another value".into()),
        _ => Ok(result),
    }
}
