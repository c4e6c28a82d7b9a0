//! A function's arguments, on their way out and on their way in.
//!
//! They are a JSON object, unless they are [packed]. JSON cannot express every value, and serde does not
//! promise that a type reads what it writes. So what its type does not [prove](Proof::passes) is read back
//! and compared, as a field is when it is [stored](crate::stored).

use std::borrow::Borrow;
use std::collections::BTreeMap;

use epochwright_api::canonical::Canonicalizer;
use epochwright_api::sets::SortedSets;
use epochwright_api::tokens::{Token, flattened_keys, ordered_keys, walk};
use epochwright_engine::Stop;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::unwind;
use crate::frame::Frame;
use crate::packed;
use crate::scratch::Scratch;
use crate::stored::proof::Proof;
use crate::stored::{digest_of_order, is_finite, unordered_digest};

pub(crate) const NOT_FINITE: &str = "JSON has no infinity and no NaN";

/// Whether `json` has a `null` in the place of one of the value's numbers.
#[inline]
pub(crate) fn loses_number(value: &(impl Serialize + ?Sized), json: &[u8]) -> bool {
    has_null(json) && !is_finite(value)
}

#[inline]
pub(crate) fn has_null(json: &[u8]) -> bool {
    json.windows(4).any(|word| word == b"null")
}

/// Fails unless a `Read` reads `json` as `value`. `is_same` is the type's own comparison, if it has one.
#[inline]
pub(crate) fn check_read_back<T: Serialize + ?Sized, Read: DeserializeOwned + Borrow<T>>(
    value: &T,
    proof: Proof,
    is_same: fn(&T, &T) -> bool,
    json: &[u8],
) -> Result<(), String> {
    let json = epochwright_engine::text(json).map_err(|error| error.to_string())?;
    let again: Read = serde_json::from_str(json).map_err(|error| error.to_string())?;
    let again = again.borrow();
    // A declaration's comparison sees every part. A `PartialEq` may overlook some.
    if is_same(value, again)
        && (proof.is_fully_declared || unordered_digest(&value) == unordered_digest(&again))
    {
        return Ok(());
    }
    Err("it would be read as another value".into())
}

/// The [canonical](epochwright_api::canonical) form is that of an object, so a value is put in one.
#[derive(Deserialize)]
struct Object<Read> {
    it: Read,
}

/// That object as a client sends it, and as a gateway passes it on.
fn sent_and_canonical(json: &[u8]) -> Option<(String, String)> {
    let mut canonical = String::new();
    let object = format!(r#"{{"it":{}}}"#, String::from_utf8_lossy(json));
    Canonicalizer::default().write(&object, &mut canonical).ok().map(|()| (object, canonical))
}

fn read_object<Read: DeserializeOwned>(text: &str) -> Option<Read> {
    serde_json::from_str(text).ok().map(|Object { it }| it)
}

/// Whether a float is read as an integer once a gateway has written `2.0` as `2`, as in an untagged enum.
#[cold]
fn loses_float_at_gateway<T: Serialize + ?Sized, Read: DeserializeOwned + Borrow<T>>(
    value: &T,
    json: &[u8],
) -> bool {
    let floats = |value: &T| {
        let mut count = 0;
        _ = walk(&value, |token| count += usize::from(matches!(token, Token::Float(..))));
        count
    };
    let got = sent_and_canonical(json).and_then(|(_, it)| read_object::<Read>(&it));
    got.is_some_and(|got| floats(got.borrow()) < floats(value))
}

/// Whether the [canonical](epochwright_api::canonical) form of `json` gives its maps another order.
#[cold]
fn is_sorted_by_gateway<T: Serialize + ?Sized, Read: DeserializeOwned + Borrow<T>>(
    value: &T,
    proof: Proof,
    is_same: fn(&T, &T) -> bool,
    json: &[u8],
) -> bool {
    let (ordered, mut flattened) = (ordered_keys(value), flattened_keys(value));
    flattened.retain(|_, keys| !keys.is_sorted());
    if !proof.has_ordered_maps && ordered.is_empty() && flattened.is_empty() {
        return false;
    }
    let Some((object, canonical)) = sent_and_canonical(json) else { return false };
    let Some(got) = read_object::<Read>(&canonical) else { return false };
    // That form also spells numbers in its own way, which leaves them equal.
    proof.has_ordered_maps
        && !is_same(value, got.borrow())
        && digest_of_order(value) != digest_of_order(got.borrow())
        || ordered != ordered_keys(got.borrow())
        || has_ordered_one(flattened, &object, &canonical, |text| {
            read_object::<Read>(text).map(|it| flattened_keys(it.borrow())).unwrap_or_default()
        })
}

type Flattened = BTreeMap<Vec<u64>, Vec<String>>;

/// A flattened map has no type to go by. It is ordered if it always takes the order of the text that it is read from.
fn has_ordered_one(
    mut maps: Flattened,
    as_sent: &str,
    as_sorted: &str,
    read: impl Fn(&str) -> Flattened,
) -> bool {
    /// A hash map passes so many tries with a chance of under 1 in 10^9.
    const TRIES: usize = 50;
    for _ in 0..TRIES {
        if maps.is_empty() {
            return false;
        }
        let (sent, sorted) = (read(as_sent), read(as_sorted));
        maps.retain(|path, keys| {
            sent.get(path) == Some(keys) && sorted.get(path).is_some_and(|it| it.is_sorted())
        });
    }
    // With a fixed hasher, so does a map whose keys collide. That ends if one of them gets another name.
    maps.iter().any(|(path, keys)| {
        (0..TRIES).all(|n| {
            let renamed = format!("{}{n}\"", &keys[0][..keys[0].len() - 1]);
            let text = as_sent.replace(&format!("{}:", keys[0]), &format!("{renamed}:"));
            let is_first = |it: &Vec<String>| it.iter().skip(1).all(|key| *key != renamed);
            keys.contains(&renamed) || read(&text).get(path).is_none_or(is_first)
        })
    })
}

/// Writes the arguments of a typed reference's call.
pub struct Arguments {
    bytes: Scratch,
    proof: Proof,
    /// Why the callee would get another value than the caller gave.
    change: Option<String>,
}

impl Arguments {
    #[inline]
    pub fn new(proof: Proof) -> Self {
        Self { bytes: Scratch::default(), proof, change: None }
    }

    /// Takes all the arguments in order. If it returns false, each must be pushed instead.
    #[inline]
    pub fn pack(&mut self, all: &impl Serialize) -> bool {
        packed::write(all, self.proof, &mut self.bytes)
    }

    /// `label` is the parameter's name, already quoted and followed by a colon. A running function aborts
    /// if the callee would not get this value.
    #[inline]
    pub fn push<T: Serialize + ?Sized, Read: DeserializeOwned + Borrow<T>>(
        &mut self,
        label: &str,
        value: &T,
        is_same: fn(&T, &T) -> bool,
    ) {
        let proof = self.proof;
        let json = self.write(label, &value);
        if (proof.has_ordered_maps || !proof.is_fully_declared)
            && Frame::if_running(|_| ()).is_none()
            && is_sorted_by_gateway::<T, Read>(value, proof, is_same, json)
        {
            self.change = Some(format!(
                "a gateway would sort the keys of the argument {label} pass a list of pairs instead"
            ));
        } else if !proof.always_passes()
            && let Err(problem) = check_read_back::<T, Read>(value, proof, is_same, json)
        {
            let problem = if is_finite(value) { &problem } else { NOT_FINITE };
            let message = format!("JSON cannot carry the argument {label} {problem}");
            if Frame::if_running(|_| ()).is_some() {
                unwind(Stop::abort("unreadable_arguments", message));
            }
            // A gateway rejects what cannot be read at all.
            if serde_json::from_slice::<Read>(json).is_ok() {
                self.change = Some(message);
            }
        } else if !proof.passes
            && proof.has_special_numbers
            // That leaves out a `serde_json::Value`, which takes either for the same number.
            && proof.is_fully_declared
            && Frame::if_running(|_| ()).is_none()
            && loses_float_at_gateway::<T, Read>(value, json)
        {
            self.change = Some(format!(
                "a whole float would arrive as an integer in the argument {label} give its enum tags"
            ));
        }
    }

    #[inline]
    pub fn push_text(&mut self, label: &str, text: &str) {
        self.write(label, &text);
    }

    /// Returns the value's JSON.
    #[inline]
    fn write(&mut self, label: &str, value: &impl Serialize) -> &[u8] {
        let separator = if self.bytes.is_empty() { b'{' } else { b',' };
        self.bytes.push(separator);
        self.bytes.extend_from_slice(label.as_bytes());
        let start = self.bytes.len();
        if let Err(error) = serde_json::to_writer(&mut *self.bytes, &SortedSets(value)) {
            panic!("the argument {label} cannot be written as JSON: {error}");
        }
        &self.bytes[start..]
    }

    #[inline]
    pub fn finish(&mut self) -> Result<&[u8], String> {
        if self.bytes.is_empty() {
            return Ok(b"{}");
        }
        if !packed::is_packed(&self.bytes) {
            self.bytes.push(b'}');
        }
        self.change.take().map_or(Ok(&self.bytes), Err)
    }
}

/// Reads the object, or says which argument is wrong and how.
#[inline]
pub fn parse<'json, A: Deserialize<'json>>(json: &'json [u8]) -> Result<A, String> {
    // Checking the whole text once is quicker than checking each string in it.
    let json = epochwright_engine::text(json).map_err(|error| error.to_string())?;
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
