//! One request and its outcome.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::call::{Answer, Call, Topic};

pub(crate) type Micros = u64;
pub(crate) type Position = SmallVec<[i64; 3]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub id: u64,
    pub ask: RequestKind,
    pub purpose: Purpose,
    /// The time of a monotonic clock, read before the first attempt was written.
    pub sent: Micros,
    /// How long after its scheduled time the request was sent.
    pub lag: Micros,
    /// The time from `sent` until the reply had been read.
    pub wait: Micros,
    pub attempts: Attempts,
    pub reply: Reply,
}

impl Record {
    /// The reply's position. It is empty, and so sorts first, unless the reply is final.
    pub(crate) fn position(&self) -> &[i64] {
        match &self.reply {
            Reply::Final { position, .. } => position,
            _ => &[],
        }
    }

    pub(crate) fn received(&self) -> Micros {
        self.sent + self.wait
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RequestKind {
    Call(Call),
    /// `GET /v1/requests/{id}`
    Lookup,
    /// A call that is sent as a read. Its ID is only a label.
    Read(Call),
    /// An event that was read at the time `sent`. Its ID counts the events before it.
    Event {
        topic: Topic,
        hold: u32,
    },
}

/// Everything is checked, but only the load is timed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Set-up and closing reads.
    Untimed,
    Load,
    /// Load that was refused, and then held back until the end.
    Deferred,
    /// Another use of an ID of the load.
    Duplicate,
    /// A read that runs alongside the load, and is timed separately.
    Read,
    Event,
}

/// The attempts that brought no answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attempts {
    /// Attempts that were answered with `retry`.
    pub refused: u16,
    /// Attempts that timed out, or whose connection broke.
    pub lost: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// A commit or an abort. The application chooses an abort's wording, but a duplicate must
    /// repeat it.
    Final {
        position: Position,
        answer: Answer,
        message_digest: u16,
    },
    IdReused,
    NotFound,
    /// A rejection of a valid call, or a response that the API does not allow, as it was received.
    Improper(Box<str>),
    /// A line that answers no call of its batch. The record's other fields are meaningless.
    Stray(Box<str>),
    /// The run gave up waiting.
    Missing,
    /// `id_expired`, in answer to a further use of an ID that had expired.
    Expired,
}

impl Reply {
    pub(crate) fn excerpt(text: &[u8]) -> Box<str> {
        String::from_utf8_lossy(&text[..text.len().min(300)]).trim().into()
    }
}
