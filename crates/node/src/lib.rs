//! The processes and their command line: sockets, threads and clocks.

#![warn(missing_docs)]

mod ask;
mod cli;
mod coordinator;
mod extension;
mod heap;
mod pulse;
mod upgrade;
mod worker;

pub use cli::{main, main_with};
pub use extension::{NoSubcommands, Subcommands};
pub use heap::Allocator;
