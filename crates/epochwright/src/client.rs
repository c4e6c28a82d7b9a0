//! Calls to a running cluster, by name or through the same typed references that functions use.
//!
//! `docs/guide/clients.md` describes what a client does by itself.

use std::pin::Pin;
use std::sync::atomic::{AtomicU8, Ordering};

pub use epochwright_client::*;
use epochwright_engine::indexes;
use serde::de::DeserializeOwned;

use crate::application::Declaration;
use crate::index::{Page, Query, Reader};
use crate::route::{Route, Unchecked};
use crate::{Entity, Functions, Index};

/// Gives a [`Client`] typed references.
pub trait Entities {
    /// A typed reference whose methods return futures. It sends `#[read_only]` functions as reads.
    fn entity<E: Functions>(&self, key: &str) -> E::Ref<Remote>;

    /// A typed reference for a single call with the request ID `id`. Use it where the caller itself
    /// may be run again.
    fn entity_with_id<E: Functions>(&self, key: &str, id: &str) -> E::Ref<Remote>;

    /// A typed reference whose methods return a [`Watch`] of their results. They must change nothing.
    fn watch_entity<E: Functions>(&self, key: &str) -> E::Ref<Watched>;

    /// All of an index. Its pages are fetched with reads.
    fn index<E: Entity>(&self, index: Index<E>) -> Query<'static, Client, E>;

    /// The same by name, as in `index_named("order", "by_show")`.
    fn index_named<'a>(&self, entity: &'a str, index: &'a str) -> Query<'a, Client, ()>;
}

impl Reader for Client {
    type Reply<T> = Pin<Box<dyn Future<Output = Result<T, Error>> + Send>>;

    fn read<T: 'static>(
        &self,
        (entity, index): (&str, &str),
        query: &indexes::Query,
        finish: fn(Page) -> T,
    ) -> Self::Reply<T> {
        // The key only chooses the worker that runs the query.
        static TURN: AtomicU8 = AtomicU8::new(0);
        let key = TURN.fetch_add(1, Ordering::Relaxed).to_string();
        let call = self.prepare(indexes::TYPE, &key, &format!("{entity}.{index}"), query);
        let client = self.clone();
        Box::pin(async move { client.send(call?.into_read()).await?.into_result().map(finish) })
    }
}

impl Entities for Client {
    fn index<E: Entity>(&self, index: Index<E>) -> Query<'static, Client, E> {
        Query::new(self.clone(), (E::NAME, index.name))
    }

    fn index_named<'a>(&self, entity: &'a str, index: &'a str) -> Query<'a, Client, ()> {
        Query::new(self.clone(), (entity, index))
    }

    fn entity<E: Functions>(&self, key: &str) -> E::Ref<Remote> {
        E::reference(Remote { client: self.clone(), key: key.into(), id: None })
    }

    fn entity_with_id<E: Functions>(&self, key: &str, id: &str) -> E::Ref<Remote> {
        E::reference(Remote { client: self.clone(), key: key.into(), id: Some(id.into()) })
    }

    fn watch_entity<E: Functions>(&self, key: &str) -> E::Ref<Watched> {
        E::reference(Watched { client: self.clone(), key: key.into() })
    }
}

/// The route of a client's typed watches.
#[derive(Clone)]
pub struct Watched {
    client: Client,
    key: String,
}

impl Route for Watched {
    type Reply<T> = Result<Watch<T>, Error>;
    type Arguments = Unchecked;
    type Result = Unchecked;

    fn call<E: Functions, T>(&self, function: usize, arguments: &[u8]) -> Self::Reply<T> {
        self.client.watch(E::NAME, &self.key, E::DECLARATIONS[function].name, as_json(arguments))
    }

    fn refuse<T>(&self, problem: String) -> Self::Reply<T> {
        Err(Error::Usage(problem))
    }
}

fn as_json(arguments: &[u8]) -> &serde_json::value::RawValue {
    serde_json::from_slice(arguments).expect("a typed reference writes JSON")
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
        let Declaration { name, read_only, .. } = E::DECLARATIONS[function];
        let call = self.client.prepare(E::NAME, &self.key, name, &as_json(arguments));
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
