//! Typed calls from a test.

use std::marker::PhantomData;

use epochwright_engine::{Call, Position, indexes};
use serde::de::DeserializeOwned;

use super::visitor::Identity;
use super::{Kit, Outcome};
use crate::Functions;
use crate::index::{Page, Reader};
use crate::route::{Route, Unchecked};

pub struct Queue<'kit> {
    pub(super) kit: &'kit Kit,
    pub(super) identity: Identity,
    pub(super) key: String,
}

pub struct Immediate<'kit>(pub(super) Queue<'kit>);

impl<'kit> Route for Queue<'kit> {
    type Reply<T> = Queued<'kit, T>;
    type Arguments = Unchecked;
    type Result = Unchecked;

    fn call<E: Functions, T>(&self, function: usize, arguments: &[u8]) -> Queued<'kit, T> {
        let function = E::DECLARATIONS[function].name;
        self.kit.submit_as(
            &self.identity,
            Call { entity: E::NAME, key: &self.key, function, arguments },
        )
    }
}

impl Route for Immediate<'_> {
    type Reply<T> = Outcome<T>;
    type Arguments = Unchecked;
    type Result = Unchecked;

    fn call<E: Functions, T: DeserializeOwned + 'static>(
        &self,
        function: usize,
        arguments: &[u8],
    ) -> Outcome<T> {
        self.0.call::<E, T>(function, arguments).outcome()
    }
}

impl Reader for &Kit {
    type Reply<T> = Outcome<T>;

    fn read<T>(
        &self,
        (entity, index): (&str, &str),
        query: &indexes::Query,
        finish: fn(Page) -> T,
    ) -> Outcome<T> {
        let function = &format!("{entity}.{index}");
        let arguments = &serde_json::to_vec(query).expect("a vector takes any write");
        self.submit(Call { entity: indexes::TYPE, key: "0", function, arguments })
            .outcome()
            .map(finish)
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
        decode(self.kit.finish(self.ticket.clone()?).outcome)
    }

    /// Runs every waiting call, and returns this one's place in the serial order, unless it was
    /// rejected.
    pub fn position(&self) -> Option<Position> {
        let ticket = *self.ticket.as_ref().ok()?;
        Some(self.kit.finish(ticket).position)
    }
}

pub(super) fn decode<T: DeserializeOwned>(outcome: Outcome<Vec<u8>>) -> Outcome<T> {
    Ok(serde_json::from_slice(&outcome?).expect("a result can be read back as its own type"))
}
