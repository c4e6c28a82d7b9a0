//! The store may be away, which passes, or may have lost something, which does not.

use std::fmt::Display;

/// A reader that has fallen behind can also find an object missing, because clean-up has rightly
/// deleted it. That is a loss only if the reader's view is still the newest.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the snapshot store is unavailable: {reason}")]
    Unavailable { reason: String },
    #[error(
        "the snapshot object {object} is missing; check that the store is the one that this log \
         was used with, or put the object back from a backup"
    )]
    Missing { object: String },
    #[error("the snapshot object {object} is unusable ({problem}); put it back from a backup")]
    Corrupt { object: String, problem: String },
}

impl Error {
    /// Whether to wait a little and make the same call again.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable { .. })
    }

    pub fn unavailable(reason: impl Display) -> Self {
        Self::Unavailable { reason: reason.to_string() }
    }

    pub(crate) fn corrupt(object: impl Display, problem: impl Display) -> Self {
        Self::Corrupt { object: object.to_string(), problem: problem.to_string() }
    }
}
