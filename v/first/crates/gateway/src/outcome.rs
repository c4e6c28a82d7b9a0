//! The four outcomes, and the line of JSON that tells a client about each.

use std::borrow::Cow;

use epochwright_engine::{Answer, Position};
use hyper::StatusCode;

/// A message may quote the client's input, which may be huge.
const MESSAGE_BYTES: usize = 512;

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

/// A reply that is not final: `retry` or `rejected`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Refusal {
    pub(crate) status: StatusCode,
    pub(crate) code: &'static str,
    pub(crate) message: Cow<'static, str>,
}

impl Refusal {
    pub(crate) const OVERLOADED: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "overloaded",
        "there is more work than the cluster can do; send this again later, with the same ID",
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
    pub(crate) const BODY_INCOMPLETE: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "the request's body broke off or came too slowly; send it again",
    );
    const UNFINISHED: Self = Self::fixed(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        "this request has not finished yet; ask again",
    );
    const ID_REUSED: Self = Self::fixed(
        StatusCode::UNPROCESSABLE_ENTITY,
        "id_reused",
        "this ID belongs to a call with another entity, key, function or arguments; use a new ID",
    );
    const NO_SUCH_REQUEST: Self =
        Self::fixed(StatusCode::NOT_FOUND, "not_found", "no request with this ID has been run");

    const fn fixed(status: StatusCode, code: &'static str, message: &'static str) -> Self {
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

    pub(crate) fn bad_request(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub(crate) fn too_large(what: &str, limit: usize, unit: &str) -> Self {
        let message = format!("{what} may have at most {limit} {unit}");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    }

    pub(crate) fn write(&self, id: Option<&str>, out: &mut Vec<u8>) -> StatusCode {
        write_opening(id, Outcome::of(self.status), out);
        write_error(self.code, &self.message, out);
        out.extend_from_slice(b"}\n");
        self.status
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
        Answer::NotFound => Refusal::NO_SUCH_REQUEST.write(id, out),
        Answer::Unfinished => Refusal::UNFINISHED.write(id, out),
        Answer::Shed => Refusal::OVERLOADED.write(id, out),
    }
}

fn write_opening(id: Option<&str>, outcome: Outcome, out: &mut Vec<u8>) {
    out.extend_from_slice(b"{\"id\":");
    write_json(&id, out);
    out.extend_from_slice(b",\"outcome\":\"");
    out.extend_from_slice(outcome.name().as_bytes());
    out.push(b'"');
}

/// A result is JSON already. A line break in it can only be whitespace, and would split the reply.
fn write_result(result: &[u8], out: &mut Vec<u8>) {
    if memchr::memchr2(b'\n', b'\r', result).is_none() {
        out.extend_from_slice(result);
    } else {
        out.extend(result.iter().filter(|byte| !matches!(byte, b'\n' | b'\r')));
    }
}

fn write_error(code: &str, message: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(b",\"error\":{\"code\":");
    write_json(&code, out);
    out.extend_from_slice(b",\"message\":");
    write_json(&message, out);
    out.push(b'}');
}

fn write_closing(position: Position, out: &mut Vec<u8>) {
    out.extend_from_slice(b",\"position\":");
    write_json(&(position.epoch, position.rank), out);
    out.extend_from_slice(b"}\n");
}

fn write_json(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(out, value).expect("a vector takes any write");
}
