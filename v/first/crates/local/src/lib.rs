//! A cluster on one machine, Kafka and Ceph included.
//!
//! [`up`] turns a folder and a few options into a plan, which gives every node a name, an address
//! and a command line. A supervisor runs those commands and restarts the ones that die. Once calls
//! can commit, the [`Manifest`] is published as `cluster.json`.
//!
//! Invariants:
//! - A node is nothing but its command line. Whoever runs it, from anywhere, gets the same node,
//!   so the commands also serve as a recipe for a cluster that spans machines.
//! - At most one `up` has a folder, and none of the folder's nodes outlives an `up` that was asked
//!   to stop, or survives the start of the next one.
//!
//! Left out: this is no part of the protocol. Workers are replaced and readmitted by the
//! coordinators, which do not know that a supervisor exists.

mod census;
pub mod ceph;
mod cluster;
mod folder;
mod interrupt;
pub mod kafka;
mod manifest;
mod plan;
mod ports;
mod readiness;
mod supervisor;
pub mod tools;
pub mod up;

pub use census::redirect_output;
pub use cluster::Cluster;
pub use interrupt::Interrupt;
pub use manifest::{Manifest, Process, Role};
