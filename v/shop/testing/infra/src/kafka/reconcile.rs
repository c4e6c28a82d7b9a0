//! Brings a disk up to the best of the disks that it is compared with, one log at a time.
//!
//! Every acknowledged record was on two disks, and at most one has lost it. So a disk that is
//! reconciled with both others holds everything that was acknowledged before its node stopped. Kafka
//! may then elect the node to any role. That matters, because Kafka does not look at disks before an
//! election, and cannot be told whom to elect. With one other disk the same is true, if that one was
//! in sync or this one has lost nothing.
//!
//! Invariant: a log only grows, or is replaced atomically by one that has all its acknowledged
//! records. So the nodes may reconcile at the same time, from each other, and may be interrupted at
//! any point.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::thread;

use anyhow::{Context, ensure};
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use tracing::{info, warn};

use super::damage::is_internal;
use super::log::{CONTROLLERS, EPOCHS, Epochs, Log, Part, batches};
use super::log_server::{self, DiskInventory, VOTE};
use super::{IDENTITY, KafkaArgs, Peer, all_but, move_into, notes, sync_tree};
use crate::disk::{NodeDir, Trust};

pub(super) struct Disk<'a> {
    pub(super) peer: &'a Peer,
    pub(super) inventory: DiskInventory,
}

/// The inventories of the peers that show one.
pub(super) fn peer_disks(args: &KafkaArgs) -> Vec<anyhow::Result<Disk<'_>>> {
    let ask = |node: usize| {
        let peer = &args.peers[node];
        let inventory = log_server::inventory(peer)
            .with_context(|| format!("start all three nodes; node {node} shows no disk"))?;
        Ok(Disk { peer, inventory })
    };
    thread::scope(|scope| {
        let asking = Vec::from_iter(all_but(args.node_id).map(|it| scope.spawn(move || ask(it))));
        asking.into_iter().map(|it| it.join().expect("asking does not panic")).collect()
    })
}

/// Reconciles node `me`'s disk with the `disks` of its peers.
pub(super) fn reconcile_disk<'a>(
    (me, address): (usize, &'a Peer),
    node_dir: &NodeDir,
    mut disks: Vec<Disk<'a>>,
) -> anyhow::Result<()> {
    // This node's disk comes last, so that it wins a tie.
    let inventory = DiskInventory::take(&node_dir.data(), || Ok(()))?;
    disks.push(Disk { peer: address, inventory });
    let own = &disks[disks.len() - 1].inventory;
    let controllers = best_controllers(&disks)?;
    let mut sources = vec![(CONTROLLERS, controllers)];
    for (name, &topic) in &controllers.inventory.topic_ids {
        let source = best(&disks, name, topic, node_dir.trust == Trust::Intact)?;
        sources.extend(source.map(|source| (&name[..], source)));
    }

    let (draft, is_new) = (node_dir.draft(), !node_dir.data().try_exists()?);
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    fs::create_dir_all(&draft)?;
    let data = if is_new { draft.join("data") } else { node_dir.data() };
    let heard = disks.iter().filter_map(|disk| Some(disk.inventory.election?.last_epoch(me)));
    let epoch = heard.fold(controllers.inventory.logs[CONTROLLERS].progress().0, Ord::max);
    let vote = notes::abstaining_vote(epoch);
    for (name, source) in sources {
        let (theirs, folder) = (&source.inventory.logs[name], data.join(name));
        // A copy may hold files of two ages, so nothing of it is kept as it is.
        let ours = own.logs.get(name).filter(|_| node_dir.trust != Trust::Copied);
        let topic = controllers.inventory.topic_ids.get(name);
        match (ours, topic) {
            (Some(_), None) if source.peer == address => notes::replace(&folder.join(VOTE), &vote)?,
            (Some(ours), Some(&topic))
                if ours.belongs_to(topic)
                    && theirs.continues(ours)
                    && (ours.end > 0 || theirs.end == 0) =>
            {
                extend(&folder, ours, source, name)?
            }
            _ => {
                let vote = (name == CONTROLLERS).then_some(&vote[..]);
                replace(&folder, &draft.join(name), source, name, vote)?
            }
        }
    }
    if node_dir.trust == Trust::Intact {
        return Ok(());
    }

    // This disk has everything that the node's previous disk had, so it inherits that disk's vote
    // and partitions.
    let directory = controllers.inventory.voters.get(&me).copied().unwrap_or_else(rand::random);
    notes::replace(&data.join(IDENTITY), &notes::identity(me, directory))?;
    if is_new { move_into(&data, &node_dir.dir) } else { Ok(()) }
}

/// Appends the records that `ours` lacks.
fn extend(folder: &Path, ours: &Log, source: &Disk, name: &str) -> anyhow::Result<()> {
    let theirs = &source.inventory.logs[name];
    if theirs.end == ours.end {
        return Ok(());
    }
    if let Some(last) = ours.parts.iter().rfind(|part| part.base().is_some()) {
        let torn = File::options().write(true).open(folder.join(&last.file))?;
        torn.set_len(last.size as u64).and_then(|()| torn.sync_all())?;
    }
    let mut epochs = Epochs::read(folder, 0).listed;
    epochs.retain(|&(_, start)| start < ours.end);
    epochs.extend(theirs.runs_from(ours.end));
    epochs.dedup_by_key(|&mut (epoch, _)| epoch);
    notes::replace(&folder.join(EPOCHS), &notes::epoch_list(&epochs))?;

    let first = theirs.parts.iter().filter_map(Part::base).rfind(|&base| base <= ours.end);
    for part in theirs.parts.iter().filter(|part| part.base().is_some() && part.base() >= first) {
        let bytes = log_server::borrow(source.peer, name, part)?;
        let known = batches(&bytes).take_while(|batch| batch.first < ours.end);
        let known: usize = known.map(|batch| batch.bytes.len()).sum();
        let base = part.base().unwrap_or(0).max(ours.end);
        if known < bytes.len() {
            let mut segment = File::create(folder.join(format!("{base:020}.log")))?;
            segment.write_all(&bytes[known..]).and_then(|()| segment.sync_all())?;
            File::open(folder)?.sync_all()?;
        }
    }
    info!("took offsets {} to {} of {name} from {}", ours.end, theirs.end, source.peer);
    Ok(())
}

/// Replaces the log in `old` with that of `source`, which is put together in `new`.
fn replace(
    old: &Path,
    new: &Path,
    source: &Disk,
    name: &str,
    vote: Option<&str>,
) -> anyhow::Result<()> {
    fs::create_dir_all(new)?;
    for part in &source.inventory.logs[name].parts {
        fs::write(new.join(&part.file), log_server::borrow(source.peer, name, part)?)?;
    }
    vote.map(|vote| fs::write(new.join(VOTE), vote)).transpose()?;
    sync_tree(new)?;
    fs::create_dir_all(old)?;
    renameat2(AT_FDCWD, new, AT_FDCWD, old, RenameFlags::RENAME_EXCHANGE)?;
    File::open(old.parent().context("a log is in a folder")?)?.sync_all()?;
    fs::remove_dir_all(new)?;
    info!("took {name} from {}", source.peer);
    Ok(())
}

fn best_controllers<'a>(disks: &'a [Disk<'a>]) -> anyhow::Result<&'a Disk<'a>> {
    let logs = disks.iter().filter_map(|disk| Some((disk, disk.inventory.logs.get(CONTROLLERS)?)));
    let is_sound = |log: &Log| !log.is_damaged && !log.parts.is_empty();
    let sound: Vec<_> = logs.filter(|(_, log)| is_sound(log)).collect();
    ensure!(sound.len() + 1 >= disks.len(), "two disks are empty or damaged; put one of them back");
    Ok(sound.into_iter().max_by_key(|(_, log)| log.progress()).context("no disk has a log")?.0)
}

/// The disk with the best replica of a log of `topic`, unless no disk has one yet.
///
/// If the comparison proves nothing, a disk that `is_intact` keeps its own branch, and Kafka
/// decides as it would have without this node's crash.
fn best<'a>(
    disks: &'a [Disk<'a>],
    name: &str,
    topic: u128,
    is_intact: bool,
) -> anyhow::Result<Option<&'a Disk<'a>>> {
    let holders = disks.iter().filter_map(|disk| Some((disk, disk.inventory.logs.get(name)?)));
    let holders = holders.filter(|(_, log)| log.is_damaged || log.belongs_to(topic));
    let (holders, logs): (Vec<_>, Vec<_>) = holders.unzip();
    if logs.is_empty() {
        return Ok(None);
    }
    let last_led = disks.iter().filter_map(|disk| disk.inventory.last_led.get(name)).max();
    let is_any_empty = disks.iter().any(|disk| !disk.inventory.logs.contains_key(CONTROLLERS));
    let best = Log::best(&logs, last_led.copied().unwrap_or(i32::MAX)).and_then(|best| {
        let is_any_damaged = logs.iter().any(|log| log.is_damaged);
        ensure!(
            !(is_any_empty && is_any_damaged),
            "one disk is empty, and it is damaged on another"
        );
        Ok(best)
    });
    let sound = || (0..logs.len()).filter(|&at| !logs[at].is_damaged);
    let own = disks.last().and_then(|disk| disk.inventory.logs.get(name));
    let index = match best {
        Ok(best) => Some(best),
        // Kafka does not sync these, so they must not keep everything else waiting.
        Err(_) if is_internal(name) => sound().max_by_key(|&at| logs[at].progress()),
        Err(error) if is_intact && sound().count() + 1 >= logs.len() && !is_any_empty => {
            warn!("{name} is left to Kafka: {error:#}");
            let ours = sound().filter(|&at| own.is_some_and(|own| logs[at].continues(own)));
            ours.max_by_key(|&at| logs[at].end)
        }
        Err(error) => {
            return Err(error.context(format!(
                "cannot reconcile {name}; empty the folder that was rolled back, if any, and \
                 create the file `force-trust` in each other folder that waits"
            )));
        }
    };
    Ok(index.map(|index| holders[index]))
}
