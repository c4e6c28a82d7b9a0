//! Errors. An unavailable store is transient, while missing or corrupt data is permanent.

use std::fmt::Display;

use epochwright_engine::{Secret, Unreadable};

use crate::name::ObjectName;

/// A reader that has fallen behind can also find an object missing, because clean-up has correctly
/// deleted it. A missing object means data loss only if the reader's view is still the newest.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the snapshot store is unavailable: {reason}")]
    Unavailable { reason: String },
    #[error(
        "the snapshot object {object} is missing; check that the store is the one that this log \
         was used with, or put the object back from a backup"
    )]
    Missing { object: String },
    /// It is transient. Only a caller that expects no such object, and gives up no data, may believe it.
    #[error("one of the store's endpoints says that {object} is missing, and no other answers")]
    Doubted { object: String },
    #[error("the snapshot object {object} is unusable ({problem}); put it back from a backup")]
    Corrupt { object: String, problem: String },
    #[error(
        "the store is that of cluster {theirs}, but the log is that of cluster {ours}; a new log \
         needs an empty store"
    )]
    Foreign { ours: Secret, theirs: Secret },
    #[error("the store has another cluster's object {object}; a new log needs an empty store")]
    NotEmpty { object: String },
    #[error(
        "the bucket's versioning keeps deleted objects, and {action} is refused with status \
         {status}; allow it, and lift any lock on the objects"
    )]
    Versioned { action: &'static str, status: u16 },
    /// The snapshot is intact, but failed a [`Check`](crate::Check).
    #[error(transparent)]
    Unreadable(Unreadable),
}

impl Error {
    /// Whether the caller should wait briefly and retry.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable { .. } | Self::Doubted { .. })
    }

    /// Whether it says nothing about one object. A search can pass over any other error.
    pub(crate) fn is_outage(&self) -> bool {
        matches!(self, Self::Unavailable { .. })
    }

    /// Takes a single endpoint's word that an object is missing.
    #[must_use]
    pub fn believed(self) -> Self {
        match self {
            Self::Doubted { object } => Self::Missing { object },
            other => other,
        }
    }

    pub fn unavailable(reason: impl Display) -> Self {
        Self::Unavailable { reason: reason.to_string() }
    }

    /// The object that is missing or damaged.
    pub(crate) fn object(&self) -> Option<ObjectName> {
        match self {
            Self::Missing { object } | Self::Corrupt { object, .. } => ObjectName::parse(object),
            _ => None,
        }
    }

    pub(crate) fn corrupt(object: impl Display, problem: impl Display) -> Self {
        Self::Corrupt { object: object.to_string(), problem: problem.to_string() }
    }
}
