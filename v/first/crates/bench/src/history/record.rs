//! One request and what became of it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::call::{Answer, Call};

pub(crate) type Micros = u64;
pub(crate) type Position = SmallVec<[i64; 3]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub id: u64,
    pub ask: Ask,
    pub purpose: Purpose,
    /// Read from a monotonic clock before the first attempt was written.
    pub sent: Micros,
    /// How long after its scheduled time that was.
    pub lag: Micros,
    /// From `sent` until the reply had been read.
    pub wait: Micros,
    pub attempts: Attempts,
    pub reply: Reply,
}

impl Record {
    /// Empty, and so before all others, unless the reply is final.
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
pub(crate) enum Ask {
    Call(Call),
    /// `GET /v1/requests/{id}`
    Lookup,
}

/// Everything is checked, but only the load is timed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Set-up and closing reads.
    Chore,
    Load,
    /// Load that was refused, and then held back until the end.
    Deferred,
    /// Another use of an ID of the load.
    Echo,
}

/// The attempts that brought no answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attempts {
    /// Answered with `retry`.
    pub refused: u16,
    /// Timed out, or lost with their connection.
    pub lost: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The wording of an abort is the application's own, but a duplicate must repeat it.
    Final {
        position: Position,
        answer: Answer,
        message_digest: u16,
    },
    IdReused,
    NotFound,
    /// A rejection of a valid call, or a response that the API does not allow, as it was received.
    Improper(Box<str>),
    /// A line that answers no call of its batch. The rest of such a record means nothing.
    Stray(Box<str>),
    /// The run gave up waiting.
    Missing,
}

impl Reply {
    pub(crate) fn excerpt(text: &[u8]) -> Box<str> {
        String::from_utf8_lossy(&text[..text.len().min(300)]).trim().into()
    }
}
