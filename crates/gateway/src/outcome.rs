//! The four outcomes of a call, and the JSON reply line for each.

use std::borrow::Cow;

use epochwright_api::checks::BadCall;
use epochwright_api::plain::{Scanner, write_string};
use epochwright_engine::{Answer, Position};
use hyper::StatusCode;
use serde_json::value::RawValue;

/// Messages are truncated to this length, because they may quote the client's input.
const MESSAGE_BYTES: usize = 512;
/// A longer ID is far from valid, and is not repeated.
const REPEATED_ID_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Committed,
    Aborted,
    Retry,
    Rejected,
}

impl Outcome {
    pub(crate) const ALL: [Self; 4] = [Self::Committed, Self::Aborted, Self::Retry, Self::Rejected];

    pub(crate) fn of(status: StatusCode) -> Self {
        match status {
            StatusCode::OK => Self::Committed,
            StatusCode::CONFLICT => Self::Aborted,
            StatusCode::SERVICE_UNAVAILABLE => Self::Retry,
            _ => Self::Rejected,
        }
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Aborted => "aborted",
            Self::Retry => "retry",
            Self::Rejected => "rejected",
        }
    }
}

/// A reply that is not final: `retry` or `rejected`. The code `overloaded` is only for an attempt that
/// has had no effect, and cannot have any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Refusal {
    pub(crate) status: StatusCode,
    pub(crate) code: &'static str,
    pub(crate) message: Cow<'static, str>,
}

impl From<BadCall> for Refusal {
    fn from(bad: BadCall) -> Self {
        let status = match bad {
            BadCall::Malformed(_) => StatusCode::BAD_REQUEST,
            BadCall::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
        };
        let (code, message) = bad.into_code_and_message();
        Self::new(status, code, message)
    }
}

impl Refusal {
    pub(crate) const OVERLOADED: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "overloaded",
        "there is more work than the cluster can do; send this again later, with the same ID",
    );
    /// The throttle has counted it, and keeps the call's place.
    pub(crate) const THROTTLED: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "overloaded",
        "there is more work than the cluster can do; send this again with the same ID, to keep its place",
    );
    pub(crate) const MAY_STILL_RUN: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "the cluster is behind, and this may still run; send it again, with the same ID",
    );
    pub(crate) const UNREAD: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "this token's clients leave too many replies unread; send this again, with the same ID",
    );
    pub(crate) const SLOW_CHECK: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "overloaded",
        "the application's check of these arguments took too long",
    );
    pub(crate) const UNAVAILABLE: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "the cluster is not answering; send this again, with the same ID",
    );
    pub(crate) const UNAUTHORIZED: Self = Self::fixed(
        StatusCode::UNAUTHORIZED,
        "unauthorized",
        "send this cluster's token in the header `Authorization: Bearer <token>`",
    );
    pub(crate) const NOT_AN_ADMINISTRATOR: Self = Self::fixed(
        StatusCode::FORBIDDEN,
        "forbidden",
        "this token is for calls only; send the administration token",
    );
    pub(crate) const NOT_PUBLIC: Self = Self::fixed(
        StatusCode::FORBIDDEN,
        "forbidden",
        "this needs one of the cluster's own tokens",
    );
    pub(crate) const OTHER_SITE: Self = Self::fixed(
        StatusCode::FORBIDDEN,
        "forbidden",
        "a page from another site may not use this cluster; call it from that site's server",
    );
    pub(crate) const OTHER_HOST: Self = Self::fixed(
        StatusCode::FORBIDDEN,
        "forbidden",
        "without a token, this cluster answers only to `localhost` and to IP addresses",
    );
    pub(crate) const BODY_INCOMPLETE: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "the request's body was cut off or arrived too slowly; send it again",
    );
    const UNFINISHED: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "this request has not finished yet; ask again",
    );
    pub(crate) const SHORT_OF_MEMORY: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "overloaded",
        "a worker is near its memory limit, so the cluster needs more workers or more memory; \
         send this again later, with the same ID",
    );
    const QUARANTINED: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "workers keep failing, and this request is held back in case it is the cause; send it \
         again later, with the same ID",
    );
    const TOPIC_BLOCKED: Self =
        Self::fixed(StatusCode::SERVICE_UNAVAILABLE, "unavailable", epochwright_api::TOPIC_BLOCKED);
    const TIME_STANDS_STILL: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "this call reads the time or sets a timer, and the cluster's time stands still because its \
         clocks are in doubt; `status` says what to do; send the call again later, with the same ID",
    );
    const INDEX_BUILDING: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "this call needs an index that is still being built; `indexes list` shows its progress; \
         send the call again later, with the same ID",
    );
    const OTHER_VERSION: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "the workers run another version than this gateway, in which this function is missing, takes \
         other arguments or has other marks; send it again after the upgrade, with the same ID",
    );
    const ID_REUSED: Self = Self::fixed(
        StatusCode::UNPROCESSABLE_ENTITY,
        "id_reused",
        "this ID belongs to a call with another entity, key, function or arguments; use a new ID",
    );
    const ID_EXPIRED: Self = Self::fixed(
        StatusCode::GONE,
        "id_expired",
        "this ID has expired, so its outcome is unknown: a call with it may have taken effect, but \
         none will from now on",
    );
    const NOT_READ_ONLY: Self = Self::fixed(
        StatusCode::BAD_REQUEST,
        "not_read_only",
        "this function, or one that it calls, would change something; send it as a call",
    );
    const NO_SUCH_REQUEST: Self =
        Self::fixed(StatusCode::NOT_FOUND, "not_found", "no request with this ID has been run");

    pub(crate) const fn fixed(
        status: StatusCode,
        code: &'static str,
        message: &'static str,
    ) -> Self {
        Self { status, code, message: Cow::Borrowed(message) }
    }

    pub(crate) fn new(status: StatusCode, code: &'static str, message: impl Into<String>) -> Self {
        let mut message = message.into();
        if message.len() > MESSAGE_BYTES {
            message.truncate(message.floor_char_boundary(MESSAGE_BYTES));
            message.push('…');
        }
        Self { status, code, message: message.into() }
    }

    /// Whether it says that the gateway has no room, whatever the call.
    pub(crate) fn is_for_lack_of_room(&self) -> bool {
        [&Self::OVERLOADED, &Self::SHORT_OF_MEMORY].contains(&self)
    }

    pub(crate) fn bad_request(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub(crate) fn too_large(what: &str, limit: usize, unit: &str) -> Self {
        BadCall::too_large(what, limit, unit).into()
    }

    pub(crate) fn write(&self, id: Option<&str>, out: &mut Vec<u8>) -> StatusCode {
        write_opening(id, Outcome::of(self.status), out);
        write_error(self.code, &self.message, out);
        out.extend_from_slice(b"}\n");
        self.status
    }
}

/// The runtime's codes whose messages may have an exception's text, stored values, or names from the source.
const FAULTS: [&str; 20] = [
    "panic",
    "exception",
    "bad_continuation",
    "bad_event",
    "bad_field",
    "bad_job_name",
    "bad_job_rate",
    "bad_query",
    "bad_time",
    "bad_timer_name",
    "bad_topic",
    "not_deterministic",
    "not_read_only",
    "stale_field",
    "unknown_index",
    "unlisted_action",
    "unlisted_entity",
    "unreadable_arguments",
    "unreadable_result",
    "unreadable_state",
];

/// The answer as an end user or an anonymous client may see it.
pub(crate) fn for_public(answer: Answer<'_>) -> Answer<'_> {
    match answer {
        Answer::Aborted { position, code, .. } if FAULTS.contains(&code) => Answer::Aborted {
            position,
            code,
            message: "the application has failed; its logs say why",
        },
        other => other,
    }
}

/// Writes a worker's answer, and returns the status that goes with it.
pub(crate) fn write_answer(id: &str, answer: Answer<'_>, out: &mut Vec<u8>) -> StatusCode {
    let id = Some(id);
    match answer {
        Answer::Committed { position, result } => {
            write_opening(id, Outcome::Committed, out);
            out.extend_from_slice(b",\"result\":");
            write_result(result, out);
            write_closing(position, out);
            StatusCode::OK
        }
        Answer::Aborted { position, code, message } => {
            write_opening(id, Outcome::Aborted, out);
            write_error(code, message, out);
            write_closing(position, out);
            StatusCode::CONFLICT
        }
        Answer::IdReused => Refusal::ID_REUSED.write(id, out),
        Answer::IdExpired => Refusal::ID_EXPIRED.write(id, out),
        Answer::NotReadOnly => Refusal::NOT_READ_ONLY.write(id, out),
        Answer::NotFound => Refusal::NO_SUCH_REQUEST.write(id, out),
        Answer::Unfinished | Answer::SendAgain | Answer::Ready => {
            Refusal::UNFINISHED.write(id, out)
        }
        Answer::ShortOfMemory => Refusal::SHORT_OF_MEMORY.write(id, out),
        Answer::TopicBlocked => Refusal::TOPIC_BLOCKED.write(id, out),
        Answer::TimeStandsStill => Refusal::TIME_STANDS_STILL.write(id, out),
        Answer::IndexBuilding => Refusal::INDEX_BUILDING.write(id, out),
        Answer::OtherVersion => Refusal::OTHER_VERSION.write(id, out),
        Answer::Quarantined => Refusal::QUARANTINED.write(id, out),
        // Only reads get this, and it is taken apart before.
        Answer::Sourced { .. } => Refusal::UNAVAILABLE.write(id, out),
        Answer::Shed | Answer::Overloaded(_) => Refusal::OVERLOADED.write(id, out),
    }
}

/// A reply that is written out once, for many clients that each have their own label.
pub(crate) struct Unlabelled {
    pub(crate) status: StatusCode,
    /// With an empty label, and the blank line that ends a server-sent event.
    text: Vec<u8>,
}

impl Unlabelled {
    pub(crate) fn of(answer: Answer<'_>) -> Self {
        Self::new(|out| write_answer("", answer, out))
    }

    pub(crate) fn of_refusal(refusal: &Refusal) -> Self {
        Self::new(|out| refusal.write(Some(""), out))
    }

    fn new(write: impl FnOnce(&mut Vec<u8>) -> StatusCode) -> Self {
        let mut text = Vec::new();
        let status = write(&mut text);
        text.push(b'\n');
        text.shrink_to_fit();
        Self { status, text }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.text.len()
    }

    /// What follows the [label](write_label) in an event.
    pub(crate) fn rest(&self) -> &[u8] {
        &self.text[r#"{"id":"""#.len()..]
    }

    /// Writes it as a line.
    pub(crate) fn write(&self, label: &str, out: &mut Vec<u8>) -> StatusCode {
        write_label(Some(label), out);
        out.extend_from_slice(&self.rest()[..self.rest().len() - 1]);
        self.status
    }
}

/// Writes the start of a reply, up to the end of its ID.
pub(crate) fn write_label(id: Option<&str>, out: &mut Vec<u8>) {
    out.extend_from_slice(b"{\"id\":");
    match id.filter(|id| id.len() <= REPEATED_ID_BYTES) {
        Some(id) => write_string(id, out),
        None => out.extend_from_slice(b"null"),
    }
}

fn write_opening(id: Option<&str>, outcome: Outcome, out: &mut Vec<u8>) {
    write_label(id, out);
    out.extend_from_slice(b",\"outcome\":\"");
    out.extend_from_slice(outcome.name().as_bytes());
    out.push(b'"');
}

/// A result is already JSON. A line break in it can only be whitespace, and is removed to keep the
/// reply on one line. An earlier version could store other text, which is given as a string.
fn write_result(result: &[u8], out: &mut Vec<u8>) {
    let is_plain =
        str::from_utf8(result).is_ok_and(|it| Scanner::read(it, Scanner::value).is_some());
    if !is_plain && serde_json::from_slice::<&RawValue>(result).is_err() {
        write_string(&String::from_utf8_lossy(result), out);
    } else if is_plain || memchr::memchr2(b'\n', b'\r', result).is_none() {
        out.extend_from_slice(result);
    } else {
        out.extend(result.iter().filter(|byte| !matches!(byte, b'\n' | b'\r')));
    }
}

fn write_error(code: &str, message: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(b",\"error\":{\"code\":");
    write_string(code, out);
    out.extend_from_slice(b",\"message\":");
    write_string(message, out);
    out.push(b'}');
}

fn write_closing(position: Position, out: &mut Vec<u8>) {
    out.extend_from_slice(b",\"position\":[");
    out.extend_from_slice(itoa::Buffer::new().format(position.epoch).as_bytes());
    out.push(b',');
    out.extend_from_slice(itoa::Buffer::new().format(position.rank).as_bytes());
    out.extend_from_slice(b"]}\n");
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn a_stored_result_that_is_not_json_cannot_forge_a_reply() {
        for text in [r#""paid","id":"other""#, r#"{"a":"#, ""] {
            let (position, mut line) = (Position { epoch: 1, rank: 2 }, Vec::new());
            write_answer("own", Answer::Committed { position, result: text.as_bytes() }, &mut line);
            let reply: Value = serde_json::from_slice(&line).unwrap();
            assert_eq!([&reply["id"], &reply["result"]], ["own", text]);
        }
    }
}
