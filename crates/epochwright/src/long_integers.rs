//! Refuses a client's integer that a `serde_json::Value` would round, as it does beyond 64 bits.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::value::RawValue;

use crate::application::Declaration;
use crate::stored::proof::takes_any_json;
use crate::stored::value::Type;

/// Every integer with fewer digits fits in 64 bits.
const DIGITS: usize = 19;

/// The arguments must fit their types.
pub(crate) fn check(function: &Declaration, json: &[u8]) -> Result<(), String> {
    if function.proof.arguments.round_trips
        || json.split(|it| !it.is_ascii_digit()).all(|digits| digits.len() < DIGITS)
    {
        return Ok(());
    }
    let given: BTreeMap<String, &RawValue> = serde_json::from_slice(json).unwrap_or_default();
    for (name, ty) in function.parameters.iter().zip((function.parameter_types)()) {
        if given.get(*name).is_some_and(|it| rounds(ty, it.get())) {
            return Err(format!(
                "`{name}`: an integer of over 64 bits would be rounded; send it as a string"
            ));
        }
    }
    Ok(())
}

/// A float may take any integer. But a place that keeps a short integer as one must not round a long one.
fn rounds(ty: Type, json: &str) -> bool {
    let (shortened, rounded) = shorten(json);
    if rounded.is_empty() {
        return false;
    }
    match ((ty.floats_in)(json), (ty.floats_in)(&shortened)) {
        (Some(floats), _) if !floats.iter().any(|it| rounded.contains(it)) => false,
        (Some(floats), Some(others)) if others.len() < floats.len() => true,
        _ => takes_any_json(ty),
    }
}

/// Puts a 1 in the place of each long integer that a float would change. Also returns those floats' bits.
fn shorten(json: &str) -> (String, BTreeSet<u64>) {
    let (mut shortened, mut rounded) = (String::new(), BTreeSet::new());
    let (mut is_text, mut is_escaped, mut start) = (false, false, 0);
    for (at, letter) in json.char_indices().chain([(json.len(), ' ')]) {
        is_text ^= letter == '"' && !is_escaped;
        is_escaped = letter == '\\' && !is_escaped;
        if is_text || !(letter.is_ascii_digit() || "+-.eE".contains(letter)) {
            let number = &json[std::mem::replace(&mut start, at + letter.len_utf8())..at];
            let float = rounded_to(number);
            rounded.extend(float.map(f64::to_bits));
            shortened.push_str(if float.is_some() { "1" } else { number });
            shortened.push(letter);
        }
    }
    (shortened, rounded)
}

fn rounded_to(number: &str) -> Option<f64> {
    let is_long = number.len() >= DIGITS
        && !number.contains(['.', 'e', 'E'])
        && number.parse::<i64>().is_err()
        && number.parse::<u64>().is_err();
    // JavaScript writes its floats below 1e21 in full.
    is_long.then(|| number.parse().ok())?.filter(|float: &f64| float.to_string() != number)
}
