//! The application's binary, seen from outside: real processes, sockets and disks.

mod calls;
mod client;
mod sale;
mod up;

use epochwright_local::Cluster;
use tempfile::TempDir;

const LARKSPUR: &str = env!("CARGO_BIN_EXE_larkspur");

/// A cluster in a fresh folder. Bound in this order, the cluster is dropped first.
fn start(options: &[&str]) -> (TempDir, Cluster) {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(LARKSPUR, dir.path(), options).unwrap();
    (dir, cluster)
}
