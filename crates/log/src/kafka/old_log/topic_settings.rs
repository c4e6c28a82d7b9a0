//! What earlier releases noted in the settings of a topic of events.
//!
//! Kafka has no place for a client's notes on a topic. So they used settings that it ignores unless it compacts
//! the topic.

use std::time::Duration;

use rdkafka::admin::{ConfigResource, ConfigSource, ResourceSpecifier};

use super::OldLog;
use crate::LogError;
use crate::kafka::settings;

/// The retention that the cluster applies. A topic without it keeps its events for ever.
const RETENTION: &str = "delete.retention.ms";
/// It takes the place of that, if an operator or the first release has set it.
const KAFKAS_RETENTION: &str = "retention.ms";
/// If this repeats `retention.ms`, a release has set both on an empty topic.
const NOT_THE_OPERATORS: &str = "min.compaction.lag.ms";
/// How many partitions the topic had at its first event, in billionths. Later ones take no events.
const COUNT: &str = "min.cleanable.dirty.ratio";

pub(super) struct TopicSettings(ConfigResource);

impl OldLog {
    pub(super) async fn settings(&self, name: &str) -> Result<TopicSettings, LogError> {
        let (client, topic) = (self.admin.client()?, [ResourceSpecifier::Topic(name)]);
        let described = client.describe_configs(&topic, &settings::admin_options()).await;
        let config =
            self.admin.note(described).map_err(LogError::unavailable)?.pop().and_then(Result::ok);
        // A broker that does not know a topic describes it with no settings.
        let unread = || LogError::unavailable(format!("cannot read the settings of {name}"));
        config.filter(|it| !it.entries.is_empty()).map(TopicSettings).ok_or_else(unread)
    }
}

impl TopicSettings {
    pub(super) fn retention(&self) -> Option<Duration> {
        let kafkas = self.get(KAFKAS_RETENTION).filter(|it| *it != "-1");
        let operators = kafkas.filter(|it| Some(*it) != self.own(NOT_THE_OPERATORS));
        operators.or(self.own(RETENTION))?.parse().ok().map(Duration::from_millis)
    }

    pub(super) fn partitions_in_use(&self, existing: usize) -> Result<usize, LogError> {
        // Any ratio that is meant as one is too large for a count.
        let count = self.get(COUNT).and_then(|ratio| ratio.parse::<f64>().ok());
        let count = count.and_then(|ratio| u16::try_from((ratio * 1e9).round() as u64).ok());
        match count.map(usize::from) {
            None | Some(0) => Ok(existing),
            Some(count) if count <= existing => Ok(count),
            Some(count) => Err(LogError::unavailable(format!(
                "it has {existing} partitions, but its {COUNT} says that {count} are in use"
            ))),
        }
    }

    fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name)?.value.as_deref()
    }

    /// A setting that the topic does not inherit from its brokers.
    fn own(&self, name: &str) -> Option<&str> {
        self.0.get(name).filter(|it| it.source == ConfigSource::DynamicTopic)?.value.as_deref()
    }
}

#[cfg(test)]
mod tests {
    use rdkafka::admin::{ConfigEntry, OwnedResourceSpecifier};

    use super::*;

    fn settings(own: &[(&str, &str)], inherited: &[(&str, &str)]) -> TopicSettings {
        let entry = |&(name, value): &(&str, &str), source| ConfigEntry {
            name: name.into(),
            value: Some(value.into()),
            source,
            is_read_only: false,
            is_default: false,
            is_sensitive: false,
        };
        let own = own.iter().map(|it| entry(it, ConfigSource::DynamicTopic));
        let entries = own.chain(inherited.iter().map(|it| entry(it, ConfigSource::Default)));
        let specifier = OwnedResourceSpecifier::Topic("a".into());
        TopicSettings(ConfigResource { specifier, entries: entries.collect() })
    }

    #[test]
    fn each_releases_retention_is_found() {
        let millis = |own, inherited| settings(own, inherited).retention().map(|it| it.as_millis());
        assert_eq!(millis(&[(KAFKAS_RETENTION, "-1"), (RETENTION, "5")], &[]), Some(5));
        assert_eq!(millis(&[(KAFKAS_RETENTION, "7"), (RETENTION, "5")], &[]), Some(7));
        assert_eq!(millis(&[], &[(KAFKAS_RETENTION, "7"), (RETENTION, "5")]), Some(7));
        let emptied = [(KAFKAS_RETENTION, "7"), (NOT_THE_OPERATORS, "7"), (RETENTION, "5")];
        assert_eq!(millis(&emptied, &[]), Some(5));
        assert_eq!(millis(&[(KAFKAS_RETENTION, "-1")], &[(RETENTION, "5")]), None);
    }

    #[test]
    fn only_a_count_is_read_as_one() {
        let in_use = |ratio| settings(&[(COUNT, ratio)], &[]).partitions_in_use(20).ok();
        assert_eq!(["4e-9", "1.2E-8", "21e-9"].map(in_use), [Some(4), Some(12), None]);
        assert_eq!(["0.5", "0.001", "0", ""].map(in_use), [Some(20); 4]);
    }
}
