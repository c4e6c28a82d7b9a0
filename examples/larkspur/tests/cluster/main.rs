//! The application's binary, seen from outside: real processes, sockets and disks.

mod backup;
mod calls;
mod chaos;
mod client;
mod clients;
mod edges;
mod export;
mod handovers;
mod holds;
mod import;
mod memory;
mod nginx;
mod overlap;
mod power_cuts;
mod profiles;
mod purge;
mod reads;
mod sale;
mod scale;
mod security;
mod slow_disk;
mod slow_s3;
mod slow_store;
mod up;
mod watches;
mod workers;
mod zones;

use std::sync::LazyLock;

use epochwright_infra::Cluster;
use tempfile::TempDir;

/// `cargo xtask python` runs the same tests on the Python version.
static LARKSPUR: LazyLock<&str> =
    LazyLock::new(|| std::env::var("LARKSPUR_PROGRAM").map_or(TOOLS, |program| program.leak()));

/// The program that has `chaos`, `demo` and `ceph`, whichever version is tested.
const TOOLS: &str = env!("CARGO_BIN_EXE_larkspur");

/// A cluster in a fresh folder. If the results are bound in this order, the cluster is dropped
/// first.
fn start(options: &[&str]) -> (TempDir, Cluster) {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(*LARKSPUR, dir.path(), options).unwrap();
    (dir, cluster)
}
