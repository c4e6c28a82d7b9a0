//! The processes and their command line: sockets, threads and clocks.

mod cli;
mod coordinator;
mod demo;
mod pulse;
mod worker;

pub use cli::main;
