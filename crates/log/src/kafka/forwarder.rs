//! Publishes to an ordinary topic, of which it asks no setting.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminOptions, NewTopic, TopicReplication};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{FutureProducer, FutureRecord};
use tokio::time::timeout;

use super::admin;
use super::background_drop::BackgroundDrop;
use super::brokers::{self, Brokers};
use super::settings::LoggingContext;
use crate::KafkaAddress;
use crate::tuning::TUNING;

/// It covers the election of a leader with Kafka's default timeouts.
const TIMEOUT: Duration = Duration::from_secs(20);

/// Sends keys and values to one topic.
pub struct KafkaForwarder {
    brokers: Brokers,
    topic: String,
    /// A topic may take only small batches, so each refusal for size halves this. A larger event goes alone.
    batch_bytes: usize,
    /// It is dropped after any failure, so that nothing overtakes a message that it has given up.
    producer: Option<BackgroundDrop<FutureProducer<LoggingContext>>>,
}

impl KafkaForwarder {
    /// Fails only if the settings are unusable. It does not wait for the brokers.
    pub fn new(KafkaAddress { brokers, topic, security }: &KafkaAddress) -> anyhow::Result<Self> {
        let brokers = Brokers::new(brokers, security.as_deref()).map_err(anyhow::Error::msg)?;
        admin::create(&brokers).map_err(anyhow::Error::msg)?;
        Ok(Self { brokers, topic: topic.clone(), batch_bytes: 1 << 16, producer: None })
    }

    /// Returns once all in-sync replicas have these messages. After a failure some may be stored, but none
    /// without the earlier ones of its key.
    pub async fn send(&mut self, messages: &[(String, String)]) -> anyhow::Result<()> {
        let producer = match self.producer.take() {
            Some(producer) => producer,
            None => {
                self.create_topic().await;
                let producer = self.config().create_with_context(LoggingContext);
                BackgroundDrop::new(producer.map_err(|it| anyhow!(brokers::explain(&it)))?)
            }
        };
        // A broker refuses a gap in a producer's sequence numbers only while it remembers a message of that
        // producer in the partition. So a key's other messages wait until its first has been confirmed.
        let mut keys = HashSet::new();
        let (firsts, others) = messages.iter().partition(|(key, _)| keys.insert(key));
        let sent =
            self.deliver(&producer, firsts).and_then(|()| self.deliver(&producer, others)).await;
        match sent.as_ref().map_err(|it| it.downcast_ref().and_then(KafkaError::rdkafka_error_code))
        {
            Ok(()) => self.producer = Some(producer),
            Err(Some(
                RDKafkaErrorCode::MessageSizeTooLarge | RDKafkaErrorCode::MessageBatchTooLarge,
            )) => {
                self.batch_bytes = self.batch_bytes.div_ceil(2);
            }
            Err(_) => {}
        }
        sent
    }

    async fn deliver(
        &self,
        producer: &FutureProducer<LoggingContext>,
        messages: Vec<&(String, String)>,
    ) -> anyhow::Result<()> {
        let mut deliveries = Vec::new();
        for (key, value) in messages {
            let record = FutureRecord::to(&self.topic).key(key).payload(value);
            let delivery = producer.send_result(record).map_err(|(error, _)| error)?;
            deliveries.push(async { anyhow::Ok(delivery.await?.map_err(|(error, _)| error)?) });
        }
        let Some(delivered) = confirmed(deliveries).await else {
            let cause = self.brokers.auth_error().await;
            return Err(anyhow!(cause.unwrap_or("no broker has confirmed the events".into())));
        };
        delivered.with_context(|| format!("cannot publish to {}", self.topic))?;
        Ok(())
    }

    /// With the brokers' defaults. The topic mostly exists, and a client need not have this right.
    async fn create_topic(&self) {
        let Ok(admin) = admin::create(&self.brokers) else { return };
        let topic = NewTopic::new(&self.topic, -1, TopicReplication::Fixed(-1));
        let options = AdminOptions::new().request_timeout(Some(TUNING.timeout));
        let outcome = admin.create_topics([&topic], &options).await;
        tracing::debug!(?outcome, "asked for the topic");
    }

    fn config(&self) -> ClientConfig {
        let mut config = self.brokers.config();
        config
            .set("client.id", "epochwright")
            .set("enable.idempotence", "true")
            .set("enable.gapless.guarantee", "true")
            .set("message.timeout.ms", "0")
            .set("compression.type", "lz4")
            // A key gets the partition that Kafka's own client would choose.
            .set("partitioner", "murmur2")
            .set("batch.size", self.batch_bytes.to_string());
        config
    }
}

/// `None` if no delivery has ended for a while. On a slow link, all together may take any time.
async fn confirmed(
    deliveries: impl IntoIterator<Item = impl Future<Output = anyhow::Result<impl Sized>>>,
) -> Option<anyhow::Result<()>> {
    let mut open = FuturesUnordered::from_iter(deliveries);
    loop {
        match timeout(TIMEOUT, open.try_next()).await.ok()? {
            Ok(Some(_)) => {}
            ended => return Some(ended.map(drop)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_batch_is_given_up_only_if_it_makes_no_progress() {
        let after = async |seconds| {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            anyhow::Ok(())
        };
        assert!(matches!(confirmed([45, 15, 30].map(after)).await, Some(Ok(()))));
        assert!(confirmed([15, 45].map(after)).await.is_none());
    }
}
