//! A producer of events, which sends one list of messages at a time, to any topic.
//!
//! It is idempotent and never gives up on a single message, so each partition gets its messages in
//! order and without a gap. After any failure the whole producer is dropped.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientContext, Message as _};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::kafka::background_drop::BackgroundDrop;
use crate::kafka::brokers::Brokers;
use crate::kafka::leader_search;
use crate::kafka::settings::{self, LoggingContext};
use crate::tuning::TUNING;
use crate::{LogError, Message, Offset};

pub(super) struct Publisher {
    producer: BackgroundDrop<ThreadedProducer<DeliveryContext>>,
}

impl Publisher {
    pub(super) async fn start(brokers: &Brokers, topic: String) -> Result<Self, LogError> {
        let config = settings::event_producer(brokers);
        let start = move || {
            let producer: ThreadedProducer<_> =
                config.create_with_context(DeliveryContext::default())?;
            leader_search::warm_up(producer.client(), &topic);
            Ok::<_, KafkaError>(Self { producer: BackgroundDrop::new(producer) })
        };
        let started = tokio::task::spawn_blocking(start).await.map_err(LogError::unavailable)?;
        started.map_err(LogError::unavailable)
    }

    /// Without a `time`, the messages get that of this machine.
    pub(super) async fn publish(
        &self,
        (topic, partitions): (&str, usize),
        messages: &[Message],
        time: Option<Duration>,
    ) -> Result<Vec<Offset>, LogError> {
        if messages.is_empty() {
            return Ok(vec![0; partitions]);
        }
        let deliveries: &Arc<DeliveryContext> = self.producer.context();
        *deliveries.progress.lock() =
            Progress { awaited: messages.len(), ends: vec![0; partitions], error: None };
        for Message { group, key, value } in messages {
            let record = BaseRecord::to(topic).key(&key[..]).payload(&value[..]);
            let mut record = record.partition((*group as usize % partitions) as i32);
            record.timestamp = time.map(|time| time.as_millis() as i64);
            self.producer.send(record).map_err(|(error, _)| LogError::unavailable(error))?;
        }
        let deadline = Instant::now() + TUNING.timeout;
        while Instant::now() < deadline {
            let is_late =
                timeout(TUNING.kafka.publisher_search_interval, deliveries.is_over.notified())
                    .await
                    .is_err();
            match &*deliveries.progress.lock() {
                Progress { error: Some(error), .. } => return Err(error.clone()),
                Progress { awaited: 0, ends, .. } => return Ok(ends.clone()),
                _ => {}
            }
            if is_late {
                let _ = self.producer.client().fetch_metadata(Some(topic), Duration::ZERO);
            }
        }
        Err(LogError::unavailable("Kafka has not confirmed the events in time"))
    }
}

#[derive(Default)]
struct DeliveryContext {
    progress: Mutex<Progress>,
    is_over: Notify,
}

#[derive(Default)]
struct Progress {
    awaited: usize,
    /// By partition.
    ends: Vec<Offset>,
    error: Option<LogError>,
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
    type DeliveryOpaque = ();

    fn delivery(&self, delivery: &DeliveryResult<'_>, (): ()) {
        let mut progress = self.progress.lock();
        progress.awaited -= 1;
        match delivery {
            Ok(message) => match Offset::try_from(message.offset()) {
                Ok(offset) => progress.ends[message.partition() as usize] = offset + 1,
                Err(_) => progress.error = Some(LogError::unavailable("Kafka gave no offset")),
            },
            Err((error, _)) => progress.error = Some(LogError::unavailable(error)),
        }
        if progress.awaited == 0 || progress.error.is_some() {
            self.is_over.notify_one();
        }
    }
}
