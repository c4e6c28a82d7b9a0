//! Watches in a test.

use std::marker::PhantomData;

use epochwright_engine::Call;
use serde::de::DeserializeOwned;

use super::routes::{Queue, decode};
use super::visitor::Identity;
use super::{Kit, Outcome};
use crate::Functions;
use crate::route::{Route, Unchecked};

pub struct Watched<'kit>(pub(super) Queue<'kit>);

/// A function's present outcome, and then each newer one that differs. It never waits: `next` gives `None`
/// while nothing has changed, and may be called again later.
pub struct Watch<'kit, T> {
    kit: &'kit Kit,
    identity: Identity,
    names: (&'static str, String, &'static str),
    arguments: Vec<u8>,
    last: Option<Outcome<Vec<u8>>>,
    result: PhantomData<T>,
}

impl Kit {
    /// A typed reference whose methods return a [`Watch`]. They must change nothing.
    pub fn watch<E: Functions>(&self, key: &str) -> E::Ref<Watched<'_>> {
        E::reference(Watched(Queue { kit: self, identity: Identity::Token, key: key.into() }))
    }
}

impl<'kit> Route for Watched<'kit> {
    type Reply<T> = Watch<'kit, T>;
    type Arguments = Unchecked;
    type Result = Unchecked;

    fn call<E: Functions, T>(&self, function: usize, arguments: &[u8]) -> Watch<'kit, T> {
        let Queue { kit, identity, key } = &self.0;
        let names = (E::NAME, key.clone(), E::DECLARATIONS[function].name);
        let (identity, arguments) = (identity.clone(), arguments.into());
        Watch { kit, identity, names, arguments, last: None, result: PhantomData }
    }
}

impl<T: DeserializeOwned> Iterator for Watch<'_, T> {
    type Item = Outcome<T>;

    fn next(&mut self) -> Option<Outcome<T>> {
        let (entity, ref key, function) = self.names;
        let call = Call { entity, key, function, arguments: &self.arguments };
        let ticket = self.kit.cluster.borrow_mut().read_as(&self.identity, call);
        let outcome = ticket.and_then(|ticket| self.kit.finish(ticket).outcome);
        (self.last.replace(outcome.clone()).as_ref() != Some(&outcome)).then(|| decode(outcome))
    }
}
