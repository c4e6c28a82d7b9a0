//! A timer: a call that an entity has scheduled for later.
//!
//! It is one entry of the map [`TIMERS`] on the entity that scheduled it, under its name. So an abort,
//! a checkpoint, a move and a deletion treat it as they treat any other state. It names its function
//! as text, because function IDs differ between versions.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::key::{EntityKey, TypeTag};
use super::row::Row;
use crate::{FieldId, Position, RequestHash, Secret};

/// No field of an application can have this name.
pub(crate) const TIMERS: FieldId = FieldId::named("\0timers");

/// What a timer's transaction returns if the timer was cancelled or replaced before its turn.
/// One that runs returns nothing.
pub(crate) const CANCELLED: &[u8] = b"cancelled";

impl Row {
    /// The encoded [`Timer`] of this name. Only the entity's owner may ask.
    pub(crate) fn timer(&self, name: &[u8]) -> Option<&[u8]> {
        self.maps().tree(TIMERS)?.get(name)
    }
}

/// The value of an entry of [`TIMERS`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timer<'a> {
    /// In microseconds since 1970. It is always later than the epoch that scheduled it, so a timer
    /// that is due differs from any that replaces it.
    pub(crate) due: u64,
    pub(crate) function: &'a str,
    /// The entity to call, unless it is the one that has the timer.
    pub(crate) target: Option<(TypeTag, &'a str)>,
    #[serde(with = "serde_bytes")]
    pub(crate) arguments: &'a [u8],
}

/// Stands for the timers of one function, which wait in a queue of their own.
pub(crate) type QueueId = u32;

impl<'a> Timer<'a> {
    pub(crate) fn decode(stored: &'a [u8]) -> Self {
        postcard::from_bytes(stored).expect("an engine stored this timer")
    }

    /// The type whose function it calls, if a timer of `entity`.
    pub(crate) fn tag(&self, entity: &[u8]) -> TypeTag {
        let own = || *entity.first_chunk().expect("a key starts with its type");
        self.target.map_or_else(own, |(tag, _)| tag)
    }

    pub(crate) fn queue(&self, entity: &[u8]) -> QueueId {
        FieldId(u32::from_le_bytes(self.tag(entity))).converted(self.function).0
    }
}

/// Tells a timer from every other that is pending, in bytes that sort by its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TimerId<'a>(#[serde(with = "serde_bytes")] pub(crate) &'a [u8]);

impl<'a> TimerId<'a> {
    /// They last until the year 4253.
    const TIME_BYTES: usize = 7;
    pub(crate) const LAST_TIME: u64 = (1 << (8 * Self::TIME_BYTES)) - 1;

    pub(crate) fn encode(due: u64, entity: &[u8], name: &[u8]) -> SmallVec<[u8; 96]> {
        let mut bytes = SmallVec::from_slice(&due.to_be_bytes()[8 - Self::TIME_BYTES..]);
        bytes.push(name.len() as u8);
        bytes.extend_from_slice(name);
        bytes.extend_from_slice(entity);
        bytes
    }

    pub(crate) fn due(self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a time and a length")) >> 8
    }

    /// Its name, and the stored key of the entity that has it.
    pub(crate) fn name_and_entity(self) -> (&'a [u8], &'a [u8]) {
        self.0[Self::TIME_BYTES + 1..].split_at(self.0[Self::TIME_BYTES].into())
    }

    /// What stands for a request ID. It lies in the entity's partition, so the transaction's disposition
    /// comes back to the worker that has the timer.
    pub(crate) fn request(self, secret: &Secret, entity: &EntityKey) -> RequestHash {
        RequestHash::of(secret, self.0).in_partition_of(entity.hash())
    }
}

/// A timer that has fallen due, as its transaction carries it in place of arguments.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DueTimer<'a> {
    #[serde(borrow)]
    pub(crate) id: TimerId<'a>,
    /// The encoded [`Timer`].
    #[serde(with = "serde_bytes")]
    pub(crate) stored: &'a [u8],
}

impl<'a> DueTimer<'a> {
    pub(crate) fn decode(bytes: &'a [u8]) -> Self {
        postcard::from_bytes(bytes).expect("an engine encoded this timer")
    }
}

/// A timer that has run, for tests to hold against the oracle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimerRun {
    pub position: Position,
    pub request: RequestHash,
    pub function: String,
    /// The code and the message, if it aborted.
    pub abort: Option<(String, String)>,
    pub(crate) id: Vec<u8>,
}
