//! Kafka and Ceph for tests and benchmarks, and a [`Cluster`] into which a test can inject faults.
//!
//! The subcommands of a [`Launcher`] install Ceph and run one node of it. They are
//! what `up --replicated` needs, as [`epochwright_local::launcher`] describes. The binary
//! `epochwright-infra` has only those subcommands, and works with any application. The examples
//! have them built in.

pub mod ceph;
mod cluster;
mod daemon;
mod disk;
mod failure;
pub mod kafka;
mod launcher;
mod lease;
mod replicas;
pub mod tools;

use std::time::Duration;

pub use cluster::Cluster;
pub use daemon::{Daemon, Spawned};
pub use disk::downtime::{await_stop, hide_changes};
pub use failure::keep_log;
pub use launcher::Launcher;
pub use lease::Lease;

/// The body of a successful GET from a node on this machine.
pub fn get(url: &str, timeout: Duration) -> reqwest::Result<String> {
    epochwright_local::http_client(timeout).get(url).send()?.error_for_status()?.text()
}

/// Makes a snapshot object's parity useless, so that any further damage to it is beyond repair.
pub fn spoil_parity(object: &mut [u8]) {
    for at in 0..object.len() {
        if object[at..].starts_with(b"EWPARITY") {
            object[at] = 0;
        }
    }
}
