//! A timer: a call that an entity has scheduled for later.
//!
//! It is one entry of the map [`TIMERS`] on the entity that scheduled it, under its name. So an abort,
//! a checkpoint, a move and a deletion treat it as they treat any other state. It names its function
//! as text, because function IDs differ between versions.
//!
//! A timer without a name is given one: [`UNNAMED`], its time, and random bytes. So an entity with many
//! of them adds at one end of its map and removes at the other, and few nodes of the tree change.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::key::{EntityKey, KeyHead, TypeTag};
use super::row::Row;
use crate::actions::continuation::timer_arguments;
use crate::{FieldId, Position, RequestHash, Secret, limits};

/// No field of an application can have this name.
pub(crate) const TIMERS: FieldId = FieldId::named("\0timers");

/// What a timer's transaction returns if the timer was cancelled or replaced before its turn.
/// One that runs returns nothing.
pub(crate) const CANCELLED: &[u8] = b"cancelled";

/// No other name begins with this byte, since names are UTF-8.
const UNNAMED: u8 = 0xff;
/// They last until the year 4253.
const TIME_BYTES: usize = 7;
pub(crate) const LAST_TIME: u64 = (1 << (8 * TIME_BYTES)) - 1;

type Name = SmallVec<[u8; 32]>;

/// The name of a timer that was given none. It takes another's place only if that is of the same entity
/// and microsecond, and then once in 2^64 times.
pub(crate) fn unnamed(due: u64, random: u64) -> Name {
    [UNNAMED].into_iter().chain(time_bytes(due)).chain(random.to_le_bytes()).collect()
}

pub(crate) fn is_unnamed(name: &[u8]) -> bool {
    name.starts_with(&[UNNAMED])
}

fn time_bytes(time: u64) -> [u8; TIME_BYTES] {
    *time.to_be_bytes().last_chunk().expect("it is shorter")
}

/// Reads [`time_bytes`] from the start of longer bytes.
fn leading_time(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().expect("a time and more")) >> 8
}

impl Row {
    /// The encoded [`Timer`] of this name. Only the entity's owner may ask.
    pub(crate) fn timer(&self, name: &[u8]) -> Option<&[u8]> {
        self.maps().tree(TIMERS)?.get(name)
    }
}

/// The value of an entry of [`TIMERS`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timer<'a> {
    /// See [`due`](Self::due). It is 0 if the name has the time.
    pub(crate) time: u64,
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

    /// Whether an engine could have stored this as the timer `name` of `entity`.
    pub(crate) fn is_valid(entity: &[u8], name: &[u8], stored: &'a [u8]) -> bool {
        let is_named = crate::text(name).is_ok() && name.len() <= limits::TIMER_NAME_BYTES;
        let is_unnamed = name.len() == unnamed(0, 0).len() && name[0] == UNNAMED;
        (is_named || is_unnamed)
            && KeyHead::split(entity).is_some_and(|(_, key)| crate::text(key).is_ok())
            && postcard::from_bytes(stored).is_ok_and(|timer: Self| timer.time <= LAST_TIME)
    }

    /// In microseconds since 1970. It is always later than the epoch that scheduled it, so a timer
    /// that is due differs from any that replaces it.
    pub(crate) fn due(&self, name: &[u8]) -> u64 {
        name.strip_prefix(&[UNNAMED]).map_or(self.time, leading_time)
    }

    /// Its arguments as the application gave them.
    pub(crate) fn json(&self) -> &'a [u8] {
        timer_arguments(self.arguments).0
    }

    /// Whether it was set on an entity that had been deleted.
    pub(crate) fn is_orphan(&self) -> bool {
        timer_arguments(self.arguments).1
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

/// What the index keeps of a timer, in bytes that sort by time: that time, the hash of its entity's key,
/// and its name, without the time if it has none of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TimerRef<'a>(#[serde(with = "serde_bytes")] pub(crate) &'a [u8]);

impl TimerRef<'_> {
    pub(crate) fn encode(due: u64, entity_hash: u64, name: &[u8]) -> SmallVec<[u8; 64]> {
        let mut bytes = SmallVec::from_slice(&time_bytes(due));
        bytes.extend_from_slice(&entity_hash.to_le_bytes());
        bytes.extend_from_slice(name);
        if name.starts_with(&[UNNAMED]) {
            let time = bytes.len() - name.len() + 1;
            bytes.drain(time..time + TIME_BYTES);
        }
        bytes
    }

    pub(crate) fn due(self) -> u64 {
        leading_time(self.0)
    }

    pub(crate) fn entity_hash_and_name(self) -> (u64, Name) {
        let (time, rest) = self.0.split_at(TIME_BYTES);
        let (hash, name) = rest.split_first_chunk().expect("a hash");
        let mut name = Name::from_slice(name);
        if name.starts_with(&[UNNAMED]) {
            name.insert_from_slice(1, time);
        }
        (u64::from_le_bytes(*hash), name)
    }
}

/// Tells a timer from every other that is pending, in bytes that sort by its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TimerId<'a>(#[serde(with = "serde_bytes")] pub(crate) &'a [u8]);

impl<'a> TimerId<'a> {
    pub(crate) fn encode(due: u64, entity: &[u8], name: &[u8]) -> SmallVec<[u8; 96]> {
        let mut bytes = SmallVec::from_slice(&time_bytes(due));
        bytes.push(name.len() as u8);
        bytes.extend_from_slice(name);
        bytes.extend_from_slice(entity);
        bytes
    }

    pub(crate) fn due(self) -> u64 {
        leading_time(self.0)
    }

    /// Its name, and the stored key of the entity that has it.
    pub(crate) fn name_and_entity(self) -> (&'a [u8], &'a [u8]) {
        self.0[TIME_BYTES + 1..].split_at(self.0[TIME_BYTES].into())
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

    /// Whether an engine could have encoded this.
    pub(crate) fn is_valid(bytes: &'a [u8]) -> bool {
        let Ok(Self { id, stored }) = postcard::from_bytes(bytes) else { return false };
        let Some([length, rest @ ..]) = id.0.get(TIME_BYTES..) else { return false };
        let parts = rest.split_at_checked(usize::from(*length));
        parts.is_some_and(|(name, entity)| Timer::is_valid(entity, name, stored))
    }

    /// The arguments that the engine has put after it, in place of the timer's own.
    pub(crate) fn supplied(bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (_, rest) =
            postcard::take_from_bytes::<Self>(bytes).expect("an engine encoded this timer");
        (!rest.is_empty()).then_some(rest)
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
    pub(crate) supplied: Option<Vec<u8>>,
}
