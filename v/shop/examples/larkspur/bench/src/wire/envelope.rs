//! Splits a reply into its parts, without knowing what they mean.

use std::fmt;

use epochwright_api::plain::{Scanner, once};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::history::Position;

#[derive(Debug, Deserialize, PartialEq)]
pub(super) struct Envelope<'a> {
    pub id: &'a str,
    pub outcome: &'a str,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    pub result: Option<Returned<'a>>,
    #[serde(borrow)]
    pub error: Option<Refusal<'a>>,
    pub position: Option<Position>,
}

/// Both parts are still JSON.
#[derive(Debug, Deserialize, PartialEq)]
pub(super) struct Refusal<'a> {
    #[serde(deserialize_with = "as_json")]
    pub code: &'a str,
    #[serde(deserialize_with = "as_json")]
    pub message: &'a str,
}

#[derive(Debug, PartialEq)]
pub(super) enum Returned<'a> {
    Null,
    Object(Fields<'a>),
    Other,
}

impl<'a> Envelope<'a> {
    pub(super) fn parse(text: &'a str) -> Option<Self> {
        Self::scan(text.strip_suffix('\n').unwrap_or(text))
            .or_else(|| serde_json::from_str(text).ok())
    }

    /// Reads a reply of plain JSON that has only the usual members.
    fn scan(text: &'a str) -> Option<Self> {
        let (mut id, mut outcome, mut result, mut error, mut position) = Default::default();
        Scanner::read(text, |json| {
            json.record(|json| match () {
                () if json.name("id") => once(&mut id, json.string()?),
                () if json.name("outcome") => once(&mut outcome, json.string()?),
                () if json.name("result") => once(&mut result, Returned::scan(json)?),
                () if json.name("error") => once(&mut error, Refusal::scan(json)?),
                () if json.name("position") => once(&mut position, scan_position(json)?),
                () => None,
            })
        })?;
        Some(Self { id: id?, outcome: outcome?, result, error, position })
    }
}

impl<'a> Refusal<'a> {
    fn scan(json: &mut Scanner<'a>) -> Option<Self> {
        let (mut code, mut message) = (None, None);
        json.record(|json| match () {
            () if json.name("code") => once(&mut code, json.value()?),
            () if json.name("message") => once(&mut message, json.value()?),
            () => None,
        })?;
        Some(Self { code: code?, message: message? })
    }
}

impl<'a> Returned<'a> {
    pub(super) fn parse(json: &'a str) -> Self {
        match json {
            "null" => Self::Null,
            _ => serde_json::from_str(json).map_or(Self::Other, Self::Object),
        }
    }

    fn scan(json: &mut Scanner<'a>) -> Option<Self> {
        if json.peek()? != b'{' {
            return json.value().map(Self::parse);
        }
        let mut fields = SmallVec::new();
        json.object(|name, json| json.value().map(|value| fields.push((name, value))))?;
        fields.sort_unstable_by_key(|&(name, _)| name);
        Some(Self::Object(Fields(fields)))
    }
}

fn scan_position(json: &mut Scanner<'_>) -> Option<Position> {
    let mut position = Position::new();
    // `serde_json` takes this zero for a float.
    let mut item =
        |number: &str| number.parse().ok().filter(|_| number != "-0").map(|it| position.push(it));
    json.array(|json| item(json.value()?))?;
    Some(position)
}

fn as_json<'a, D: Deserializer<'a>>(json: D) -> Result<&'a str, D::Error> {
    <&RawValue>::deserialize(json).map(RawValue::get)
}

fn even_if_null<'de: 'a, 'a, D: Deserializer<'de>>(
    json: D,
) -> Result<Option<Returned<'a>>, D::Error> {
    as_json(json).map(|json| Some(Returned::parse(json)))
}

/// An object's fields, sorted by name, with their values still as JSON.
#[derive(Debug, PartialEq)]
pub(super) struct Fields<'a>(pub SmallVec<[(&'a str, &'a str); 3]>);

impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Fields(SmallVec::new()))
    }
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut object: M) -> Result<Self, M::Error> {
        while let Some((name, value)) = object.next_entry::<&str, &RawValue>()? {
            self.0.push((name, value.get()));
        }
        self.0.sort_unstable_by_key(|&(name, _)| name);
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reply is tried with each of its bytes removed, doubled or replaced.
    #[test]
    fn a_reply_that_is_scanned_means_what_it_means_to_serde_json() {
        for reply in [
            r#"{"id":"r-1","outcome":"committed","result":{"ticket":"t#1","price":50},"position":[10,-20]}"#,
            r#"{"id":"r-1","outcome":"committed","result":null,"position":[0]}"#,
            r#"{"id":"r-1","outcome":"retry","error":{"code":"overloaded","message":"wait"}}"#,
        ] {
            assert!(Envelope::scan(reply).is_some());
            for at in 0..reply.len() {
                let twice = reply[at..=at].repeat(2);
                for new in
                    ["", &twice, " ", "0", "-", ".", ",", "\"", "\\", "}", "]", r#","id":"2","#]
                {
                    let text = [&reply[..at], new, &reply[at + 1..]].concat();
                    assert_eq!(Envelope::parse(&text), serde_json::from_str(&text).ok(), "{text}");
                }
            }
        }
    }
}
