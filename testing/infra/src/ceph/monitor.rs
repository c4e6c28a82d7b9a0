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
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};

use super::cli::{CephCli, output};
use super::paxos::Progress;
use super::{NodeArgs, damage};
use crate::disk::{DiskAnnouncer, NodeDir, StartReason, Trust};

pub(super) fn prepare(
    cli: &CephCli,
    mut node_dir: NodeDir,
    site: &NodeArgs,
) -> anyhow::Result<Command> {
    let rank = site.monitors.iter().position(|&monitor| monitor == site.listen);
    let rank = rank.context("a monitor's --listen must be one of --monitors")?;
    let monitor = |data| {
        let mut command = cli.program("ceph-mon");
        command.args(["--id", &name(rank), "--mon-data"]).arg(data);
        command
    };

    let (data, draft) = (node_dir.data(), node_dir.draft());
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
    node_dir.write_marker()?;
    let mut daemon = monitor(&data);
    daemon.arg("--foreground");
    Ok(daemon)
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
