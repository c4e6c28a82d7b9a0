//! An event, as a reader of its topic gets it.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

/// Something that a committed transaction emitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Reading from here goes on with the next event. A repeat of this event has another cursor.
    pub cursor: String,
    /// The transaction's place in the serial order.
    pub position: Vec<i64>,
    /// Counts the transaction's events, from 0.
    pub index: u32,
    /// The type of the entity that emitted it.
    pub entity: String,
    /// That entity's key.
    pub key: String,
    /// What was emitted, as JSON.
    pub value: Box<RawValue>,
}

impl Event {
    /// The same for every repeat of this event, and for no other event. It is fit to be a request ID,
    /// or another service's idempotency key.
    ///
    /// It ends with a hash of the contents, since two clusters use the same positions.
    pub fn id(&self) -> String {
        let position = Vec::from_iter(self.position.iter().map(i64::to_string)).join(":");
        let contents = [&self.entity, "/", &self.key, "/", self.value.get()].concat();
        format!("event:{position}:{}:{:016x}", self.index, xxh3_64(contents.as_bytes()))
    }

    /// Decodes the value.
    pub fn value<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_str(self.value.get())
    }
}
