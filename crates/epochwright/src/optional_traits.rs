//! What the checks of stored values use if a type has it. They are chosen as [`Probe`] describes.

use std::fmt::Debug;

use crate::schema::Probe;

pub trait WithEq<T> {
    fn is_equal(&self, a: &T, b: &T) -> bool;
}

impl<T: PartialEq> WithEq<T> for Probe<T> {
    #[inline]
    fn is_equal(&self, a: &T, b: &T) -> bool {
        a == b
    }
}

pub trait WithoutEq<T> {
    fn is_equal(&self, _: &T, _: &T) -> bool {
        true
    }
}

impl<T> WithoutEq<T> for &Probe<T> {}

pub trait WithDebug<T> {
    fn printed(&self, value: &T) -> String;
}

impl<T: Debug> WithDebug<T> for Probe<T> {
    fn printed(&self, value: &T) -> String {
        format!("{value:?}")
    }
}

pub trait WithoutDebug<T> {
    fn printed(&self, _: &T) -> String {
        String::new()
    }
}

impl<T> WithoutDebug<T> for &Probe<T> {}
