//! The processes and their command line: sockets, threads and clocks.

mod cli;
mod coordinator;
mod pulse;
mod worker;

pub use cli::main;
