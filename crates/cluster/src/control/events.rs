//! What cuts say about events: which are in the log, and how far their topics reach.
//!
//! Workers remove events from their outboxes by it, so that is a function of the logs like all else.
//! A gateway learns from it when a topic has every event up to some epoch, and where those end.

use std::collections::BTreeMap;

use epochwright_engine::{Epoch, Topic, Unpublished};
use serde::{Deserialize, Serialize};

use super::topics::TopicChange;
use crate::tuning::TUNING;

/// A topic's reported ends are forgotten once they have not moved for this long. Its record has
/// them by then.
const TOPIC_ENDS_MICROS: u64 = 3_600_000_000;

/// The end that is reported for a partition which has gone back to an older copy. No topic grows that
/// far, so it counts as having lost events until an operator accepts that.
pub(crate) const WENT_BACK: u64 = u64::MAX;

/// One cut's report. It is empty while the application emits nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct EventProgress {
    /// But for these, the log has every event of the epochs before the cut's own.
    #[serde(rename = "_0")]
    pub unpublished: Unpublished,
    /// The topics that were published to since the last cut, with the end that each partition reached.
    #[serde(rename = "_1")]
    pub ends: BTreeMap<Topic, Vec<u64>>,
}

impl EventProgress {
    pub(crate) fn merge(&mut self, other: &Self) {
        for (topic, &epoch) in &other.unpublished {
            let oldest = self.unpublished.entry(topic.clone()).or_insert(epoch);
            *oldest = epoch.min(*oldest);
        }
        other.ends.iter().for_each(|(topic, ends)| self.note_ends(topic, ends));
    }

    pub(crate) fn note_ends(&mut self, topic: &Topic, ends: &[u64]) {
        raise(self.ends.entry(topic.clone()).or_default(), ends);
    }

    /// Whether the topic has every event from before `epoch`, which is at most the cut's own.
    pub fn has_published(&self, topic: &str, epoch: Epoch) -> bool {
        self.unpublished.get(topic).is_none_or(|oldest| *oldest >= epoch)
    }
}

/// How far each topic is known to reach, with the cluster's time when that last moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TopicEnds(BTreeMap<Topic, (Vec<u64>, u64)>);

impl TopicEnds {
    pub(crate) fn of(&self, topic: &str) -> &[u64] {
        self.0.get(topic).map_or(&[], |(ends, _)| ends)
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &Topic> {
        self.0.keys()
    }

    pub(crate) fn add(&mut self, progress: &EventProgress, changes: &[TopicChange], now: u64) {
        for change in changes.iter().filter(|change| change.accepts_loss) {
            self.0.remove(&change.topic);
        }
        for (topic, news) in &progress.ends {
            let (ends, moved_at) = self.0.entry(topic.clone()).or_default();
            if raise(ends, news) {
                *moved_at = now;
            }
        }
    }

    pub(crate) fn forget_old(&mut self, now: u64) {
        let mut times = Vec::from_iter(self.0.values().map(|(_, moved_at)| *moved_at));
        times.sort_unstable_by(|a, b| b.cmp(a));
        let too_old =
            times.get(TUNING.worker.max_topics).copied().max(now.checked_sub(TOPIC_ENDS_MICROS));
        self.0.retain(|_, (_, moved_at)| Some(*moved_at) > too_old);
    }
}

/// Says whether any has moved.
pub(crate) fn raise(ends: &mut Vec<u64>, news: &[u64]) -> bool {
    ends.resize(ends.len().max(news.len()), 0);
    let mut has_moved = false;
    for (end, new) in ends.iter_mut().zip(news).filter(|(end, new)| **end < **new) {
        (*end, has_moved) = (*new, true);
    }
    has_moved
}
