//! Calls to a running cluster, by name or through the same typed references that functions use.
//!
//! `docs/guide/clients.md` describes what a client does by itself.

use std::pin::Pin;

pub use epochwright_client::*;
use serde::de::DeserializeOwned;

use crate::Functions;
use crate::application::Declaration;
use crate::route::{Route, Unchecked};

/// Gives a [`Client`] typed references.
pub trait Entities {
    /// A typed reference whose methods return futures. It sends `#[read_only]` functions as reads.
    fn entity<E: Functions>(&self, key: &str) -> E::Ref<Remote>;

    /// A typed reference for a single call with the request ID `id`. Use it where the caller itself
    /// may be run again.
    fn entity_with_id<E: Functions>(&self, key: &str, id: &str) -> E::Ref<Remote>;
}

impl Entities for Client {
    fn entity<E: Functions>(&self, key: &str) -> E::Ref<Remote> {
        E::reference(Remote { client: self.clone(), key: key.into(), id: None })
    }

    fn entity_with_id<E: Functions>(&self, key: &str, id: &str) -> E::Ref<Remote> {
        E::reference(Remote { client: self.clone(), key: key.into(), id: Some(id.into()) })
    }
}

/// The route from a client's typed reference to its entity.
#[derive(Clone)]
pub struct Remote {
    client: Client,
    key: String,
    id: Option<String>,
}

impl Route for Remote {
    type Reply<T> = Pin<Box<dyn Future<Output = Result<T, Error>> + Send>>;
    type Arguments = Unchecked;
    type Result = Unchecked;

    fn call<E: Functions, T: DeserializeOwned + 'static>(
        &self,
        function: usize,
        arguments: &[u8],
    ) -> Self::Reply<T> {
        let arguments: &serde_json::value::RawValue =
            serde_json::from_slice(arguments).expect("a typed reference writes JSON");
        let Declaration { name, read_only, .. } = E::DECLARATIONS[function];
        let call = self.client.prepare(E::NAME, &self.key, name, &arguments);
        let (client, id) = (self.client.clone(), self.id.clone());
        Box::pin(async move {
            let call = match id {
                Some(id) => call?.with_id(id),
                None if read_only => call?.into_read(),
                None => call?,
            };
            client.send(call).await?.into_result()
        })
    }

    fn refuse<T: 'static>(&self, problem: String) -> Self::Reply<T> {
        Box::pin(async { Err(Error::Usage(problem)) })
    }
}
