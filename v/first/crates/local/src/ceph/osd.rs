//! Preparing an OSD, and deciding whether its disk can be believed.
//!
//! Each start of a replica is counted, first on its disk and then by the monitors. A disk whose
//! count is behind theirs was emptied or restored from a copy, and may lack writes that its OSD
//! confirmed. That OSD is retired, and the replica returns as a new one, which Ceph fills from the
//! other two before relying on it.
//!
//! A copy taken since the last start has the right count. Ceph itself finds its log behind, and
//! brings it up to date, as long as an OSD that saw the later writes is up.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tracing::warn;
use uuid::Uuid;

use super::toolbox::{Toolbox, output};
use crate::folder::{read_json, write_json};

/// An OSD listens on four ports, and moves to others when it was wrongly declared dead.
pub(crate) const PORTS: u16 = 10;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Replica {
    id: u32,
    starts: u64,
}

pub(super) fn prepare(
    toolbox: &Toolbox,
    listen: SocketAddr,
    name: &str,
    gib: u32,
) -> anyhow::Result<Command> {
    let (key, file) = (format!("replica/{name}"), toolbox.dir.join("replica.json"));
    let known: Option<Replica> = toolbox.recall(&key)?;
    let starts = known.map_or(0, |known| known.starts);
    let replica = match read_json::<Replica>(&file)? {
        Some(found) if found.starts >= starts => Replica { starts: found.starts + 1, ..found },
        stale => {
            if let Some(stale) = stale {
                let data = data_dir(toolbox, stale.id);
                warn!("{} is an old copy; it will not be used, and can be deleted", data.display());
            }
            Replica { id: create(toolbox, gib)?, starts: starts + 1 }
        }
    };
    write_json(&file, &replica)?;
    if let Some(old) = known.filter(|known| known.id != replica.id) {
        warn!("{name} lost the disk of osd.{}, and returns as osd.{}", old.id, replica.id);
        retire(toolbox, old.id);
    }
    toolbox.remember(&key, &replica)?;

    let (ip, port) = (listen.ip().to_string(), listen.port());
    // A socket's path must be short, and a socket in the folder would trip those who copy it.
    let socket = std::env::temp_dir().join(format!("epochwright-osd-{ip}-{port}.sock"));
    let mut daemon = osd(toolbox, replica.id);
    daemon.args(["--foreground", "--public-addr", &ip, "--cluster-addr", &ip]);
    daemon.args(["--ms-bind-port-min", &port.to_string()]);
    daemon.args(["--ms-bind-port-max", &port.saturating_add(PORTS - 1).to_string()]);
    daemon.arg("--admin-socket").arg(socket);
    Ok(daemon)
}

/// Whether all the replicas are up, and each has every object.
pub(super) fn all_caught_up(toolbox: &Toolbox) -> bool {
    let caught_up = |id: &u32| {
        let report =
            toolbox.try_ask(&["tell", &format!("osd.{id}"), "dump_pgstate_history"]).ok()?;
        let report: Value = serde_json::from_str(&report).ok()?;
        let groups = report["pgs"].as_array().filter(|groups| !groups.is_empty())?;
        let settled = ["Started/Primary/Active/Clean", "Started/ReplicaActive/RepNotRecovering"];
        Some(groups.iter().all(|group| settled.iter().any(|&state| group["currently"] == state)))
    };
    toolbox.all_replicas().is_some_and(|ids| ids.iter().all(|id| caught_up(id) == Some(true)))
}

/// Registers and formats a new OSD. If interrupted, this leaves an id that never holds anything.
fn create(toolbox: &Toolbox, gib: u32) -> anyhow::Result<u32> {
    let uuid = Uuid::new_v4().to_string();
    let answer: Value = serde_json::from_str(&toolbox.ask(&["osd", "new", &uuid]))?;
    let id = answer["osdid"].as_u64().with_context(|| format!("no OSD id in {answer}"))?;
    let id = id.try_into()?;
    std::fs::create_dir_all(data_dir(toolbox, id))?;
    let mut format = osd(toolbox, id);
    format.args(["--mkfs", "--osd-uuid", &uuid]);
    output(format.args(["--bluestore-block-size", &(u64::from(gib) << 30).to_string()]))?;
    Ok(id)
}

/// The OSD is not declared lost, so data that only it had stays unavailable instead of vanishing.
/// Nor is it removed, so its id is never used again.
fn retire(toolbox: &Toolbox, id: u32) {
    let name = format!("osd.{id}");
    toolbox.ask(&["osd", "down", &name]);
    toolbox.ask(&["osd", "out", &name]);
    toolbox.ask(&["osd", "crush", "remove", &name]);
}

fn osd(toolbox: &Toolbox, id: u32) -> Command {
    let mut command = toolbox.program("ceph-osd");
    command.args(["--id", &id.to_string(), "--osd-data"]).arg(data_dir(toolbox, id));
    command
}

fn data_dir(toolbox: &Toolbox, id: u32) -> PathBuf {
    toolbox.dir.join(format!("osd-{id}"))
}
