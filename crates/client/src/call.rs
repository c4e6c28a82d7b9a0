//! A call, serialized as one line of a batch.

use std::time::{Duration, SystemTime};

use epochwright_api::sets::SortedSets;
use epochwright_api::tokens::{has_some_null, is_finite};
use rand::TryRngCore;
use rand::rngs::OsRng;
use serde::Serialize;

use crate::{Error, Problem};

const MAX_ID_BYTES: usize = 128;

/// One function to run, with its request ID.
#[derive(Clone, Debug)]
pub struct Call {
    id: String,
    /// A JSON object with everything but the ID.
    rest: Vec<u8>,
    pub(crate) traceparent: Option<String>,
    pub(crate) is_read: bool,
    /// Whether a `retry` is its reply.
    pub(crate) yields_to: fn(&Problem) -> bool,
}

#[derive(Serialize)]
struct Rest<'a, A> {
    entity: &'a str,
    key: &'a str,
    function: &'a str,
    args: &'a A,
}

impl Call {
    /// Creates a call with a random ID. `arguments` must serialize to a JSON object, with no infinity,
    /// no NaN and no `Some(None)`.
    pub fn new(
        entity: &str,
        key: &str,
        function: &str,
        arguments: &impl Serialize,
    ) -> Result<Self, Error> {
        let args = &SortedSets(arguments);
        let mut rest = serde_json::to_string(&Rest { entity, key, function, args })
            .map_err(|error| Error::Usage(format!("the arguments are not JSON: {error}")))?;
        if rest.contains("null") {
            if !is_finite(arguments) {
                return Err(Error::Usage("JSON has no infinity and no NaN".into()));
            }
            if has_some_null(arguments) {
                let problem = "`Some(None)` would be read as `None`. If the function expects that \
                               `null`, pass `json!(arguments)`";
                return Err(Error::Usage(problem.into()));
            }
        }
        // Raw JSON may have line breaks between its tokens.
        if rest.contains('\n') {
            rest.retain(|it| it != '\n');
        }
        Ok(Self {
            id: random_id(),
            rest: rest.into_bytes(),
            traceparent: None,
            yields_to: |_| false,
            is_read: false,
        })
    }

    /// Sets the request ID. Calls with the same ID take effect once, whoever sends them and
    /// whenever.
    #[must_use]
    pub fn with_id(self, id: impl Into<String>) -> Self {
        Self { id: id.into(), ..self }
    }

    /// Makes the call part of a trace, given the W3C `traceparent` of the caller's span.
    #[must_use]
    pub fn with_traceparent(self, traceparent: impl Into<String>) -> Self {
        Self { traceparent: Some(traceparent.into()), ..self }
    }

    /// Turns off retries on overload: if the cluster answers `overloaded`, that is this call's
    /// reply. That attempt has no effect, but an earlier one that timed out still may.
    #[must_use]
    pub fn unless_overloaded(self) -> Self {
        Self { yields_to: |it| it.code == "overloaded", ..self }
    }

    /// The same for a blocked topic. Runners use it.
    #[doc(hidden)]
    #[must_use]
    pub fn unless_topic_blocked(self) -> Self {
        Self { yields_to: |it| it.message == epochwright_api::TOPIC_BLOCKED, ..self }
    }

    /// Makes the call's ID expire after `lifetime`, by this machine's clock. After that
    /// the cluster forgets the ID, and the call's outcome can no longer be looked up.
    #[must_use]
    pub fn with_lifetime(self, lifetime: Duration) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let second = now.saturating_add(lifetime).as_secs().saturating_add(1);
        let id = format!("until:{second}:{}", self.id);
        self.with_id(id)
    }

    /// Sends the call as a read, which is faster and leaves nothing in the cluster. If the function
    /// would change anything, the read is rejected with `not_read_only`. A read's ID is only a
    /// label.
    #[must_use]
    pub fn into_read(self) -> Self {
        Self { is_read: true, ..self }
    }

    /// The request ID, which is the same in every attempt.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// A gateway does not repeat a very long ID, so its rejection could not be matched to the call.
    pub(crate) fn check_id(&self) -> Result<(), Problem> {
        let length = self.id.len();
        let problem = || Problem {
            code: "bad_request".into(),
            message: format!("a request ID must have 1 to {MAX_ID_BYTES} bytes, not {length}"),
        };
        (1..=MAX_ID_BYTES).contains(&length).then_some(()).ok_or_else(problem)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.id.len() + self.rest.len() + self.traceparent.as_ref().map_or(0, String::len)
    }

    /// Writes the ID first, so that the gateway can name it even if the rest of the line is
    /// invalid.
    pub(crate) fn write_line(&self, body: &mut Vec<u8>) {
        body.extend_from_slice(b"{\"id\":");
        serde_json::to_writer(&mut *body, &self.id).expect("a vector takes any write");
        if let Some(traceparent) = &self.traceparent {
            body.extend_from_slice(b",\"traceparent\":");
            serde_json::to_writer(&mut *body, traceparent).expect("a vector takes any write");
        }
        body.extend_from_slice(if self.is_read { b",\"read\":true," } else { b"," });
        body.extend_from_slice(&self.rest[1..]);
        body.push(b'\n');
    }
}

/// Each ID comes from the kernel. A generator in this process's memory would be copied by a fork, and
/// both copies would make the same IDs.
fn random_id() -> String {
    let mut bytes = [0; 16];
    OsRng.try_fill_bytes(&mut bytes).expect("the system has no source of randomness");
    format!("{:032x}", u128::from_le_bytes(bytes))
}

#[test]
fn a_null_that_stands_for_two_values_is_refused() {
    use std::collections::BTreeMap;

    use serde_json::{Value, json};

    fn is_refused(note: impl Serialize) -> bool {
        let arguments = BTreeMap::from([("note", note)]);
        matches!(Call::new("till", "a", "set", &arguments), Err(Error::Usage(_)))
    }
    assert!(
        is_refused(Some(None::<u8>)) && is_refused([Some(())]) && is_refused(Some(Value::Null))
    );
    assert!(is_refused(f64::NAN));
    assert!(!is_refused(None::<u8>) && !is_refused(Some([None::<u8>])));
    assert!(!is_refused(json!(Some(None::<u8>))));
}

#[test]
fn a_runners_call_that_is_only_slow_is_not_given_up() {
    let call = Call::new("queue", "a", "report", &()).unwrap().unless_topic_blocked();
    let yields = |message: &str| {
        (call.yields_to)(&Problem { code: "unavailable".into(), message: message.into() })
    };
    assert_eq!([epochwright_api::TOPIC_BLOCKED, "no answer in time"].map(yields), [true, false]);
}
