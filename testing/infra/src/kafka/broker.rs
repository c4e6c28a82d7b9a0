//! Queries to one running broker. They use the wire protocol directly, because librdkafka can
//! neither address a chosen broker nor query the controllers.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::describe_quorum_request::{PartitionData, TopicData};
use kafka_protocol::messages::{
    DescribeQuorumRequest, MetadataRequest, RequestHeader, ResponseHeader, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};

use super::Peer;

pub(super) const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESPONSE_BYTES: u32 = 16 << 20;

pub(super) struct Partition {
    pub(super) leader: Option<usize>,
    pub(super) in_sync: BTreeSet<usize>,
}

/// A broker that has registered with the controllers. Before that it answers nothing.
pub(super) struct Broker {
    /// The nodes that the broker considers alive.
    pub(super) alive: BTreeSet<usize>,
    pub(super) partitions: Vec<Partition>,
    socket: TcpStream,
}

impl Broker {
    pub(super) fn reach(peer: &Peer) -> anyhow::Result<Broker> {
        let socket = peer.connect(TIMEOUT)?;
        peer.password.iter().try_for_each(|password| password.log_in(&socket))?;
        let metadata = call(&socket, 12, MetadataRequest::default().with_topics(None))?;
        let mut partitions = Vec::new();
        for topic in metadata.topics {
            partitions.extend(topic.partitions.iter().map(|partition| Partition {
                leader: partition.leader_id.0.try_into().ok(),
                in_sync: partition.isr_nodes.iter().map(|node| node.0 as usize).collect(),
            }));
        }
        let alive = metadata.brokers.iter().map(|broker| broker.node_id.0 as usize).collect();
        Ok(Broker { alive, partitions, socket })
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
