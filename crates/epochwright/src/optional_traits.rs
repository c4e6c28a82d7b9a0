//! What the checks of stored values use if a type has it. They are chosen as [`Probe`] describes.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::layout::{Parts, decode, decode_whole};
use crate::schema::Probe;

pub trait WithEq<T: ?Sized> {
    fn is_equal(&self, a: &T, b: &T) -> bool;
}

impl<T: PartialEq + ?Sized> WithEq<T> for Probe<T> {
    #[inline]
    fn is_equal(&self, a: &T, b: &T) -> bool {
        a == b
    }
}

pub trait WithoutEq<T: ?Sized> {
    fn is_equal(&self, _: &T, _: &T) -> bool {
        true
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

/// For the old type of a conversion.
pub trait WithSerialize<T> {
    fn decode(&self, bytes: &[u8], unknown: Parts) -> Result<T, String>;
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
}

impl<T: DeserializeOwned> WithoutSerialize<T> for &Probe<T> {}
