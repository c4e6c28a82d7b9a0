//! The node processes and their command line. This crate has the sockets, threads and clocks.

#![warn(missing_docs)]

mod backup;
mod cli;
mod client_commands;
mod coordinator;
#[cfg(test)]
#[path = "../../gateway/src/metrics/documented.rs"]
mod documented;
mod export;
mod extension;
mod function_table;
mod health;
mod heap;
pub mod impurity;
mod logging;
mod paced_store;
mod purge;
mod remote;
mod topics;
mod tuning;
mod upgrade;
mod webhook;
mod worker;

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use epochwright_cluster::worker::Now;
use xxhash_rust::xxh3::xxh3_64;

pub use cli::{main, main_with};
pub use epochwright_gateway::canonical_arguments;
pub use extension::{NoSubcommands, Subcommands};
pub use heap::Allocator;

/// Processes that cannot read the boot ID are taken to share a clock, which is the safe mistake.
static KERNEL: LazyLock<u32> = LazyLock::new(|| {
    xxh3_64(&std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()) as u32
});

/// Reads both of this process's clocks.
fn now(origin: Instant) -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { elapsed: origin.elapsed(), unix_micros: unix.as_micros() as u64, kernel: *KERNEL }
}
