//! A call on its way through an epoch.

use serde::{Deserialize, Serialize};

use crate::key::{EntityKey, KeyRef};
use crate::{FunctionId, Invocation, Json, RequestHash, WorkerIndex};

/// A transaction's name within an epoch, and its priority: lower goes first. It follows from the
/// request's place in the log alone, and is negative for one that an earlier epoch carried over.
pub(crate) type Order = i64;

/// Above every [`Order`].
pub(crate) const AFTER_ALL: Order = 1 << 32;

/// An entry in some worker's table for this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handle {
    pub(crate) worker: WorkerIndex,
    pub(crate) index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) order: Order,
    pub(crate) request: RequestHash,
    /// Its entry at the owner of its request ID.
    pub(crate) home: Handle,
}

impl Identity {
    /// How many earlier epochs have carried it over.
    pub(crate) fn age(&self) -> u32 {
        -self.order.div_euclid(AFTER_ALL) as u32
    }
}

/// How an epoch is to treat a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Route {
    /// Repair first, and the serial phase if that does not settle it.
    #[default]
    Ordinary,
    /// Straight to the serial phase.
    Serial,
}

#[derive(Debug)]
pub(crate) struct Transaction {
    pub(crate) identity: Identity,
    pub(crate) route: Route,
    /// It may have hung or killed a worker, so it must not run on guessed state.
    pub(crate) suspect: bool,
    /// Its place in the serial order, if a replay dictates one.
    pub(crate) rank: Option<i64>,
    pub(crate) root: EntityKey,
    function: FunctionId,
    arguments: Json,
}

impl Transaction {
    pub(crate) fn invocation(&self) -> Invocation<'_> {
        let Self { function, root, arguments, .. } = self;
        Invocation { function: *function, key: root.name(), arguments, result_used: true }
    }

    pub(crate) fn pack(&self) -> PackedTransaction<'_> {
        let Self { identity, route, suspect, rank, function, .. } = *self;
        let (root, arguments) = (self.root.as_ref(), &self.arguments[..]);
        PackedTransaction { identity, route, suspect, rank, root, function, arguments }
    }
}

/// A transaction on its way to the worker that will run it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PackedTransaction<'a> {
    pub(crate) identity: Identity,
    pub(crate) route: Route,
    pub(crate) suspect: bool,
    pub(crate) rank: Option<i64>,
    pub(crate) root: KeyRef<'a>,
    pub(crate) function: FunctionId,
    #[serde(with = "serde_bytes")]
    pub(crate) arguments: &'a [u8],
}

impl PackedTransaction<'_> {
    pub(crate) fn unpack(&self) -> Transaction {
        Transaction {
            identity: self.identity,
            route: self.route,
            suspect: self.suspect,
            rank: self.rank,
            root: self.root.to_key(),
            function: self.function,
            arguments: Json::from_slice(self.arguments),
        }
    }
}
