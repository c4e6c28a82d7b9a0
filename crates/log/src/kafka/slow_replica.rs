//! Gets a broker with a slow disk out of the in-sync sets, so that appends stop waiting for it.
//!
//! Kafka keeps a replica in sync if it catches up once in `replica.lag.time.max.ms`, and throttles only
//! those that are not in sync. The one request that takes a replica out is a reassignment. So the slow
//! replica is removed and added again at once. It then copies the partition anew, and is in sync when
//! it has caught up.
//!
//! A broker holds a partition's lock while it syncs, and needs that lock to describe the partition's
//! producers. So a slow disk shows as a broker that does not answer that question, or none at all once
//! all its threads are waiting.
//!
//! Invariant: a replica is removed only while all others are in sync, and are at least
//! `min.insync.replicas`. Our view may be stale, so this needs a Kafka whose controller checks the first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Instant;

use anyhow::{Context, ensure};
use kafka_protocol::ResponseError::ClusterAuthorizationFailed;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::describe_producers_request::TopicRequest;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition,
};
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, ApiVersionsRequest, BrokerId, DescribeProducersRequest,
    ListPartitionReassignmentsRequest, MetadataResponse,
};
use parking_lot::Mutex;

use super::brokers::Brokers;
use super::election::{Kafka, max_lag};
use super::wire::{Connection, Connector};
use crate::tuning::TUNING;

/// That of Kafka 4.4, which is known to complete a removal only while all other replicas are in sync.
const MIN_METADATA_VERSION: i16 = 31;

#[derive(Clone, Default)]
pub(super) struct Overdue {
    /// The streams' topics. One slow sync holds up a follower's other partitions too.
    pub(super) streams: Arc<[String]>,
    /// The topics to check, or `None` while no thread is doing so.
    topics: Arc<Mutex<Option<BTreeSet<String>>>>,
    /// Whether another append has been overdue since that thread found a slow broker.
    is_recent: Arc<AtomicBool>,
}

/// Looks for a slow replica, because an append to `topic` is overdue.
pub(super) fn suspect(brokers: &Brokers, topic: &str) {
    brokers.overdue.is_recent.store(true, Relaxed);
    let mut topics = brokers.overdue.topics.lock();
    if topics.is_none() {
        let brokers = brokers.clone();
        thread::spawn(move || {
            if let Err(error) = replace_slow(&brokers) {
                tracing::debug!("no slow replica is replaced: {error:#}");
            }
            brokers.overdue.topics.lock().take();
        });
    }
    let streams = || brokers.overdue.streams.iter().cloned().collect();
    topics.get_or_insert_with(streams).insert(topic.into());
}

fn replace_slow(brokers: &Brokers) -> anyhow::Result<()> {
    let connector = Connector::new(brokers)?;
    let topics = || brokers.overdue.topics.lock().clone().unwrap_or_default();
    let metadata = Kafka(connector.reach_any()?).describe(topics())?;
    let reach = |it: &MetadataResponseBroker| {
        let mut connection = connector.reach(&it.host, it.port as u16).ok()?;
        Some((max_lag(it.node_id, &mut connection), connection))
    };
    let (lag, mut connection) = metadata.brokers.iter().find_map(reach).context("none answers")?;
    ensure!(lag > Some(TUNING.timeout), "Kafka drops a slow follower sooner");
    ensure!(checks_removals(&mut connection)?, "Kafka is too old");

    // One stall is not worth a copy of the partitions.
    let slow = find_slow(&connector, &metadata)?;
    brokers.overdue.is_recent.store(false, Relaxed);
    thread::sleep(TUNING.kafka.slow_replica_check);
    ensure!(find_slow(&connector, &metadata)? == slow, "the stall has moved");
    ensure!(brokers.overdue.is_recent.load(Relaxed), "appends go on");

    let other = metadata.brokers.iter().find(|it| it.node_id != slow).context("it is alone")?;
    let connector = connector.with_read_timeout(TUNING.kafka.reassignment_timeout);
    let mut kafka = Kafka(connector.reach(&other.host, other.port as u16)?);
    let orders = kafka.orders_without(topics(), slow)?;
    ensure!(!orders.is_empty(), "no partition can spare it");
    tracing::warn!(broker = slow.0, "a broker's disk is slow; having it copy its replicas anew");
    let removal = kafka.reassign(&orders);
    if removal.as_ref().is_err_and(|it| it.downcast_ref() == Some(&ClusterAuthorizationFailed)) {
        return removal;
    }
    let mut addition = kafka.add_again(&orders, slow);
    while let Err(error) = addition {
        tracing::warn!(broker = slow.0, "cannot give a broker its replicas back yet: {error:#}");
        thread::sleep(TUNING.kafka.slow_replica_check);
        addition = connector.reach_any().and_then(|it| Kafka(it).add_again(&orders, slow));
    }
    removal
}

fn checks_removals(broker: &mut Connection) -> anyhow::Result<bool> {
    let request = ApiVersionsRequest::default()
        .with_client_software_name("epochwright".into())
        .with_client_software_version(env!("CARGO_PKG_VERSION").into());
    let features = broker.call(3, request)?.finalized_features;
    let version = features.iter().find(|it| it.name.as_str() == "metadata.version");
    Ok(version.is_some_and(|it| it.max_version_level >= MIN_METADATA_VERSION))
}

/// The one in-sync broker that does not keep answering.
fn find_slow(connector: &Connector, metadata: &MetadataResponse) -> anyhow::Result<BrokerId> {
    let topics = metadata.topics.iter().map(|topic| {
        TopicRequest::default()
            .with_name(topic.name.clone().unwrap_or_default())
            .with_partition_indexes(topic.partitions.iter().map(|it| it.partition_index).collect())
    });
    let request = DescribeProducersRequest::default().with_topics(topics.collect());
    let probe = |broker: &MetadataResponseBroker| {
        let mut connection = connector.reach(&broker.host, broker.port as u16)?;
        let began = Instant::now();
        while began.elapsed() < TUNING.kafka.request_timeout {
            connection.call(0, request.clone())?;
            thread::sleep(TUNING.kafka.late);
        }
        anyhow::Ok(())
    };
    let holders = metadata.brokers.iter().filter(|broker| {
        let mut partitions = metadata.topics.iter().flat_map(|topic| &topic.partitions);
        partitions.any(|it| it.isr_nodes.contains(&broker.node_id))
    });
    let slow = thread::scope(|scope| {
        let probes = holders.map(|it| scope.spawn(move || probe(it).err().map(|_| it.node_id)));
        let probes = Vec::from_iter(probes);
        Vec::from_iter(probes.into_iter().filter_map(|it| it.join().expect("none panics")))
    });
    ensure!(slow.len() == 1, "{} brokers are slow", slow.len());
    Ok(slow[0])
}

impl Kafka {
    /// For each partition that waits for `slow` and can spare it, the other replicas.
    fn orders_without(
        &mut self,
        topics: BTreeSet<String>,
        slow: BrokerId,
    ) -> anyhow::Result<Vec<ReassignableTopic>> {
        const TOPIC_RESOURCE: i8 = 2;
        // A new order would replace the goal of an operator's reassignment. This also shows our rights.
        let moving =
            self.0.call(0, ListPartitionReassignmentsRequest::default().with_topics(None))?;
        ensure!(moving.error_code == 0, "Kafka refuses with code {}", moving.error_code);
        let mut orders = Vec::new();
        for topic in self.describe(topics)?.topics {
            let name = topic.name.unwrap_or_default();
            let min_in_sync = self.0.setting(TOPIC_RESOURCE, &name, "min.insync.replicas");
            let moving = moving.topics.iter().filter(|it| it.name == name);
            let moving =
                Vec::from_iter(moving.flat_map(|it| &it.partitions).map(|it| it.partition_index));
            let order = |it: &MetadataResponsePartition| {
                let others = others(it, slow, min_in_sync? as usize)?;
                let order =
                    ReassignablePartition::default().with_partition_index(it.partition_index);
                (!moving.contains(&it.partition_index)).then(|| order.with_replicas(Some(others)))
            };
            let partitions = Vec::from_iter(topic.partitions.iter().filter_map(order));
            if !partitions.is_empty() {
                orders
                    .push(ReassignableTopic::default().with_name(name).with_partitions(partitions));
            }
        }
        Ok(orders)
    }

    /// A removal that the controller has held back would outlast a new order, so it is cancelled first.
    fn add_again(&mut self, removals: &[ReassignableTopic], slow: BrokerId) -> anyhow::Result<()> {
        let changed = |change: &dyn Fn(&mut Option<Vec<BrokerId>>)| {
            let mut orders = removals.to_vec();
            let partitions = orders.iter_mut().flat_map(|topic| &mut topic.partitions);
            partitions.for_each(|it| change(&mut it.replicas));
            orders
        };
        self.reassign(&changed(&|replicas| *replicas = None))?;
        self.reassign(&changed(&|replicas| replicas.get_or_insert_default().push(slow)))
    }

    fn reassign(&mut self, orders: &[ReassignableTopic]) -> anyhow::Result<()> {
        let request = AlterPartitionReassignmentsRequest::default().with_topics(orders.to_vec());
        Ok(self.0.call(0, request)?.error_code.err().map_or(Ok(()), Err)?)
    }
}

fn others(
    partition: &MetadataResponsePartition,
    slow: BrokerId,
    min_in_sync: usize,
) -> Option<Vec<BrokerId>> {
    let MetadataResponsePartition { replica_nodes: all, isr_nodes: in_sync, .. } = partition;
    let others = Vec::from_iter(all.iter().copied().filter(|id| *id != slow));
    let is_spare = in_sync.contains(&slow) && others.iter().all(|id| in_sync.contains(id));
    (is_spare && others.len() >= min_in_sync.max(2)).then_some(others)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_removed_only_if_enough_others_are_all_in_sync() {
        let others = |in_sync: &[i32], min_in_sync| {
            let partition = MetadataResponsePartition::default()
                .with_replica_nodes([2, 0, 1].map(BrokerId).into())
                .with_isr_nodes(in_sync.iter().copied().map(BrokerId).collect());
            others(&partition, BrokerId(0), min_in_sync)
        };
        assert_eq!(others(&[0, 1, 2], 2), Some(vec![BrokerId(2), BrokerId(1)]));
        assert_eq!(
            [others(&[0, 1], 2), others(&[1, 2], 2), others(&[0, 1, 2], 3)],
            [None, None, None]
        );
    }
}
