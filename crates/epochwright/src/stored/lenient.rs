//! JSON for a value that JSON cannot express as it is.

use std::collections::BTreeSet;

use serde::Serialize;

use epochwright_api::tokens::{Compound, Token, walk, walk_as_json};

/// A map's key that is not text, such as a tuple, becomes its own JSON text. So does an infinity or a
/// NaN, as JavaScript spells it. All else looks as it does in a result, unless the value refuses to be
/// written as text. Then it looks as it is stored.
pub(crate) fn lenient_json(value: &impl Serialize) -> Result<String, String> {
    from_tokens(|take| walk_as_json(value, take)).or_else(|_| from_tokens(|take| walk(value, take)))
}

fn from_tokens(
    walk: impl FnOnce(&mut dyn FnMut(Token)) -> Result<(), String>,
) -> Result<String, String> {
    // The JSON of finished values, and for each open compound where its parts begin among them.
    let (mut parts, mut open) = (Vec::new(), Vec::new());
    walk(&mut |token| {
        let part = match token {
            Token::Wrapper(_) | Token::Skipped(_) => return,
            Token::Begin(compound) => return open.push((compound, parts.len())),
            Token::End => {
                let (compound, first) = open.pop().expect("what ends has begun");
                join(compound, &parts.split_off(first))
            }
            Token::None | Token::Unit => json(&()),
            Token::Bool(flag) => json(&flag),
            Token::Signed(number, _) => json(&number),
            Token::Unsigned(number, _) => json(&number),
            Token::Float(bits, width) => match f64::from_bits(bits) {
                number if !number.is_finite() => {
                    json(&number.to_string().replace("inf", "Infinity"))
                }
                number if width == 32 => json(&(number as f32)),
                number => json(&number),
            },
            Token::Text(text) | Token::Member(text) => json(&text),
            Token::Bytes(bytes) => json(&bytes),
        };
        parts.push(part);
    })?;
    Ok(parts.concat())
}

fn join(compound: Compound, parts: &[String]) -> String {
    match compound {
        Compound::List | Compound::Tuple => format!("[{}]", parts.join(",")),
        Compound::Variant(name) if parts.is_empty() => json(&name),
        Compound::Variant(name) => format!("{{{}:{}}}", json(&name), parts.concat()),
        Compound::Map | Compound::Struct(_) => {
            let keys = || parts.iter().step_by(2);
            let name = |key: &String| if key.starts_with('"') { key.clone() } else { json(key) };
            let mut names = Vec::from_iter(keys().map(name));
            // Such as `None` and `Some("null")`.
            if BTreeSet::from_iter(&names).len() < names.len() {
                names = keys().map(json).collect();
            }
            let members = names.iter().zip(parts.iter().skip(1).step_by(2));
            let members = Vec::from_iter(members.map(|(name, value)| format!("{name}:{value}")));
            format!("{{{}}}", members.join(","))
        }
    }
}

fn json(scalar: &impl Serialize) -> String {
    serde_json::to_string(scalar).expect("JSON has every scalar")
}
