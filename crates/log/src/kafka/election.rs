//! Moves partitions away from a leader that this process cannot reach, or that serves damaged records.
//!
//! Kafka judges a broker by the heartbeats that it sends, so such a leader would keep its partitions
//! forever. A client then asks Kafka to list another in-sync replica first, and to elect that preferred
//! replica. No data moves, and the election is a clean one, so a mistake costs only time.
//!
//! librdkafka cannot reorder replicas, so these requests use a connection of our own.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Instant;

use anyhow::ensure;
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::MetadataResponsePartition;
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, BrokerId, ElectLeadersRequest,
    ListPartitionReassignmentsRequest, MetadataRequest, MetadataResponse, TopicName,
};
use kafka_protocol::protocol::StrBytes;

use super::brokers::Brokers;
use super::wire::{Connection, Connector};
use crate::tuning::TUNING;

/// Blocks for some seconds if a leader does not answer.
pub(super) fn replace_unreachable(brokers: &Brokers, topic: &str) -> anyhow::Result<()> {
    let (began, connector) = (Instant::now(), Connector::new(brokers)?);
    let mut topic = Topic::open(&connector, topic)?;

    // The brokers that have not answered once.
    let mut silent: Option<BTreeSet<BrokerId>> = None;
    let partitions = loop {
        let metadata = topic.describe()?;
        let fails = metadata.brokers.iter().filter(|broker| {
            silent.as_ref().is_none_or(|silent| silent.contains(&broker.node_id))
                && connector.reach(&broker.host, broker.port as u16).is_err()
        });
        let fails: BTreeSet<_> = fails.map(|broker| broker.node_id).collect();
        let mut partitions = topic.partitions()?;
        partitions.retain(|partition| fails.contains(&partition.leader_id));
        silent = Some(fails);
        if partitions.is_empty() {
            return Ok(());
        } else if began.elapsed() > TUNING.kafka.unreachable_for {
            break partitions;
        }
        thread::sleep(TUNING.kafka.late);
    };
    let silent = silent.unwrap_or_default();
    topic.elect(partitions, "cannot be reached", |_, broker| silent.contains(&broker))
}

/// The leaders from which a reader has failed to get one record.
///
/// A failure does not say who served it, and other readers may be moving the same partition. So a leader
/// counts as tried only if it led both before and after the attempt.
#[derive(Default)]
pub(super) struct TriedLeaders {
    /// Each partition's leader and its epoch, before the last attempt.
    before: BTreeMap<i32, (BrokerId, i32)>,
    tried: BTreeSet<(i32, BrokerId)>,
}

impl TriedLeaders {
    /// After a failure, has a replica that was not tried lead `partition`, or each partition if the reader
    /// cannot tell which one failed. Fails if there is none. Blocks.
    pub(super) fn try_another(
        &mut self,
        brokers: &Brokers,
        topic: &str,
        partition: Option<i32>,
    ) -> anyhow::Result<()> {
        let mut topic = Topic::open(&Connector::new(brokers)?, topic)?;
        let is_chosen = |it: &MetadataResponsePartition| {
            partition.is_none_or(|chosen| chosen == it.partition_index)
        };
        let term = |it: &MetadataResponsePartition| (it.leader_id, it.leader_epoch);
        let mut failed = Vec::from_iter(topic.partitions()?.into_iter().filter(is_chosen));
        ensure!(!failed.is_empty(), "Kafka does not know the partition");
        let unchanged =
            failed.iter().filter(|it| self.before.get(&it.partition_index) == Some(&term(it)));
        self.tried.extend(unchanged.map(|it| (it.partition_index, it.leader_id)));
        failed.retain(|it| self.tried.contains(&(it.partition_index, it.leader_id)));
        if !failed.is_empty() {
            let was_tried = |partition, broker| self.tried.contains(&(partition, broker));
            topic.elect(failed, "does not serve a record intact", was_tried)?;
        }
        // Every broker must have heard of the last election, or the old leader would be asked again.
        thread::sleep(TUNING.kafka.request_timeout);
        self.before = topic.partitions()?.iter().map(|it| (it.partition_index, term(it))).collect();
        Ok(())
    }
}

struct Topic {
    name: TopicName,
    broker: Connection,
}

impl Topic {
    fn open(connector: &Connector, name: &str) -> anyhow::Result<Self> {
        let name = TopicName(StrBytes::from_string(name.into()));
        Ok(Self { name, broker: connector.reach_any()? })
    }

    fn describe(&mut self) -> anyhow::Result<MetadataResponse> {
        let topic = MetadataRequestTopic::default().with_name(Some(self.name.clone()));
        let request = MetadataRequest::default().with_allow_auto_topic_creation(false);
        self.broker.call(9, request.with_topics(Some(vec![topic])))
    }

    fn partitions(&mut self) -> anyhow::Result<Vec<MetadataResponsePartition>> {
        Ok(self.describe()?.topics.pop().unwrap_or_default().partitions)
    }

    /// Has each of `partitions` led by an in-sync replica for which `is_bad` does not hold.
    fn elect(
        &mut self,
        partitions: Vec<MetadataResponsePartition>,
        fault: &str,
        is_bad: impl Fn(i32, BrokerId) -> bool,
    ) -> anyhow::Result<()> {
        let (mut orders, mut leaders) = (Vec::new(), BTreeSet::new());
        for mut partition in partitions {
            let index = partition.partition_index;
            let can_lead = |id: &BrokerId| partition.isr_nodes.contains(id) && !is_bad(index, *id);
            if put_first(&mut partition.replica_nodes, can_lead) {
                let order = ReassignablePartition::default().with_partition_index(index);
                orders.push(order.with_replicas(Some(partition.replica_nodes)));
                leaders.insert(partition.leader_id.0);
            }
        }
        ensure!(!orders.is_empty(), "no other replica is in sync");
        let (topic, timeout) = (&self.name, TUNING.kafka.request_timeout.as_millis() as i32);
        // A new order would replace the goal of an operator's reassignment.
        let moving = ListPartitionReassignmentsRequest::default().with_topics(None);
        let moving = self.broker.call(0, moving.with_timeout_ms(timeout))?;
        ensure!(moving.error_code == 0, "Kafka refuses with code {}", moving.error_code);
        ensure!(moving.topics.iter().all(|it| it.name != *topic), "its replicas are being moved");

        tracing::warn!(topic = %topic.0, ?leaders, "a leader {fault}; having others take over");
        let moved = TopicPartitions::default()
            .with_topic(topic.clone())
            .with_partitions(orders.iter().map(|it| it.partition_index).collect());
        let orders = ReassignableTopic::default().with_name(topic.clone()).with_partitions(orders);
        let reorder = AlterPartitionReassignmentsRequest::default().with_topics(vec![orders]);
        let code = self.broker.call(0, reorder.with_timeout_ms(timeout))?.error_code;
        ensure!(code == 0, "Kafka refuses with code {code}");
        let elect = ElectLeadersRequest::default().with_topic_partitions(Some(vec![moved]));
        let code = self.broker.call(2, elect.with_timeout_ms(timeout))?.error_code;
        ensure!(code == 0, "Kafka refuses with code {code}");
        Ok(())
    }
}

/// Lists the first replica that `can_lead` first, if there is one. Those before it go to the end, so
/// nodes that are cut off from different brokers try every replica before they try one again.
fn put_first(replicas: &mut [BrokerId], can_lead: impl Fn(&BrokerId) -> bool) -> bool {
    replicas.iter().position(can_lead).map(|successor| replicas.rotate_left(successor)).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_are_cut_off_from_different_brokers_settle_on_the_third() {
        let mut replicas = [0, 1, 2].map(BrokerId);
        for silent in [0, 1] {
            assert!(put_first(&mut replicas, |id| id.0 != silent));
        }
        assert_eq!(replicas[0], BrokerId(2));
    }
}
