//! The embedded log: one server process, one folder, no replication.
//!
//! Each stream is a folder of segment files with one writer thread. The thread takes all waiting
//! appends, writes them together and syncs once. Only then does it *confirm* them: it writes the
//! new end into the segment's header, makes the records visible to readers, and acknowledges them.
//!
//! Invariants:
//! - A reader sees only synced records, and verifies their checksums itself.
//! - After a restart, a bad record beyond the confirmed end is a torn write, and is truncated. A
//!   bad or missing record before that end is corruption, and the server refuses to start.
//! - A write that fails, for example on a full disk, is undone and reported as `Unavailable`.
//! - A client never follows a log that was emptied and restarted at the same address, or one that
//!   has lost records that the client saw.
//!
//! This log does not survive the loss of its disk. Use Kafka for that.

mod appender;
mod client;
mod end_note;
mod folder;
mod frame;
mod log_path;
mod segment;
mod server;
mod stale_copy;
mod stream_files;
mod topics;
mod upgrade;
mod wire;
mod writer;

pub(crate) use client::connect;
pub use server::{Server, ServerArgs, serve};
pub use wire::recode_request;
