//! Reads the lines of an event stream.

use serde::Deserialize;
use serde_json::value::RawValue;

use super::envelope::Returned;
use super::{HOLD, Wire};
use crate::call::{Answer, Code, Topic};
use crate::history::{Position, Reply};

pub(crate) struct Event<'a> {
    pub cursor: &'a str,
    /// `None` if its emitter is not a hold of this run.
    pub hold: Option<u32>,
    /// Its position and its value.
    pub reply: Reply,
}

#[derive(Deserialize)]
struct Line<'a> {
    cursor: &'a str,
    position: Position,
    index: u32,
    entity: &'a str,
    #[serde(borrow)]
    key: std::borrow::Cow<'a, str>,
    #[serde(borrow)]
    value: &'a RawValue,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FailedTimer<'a> {
    function: &'a str,
    error: Error,
}

#[derive(Deserialize)]
struct Error {
    code: Code,
}

impl Wire {
    pub(crate) fn read_event<'a>(&self, topic: Topic, line: &'a [u8]) -> Option<Event<'a>> {
        let Line { cursor, position, index, entity, key, value } =
            serde_json::from_slice(line).ok()?;
        let answer = match topic {
            Topic::Tickets | Topic::Lapses => self.read_result(&Returned::parse(value.get())),
            Topic::FailedTimers => (serde_json::from_str::<FailedTimer>(value.get()).ok())
                .filter(|failed| failed.function == "lapse")
                .map(|failed| Answer::Aborted(failed.error.code)),
        };
        let answer = answer.filter(|_| index == 0);
        let answer = answer.unwrap_or_else(|| Answer::Foreign(Reply::excerpt(line)));
        let hold = self.read_name(HOLD, &key).filter(|_| entity == "hold");
        Some(Event { cursor, hold, reply: Reply::Final { position, answer, message_digest: 0 } })
    }
}
