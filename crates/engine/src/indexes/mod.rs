//! Indexes, as sorted maps of a built-in entity type. So they are transactional and recover like any state.
//!
//! - An *entry* is an entity's indexed values followed by its key. A hash deals the entries of one index to
//!   its *shards*, which are entities (`definition`, `shard`).
//! - A function of an indexed type runs in a scope that watches its writes. Before each call, and at its end,
//!   that scope moves the entity's entries, by calls in the same transaction (`upkeep`).
//! - A query reads the shards that may have its range, and merges them (`query`).
//! - One entity, the *catalog*, says which indexes are complete. The engine updates it in the first epoch of
//!   a version with other indexes (`catalog`). Timers then empty the shards, and visit every entity (`build`).

mod build;
mod catalog;
mod conversions;
mod definition;
mod functions;
mod lost_note;
mod note_form;
mod query;
mod shard;
mod upkeep;
mod values;

pub(crate) use self::build::{Walk, is_walk};
pub use self::catalog::{CATALOG, ListedIndex, catalog_partition, stale_indexes};
pub(crate) use self::catalog::{Declared, Edit};
pub(crate) use self::conversions::Converted;
pub use self::definition::check;
pub(crate) use self::functions::{Indexes, function_count, is_declared};
pub use self::functions::{job_source, query_function};
pub(crate) use self::lost_note::likely_notes;
pub(crate) use self::note_form::forget_dropped;
pub use self::query::{Entry, Page, Query};
pub use crate::model::index::{IndexType, IndexedField, TYPE, ValueKind};
