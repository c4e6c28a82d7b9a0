//! Appends to one stream, through a producer that is made on first use.
//!
//! When librdkafka gives up on one record, it renumbers the rest and sends them again, and Kafka
//! then stores them twice. So a producer is never allowed to time a record out. If one is overdue,
//! or the producer has failed, the whole producer is retired with all its appends, and the next
//! append makes a new one.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;
use rdkafka::producer::{BaseProducer, BaseRecord, DeliveryResult, Producer, ProducerContext};
use rdkafka::{ClientContext, Message};

use super::Place;
use super::settings::{self, Diagnostics};
use crate::{LogError, MAX_RECORD_BYTES, Offset, PATIENCE};

/// How often a producer's health is checked. Outcomes are passed on as soon as they arrive.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

type Outcome = Result<Offset, LogError>;
type Slot = Mutex<Option<Arc<BaseProducer<Deliveries>>>>;

pub(super) struct Appender {
    place: Place,
    slot: Arc<Slot>,
}

impl Appender {
    pub(super) fn new(place: Place) -> Appender {
        Appender { place, slot: Arc::default() }
    }

    pub(super) fn append(&self, record: &[u8]) -> BoxFuture<'static, Outcome> {
        assert!(record.len() <= MAX_RECORD_BYTES, "a record of {} bytes", record.len());
        match self.send(record) {
            Ok(outcome) => async { outcome.await.map_err(LogError::unavailable)? }.boxed(),
            Err(error) => future::err(LogError::unavailable(error)).boxed(),
        }
    }

    fn send(&self, record: &[u8]) -> Result<oneshot::Receiver<Outcome>, KafkaError> {
        let mut slot = self.slot.lock();
        let producer = match &mut *slot {
            Some(producer) => producer,
            None => slot.insert(self.start_producer()?),
        };
        let (outcome, receiver) = oneshot::channel();
        let message =
            BaseRecord::<(), [u8], _>::with_opaque_to(&self.place.topic, Box::new(outcome));
        let mut pending = producer.context().pending.lock();
        producer.send(message.partition(self.place.partition).payload(record)).map_err(|e| e.0)?;
        pending.push_back(Instant::now());
        Ok(receiver)
    }

    fn start_producer(&self) -> Result<Arc<BaseProducer<Deliveries>>, KafkaError> {
        let config = settings::producer(&self.place.brokers);
        let producer: Arc<BaseProducer<_>> =
            Arc::new(config.create_with_context(Deliveries::default())?);
        let (tended, slot) = (producer.clone(), Arc::downgrade(&self.slot));
        std::thread::spawn(move || tend(&tended, &slot));
        Ok(producer)
    }
}

/// Passes on a producer's outcomes until it must be retired, or is no longer needed.
fn tend(producer: &BaseProducer<Deliveries>, slot: &Weak<Slot>) {
    let reason = loop {
        producer.poll(CHECK_INTERVAL);
        if let Some((_, reason)) = producer.client().fatal_error() {
            break reason;
        }
        let abandoned = slot.strong_count() == 0;
        match producer.context().pending.lock().front() {
            Some(oldest) if oldest.elapsed() > PATIENCE => break "an append is overdue".into(),
            None if abandoned => return,
            _ => {}
        }
    };
    tracing::warn!(reason, "giving up a Kafka producer and its pending appends");
    producer.context().retired.store(true, Ordering::Relaxed);
    if let Some(slot) = slot.upgrade() {
        slot.lock().take();
    }
}

#[derive(Default)]
struct Deliveries {
    /// When each append without an outcome was made. Outcomes come in the same order.
    pending: Mutex<VecDeque<Instant>>,
    /// A record still in flight may land behind its successor's, so it must not count as a success.
    retired: AtomicBool,
}

impl ClientContext for Deliveries {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        Diagnostics.log(level, facility, message);
    }

    fn error(&self, error: KafkaError, reason: &str) {
        Diagnostics.error(error, reason);
    }
}

impl ProducerContext for Deliveries {
    type DeliveryOpaque = Box<oneshot::Sender<Outcome>>;

    fn delivery(&self, delivery: &DeliveryResult<'_>, outcome: Self::DeliveryOpaque) {
        self.pending.lock().pop_front();
        let _ = outcome.send(match delivery {
            _ if self.retired.load(Ordering::Relaxed) => {
                Err(LogError::unavailable("Kafka did not acknowledge the record in time"))
            }
            Err((error, _)) => Err(LogError::unavailable(error)),
            Ok(message) => Offset::try_from(message.offset())
                .map_err(|_| LogError::unavailable("Kafka no longer knows the record's offset")),
        });
    }
}
