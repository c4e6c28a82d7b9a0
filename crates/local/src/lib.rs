//! Runs a cluster on one machine.
//!
//! [`up`] turns a folder and a few options into a topology, which gives every node a name, an
//! address and a command line. A supervisor runs those commands and restarts the nodes that die.
//! Once calls can commit, the [`Manifest`] is published as `cluster.json`. After that, [`scale`] or
//! the autoscaler may change the number of workers, and an upgrade may [`relaunch`] them.
//!
//! The cluster uses the embedded log and a folder as its store. A replicated one has three replicas of
//! that log, and a [`launcher`] runs Ceph.
//!
//! Invariants:
//! - A node is fully defined by its command line. Running it from anywhere gives the same node, so
//!   the commands also serve as a recipe for a cluster on several machines.
//! - At most one `up` uses a folder. No node outlives an `up` that was asked to stop, or survives
//!   the start of the next `up` in its folder.
//!
//! This crate is not part of the protocol. The coordinators evict and readmit workers, and do not
//! know that a supervisor exists.

mod autoscaler;
mod builds;
pub mod drain_command;
pub mod folder;
mod gateway_args;
mod interrupt;
pub mod launcher;
pub mod leave_kafka;
mod manifest;
pub mod ports;
pub mod processes;
mod program;
mod readiness;
pub mod relaunch;
mod requests;
pub mod restore;
pub mod scale;
mod security;
mod shrink;
mod supervisor;
mod time_watch;
mod topology;
mod tuning;
pub mod up;
mod worker_manager;

pub use gateway_args::GatewayArgs;
pub use interrupt::Interrupt;
pub use manifest::{Manifest, Process, Role};
pub use program::Program;
pub use readiness::{http_client, wait_until};
