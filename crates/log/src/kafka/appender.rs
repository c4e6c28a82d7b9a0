//! Appends to one stream, through a producer that is made on first use.
//!
//! When librdkafka gives up on one record, it renumbers the rest and sends them again, and Kafka
//! then stores them twice. So a producer is never allowed to time a record out. If one is overdue,
//! or late and sent to a former leader, or the producer has failed, the whole producer is retired
//! with all its appends, and the next append makes a new one.
//!
//! A broker serves a connection's requests one at a time. While one is out, librdkafka seals the
//! next with its first record, and later ones wait for both. So records are held here until the
//! request before them is answered, and then all go in one.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;
use rdkafka::producer::{BaseProducer, BaseRecord, DeliveryResult, Producer, ProducerContext};
use rdkafka::{ClientContext, Message};

use super::TopicPartition;
use super::leader_search::{self, LeaderSearch};
use super::settings::{self, LoggingContext};
use crate::{LogError, MAX_PENDING_BYTES, MAX_RECORD_BYTES, Offset, PATIENCE};

type Outcome = Result<Offset, LogError>;
type Slot = Mutex<Option<Arc<BaseProducer<DeliveryContext>>>>;

pub(super) struct Appender {
    place: TopicPartition,
    slot: Arc<Slot>,
}

impl Appender {
    pub(super) fn new(place: TopicPartition) -> Appender {
        Appender { place, slot: Arc::default() }
    }

    pub(super) fn append(&self, record: Bytes) -> BoxFuture<'static, Outcome> {
        assert!(record.len() <= MAX_RECORD_BYTES, "a record of {} bytes", record.len());
        match self.enqueue(record) {
            Ok(outcome) => async { outcome.await.map_err(LogError::unavailable)? }.boxed(),
            Err(error) => future::err(error).boxed(),
        }
    }

    /// If this fails, the next append tries again.
    pub(super) fn connect(&self) {
        let mut slot = self.slot.lock();
        if slot.is_none() {
            *slot = self.start_producer().ok();
        }
    }

    fn enqueue(&self, record: Bytes) -> Result<oneshot::Receiver<Outcome>, LogError> {
        let mut slot = self.slot.lock();
        let producer = match &mut *slot {
            Some(producer) => producer,
            None => slot.insert(self.start_producer().map_err(LogError::unavailable)?),
        };
        let mut queue = producer.context().queue.lock();
        if queue.held_bytes + record.len() > MAX_PENDING_BYTES {
            return Err(LogError::unavailable("too many appends are waiting for Kafka"));
        }
        let (outcome, receiver) = oneshot::channel();
        queue.held_bytes += record.len();
        queue.held.push((record, Append { outcome, since: Instant::now() }));
        queue.release(producer);
        Ok(receiver)
    }

    fn start_producer(&self) -> Result<Arc<BaseProducer<DeliveryContext>>, KafkaError> {
        let config = settings::producer(&self.place.brokers);
        let deliveries = DeliveryContext {
            place: self.place.clone(),
            producer: OnceLock::new(),
            queue: Mutex::default(),
            leader_search: LeaderSearch::default(),
        };
        let producer: Arc<BaseProducer<_>> = Arc::new(config.create_with_context(deliveries)?);
        producer.context().producer.get_or_init(|| Arc::downgrade(&producer));
        let (polled, slot) = (producer.clone(), Arc::downgrade(&self.slot));
        std::thread::spawn(move || {
            polled.context().leader_search.start(polled.client(), &polled.context().place);
            poll_producer(&polled, &slot);
        });
        Ok(producer)
    }
}

/// Passes on a producer's outcomes until it must be retired, or is no longer needed.
fn poll_producer(producer: &BaseProducer<DeliveryContext>, slot: &Weak<Slot>) {
    let reason = loop {
        // Outcomes are passed on as soon as they arrive.
        producer.poll(leader_search::INTERVAL);
        let DeliveryContext { place, queue, leader_search, .. } = &**producer.context();
        let waited = queue.lock().sent.first_key_value().map(|(_, oldest)| oldest.since.elapsed());
        let is_late = waited > Some(leader_search::LATE);
        if is_late {
            place.leaders.want(place);
        } else if waited > Some(leader_search::INTERVAL) {
            leader_search.refresh_metadata(producer.client(), place);
        }
        // An idle producer goes too, or its next record would have to be late first.
        if (is_late || waited.is_none()) && leader_search.has_successor(place) {
            break "the stream has a new leader".into();
        }
        if let Some((_, reason)) = producer.client().fatal_error() {
            break reason;
        }
        let abandoned = slot.strong_count() == 0;
        if waited > Some(PATIENCE) {
            break "an append is overdue".into();
        } else if abandoned && queue.lock().sent.is_empty() {
            return;
        }
    };
    tracing::warn!(reason, "giving up a Kafka producer and its pending appends");
    if let Some(slot) = slot.upgrade() {
        slot.lock().take();
    }
    // A record still in flight may land behind its successor's, so it must not count as a success.
    producer.context().queue.lock().fail(&LogError::Unavailable(reason));
}

/// The appends without an outcome. Some are held only while others have been sent.
#[derive(Default)]
struct Queue {
    /// By the number that librdkafka gives back with each outcome.
    sent: BTreeMap<usize, Append>,
    next_number: usize,
    held: Vec<(Bytes, Append)>,
    held_bytes: usize,
}

struct Append {
    outcome: oneshot::Sender<Outcome>,
    since: Instant,
}

impl Queue {
    /// Sends all that is held, unless a request is still out.
    fn release(&mut self, producer: &BaseProducer<DeliveryContext>) {
        if !self.sent.is_empty() {
            return;
        }
        let TopicPartition { topic, partition, .. } = &producer.context().place;
        self.held_bytes = 0;
        for (record, append) in self.held.drain(..) {
            self.next_number += 1;
            let message = BaseRecord::<(), [u8], _>::with_opaque_to(topic, self.next_number);
            match producer.send(message.partition(*partition).payload(&record)) {
                Ok(()) => drop(self.sent.insert(self.next_number, append)),
                Err((error, _)) => drop(append.outcome.send(Err(LogError::unavailable(error)))),
            }
        }
    }

    fn fail(&mut self, error: &LogError) {
        let held = self.held.drain(..).map(|(_, append)| append);
        for append in std::mem::take(&mut self.sent).into_values().chain(held) {
            let _ = append.outcome.send(Err(error.clone()));
        }
    }
}

struct DeliveryContext {
    place: TopicPartition,
    /// The one whose deliveries these are.
    producer: OnceLock<Weak<BaseProducer<DeliveryContext>>>,
    queue: Mutex<Queue>,
    leader_search: LeaderSearch,
}

impl ClientContext for DeliveryContext {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        LoggingContext.log(level, facility, message);
    }

    fn error(&self, error: KafkaError, reason: &str) {
        LoggingContext.error(error, reason);
    }
}

impl ProducerContext for DeliveryContext {
    type DeliveryOpaque = usize;

    fn delivery(&self, delivery: &DeliveryResult<'_>, number: usize) {
        let mut queue = self.queue.lock();
        let Some(append) = queue.sent.remove(&number) else { return };
        if let Some(producer) = self.producer.get().and_then(Weak::upgrade) {
            queue.release(&producer);
        }
        let _ = append.outcome.send(match delivery {
            Err((error, _)) => Err(LogError::unavailable(error)),
            Ok(message) => Offset::try_from(message.offset())
                .map_err(|_| LogError::unavailable("Kafka no longer knows the record's offset")),
        });
    }
}
