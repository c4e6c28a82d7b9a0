//! What snapshots need from an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Error;

/// An object without data, which a client writes to learn how quick the store is.
pub(crate) const SAMPLE: &str = "write-test-sample";

/// A flat set of immutable objects. A call that fails may still take effect, even much later.
#[async_trait]
pub trait ObjectStore: Send + Sync + 'static {
    /// Stores all of an object or none of it, and returns once it is durable and visible.
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error>;

    /// Returns as much of `part` as the object has, or [`Error::Missing`].
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error>;

    /// The same, but if the store has several endpoints, only two together can say that an object is missing.
    async fn get_confirmed(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.get(name, part).await
    }

    /// Whether a request for this name gets any answer. A denial is one, and needs no second opinion.
    async fn answers(&self, name: &str) -> bool {
        !self.get(name, Part::Last(1)).await.is_err_and(|error| error.believed().is_transient())
    }

    /// Every object, in any order.
    async fn list(&self) -> Result<Vec<Listed>, Error>;

    /// The same, but it may leave out all of each view except one worker's checkpoints and their mirrors.
    /// A wrapper that does not pass it on lists everything.
    async fn skim(&self) -> Result<Vec<Listed>, Error> {
        self.list().await
    }

    /// Succeeds also if there is no such object.
    async fn delete(&self, name: &str) -> Result<(), Error>;
}

/// A non-empty byte range of an object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    Range(Range<u64>),
    Last(u64),
}

impl Part {
    /// This part's byte range in an object of `size` bytes.
    pub fn within(&self, size: u64) -> Range<u64> {
        match self {
            Self::Range(range) => range.start.min(size)..range.end.min(size),
            Self::Last(bytes) => size.saturating_sub(*bytes)..size,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    /// A folder also lists what unfinished PUTs have written, as the object's name, `#` and a number.
    pub name: String,
    pub bytes: u64,
}
