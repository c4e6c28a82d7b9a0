//! Lets the readers that keep up with a topic share one consumer.
//!
//! A consumer holds its own copy of each batch that Kafka delivers, so a burst would cost megabytes
//! for each of hundreds of readers. A reader that has reached the topic's end therefore gives up its
//! consumer, and follows the topic's *tail* from exactly where it is. If it falls behind the tail, or
//! the tail fails, it goes on with a consumer of its own, which takes `turns` and reports any error.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tokio::sync::broadcast::{self, Receiver, Sender};

use super::reader::{self, Fetched, Purpose};
use crate::kafka::brokers::Brokers;
use crate::{LogError, Offset, TopicRecords};

/// A tail keeps this many batches for its slowest reader, which is about what one consumer holds.
const KEPT_BATCHES: usize = 64;

/// The tails of all topics together keep at most this much.
const KEPT_BYTES: usize = 64 << 20;

/// A batch that some reader of a tail has yet to take. It is `None` once its memory was needed.
type Kept = Mutex<Option<TopicRecords>>;

/// The newest batches of all tails, oldest first, with their sizes.
#[derive(Default)]
struct Recent {
    batches: VecDeque<(Weak<Kept>, usize)>,
    bytes: usize,
}

impl Recent {
    fn keep(&mut self, records: TopicRecords) -> Arc<Kept> {
        let bytes: usize = records.iter().map(|it| size_of_val(it) + it.1.bytes.len()).sum();
        let kept = Arc::new(Mutex::new(Some(records)));
        if bytes > 0 {
            self.batches.push_back((Arc::downgrade(&kept), bytes));
            self.bytes += bytes;
        }
        while let Some((oldest, bytes)) =
            self.batches.pop_front_if(|it| self.bytes > KEPT_BYTES || it.0.strong_count() == 0)
        {
            oldest.upgrade().inspect(|oldest| *oldest.lock() = None);
            self.bytes -= bytes;
        }
        kept
    }
}

/// The tails by topic. Each lasts as long as its task.
#[derive(Clone, Default)]
pub(super) struct Tails {
    by_topic: Arc<Mutex<BTreeMap<String, Weak<Mutex<Tail>>>>>,
    recent: Arc<Mutex<Recent>>,
}

struct Tail {
    next: Vec<Offset>,
    readers: Sender<Arc<Kept>>,
}

enum Source {
    Own(Fetched),
    Tail(Receiver<Arc<Kept>>),
}

struct Follower {
    tails: Tails,
    brokers: Brokers,
    topic: String,
    next: Vec<Offset>,
    source: Source,
}

impl Tails {
    pub(super) fn follow(
        &self,
        brokers: &Brokers,
        topic: String,
        next: Vec<Offset>,
    ) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        let source = Source::own(brokers, &topic, &next);
        let follower =
            Follower { tails: self.clone(), brokers: brokers.clone(), topic, next, source };
        stream::unfold(follower, async |mut it| Some((it.next_batch().await?, it))).boxed()
    }
}

impl Source {
    fn own(brokers: &Brokers, topic: &str, next: &[Offset]) -> Self {
        Self::Own(reader::start(brokers, topic.into(), next.into(), Purpose::Follow))
    }
}

impl Follower {
    async fn next_batch(&mut self) -> Option<Result<TopicRecords, LogError>> {
        let batch = loop {
            match &mut self.source {
                Source::Own(own) => break own.batches.next().await?,
                Source::Tail(tail) => match tail.recv().await.ok().and_then(|it| it.lock().clone())
                {
                    Some(records) => break Ok(records),
                    None => self.source = Source::own(&self.brokers, &self.topic, &self.next),
                },
            }
        };
        if let Ok(records) = &batch {
            advance(&mut self.next, records);
            if matches!(&self.source, Source::Own(own) if own.is_at_end.load(Relaxed)) {
                self.join_tail();
            }
        }
        Some(batch)
    }

    /// If the topic has no tail, this reader's consumer becomes that.
    fn join_tail(&mut self) {
        let mut tails = self.tails.by_topic.lock();
        if let Some(tail) = tails.get(&self.topic).and_then(Weak::upgrade) {
            let Tail { next, readers } = &*tail.lock();
            if *next == self.next {
                self.source = Source::Tail(readers.subscribe());
            }
            return;
        }
        let (readers, receiver) = broadcast::channel(KEPT_BATCHES);
        let tail = Arc::new(Mutex::new(Tail { next: self.next.clone(), readers }));
        tails.retain(|_, tail| tail.strong_count() > 0);
        tails.insert(self.topic.clone(), Arc::downgrade(&tail));
        if let Source::Own(own) = std::mem::replace(&mut self.source, Source::Tail(receiver)) {
            tokio::spawn(pass_on(own, tail, self.tails.recent.clone()));
        }
    }
}

/// Ends when the consumer fails or no reader is left.
async fn pass_on(mut fetched: Fetched, tail: Arc<Mutex<Tail>>, recent: Arc<Mutex<Recent>>) {
    while let Some(Ok(records)) = fetched.batches.next().await {
        let Tail { next, readers } = &mut *tail.lock();
        advance(next, &records);
        if readers.send(recent.lock().keep(records)).is_err() {
            return;
        }
    }
}

fn advance(next: &mut [Offset], records: &TopicRecords) {
    records.iter().for_each(|(partition, record)| next[*partition] = record.offset + 1);
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use rdkafka::mocking::MockCluster;
    use tokio::time::timeout;

    use super::*;
    use crate::kafka::events::publisher::Publisher;
    use crate::{Message, Record};

    /// Checks that the reader gives just these offsets next, and returns the last record.
    async fn read(
        reader: &mut BoxStream<'static, Result<TopicRecords, LogError>>,
        offsets: Range<Offset>,
    ) -> Record {
        let mut records = Vec::new();
        let all = async {
            while records.len() < offsets.clone().count() {
                records.extend(reader.next().await.unwrap().unwrap());
            }
        };
        timeout(Duration::from_secs(120), all).await.unwrap();
        assert!(records.iter().map(|(_, it)| it.offset).eq(offsets));
        records.pop().unwrap().1
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn readers_that_keep_up_share_each_event_and_one_that_falls_behind_misses_none() {
        let cluster = MockCluster::new(1).unwrap();
        cluster.create_topic("a", 1, 1).unwrap();
        let brokers = Brokers::new(&[cluster.bootstrap_servers()], None).unwrap();
        let _places = crate::kafka::events::turns::TESTED.lock().await;
        let publisher = Publisher::start(&brokers, "a".into()).await.unwrap();
        let publish = async |count| {
            let message = Message { group: 0, key: "k".into(), value: "v".into() };
            publisher.publish(("a", 1), &vec![message; count], None).await.unwrap();
        };
        let tails = Tails::default();
        let [mut quick, mut slow] = [(); 2].map(|()| tails.follow(&brokers, "a".into(), vec![0]));
        publish(1).await;
        read(&mut quick, 0..1).await;
        read(&mut slow, 0..1).await;

        publish(3).await;
        let (first, second) = (read(&mut quick, 1..4).await, read(&mut slow, 1..4).await);
        assert_eq!(first.bytes.as_ptr(), second.bytes.as_ptr(), "each has a copy");

        publish(1).await;
        let first = read(&mut quick, 4..5).await;
        let of_another_topic = Record { offset: 0, bytes: vec![0; KEPT_BYTES].into() };
        tails.recent.lock().keep(vec![(0, of_another_topic)]);
        let second = read(&mut slow, 4..5).await;
        assert_ne!(first.bytes.as_ptr(), second.bytes.as_ptr(), "the tails keep too much");

        let burst = (KEPT_BATCHES + 2) * crate::tuning::TUNING.kafka.max_batch_records;
        let end = 5 + burst as Offset;
        publish(burst).await;
        read(&mut quick, 5..end).await;
        read(&mut slow, 5..end).await;
    }
}
