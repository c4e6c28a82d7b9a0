//! When Kafka takes trimmed records off its disks.
//!
//! No request makes a broker close a segment. It does so when a record arrives whose timestamp is more
//! than `segment.ms` after that of the segment's first record. It then finds trimmed segments every
//! `log.retention.check.interval.ms`, and deletes their files `file.delete.delay.ms` later. No request
//! shows that either, so these settings are read, and the caller waits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rdkafka::admin::{ConfigResource, ResourceSpecifier};
use rdkafka::metadata::Metadata;

use super::admin::Client;
use super::settings;
use crate::tuning::TUNING;
use crate::{LogError, Roll};

/// With the brokers' timestamps, a client's wrong clock can neither keep a segment open nor have a
/// record refused.
const TIMESTAMP_TYPE: (&str, &str) = ("message.timestamp.type", "LogAppendTime");

/// Kafka's default. It is assumed for a broker whose settings this client may not see.
const DEFAULT_CHECK_INTERVAL: Duration = Duration::from_secs(300);

/// What a new topic needs, so that [`waits`] accepts it.
pub(super) fn topic_settings() -> [(&'static str, String); 2] {
    let segment_age = TUNING.kafka.segment_age.as_millis().to_string();
    [("segment.ms", segment_age), (TIMESTAMP_TYPE.0, TIMESTAMP_TYPE.1.into())]
}

/// Those of a stream's topic.
pub(super) async fn waits(admin: Arc<Client>, topic: &str) -> Result<Roll, LogError> {
    let config = describe(&admin, ResourceSpecifier::Topic(topic)).await?;
    let segment_age = duration(&config, "segment.ms")?;
    if segment_age > TUNING.kafka.max_segment_age
        || text(&config, TIMESTAMP_TYPE.0) != Some(TIMESTAMP_TYPE.1)
    {
        let wanted = topic_settings().map(|(name, value)| format!("{name}={value}")).join(" and ");
        return Err(LogError::Refused(format!(
            "Kafka would keep trimmed records of the topic {topic} for too long; set {wanted} on it"
        )));
    }
    let Delays { check, delete } = delays(&admin, topic).await?;
    Ok(Roll {
        append_after: segment_age + TUNING.deletion_margin,
        deleted_after: check + delete + TUNING.deletion_margin,
    })
}

/// A broker that is away deletes nothing. So this waits until it is back, and has had the time to.
pub(super) async fn await_replicas(admin: &Arc<Client>, topic: &str) -> Result<(), LogError> {
    if absent_replica(admin, topic).await?.is_none() {
        return Ok(());
    }
    let deadline = Instant::now() + TUNING.kafka.late_deletion;
    while let Some(broker) = absent_replica(admin, topic).await? {
        if Instant::now() > deadline {
            return Err(LogError::Refused(format!(
                "deleted records of {topic} may still be on the disk of broker {broker}"
            )));
        }
        tokio::time::sleep(TUNING.kafka.request_timeout).await;
    }
    let Delays { check, delete } = delays(admin, topic).await?;
    tokio::time::sleep(TUNING.kafka.late_deletion + check + delete).await;
    Ok(())
}

/// A broker that has one of the topic's partitions, and is not in sync.
async fn absent_replica(admin: &Arc<Client>, topic: &str) -> Result<Option<i32>, LogError> {
    let metadata = metadata(admin, topic).await?;
    let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
    Ok(partitions.find_map(|it| it.replicas().iter().copied().find(|id| !it.isr().contains(id))))
}

/// How long the brokers take to find a trimmed segment, and then to delete its files.
pub(super) struct Delays {
    pub(super) check: Duration,
    pub(super) delete: Duration,
}

pub(super) async fn delays(admin: &Arc<Client>, topic: &str) -> Result<Delays, LogError> {
    let mut check = Duration::ZERO;
    for broker in Vec::from_iter(metadata(admin, topic).await?.brokers().iter().map(|it| it.id())) {
        check = check.max(check_interval(admin, broker).await?);
    }
    let config = describe(admin, ResourceSpecifier::Topic(topic)).await?;
    Ok(Delays { check, delete: duration(&config, "file.delete.delay.ms")? })
}

/// A query that fails gives no settings, just as one that is not allowed. So it is asked again.
async fn check_interval(admin: &Client, broker: i32) -> Result<Duration, LogError> {
    let deadline = Instant::now() + TUNING.timeout;
    loop {
        let config = describe(admin, ResourceSpecifier::Broker(broker)).await?;
        match millis(&config, "log.retention.check.interval.ms") {
            Some(interval) => return Ok(interval),
            None if Instant::now() > deadline => return Ok(DEFAULT_CHECK_INTERVAL),
            None => tokio::time::sleep(TUNING.kafka.late).await,
        }
    }
}

/// It lists only the brokers that are running.
async fn metadata(admin: &Arc<Client>, topic: &str) -> Result<Metadata, LogError> {
    let (admin, topic) = (Arc::clone(admin), topic.to_owned());
    let fetch = move || admin.inner().fetch_metadata(Some(&topic), TUNING.timeout);
    let fetched = tokio::task::spawn_blocking(fetch).await.map_err(LogError::unavailable)?;
    fetched.map_err(LogError::unavailable)
}

pub(super) async fn describe(
    admin: &Client,
    resource: ResourceSpecifier<'_>,
) -> Result<ConfigResource, LogError> {
    let described = admin.describe_configs(&[resource], &settings::admin_options()).await;
    described.map_err(LogError::unavailable)?.remove(0).map_err(LogError::unavailable)
}

pub(super) fn text<'a>(config: &'a ConfigResource, name: &str) -> Option<&'a str> {
    config.get(name)?.value.as_deref()
}

pub(super) fn millis(config: &ConfigResource, name: &str) -> Option<Duration> {
    text(config, name)?.parse().ok().map(Duration::from_millis)
}

/// For a setting that every topic has.
pub(super) fn duration(config: &ConfigResource, name: &str) -> Result<Duration, LogError> {
    millis(config, name)
        .ok_or_else(|| LogError::unavailable(format!("cannot read a topic's {name}")))
}
