//! Preparing an OSD, by the rule of [`crate::disk`].
//!
//! The monitors keep each replica's OSD id, and its disk for as long as it waits. One that is empty
//! by the time it may start retires its OSD and returns as a new one, which Ceph fills from the
//! others before relying on it. That takes no majority, so one complete peer is enough for it.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tracing::warn;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::toolbox::{Toolbox, output};
use super::{REPLICAS, health};
use crate::disk::{Disk, Grounds, Home, Trust};

/// An OSD listens on four ports, and moves to others when it was wrongly declared dead.
pub(crate) const PORTS: u16 = 10;

/// What the monitors' keys for replicas begin with.
const REPLICA: &str = "replica/";

/// Set while a replica that started ahead of a lesser one may have forgotten something: until it
/// has met the third, its own word that it is complete is worth nothing.
const IN_DOUBT: &str = "in-doubt";

const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Replica {
    id: u32,
    waiting: Option<Disk>,
}

pub(super) fn prepare(
    toolbox: &Toolbox,
    mut home: Home,
    listen: SocketAddr,
    name: &str,
    gib: u32,
) -> anyhow::Result<Command> {
    let (key, data) = (format!("{REPLICA}{name}"), home.data());
    let known: Option<Replica> = toolbox.recall(&key)?;
    if let Some(Replica { id, .. }) = known {
        if home.disk.trust != Trust::Empty && id_on(&data) != Some(id) {
            warn!("{} is not the disk of osd.{id}, which {name} now is", data.display());
            home.disk.trust = Trust::Empty;
        }
        if home.disk.trust != Trust::Intact {
            toolbox.remember(&key, &Replica { id, waiting: Some(home.disk) })?;
            toolbox.ask(&["osd", "down", &id.to_string()]);
            home.admit(|| decide(toolbox, home.disk), fs::remove_dir_all)?;
        }
    }
    let id = match known {
        Some(known) if data.try_exists()? => known.id,
        _ => {
            ensure!(!data.try_exists()?, "the monitors do not know {}", data.display());
            let draft = toolbox.dir.join("draft");
            let id = create(toolbox, &draft, gib)?;
            if let Some(old) = known {
                warn!("{name} lost the disk of osd.{}, and returns as osd.{id}", old.id);
                retire(toolbox, old.id);
            }
            toolbox.remember(&key, &Replica { id, waiting: None })?;
            fs::rename(draft, &data)?;
            id
        }
    };
    if known.is_some_and(|known| known.waiting.is_some() || home.disk.trust != Trust::Intact) {
        toolbox.remember(&key, &Replica { id, waiting: None })?;
    }
    home.seal()?;

    let (ip, port) = (listen.ip().to_string(), listen.port());
    // A socket's path must be short, and a socket in the folder would trip those who copy it.
    // The folder names it, since other network namespaces may have the same address.
    let folder = xxh3_64(data.canonicalize()?.as_os_str().as_encoded_bytes());
    let socket = std::env::temp_dir().join(format!("epochwright-osd-{folder:016x}.sock"));
    let mut daemon = osd(toolbox, id, &data);
    daemon.args(["--foreground", "--public-addr", &ip, "--cluster-addr", &ip]);
    daemon.args(["--ms-bind-port-min", &port.to_string()]);
    daemon.args(["--ms-bind-port-max", &port.saturating_add(PORTS - 1).to_string()]);
    daemon.arg("--admin-socket").arg(socket);
    Ok(daemon)
}

/// An error is the reason to wait.
fn decide(toolbox: &Toolbox, disk: Disk) -> anyhow::Result<Grounds> {
    std::thread::sleep(ASK_EVERY);
    let replicas = toolbox.recall_all::<Replica>(REPLICA)?;
    if replicas.values().flat_map(|replica| replica.waiting).any(|other| other < disk) {
        toolbox.remember(IN_DOUBT, &true)?;
        return Ok(Grounds::NotTheLeast);
    }
    let complete = health::complete(toolbox).context("the others lack objects; start all three")?;
    if complete.len() >= REPLICAS - 1 {
        toolbox.remember(IN_DOUBT, &false)?;
    } else {
        let may_be_needed =
            disk.trust == Trust::Rebooted || toolbox.recall(IN_DOUBT)? == Some(true);
        ensure!(!complete.is_empty() && !may_be_needed, "start all three replicas");
    }
    Ok(Grounds::OthersHoldEverything)
}

fn id_on(data: &Path) -> Option<u32> {
    fs::read_to_string(data.join("whoami")).ok()?.trim().parse().ok()
}

/// Registers and formats a new OSD. If interrupted, this leaves an id that never holds anything.
fn create(toolbox: &Toolbox, data: &Path, gib: u32) -> anyhow::Result<u32> {
    let uuid = Uuid::new_v4().to_string();
    let answer: Value = serde_json::from_str(&toolbox.ask(&["osd", "new", &uuid]))?;
    let id = answer["osdid"].as_u64().with_context(|| format!("no OSD id in {answer}"))?;
    let id = id.try_into()?;
    if data.try_exists()? {
        fs::remove_dir_all(data)?;
    }
    fs::create_dir(data)?;
    let mut format = osd(toolbox, id, data);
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

fn osd(toolbox: &Toolbox, id: u32, data: &Path) -> Command {
    let mut command = toolbox.program("ceph-osd");
    command.args(["--id", &id.to_string(), "--osd-data"]).arg(data);
    command
}
