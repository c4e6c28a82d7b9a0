//! Preparing a monitor.
//!
//! A first start and a start on an emptied disk are the same here. A new monitor probes its peers,
//! and copies their store before it calls an election if they have one.

use std::fs;
use std::process::Command;

use anyhow::Context;

use super::Site;
use super::toolbox::{Toolbox, output};

pub(super) fn prepare(toolbox: &Toolbox, site: &Site) -> anyhow::Result<Command> {
    let rank = site.monitors.iter().position(|&monitor| monitor == site.listen);
    let rank = rank.context("a monitor's --listen must be one of --monitors")?;
    let monitor = |data| {
        let mut command = toolbox.program("ceph-mon");
        command.args(["--id", &name(rank), "--mon-data"]).arg(data);
        command
    };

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
    let mut daemon = monitor(&data);
    daemon.arg("--foreground");
    Ok(daemon)
}

fn name(rank: usize) -> String {
    format!("mon-{rank}")
}
