//! What snapshots need from an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

use crate::Error;

/// A flat set of immutable objects. A call that fails may still take effect, even much later.
#[async_trait]
pub trait ObjectStore: Send + Sync + 'static {
    /// Stores all of an object or none of it, and returns once it is durable and visible.
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error>;

    /// Returns as much of `part` as the object has, or [`Error::Missing`].
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error>;

    /// Every object, in any order.
    async fn list(&self) -> Result<Vec<Listed>, Error>;

    /// Succeeds also if there is no such object.
    async fn delete(&self, name: &str) -> Result<(), Error>;
}

/// Some bytes of an object, at least one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Part {
    Range(Range<u64>),
    Last(u64),
}

impl Part {
    /// What an object of `size` bytes has of this part.
    pub fn within(&self, size: u64) -> Range<u64> {
        match self {
            Self::Range(range) => range.start.min(size)..range.end.min(size),
            Self::Last(bytes) => size.saturating_sub(*bytes)..size,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    pub name: String,
    pub bytes: u64,
}
