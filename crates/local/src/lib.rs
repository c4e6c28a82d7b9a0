//! A cluster on one machine.
//!
//! [`up`] turns a folder and a few options into a plan, which gives every node a name, an address
//! and a command line. A supervisor runs those commands and restarts the ones that die. Once calls
//! can commit, the [`Manifest`] is published as `cluster.json`. From then on [`scale`], or the load,
//! may change the number of workers, and an upgrade may [`relaunch`] them.
//!
//! The log is the embedded one and the store is a folder, unless a [`launcher`] runs Kafka and Ceph.
//!
//! Invariants:
//! - A node is nothing but its command line. Whoever runs it, from anywhere, gets the same node,
//!   so the commands also serve as a recipe for a cluster that spans machines.
//! - At most one `up` has a folder, and none of the folder's nodes outlives an `up` that was asked
//!   to stop, or survives the start of the next one.
//!
//! Left out: this is no part of the protocol. Workers are replaced and readmitted by the
//! coordinators, which do not know that a supervisor exists.

mod autoscaler;
pub mod folder;
mod interrupt;
pub mod launcher;
mod manifest;
pub mod ports;
pub mod processes;
mod program;
mod readiness;
pub mod relaunch;
mod requests;
pub mod scale;
mod security;
mod supervisor;
mod topology;
pub mod up;
mod worker_manager;

pub use interrupt::Interrupt;
pub use manifest::{Manifest, Process, Role};
pub use program::Program;
pub use readiness::{http_client, wait_until};
