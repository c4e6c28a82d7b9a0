//! A kit's calls as an end user, or without a token.

use epochwright_engine::allow::ROLES_CLAIM;
use epochwright_engine::{Allow, Call, Caller};
use serde_json::Value;

use super::routes::{Immediate, Queue};
use super::watch::Watched;
use super::{Kit, Outcome};
use crate::Functions;

/// Whose token a call comes with.
#[derive(Clone)]
pub enum Identity {
    Token,
    Anonymous,
    /// With the token's subject and its claims.
    User(String, Value),
}

impl Identity {
    pub(super) fn caller(&self) -> Caller<'_> {
        match self {
            Self::Token => Caller::Token,
            Self::Anonymous => Caller::Anonymous,
            Self::User(subject, _) => Caller::User(subject),
        }
    }

    pub(super) fn may_call(&self, marks: &[Allow], key: &str, is_read: bool) -> bool {
        let held = match self {
            Self::Token => return true,
            Self::Anonymous => Vec::new(),
            Self::User(_, claims) => {
                marks.iter().filter(|mark| mark.is_held(claims, ROLES_CLAIM)).cloned().collect()
            }
        };
        marks.iter().any(|mark| mark.admits(self.caller(), &held, key, is_read))
    }
}

/// A client of a [`Kit`] that gets `forbidden` where a gateway would give it. Unlike a gateway, a kit shows
/// it the message of a panic.
pub struct Visitor<'kit> {
    kit: &'kit Kit,
    identity: Identity,
}

impl Kit {
    /// A client whose token has this subject.
    pub fn user(&self, subject: &str) -> Visitor<'_> {
        self.user_with_claims(subject, Value::Null)
    }

    /// The same with claims, such as `json!({"roles": ["staff"]})`.
    pub fn user_with_claims(&self, subject: &str, claims: Value) -> Visitor<'_> {
        Visitor { kit: self, identity: Identity::User(subject.into(), claims) }
    }

    /// A client without a token.
    pub fn anonymous(&self) -> Visitor<'_> {
        Visitor { kit: self, identity: Identity::Anonymous }
    }
}

impl<'kit> Visitor<'kit> {
    /// As [`Kit::entity`].
    pub fn entity<E: Functions>(&self, key: &str) -> E::Ref<Immediate<'kit>> {
        E::reference(Immediate(self.route(key)))
    }

    /// As [`Kit::queue`].
    pub fn queue<E: Functions>(&self, key: &str) -> E::Ref<Queue<'kit>> {
        E::reference(self.route(key))
    }

    /// As [`Kit::watch`].
    pub fn watch<E: Functions>(&self, key: &str) -> E::Ref<Watched<'kit>> {
        E::reference(Watched(self.route(key)))
    }

    /// As [`Kit::call`].
    pub fn call(
        &self,
        entity: &str,
        key: &str,
        function: &str,
        arguments: Value,
    ) -> Outcome<Value> {
        let arguments = arguments.to_string();
        let call = Call { entity, key, function, arguments: arguments.as_bytes() };
        self.kit.submit_as(&self.identity, call).outcome()
    }

    fn route(&self, key: &str) -> Queue<'kit> {
        Queue { kit: self.kit, identity: self.identity.clone(), key: key.into() }
    }
}
