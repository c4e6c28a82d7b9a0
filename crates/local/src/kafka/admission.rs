//! When a node whose disk proves nothing may start: [`crate::disk`]'s rule, in Kafka's terms.
//!
//! The controllers compare their logs when they vote. Partitions are not so careful: once all
//! in-sync replicas have crashed, Kafka hands one to its last known leader without a look at its
//! disk, and the others cut their logs to match. So before a broker starts, it has each leaderless
//! partition given to a longer replica.
//!
//! - All are empty: they found a cluster.
//! - Both peers wait, with lesser disks: this one has forgotten nothing that was confirmed.
//! - One does: the third needs this node's vote before it can be given anything. So the controller
//!   runs alone until the third leads every partition of which it has more.
//! - Neither does: the node starts once both peers vote, and are in sync for every partition.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tracing::info;

use super::KafkaArgs;
use super::broker::{Broker, Partition};
use super::lone_controller::LoneController;
use super::replicas::{Replicas, segments};
use crate::disk::{Disk, Grounds, Home, RollCall, Trust};

const CONTROLLERS_LOG: &str = "__cluster_metadata-0";

/// How an empty node is formatted.
#[derive(Serialize, Deserialize)]
pub(super) enum Admission {
    /// With every node's directory ID.
    Found(Vec<String>),
    Join,
}

pub(super) fn wait(
    args: &KafkaArgs,
    home: &Home,
    replicas: &Replicas,
    roll_call: &mut RollCall,
    mut controller: LoneController,
) -> anyhow::Result<Admission> {
    let (me, disk, mut admission) = (args.node_id, home.disk, Admission::Join);
    let decide = || {
        let mut waiting = roll_call.listen();
        let lesser = |node: &usize| waiting.get(node).is_some_and(|other| *other < disk);
        let greater: Vec<_> = args.others().filter(|node| !lesser(node)).collect();
        let reach = |node: usize| {
            ensure!(!waiting.contains_key(&node), "start all three nodes");
            Broker::reach(node, &args.peers[node])
                .with_context(|| format!("node {node} does not serve; start all three nodes"))
        };
        match greater[..] {
            _ if disk.trust == Trust::Empty && !waiting.is_empty() => {
                waiting.insert(me, disk);
                admission = found(&waiting).context("start all three nodes")?;
            }
            [first, second] => {
                controller.stop();
                leave_all_to([reach(first)?, reach(second)?], me)?;
                return Ok(Grounds::OthersHoldEverything);
            }
            [third] => {
                controller.keep_running()?;
                give_way_to(&reach(third)?, me, replicas)?;
            }
            _ => {}
        }
        Ok(Grounds::NotTheLeast)
    };
    home.admit(decide, discard)?;
    Ok(admission)
}

/// Keeps the node's vote if it can, since a cluster can spare no other node until a new one has its
/// own. A log of one segment can only have been torn, which Kafka repairs; more may have a gap.
fn discard(data: PathBuf) -> io::Result<()> {
    let (identity, controllers_log) = (data.join("meta.properties"), data.join(CONTROLLERS_LOG));
    if !identity.exists() || !segments(&controllers_log).is_ok_and(|found| found.len() == 1) {
        return fs::remove_dir_all(data);
    }
    for entry in fs::read_dir(data)? {
        match entry?.path() {
            kept if kept == identity || kept == controllers_log => {}
            folder if folder.is_dir() => fs::remove_dir_all(folder)?,
            file => fs::remove_file(file)?,
        }
    }
    Ok(())
}

fn found(disks: &BTreeMap<usize, Disk>) -> Option<Admission> {
    // 128 bits in base64, of which the last digit holds only two. A new disk never inherits a vote.
    let directory_id = |disk: &Disk| format!("{:021x}A", disk.name >> 44 | 1 << 83);
    let all_empty = disks.len() == 3 && disks.values().all(|disk| disk.trust == Trust::Empty);
    all_empty.then(|| Admission::Found(disks.values().map(directory_id).collect()))
}

/// Succeeds once both peers hold every record, the controllers' included.
fn leave_all_to([first, second]: [Broker; 2], me: usize) -> anyhow::Result<()> {
    let peers = BTreeSet::from([first.node_id, second.node_id]);
    ensure!(first.alive == peers && second.alive == peers, "the others have yet to take over");
    for partition in first.leaderless() {
        let first_covers = first.log_end(partition)?.covers(second.log_end(partition)?);
        let (longer, shorter) = if first_covers { (&first, &second) } else { (&second, &first) };
        elect(longer, partition, [shorter.node_id, me])?;
    }
    let is_whole = |partition: &Partition| partition.in_sync == peers;
    ensure!(first.partitions.iter().all(is_whole), "another node is catching up");
    ensure!(first.voters()?.is_superset(&peers), "another node has yet to get its vote");
    Ok(())
}

/// Succeeds once this node can be given no partition of which `peer` has more.
fn give_way_to(peer: &Broker, me: usize, replicas: &Replicas) -> anyhow::Result<()> {
    let pair = BTreeSet::from([peer.node_id, me]);
    ensure!(peer.voters()?.is_superset(&pair), "the controllers are catching up");
    ensure!(peer.alive == [peer.node_id].into(), "node {} has yet to take over", peer.node_id);
    let (held_back, mut elected) = (3 - me - peer.node_id, false);
    for partition in peer.leaderless() {
        let theirs = peer.log_end(partition)?;
        if replicas.end(&partition.topic, partition.index).is_none_or(|ours| theirs.covers(ours)) {
            elect(peer, partition, [me, held_back])?;
            elected = true;
        }
    }
    ensure!(!elected, "a partition is being handed over");
    Ok(())
}

fn elect(leader: &Broker, partition: &Partition, [next, last]: [usize; 2]) -> anyhow::Result<()> {
    let (topic, index) = (partition.topic.as_str(), partition.index);
    info!(topic, index, leader = leader.node_id, "electing the longer replica");
    leader.elect(partition, [leader.node_id, next, last])
}
