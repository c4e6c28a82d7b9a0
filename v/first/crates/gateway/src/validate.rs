//! The checks that a call must pass before it may go to the log.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use epochwright_engine::{Application, FunctionId};
use hyper::StatusCode;
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::canonical::{Canonicalizer, Invalid};
use crate::limits;
use crate::outcome::Refusal;
use crate::submission::Calls;

/// The functions that clients may call.
pub(crate) struct Catalog {
    application: Arc<dyn Application>,
    entities: Vec<EntityType>,
}

struct EntityType {
    name: String,
    functions: Vec<(String, FunctionId)>,
}

impl Catalog {
    pub(crate) fn new(application: Arc<dyn Application>) -> Self {
        let mut entities = Vec::<EntityType>::new();
        let public = (0..).zip(application.functions()).filter(|(_, function)| !function.internal);
        for (index, function) in public {
            let entry = (function.name.clone(), FunctionId(index));
            match entities.iter_mut().find(|entity| entity.name == function.entity) {
                Some(entity) => entity.functions.push(entry),
                None => entities
                    .push(EntityType { name: function.entity.clone(), functions: vec![entry] }),
            }
        }
        Self { application, entities }
    }

    fn find(&self, entity: &str, function: &str) -> Result<FunctionId, Refusal> {
        let unknown = |problem: String, choices: Vec<&str>| {
            let message = format!("{problem}; there are: {}", choices.join(", "));
            Refusal::new(StatusCode::NOT_FOUND, "unknown_function", message)
        };
        let Some(found) = self.entities.iter().find(|known| known.name == entity) else {
            let choices = self.entities.iter().map(|known| &*known.name).collect();
            return Err(unknown(format!("no entity type `{entity}` can be called"), choices));
        };
        let Some((_, id)) = found.functions.iter().find(|(name, _)| name == function) else {
            let choices = found.functions.iter().map(|(name, _)| &**name).collect();
            return Err(unknown(
                format!("`{entity}` has no public function `{function}`"),
                choices,
            ));
        };
        Ok(*id)
    }
}

/// A call as its client wrote it.
pub(crate) struct Unchecked<'a> {
    pub(crate) id: &'a str,
    pub(crate) entity: &'a str,
    pub(crate) key: &'a str,
    pub(crate) function: &'a str,
    pub(crate) arguments: &'a str,
}

pub(crate) struct Validator<'a> {
    catalog: &'a Catalog,
    canonicalizer: Canonicalizer,
}

impl<'a> Validator<'a> {
    pub(crate) fn new(catalog: &'a Catalog) -> Self {
        Self { catalog, canonicalizer: Canonicalizer::default() }
    }

    /// Adds the call to `calls` if it is good.
    pub(crate) fn call(&mut self, call: &Unchecked<'_>, calls: &mut Calls) -> Result<(), Refusal> {
        let Unchecked { id, entity, key, function: name, arguments } = *call;
        check_id(id)?;
        if key.is_empty() {
            return Err(Refusal::bad_request("a key must not be empty"));
        } else if key.len() > limits::KEY_BYTES {
            return Err(Refusal::too_large("a key", limits::KEY_BYTES, "bytes"));
        }
        let function = self.catalog.find(entity, name)?;
        calls.push(id, key, function, |text| {
            let start = text.len();
            self.canonicalizer.write(arguments, text).map_err(|Invalid { problem, at }| {
                Refusal::bad_request(format!("at byte {at} of the arguments: {problem}"))
            })?;
            let canonical = &text.as_bytes()[start..];
            if canonical.len() > limits::CALL_BYTES {
                let what = "the arguments, with their numbers written out,";
                return Err(Refusal::too_large(what, limits::CALL_BYTES, "bytes"));
            }
            self.catalog.application.check_arguments(function, canonical).map_err(|problem| {
                Refusal::bad_request(format!("wrong arguments for {entity}.{name}: {problem}"))
            })
        })
    }

    /// Adds a line of a batch to `calls` if it is good.
    pub(crate) fn line(&mut self, line: &[u8], calls: &mut Calls) -> Result<(), Refusal> {
        if line.len() > limits::CALL_BYTES {
            return Err(Refusal::too_large("a call", limits::CALL_BYTES, "bytes"));
        }
        let Line { id, entity, key, function, args } = Line::parse(line)?;
        let id = id.map_or_else(|| make_id().into(), |Text(id)| id);
        let arguments = args.map_or("{}", RawValue::get);
        let (entity, key, function) = (&*entity.0, &*key.0, &*function.0);
        self.call(&Unchecked { id: &id, entity, key, function, arguments }, calls)
    }
}

pub(crate) fn check_id(id: &str) -> Result<(), Refusal> {
    if (1..=limits::ID_BYTES).contains(&id.len()) {
        return Ok(());
    }
    let (most, actual) = (limits::ID_BYTES, id.len());
    Err(Refusal::bad_request(format!("a request ID must have 1 to {most} bytes, not {actual}")))
}

pub(crate) fn make_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

pub(crate) fn utf8<'a>(what: &str, bytes: &'a [u8]) -> Result<&'a str, Refusal> {
    str::from_utf8(bytes).map_err(|error| {
        Refusal::bad_request(format!("{what} is not UTF-8 at byte {}", error.valid_up_to()))
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line<'a> {
    #[serde(borrow, default, deserialize_with = "not_null")]
    id: Option<Text<'a>>,
    entity: Text<'a>,
    key: Text<'a>,
    function: Text<'a>,
    #[serde(default, deserialize_with = "not_null")]
    args: Option<&'a RawValue>,
}

/// Borrowed unless it has escapes.
#[derive(Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Keeps `null` from being taken for a field that was left out.
fn not_null<'a, D: Deserializer<'a>, T: Deserialize<'a>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

impl<'a> Line<'a> {
    fn parse(line: &'a [u8]) -> Result<Self, Refusal> {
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

/// The ID of a bad line, if the line makes sense as far as that.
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
    // Whatever is wrong after the ID has been reported already.
    let _ = serde_json::Deserializer::from_slice(line).deserialize_map(Finder(&mut id));
    id
}
