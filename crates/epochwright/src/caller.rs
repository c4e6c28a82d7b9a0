//! Who began a transaction.

use epochwright_engine as engine;

/// What [`Entity::caller`](crate::Entity::caller) gives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Caller {
    /// An end user, with the subject of their token.
    User(String),
    /// A request without a token, at a gateway that takes end users.
    Anonymous,
    /// A client with one of the cluster's own tokens, or of a cluster that needs none.
    Token,
    /// A timer, a job or a continuation.
    System,
}

impl Caller {
    pub(crate) fn of(caller: engine::Caller<'_>) -> Self {
        match caller {
            engine::Caller::User(subject) => Self::User(subject.into()),
            engine::Caller::Anonymous => Self::Anonymous,
            engine::Caller::Token => Self::Token,
            engine::Caller::System => Self::System,
        }
    }

    /// The user, if it is one.
    pub fn subject(&self) -> Option<&str> {
        if let Self::User(subject) = self { Some(subject) } else { None }
    }
}
