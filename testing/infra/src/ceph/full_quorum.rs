//! Has the three OSDs of each placement group compare what they hold before any two of them serve.
//!
//! Ceph gives each placement group the newest log among the OSDs that are up. It goes wrong only by
//! settling for two, of which one forgot and the other never knew. While every pool needs three
//! replicas, two may copy from each other, but they confirm nothing and pass over nothing: the third's
//! log still wins when it comes. With more than three OSDs, a fourth must not take the third's place
//! meanwhile. So `ceph.conf` keeps groups from moving when an OSD is away or changes its host.
//!
//! Holding one OSD back would not do. Each group has a log of its own, so each of two OSDs may be the
//! only one with some object.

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
    let (map, size) = (cli.osd_map().context("the monitors are away")?, &replicas.to_string());
    thread::scope(|scope| {
        for (pool, _) in map.pools().filter(|&(_, needed)| needed != replicas) {
            scope.spawn(move || cli.ask(&["osd", "pool", "set", pool, "min_size", size]));
        }
    });
    Ok(())
}
