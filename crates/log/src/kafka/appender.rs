//! Appends to one stream, through a producer that is made on first use and replaced if it fails.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientContext, Message};

use super::Place;
use super::settings::{self, Diagnostics};
use crate::{LogError, MAX_RECORD_BYTES, Offset};

type Outcome = Result<Offset, LogError>;

pub(super) struct Appender {
    place: Place,
    producer: Mutex<Option<ThreadedProducer<Deliveries>>>,
}

impl Appender {
    pub(super) fn new(place: Place) -> Appender {
        Appender { place, producer: Mutex::new(None) }
    }

    pub(super) fn append(&self, record: &[u8]) -> BoxFuture<'static, Outcome> {
        assert!(record.len() <= MAX_RECORD_BYTES, "a record of {} bytes", record.len());
        match self.send(record) {
            Ok(outcome) => async { outcome.await.map_err(LogError::unavailable)? }.boxed(),
            Err(error) => future::err(LogError::unavailable(error)).boxed(),
        }
    }

    fn send(&self, record: &[u8]) -> Result<oneshot::Receiver<Outcome>, KafkaError> {
        let Place { brokers, topic, partition } = &self.place;
        let mut slot = self.producer.lock();
        if let Some((_, reason)) = slot.as_ref().and_then(|p| p.client().fatal_error()) {
            tracing::warn!(topic, partition, reason, "replacing a producer that gave up");
            retire(&mut slot);
        }
        let producer = match &mut *slot {
            Some(producer) => producer,
            None => {
                slot.insert(settings::producer(brokers).create_with_context(Deliveries::default())?)
            }
        };
        let (outcome, receiver) = oneshot::channel();
        let message = BaseRecord::<(), [u8], _>::with_opaque_to(topic, Box::new(outcome));
        producer.send(message.partition(*partition).payload(record)).map_err(|(error, _)| error)?;
        Ok(receiver)
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        retire(self.producer.get_mut());
    }
}

/// Fails the producer's pending appends. Closing it takes a while, so that gets its own thread.
fn retire(slot: &mut Option<ThreadedProducer<Deliveries>>) {
    if let Some(producer) = slot.take() {
        producer.context().retired.store(true, Ordering::SeqCst);
        std::thread::spawn(move || drop(producer));
    }
}

#[derive(Default)]
struct Deliveries {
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
        let _ = outcome.send(match delivery {
            Err((error, _)) => Err(LogError::unavailable(error)),
            Ok(_) if self.retired.load(Ordering::SeqCst) => {
                Err(LogError::unavailable("the producer was closed"))
            }
            Ok(message) => Offset::try_from(message.offset())
                .map_err(|_| LogError::unavailable("Kafka no longer knows the record's offset")),
        });
    }
}
