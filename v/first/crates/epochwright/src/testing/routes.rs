//! Typed calls from a test.

use std::marker::PhantomData;

use epochwright_engine::{Call, Position};
use serde::de::DeserializeOwned;

use super::{Kit, Outcome};
use crate::Functions;
use crate::route::Route;

pub struct Queue<'kit> {
    pub(super) kit: &'kit Kit,
    pub(super) key: String,
}

pub struct Immediate<'kit>(pub(super) Queue<'kit>);

impl<'kit> Route for Queue<'kit> {
    type Reply<T> = Queued<'kit, T>;

    fn call<E: Functions, T>(&self, function: usize, arguments: &[u8]) -> Queued<'kit, T> {
        let function = E::DECLARATIONS[function].name;
        self.kit.submit(Call { entity: E::NAME, key: &self.key, function, arguments })
    }
}

impl Route for Immediate<'_> {
    type Reply<T> = Outcome<T>;

    fn call<E: Functions, T: DeserializeOwned + 'static>(
        &self,
        function: usize,
        arguments: &[u8],
    ) -> Outcome<T> {
        self.0.call::<E, T>(function, arguments).outcome()
    }
}

/// A call that was sent, and may not have run yet.
pub struct Queued<'kit, T> {
    kit: &'kit Kit,
    /// A rejected call has none.
    ticket: Outcome<usize>,
    result: PhantomData<T>,
}

impl<'kit, T> Queued<'kit, T> {
    pub(super) fn new(kit: &'kit Kit, ticket: Outcome<usize>) -> Self {
        Self { kit, ticket, result: PhantomData }
    }

    /// Runs every waiting call, and returns what became of this one.
    pub fn outcome(&self) -> Outcome<T>
    where
        T: DeserializeOwned,
    {
        let json = self.kit.cluster.borrow_mut().finish(self.ticket.clone()?).outcome?;
        Ok(serde_json::from_slice(&json).expect("a result can be read back as its own type"))
    }

    /// Runs every waiting call, and returns this one's place in the serial order, unless it was
    /// rejected.
    pub fn position(&self) -> Option<Position> {
        let ticket = *self.ticket.as_ref().ok()?;
        Some(self.kit.cluster.borrow_mut().finish(ticket).position)
    }
}
