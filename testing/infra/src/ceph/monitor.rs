//! Prepares a monitor.
//!
//! A monitor votes with whatever its disk holds, and an empty monitor copies the first peer that it
//! finds, however far behind that is. So stale and empty monitors wait, as [`crate::disk`]
//! describes.
//!
//! The monitors keep one log, so the most advanced monitor holds everything, and any majority that
//! includes it is safe. Of the monitors that wait, all start except the least advanced. That one
//! follows once the others have written something together. At the first start, this lets two of
//! the three empty monitors create the store, and the third join it.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};

use super::cli::{CephCli, output};
use super::paxos::Progress;
use super::{NodeArgs, damage, monitor_files};
use crate::daemon::Daemon;
use crate::disk::lengths::{self, Lengths};
use crate::disk::{DiskAnnouncer, NodeDir, StartReason, Trust};

/// The monitors read it once, when they make the first map. Type 9 is Ceph's `zone`.
const ONE_COPY_FOR_EACH_ZONE: &str = "--osd-crush-chooseleaf-type=9";

pub(super) fn prepare(
    cli: &CephCli,
    mut node_dir: NodeDir,
    site: &NodeArgs,
) -> anyhow::Result<Daemon> {
    let rank = site.monitors.iter().position(|&monitor| monitor == site.listen);
    let rank = rank.context("a monitor's --listen must be one of --monitors")?;
    let monitor = |data| {
        let mut command = cli.program("ceph-mon");
        command.args(["--id", &name(rank), "--mon-data"]).arg(data);
        command
    };

    let (data, draft) = (node_dir.data(), node_dir.draft());
    // This comes first, because opening the database begins new files.
    lengths::examine(&mut node_dir, measure)?;
    damage::examine_monitor(cli, || monitor(&data), &mut node_dir)?;
    if node_dir.trust != Trust::Intact {
        let is_readable = node_dir.trust != Trust::Unreadable;
        let progress = is_readable.then(|| Progress::read(cli, &data)).transpose()?;
        DiskAnnouncer::hold(&site.monitors, rank, progress, |announcer| {
            node_dir.admit(|| decide(cli, site, rank, progress, announcer), fs::remove_dir_all)
        })?;
    }
    if !data.exists() {
        let map = cli.dir.join("first-map");
        let mut write_map = cli.program("monmaptool");
        write_map.args(["--create", "--clobber", "--fsid", &cli.store_id.to_string()]);
        for (rank, address) in site.monitors.iter().enumerate() {
            write_map.args(["--addv", &name(rank), &format!("[v2:{address}]")]);
        }
        output(write_map.arg(&map))?;

        if draft.exists() {
            fs::remove_dir_all(&draft)?;
        }
        output(monitor(&draft).args(["--mkfs", "--monmap"]).arg(&map))?;
        fs::rename(&draft, &data)?;
    }
    if let Some(keys) = &cli.keys {
        epochwright_link::write_secret(&data.join("keyring"), &keys.keyring(&["mon."]))?;
    }
    let keep_lengths = lengths::keep(&node_dir, measure);
    let mut daemon = monitor(&data);
    daemon.arg("--foreground");
    daemon.args(site.zone.as_ref().map(|_| ONE_COPY_FOR_EACH_ZONE));
    let mut daemon = node_dir.hand_over(daemon)?;
    daemon.add_sidecar_task(keep_lengths);
    Ok(daemon)
}

/// RocksDB appends to its write-ahead log and to its list of tables. If either is cut short, it opens
/// as it was earlier.
fn measure(data: &Path) -> std::io::Result<Lengths> {
    let database = data.join("store.db");
    let log = lengths::of(&database, monitor_files::log_number)?;
    let tables = lengths::of(&database, monitor_files::manifest_number)?;
    Ok([("store.db/*.log".into(), log), ("store.db/MANIFEST-*".into(), tables)].into())
}

/// Decides whether the monitor may start. An error gives the reason to wait.
fn decide(
    cli: &CephCli,
    site: &NodeArgs,
    rank: usize,
    progress: Option<Progress>,
    announcer: &mut DiskAnnouncer<Option<Progress>>,
) -> anyhow::Result<StartReason> {
    let waiting = announcer.listen();
    for (other, address) in site.monitors.iter().enumerate() {
        let runs = || TcpStream::connect_timeout(address, Duration::from_secs(1)).is_ok();
        let is_there = other == rank || waiting.contains_key(&other) || runs();
        ensure!(is_there, "start the monitor at {address}");
    }
    // A monitor that cannot read its disk has no progress, which is less than any. Beside an empty
    // one it is the second that is lost.
    let has_less = |(&other, &theirs): (&usize, &Option<Progress>)| {
        let is_second_loss = theirs.is_none() && progress == Some(Progress::default());
        progress.is_some() && !is_second_loss && (theirs, other) < (progress, rank)
    };
    if waiting.iter().any(has_less) {
        return Ok(StartReason::AllThreeCompare);
    }
    ensure!(waiting.is_empty(), "another monitor goes first");
    // Without this monitor, a write needs both others, and is ordered after all earlier writes.
    let key = format!("returned/{}", name(rank));
    cli.try_ask(&["config-key", "set", &key, &rand::random::<u64>().to_string()])?;
    Ok(StartReason::OthersHoldEverything)
}

fn name(rank: usize) -> String {
    format!("mon-{rank}")
}
