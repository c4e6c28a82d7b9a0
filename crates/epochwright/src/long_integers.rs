//! Refuses a client's integer that a `serde_json::Value` would round, as it does beyond 64 bits.

use std::cell::LazyCell;
use std::collections::BTreeMap;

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
        if takes_any_json(ty) && given.get(*name).is_some_and(|it| rounds(ty, it.get())) {
            return Err(format!(
                "`{name}`: an integer of over 64 bits would be rounded; send it as a string"
            ));
        }
    }
    Ok(())
}

fn rounds(ty: Type, json: &str) -> bool {
    let floats = LazyCell::new(|| (ty.floats_in)(json));
    let (mut is_text, mut is_escaped) = (false, false);
    let is_outside_numbers = |letter: char| {
        is_text ^= letter == '"' && !is_escaped;
        is_escaped = letter == '\\' && !is_escaped;
        is_text || !(letter.is_ascii_digit() || "+-.eE".contains(letter))
    };
    json.split(is_outside_numbers).any(|number| {
        number.len() >= DIGITS
            && !number.contains(['.', 'e', 'E'])
            && number.parse::<i64>().is_err()
            && number.parse::<u64>().is_err()
            && number.parse::<f64>().is_ok_and(|float| {
                // JavaScript writes its floats below 1e21 in full.
                float.to_string() != number
                    && floats.as_ref().is_none_or(|all| all.contains(&float.to_bits()))
            })
    })
}
