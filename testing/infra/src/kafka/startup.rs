//! When a node whose disk proves nothing may start: [`crate::disk`]'s rule, in Kafka's terms.
//!
//! - All three are empty: they found a cluster.
//! - Both peers vote, and are in sync for every partition: the node starts, and Kafka refills it.
//! - That will not come about, because another node waits too or a partition waits for this one:
//!   the node starts once it has mended its disk from all three.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::broker::{Broker, Partition};
use super::log::CONTROLLERS;
use super::reconcile::reconcile_disk;
use super::{IDENTITY, KafkaArgs, all_but, directory_id};
use crate::disk::{DiskAnnouncer, NodeDir, StartReason, Trust};

/// How an empty node is formatted.
#[derive(Serialize, Deserialize)]
pub(super) enum StartupMode {
    /// With every node's directory ID.
    Found(Vec<String>),
    Join,
}

/// What a waiting node announces: if it is empty, a random name for its new disk.
type NewDisk = Option<u128>;

/// Returns once the node may start. Its `data` is then there, by a call of `format` if need be.
pub(super) fn wait(
    args: &KafkaArgs,
    node_dir: &NodeDir,
    format: impl FnOnce(StartupMode) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (me, disk) = (args.node_id, (node_dir.trust == Trust::Empty).then(rand::random));
    // Announcements go on during the format, for a founder that has yet to hear this one.
    DiskAnnouncer::hold(&args.peers, me, disk, |announcer| {
        let (mut startup, mut is_needed) = (StartupMode::Join, false);
        let decide = || {
            let mut waiting = announcer.listen();
            is_needed |= !waiting.is_empty();
            if waiting.is_empty() {
                match leave_all_to_the_others(args, &mut is_needed) {
                    Ok(()) => return Ok(StartReason::OthersHoldEverything),
                    Err(reason) if !is_needed => return Err(reason),
                    Err(_) => {}
                }
            }
            waiting.insert(me, disk);
            match found(&waiting) {
                Some(founder) => startup = founder,
                None => reconcile_disk(args, node_dir)?,
            }
            Ok(StartReason::AllThreeCompare)
        };
        node_dir.admit(decide, discard)?;
        if node_dir.data().try_exists()? { Ok(()) } else { format(startup) }
    })
}

/// Keeps the node's vote if it can, since a cluster can spare no other node until a new one has its
/// own. A log of one segment can only have been torn, which Kafka repairs; more may have a gap.
fn discard(data: PathBuf) -> io::Result<()> {
    let (identity, controllers_log) = (data.join(IDENTITY), data.join(CONTROLLERS));
    let files = fs::read_dir(&controllers_log).into_iter().flatten().flatten();
    let segments = files.filter(|file| file.path().extension().is_some_and(|end| end == "log"));
    if !identity.exists() || segments.count() != 1 {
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

fn found(disks: &BTreeMap<usize, NewDisk>) -> Option<StartupMode> {
    let directories: Vec<_> = disks.values().flatten().copied().map(directory_id).collect();
    (directories.len() == 3).then_some(StartupMode::Found(directories))
}

/// Succeeds once both peers hold every record, the controllers' included.
fn leave_all_to_the_others(args: &KafkaArgs, is_needed: &mut bool) -> anyhow::Result<()> {
    let peers: BTreeSet<_> = all_but(args.node_id).collect();
    let reach = |&node: &usize| {
        let broker = Broker::reach(&args.peers[node])
            .with_context(|| format!("node {node} does not serve; start all three nodes"))?;
        ensure!(broker.alive == peers, "the others have yet to take over");
        Ok(broker)
    };
    let first = &peers.iter().map(reach).collect::<anyhow::Result<Vec<_>>>()?[0];
    *is_needed |= first.partitions.iter().any(|partition| partition.leader.is_none());
    let is_whole = |partition: &Partition| partition.in_sync == peers;
    ensure!(first.partitions.iter().all(is_whole), "another node is catching up");
    ensure!(first.voters()?.is_superset(&peers), "another node has yet to get its vote");
    Ok(())
}
