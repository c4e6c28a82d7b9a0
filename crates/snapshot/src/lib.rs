//! Segments, checkpoints and compaction on an object store.
//!
//! To this crate, a partition is a map from byte keys to byte values. A key's first byte is its
//! *kind*. Each kind of each partition is stored as a *stack* of sorted, immutable *segments*,
//! oldest first, as in an LSM tree. If two segments have the same key, the newer entry wins.
//!
//! At a checkpoint each worker stores one object. It holds a new segment for every stack that
//! changed, and a *manifest* of all the segments that now make up the worker's partitions. The
//! object's name follows from the view, the epoch and the worker, so a reader needs only the
//! [`Checkpoint`] that the control log announces. In the background, each worker merges its
//! segments into new objects, which take effect when a later manifest names them.
//!
//! A load leaves replies in the store and reads only the hashes of their IDs. The owner looks a
//! reply up when it is needed (`reply_lookup`). Replies whose IDs have expired are dropped
//! (`expiry`). Large values also stay in the store, until [`Writer::fetch_value`] reads them.
//!
//! Invariants:
//!
//! - A name is never given to two different objects. So a PUT can be repeated, and an evicted
//!   worker can only add garbage.
//! - A manifest names only its own object and objects that were stored before it.
//! - A manifest names only objects that the previous manifest named, and new objects. After a view
//!   change, the previous manifest is the one in the newest announced checkpoint. So an object that
//!   an announced checkpoint has dropped is never needed again, which is all that clean-up relies
//!   on.
//! - Every byte that is used has passed a checksum that also covers its object's name and its
//!   offset. A missing or corrupt object is an error, never an empty partition. A read first tries
//!   to repair damage with the object's `parity`, then with its `mirror`. Each worker's `scrub` looks for it.
//! - Damage fails only a read that needs what was lost. Once nothing needs that, the object is
//!   replaced (`mend`).
//!
//! Clocks, threads, retries and pacing are left to the caller, so that a simulator can run this
//! crate on one thread. Only the `backend` module, which opens real stores, needs tokio.

mod audit;
mod backend;
pub mod backup;
mod block;
mod check;
mod claim;
mod clean;
mod compaction;
mod compression;
mod detour;
mod error;
mod expiry;
mod fetch;
mod hints;
mod insistent;
mod load;
mod lost_ids;
mod manifest;
mod memory;
mod mend;
mod merge;
mod mirror;
mod name;
mod parity;
mod policy;
mod progress;
mod purge;
mod reader;
mod reply_lookup;
mod request_ids;
mod sceptical;
mod scrub;
mod segment;
mod select;
mod slice;
mod spawner;
mod store;
mod tuning;
mod unsalted;
mod usage;
mod value_index;
mod values;
mod vouch;
mod writer;

use std::collections::BTreeSet;
use std::sync::Arc;

#[cfg(doc)]
use epochwright_cluster::Checkpoint;
use parking_lot::Mutex;

pub use audit::{StoredEntry, decode_object};
pub use backend::{
    OpenError, StoreAddress, TokioSpawner, open, open_with_patience, remove_old_versions,
};
pub use check::Check;
pub use clean::{Cleaned, Kept};
pub use compaction::Compaction;
pub use error::Error;
pub use hints::{HintAnswer, HintRequest};
pub use insistent::Insistent;
pub use load::Sink;
pub use memory::MemoryStore;
pub use progress::LoadProgress;
pub use purge::ReplacedObjects;
pub use reader::Reader;
pub use request_ids::RequestIds;
pub use sceptical::Sceptical;
pub use scrub::{Scrub, Scrubbed};
pub use select::CheckpointReader;
pub use spawner::{InlineSpawner, Spawner};
pub use store::{Listed, ObjectStore, Part};
pub use tuning::Tuning;
pub use usage::Usage;
pub use writer::{Staged, Writer};

/// One cluster's snapshots: [`load`](Self::load) partitions from them, [`resume`](Self::resume)
/// writing them in a new view, and [`clean`](Self::clean) up behind them.
#[derive(Clone)]
pub struct Snapshots {
    store: Arc<dyn ObjectStore>,
    yielding: Option<Yielding>,
    spawner: Arc<dyn Spawner>,
    tuning: Tuning,
    value_indexes: value_index::ValueIndexes,
    read_before: reader::ReadBefore,
    /// The objects in which a read has met damage, and which a [`Scrub`] checks first.
    suspects: Arc<Mutex<BTreeSet<name::ObjectName>>>,
    scrub_queue: Arc<Mutex<scrub::Queue>>,
    unsalted: unsalted::Unsalted,
    is_recovering: bool,
    disk: Option<Arc<epochwright_engine::Disk>>,
}

/// The same store, for each kind of read that [yields to saves](Snapshots::saving_first).
#[derive(Clone)]
struct Yielding {
    values: Arc<dyn ObjectStore>,
    indexes: Arc<dyn ObjectStore>,
    replies: Arc<dyn ObjectStore>,
}

impl Snapshots {
    pub fn new(store: Arc<dyn ObjectStore>, spawner: Arc<dyn Spawner>, tuning: Tuning) -> Self {
        let (value_indexes, suspects, scrub_queue, unsalted) = Default::default();
        Self {
            store,
            yielding: None,
            spawner,
            tuning,
            value_indexes,
            read_before: reader::ReadBefore::default(),
            suspects,
            scrub_queue,
            unsalted,
            is_recovering: false,
            disk: None,
        }
    }

    /// The same snapshots, through a wrapper around their store. None of their reads yields.
    pub fn through<S: ObjectStore>(&self, wrap: impl FnOnce(Arc<dyn ObjectStore>) -> S) -> Self {
        Self { store: Arc::new(wrap(Arc::clone(&self.store))), yielding: None, ..self.clone() }
    }

    fn for_values(&self) -> Self {
        self.yielding_as(|it| &it.values)
    }

    fn for_indexes(&self) -> Self {
        self.yielding_as(|it| &it.indexes)
    }

    fn for_replies(&self) -> Self {
        self.yielding_as(|it| &it.replies)
    }

    fn yielding_as(&self, kind: fn(&Yielding) -> &Arc<dyn ObjectStore>) -> Self {
        Self { store: Arc::clone(self.yielding.as_ref().map_or(&self.store, kind)), ..self.clone() }
    }
}
