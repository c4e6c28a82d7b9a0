//! Keeps a worker whose state has filled its memory from growing, and lets all other calls go on.
//!
//! The owner judges each of its runs, and each visit in its passes. The serial lane's writes are final, so that lane judges them itself, by
//! what the workers have announced in the opening.

use serde::{Deserialize, Serialize};

use crate::model::row::Row;

/// An entity's numbers may still get a few digits longer, or a hot counter would stop all of its calls.
const SLACK_BYTES: usize = 8;

/// What a worker has no more room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Crowded {
    /// Whatever cannot go to its disk.
    Memory,
    MemoryAndDisk,
}

impl Crowded {
    pub(crate) fn refuses(self, old: &Row, new: &Row) -> bool {
        let entries = |row: &Row| -> usize {
            let weights = row.maps().trees().map(|(field, _)| row.maps().weight(field));
            row.maps().bytes() + weights.sum::<usize>()
        };
        let stays = self == Self::MemoryAndDisk || !new.large_fields().is_empty();
        entries(new) > entries(old)
            || new.large_fields().len() > old.large_fields().len()
            || stays && new.exists() && !old.exists()
            || stays && new.small.len() > old.small.len() + SLACK_BYTES
    }
}
