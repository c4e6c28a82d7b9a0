//! Feeds arbitrary bytes to everything that reads from a socket or a disk.
//!
//! Each [`Target`] runs under libFuzzer, from the folder `fuzz`, and on random edits of its seeds
//! in this crate's tests. No input may cause a panic or a hang. Targets correct the checksums,
//! because otherwise no input would get past them.
//!
//! The meaning of well-formed records is not fuzzed, nor are plans. An engine does not survive forged
//! message batches. Only nodes write those, and nodes are trusted.

mod embedded;
mod engines;
mod http;
mod messages;
mod sale;
mod snapshot;

pub use engines::sale_with_edited_messages;
pub use sale::sale;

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
pub const ROWS: Target = Target { name: "rows", run: engines::rows, seeds: engines::row_seeds };

pub const ALL: [Target; 6] = [HTTP, WIRE, LOG, EMBEDDED, SNAPSHOT, ROWS];
