//! Questions and orders for one running broker. They are spoken directly, because librdkafka can
//! neither address a chosen broker nor ask a follower how long its log is.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, BrokerId, ElectLeadersRequest, ListOffsetsRequest,
    MetadataRequest, RequestHeader, ResponseHeader, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};

use super::Peer;
use super::replicas::LogEnd;

const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESPONSE_BYTES: u32 = 16 << 20;

// Kafka's own magic numbers.
const ANY_REPLICA_MAY_ANSWER: BrokerId = BrokerId(-2);
const LATEST_OFFSET: i64 = -1;
const UNCLEAN_ELECTION: i8 = 1;

pub(super) struct Partition {
    pub(super) topic: TopicName,
    pub(super) index: i32,
    pub(super) leader: Option<usize>,
}

/// A broker that has registered with the controllers: until then it answers nothing.
pub(super) struct Broker {
    pub(super) node_id: usize,
    /// The nodes that it takes for alive.
    pub(super) alive: BTreeSet<usize>,
    pub(super) partitions: Vec<Partition>,
    socket: TcpStream,
}

impl Broker {
    pub(super) fn reach(node_id: usize, peer: &Peer) -> anyhow::Result<Broker> {
        let socket = TcpStream::connect_timeout(&peer.resolve()?, TIMEOUT)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        let metadata = call(&socket, 12, MetadataRequest::default().with_topics(None))?;
        let mut partitions = Vec::new();
        for topic in metadata.topics {
            let name = topic.name.context("a topic has no name")?;
            partitions.extend(topic.partitions.iter().map(|partition| Partition {
                topic: name.clone(),
                index: partition.partition_index,
                leader: partition.leader_id.0.try_into().ok(),
            }));
        }
        let alive = metadata.brokers.iter().map(|broker| broker.node_id.0 as usize).collect();
        Ok(Broker { node_id, alive, partitions, socket })
    }

    /// Where this broker's own replica of `partition` ends.
    pub(super) fn log_end(&self, partition: &Partition) -> anyhow::Result<LogEnd> {
        let latest = ListOffsetsPartition::default()
            .with_partition_index(partition.index)
            .with_timestamp(LATEST_OFFSET);
        let topic = ListOffsetsTopic::default()
            .with_name(partition.topic.clone())
            .with_partitions(vec![latest]);
        let request = ListOffsetsRequest::default()
            .with_replica_id(ANY_REPLICA_MAY_ANSWER)
            .with_topics(vec![topic]);
        let topics = call(&self.socket, 7, request)?.topics;
        let end = topics.iter().flat_map(|topic| &topic.partitions).next().context("no answer")?;
        succeeded(end.error_code)?;
        Ok(LogEnd { leader_epoch: end.leader_epoch, offset: end.offset })
    }

    /// Gives `partition`, if it has no leader, to the first of `ranking` that is alive.
    pub(super) fn elect(&self, partition: &Partition, ranking: [usize; 3]) -> anyhow::Result<()> {
        // An election cannot name its winner, but it follows the order of the replicas.
        let order = ReassignablePartition::default()
            .with_partition_index(partition.index)
            .with_replicas(Some(ranking.map(|node| BrokerId(node as i32)).to_vec()));
        let topic = ReassignableTopic::default()
            .with_name(partition.topic.clone())
            .with_partitions(vec![order]);
        let request = AlterPartitionReassignmentsRequest::default().with_topics(vec![topic]);
        let reordered = call(&self.socket, 0, request)?;
        succeeded(reordered.error_code)?;
        let mut outcomes = reordered.responses.iter().flat_map(|topic| &topic.partitions);
        succeeded(outcomes.next().context("no answer")?.error_code)?;

        let topic = TopicPartitions::default()
            .with_topic(partition.topic.clone())
            .with_partitions(vec![partition.index]);
        let request = ElectLeadersRequest::default()
            .with_election_type(UNCLEAN_ELECTION)
            .with_topic_partitions(Some(vec![topic]));
        succeeded(call(&self.socket, 2, request)?.error_code)
    }
}

fn succeeded(error_code: i16) -> anyhow::Result<()> {
    error_code.err().map_or(Ok(()), |error| Err(error.into()))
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
