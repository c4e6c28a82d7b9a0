//! Decides when a node may start. These are the rules of [`crate::disk`], applied to Kafka. No node
//! starts on its own word, because Kafka may elect it, and the others then cut their logs to match.
//!
//! - If all three disks are empty, the nodes create a new cluster.
//! - If both peers are voters and are in sync for every partition, the node starts, and Kafka
//!   refills it.
//! - If that cannot happen, because another node is waiting too or a partition needs this node, the
//!   node first reconciles its disk from all three.
//!
//! So no two nodes ever start without the third, and a disk that has lost records cannot shorten the others.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::broker::{Broker, Partition};
use super::leadership::Leadership;
use super::log::CONTROLLERS;
use super::reconcile::{peer_disks, reconcile_disk};
use super::{IDENTITY, KafkaArgs, all_but, damage, directory_id, log_server, notes};
use crate::disk::{DiskAnnouncer, NodeDir, StartReason, Trust};

/// How long a node that only crashed waits for two running peers to take over. Then it compares.
const TAKEOVER_WAIT: Duration = Duration::from_secs(2);

/// How an empty node is formatted.
#[derive(Serialize, Deserialize)]
pub(super) enum StartupMode {
    /// Create a new cluster, with every node's directory ID.
    Found(Vec<String>),
    Join,
}

/// What a waiting node announces: a random name for its new disk, if its disk is empty.
type NewDisk = Option<u128>;

/// Returns once the node may start. Its `data` folder then exists, created by `format` if
/// necessary. A node that `is_trusted` has found no reason to doubt its disk.
pub(super) fn wait(
    args: &KafkaArgs,
    node_dir: &NodeDir,
    is_trusted: bool,
    format: impl FnOnce(StartupMode) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (me, disk) = (args.node_id, (node_dir.trust == Trust::Empty).then(rand::random));
    // Announcements continue during the format, for a founding node that has not heard this one
    // yet.
    DiskAnnouncer::hold(&args.peers, me, disk, |announcer| {
        let (mut startup, mut is_needed) = (StartupMode::Join, false);
        let began = Instant::now();
        let decide = || {
            let mut waiting = announcer.listen();
            is_needed |= !waiting.is_empty();
            if waiting.is_empty() {
                match leave_all_to_the_others(args, &mut is_needed) {
                    Ok(()) => return Ok(StartReason::OthersHoldEverything),
                    Err(reason) if !is_needed && !is_trusted => return Err(reason),
                    Err(reason) if !is_needed && began.elapsed() < TAKEOVER_WAIT => {
                        return Err(reason);
                    }
                    Err(_) => {}
                }
            }
            waiting.insert(me, disk);
            if let Some(founder) = found(&waiting) {
                startup = founder;
                return Ok(StartReason::AllThreeCompare);
            }
            let disks = peer_disks(args).into_iter().collect::<anyhow::Result<_>>()?;
            reconcile_disk((me, args.me()), node_dir, disks).map(|()| StartReason::AllThreeCompare)
        };
        node_dir.admit(decide, |data| discard(data, me))?;
        if node_dir.data().try_exists()? { Ok(()) } else { format(startup) }
    })
}

/// Discards a copied disk, but keeps the node's vote if possible, because the cluster cannot lose
/// another node until a new one has a vote. That needs a controllers' log with nothing worse than a
/// torn write, which Kafka repairs.
fn discard(data: PathBuf, me: usize) -> io::Result<()> {
    let (identity, controllers_log) = (data.join(IDENTITY), data.join(CONTROLLERS));
    let is_sound = matches!(damage::find_in_log(&controllers_log, 1, false), Ok(None))
        && matches!(notes::find_in_log(&controllers_log), Ok(None))
        && log_server::election(&data).is_some()
        && Leadership::read(&data).is_ok_and(|it| notes::has_identity(&data, me, &it));
    if !is_sound {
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
