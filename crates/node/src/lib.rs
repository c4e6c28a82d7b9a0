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
mod logging;
mod paced_store;
mod purge;
mod remote;
mod tuning;
mod upgrade;
mod webhook;
mod worker;

pub use cli::{main, main_with};
pub use epochwright_gateway::canonical_arguments;
pub use extension::{NoSubcommands, Subcommands};
pub use heap::Allocator;
