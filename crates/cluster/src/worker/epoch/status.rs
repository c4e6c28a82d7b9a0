//! What workers tell each other in an epoch's first step, besides the engine's step summary.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwright_engine::{Epoch, PartitionId, StepSummary, Topic};
use serde::{Deserialize, Serialize};

use super::event_tally::{EventCounts, add_counts};
use crate::EventProgress;
use crate::exchange::{Frame, Merge};
use crate::overload::Usage;
use crate::time::{Previous, Reading, TimeRecord};

pub type PeerFrame = Frame<PeerSummary>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSummary {
    pub(crate) engine: StepSummary,
    /// Empty in a replay. After the first step it has at most the clocks.
    pub(crate) status: EpochStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochStatus {
    /// The [readers](crate::Readers) that give this epoch input.
    pub(crate) shards: Vec<u16>,
    /// Some worker lets calls or timers run in this epoch, be they new or deferred.
    pub(crate) may_write: bool,
    /// Each worker's clocks, from which [the epoch's time](crate::time) follows.
    pub(crate) clocks: Vec<Reading>,
    /// From worker 0.
    pub(crate) previous_time: Option<Previous>,
    /// What each worker concludes from those two.
    #[serde(skip)]
    pub(crate) time: TimeRecord,
    /// Some worker began the epoch long after the others may have, so all read their clocks again.
    pub(crate) is_late: bool,
    /// From worker 0: take a checkpoint after this epoch.
    pub(crate) checkpoint: bool,
    /// From worker 0: drain from the next epoch on, so that another version can take over.
    pub(crate) hands_over: bool,
    /// The partitions and kinds that this checkpoint begins to save again.
    pub(crate) lost: Vec<(PartitionId, u8)>,
    /// Some worker has more to save again, or memory to free, and so asks for another checkpoint.
    pub(crate) wants_checkpoint: bool,
    /// Some worker knows that the store would not do for a recovery, so the cluster drains.
    pub(crate) is_store_unsound: bool,
    /// Some worker reaches neither the log nor a coordinator, so the others report that for it.
    pub(crate) is_cut_off: bool,
    /// The oldest checkpoint from which any worker is loading standbys. The store must keep it.
    pub(crate) oldest_load: Option<Epoch>,
    /// How many workers have stored their part of the checkpoint in flight.
    pub(crate) saved: u16,
    /// The largest number of earlier epochs whose replies one worker still holds.
    pub(crate) unconfirmed: u64,
    /// How many workers are draining, and so give no input.
    pub(crate) draining: u16,
    /// The sum of the workers' busy time, in thousandths.
    pub(crate) busy_permille: u32,
    /// Some worker holds too much unsaved state, so the next epoch takes no input.
    pub(crate) full: bool,
    /// Some worker's compaction is far behind, or the store is short of room, so the next epoch takes no input.
    pub(crate) awaits_compaction: bool,
    /// Some worker has requests that wait for the store.
    pub(crate) has_reply_lookups: bool,
    pub(crate) events: EventProgress,
    /// Those of the appends whose ends it has.
    pub(crate) event_counts: EventCounts,
    /// Those whose backlog is too old or too large on some worker.
    pub(crate) blocked_topics: BTreeSet<Topic>,
    /// The longest time that one worker spent on calls in the previous epoch.
    pub(crate) call_time: Duration,
    /// The sum of the workers' last outputs.
    pub(crate) output_bytes: u64,
    /// The usage of the previous epoch.
    pub(crate) usage: Option<Box<Usage>>,
}

impl EpochStatus {
    /// Whether some worker can take only part of what calls may write.
    pub(crate) fn limits_writes(&self) -> bool {
        self.full || self.awaits_compaction || !self.blocked_topics.is_empty()
    }

    pub(crate) fn usage(&self) -> &Usage {
        self.usage.as_ref().expect("every worker tells it")
    }
}

impl Merge for PeerSummary {
    fn merge(&mut self, other: &Self) {
        self.engine.merge(&other.engine);
        let (ours, theirs) = (&mut self.status, &other.status);
        ours.shards.extend(&theirs.shards);
        ours.clocks.extend(&theirs.clocks);
        ours.previous_time = ours.previous_time.or(theirs.previous_time);
        ours.call_time = ours.call_time.max(theirs.call_time);
        ours.may_write |= theirs.may_write;
        ours.is_late |= theirs.is_late;
        ours.checkpoint |= theirs.checkpoint;
        ours.hands_over |= theirs.hands_over;
        ours.lost.extend(&theirs.lost);
        ours.wants_checkpoint |= theirs.wants_checkpoint;
        ours.is_store_unsound |= theirs.is_store_unsound;
        ours.is_cut_off |= theirs.is_cut_off;
        ours.oldest_load = ours.oldest_load.into_iter().chain(theirs.oldest_load).min();
        ours.busy_permille += theirs.busy_permille;
        ours.unconfirmed = ours.unconfirmed.max(theirs.unconfirmed);
        ours.draining += theirs.draining;
        ours.output_bytes += theirs.output_bytes;
        ours.saved += theirs.saved;
        ours.full |= theirs.full;
        ours.awaits_compaction |= theirs.awaits_compaction;
        ours.has_reply_lookups |= theirs.has_reply_lookups;
        ours.events.merge(&theirs.events);
        for (topic, counts) in &theirs.event_counts {
            add_counts(ours.event_counts.entry(topic.clone()).or_default(), counts);
        }
        ours.blocked_topics.extend(theirs.blocked_topics.iter().cloned());
        if let Some(usage) = &theirs.usage {
            ours.usage.get_or_insert_default().merge(usage);
        }
    }
}
