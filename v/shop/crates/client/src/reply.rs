//! What a gateway says about a call, and what that means for the caller.

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

/// A reply from the HTTP API. The client returns a `retry` reply only for
/// [`Call::unless_overloaded`](crate::Call::unless_overloaded).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// The request ID, unless the gateway could not read one.
    pub id: Option<String>,
    /// Whether the call took effect.
    pub outcome: Outcome,
    /// What the function returned, as JSON, if the call committed.
    #[serde(default, deserialize_with = "even_null", skip_serializing_if = "Option::is_none")]
    pub result: Option<Box<RawValue>>,
    /// The reason, if the call did not commit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
    /// The call's position in the serial order, unless it was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<Vec<i64>>,
}

fn even_null<'a, D: Deserializer<'a>>(field: D) -> Result<Option<Box<RawValue>>, D::Error> {
    Box::deserialize(field).map(Some)
}

/// The outcome of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    /// Final. The effects are durable.
    Committed,
    /// Final. The application refused, and the call had no effect.
    Aborted,
    /// Not known yet. Send the call again with the same ID.
    Retry,
    /// This attempt had no effect, because it was malformed or not allowed.
    Rejected,
}

/// A code for programs and a message for people.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// A stable name, such as `insufficient_funds`.
    pub code: String,
    /// An explanation, which may be empty.
    pub message: String,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let separator = if self.message.is_empty() { "" } else { ": " };
        write!(f, "{}{separator}{}", self.code, self.message)
    }
}

/// Why there is no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The application refused. This is final, and the call had no effect.
    #[error("aborted with {0}")]
    Aborted(Problem),
    /// The call is malformed or not allowed, and had no effect.
    #[error("rejected with {0}")]
    Rejected(Problem),
    /// The call may have taken effect, or may yet. See also [`is_id_expired`](Self::is_id_expired).
    #[error("the outcome of request {id} is unknown ({cause}); {}", advice(cause))]
    Unknown {
        /// The request ID, with which the call can safely be sent again.
        id: String,
        /// What went wrong with the last attempt.
        cause: String,
    },
    /// A read, lookup or status request got no answer in time. These have no effects.
    #[error("no gateway answered in time ({0})")]
    Unreachable(String),
    /// The call committed, but its result does not fit the type asked for.
    #[error("the call committed, but its result does not fit the type asked for: {0}")]
    UnreadableResult(String),
    /// The client was used incorrectly, and nothing was sent.
    #[error("{0}")]
    Usage(String),
}

const ID_EXPIRED: &str = "id_expired";

impl Error {
    /// Whether the outcome is unknown because the ID has expired. The call will never take effect
    /// from now on, and only the application's state can tell whether it has.
    pub fn is_id_expired(&self) -> bool {
        matches!(self, Self::Unknown { cause, .. } if cause.starts_with(ID_EXPIRED))
    }
}

fn advice(cause: &str) -> &str {
    match cause.starts_with(ID_EXPIRED) {
        true => "read the state to find out",
        false => "look it up, or send it again with that ID",
    }
}

impl Reply {
    /// The function's result, if it committed.
    pub fn into_result<T: DeserializeOwned>(self) -> Result<T, Error> {
        match self.outcome {
            Outcome::Committed => {
                serde_json::from_str(self.result.as_deref().map_or("null", RawValue::get))
                    .map_err(|error| Error::UnreadableResult(error.to_string()))
            }
            Outcome::Aborted => Err(Error::Aborted(self.problem())),
            Outcome::Rejected => Err(self.rejection()),
            Outcome::Retry => {
                let cause = self.problem().to_string();
                Err(Error::Unknown { id: self.id.unwrap_or_default(), cause })
            }
        }
    }

    pub(crate) fn has_expired(&self) -> bool {
        self.outcome == Outcome::Rejected && self.problem().code == ID_EXPIRED
    }

    /// Unlike other rejections, an expired ID says nothing about what has taken effect.
    pub(crate) fn rejection(self) -> Error {
        match (self.has_expired(), self.problem()) {
            (true, cause) => {
                Error::Unknown { id: self.id.unwrap_or_default(), cause: cause.to_string() }
            }
            (false, problem) => Error::Rejected(problem),
        }
    }

    pub(crate) fn problem(&self) -> Problem {
        self.error.clone().unwrap_or_default()
    }
}
