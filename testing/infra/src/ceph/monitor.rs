//! Preparing a monitor.
//!
//! A monitor votes with whatever its disk holds, and an empty one copies the first peer that it
//! finds, however far behind. So both wait as [`crate::disk`] says.
//!
//! The monitors keep one log, so the one that has got furthest holds everything, and any majority
//! that includes it is safe. Of those that wait, all start but the one that has the least, and it
//! follows once the others have written something together. At the first start, that lets two of the
//! three empty monitors found the store, and the third join it.

use std::fs;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use tracing::warn;

use super::Site;
use super::paxos::Progress;
use super::toolbox::{Toolbox, output};
use crate::disk::{Grounds, Home, RollCall, Trust};

pub(super) fn prepare(toolbox: &Toolbox, home: Home, site: &Site) -> anyhow::Result<Command> {
    let rank = site.monitors.iter().position(|&monitor| monitor == site.listen);
    let rank = rank.context("a monitor's --listen must be one of --monitors")?;
    let monitor = |data| {
        let mut command = toolbox.program("ceph-mon");
        command.args(["--id", &name(rank), "--mon-data"]).arg(data);
        command
    };

    let (data, draft) = (home.data(), home.draft());
    if home.trust != Trust::Intact {
        let progress = Progress::read(toolbox, &data)
            .inspect_err(|error| warn!("{error:#}; if another monitor waits too, empty this one"))
            .ok();
        RollCall::hold(&site.monitors, rank, progress, |roll_call| {
            home.admit(|| decide(toolbox, site, rank, progress, roll_call), fs::remove_dir_all)
        })?;
    }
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
    progress: Option<Progress>,
    roll_call: &mut RollCall<Option<Progress>>,
) -> anyhow::Result<Grounds> {
    let waiting = roll_call.listen();
    for (other, address) in site.monitors.iter().enumerate() {
        let runs = || TcpStream::connect_timeout(address, Duration::from_secs(1)).is_ok();
        let is_there = other == rank || waiting.contains_key(&other) || runs();
        ensure!(is_there, "start the monitor at {address}");
    }
    let has_less = |(&other, &theirs): (&usize, &Option<Progress>)| {
        theirs.zip(progress).is_some_and(|(theirs, ours)| (theirs, other) < (ours, rank))
    };
    if waiting.iter().any(has_less) {
        return Ok(Grounds::AllThreeCompare);
    }
    ensure!(waiting.is_empty(), "another monitor goes first");
    // Without this monitor a write needs both others, and follows all that came before.
    let key = format!("returned/{}", name(rank));
    toolbox.try_ask(&["config-key", "set", &key, &rand::random::<u64>().to_string()])?;
    Ok(Grounds::OthersHoldEverything)
}

fn name(rank: usize) -> String {
    format!("mon-{rank}")
}
