//! Moves a topic's partitions away from a leader that this process cannot reach.
//!
//! Kafka judges a broker by the heartbeats that it sends. So a broker that its clients cannot connect
//! to keeps its partitions forever. A client then asks another broker to list an in-sync replica first,
//! and to elect that preferred replica. No data moves, and the election is a clean one, so a mistake
//! costs only time.
//!
//! librdkafka cannot reorder replicas, so these requests use the wire protocol directly. That works
//! only on listeners without TLS and SASL.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::thread;
use std::time::Instant;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, ApiVersionsRequest, BrokerId, ElectLeadersRequest,
    ListPartitionReassignmentsRequest, MetadataRequest, MetadataResponse, RequestHeader,
    ResponseHeader, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};

use super::brokers::Brokers;
use crate::tuning::TUNING;

const MAX_RESPONSE_BYTES: u32 = 16 << 20;

/// Blocks for some seconds if a leader does not answer.
pub(super) fn move_leaders(brokers: &Brokers, topic: &str) -> anyhow::Result<()> {
    let config = brokers.config();
    let protocol = config.get("security.protocol").unwrap_or("plaintext");
    ensure!(protocol.eq_ignore_ascii_case("plaintext"), "the brokers need TLS or SASL");
    let (began, topic) = (Instant::now(), TopicName(StrBytes::from_string(topic.into())));
    let mut addresses = config.get("bootstrap.servers").unwrap_or_default().split(',');
    let socket = addresses.find_map(|it| reach(it).ok()).context("no broker answers")?;

    // The brokers that have not answered once.
    let mut silent: Option<BTreeSet<BrokerId>> = None;
    let partitions = loop {
        let metadata = describe(&socket, &topic)?;
        let fails = metadata.brokers.iter().filter(|broker| {
            silent.as_ref().is_none_or(|silent| silent.contains(&broker.node_id))
                && reach((broker.host.as_str(), broker.port as u16)).is_err()
        });
        let fails: BTreeSet<_> = fails.map(|broker| broker.node_id).collect();
        let mut partitions = describe(&socket, &topic)?.topics.pop().unwrap_or_default().partitions;
        partitions.retain(|partition| fails.contains(&partition.leader_id));
        silent = Some(fails);
        if partitions.is_empty() {
            return Ok(());
        } else if began.elapsed() > TUNING.kafka.unreachable_for {
            break partitions;
        }
        thread::sleep(TUNING.kafka.late);
    };

    let (silent, mut orders) = (silent.unwrap_or_default(), Vec::new());
    for mut partition in partitions {
        let can_lead = |id: &BrokerId| partition.isr_nodes.contains(id) && !silent.contains(id);
        if put_first(&mut partition.replica_nodes, can_lead) {
            let order =
                ReassignablePartition::default().with_replicas(Some(partition.replica_nodes));
            orders.push(order.with_partition_index(partition.partition_index));
        }
    }
    ensure!(!orders.is_empty(), "no other replica is in sync");
    let timeout = TUNING.kafka.request_timeout.as_millis() as i32;
    // A new order would replace the goal of an operator's reassignment.
    let moving = ListPartitionReassignmentsRequest::default().with_topics(None);
    let moving = call(&socket, 0, moving.with_timeout_ms(timeout))?;
    ensure!(moving.error_code == 0, "Kafka refuses with code {}", moving.error_code);
    ensure!(moving.topics.iter().all(|it| it.name != topic), "its replicas are being moved");

    tracing::warn!(topic = %topic.0, ?silent, "a leader cannot be reached; having others take over");
    let moved = TopicPartitions::default()
        .with_topic(topic.clone())
        .with_partitions(orders.iter().map(|it| it.partition_index).collect());
    let orders = ReassignableTopic::default().with_name(topic).with_partitions(orders);
    let reorder = AlterPartitionReassignmentsRequest::default().with_topics(vec![orders]);
    let code = call(&socket, 0, reorder.with_timeout_ms(timeout))?.error_code;
    ensure!(code == 0, "Kafka refuses with code {code}");
    let elect = ElectLeadersRequest::default().with_topic_partitions(Some(vec![moved]));
    call(&socket, 2, elect.with_timeout_ms(timeout)).map(drop)
}

/// Lists the first replica that `can_lead` first, if there is one. Those before it go to the end, so
/// nodes that are cut off from different brokers try every replica before they try one again.
fn put_first(replicas: &mut [BrokerId], can_lead: impl Fn(&BrokerId) -> bool) -> bool {
    replicas.iter().position(can_lead).map(|successor| replicas.rotate_left(successor)).is_some()
}

fn describe(socket: &TcpStream, topic: &TopicName) -> anyhow::Result<MetadataResponse> {
    let topic = MetadataRequestTopic::default().with_name(Some(topic.clone()));
    let request = MetadataRequest::default().with_allow_auto_topic_creation(false);
    call(socket, 9, request.with_topics(Some(vec![topic])))
}

/// Connects to a broker that answers.
fn reach(address: impl ToSocketAddrs) -> anyhow::Result<TcpStream> {
    let timeout = TUNING.kafka.request_timeout;
    let mut addresses = address.to_socket_addrs()?;
    let socket = addresses.find_map(|it| TcpStream::connect_timeout(&it, timeout).ok());
    let socket = socket.context("cannot connect")?;
    socket.set_read_timeout(Some(timeout))?;
    call(&socket, 0, ApiVersionsRequest::default()).map(|_| socket)
}

fn call<R: Request>(
    mut socket: &TcpStream,
    version: i16,
    request: R,
) -> anyhow::Result<R::Response> {
    let mut message = Vec::new();
    let header = RequestHeader::default().with_request_api_key(R::KEY);
    header.with_request_api_version(version).encode(&mut message, R::header_version(version))?;
    request.encode(&mut message, version)?;
    socket.write_all(&[&(message.len() as u32).to_be_bytes()[..], &message].concat())?;

    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length);
    ensure!(length <= MAX_RESPONSE_BYTES, "that is not Kafka");
    let mut response = vec![0; length as usize];
    socket.read_exact(&mut response)?;
    let mut response = Bytes::from(response);
    ResponseHeader::decode(&mut response, R::Response::header_version(version))?;
    R::Response::decode(&mut response, version)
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
