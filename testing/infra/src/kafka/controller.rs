//! Sends Kafka's controllers the messages with which a failing node would step down, on that node's
//! behalf.
//!
//! Each message only does at once what a timeout would do later, so a mistaken one costs time but
//! no records.

use std::net::TcpStream;

use anyhow::Context;
use kafka_protocol::messages::end_quorum_epoch_request::{PartitionData, TopicData};
use kafka_protocol::messages::end_quorum_epoch_response::PartitionData as Term;
use kafka_protocol::messages::{
    BrokerHeartbeatRequest, BrokerId, EndQuorumEpochRequest, TopicName,
};

use super::broker::{TIMEOUT, call, succeeded};
use super::{Peer, all_but};

/// A controller refuses a resignation from this term, and replies with the current term and its
/// leader.
const PAST_TERM: i32 = -1;

pub(super) struct Controller(TcpStream);

impl Controller {
    pub(super) fn reach(peer: &Peer) -> anyhow::Result<Self> {
        Ok(Self(peer.controller().connect(TIMEOUT)?))
    }

    /// Ends a broker's session, so that replicas that hold everything take over its partitions. If it
    /// is alive, its next heartbeat makes it a follower. Only the active controller can do this.
    pub(super) fn fence(&self, node: usize, registration: u64) -> anyhow::Result<()> {
        let request = BrokerHeartbeatRequest::default()
            .with_broker_id(BrokerId(node as i32))
            .with_broker_epoch(registration as i64)
            .with_current_metadata_offset(registration as i64)
            .with_want_fence(true);
        succeeded(call(&self.0, 0, request)?.error_code)
    }

    /// The current term, if this controller considers `node` the active controller.
    pub(super) fn term_of(&self, node: usize) -> Option<i32> {
        let present = self.resign(node, PAST_TERM).ok()?;
        (present.leader_id == node as i32).then_some(present.leader_epoch)
    }

    /// Has this controller stop waiting for `node`, if that is the active one in `term`. The other
    /// two then stand for election one after another.
    pub(super) fn resign(&self, node: usize, term: i32) -> anyhow::Result<Term> {
        let log = PartitionData::default()
            .with_leader_id(BrokerId(node as i32))
            .with_leader_epoch(term)
            .with_preferred_successors(all_but(node).map(|other| other as i32).collect());
        let topic = TopicData::default()
            .with_topic_name(TopicName("__cluster_metadata".into()))
            .with_partitions(vec![log]);
        let request = EndQuorumEpochRequest::default().with_topics(vec![topic]);
        let topics = call(&self.0, 0, request)?.topics;
        topics.into_iter().flat_map(|topic| topic.partitions).next().context("no answer")
    }
}
