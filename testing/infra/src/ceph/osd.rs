//! Prepares an OSD, following the rules of [`crate::disk`].
//!
//! If the disk is empty when the node may start, the old OSD is retired and the node returns as a
//! new one. Ceph fills that from the other OSDs before relying on it.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use epochwright_local::launcher::OSD_PORTS;
use serde_json::Value;
use tracing::warn;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::cli::{CephCli, output};
use super::roster::{Entry, Stage};
use super::{NodeArgs, damage, garbage, watchdog};
use crate::daemon::Daemon;
use crate::disk::{NodeDir, Trust, counter};

pub(super) fn prepare(
    cli: CephCli,
    mut node_dir: NodeDir,
    NodeArgs { listen, zone, .. }: &NodeArgs,
    name: &str,
    gib: u32,
) -> anyhow::Result<Daemon> {
    let (entry, data) = (Entry::new(&cli, name), node_dir.data());
    let block = data.join("block");
    counter::examine(&mut node_dir, &block);
    damage::examine_osd(&cli, &mut node_dir)?;
    let known = entry.read()?;
    let mut stage = Stage::Running;
    if let Some((id, last_stage)) = known {
        if node_dir.trust != Trust::Empty && id_on(&data) != Some(id) {
            warn!("{} is not the disk of osd.{id}, which {name} now is", data.display());
            node_dir.trust = Trust::Empty;
        }
        if node_dir.trust != Trust::Intact || last_stage != Stage::Running {
            stage = entry.admit(id, &node_dir)?;
        }
        if node_dir.trust == Trust::Empty && data.try_exists()? {
            fs::remove_dir_all(&data)?;
        }
    }
    let id = match known {
        Some((id, last_stage)) if data.try_exists()? => {
            if node_dir.trust != Trust::Intact || last_stage != stage {
                entry.write(id, stage)?;
            }
            id
        }
        _ => {
            ensure!(!data.try_exists()?, "the monitors do not know {}", data.display());
            let id = create(&cli, &node_dir.draft(), gib)?;
            if let Some((old, _)) = known {
                warn!("{name} lost the disk of osd.{old}, and returns as osd.{id}");
                retire(&cli, old);
            }
            entry.write(id, stage)?;
            fs::rename(node_dir.draft(), &data)?;
            id
        }
    };

    cli.register(&[&format!("osd.{id}")])?;
    let (ip, port) = (listen.ip().to_string(), listen.port());
    // The socket is outside the folder, because its path must be short and it would break tools
    // that copy the folder. Its name comes from the folder, because other network namespaces may
    // use the same address.
    let folder = xxh3_64(data.canonicalize()?.as_os_str().as_encoded_bytes());
    let socket = std::env::temp_dir().join(format!("epochwright-osd-{folder:016x}.sock"));
    let mut daemon = osd(&cli, id, &data);
    daemon.args(["--foreground", "--public-addr", &ip, "--cluster-addr", &ip]);
    daemon.args(["--ms-bind-port-min", &port.to_string()]);
    daemon.args(["--ms-bind-port-max", &port.saturating_add(OSD_PORTS - 1).to_string()]);
    daemon.args(zone.as_ref().map(|zone| format!("--crush-location=root=default zone={zone}")));
    daemon.arg("--admin-socket").arg(socket);
    let mut daemon = node_dir.hand_over(daemon)?;
    daemon.add_sidecar_task(counter::keep(&node_dir, &block));
    daemon.add_sidecar_task(damage::count_run(&node_dir.dir));
    let (watched, probe) = (cli.clone(), tempfile::tempfile_in(&node_dir.dir)?);
    daemon.add_sidecar_task(move |lifetime| {
        watchdog::keep(&watched, id, || watchdog::sync(&probe), lifetime)
    });
    let collector = cli.clone();
    daemon.add_sidecar_task(move |lifetime| garbage::keep(&collector, id, &block, lifetime));
    if stage == Stage::Comparing {
        let name = name.to_owned();
        daemon.add_sidecar_task(move |lifetime| Entry::new(&cli, &name).conclude(id, lifetime));
    }
    Ok(daemon)
}

fn id_on(data: &Path) -> Option<u32> {
    fs::read_to_string(data.join("whoami")).ok()?.trim().parse().ok()
}

/// Registers and formats a new OSD. If interrupted, this leaves an id that never holds anything.
pub(super) fn create(cli: &CephCli, data: &Path, gib: u32) -> anyhow::Result<u32> {
    let uuid = Uuid::new_v4().to_string();
    let answer: Value = serde_json::from_str(&cli.ask(&["osd", "new", &uuid]))?;
    let id = answer["osdid"].as_u64().with_context(|| format!("no OSD id in {answer}"))?;
    let id: u32 = id.try_into()?;
    // Setting its weight ends the state "new". The monitors abort if every OSD is down while one that
    // has a place in the CRUSH map is new or out.
    cli.ask(&["osd", "reweight", &id.to_string(), "1"]);
    if data.try_exists()? {
        fs::remove_dir_all(data)?;
    }
    fs::create_dir(data)?;
    cli.register(&[&format!("osd.{id}")])?;
    let mut format = osd(cli, id, data);
    format.args(["--mkfs", "--osd-uuid", &uuid]);
    output(format.args([
        "--bluestore-block-size",
        &(garbage::OVERSIZE * (u64::from(gib) << 30)).to_string(),
    ]))?;
    Ok(id)
}

/// Retires an OSD. It is not declared lost, so data that only it had stays unavailable instead of
/// vanishing. It is not removed either, so its id is never reused.
fn retire(cli: &CephCli, id: u32) {
    let name = format!("osd.{id}");
    cli.ask(&["osd", "down", &name]);
    // In this order, it is never out while it has a place in the map.
    cli.ask(&["osd", "crush", "remove", &name]);
    cli.ask(&["osd", "out", &name]);
}

fn osd(cli: &CephCli, id: u32, data: &Path) -> Command {
    let mut command = cli.program("ceph-osd");
    command.args(["--id", &id.to_string(), "--osd-data"]).arg(data);
    command
}
