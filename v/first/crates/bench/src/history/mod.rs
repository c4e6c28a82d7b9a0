//! Everything that was sent and received in a run: the only input of the checker and of the
//! figures.
//!
//! During the run a background thread sorts records by position, some thousands at a time, and
//! packs each lot into a *block*. Blocks stay in memory up to a budget, so that a short run does
//! not share a disk with the log that it measures, and go to a temporary file beyond it. Afterwards
//! they are merged. Replies arrive nearly in position order, so few blocks overlap and the merge
//! holds only those.

mod blocks;
mod file;
mod merge;
mod record;

use serde::{Deserialize, Serialize};

pub(crate) use blocks::{Blocks, Recorder, record};
pub(crate) use merge::merge;
pub(crate) use record::{Ask, Attempts, Micros, Position, Purpose, Record, Reply};

use crate::options::Part;
use crate::workload::Workload;

/// The history of one part of a run.
pub(crate) struct History {
    pub heading: Heading,
    pub blocks: Blocks,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Heading {
    pub workload: Workload,
    pub run: String,
    pub seed: u64,
    pub part: Part,
    /// The Unix time from which this part's other times count.
    pub origin: Micros,
    pub load_start: Micros,
    pub load_duration: Micros,
}
