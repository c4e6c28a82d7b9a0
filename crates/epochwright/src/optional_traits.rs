//! What the checks of stored values use if a type has it. They are chosen as [`Probe`] describes.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::layout::{Parts, decode, decode_whole};
use crate::schema::Probe;
use crate::stored::outline::defined;

pub trait WithEq<T: ?Sized> {
    fn is_equal(&self, a: &T, b: &T) -> bool;
}

impl<T: PartialEq + ?Sized> WithEq<T> for Probe<T> {
    #[inline]
    fn is_equal(&self, a: &T, b: &T) -> bool {
        a == b
    }
}

/// Like a NaN, such a value is not even equal to itself, so its `Debug` text decides.
pub trait WithoutEq<T: ?Sized> {
    fn is_equal(&self, _: &T, _: &T) -> bool {
        false
    }
}

impl<T: ?Sized> WithoutEq<T> for &Probe<T> {}

pub trait WithDebug<T: ?Sized> {
    fn printed(&self, value: &T) -> String;
}

impl<T: Debug + ?Sized> WithDebug<T> for Probe<T> {
    fn printed(&self, value: &T) -> String {
        format!("{value:?}")
    }
}

pub trait WithoutDebug<T: ?Sized> {
    fn printed(&self, _: &T) -> String {
        String::new()
    }
}

impl<T: ?Sized> WithoutDebug<T> for &Probe<T> {}

/// Compares the `Debug` text of a value with that of what it is read back as. It ignores two things that
/// could differ in a replay: the order of the parts, since a type may store a `HashMap` sorted, and the
/// content of a lazy cell, which an earlier call may have filled in a shared value.
pub fn is_same_text(written: &str, read: &str) -> bool {
    const EMPTY_CELL: &str = "(<uninit>)";
    fn parts(text: &str) -> Vec<&str> {
        let mut parts = Vec::from_iter(text.split([',', '{', '}']).map(str::trim));
        parts.sort_unstable();
        parts
    }
    if written == read {
        return true;
    }
    if !read.contains(EMPTY_CELL) {
        return parts(written) == parts(read);
    }
    let mut written = parts(written).into_iter();
    parts(read).into_iter().all(|part| part.contains(EMPTY_CELL) || written.any(|it| it == part))
}

/// For the old type of a conversion.
pub trait WithSerialize<T> {
    fn decode(&self, bytes: &[u8], unknown: Parts) -> Result<T, String>;

    fn unobserved(&self, outline: Value) -> Value {
        outline
    }
}

impl<T: Serialize + DeserializeOwned> WithSerialize<T> for Probe<T> {
    fn decode(&self, bytes: &[u8], unknown: Parts) -> Result<T, String> {
        decode_whole(bytes, unknown)
    }
}

pub trait WithoutSerialize<T: DeserializeOwned> {
    fn decode(&self, bytes: &[u8], unknown: Parts) -> Result<T, String> {
        decode(bytes, unknown)
    }

    /// Only a type that writes values can be observed.
    fn unobserved(&self, outline: Value) -> Value {
        defined::<T>(outline, true)
    }
}

impl<T: DeserializeOwned> WithoutSerialize<T> for &Probe<T> {}
