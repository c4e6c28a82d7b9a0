//! The embedded log: one server process, one folder, no replication.
//!
//! Each stream is a folder of segment files with one writer thread. The thread takes every append
//! that is waiting, writes them at once and syncs once. Only then does it *confirm* them: it notes
//! the new end in the segment's header, shows the records to readers and acknowledges them.
//!
//! Invariants:
//! - A reader sees only synced records, and checks each one's checksum itself.
//! - At a restart, a bad record beyond the confirmed end is a torn write, and is cut off. A bad or
//!   missing record before it is damage, and the server refuses to start.
//! - A write that fails, as on a full disk, is undone and reported as `Unavailable`.
//! - A client never follows a log that was emptied and begun again at the same address.
//!
//! Left out: surviving the loss of the disk, which is what Kafka is for, and authentication.

mod appender;
mod client;
mod folder;
mod frame;
mod segment;
mod server;
mod stream_files;
mod wire;
mod writer;

pub(crate) use client::connect;
pub use server::{Server, ServerArgs, serve};
