//! Full-quorum mode: all three OSDs of each placement group must compare their data before any two
//! of them serve.
//!
//! Ceph gives each placement group the newest log among the OSDs that are up. That is wrong only if
//! it settles for two OSDs, of which one has lost a write and the other never had it. While every
//! pool requires three replicas, two OSDs may copy from each other, but they acknowledge nothing
//! and discard nothing, so the third OSD's log still wins when it arrives. With more than three
//! OSDs, a fourth must not take the third's place meanwhile. So `ceph.conf` keeps placement groups
//! from moving when an OSD is down or changes its host.
//!
//! Delaying one OSD would not work. Each placement group has its own log, so each of two OSDs may
//! be the only one with some object.

use std::thread;

use anyhow::Context;

use super::REPLICAS;
use super::cli::{CephCli, OsdMap};

pub(super) fn is_on(map: &OsdMap) -> bool {
    map.pools().any(|(_, needed)| needed == REPLICAS)
}

pub(super) fn begin(cli: &CephCli) -> anyhow::Result<()> {
    require(cli, REPLICAS)
}

pub(super) fn end(cli: &CephCli) -> anyhow::Result<()> {
    require(cli, REPLICAS - 1)
}

fn require(cli: &CephCli, replicas: usize) -> anyhow::Result<()> {
    let (map, size) =
        (cli.osd_map().context("the monitors are unavailable")?, &replicas.to_string());
    thread::scope(|scope| {
        for (pool, _) in map.pools().filter(|&(_, needed)| needed != replicas) {
            scope.spawn(move || cli.ask(&["osd", "pool", "set", pool, "min_size", size]));
        }
    });
    Ok(())
}
