//! Topics on the embedded log. Each has one partition, which is a stream in the folder `topics`.
//!
//! The server opens a topic when it is first used, so a restart serves calls without waiting for a
//! day of events to be checked, and damage to one topic harms nothing else. It closes a topic that
//! nobody uses, so that threads and open files do not grow with the number of topics ever used.

mod client;
mod files;
mod gaps;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub(super) use client::TopicClient;
pub(super) use files::TopicFiles;

use crate::Offset;

/// The replicas for which an erasure waits.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Replicas {
    Answering,
    All,
}

#[derive(Serialize, Deserialize)]
pub(super) enum TopicRequest {
    /// Answered with a list of strings.
    Names,
    /// Any number of lists of records follow, each after its topic, how far its sender has read the control log, and how far
    /// it knows the topic to reach.
    /// Each is answered with the offset after it, or with `None` if the leader is handing over and has not taken it.
    Publish,
    /// Answered with batches of frames, for ever.
    Read(String, Offset),
    /// Answered with its bounds, if it exists.
    Bounds(String),
    /// Answered with `()`.
    Trim(String, Offset),
    /// Answered with a number, if it exists.
    Incarnation(String),
    /// Answered with a duration, which is the same for all topics.
    Retention,
    /// Answered with `()`, once all trimmed records are off the disks.
    Erase(Replicas),
    /// Answered with the digest of the record at this offset, if an earlier release dropped it last.
    LastDropped(String, Offset),
    /// Answered with the number of lost events that it has given up.
    AcceptGaps(String),
}
