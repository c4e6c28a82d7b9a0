//! Moves partitions away from a leader that this process cannot reach, or that serves damaged records.
//!
//! Kafka judges a broker by the heartbeats that it sends, so such a leader would keep its partitions
//! forever. A client then asks Kafka to list another in-sync replica first, and to elect that preferred
//! replica. No data moves, and the election is a clean one, so a mistake costs only time.
//!
//! librdkafka cannot reorder replicas, so these requests use a connection of our own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, BrokerId, DescribeConfigsRequest, ElectLeadersRequest,
    ListPartitionReassignmentsRequest, MetadataRequest, MetadataResponse, TopicName,
};
use parking_lot::Mutex;

use super::brokers::Brokers;
use super::wire::{Connection, Connector};
use crate::tuning::TUNING;

/// The topics whose leaders are in doubt, or `None` while no thread is checking them.
#[derive(Clone, Default)]
pub(super) struct Doubts(Arc<Mutex<Option<BTreeSet<String>>>>);

/// Has the partitions of `topic` moved away from a leader that turns out to be unreachable.
pub(super) fn doubt(brokers: &Brokers, topic: &str) {
    let mut topics = brokers.doubts.0.lock();
    if topics.is_none() {
        let brokers = brokers.clone();
        thread::spawn(move || {
            if let Err(error) = replace_unreachable(&brokers) {
                tracing::debug!("cannot move leaders: {error:#}");
            }
            thread::sleep(TUNING.kafka.doubt_pause);
            brokers.doubts.0.lock().take();
        });
    }
    topics.get_or_insert_default().insert(topic.into());
}

/// Blocks for some seconds if a leader does not answer.
fn replace_unreachable(brokers: &Brokers) -> anyhow::Result<()> {
    let connector = Connector::new(brokers)?;
    let mut kafka = Kafka(connector.reach_any()?);
    let mut silent = kafka.describe([])?.brokers;
    let (began, mut wait) = (Instant::now(), None);
    loop {
        let mut answering = remove_answering(&connector, &mut silent);
        if silent.is_empty() {
            return Ok(());
        }
        let wait = *wait.get_or_insert_with(|| wait_before_election(answering.pop()));
        let is_silent = |id| silent.iter().any(|broker| broker.node_id == id);
        let doubted = brokers.doubts.0.lock().clone().unwrap_or_default();
        let mut topics = kafka.describe(doubted)?.topics;
        topics.iter_mut().for_each(|topic| topic.partitions.retain(|it| is_silent(it.leader_id)));
        topics.retain(|topic| !topic.partitions.is_empty());
        if topics.is_empty() {
            return Ok(());
        } else if began.elapsed() >= wait {
            return kafka.elect(topics, "cannot be reached", |_, id| is_silent(id));
        }
        thread::sleep(TUNING.kafka.late);
    }
}

/// Tries all `brokers` at once, and leaves those that do not answer.
fn remove_answering(
    connector: &Connector,
    brokers: &mut Vec<MetadataResponseBroker>,
) -> Vec<(BrokerId, Connection)> {
    let reach = |it: &MetadataResponseBroker| {
        Some((it.node_id, connector.reach(&it.host, it.port as u16).ok()?))
    };
    let answering = thread::scope(|scope| {
        let attempts = Vec::from_iter(brokers.iter().map(|it| scope.spawn(move || reach(it))));
        Vec::from_iter(attempts.into_iter().filter_map(|it| it.join().expect("none panics")))
    });
    brokers.retain(|broker| answering.iter().all(|(id, _)| *id != broker.node_id));
    answering
}

/// How long a leader may be silent. If its followers cannot reach it either, it drops them from the
/// in-sync set after `replica.lag.time.max.ms`, and then none can be elected. A broker that answers
/// is asked for that setting.
fn wait_before_election(broker: Option<(BrokerId, Connection)>) -> Duration {
    const BROKER_RESOURCE: i8 = 4;
    let max_lag = broker.and_then(|(id, mut connection)| {
        let setting = DescribeConfigsResource::default()
            .with_resource_type(BROKER_RESOURCE)
            .with_resource_name(id.0.to_string().into())
            .with_configuration_keys(Some(vec!["replica.lag.time.max.ms".into()]));
        let request = DescribeConfigsRequest::default().with_resources(vec![setting]);
        connection.call(1, request).ok()?.results.pop()?.configs.pop()?.value?.parse().ok()
    });
    let max_lag = max_lag.map_or(Duration::MAX, Duration::from_millis);
    TUNING.kafka.unreachable_for.min(max_lag / 2)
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
        let mut kafka = Kafka(Connector::new(brokers)?.reach_any()?);
        let is_chosen = |it: &MetadataResponsePartition| {
            partition.is_none_or(|chosen| chosen == it.partition_index)
        };
        let term = |it: &MetadataResponsePartition| (it.leader_id, it.leader_epoch);
        let mut described = kafka.topic(topic)?;
        let failed = &mut described.partitions;
        failed.retain(is_chosen);
        ensure!(!failed.is_empty(), "Kafka does not know the partition");
        let unchanged =
            failed.iter().filter(|it| self.before.get(&it.partition_index) == Some(&term(it)));
        self.tried.extend(unchanged.map(|it| (it.partition_index, it.leader_id)));
        failed.retain(|it| self.tried.contains(&(it.partition_index, it.leader_id)));
        if !failed.is_empty() {
            let was_tried = |partition, broker| self.tried.contains(&(partition, broker));
            kafka.elect(vec![described], "does not serve a record intact", was_tried)?;
        }
        // Every broker must have heard of the last election, or the old leader would be asked again.
        thread::sleep(TUNING.kafka.request_timeout);
        let partitions = kafka.topic(topic)?.partitions;
        self.before = partitions.iter().map(|it| (it.partition_index, term(it))).collect();
        Ok(())
    }
}

/// The cluster, through one of its brokers.
pub(super) struct Kafka(pub(super) Connection);

impl Kafka {
    pub(super) fn describe(
        &mut self,
        topics: impl IntoIterator<Item = String>,
    ) -> anyhow::Result<MetadataResponse> {
        let named =
            |it: String| MetadataRequestTopic::default().with_name(Some(TopicName(it.into())));
        let request = MetadataRequest::default().with_allow_auto_topic_creation(false);
        self.0.call(9, request.with_topics(Some(topics.into_iter().map(named).collect())))
    }

    fn topic(&mut self, name: &str) -> anyhow::Result<MetadataResponseTopic> {
        Ok(self.describe([name.into()])?.topics.pop().unwrap_or_default())
    }

    /// Has each of the listed partitions led by an in-sync replica for which `is_bad` does not hold.
    /// All go in one request, since their leader may be about to drop its followers.
    fn elect(
        &mut self,
        topics: Vec<MetadataResponseTopic>,
        fault: &str,
        is_bad: impl Fn(i32, BrokerId) -> bool,
    ) -> anyhow::Result<()> {
        let (mut orders, mut leaders) = (Vec::new(), BTreeSet::new());
        for topic in topics {
            let mut moved = ReassignableTopic::default().with_name(topic.name.unwrap_or_default());
            for mut it in topic.partitions {
                let index = it.partition_index;
                let can_lead = |id: &BrokerId| it.isr_nodes.contains(id) && !is_bad(index, *id);
                if put_first(&mut it.replica_nodes, can_lead) {
                    let order = ReassignablePartition::default().with_partition_index(index);
                    moved.partitions.push(order.with_replicas(Some(it.replica_nodes)));
                    leaders.insert(it.leader_id.0);
                }
            }
            orders.extend(Some(moved).filter(|it| !it.partitions.is_empty()));
        }
        ensure!(!orders.is_empty(), "no other replica is in sync");
        let timeout = TUNING.kafka.request_timeout.as_millis() as i32;
        // A new order would replace the goal of an operator's reassignment.
        let moving = ListPartitionReassignmentsRequest::default().with_topics(None);
        let moving = self.0.call(0, moving.with_timeout_ms(timeout))?;
        ensure!(moving.error_code == 0, "Kafka refuses with code {}", moving.error_code);
        orders.retain(|topic| moving.topics.iter().all(|it| it.name != topic.name));
        ensure!(!orders.is_empty(), "its replicas are being moved");

        let topics = Vec::from_iter(orders.iter().map(|topic| topic.name.as_str()));
        tracing::warn!(?topics, ?leaders, "a leader {fault}; having others take over");
        let moved = Vec::from_iter(orders.iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|it| it.partition_index).collect();
            TopicPartitions::default().with_topic(topic.name.clone()).with_partitions(partitions)
        }));
        let reorder = AlterPartitionReassignmentsRequest::default().with_topics(orders);
        let code = self.0.call(0, reorder.with_timeout_ms(timeout))?.error_code;
        ensure!(code == 0, "Kafka refuses with code {code}");
        let elect = ElectLeadersRequest::default().with_topic_partitions(Some(moved));
        let code = self.0.call(2, elect.with_timeout_ms(timeout))?.error_code;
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
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::mpsc;

    use bytes::Bytes;
    use kafka_protocol::messages::describe_configs_response::{
        DescribeConfigsResourceResult, DescribeConfigsResult,
    };
    use kafka_protocol::messages::*;
    use kafka_protocol::protocol::{Encodable, decode_request_header_from_buffer};

    use super::*;

    /// Answers as broker 1 of a Kafka that drops followers at once, and whose broker 0 leads.
    fn serve(mut socket: TcpStream, ports: [u16; 2], seen: &mpsc::Sender<ApiKey>) {
        let broker = |id: i32| {
            let broker = MetadataResponseBroker::default().with_node_id(BrokerId(id));
            broker.with_host("127.0.0.1".into()).with_port(ports[id as usize].into())
        };
        let both = vec![BrokerId(0), BrokerId(1)];
        let partition = MetadataResponsePartition::default().with_replica_nodes(both.clone());
        let partitions = vec![partition.with_isr_nodes(both)];
        let topic = MetadataResponseTopic::default().with_partitions(partitions);
        let topics = ["a", "b"].map(|name| topic.clone().with_name(Some(TopicName(name.into()))));
        let metadata = MetadataResponse::default()
            .with_brokers(vec![broker(0), broker(1)])
            .with_topics(topics.into());
        let lag = DescribeConfigsResourceResult::default().with_value(Some("0".into()));
        let configs = DescribeConfigsResponse::default()
            .with_results(vec![DescribeConfigsResult::default().with_configs(vec![lag])]);

        let mut length = [0; 4];
        while socket.read_exact(&mut length).is_ok() {
            let mut request = vec![0; u32::from_be_bytes(length) as usize];
            socket.read_exact(&mut request).unwrap();
            let header = decode_request_header_from_buffer(&mut Bytes::from(request)).unwrap();
            let key = ApiKey::try_from(header.request_api_key).unwrap();
            let (version, out) = (header.request_api_version, &mut Vec::new());
            ResponseHeader::default().encode(out, key.response_header_version(version)).unwrap();
            match key {
                ApiKey::ApiVersions => ApiVersionsResponse::default().encode(out, version),
                ApiKey::Metadata => metadata.encode(out, version),
                ApiKey::DescribeConfigs => configs.encode(out, version),
                ApiKey::ElectLeaders => ElectLeadersResponse::default().encode(out, version),
                // The answers to both requests about reassignments look alike while they are empty.
                _ => ListPartitionReassignmentsResponse::default().encode(out, version),
            }
            .unwrap();
            seen.send(key).unwrap();
            socket.write_all(&[&(out.len() as u32).to_be_bytes()[..], out].concat()).unwrap();
        }
    }

    #[test]
    fn a_leader_gets_no_second_chance_if_it_would_drop_its_followers_meanwhile() {
        let [leader, follower] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = [&leader, &follower].map(|it| it.local_addr().unwrap().port());
        let ((seen, requests), (refused, refusals)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || leader.incoming().for_each(|_socket| _ = refused.send(())));
        thread::spawn(move || {
            for socket in follower.incoming().flatten() {
                let seen = seen.clone();
                thread::spawn(move || serve(socket, ports, &seen));
            }
        });
        let brokers = Brokers::new(&[format!("127.0.0.1:{}", ports[1])], None).unwrap();
        *brokers.doubts.0.lock() = Some(["a".into(), "b".into()].into());
        replace_unreachable(&brokers).unwrap();
        let from_election = requests.try_iter().skip_while(|key| *key != ApiKey::ElectLeaders);
        assert_eq!(Vec::from_iter(from_election), [ApiKey::ElectLeaders], "one for all topics");
        assert!(refusals.try_iter().count() <= 1);
    }

    #[test]
    fn nodes_that_are_cut_off_from_different_brokers_settle_on_the_third() {
        let mut replicas = [0, 1, 2].map(BrokerId);
        for silent in [0, 1] {
            assert!(put_first(&mut replicas, |id| id.0 != silent));
        }
        assert_eq!(replicas[0], BrokerId(2));
    }
}
