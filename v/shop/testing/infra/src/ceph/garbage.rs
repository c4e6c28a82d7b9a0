//! Gets a store that is full of garbage going again.
//!
//! A deleted object's space is freed later, by the gateways' garbage collector, and a full store refuses
//! both the deletion and the collection. So one OSD's sidecar removes the garbage by force. The store
//! also counts as full while it still has a reserve, which the sidecar opens a step at a time if that
//! was not enough. Space is freed only after more writes, by a compaction and the checkpoint that records
//! it. So each step stays open until the store has shrunk below it.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Context;
use tracing::warn;

use super::cli::{CephCli, output};
use super::health;
use crate::daemon::Lifetime;

/// The shares of an OSD that may be used: usually, as in `ceph.conf`, and with more and more of the
/// reserve.
const LIMITS: [f64; 5] = [0.5, 0.6, 0.7, 0.8, 0.9];
/// The least room that a new limit leaves.
const ROOM: f64 = 0.05;

/// How many times its nominal size an OSD's sparse data file is. Ceph checks once a second whether it
/// is full, and an OSD aborts if it runs out of space meanwhile.
pub(super) const OVERSIZE: u64 = 2;

const INTERVAL: Duration = Duration::from_secs(2);
/// How long it takes until the monitors know whether the OSDs are still full.
const SETTLING: Duration = Duration::from_secs(1);

pub(super) const DATA_POOL: &str = "default.rgw.buckets.data";

/// Where the collector keeps its queues.
const QUEUES: [&str; 4] = ["--pool", "default.rgw.log", "--namespace", "gc"];

/// Watches the OSD `id`, whose sparse data file is `block`.
pub(super) fn keep(cli: &CephCli, id: u32, block: &Path, lifetime: &Lifetime) {
    while lifetime.lasts() {
        // Asking the monitors is costly, and pointless unless the file has ever been a quarter full.
        if block.metadata().is_ok_and(|file| file.blocks() * 512 > file.len() / 4) {
            make_room(cli, id).unwrap_or_else(|error| warn!("cannot collect garbage: {error:#}"));
        }
        sleep(INTERVAL);
    }
}

pub(super) fn make_room(cli: &CephCli, id: u32) -> anyhow::Result<()> {
    let map = cli.osd_map().context("the monitors are unavailable")?;
    // Only one OSD acts, so that none closes the reserve on another.
    if map.up().first() != Some(&id) {
        return Ok(());
    }
    if map.is_full() {
        warn!("the store is full; removing its garbage");
        remove_garbage(cli)?;
    } else if map.full_ratio < LIMITS[0] + 0.001 {
        return Ok(());
    }
    // An older store has a higher limit, and no reserve.
    if map.full_ratio > 0.91 {
        return Ok(());
    }
    let used = health::fullest(cli, &map).context("an OSD does not answer")?;
    if let Some(limit) = next_limit(map.full_ratio, used) {
        cli.try_ask(&["osd", "set-full-ratio", &limit.to_string()])?;
        sleep(SETTLING);
    }
    Ok(())
}

/// The limit that should replace `limit`, now that the share `used` is taken.
fn next_limit(limit: f64, used: f64) -> Option<f64> {
    let least = LIMITS.into_iter().find(|&it| it > used + ROOM).unwrap_or(LIMITS[4]);
    (least < limit - 0.001 || used >= limit && least > limit + 0.001).then_some(least)
}

fn remove_garbage(cli: &CephCli) -> anyhow::Result<()> {
    for parts in list(cli)?.chunks(1000) {
        // It fails if the collector has just removed one of them, but removes the rest.
        let _ = output(rados(cli).args(["--pool", DATA_POOL, "rm", "--force-full"]).args(parts));
    }
    Ok(())
}

/// The parts of deleted objects that are still stored.
///
/// `radosgw-admin` cannot start on a full store, so this looks for the parts' names in the collector's
/// queues. Each stands between zero bytes there. A name is never used again once it is in a queue.
pub(super) fn list(cli: &CephCli) -> anyhow::Result<Vec<String>> {
    let stored = output(rados(cli).args(["--pool", DATA_POOL, "ls"]))?;
    let mut parts: HashSet<_> = stored.lines().filter(|it| it.contains("__shadow_")).collect();
    let mut garbage = Vec::new();
    for name in output(rados(cli).args(QUEUES).arg("ls"))?.lines() {
        let queue = output(rados(cli).args(QUEUES).args(["get", name, "-"]))?;
        garbage.extend(queue.split('\0').filter_map(|it| parts.take(it)).map(str::to_owned));
    }
    Ok(garbage)
}

fn rados(cli: &CephCli) -> Command {
    let mut rados = cli.program("rados");
    rados.args(["--rados-osd-op-timeout=10", "--rados-mon-op-timeout=10"]);
    rados
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_is_open_for_as_long_as_it_is_needed() {
        let used = [0.48, 0.52, 0.58, 0.67, 0.95, 0.7, 0.48, 0.2];
        let mut limit = LIMITS[0];
        let limits = used.map(|used| {
            limit = next_limit(limit, used).unwrap_or(limit);
            limit
        });
        assert_eq!(limits, [0.5, 0.6, 0.6, 0.8, 0.9, 0.8, 0.6, 0.5]);
    }
}
