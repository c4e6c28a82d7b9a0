//! An argument whose range the function checks itself.

use std::borrow::Cow;
use std::fmt;
use std::ops::RangeBounds;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::{Error, MapAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Asked for a newtype of this name, `serde_json` gives a value's text, in a map with this one key. That
/// is how its `RawValue` works, and the only way to get a number that is too large for a float.
const JSON_TEXT: &str = "$serde_json::private::RawValue";

/// A whole number, even one far too large for any machine type.
///
/// The gateway rejects a call whose `i64` argument does not fit in 64 bits as a bad request. Take
/// an `Integer` where every number out of range should get the application's own abort instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Integer(Option<i64>);

impl Integer {
    /// What one that fits no `i64` is written as. Only a format that describes itself can read that.
    pub(crate) const HUGE: u64 = u64::MAX;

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
            None => serializer.serialize_u64(Self::HUGE),
        }
    }
}

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_newtype_struct(JSON_TEXT, AnySize),
            false => deserializer.deserialize_i64(AnySize),
        }
    }
}

impl JsonSchema for Integer {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Integer".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({"type": "integer"})
    }
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct AnySize;

impl<'de> Visitor<'de> for AnySize {
    type Value = Integer;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a whole number")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inner: D) -> Result<Integer, D::Error> {
        inner.deserialize_i64(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Integer, A::Error> {
        let entry = map.next_entry::<Text<'_>, Text<'_>>()?;
        let Some((_, Text(json))) = entry.filter(|(key, _)| key.0 == JSON_TEXT) else {
            return Err(Error::invalid_type(Unexpected::Map, &self));
        };
        if let Ok(value) = json.parse::<i64>() {
            return Ok(value.into());
        } else if json.parse().is_ok_and(f64::is_infinite) {
            return Ok(Integer(None));
        } else if json.starts_with('{') {
            // A `Value` would take an object with the key `JSON_TEXT` for the text that it holds.
            return Err(Error::invalid_type(Unexpected::Map, &self));
        }
        let value = serde_json::from_str::<serde_json::Value>(&json);
        value.and_then(|value| value.deserialize_i64(self)).map_err(Error::custom)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    #[serde(tag = "kind")]
    enum Buffered {
        Fee { amount: Integer },
    }

    #[test]
    fn a_whole_number_of_any_size_is_read_and_nothing_else() {
        let read = |json: &str| serde_json::from_str::<Integer>(json).map_err(|it| it.to_string());
        assert_eq!(read(" -5"), Ok(Integer(Some(-5))));
        for huge in ["9223372036854775808", "1e309", "-1e5000", &"9".repeat(400)] {
            assert_eq!(read(huge), Ok(Integer(None)));
        }
        let disguised = format!(r#"{{"{JSON_TEXT}": "5"}}"#);
        for other in ["1.5", "1e-5000", "\"5\"", "\"inf\"", "null", "[1]", "{}", &disguised] {
            assert!(read(other).unwrap_err().contains("expected a whole number"), "{other}");
        }
    }

    #[test]
    fn it_is_read_from_other_sources_than_json_text_too() {
        let amount = Integer::from(5);
        assert_eq!(Integer::deserialize(serde_json::json!(5)).unwrap(), amount);
        assert_eq!(rmp_serde::from_slice::<Integer>(&[5]).unwrap(), amount);
        let buffered = serde_json::from_str::<Buffered>(r#"{"kind":"Fee","amount":5}"#);
        assert_eq!(buffered.unwrap(), Buffered::Fee { amount });
    }
}
