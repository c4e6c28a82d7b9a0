//! The processes and their command line: sockets, threads and clocks.

mod cli;
#[allow(dead_code)]
mod pulse;

pub use cli::main;
