//! Reads a topic's events for an operator's command.

use std::ops::Range;
use std::time::Instant;

use epochwright_cluster::TopicRecord;
use epochwright_engine::Epoch;
use epochwright_gateway::epoch_of;
use epochwright_log::{LogError, Offset, Record, Topics};
use futures::StreamExt;

use crate::tuning::TUNING;

/// An event in the log.
pub(super) struct Stored<'a> {
    pub(super) partition: usize,
    pub(super) offset: Offset,
    pub(super) epoch: Epoch,
    /// The epoch of the fence for which gateways skip it.
    pub(super) hidden_by: Option<Epoch>,
    pub(super) bytes: &'a [u8],
}

/// Visits the events that `record` keeps, and returns whether it has seen all. Damage ends it early, as
/// it ends a reader, since a purge must be able to drop damaged events.
pub(super) async fn scan(
    topics: &dyn Topics,
    name: &str,
    record: &TopicRecord,
    bounds: &[Range<Offset>],
    within: Range<&[Offset]>,
    mut visit: impl FnMut(Stored),
) -> Result<bool, LogError> {
    let kept = |offsets: &[Offset]| {
        Vec::from_iter(bounds.iter().enumerate().map(|(at, kept)| {
            record.start(at).max(*offsets.get(at).unwrap_or(&0)).clamp(kept.start, kept.end)
        }))
    };
    let (mut next, ends) = (kept(within.start), kept(within.end));
    let (mut batches, mut advanced) = (None, Instant::now());
    while next.iter().zip(&ends).any(|(next, end)| next < end) {
        let batch = batches.get_or_insert_with(|| topics.read(name, &next)).next().await;
        let batch = batch.filter(|_| advanced.elapsed() < TUNING.remote.outage_timeout);
        let records = match batch {
            None => {
                return Err(LogError::Unavailable("the log does not give the events".into()));
            }
            Some(Err(LogError::Corrupt(_))) => return Ok(false),
            Some(records) => records.map_err(|error| LogError::Unavailable(error.to_string()))?,
        };
        for (at, Record { offset, bytes }) in records {
            if next[at] < ends[at] {
                (next[at], advanced) = (offset + 1, Instant::now());
            }
            if let Some(epoch) = epoch_of(&bytes)
                && offset < ends[at]
            {
                let hidden_by = record.fence_at(at, offset).filter(|fence| epoch < *fence);
                visit(Stored { partition: at, offset, epoch, hidden_by, bytes: &bytes });
            }
        }
    }
    Ok(true)
}
