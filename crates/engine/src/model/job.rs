//! A job: one call on each of many entities. See [`crate::jobs`].
//!
//! A job's calls are timers. A timer that aborts leaves no trace in the state, so no function could count it.
//! The engine therefore [tallies](tally) the timers of the type [`TYPE`] when their epoch closes. That is all
//! that it knows about jobs.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::key::TypeTag;
use crate::FieldId;

/// The entity type that keeps jobs.
pub const TYPE: &str = "$jobs";
pub(crate) const TAG: TypeTag = FieldId::named(TYPE).0.to_le_bytes();

/// A map with one entry: the job's [`Record`], under the empty key.
pub(crate) const RECORD: FieldId = FieldId::named("\0job");
/// These two count the entity's timers that have called another entity.
pub(crate) const COMMITTED: FieldId = FieldId::named("\0committed calls");
pub(crate) const ABORTED: FieldId = FieldId::named("\0aborted calls");
/// The abort of the last of those, as text.
pub(crate) const ERROR: FieldId = FieldId::named("\0last abort");
/// The same for a timer that called its own entity. It is empty once that has been set again.
pub(crate) const BROKEN: FieldId = FieldId::named("\0broken");

/// So that it is a small field, which every copy of the entity has.
const ERROR_BYTES: usize = 200;
/// A job is stuck once so many steps in a row have aborted.
const MAX_FAILED_STEPS: u32 = 5;

/// The fields that change because one timer has run. `count` reads a present count.
pub(crate) fn tally(
    has_target: bool,
    abort: Option<(&str, &str)>,
    count: impl FnOnce(FieldId) -> u64,
) -> [Option<(FieldId, Vec<u8>)>; 2] {
    let counter = if abort.is_some() { ABORTED } else { COMMITTED };
    let error = abort.map(|(code, message)| {
        let mut text = if message.is_empty() { code.into() } else { format!("{code}: {message}") };
        text.truncate(text.floor_char_boundary(ERROR_BYTES));
        let text = if text.is_empty() { "aborted".into() } else { text };
        (if has_target { ERROR } else { BROKEN }, text.into_bytes())
    });
    [has_target.then(|| (counter, (count(counter) + 1).to_le_bytes().into())), error]
}

pub(crate) fn decode_count(stored: &[u8]) -> u64 {
    stored.try_into().map_or(0, u64::from_le_bytes)
}

/// What a job's continuation gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobResult {
    pub id: String,
    pub committed: u64,
    pub aborted: u64,
    pub cancelled: bool,
}

/// Where a job finds the keys of its entities.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// The entries of the starting entity's map, from `low` to below `high`. Each key's last part is an
    /// entity's key.
    Map { field: FieldId, low: Vec<u8>, high: Option<Vec<u8>> },
    /// The entries of an index that a query selects. The query is JSON.
    Index { id: [u8; 8], name: String, query: String },
}

/// The call that a job makes on each entity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobCall {
    /// The stored name of the type.
    pub(crate) entity: String,
    pub(crate) function: String,
    pub(crate) arguments: String,
}

/// It is JSON, and names its functions as text, because it outlives versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) name: Option<String>,
    /// In microseconds since 1970.
    pub(crate) started: u64,
    /// The stored name of the type that started it, and that entity's key.
    pub(crate) entity: String,
    pub(crate) key: String,
    pub(crate) call: JobCall,
    pub(crate) then: Option<String>,
    /// What has yet to be read.
    pub(crate) source: Option<Source>,
    pub(crate) progress: Progress,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The lanes that have been given keys, and how many keys in all.
    pub(crate) lanes: BTreeSet<u8>,
    pub(crate) found: u64,
    /// Of all lanes, at the last step.
    pub(crate) counts: Counts,
    pub(crate) pace: Pace,
    /// The steps that have aborted since one committed.
    pub(crate) failed_steps: u32,
    pub(crate) is_cancelled: bool,
    /// The counts are final, and only the continuation is left.
    pub(crate) is_over: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub(crate) committed: u64,
    pub(crate) aborted: u64,
    /// Keys that the source gave more than once.
    pub(crate) repeated: u64,
    pub(crate) error: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pace {
    /// How many keys one step may read, and how many may wait for their calls.
    pub(crate) page: u32,
    pub(crate) window: u64,
    /// When the window was last set, and how many keys were done by then.
    pub(crate) set_at: u64,
    pub(crate) done_then: u64,
    /// The most keys that it reads in a second, and the time in nanoseconds from which it may read the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) per_second: Option<NonZeroU32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) next_read: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_paused: bool,
}

impl Progress {
    /// Whether nothing sets the job's own timer again after an abort.
    pub(crate) fn is_stuck_if_broken(&self) -> bool {
        self.is_over || self.failed_steps >= MAX_FAILED_STEPS
    }
}

impl Counts {
    pub(crate) fn done(&self) -> u64 {
        self.committed + self.aborted + self.repeated
    }
}
