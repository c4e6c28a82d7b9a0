//! The IDs that wait for a search of the store, in the order in which that has their replies.
//!
//! Batches go round that order like a lift. So the longer the queue is, the more IDs share each request, and a burst
//! makes the search quicker instead of slower. No ID waits for more than one round.

use std::collections::BTreeMap;

use epochwright_engine::{PartitionId, ReplyLookup};

type Place = (PartitionId, Vec<u8>);

#[derive(Default)]
pub(super) struct LookupQueue {
    /// Those of this round, which all come after `last`, and those of the next.
    ahead: BTreeMap<Place, Vec<ReplyLookup>>,
    behind: BTreeMap<Place, Vec<ReplyLookup>>,
    last: Place,
}

impl LookupQueue {
    pub(super) fn push(&mut self, lookup: ReplyLookup) {
        let place = (lookup.partition, lookup.id.clone());
        let round = if place > self.last { &mut self.ahead } else { &mut self.behind };
        round.entry(place).or_default().push(lookup);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.ahead.is_empty() && self.behind.is_empty()
    }

    pub(super) fn take(&mut self, count: usize) -> Vec<ReplyLookup> {
        let mut batch = Vec::new();
        while batch.len() < count && !self.is_empty() {
            match self.ahead.pop_first() {
                Some((place, lookups)) => {
                    self.last = place;
                    batch.extend(lookups);
                }
                None => std::mem::swap(&mut self.ahead, &mut self.behind),
            }
        }
        batch
    }
}

#[test]
fn neighbours_leave_together_and_newcomers_do_not_keep_the_rest_waiting() {
    let mut queue = LookupQueue::default();
    let mut turn = |partitions: &[PartitionId]| {
        partitions
            .iter()
            .for_each(|&partition| queue.push(ReplyLookup { partition, ..ReplyLookup::default() }));
        Vec::from_iter(queue.take(2).iter().map(|it| it.partition))
    };
    assert_eq!([turn(&[9, 3, 8, 2, 7]), turn(&[1, 2]), turn(&[])], [[2, 3], [7, 8], [9, 1]]);
}
