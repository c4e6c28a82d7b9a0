//! The limits of the token that a request came with.

use std::sync::Arc;

use epochwright_cluster::overload::Client;
use epochwright_engine::actions::is_reserved;
use epochwright_engine::{expiry, imports, indexes};
use epochwright_link::Grant;
use hyper::StatusCode;

use crate::backpressure::Token;
use crate::outcome::Refusal;
use crate::validate::make_id;

/// The default has no limits.
#[derive(Clone, Default)]
pub(crate) struct Caller {
    /// That of a named token.
    pub(crate) grant: Option<Arc<Grant>>,
    /// It is no administrator, so the runtime's own entity types are closed to it.
    pub(crate) only_calls: bool,
    /// `None` unless the gateway knows the token.
    pub(crate) token: Token,
}

impl Caller {
    /// The two tokens without names have numbers above all others, and never the same.
    pub(crate) fn client(&self) -> Client {
        Client(match (&self.grant, self.token) {
            (Some(grant), _) => grant.number,
            (None, Some([low, high, ..])) => {
                (Grant::MAX_NUMBER + 1)
                    | u16::from_le_bytes([low, high]) << 1
                    | u16::from(self.only_calls)
            }
            (None, None) => 0,
        })
    }

    /// A token that may call anything may import. The notes are about request IDs, and are confined as those are.
    pub(crate) fn check_import(&self, job: &str) -> Result<(), Refusal> {
        self.require(|grant| !grant.functions.is_empty(), || "import".into())?;
        self.check_id(job)
    }

    pub(crate) fn check_call(
        &self,
        entity: &str,
        key: &str,
        function: &str,
    ) -> Result<(), Refusal> {
        if entity == imports::TYPE {
            self.check_import(key)
        } else {
            self.check_function(entity, function)
        }
    }

    pub(crate) fn check_function(&self, entity: &str, function: &str) -> Result<(), Refusal> {
        // Reading an index takes the same right as calling a function of its type with that name.
        let index = (entity == indexes::TYPE).then(|| function.rsplit_once('.')).flatten();
        let (entity, function) = index.unwrap_or((entity, function));
        if self.only_calls && is_reserved(entity) {
            return Err(Refusal::NOT_AN_ADMINISTRATOR);
        }
        self.require(
            |grant| grant.may_call(entity, function),
            || format!("call {entity}.{function}"),
        )
    }

    pub(crate) fn check_topic(&self, topic: &str) -> Result<(), Refusal> {
        self.require(|grant| grant.may_read(topic), || format!("read the topic {topic}"))
    }

    pub(crate) fn check_id(&self, id: &str) -> Result<(), Refusal> {
        let prefix = self.id_prefix();
        let is_own = |_: &Grant| expiry::after_expiry(id.as_bytes()).starts_with(prefix.as_bytes());
        self.require(is_own, || format!("use request IDs that do not start with {prefix}"))
    }

    pub(crate) fn check_lookups(&self) -> Result<(), Refusal> {
        self.require(Grant::may_look_up, || "look up requests; send the call again instead".into())
    }

    /// An entity's fields show more than any one function may.
    pub(crate) fn check_browsing(&self) -> Result<(), Refusal> {
        self.require(Grant::may_call_all, || "browse entities".into())
    }

    /// An ID for a call that came without one.
    pub(crate) fn make_id(&self) -> String {
        let mut id = make_id();
        id.insert_str(0, self.id_prefix());
        id
    }

    fn id_prefix(&self) -> &str {
        self.grant.as_ref().and_then(|grant| grant.id_prefix.as_deref()).unwrap_or_default()
    }

    fn require(
        &self,
        allows: impl FnOnce(&Grant) -> bool,
        action: impl FnOnce() -> String,
    ) -> Result<(), Refusal> {
        if self.grant.as_deref().is_none_or(allows) {
            return Ok(());
        }
        let message = format!("this token may not {}", action());
        Err(Refusal::new(StatusCode::FORBIDDEN, "forbidden", message))
    }
}
