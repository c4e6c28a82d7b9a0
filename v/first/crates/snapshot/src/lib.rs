//! Segments, checkpoints and compaction on an object store.
//!
//! To this crate a partition is a map from byte keys to byte values. A key's first byte is its
//! *kind*. Each kind of each partition is kept as a *stack* of sorted, immutable *segments*, oldest
//! first; of two entries with one key, the one in the newer segment counts.
//!
//! At a checkpoint a worker stores one object: a new segment for every stack that changed, and a
//! *manifest* of all the segments that now make up its partitions. The object's name follows from
//! the view, the epoch and the worker, so the [`Checkpoint`] that the control log announces is all
//! that a reader needs. In the background an owner merges its segments into new objects, which
//! take effect by appearing in a later manifest.
//!
//! Invariants:
//!
//! - A name is never given to two different objects. So a PUT can be repeated, and an evicted
//!   worker can only add garbage.
//! - A manifest names only objects that were stored before it, and its own.
//! - A manifest names only what the one before it named, and objects that are new. Across views,
//!   "the one before" is in the newest announced checkpoint. So an object that an announced
//!   checkpoint has dropped is never needed again, which is all that clean-up relies on.
//! - Every byte that is used has passed a checksum that also covers its object's name and its
//!   place there. A missing or damaged object is an error, never an empty partition.
//!
//! Left out: clocks, threads, retries and pacing, which are the caller's, so that a simulator can
//! run all of this on one thread. Only the `backend` module, which opens real stores, needs tokio.

mod backend;
mod block;
mod clean;
mod compaction;
mod error;
mod fetch;
mod load;
mod manifest;
mod memory;
mod merge;
mod name;
mod policy;
mod segment;
mod settings;
mod slice;
mod spawner;
mod store;
mod writer;

use std::sync::Arc;

#[cfg(doc)]
use epochwright_cluster::Checkpoint;

pub use backend::{OpenError, StoreAddress, TokioSpawner, open};
pub use clean::Cleaned;
pub use compaction::Compaction;
pub use error::Error;
pub use load::Sink;
pub use memory::MemoryStore;
pub use settings::Settings;
pub use spawner::{InlineSpawner, Spawner};
pub use store::{Listed, ObjectStore, Part};
pub use writer::{Staged, Writer};

/// One cluster's snapshots: [`load`](Self::load) partitions from them, [`resume`](Self::resume)
/// writing them in a new view, and [`clean`](Self::clean) up behind them.
#[derive(Clone)]
pub struct Snapshots {
    store: Arc<dyn ObjectStore>,
    spawner: Arc<dyn Spawner>,
    settings: Settings,
}

impl Snapshots {
    pub fn new(store: Arc<dyn ObjectStore>, spawner: Arc<dyn Spawner>, settings: Settings) -> Self {
        Self { store, spawner, settings }
    }
}
