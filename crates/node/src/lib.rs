//! The processes and their command line: sockets, threads and clocks.

mod cli;

pub use cli::main;
