//! A call, ready to be a line of a batch.

use std::time::{Duration, SystemTime};

use serde::Serialize;

use crate::Error;

/// One function to run, with its request ID.
#[derive(Clone, Debug)]
pub struct Call {
    id: String,
    /// A JSON object with everything but the ID.
    rest: Vec<u8>,
    pub(crate) is_read: bool,
    pub(crate) yields_to_overload: bool,
}

#[derive(Serialize)]
struct Rest<'a, A> {
    entity: &'a str,
    key: &'a str,
    function: &'a str,
    args: &'a A,
}

impl Call {
    /// It gets a random ID. `arguments` must serialize to a JSON object.
    pub fn new(
        entity: &str,
        key: &str,
        function: &str,
        arguments: &impl Serialize,
    ) -> Result<Self, Error> {
        let mut rest = serde_json::to_vec(&Rest { entity, key, function, args: arguments })
            .map_err(|error| Error::Usage(format!("the arguments are not JSON: {error}")))?;
        // Raw JSON may have line breaks between its tokens.
        rest.retain(|&byte| byte != b'\n');
        Ok(Self { id: random_id(), rest, yields_to_overload: false, is_read: false })
    }

    /// Calls with the same ID take effect once, whoever sends them and whenever.
    #[must_use]
    pub fn with_id(self, id: impl Into<String>) -> Self {
        Self { id: id.into(), ..self }
    }

    /// If the cluster says `overloaded`, that is this call's reply, and it is not sent again. As
    /// after any `retry`, it may still take effect.
    #[must_use]
    pub fn unless_overloaded(self) -> Self {
        Self { yields_to_overload: true, ..self }
    }

    /// Gives it a new ID that expires after `lifetime`, by this machine's clock. From then on the
    /// cluster keeps nothing of the ID, and the call's outcome can no longer be asked for.
    #[must_use]
    pub fn with_lifetime(self, lifetime: Duration) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let second = now.saturating_add(lifetime).as_secs().saturating_add(1);
        self.with_id(format!("until:{second}:{}", random_id()))
    }

    /// Has it sent as a read, which is quicker and leaves nothing in the cluster. If the function would
    /// change anything, it is rejected with `not_read_only`. Its ID is then only a label.
    #[must_use]
    pub fn into_read(self) -> Self {
        Self { is_read: true, ..self }
    }

    /// The request ID that the call is sent with, however often that is.
    pub fn id(&self) -> &str {
        &self.id
    }

    pub(crate) fn bytes(&self) -> usize {
        self.id.len() + self.rest.len()
    }

    /// The ID comes first, so that the gateway can name it whatever is wrong with the rest.
    pub(crate) fn write_line(&self, body: &mut Vec<u8>) {
        body.extend_from_slice(b"{\"id\":");
        serde_json::to_writer(&mut *body, &self.id).expect("a vector takes any write");
        body.extend_from_slice(if self.is_read { b",\"read\":true," } else { b"," });
        body.extend_from_slice(&self.rest[1..]);
        body.push(b'\n');
    }
}

fn random_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}
