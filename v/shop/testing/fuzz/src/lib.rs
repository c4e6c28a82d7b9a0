//! Feeds arbitrary bytes to everything that reads from a socket or a disk.
//!
//! Each [`Target`] runs under libFuzzer, from the folder `fuzz`, and on random edits of its seeds
//! in this crate's tests. No input may cause a panic or a hang. Targets correct the checksums,
//! because otherwise no input would get past them.
//!
//! The meaning of well-formed records is not fuzzed, nor are the engine's message batches and
//! plans. Only nodes write those, and nodes are trusted.

mod embedded;
mod http;
mod messages;
mod snapshot;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the input was accepted as valid.
    pub run: fn(&[u8]) -> bool,
    /// Inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const HTTP: Target = Target { name: "http", run: http::run, seeds: http::seeds };
pub const WIRE: Target = Target { name: "wire", run: messages::wire, seeds: messages::wire_seeds };
pub const LOG: Target = Target { name: "log", run: messages::log, seeds: messages::log_seeds };
pub const EMBEDDED: Target =
    Target { name: "embedded", run: embedded::run, seeds: embedded::seeds };
pub const SNAPSHOT: Target =
    Target { name: "snapshot", run: snapshot::run, seeds: snapshot::seeds };

pub const ALL: [Target; 5] = [HTTP, WIRE, LOG, EMBEDDED, SNAPSHOT];
