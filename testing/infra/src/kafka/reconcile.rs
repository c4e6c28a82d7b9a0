//! Rebuilds a disk from the best of all three disks, one log at a time.
//!
//! Every acknowledged record was on two disks, and at most one has lost it. So a reconciled disk
//! holds everything that was acknowledged before its node stopped. Kafka may then elect the node to
//! any role. That matters, because Kafka does not look at disks before an election, and cannot be
//! told whom to elect.
//!
//! Invariant: a log is replaced atomically, by one that has all its acknowledged records. So the
//! nodes may reconcile at the same time, from each other, and may be interrupted at any point.

use std::collections::BTreeSet;
use std::fs::{self, File};

use anyhow::{Context, ensure};
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use serde_json::json;
use tracing::info;

use super::log::{CONTROLLERS, Log};
use super::log_server::{self, DiskInventory, Election, VOTE};
use super::{CLUSTER_ID, IDENTITY, KafkaArgs, Peer, all_but, directory_id, move_into, sync_tree};
use crate::disk::NodeDir;

struct Disk<'a> {
    peer: &'a Peer,
    inventory: DiskInventory,
}

pub(super) fn reconcile_disk(args: &KafkaArgs, node_dir: &NodeDir) -> anyhow::Result<()> {
    let disks = inventory(args)?;
    let names: BTreeSet<_> = disks.iter().flat_map(|disk| disk.inventory.logs.keys()).collect();
    let sources = names.iter().map(|name| best(&disks, name)).collect::<Result<Vec<_>, _>>()?;

    let (draft, is_new) = (node_dir.draft(), !node_dir.data().try_exists()?);
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    let data = if is_new { draft.join("data") } else { node_dir.data() };
    for (name, source) in names.into_iter().zip(sources) {
        let (old, new) = (data.join(name), draft.join(name));
        fs::create_dir_all(&new)?;
        for part in &source.inventory.logs[name].parts {
            fs::write(new.join(&part.file), log_server::borrow(source.peer, name, part)?)?;
        }
        if name == CONTROLLERS {
            fs::write(new.join(VOTE), abstaining_vote(&disks, args.node_id))?;
        }
        sync_tree(&new)?;
        fs::create_dir_all(&old)?;
        renameat2(AT_FDCWD, &new, AT_FDCWD, &old, RenameFlags::RENAME_EXCHANGE)?;
        File::open(&data)?.sync_all()?;
        fs::remove_dir_all(new)?;
        info!("took {name} from {}", source.peer);
    }

    // This disk has everything that the node's previous disk had, so it inherits that disk's vote
    // and partitions.
    let (me, voters) = (args.node_id, &best(&disks, CONTROLLERS)?.inventory.voters);
    let directory = directory_id(voters.get(&me).copied().unwrap_or_else(rand::random));
    let identity =
        format!("version=1\ncluster.id={CLUSTER_ID}\nnode.id={me}\ndirectory.id={directory}\n");
    fs::write(draft.join(IDENTITY), identity)?;
    move_into(&draft.join(IDENTITY), &data)?;
    if is_new { move_into(&data, &node_dir.dir) } else { Ok(()) }
}

/// The inventories of all disks. This node's comes last, so that it wins a tie.
fn inventory(args: &KafkaArgs) -> anyhow::Result<Vec<Disk<'_>>> {
    let mut disks = Vec::new();
    for node in all_but(args.node_id).chain([args.node_id]) {
        let peer = &args.peers[node];
        let inventory = log_server::inventory(peer)
            .with_context(|| format!("start all three nodes; node {node} shows no disk"))?;
        disks.push(Disk { peer, inventory });
    }
    let used = disks.iter().filter(|disk| disk.inventory.logs.contains_key(CONTROLLERS));
    ensure!(used.count() >= 2, "two disks are empty; put one of them back");
    Ok(disks)
}

fn best<'a>(disks: &'a [Disk<'a>], name: &str) -> anyhow::Result<&'a Disk<'a>> {
    let holders = disks.iter().filter_map(|disk| Some((disk, disk.inventory.logs.get(name)?)));
    if name == CONTROLLERS {
        return Ok(holders.max_by_key(|(_, log)| log.progress()).context("no disk has it")?.0);
    }
    let last_led = disks.iter().filter_map(|disk| disk.inventory.last_led.get(name)).max();
    let (holders, logs): (Vec<_>, Vec<_>) = holders.unzip();
    let best = Log::best(&logs, last_led.copied().unwrap_or(i32::MAX)).with_context(|| {
        format!(
            "cannot reconcile {name}; empty the folder that was rolled back, if any, and create \
             the file `force-trust` in each other folder that waits"
        )
    })?;
    Ok(holders[best])
}

/// The controller may have forgotten a vote, so it must not vote in any election that has already
/// begun. Its vote file therefore says that it voted for a node that does not exist.
fn abstaining_vote(disks: &[Disk], me: usize) -> String {
    // A controller that is told that it leads, without knowing it, stops. So an epoch that it led
    // is ended.
    let latest = |it: Election| it.leader_epoch + i32::from(it.leader_id == me as i32);
    let heard = disks.iter().filter_map(|disk| disk.inventory.election).map(latest);
    let logs = disks.iter().filter_map(|disk| disk.inventory.logs.get(CONTROLLERS));
    let vote = json!({
        "data_version": 1,
        "leaderEpoch": heard.chain(logs.map(|log| log.progress().0)).max(),
        "leaderId": -1,
        "votedId": disks.len(),
        "votedDirectoryId": directory_id(rand::random()),
    });
    vote.to_string()
}
