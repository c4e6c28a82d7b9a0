//! Preparing an OSD, by the rule of [`crate::disk`].
//!
//! The monitors keep each replica's OSD id, and what it is doing. One that is empty by the time
//! it may start retires its OSD and returns as a new one, which Ceph fills from the others before
//! relying on it. That takes no majority, so one complete peer is enough for it. If several disks
//! wait, they start under a [`comparison`].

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
use super::{REPLICAS, comparison, health};
use crate::daemon::{Daemon, Lifetime};
use crate::disk::{Grounds, Home, Trust};

/// An OSD listens on four ports, and moves to others when it was wrongly declared dead.
pub(crate) const PORTS: u16 = 10;

/// What the monitors' keys for replicas begin with.
const REPLICA: &str = "replica/";

const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Replica {
    id: u32,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    Waiting {
        is_empty: bool,
    },
    /// It runs, and is to end the comparison that it started under.
    Comparing,
    /// It may end that at any moment. Until it has, no other comparison can be relied on.
    Concluding,
    Running,
}

pub(super) fn prepare(
    toolbox: Toolbox,
    mut home: Home,
    listen: SocketAddr,
    name: &str,
    gib: u32,
) -> anyhow::Result<Daemon> {
    let (key, data) = (format!("{REPLICA}{name}"), home.data());
    let known: Option<Replica> = toolbox.recall(&key)?;
    if let Some(Replica { id, .. }) = known {
        if home.trust != Trust::Empty && id_on(&data) != Some(id) {
            warn!("{} is not the disk of osd.{id}, which {name} now is", data.display());
            home.trust = Trust::Empty;
        }
        if home.trust != Trust::Intact {
            toolbox.ask(&["osd", "down", &id.to_string()]);
            let is_empty = home.trust == Trust::Empty;
            toolbox.remember(&key, &Replica { id, stage: Stage::Waiting { is_empty } })?;
            home.admit(|| decide(&toolbox, &key, home.trust), fs::remove_dir_all)?;
            if is_empty && data.try_exists()? {
                fs::remove_dir_all(&data)?;
            }
        }
    }
    let was_running = known.is_none_or(|known| known.stage == Stage::Running);
    let was_away = known.is_some() && !(was_running && home.trust == Trust::Intact);
    let is_comparing = was_away && toolbox.osd_map().is_none_or(|map| comparison::is_on(&map));
    let stage = if is_comparing { Stage::Comparing } else { Stage::Running };
    let id = match known {
        Some(Replica { id, .. }) if data.try_exists()? => {
            if was_away {
                toolbox.remember(&key, &Replica { id, stage })?;
            }
            id
        }
        _ => {
            ensure!(!data.try_exists()?, "the monitors do not know {}", data.display());
            let id = create(&toolbox, &home.draft(), gib)?;
            if let Some(old) = known {
                warn!("{name} lost the disk of osd.{}, and returns as osd.{id}", old.id);
                retire(&toolbox, old.id);
            }
            toolbox.remember(&key, &Replica { id, stage })?;
            fs::rename(home.draft(), &data)?;
            id
        }
    };
    home.seal()?;

    let (ip, port) = (listen.ip().to_string(), listen.port());
    // A socket's path must be short, and a socket in the folder would trip those who copy it.
    // The folder names it, since other network namespaces may have the same address.
    let folder = xxh3_64(data.canonicalize()?.as_os_str().as_encoded_bytes());
    let socket = std::env::temp_dir().join(format!("epochwright-osd-{folder:016x}.sock"));
    let mut daemon = osd(&toolbox, id, &data);
    daemon.args(["--foreground", "--public-addr", &ip, "--cluster-addr", &ip]);
    daemon.args(["--ms-bind-port-min", &port.to_string()]);
    daemon.args(["--ms-bind-port-max", &port.saturating_add(PORTS - 1).to_string()]);
    daemon.arg("--admin-socket").arg(socket);
    let mut daemon = Daemon::new(daemon);
    if is_comparing {
        daemon.accompany(move |lifetime| {
            while lifetime.lasts() && conclude(&toolbox, &key, id, lifetime).is_err() {
                std::thread::sleep(ASK_EVERY);
            }
        });
    }
    Ok(daemon)
}

/// An error is the reason to wait.
fn decide(toolbox: &Toolbox, key: &str, trust: Trust) -> anyhow::Result<Grounds> {
    std::thread::sleep(ASK_EVERY);
    let mut others = toolbox.recall_all::<Replica>(REPLICA)?;
    others.remove(key);
    let at = |stage| others.values().filter(|other| other.stage == stage).count();
    let is_comparing = || toolbox.osd_map().map(|map| comparison::is_on(&map));
    if trust != Trust::Empty {
        if at(Stage::Waiting { is_empty: true }) > 0 {
            return Ok(Grounds::AnotherIsEmpty);
        }
        let (waiting, is_on) =
            (at(Stage::Waiting { is_empty: false }), is_comparing() == Some(true));
        if waiting > 0 || is_on {
            ensure!(at(Stage::Concluding) == 0, "an earlier comparison has yet to end");
            // Until all are there, an operator can still vouch for this one.
            let all_are_there = || waiting + health::answering(toolbox) >= REPLICAS - 1;
            ensure!(
                is_on || waiting == REPLICAS - 1 || all_are_there(),
                "start all three replicas"
            );
            comparison::begin(toolbox)?;
            return Ok(Grounds::AllThreeCompare);
        }
    }
    let complete = health::complete(toolbox).context("the others lack objects; start all three")?;
    // Under a comparison, one of those that call themselves complete may have forgotten something.
    let needed = match (trust, is_comparing() != Some(false)) {
        (Trust::Empty | Trust::Copied, false) => 1,
        (Trust::Empty, true) | (_, false) => REPLICAS - 1,
        (_, true) => REPLICAS,
    };
    ensure!(complete.len() >= needed, "start all three replicas");
    Ok(Grounds::OthersHoldEverything)
}

/// Ends the comparison if all three have met. An error is the reason to try again.
fn conclude(toolbox: &Toolbox, key: &str, id: u32, lifetime: &Lifetime) -> anyhow::Result<()> {
    let enter = |stage| {
        ensure!(lifetime.lasts(), "the replica has stopped");
        toolbox.remember(key, &Replica { id, stage })
    };
    ensure!(health::answering(toolbox) >= REPLICAS, "a replica is away");
    enter(Stage::Concluding)?;
    let ended = if health::all_complete(toolbox) {
        comparison::end(toolbox)
    } else {
        Err(anyhow::anyhow!("a replica is catching up"))
    };
    enter(if ended.is_ok() { Stage::Running } else { Stage::Comparing })?;
    ended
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
