//! The embedded log: one server process with one folder, or three of them as replicas.
//!
//! The server, the client and the files are the same for both. They differ only in when a record
//! counts: a `lone` server commits it with its own sync, and a `replica` when two have synced it.
//!
//! Each stream is a folder of segment files with one writer thread. The thread takes all waiting
//! appends, writes them together and syncs once. Only then does it *confirm* them: it writes the
//! new end into the segment's header, makes the records visible to readers, and acknowledges them.
//!
//! Invariants:
//! - A reader sees only synced records, and verifies their checksums itself.
//! - After a restart, a bad record beyond the confirmed end is a torn write, and is truncated. A
//!   bad or missing record before that end is corruption, and a lone server refuses to start.
//!   A replica copies the log from the others instead.
//! - A write that fails, for example on a full disk, is undone and reported as `Unavailable`.
//! - A client never follows a log that was emptied and restarted at the same address, or one that
//!   has lost records that the client saw.

mod appender;
mod client;
mod copier;
mod cuts;
mod delivery;
mod eager;
mod end_note;
mod filler;
mod folder;
mod frame;
mod intake;
#[cfg(test)]
mod intake_tests;
mod leader_watch;
mod log_path;
mod lone;
mod open_ahead;
mod packing;
mod replica;
mod requests;
mod room;
mod segment;
mod server;
mod service;
mod settings;
mod stale_copy;
mod store;
mod stream_files;
mod topics;
mod upgrade;
mod wire;
mod writer;

pub(crate) use client::connect;
pub use leader_watch::are_replicas_healthy;
#[doc(hidden)]
pub use replica::witness_path;
pub use server::{Server, serve};
pub use settings::ServerArgs;
pub use wire::recode_request;
