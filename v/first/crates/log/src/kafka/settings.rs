//! Every librdkafka setting that we change. journal/log.md has the measurements behind them.

use std::time::Duration;

use rdkafka::admin::AdminOptions;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;
use rdkafka::{ClientConfig, ClientContext};

use crate::{MAX_PENDING_BYTES, MAX_RECORD_BYTES, PATIENCE};

/// A broker that takes longer than this over a request is treated as gone.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// The largest record, with room for Kafka's framing.
pub(super) const MAX_MESSAGE_BYTES: usize = MAX_RECORD_BYTES + (64 << 10);

fn millis(duration: Duration) -> String {
    duration.as_millis().to_string()
}

pub(super) fn client(brokers: &str) -> ClientConfig {
    let mut config = ClientConfig::new();
    config
        .set("bootstrap.servers", brokers)
        .set("client.id", "epochwright")
        .set("allow.auto.create.topics", "false")
        .set("enable.metrics.push", "false")
        .set("message.max.bytes", MAX_MESSAGE_BYTES.to_string())
        .set("socket.nagle.disable", "true")
        // A frozen broker closes no connection, so only these timers can find its successor.
        .set("socket.timeout.ms", millis(REQUEST_TIMEOUT))
        .set("socket.connection.setup.timeout.ms", millis(REQUEST_TIMEOUT))
        .set("api.version.request.timeout.ms", millis(REQUEST_TIMEOUT))
        .set("topic.metadata.refresh.interval.ms", "500")
        .set("topic.metadata.refresh.fast.interval.ms", millis(RETRY_PAUSE))
        .set("retry.backoff.ms", millis(RETRY_PAUSE))
        .set("retry.backoff.max.ms", "100")
        .set("reconnect.backoff.ms", millis(RETRY_PAUSE))
        .set("reconnect.backoff.max.ms", "200");
    config
}

pub(super) fn producer(brokers: &str) -> ClientConfig {
    let mut config = client(brokers);
    config
        .set("enable.idempotence", "true")
        .set("acks", "all")
        .set("linger.ms", "0")
        // A broker serves a connection's requests one at a time, so a second one would only queue.
        // Held back here, the records that arrive meanwhile share one request and one sync.
        .set("max.in.flight.requests.per.connection", "1")
        .set("request.timeout.ms", millis(REQUEST_TIMEOUT))
        // The appender gives up on a whole producer instead of on single records.
        .set("message.timeout.ms", "0")
        .set("enable.gapless.guarantee", "true")
        .set("queue.buffering.max.kbytes", (MAX_PENDING_BYTES >> 10).to_string());
    config
}

pub(super) fn consumer(brokers: &str) -> ClientConfig {
    let mut config = client(brokers);
    config
        // librdkafka wants a group's name even of a consumer that never joins or commits.
        .set("group.id", "epochwright")
        .set("enable.auto.commit", "false")
        .set("enable.auto.offset.store", "false")
        .set("auto.offset.reset", "error")
        .set("isolation.level", "read_uncommitted")
        .set("check.crcs", "true")
        // The broker answers as soon as there is a record; this only paces an idle reader.
        .set("fetch.wait.max.ms", "500")
        .set("fetch.error.backoff.ms", millis(RETRY_PAUSE))
        .set("fetch.queue.backoff.ms", "10")
        .set("queued.max.messages.kbytes", "16384");
    config
}

pub(super) fn admin_options() -> AdminOptions {
    AdminOptions::new().request_timeout(Some(PATIENCE / 2)).operation_timeout(Some(REQUEST_TIMEOUT))
}

/// Keeps librdkafka's commentary at debug level: it reports every retry of every client as an
/// error, and those that matter reach us as the outcome of a call.
pub(super) struct Diagnostics;

impl ClientContext for Diagnostics {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        tracing::debug!(facility, "{message}");
    }

    fn error(&self, error: KafkaError, reason: &str) {
        tracing::debug!(%error, "{reason}");
    }
}

impl rdkafka::consumer::ConsumerContext for Diagnostics {}
