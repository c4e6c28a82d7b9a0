//! Preparing a monitor.
//!
//! A monitor votes with whatever its disk holds, and an empty one copies the first peer that it
//! finds, however far behind. So both wait as [`crate::disk`] says. At the first start, that lets
//! two of the three empty monitors found the store, and the third join it.

use std::fs;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};

use super::Site;
use super::toolbox::{Toolbox, output};
use crate::disk::{Disk, Grounds, Home, RollCall};

pub(super) fn prepare(toolbox: &Toolbox, home: Home, site: &Site) -> anyhow::Result<Command> {
    let rank = site.monitors.iter().position(|&monitor| monitor == site.listen);
    let rank = rank.context("a monitor's --listen must be one of --monitors")?;
    let monitor = |data| {
        let mut command = toolbox.program("ceph-mon");
        command.args(["--id", &name(rank), "--mon-data"]).arg(data);
        command
    };

    RollCall::hold(&site.monitors, rank, home.disk, |roll_call| {
        home.admit(|| decide(toolbox, site, rank, home.disk, roll_call), fs::remove_dir_all)
    })?;

    let (data, draft) = (toolbox.dir.join("data"), toolbox.dir.join("draft"));
    if !data.exists() {
        let map = toolbox.dir.join("first-map");
        let mut write_map = toolbox.program("monmaptool");
        write_map.args(["--create", "--clobber", "--fsid", &toolbox.store_id.to_string()]);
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
    home.seal()?;
    let mut daemon = monitor(&data);
    daemon.arg("--foreground");
    Ok(daemon)
}

/// An error is the reason to wait.
fn decide(
    toolbox: &Toolbox,
    site: &Site,
    rank: usize,
    disk: Disk,
    roll_call: &mut RollCall,
) -> anyhow::Result<Grounds> {
    let waiting = roll_call.listen();
    for (other, address) in site.monitors.iter().enumerate() {
        let runs = || TcpStream::connect_timeout(address, Duration::from_secs(1)).is_ok();
        let is_there = other == rank || waiting.contains_key(&other) || runs();
        ensure!(is_there, "start the monitor at {address}");
    }
    if waiting.values().any(|other| *other < disk) {
        return Ok(Grounds::NotTheLeast);
    }
    ensure!(waiting.is_empty(), "another monitor goes first");
    // Without this monitor a write needs both others, and follows all that came before.
    let key = format!("returned/{}", name(rank));
    toolbox.try_ask(&["config-key", "set", &key, &disk.name.to_string()])?;
    Ok(Grounds::OthersHoldEverything)
}

fn name(rank: usize) -> String {
    format!("mon-{rank}")
}
