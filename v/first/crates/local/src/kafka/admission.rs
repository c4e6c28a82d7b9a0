//! When a node may start.
//!
//! Once all in-sync replicas have crashed, Kafka hands a partition to its last known leader
//! without a look at its disk, and the others cut their logs to match. A node cannot tell from its
//! own disk that it is old, so the nodes compare, and the one with the least starts last. The other
//! two hold every acknowledged record between them, and it first sees to it that they lead.
//!
//! - All are empty: they found a cluster.
//! - A waiting peer has no more than this node: this node is not last, and starts.
//! - Both peers serve: it starts once they lead every partition, or it has the longest log.
//! - One peer serves and the other is silent: a used disk starts, or there would be no majority.
//!   Kafka prefers the peer, which did not crash with it.
//! - Anything else, silence included, proves nothing, and the node waits.
//!
//! Left out: an old disk that still has more than a second node, which had long been down, while
//! the third crashes too. Kafka may then lose records. An empty disk is always last.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use super::KafkaArgs;
use super::broker::Broker;
use super::replicas::Replicas;
use super::roll_call::{Disk, RollCall};

#[derive(Serialize, Deserialize)]
pub(super) enum Admission {
    /// With every node's directory ID.
    Found(Vec<String>),
    Join,
}

pub(super) fn wait(
    args: &KafkaArgs,
    disk: &Disk,
    replicas: &Replicas,
    roll_call: &mut RollCall,
) -> Admission {
    let mut reported = Instant::now();
    loop {
        let reason = match decide(args, disk, replicas, roll_call.listen()) {
            Ok(admission) => return admission,
            Err(reason) => reason,
        };
        if reported.elapsed() > Duration::from_secs(10) {
            warn!("this node's disk may be out of date, so it waits: {reason:#}");
            reported = Instant::now();
        }
    }
}

/// An error is the reason to wait.
fn decide(
    args: &KafkaArgs,
    disk: &Disk,
    replicas: &Replicas,
    mut waiting: BTreeMap<usize, Disk>,
) -> anyhow::Result<Admission> {
    let is_used = matches!(disk, Disk::Used { .. });
    if is_used && waiting.values().any(|other| other <= disk) {
        return Ok(Admission::Join);
    }
    if !waiting.is_empty() {
        waiting.insert(args.node_id, disk.clone());
        let directories: Vec<_> = (waiting.into_values())
            .filter_map(|disk| match disk {
                Disk::Empty { directory_id } => Some(directory_id),
                Disk::Used { .. } => None,
            })
            .collect();
        ensure!(directories.len() == args.peers.len(), "start both of the other nodes");
        return Ok(Admission::Found(directories));
    }
    let serving: Vec<_> =
        args.others().filter_map(|(node_id, peer)| Broker::reach(node_id, peer).ok()).collect();
    match &serving[..] {
        [first, second] => hand_over(args.node_id, replicas, [first, second])?,
        [only] if is_used => {
            // Two nodes that restart together begin to serve a moment apart, and both have crashed.
            let at_stake = only.partitions.iter().any(|partition| partition.leader.is_none());
            let mut third = args.others().filter(|(node_id, _)| *node_id != only.node_id);
            ensure!(
                !at_stake || third.all(|(_, peer)| !peer.is_listening()),
                "a node is still starting"
            );
        }
        _ => anyhow::bail!("start both of the other nodes"),
    }
    Ok(Admission::Join)
}

/// Succeeds once this node can be given no partition of which a peer has more.
fn hand_over(me: usize, replicas: &Replicas, [first, second]: [&Broker; 2]) -> anyhow::Result<()> {
    let survivors = [first.node_id, second.node_id].into();
    ensure!(
        first.alive == survivors && second.alive == survivors,
        "the other nodes have yet to take over"
    );
    let mut elected = false;
    for partition in first.partitions.iter().filter(|partition| partition.leader.is_none()) {
        let mut ends = [(first.log_end(partition)?, first), (second.log_end(partition)?, second)];
        ends.sort_by_key(|(end, _)| *end);
        let [(_, shorter), (end, longer)] = ends;
        let (topic, index) = (partition.topic.as_str(), partition.index);
        if Some(end) >= replicas.end(topic, index) {
            info!(topic, index, leader = longer.node_id, "electing the longest replica");
            first.elect(partition, [longer.node_id, shorter.node_id, me])?;
            elected = true;
        }
    }
    ensure!(!elected, "a partition has no leader");
    Ok(())
}
