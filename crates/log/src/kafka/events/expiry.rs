//! Drops a topic's old events by the cluster's time.
//!
//! With any `retention.ms`, one broker whose clock is wrong deletes fresh events, and the other
//! replicas follow it. So our topics have none. Each event carries the cluster's time, and a worker
//! trims the topic to the first that is young enough.
//!
//! The retention is kept in the topic's `delete.retention.ms`, which Kafka ignores unless it compacts
//! the topic. A topic without that setting, or with a `retention.ms`, is left to its operator.

use std::time::Duration;

use rdkafka::admin::{AlterConfig, ConfigResource, ConfigSource, ResourceSpecifier};

use super::KafkaTopics;
use crate::kafka::roll::{describe, millis, text};
use crate::kafka::{ask_until_answered, settings};
use crate::tuning::TUNING;
use crate::{DEFAULT_RETENTION, LogError, Offset, Topics};

const RETENTION: &str = "delete.retention.ms";
const KAFKAS_RETENTION: &str = "retention.ms";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";

pub(in crate::kafka) fn topic_settings(retention: Duration) -> [(&'static str, String); 5] {
    [
        (KAFKAS_RETENTION, "-1".into()),
        (RETENTION, retention.as_millis().to_string()),
        (TIMESTAMP_TYPE, "CreateTime".into()),
        // Or a broker whose clock is wrong would refuse the events.
        ("message.timestamp.before.max.ms", i64::MAX.to_string()),
        ("message.timestamp.after.max.ms", i64::MAX.to_string()),
    ]
}

impl KafkaTopics {
    pub(super) async fn expire_topic(&self, topic: &str, now: Duration) -> Result<(), LogError> {
        let name = self.kafka_name(topic);
        let config = describe(&*self.admin.client()?, ResourceSpecifier::Topic(&name)).await?;
        if !own_settings(&config).any(|(name, _)| name == RETENTION) {
            return self.adopt(&name, &config).await;
        }
        let retention = millis(&config, RETENTION);
        let is_ours = text(&config, KAFKAS_RETENTION) == Some("-1");
        let Some(oldest) = retention.filter(|_| is_ours).and_then(|it| now.checked_sub(it)) else {
            return Ok(());
        };
        // The ends are read first, since an event that comes after the search is young.
        for (partition, bounds) in self.bounds(topic).await?.into_iter().enumerate() {
            if bounds.is_empty() {
                continue;
            }
            let (admin, place) = (self.admin.clone(), self.place(topic, partition));
            let search = move || {
                let wait = TUNING.kafka.request_timeout;
                // The broker that has searched may be a deposed one, with fewer events.
                let young = admin.first_since(&place, oldest, wait)?;
                young.map_or_else(|| Ok(admin.bounds(&place, wait)?.end), Ok)
            };
            let first: Offset = ask_until_answered(search).await?.min(bounds.end);
            if first > bounds.start {
                self.admin.trim(&self.place(topic, partition), first).await?;
            }
        }
        Ok(())
    }

    /// Takes over a topic that still has the retention with which an earlier build created it.
    async fn adopt(&self, name: &str, config: &ConfigResource) -> Result<(), LogError> {
        if millis(config, KAFKAS_RETENTION) != Some(DEFAULT_RETENTION)
            || text(config, TIMESTAMP_TYPE) != Some("LogAppendTime")
        {
            return Ok(());
        }
        let ours = topic_settings(DEFAULT_RETENTION);
        // The request replaces all of the topic's settings.
        let mut all = AlterConfig::new(ResourceSpecifier::Topic(name));
        all.entries.extend(own_settings(config));
        all.entries.extend(ours.iter().map(|(name, value)| (*name, value.as_str())));
        let altered = self.admin.client()?.alter_configs([&all], &settings::admin_options());
        let refusal = |(_, code)| LogError::unavailable(format!("cannot alter {name}: {code}"));
        altered.await.map_err(LogError::unavailable)?.remove(0).map(drop).map_err(refusal)
    }
}

/// The settings that the topic does not inherit from its brokers.
fn own_settings(config: &ConfigResource) -> impl Iterator<Item = (&str, &str)> {
    let own = config.entries.iter().filter(|entry| entry.source == ConfigSource::DynamicTopic);
    own.filter_map(|entry| Some((entry.name.as_str(), entry.value.as_deref()?)))
}
