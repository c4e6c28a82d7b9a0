//! Events, from a function's `emit` to the bytes that a topic gets.
//!
//! 1. A run lists what its functions emit, in program order. Each emission is also part of its visit's
//!    trace, so a visit stands only if its entity would have emitted the same.
//! 2. When the epoch closes, the worker that ran a committed transaction numbers its events, and sends
//!    each to the owner of the entity that emitted it (`epoch::events`).
//! 3. That owner keeps them in the entity's partition, in [`EventChunk`]s, until the log has them
//!    (`state::event_outbox`). So all of one entity's events pass through one queue, in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::encoding::{append, read_all};
use crate::model::key::KeyRef;
use crate::{Epoch, FunctionId, PartitionId};

/// A topic's name.
pub type Topic = Arc<str>;

/// For each topic with events that the log may still lack, the oldest epoch that emitted one.
pub type Unpublished = BTreeMap<Topic, Epoch>;

const MAX_TOPIC_BYTES: usize = 100;

/// Says what a topic's name must be, unless this is one. Any Kafka and any file system takes these.
pub fn check_topic(name: &str) -> Result<(), String> {
    let is_legal = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let starts_well = name.starts_with(|first: char| first.is_ascii_alphanumeric());
    if starts_well && name.len() <= MAX_TOPIC_BYTES && name.bytes().all(is_legal) {
        return Ok(());
    }
    Err(format!(
        "a topic's name must be 1 to {MAX_TOPIC_BYTES} ASCII letters, digits, `.`, `_` and `-`, \
         and start with a letter or a digit"
    ))
}

/// One event, as a function emitted it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Emission<'a> {
    #[serde(borrow)]
    pub(crate) entity: KeyRef<'a>,
    /// Any function of that entity, which gives the name of its type.
    pub(crate) function: FunctionId,
    pub(crate) topic: &'a str,
    /// JSON text.
    #[serde(with = "serde_bytes")]
    pub(crate) value: &'a [u8],
}

/// The events of one run, in program order.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Emissions(Vec<u8>);

impl Emissions {
    pub(crate) fn push(&mut self, emission: &Emission) {
        append(&mut self.0, emission);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Emission<'_>> {
        read_all(&self.0)
    }
}

/// One event, as a topic gets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventRecord<'a> {
    /// The entity that emitted it, as `type/key`.
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// One line: a JSON object with `position`, `index`, `entity`, `key` and `value`.
    #[serde(with = "serde_bytes")]
    pub json: &'a [u8],
}

/// Events that the entities of one partition emitted to one topic in one epoch, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventChunk {
    pub topic: Topic,
    pub epoch: Epoch,
    pub partition: PartitionId,
    pub bytes: Bytes,
}

impl EventChunk {
    pub fn records(&self) -> impl Iterator<Item = EventRecord<'_>> {
        read_all(&self.bytes)
    }
}
