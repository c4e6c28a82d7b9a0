//! Appends to one stream, through a producer that is created on first use.
//!
//! When librdkafka gives up on one record, it renumbers the others and resends them, and Kafka then
//! stores them twice. So a producer is never allowed to time out a record. Instead the whole
//! producer is discarded, and all its appends fail, if a record is overdue, if a late record went
//! to a former leader, or if the producer has failed. The next append creates a new producer.
//!
//! A broker serves a connection's requests one at a time. While one request is in flight,
//! librdkafka closes the next one after its first record, and later records wait for both. So
//! records are held here until the previous request is answered, and are then sent together.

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
use super::leader_search::LeaderSearch;
use super::settings::{self, LoggingContext};
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, Offset};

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

    /// Creates the producer ahead of time. If that fails, the next append tries again.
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
        if queue.held_bytes + record.len() > TUNING.max_pending_bytes {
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

/// Polls a producer for outcomes, until it must be discarded or is no longer needed.
fn poll_producer(producer: &BaseProducer<DeliveryContext>, slot: &Weak<Slot>) {
    let reason = loop {
        // Outcomes are passed on as soon as they arrive.
        producer.poll(TUNING.kafka.search_interval);
        let DeliveryContext { place, queue, leader_search, .. } = &**producer.context();
        let waited = queue.lock().sent.first_key_value().map(|(_, oldest)| oldest.since.elapsed());
        let is_late = waited > Some(TUNING.kafka.late);
        if is_late {
            place.leaders.want(place);
        } else if waited > Some(TUNING.kafka.search_interval) {
            leader_search.refresh_metadata(producer.client(), place);
        }
        // Replace an idle producer too, or its next record would go to the old leader and be late.
        if (is_late || waited.is_none()) && leader_search.has_successor(place) {
            break "the stream has a new leader".into();
        }
        if let Some((_, reason)) = producer.client().fatal_error() {
            break reason;
        }
        let abandoned = slot.strong_count() == 0;
        if waited > Some(TUNING.timeout) {
            break "an append is overdue".into();
        } else if abandoned && queue.lock().sent.is_empty() {
            return;
        }
    };
    tracing::warn!(reason, "discarding a Kafka producer and its pending appends");
    if let Some(slot) = slot.upgrade() {
        slot.lock().take();
    }
    // A record in flight may be stored after a later one from the next producer, so it must not
    // count as a success.
    producer.context().queue.lock().fail(&LogError::Unavailable(reason));
}

/// The appends that have no outcome yet. Appends are held only while others are in flight.
#[derive(Default)]
struct Queue {
    /// The appends in flight, by the number that librdkafka returns with each outcome.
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
    /// Sends all held appends, unless a request is still in flight.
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
    /// The producer that this context belongs to.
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
