//! Parses one line of a batch.

use std::borrow::Cow;
use std::fmt;

use epochwright_api::plain::{Scanner, once};
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::limits;
use crate::outcome::Refusal;
use crate::validate::utf8;

#[derive(Debug, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub(crate) struct Line<'a> {
    #[serde(borrow, default, deserialize_with = "not_null")]
    pub(crate) id: Option<Text<'a>>,
    pub(crate) entity: Text<'a>,
    pub(crate) key: Text<'a>,
    pub(crate) function: Text<'a>,
    #[serde(default, deserialize_with = "as_json")]
    pub(crate) args: Option<&'a str>,
    #[serde(default)]
    pub(crate) read: bool,
    #[serde(borrow, default)]
    pub(crate) traceparent: Option<Text<'a>>,
}

/// A string that is borrowed from the input unless it has escapes.
#[derive(Debug, Deserialize, PartialEq)]
#[serde(transparent)]
pub(crate) struct Text<'a>(#[serde(borrow)] pub(crate) Cow<'a, str>);

/// Deserializes an optional field, but does not treat `null` as absent.
fn not_null<'a, D: Deserializer<'a>, T: Deserialize<'a>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

fn as_json<'a, D: Deserializer<'a>>(field: D) -> Result<Option<&'a str>, D::Error> {
    <&RawValue>::deserialize(field).map(|json| Some(json.get()))
}

impl<'a> Line<'a> {
    #[inline]
    pub(crate) fn parse(line: &'a [u8]) -> Result<Self, Refusal> {
        if line.len() > limits::CALL_BYTES {
            return Err(Refusal::too_large("a call", limits::CALL_BYTES, "bytes"));
        }
        str::from_utf8(line).ok().and_then(Self::scan).map_or_else(|| Self::parse_any(line), Ok)
    }

    /// Reads a valid line of plain JSON.
    #[inline]
    fn scan(line: &'a str) -> Option<Self> {
        let [mut id, mut entity, mut key, mut function, mut args, mut read, mut traceparent] =
            [None; 7];
        Scanner::read(line, |json| {
            json.record(|json| match () {
                () if json.name("id") => once(&mut id, json.string()?),
                () if json.name("entity") => once(&mut entity, json.string()?),
                () if json.name("key") => once(&mut key, json.string()?),
                () if json.name("function") => once(&mut function, json.string()?),
                () if json.name("args") => once(&mut args, json.value()?),
                () if json.name("read") => once(&mut read, json.value()?),
                () if json.name("traceparent") => once(&mut traceparent, json.string()?),
                () => None,
            })
        })?;
        let text = |text: &'a str| Text(text.into());
        Some(Self {
            id: id.map(text),
            entity: text(entity?),
            key: text(key?),
            function: text(function?),
            args,
            read: read.map_or(Ok(false), str::parse).ok()?,
            traceparent: traceparent.map(text),
        })
    }

    fn parse_any(line: &'a [u8]) -> Result<Self, Refusal> {
        let refuse = |problem: &dyn fmt::Display| {
            let form = r#"{"id":"…","entity":"…","key":"…","function":"…","args":{…}}"#;
            Refusal::bad_request(format!("a line must have the form {form}: {problem}"))
        };
        if !line.trim_ascii_start().starts_with(b"{") {
            return Err(refuse(&"it is not a JSON object"));
        }
        serde_json::from_str(utf8("the line", line)?).map_err(|error| refuse(&error))
    }
}

/// The ID of an invalid line, if the line can be parsed that far.
pub(crate) fn salvage_id(line: &[u8]) -> Option<String> {
    struct Finder<'a>(&'a mut Option<String>);

    impl<'de> Visitor<'de> for Finder<'_> {
        type Value = ();

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
            while let Some(Text(name)) = map.next_key()? {
                if name == "id" {
                    *self.0 = Some(map.next_value()?);
                    break;
                }
                map.next_value::<IgnoredAny>()?;
            }
            Ok(())
        }
    }

    let mut id = None;
    // Any error after the ID has already been reported.
    let _ = serde_json::Deserializer::from_slice(line).deserialize_map(Finder(&mut id));
    id
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_is_scanned_means_what_it_means_to_serde_json() {
        let members = [
            r#""id":"é""#,
            r#""id":null"#,
            r#""\u0069d":"b""#,
            r#""key":"again""#,
            r#" "args": {"a": [1, -0.5, "}"]} "#,
            r#""args":null"#,
            r#""args":{"a":01}"#,
            r#""read":true"#,
            r#""read":"true""#,
            r#""traceparent":"t""#,
            r#""other":1"#,
        ];
        let (mut scanned, needed) = (0, r#""entity":"e","key":"k","function":"f""#);
        for (first, last) in members.iter().flat_map(|a| members.iter().map(move |b| (a, b))) {
            for line in [format!("{{{first},{needed},{last}}}"), format!("{{{first},{last}}}")] {
                if let Some(quick) = Line::scan(&line) {
                    assert_eq!(Ok(quick), Line::parse_any(line.as_bytes()), "{line}");
                    scanned += 1;
                }
            }
        }
        assert_eq!(scanned, 18);
    }

    #[test]
    fn no_small_change_makes_the_two_parsers_differ() {
        let line = r#"{"id":"é","entity":"e","key":"k","function":"f","args":{"a":[-0,1.0,{"b":null}]},"read":false}"#;
        let pieces = r#"| |0|-|.|e2|,|:|"|\|\"|\ud800|{|}|[|]|true|"id":"b","#.as_bytes();
        let pieces =
            pieces.split(|&byte| byte == b'|').chain([&b"\t"[..], b"\0", b"\x7f", b"\xff"]);
        for (piece, line) in pieces.map(|piece| (piece, line.as_bytes())) {
            for (start, end) in (0..line.len()).flat_map(|at| [(at, at), (at, at + 1)]) {
                let text = [&line[..start], piece, &line[end..]].concat();
                assert_eq!(Line::parse(&text), Line::parse_any(&text), "{}", text.escape_ascii());
            }
        }
    }
}
