//! Every librdkafka setting that we change. journal/log.md has the measurements behind them.

use std::time::Duration;

use rdkafka::admin::AdminOptions;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;
use rdkafka::{ClientConfig, ClientContext};

use super::brokers::Brokers;
use crate::MAX_RECORD_BYTES;
use crate::tuning::TUNING;

/// The largest record, plus Kafka's framing.
const MAX_MESSAGE_BYTES: usize = MAX_RECORD_BYTES + (64 << 10);

fn millis(duration: Duration) -> String {
    duration.as_millis().to_string()
}

pub(super) fn client(brokers: &Brokers) -> ClientConfig {
    let mut config = brokers.config();
    config
        .set("client.id", "epochwright")
        .set("allow.auto.create.topics", "false")
        .set("enable.metrics.push", "false")
        .set("message.max.bytes", MAX_MESSAGE_BYTES.to_string())
        .set("socket.nagle.disable", "true")
        // Keep a connection to each broker, so that there is always a live one to ask.
        .set("enable.sparse.connections", "false")
        // Restarting from the bootstrap addresses, when all brokers seem down, can hang a client.
        .set("metadata.recovery.strategy", "none")
        // A frozen broker closes no connection, so only these timeouts can detect it.
        .set("socket.timeout.ms", millis(TUNING.kafka.request_timeout))
        .set("socket.connection.setup.timeout.ms", millis(TUNING.kafka.request_timeout))
        .set("api.version.request.timeout.ms", millis(TUNING.kafka.request_timeout))
        .set("topic.metadata.refresh.interval.ms", "500")
        .set("topic.metadata.refresh.fast.interval.ms", millis(TUNING.kafka.retry_pause))
        .set("retry.backoff.ms", millis(TUNING.kafka.retry_pause))
        .set("retry.backoff.max.ms", "100")
        .set("reconnect.backoff.ms", millis(TUNING.kafka.retry_pause))
        .set("reconnect.backoff.max.ms", "200");
    config
}

pub(super) fn producer(brokers: &Brokers) -> ClientConfig {
    let mut config = client(brokers);
    config
        .set("enable.idempotence", "true")
        .set("acks", "all")
        .set("message.timeout.ms", millis(TUNING.timeout));
    config
}

pub(super) fn consumer(brokers: &Brokers) -> ClientConfig {
    let mut config = client(brokers);
    config
        // librdkafka requires a group name, even for a consumer that never joins or commits.
        .set("group.id", "epochwright")
        .set("enable.auto.commit", "false")
        .set("enable.auto.offset.store", "false")
        .set("auto.offset.reset", "error")
        .set("isolation.level", "read_uncommitted")
        .set("check.crcs", "true")
        // The broker answers as soon as there is a record; this only paces an idle reader.
        .set("fetch.wait.max.ms", "500")
        .set("fetch.error.backoff.ms", millis(TUNING.kafka.retry_pause))
        .set("fetch.queue.backoff.ms", "10")
        // A reader that is behind holds a full queue and one fetch, whose size is measured
        // compressed. A larger record is still delivered, alone.
        .set("max.partition.fetch.bytes", (1 << 20).to_string())
        .set("queued.max.messages.kbytes", "4096");
    config
}

/// Someone else's Kafka may be far away. A fetch that times out is repeated at the same size, for ever.
pub(super) fn follower(brokers: &Brokers) -> ClientConfig {
    let mut config = consumer(brokers);
    config
        .set("isolation.level", "read_committed")
        .set("socket.timeout.ms", "30000")
        .set("fetch.max.bytes", (2 << 20).to_string())
        // It may not exceed the fetch. A larger message is still delivered.
        .set("message.max.bytes", (2 << 20).to_string());
    config
}

pub(super) fn admin_options() -> AdminOptions {
    AdminOptions::new()
        .request_timeout(Some(TUNING.timeout / 2))
        .operation_timeout(Some(TUNING.kafka.request_timeout))
}

/// Logs librdkafka's messages at debug level. It reports every retry of every client as an error,
/// and the errors that matter also arrive as the outcome of a call.
pub(super) struct LoggingContext;

impl ClientContext for LoggingContext {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        tracing::debug!(facility, "{message}");
    }

    fn error(&self, error: KafkaError, reason: &str) {
        tracing::debug!(%error, "{reason}");
    }
}

impl rdkafka::consumer::ConsumerContext for LoggingContext {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fetch_fits_its_timeout_on_a_slow_link() {
        let brokers = Brokers::new(&["127.0.0.1:1".into()], None).unwrap();
        let config = follower(&brokers).create_native_config().unwrap();
        let get = |name| config.get(name).unwrap().trim_end_matches('\0').parse::<u64>().unwrap();
        let kilobits_a_second = get("fetch.max.bytes") * 8 / get("socket.timeout.ms");
        assert!(kilobits_a_second < 1000, "{kilobits_a_second}");
    }
}
