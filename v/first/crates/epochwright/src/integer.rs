//! An argument whose range the function checks itself.

use std::fmt;
use std::ops::RangeBounds;

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A whole number, even one far too large for any machine type.
///
/// The gateway rejects a call whose `i64` argument does not fit in 64 bits as a bad request. Take
/// an `Integer` where every number out of range should get the application's own abort instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Integer(Option<i64>);

impl Integer {
    /// Its value, if that is inside `range`.
    pub fn within(self, range: impl RangeBounds<i64>) -> Option<i64> {
        self.0.filter(|value| range.contains(value))
    }
}

impl From<i64> for Integer {
    fn from(value: i64) -> Self {
        Self(Some(value))
    }
}

impl Serialize for Integer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Some(value) => serializer.serialize_i64(value),
            None => serializer.serialize_u64(u64::MAX),
        }
    }
}

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_i64(AnySize)
    }
}

struct AnySize;

impl Visitor<'_> for AnySize {
    type Value = Integer;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a whole number")
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<Integer, E> {
        Ok(value.into())
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<Integer, E> {
        Ok(Integer(value.try_into().ok()))
    }

    /// JSON parsers turn a whole number beyond 64 bits into a float.
    fn visit_f64<E: Error>(self, value: f64) -> Result<Integer, E> {
        if value.abs() < i64::MAX as f64 {
            return Err(E::invalid_type(Unexpected::Float(value), &self));
        }
        Ok(Integer(None))
    }
}
