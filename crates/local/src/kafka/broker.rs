//! Questions and orders for one running broker. They are spoken directly, because librdkafka can
//! neither address a chosen broker nor ask a follower how long its log is.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kafka_protocol::error::{ParseResponseErrorCode, ResponseError};
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::describe_quorum_request::{PartitionData, TopicData};
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, BrokerId, DescribeQuorumRequest, ElectLeadersRequest,
    FetchRequest, ListOffsetsRequest, MetadataRequest, RequestHeader, ResponseHeader, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};

use super::Peer;
use super::replicas::{LogEnd, NO_RECORDS};

const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESPONSE_BYTES: u32 = 16 << 20;

// Kafka's own magic numbers.
const ANY_REPLICA_MAY_ANSWER: BrokerId = BrokerId(-2);
const LATEST_OFFSET: i64 = -1;
const UNCLEAN_ELECTION: i8 = 1;

pub(super) struct Partition {
    pub(super) topic: TopicName,
    pub(super) index: i32,
    leader: Option<usize>,
    pub(super) in_sync: BTreeSet<usize>,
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
        let socket = connect(peer)?;
        let metadata = call(&socket, 12, MetadataRequest::default().with_topics(None))?;
        let mut partitions = Vec::new();
        for topic in metadata.topics {
            let name = topic.name.context("a topic has no name")?;
            partitions.extend(topic.partitions.iter().map(|partition| Partition {
                topic: name.clone(),
                index: partition.partition_index,
                leader: partition.leader_id.0.try_into().ok(),
                in_sync: partition.isr_nodes.iter().map(|node| node.0 as usize).collect(),
            }));
        }
        let alive = metadata.brokers.iter().map(|broker| broker.node_id.0 as usize).collect();
        Ok(Broker { node_id, alive, partitions, socket })
    }

    pub(super) fn sees_lead(&self, node: usize) -> bool {
        self.partitions.iter().any(|partition| partition.leader == Some(node))
    }

    pub(super) fn leaderless(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().filter(|partition| partition.leader.is_none())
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
        // That answer's epoch is the partition's current one, whoever wrote the last record.
        for leader_epoch in (0..=end.leader_epoch).rev() {
            if self.has_reached(partition, leader_epoch)? {
                return Ok(LogEnd { leader_epoch, offset: end.offset });
            }
        }
        Ok(LogEnd { leader_epoch: NO_RECORDS, offset: end.offset })
    }

    /// Whether this broker's replica has led in `leader_epoch` or later, or holds a record from then.
    /// Asked to go on from beyond that epoch's end, it tells where that is, or knows no such epoch.
    fn has_reached(&self, partition: &Partition, leader_epoch: i32) -> anyhow::Result<bool> {
        let beyond = FetchPartition::default()
            .with_partition(partition.index)
            .with_last_fetched_epoch(leader_epoch)
            .with_fetch_offset(i64::MAX);
        let topic =
            FetchTopic::default().with_topic(partition.topic.clone()).with_partitions(vec![beyond]);
        let request = FetchRequest::default().with_topics(vec![topic]);
        let topics = call(&self.socket, 12, request)?.responses;
        let answer =
            topics.iter().flat_map(|topic| &topic.partitions).next().context("no answer")?;
        match answer.error_code.err() {
            None => Ok(true),
            Some(ResponseError::OffsetOutOfRange) => Ok(false),
            Some(error) => Err(error.into()),
        }
    }

    /// The controllers that have a vote and are up to date.
    pub(super) fn voters(&self) -> anyhow::Result<BTreeSet<usize>> {
        let topic = TopicData::default()
            .with_topic_name(TopicName("__cluster_metadata".into()))
            .with_partitions(vec![PartitionData::default()]);
        let request = DescribeQuorumRequest::default().with_topics(vec![topic]);
        let topics = call(&self.socket, 2, request)?.topics;
        let quorum =
            topics.iter().flat_map(|topic| &topic.partitions).next().context("no answer")?;
        succeeded(quorum.error_code)?;
        let voters = quorum.current_voters.iter();
        let current = voters.filter(|voter| voter.log_end_offset >= quorum.high_watermark.max(0));
        Ok(current.map(|voter| voter.replica_id.0 as usize).collect())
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

pub(super) fn connect(address: &Peer) -> std::io::Result<TcpStream> {
    let socket = TcpStream::connect_timeout(&address.resolve()?, TIMEOUT)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    Ok(socket)
}

pub(super) fn succeeded(error_code: i16) -> anyhow::Result<()> {
    error_code.err().map_or(Ok(()), |error| Err(error.into()))
}

pub(super) fn call<R: Request>(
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
