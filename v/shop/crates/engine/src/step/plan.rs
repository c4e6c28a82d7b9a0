//! The plan: the transactions that did not simply run in their epoch.
//!
//! Apart from these exceptions, an epoch's outcome is a serial run of its transactions in their
//! [`Order`]. An exception may depend on clocks and on placement, so each is logged, and a replay
//! follows it. So are the timers that the epoch started from each queue.
//!
//! A plan also has hints, which cannot change the outcome. They list the entities that long
//! transactions took many epochs to find. A replay that starts in the middle would otherwise need a
//! round for each.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PartitionId;
use crate::model::encoding::{append, read_all};
use crate::model::timer::{QueueId, TimerRef};
use crate::model::transaction::Order;
use crate::run::Footprint;
use crate::tuning::TUNING;

/// The choices made in an epoch's first run that its input does not dictate. It is logged with the
/// cut, and a replay follows it. Only the engine can read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan(pub Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Exception {
    Deferred,
    DeferredToSerial,
    Shed,
    SetAside,
    /// It was not admitted: its ID was known or may have been, or it was refused. Which IDs a
    /// worker has at hand differs from run to run, so a replay admits exactly the other calls.
    Dropped,
    /// It got [`Abort::out_of_stack`](crate::Abort::out_of_stack).
    OutOfStack,
}

impl Exception {
    const ALL: [Self; 6] = [
        Self::Deferred,
        Self::DeferredToSerial,
        Self::Shed,
        Self::SetAside,
        Self::Dropped,
        Self::OutOfStack,
    ];
}

/// The kind of entry that is followed by the timers that were started.
const TIMERS: i64 = 6;
/// The kind of entry after which the rest of a plan is its hints.
const HINTS: i64 = 7;

/// Neighbours among the due timers of one queue and partition.
pub(crate) struct Stretch<'a> {
    pub(crate) queue: QueueId,
    /// It begins with the first timer after this. That is the oldest, if this is empty.
    pub(crate) after: TimerRef<'a>,
    pub(crate) partition: PartitionId,
    pub(crate) count: usize,
}

/// The timers that an epoch has started. A worker's stretches of one queue all begin at the same place.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Started(BTreeMap<(QueueId, Vec<u8>), BTreeMap<PartitionId, usize>>);

impl Started {
    pub(crate) fn add(&mut self, Stretch { queue, after, partition, count }: Stretch) {
        *self.0.entry((queue, after.0.to_vec())).or_default().entry(partition).or_default() +=
            count;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Stretch<'_>> {
        self.0.iter().flat_map(|((queue, after), counts)| {
            let (queue, after) = (*queue, TimerRef(after));
            counts.iter().map(move |(&partition, &count)| Stretch {
                queue,
                after,
                partition,
                count,
            })
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Hints(pub(super) Footprint);

impl Hints {
    pub(crate) fn add(&mut self, footprint: &Footprint) {
        for copy_request in footprint.iter() {
            if self.0.bytes() + copy_request.spans.0.len() < TUNING.commit.max_hint_bytes {
                self.0.push(copy_request);
            }
        }
    }
}

impl Plan {
    /// Each entry is a kind in the three lowest bits, and above them the distance from the entry before.
    pub(crate) fn encode(
        mut exceptions: Vec<(Order, Exception)>,
        timers: &Started,
        hints: &Hints,
    ) -> Self {
        exceptions.sort_unstable();
        assert!(exceptions.is_sorted_by(|a, b| a.0 < b.0), "a transaction has two dispositions");
        let (mut bytes, mut previous) = (Vec::new(), 0);
        for (Order(order), exception) in exceptions {
            append(&mut bytes, &((order - previous) << 3 | exception as i64));
            previous = order;
        }
        if !timers.is_empty() {
            append(&mut bytes, &(TIMERS, timers));
        }
        if hints.0.bytes() > 0 {
            append(&mut bytes, &(HINTS, hints));
        }
        Self(bytes.into())
    }

    pub(super) fn decode(&self) -> (BTreeMap<Order, Exception>, Started, Hints) {
        let mut timers = Started::default();
        let (mut rest, mut order, mut exceptions) = (&self.0[..], 0, Vec::new());
        while let Ok((entry, tail)) = postcard::take_from_bytes::<i64>(rest) {
            (rest, order) = (tail, order + (entry >> 3));
            match entry {
                HINTS => break,
                TIMERS => (timers, rest) = postcard::take_from_bytes(rest).unwrap_or_default(),
                _ => exceptions.push((Order(order), Exception::ALL[(entry & 7) as usize])),
            }
        }
        (exceptions.into_iter().collect(), timers, read_all(rest).next().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cluster's bounds on an epoch's calls rely on this.
    #[test]
    fn an_exception_takes_at_most_three_bytes_where_there_are_many() {
        const CALLS: u32 = 100_000;
        for shards in [1, 8, 256] {
            let orders = (0..CALLS).map(|call| Order::new(call / shards * 256 + call % shards));
            let exceptions = Vec::from_iter(orders.zip(Exception::ALL.into_iter().cycle()));
            let plan = Plan::encode(exceptions.clone(), &Started::default(), &Hints::default());
            assert!(plan.0.len() <= 3 * CALLS as usize);
            assert!(plan.decode().0.into_iter().eq(exceptions));
        }
    }
}
