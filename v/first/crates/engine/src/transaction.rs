//! A call on its way through an epoch.

use serde::{Deserialize, Serialize};

use crate::key::EntityKey;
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

#[derive(Debug)]
pub(crate) struct Transaction {
    pub(crate) identity: Identity,
    pub(crate) root: EntityKey,
    function: FunctionId,
    arguments: Json,
}

impl Transaction {
    pub(crate) fn invocation(&self) -> Invocation<'_> {
        let Self { function, root, arguments, .. } = self;
        Invocation { function: *function, key: root.name(), arguments, result_used: true }
    }
}

/// A transaction on its way to the worker that will run it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PackedTransaction<'a> {
    pub(crate) identity: Identity,
    #[serde(with = "serde_bytes")]
    pub(crate) root: &'a [u8],
    pub(crate) function: FunctionId,
    #[serde(with = "serde_bytes")]
    pub(crate) arguments: &'a [u8],
}

impl PackedTransaction<'_> {
    pub(crate) fn unpack(&self) -> Transaction {
        Transaction {
            identity: self.identity,
            root: EntityKey::from_bytes(self.root),
            function: self.function,
            arguments: Json::from_slice(self.arguments),
        }
    }
}
