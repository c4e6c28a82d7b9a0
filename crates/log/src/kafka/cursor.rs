//! A place in an ordinary topic.
//!
//! A partition that goes back, as after an unclean election, uses its offsets again. So a cursor also knows
//! each partition's last message, and a new consumer must find that message before it goes on.

use std::collections::BTreeMap;

use rdkafka::{Message, Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The default is before the oldest kept messages.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct KafkaCursor {
    pub(super) topic_id: u64,
    /// The next offset of each partition. One that was added later is at 0.
    offsets: BTreeMap<i32, i64>,
    /// The offset and a hash of each partition's last message.
    #[serde(default)]
    last: BTreeMap<i32, (i64, u64)>,
}

/// What a fetched message is to a cursor.
pub(super) enum Fetched {
    New,
    Known,
    /// The partition's last message is no longer there.
    PastTheLast,
    /// It stands where there was another, or none.
    Replacement,
}

impl KafkaCursor {
    /// Before all messages that the topic has ever had.
    pub(super) fn at_zero(topic_id: u64) -> Self {
        Self { topic_id, ..Self::default() }
    }

    pub(super) fn next(&self, partition: i32) -> i64 {
        self.offsets.get(&partition).copied().unwrap_or(0)
    }

    /// Where a new consumer starts.
    pub(super) fn start(&self, partition: i32) -> i64 {
        self.last.get(&partition).map_or(self.next(partition), |(offset, _)| *offset)
    }

    pub(super) fn advance(&mut self, places: &TopicPartitionList) {
        for (partition, offset) in offsets(places) {
            self.offsets.insert(partition, offset.max(self.next(partition)));
        }
    }

    /// `is_first` says that the consumer has fetched nothing else from this partition.
    pub(super) fn pass(&mut self, message: &impl Message, is_first: bool) -> Fetched {
        let (partition, offset) = (message.partition(), message.offset());
        let this = (offset, hash(message));
        if offset < self.next(partition) {
            let is_known = self.last.get(&partition) == Some(&this);
            return if is_known { Fetched::Known } else { Fetched::Replacement };
        }
        let had_last = self.last.insert(partition, this).is_some();
        if is_first && had_last { Fetched::PastTheLast } else { Fetched::New }
    }

    /// Forgets the last messages that Kafka has deleted. Returns whether it has deleted unread ones too.
    pub(super) fn forget_before(&mut self, oldest: &TopicPartitionList) -> bool {
        let oldest = offsets(oldest);
        self.last.retain(|partition, (offset, _)| oldest.get(partition) <= Some(offset));
        oldest.into_iter().any(|(partition, offset)| offset > self.next(partition))
    }
}

/// It is stored data.
pub(super) fn hash(message: &impl Message) -> u64 {
    let time = message.timestamp().to_millis().unwrap_or(0) as u64;
    let parts = [message.key(), message.payload()].map(Option::unwrap_or_default);
    parts.iter().fold(time, |seed, it| xxh3_64_with_seed(it, seed))
}

fn offsets(places: &TopicPartitionList) -> BTreeMap<i32, i64> {
    let known = places.elements().into_iter().filter_map(|place| match place.offset() {
        Offset::Offset(offset) => Some((place.partition(), offset)),
        _ => None,
    });
    known.collect()
}
