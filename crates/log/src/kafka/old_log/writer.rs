//! Writes the two records that close a log on Kafka. Either may be written twice.

use rdkafka::admin::{NewTopic, TopicReplication};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::producer::{FutureProducer, FutureRecord};

use super::OldLog;
use crate::kafka::background_drop::BackgroundDrop;
use crate::kafka::settings::{self, LoggingContext};
use crate::{LogError, Offset};

impl OldLog {
    /// Appends to the topic's first partition.
    pub(super) async fn write(&self, name: &str, value: &[u8]) -> Result<Offset, LogError> {
        let producer = settings::producer(&self.brokers).create_with_context(LoggingContext);
        let producer: BackgroundDrop<FutureProducer<_>> =
            BackgroundDrop::new(producer.map_err(LogError::unavailable)?);
        let record = FutureRecord::<[u8], _>::to(name).partition(0).payload(value);
        let delivery = producer.send_result(record).map_err(|it| LogError::unavailable(it.0))?;
        let delivered = delivery.await.map_err(LogError::unavailable)?;
        Ok(delivered.map_err(|it| LogError::unavailable(it.0))?.offset as Offset)
    }

    /// Creates a topic that is as durable as the log's own, unless it exists.
    pub(super) async fn create(&self, name: &str) -> Result<(), LogError> {
        let topic = NewTopic::new(name, 1, TopicReplication::Fixed(3))
            .set("min.insync.replicas", "2")
            .set("flush.messages", "1")
            .set("cleanup.policy", "delete")
            .set("retention.ms", "-1")
            .set("retention.bytes", "-1");
        let created = self.admin.client()?.create_topics([&topic], &settings::admin_options());
        match self.admin.note(created.await).map_err(LogError::unavailable)?.remove(0) {
            Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists)) => Ok(()),
            Err((_, code)) => Err(LogError::unavailable(format!("cannot create {name}: {code}"))),
        }
    }
}
