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

/// Compares two `Debug` texts, with their parts in any order. A type may store a `HashMap` sorted, but it
/// prints one in an order that would differ in a replay.
pub fn is_same_text(a: &str, b: &str) -> bool {
    fn parts(text: &str) -> Vec<&str> {
        let mut parts = Vec::from_iter(text.split([',', '{', '}']).map(str::trim));
        parts.sort_unstable();
        parts
    }
    a == b || parts(a) == parts(b)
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
