//! Gets a store that is full of garbage going again.
//!
//! A deleted object's space is freed later, by the gateways' garbage collector. That takes writes,
//! which a full store refuses. So the store counts as full while it still has a reserve, and an OSD
//! that is full opens the reserve for as long as it takes to collect the garbage.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Context;
use tracing::warn;

use super::cli::{CephCli, output};
use crate::daemon::Lifetime;

/// The shares of an OSD that may be used: usually, as in `ceph.conf`, and with the reserve.
const FULL: f64 = 0.85;
const WITH_RESERVE: f64 = 0.98;

const INTERVAL: Duration = Duration::from_secs(2);
/// How long the collector may wait for one write.
const TIMEOUT_SECONDS: &str = "20";

/// Watches the OSD `id`, whose sparse data file is `block`.
pub(super) fn keep(cli: &CephCli, id: u32, block: &Path, lifetime: &Lifetime) {
    while lifetime.lasts() {
        // Asking the monitors is costly, and pointless unless the file has ever been half full.
        if block.metadata().is_ok_and(|file| file.blocks() * 512 > file.len() / 2) {
            make_room(cli, id).unwrap_or_else(|error| warn!("cannot collect garbage: {error:#}"));
        }
        sleep(INTERVAL);
    }
}

pub(super) fn make_room(cli: &CephCli, id: u32) -> anyhow::Result<()> {
    let map = cli.osd_map().context("the monitors are unavailable")?;
    let allow = |share: f64| cli.try_ask(&["osd", "set-full-ratio", &share.to_string()]).map(drop);
    let collector = |action| {
        let mut admin = cli.program("radosgw-admin");
        admin.args(["--rados-mon-op-timeout", TIMEOUT_SECONDS]);
        admin.args(["--rados-osd-op-timeout", TIMEOUT_SECONDS]);
        output(admin.args(["gc", action, "--include-all"]))
    };
    // Only one OSD acts, so that none closes the reserve on another.
    if map.up().first() != Some(&id) {
        return Ok(());
    }
    let is_stuck = map.is_full() && collector("list")?.contains("oid");
    if is_stuck {
        warn!("the store is full; opening its reserve to collect garbage");
        allow(WITH_RESERVE)?;
        collector("process")?;
    }
    if is_stuck || map.full_ratio > WITH_RESERVE - 0.001 { allow(FULL) } else { Ok(()) }
}
