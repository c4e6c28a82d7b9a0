//! Chooses another replica to read from, when a partition's leader serves a damaged record.
//!
//! Kafka repairs no record from its other replicas. But if the brokers have racks, and
//! `replica.selector.class` is the rack-aware one, a leader sends each consumer to the in-sync replica
//! in the rack that the consumer names. So a reader names each rack in turn. Other brokers serve the
//! same record again, and the reader then has each replica in turn elected as the leader.

use std::collections::BTreeSet;
use std::time::Instant;

use futures::executor::block_on;
use rdkafka::ClientConfig;
use rdkafka::admin::ResourceSpecifier;

use super::brokers::Brokers;
use super::election::TriedLeaders;
use super::{admin, settings};
use crate::tuning::TUNING;
use crate::{LogError, Offset};

#[derive(Default)]
pub(super) struct ReplicaChoice {
    search: Option<Search>,
    /// The rack in use, and since when.
    rack: Option<(String, Instant)>,
}

/// The search for an intact replica of one record.
struct Search {
    position: Offset,
    untried_racks: Vec<String>,
    leaders: TriedLeaders,
}

impl ReplicaChoice {
    /// The settings for the next consumer.
    pub(super) fn apply(&mut self, config: &ClientConfig) -> ClientConfig {
        if self.has_expired() {
            *self = Self::default();
        }
        let mut config = config.clone();
        if let Some((rack, _)) = &self.rack {
            config.set("client.rack", rack);
        }
        config
    }

    /// Whether the reader should return to the leader. A follower serves new records later.
    pub(super) fn has_expired(&self) -> bool {
        self.rack.as_ref().is_some_and(|(_, since)| since.elapsed() > TUNING.kafka.follower_for)
    }

    /// Chooses the next replica after a failure at `position`. Returns whether one was left. Blocks.
    pub(super) fn try_another(
        &mut self,
        brokers: &Brokers,
        (topic, partition): (&str, Option<i32>),
        position: Offset,
    ) -> bool {
        self.search.take_if(|search| search.position != position);
        let search = self.search.get_or_insert_with(|| Search {
            position,
            untried_racks: racks(brokers).unwrap_or_default(),
            leaders: TriedLeaders::default(),
        });
        self.rack = search.untried_racks.pop().map(|rack| (rack, Instant::now()));
        if self.rack.is_none()
            && let Err(error) = search.leaders.try_another(brokers, topic, partition)
        {
            tracing::warn!(topic, "cannot have another replica elected: {error:#}");
            self.search = None;
        }
        self.search.is_some()
    }
}

/// The racks of the brokers that answer.
fn racks(brokers: &Brokers) -> Result<Vec<String>, LogError> {
    let client = admin::create(brokers).map_err(LogError::Unavailable)?;
    let metadata = client.inner().fetch_metadata(None, TUNING.timeout);
    let rack = |id| {
        let broker = [ResourceSpecifier::Broker(id)];
        let configs = block_on(client.describe_configs(&broker, &settings::admin_options()));
        configs.ok()?.pop()?.ok()?.get("broker.rack")?.value.clone()
    };
    let metadata = metadata.map_err(LogError::unavailable)?;
    let racks: BTreeSet<_> = metadata.brokers().iter().filter_map(|it| rack(it.id())).collect();
    Ok(racks.into_iter().collect())
}
