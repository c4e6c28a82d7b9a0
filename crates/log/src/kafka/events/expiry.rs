//! Drops a topic's old events by the cluster's time.
//!
//! With any `retention.ms`, one broker whose clock is wrong deletes fresh events, and the other
//! replicas follow it. So our topics have none. Each event carries the cluster's time, and a worker
//! trims the topic to the first that is young enough.
//!
//! The retention is kept in the topic's `delete.retention.ms`, which Kafka ignores unless it compacts
//! the topic. A topic without that setting, or with a `retention.ms`, keeps the retention that its
//! operator gave it.
//!
//! No trim deletes a partition's newest segment, but `retention.ms` does. So a topic that has no event
//! left to lose is *lent* to Kafka's retention, and is taken back before its next event. A publisher
//! that has just missed the loan leaves that to the next pass.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rdkafka::admin::{AlterConfig, ConfigResource, ConfigSource, ResourceSpecifier};
use tokio::task::spawn_blocking;

use super::requests::BrokerId;
use super::{KafkaTopics, last_segment, leaders};
use crate::kafka::roll::{describe, millis, text};
use crate::kafka::{ask_until_answered, settings};
use crate::tuning::TUNING;
use crate::{DEFAULT_RETENTION, LogError, Offset, Topics};

const RETENTION: &str = "delete.retention.ms";
const KAFKAS_RETENTION: &str = "retention.ms";
/// Kafka ignores this too. If it repeats `retention.ms`, that is a loan, and not an operator's choice.
const LOAN: &str = "min.compaction.lag.ms";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";

pub(in crate::kafka) fn topic_settings(retention: Duration) -> Vec<(&'static str, String)> {
    [&clock_free()[..], &[(RETENTION, retention.as_millis().to_string())]].concat()
}

/// With these, the brokers' clocks have no say in a topic.
fn clock_free() -> [(&'static str, String); 4] {
    [
        (KAFKAS_RETENTION, "-1".into()),
        (TIMESTAMP_TYPE, "CreateTime".into()),
        // Or a broker whose clock is wrong would refuse the events.
        ("message.timestamp.before.max.ms", i64::MAX.to_string()),
        ("message.timestamp.after.max.ms", i64::MAX.to_string()),
    ]
}

impl KafkaTopics {
    /// Returns whether the topic's retention is ours to apply.
    pub(super) async fn expire_topic(&self, topic: &str, now: Duration) -> Result<bool, LogError> {
        let name = self.kafka_name(topic);
        let config = self.config(&name).await?;
        let has_retention = own_settings(&config).any(|(name, _)| name == RETENTION);
        if text(&config, KAFKAS_RETENTION) != Some("-1") && !(has_retention && is_lent(&config)) {
            if !has_retention {
                self.adopt(&name, &config).await?;
            }
            return Ok(false);
        }
        // The ends are read first, since an event that comes after the search is young.
        let all_bounds = self.confirmed_bounds(topic).await?;
        let retention = millis(&config, RETENTION).filter(|_| has_retention);
        let Some(oldest) = retention.and_then(|it| now.checked_sub(it)) else {
            // It keeps its events for good, but a purge may have dropped some.
            self.close_empty_partitions(topic, &config, &all_bounds, now).await;
            return Ok(has_retention);
        };
        let is_quiet = self.is_quiet(topic, &all_bounds, now);
        if is_quiet && !is_lent(&config) {
            let millis = (now - oldest).as_millis().to_string();
            self.alter(&name, &config, &[(KAFKAS_RETENTION, millis.clone()), (LOAN, millis)])
                .await?;
        } else if is_lent(&config) && all_bounds.iter().any(|bounds| !bounds.is_empty()) {
            self.take_back(&name).await?;
        }
        for (partition, bounds) in all_bounds.iter().enumerate() {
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
                self.erase(topic, partition, first).await?;
            }
        }
        if !all_bounds.iter().all(Range::is_empty) {
            self.close_empty_partitions(topic, &config, &all_bounds, now).await;
        }
        Ok(true)
    }

    /// Frees the newest segment of each empty partition, in a topic that cannot be lent.
    async fn close_empty_partitions(
        &self,
        topic: &str,
        config: &ConfigResource,
        bounds: &[Range<Offset>],
        now: Duration,
    ) {
        let late = now + millis(config, "segment.ms").unwrap_or_default();
        let takes_any_time =
            clock_free().iter().all(|(name, ours)| text(config, name) == Some(ours));
        for (partition, kept) in bounds.iter().enumerate() {
            let key = (topic.to_owned(), partition);
            let is_recent = |(end, at): &(Offset, Duration)| {
                *end == kept.end && late.abs_diff(*at) < TUNING.kafka.segment_check
            };
            if kept.end == 0
                || !kept.is_empty()
                || self.closed.lock().get(&key).is_some_and(is_recent)
            {
                continue;
            }
            // The next pass goes on, when every broker has learned of the change.
            if !takes_any_time
                && self.alter(&self.kafka_name(topic), config, &clock_free()).await.is_ok()
            {
                return;
            }
            self.closed.lock().insert(key, (kept.end, late));
            let place = self.place(topic, partition);
            let closing = spawn_blocking(move || last_segment::close(&place, late));
            if let Err(error) = closing.await.map_err(anyhow::Error::from).flatten() {
                tracing::warn!(topic, partition, %error, "cannot erase dropped events");
            }
        }
    }

    /// Whether the topic has had no event for so long that every publisher would look for a loan.
    fn is_quiet(&self, topic: &str, bounds: &[Range<Offset>], now: Duration) -> bool {
        let mut empty = self.empty.lock();
        let before = empty.remove(topic).filter(|(before, _)| before == bounds);
        let since = before.map_or(now, |(_, since)| since);
        if bounds.iter().all(Range::is_empty) {
            empty.insert(topic.into(), (bounds.to_vec(), since));
        }
        now > since + TUNING.kafka.quiet_topic
    }

    /// Ends the topic's loan, if it has one. Brokers learn of a change at different times, so it asks
    /// those whose retention would delete the next events: the leaders.
    pub(super) async fn take_back(&self, name: &str) -> Result<(), LogError> {
        let (admin, topic) = (self.admin.clone(), name.to_owned());
        let find = move || admin.note(leaders::confirmed(&*admin.client()?, &topic));
        for leader in BTreeSet::from_iter(ask_until_answered(find).await?) {
            while is_lent(&self.config_at(name, leader).await?) {
                let ours = [(KAFKAS_RETENTION, "-1".into()), (LOAN, "0".into())];
                self.alter(name, &self.config(name).await?, &ours).await?;
            }
        }
        Ok(())
    }

    async fn config_at(&self, name: &str, broker: BrokerId) -> Result<ConfigResource, LogError> {
        let options = settings::admin_options().broker_id(broker);
        let options = options.request_timeout(Some(TUNING.kafka.request_timeout));
        let topic = [ResourceSpecifier::Topic(name)];
        let described = self.admin.client()?.describe_configs(&topic, &options).await;
        self.admin.note(described)?.remove(0).map_err(LogError::unavailable)
    }

    pub(super) async fn config(&self, name: &str) -> Result<ConfigResource, LogError> {
        self.admin.note(describe(&*self.admin.client()?, ResourceSpecifier::Topic(name)).await)
    }

    /// Takes over a topic that still has the retention with which an earlier build created it.
    async fn adopt(&self, name: &str, config: &ConfigResource) -> Result<(), LogError> {
        if millis(config, KAFKAS_RETENTION) != Some(DEFAULT_RETENTION)
            || text(config, TIMESTAMP_TYPE) != Some("LogAppendTime")
        {
            return Ok(());
        }
        self.alter(name, config, &topic_settings(DEFAULT_RETENTION)).await
    }

    pub(super) async fn alter(
        &self,
        name: &str,
        config: &ConfigResource,
        ours: &[(&'static str, String)],
    ) -> Result<(), LogError> {
        let all = replacement(name, config, ours)?;
        let altered = self.admin.client()?.alter_configs([&all], &settings::admin_options());
        let refusal =
            |(_, code)| LogError::unavailable(format!("cannot set {ours:?} on {name}: {code}"));
        altered.await.map_err(LogError::unavailable)?.remove(0).map(drop).map_err(refusal)
    }
}

/// A request replaces all of the topic's settings, so it repeats those in `config`.
fn replacement<'a>(
    name: &'a str,
    config: &'a ConfigResource,
    ours: &'a [(&'static str, String)],
) -> Result<AlterConfig<'a>, LogError> {
    // A broker that does not know a new topic yet describes it with no settings.
    if config.entries.is_empty() {
        return Err(LogError::unavailable(format!("cannot read the settings of {name}")));
    }
    let mut all = AlterConfig::new(ResourceSpecifier::Topic(name));
    all.entries.extend(own_settings(config));
    all.entries.extend(ours.iter().map(|(name, value)| (*name, value.as_str())));
    Ok(all)
}

fn is_lent(config: &ConfigResource) -> bool {
    let loan = own_settings(config).find(|(name, _)| *name == LOAN);
    loan.is_some_and(|(_, millis)| text(config, KAFKAS_RETENTION) == Some(millis))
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
        assert!(replacement("a", &unread, &topic_settings(DEFAULT_RETENTION)).is_err());
    }
}
