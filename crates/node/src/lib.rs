//! The node processes and their command line. This crate has the sockets, threads and clocks.

#![warn(missing_docs)]

mod actions;
mod backup;
mod check_log;
mod cli;
mod client_commands;
mod confirm_time;
mod coordinator;
#[cfg(test)]
#[path = "../../gateway/src/metrics/documented.rs"]
mod documented;
mod expiring;
mod export;
mod extension;
mod function_table;
mod health;
mod heap;
mod held_keys;
mod indexes;
mod intake;
mod jobs;
mod logging;
mod move_log;
mod paced_store;
mod purge;
mod relay;
mod remote;
mod runtimes;
mod topics;
mod tuning;
mod upgrade;
mod worker;

use std::time::{Instant, SystemTime};

use epochwright_cluster::worker::Now;

pub use cli::{main, main_with};
pub use extension::{NoSubcommands, Subcommands};
pub use heap::Allocator;

/// Reads both of this process's clocks.
fn now(origin: Instant) -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { elapsed: origin.elapsed(), unix_micros: unix.as_micros() as u64 }
}
