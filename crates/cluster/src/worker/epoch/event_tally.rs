//! Notices that a topic has gone back by events that no cut has reported yet.
//!
//! Each worker's append may then land beyond all that cuts have reported, but on another's offsets. So worker 0
//! adds up the events of all appends since the topic was last at rest. The topic must have grown by that many.

use std::collections::BTreeMap;

use epochwright_engine::Topic;

use crate::control::events::{TopicEnds, WENT_BACK, raise};
use crate::{EventProgress, TopicChange};

/// By topic and partition, how many events were published.
pub(crate) type EventCounts = BTreeMap<Topic, Vec<u64>>;

pub(super) fn add_counts(sums: &mut Vec<u64>, counts: &[u64]) {
    sums.resize(sums.len().max(counts.len()), 0);
    sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum = sum.saturating_add(*count));
}

/// Has the topics for which the last epoch reported an append, finished or not.
#[derive(Default)]
pub(super) struct EventTally(BTreeMap<Topic, Ends>);

/// By partition.
#[derive(Default)]
struct Ends {
    least: Vec<u64>,
    reported: Vec<u64>,
}

impl EventTally {
    /// Takes an epoch's reports, and marks in `progress` the partitions that have gone back.
    /// `known` is as of the epoch before.
    pub(super) fn check(
        &mut self,
        progress: &mut EventProgress,
        counts: &EventCounts,
        changes: &[TopicChange],
        known: &TopicEnds,
    ) {
        self.0.retain(|it, _| counts.contains_key(it) || progress.unpublished.contains_key(it));
        for topic in counts.keys().chain(progress.unpublished.keys()) {
            let rest = || known.of(topic).to_vec();
            self.0.entry(topic.clone()).or_insert_with(|| Ends { least: rest(), reported: rest() });
        }
        for change in changes.iter().filter(|it| it.accepts_loss) {
            self.0.insert(change.topic.clone(), Ends::default());
        }
        for (topic, ends) in &mut progress.ends {
            let Some((tally, counts)) = self.0.get_mut(topic).zip(counts.get(topic)) else {
                continue;
            };
            add_counts(&mut tally.least, counts);
            raise(&mut tally.reported, ends);
            for (end, (reported, least)) in
                ends.iter_mut().zip(tally.reported.iter().zip(&tally.least))
            {
                if reported < least {
                    *end = WENT_BACK;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each epoch reports so many events, and the highest end of their appends.
    fn has_gone_back(epochs: &[(u64, u64)]) -> bool {
        let (mut tally, mut known) = (EventTally::default(), TopicEnds::default());
        for &(count, end) in epochs {
            let of_topic = |it| BTreeMap::from_iter((count > 0).then(|| ("a".into(), vec![it])));
            let mut progress = EventProgress { ends: of_topic(end), ..Default::default() };
            tally.check(&mut progress, &of_topic(count), &[], &known);
            known.add(&progress, &[], 0);
        }
        known.of("a") == [WENT_BACK]
    }

    #[test]
    fn two_appends_on_the_same_offsets_show_a_loss() {
        assert!(has_gone_back(&[(10, 10), (4, 12)]));
        assert!(has_gone_back(&[(10, 10), (2, 12), (3, 13)]));
        assert!(has_gone_back(&[(1, 10), (0, 0), (2, 12), (2, 12)]), "older repeats hide nothing");
    }

    #[test]
    fn neither_repeats_nor_reports_in_another_order_do() {
        assert!(!has_gone_back(&[(10, 10), (2, 14), (2, 12), (1, 17), (0, 0), (1, 18)]));
    }
}
