//! The binary form in which arguments and results pass from one function to another.
//!
//! It is a marker that no JSON begins with, and then the values by position, as postcard writes them. Both
//! ends are the same build, and nothing stores it, so it has no names and may change at any time.
//!
//! A value is packed only if its type [proves](Proof::passes) that JSON would carry it unchanged too. All
//! others go as JSON, and are read back. So a function gets and gives the same values whoever calls it.

use epochwright_engine::limits::VALUE_BYTES;
use serde::{Deserialize, Serialize};

use crate::stored::has_only_ordinary_numbers;
use crate::stored::proof::Proof;

const MARKER: u8 = 0;

/// Writes the value to an empty buffer, or leaves that empty and returns false if it must go as JSON.
#[inline]
pub(crate) fn write(value: &impl Serialize, proof: Proof, out: &mut Vec<u8>) -> bool {
    if !proof.passes || proof.has_special_numbers && !has_only_ordinary_numbers(value) {
        return false;
    }
    out.push(MARKER);
    // JSON may be the shorter of the two, as for a float that is zero.
    if epochwright_engine::try_append(out, value).is_err() || out.len() > VALUE_BYTES {
        out.clear();
    }
    !out.is_empty()
}

#[inline]
pub(crate) fn is_packed(bytes: &[u8]) -> bool {
    bytes.first() == Some(&MARKER)
}

/// For bytes that are [packed](is_packed).
#[inline]
pub(crate) fn read<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, String> {
    postcard::from_bytes(&bytes[1..]).map_err(|error| error.to_string())
}
