//! The settings of a topic of events, by which Kafka deletes nothing unless it is told to.
//!
//! The retention that the cluster applies is kept in the topic's `delete.retention.ms`, which Kafka
//! ignores unless it compacts the topic. A topic without that setting keeps its events for ever.

use std::sync::Arc;
use std::time::Duration;

use rdkafka::admin::{AlterConfig, ConfigResource, ConfigSource, ResourceSpecifier};

use super::KafkaTopics;
use crate::LogError;
use crate::kafka::admin::Client;
use crate::kafka::deletion::{describe, duration, text};
use crate::kafka::settings;
use crate::tuning::TUNING;

const RETENTION: &str = "delete.retention.ms";
const KAFKAS_RETENTION: &str = "retention.ms";
/// If this repeats `retention.ms`, an earlier release has set both on an empty topic.
const NOT_THE_OPERATORS: &str = "min.compaction.lag.ms";

type Setting = (&'static str, String);

pub(in crate::kafka) fn topic_settings(retention: Duration) -> Vec<Setting> {
    [&unlimited()[..], &any_time(), &[(RETENTION, retention.as_millis().to_string())]].concat()
}

fn unlimited() -> [Setting; 2] {
    [(KAFKAS_RETENTION, "-1".into()), ("retention.bytes", "-1".into())]
}

/// With these, the brokers' clocks neither date a record nor have it refused.
fn any_time() -> [Setting; 3] {
    [
        ("message.timestamp.type", "CreateTime".into()),
        ("message.timestamp.before.max.ms", i64::MAX.to_string()),
        ("message.timestamp.after.max.ms", i64::MAX.to_string()),
    ]
}

impl KafkaTopics {
    /// Lifts Kafka's own limits from the topic, and returns its retention. A `retention.ms` becomes that.
    pub(super) async fn lift_limits(&self, name: &str) -> Result<Option<Duration>, LogError> {
        let config = self.config(name).await?;
        let own = |name| own_settings(&config).find(|it| it.0 == name).map(|(_, value)| value);
        let kafkas = text(&config, KAFKAS_RETENTION).filter(|it| *it != "-1");
        let retention = kafkas.filter(|it| Some(*it) != own(NOT_THE_OPERATORS)).or(own(RETENTION));
        if unlimited().iter().any(|(name, value)| own(name) != Some(value)) {
            let retention = retention.map(|millis| (RETENTION, millis.into()));
            let ours = Vec::from_iter(unlimited().into_iter().chain(retention));
            let altered = self.alter(name, &config, &ours).await;
            // Without the right to configure the topic, it will do that the brokers have no limits now.
            if !has(&config, &unlimited()) {
                altered?;
            }
        }
        Ok(retention.and_then(|millis| millis.parse().ok()).map(Duration::from_millis))
    }

    /// Has the topic take records with any timestamp, and returns its `segment.ms`.
    pub(super) async fn accept_any_time(&self, name: &str) -> Result<Duration, LogError> {
        let config = self.config(name).await?;
        if !has(&config, &any_time()) {
            self.alter(name, &config, &any_time()).await?;
        }
        duration(&config, "segment.ms")
    }

    pub(super) async fn config(&self, name: &str) -> Result<ConfigResource, LogError> {
        let ask = |client: Arc<Client>| async move {
            known(name, describe(&client, ResourceSpecifier::Topic(name)).await?)
        };
        self.admin.insist(ask).await
    }

    pub(super) async fn alter(
        &self,
        name: &str,
        config: &ConfigResource,
        ours: &[Setting],
    ) -> Result<(), LogError> {
        let all = replacement(name, config, ours);
        let altered = self.admin.client()?.alter_configs([&all], &settings::admin_options());
        let refusal =
            |(_, code)| LogError::unavailable(format!("cannot set {ours:?} on {name}: {code}"));
        altered.await.map_err(LogError::unavailable)?.remove(0).map_err(refusal)?;
        // Every broker must hear of it before it is relied on, or the settings are read to alter others.
        tokio::time::sleep(TUNING.kafka.request_timeout).await;
        Ok(())
    }
}

/// A request replaces all of the topic's settings, so it repeats those in `config`.
fn replacement<'a>(
    name: &'a str,
    config: &'a ConfigResource,
    ours: &'a [Setting],
) -> AlterConfig<'a> {
    let mut all = AlterConfig::new(ResourceSpecifier::Topic(name));
    all.entries.extend(own_settings(config));
    all.entries.extend(ours.iter().map(|(name, value)| (*name, value.as_str())));
    all
}

/// A broker that does not know a new topic yet describes it with no settings.
fn known(name: &str, config: ConfigResource) -> Result<ConfigResource, LogError> {
    if config.entries.is_empty() {
        return Err(LogError::unavailable(format!("cannot read the settings of {name}")));
    }
    Ok(config)
}

fn has(config: &ConfigResource, settings: &[Setting]) -> bool {
    settings.iter().all(|(name, value)| text(config, name) == Some(value))
}

/// The settings that the topic does not inherit from its brokers.
fn own_settings(config: &ConfigResource) -> impl Iterator<Item = (&str, &str)> {
    let own = config.entries.iter().filter(|entry| entry.source == ConfigSource::DynamicTopic);
    own.filter_map(|entry| Some((entry.name.as_str(), entry.value.as_deref()?)))
}

#[cfg(test)]
mod tests {
    use rdkafka::admin::OwnedResourceSpecifier;

    use super::*;

    #[test]
    fn settings_that_could_not_be_read_are_not_replaced() {
        let specifier = OwnedResourceSpecifier::Topic("a".into());
        let unread = ConfigResource { specifier, entries: Vec::new() };
        assert!(known("a", unread).is_err());
    }
}
