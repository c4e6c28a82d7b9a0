//! What a worker records about its engine thread while it is traced. `testing/measure` reads it.
//!
//! Only the same build can read a trace, so the format is no part of the protocol.

use epochwright_engine::{Epoch, Malformed, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::StepId;

/// The records that one request took from a worker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub worker: String,
    pub machine: String,
    /// Each with its time, in microseconds of the machine's monotonic clock.
    pub records: Vec<(u64, TraceRecord)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TraceRecord {
    /// The thread has ended a stretch of one kind of work.
    Worked(Stretch),
    Began(Epoch),
    /// The thread is about to write a frame.
    Sent {
        step: StepId,
        from: WorkerIndex,
        to: WorkerIndex,
    },
    /// The thread has read a frame.
    Received {
        step: StepId,
        from: WorkerIndex,
    },
    /// The engine has all the messages of a step.
    Delivered(StepId),
    /// The epoch's writes are applied. `runs` counts the transactions and visits that ran here.
    Applied {
        epoch: Epoch,
        runs: u64,
    },
    /// Its machine's part of the epoch's cut is queued for the log.
    Cut(Epoch),
    /// The cut of the oldest epoch that awaited one has been read. That epoch was applied so many
    /// microseconds ago.
    Confirmed {
        waited: u64,
    },
}

/// All times are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    pub work: Work,
    pub length: u32,
    /// The thread's CPU time.
    pub ran: u32,
    /// Its time in the kernel's run queue.
    pub queued: u32,
    /// Whether the kernel switched it out. If not, any time that is missing went to the machine's host.
    pub switched: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    /// Asleep in the poll, or spinning.
    Waiting,
    /// Reading frames, input and the standbys' feeds.
    Receiving,
    /// The state machine, with the engine's steps.
    Computing,
    /// Carrying out its effects, which are mostly frames and replies.
    Sending,
}

impl Trace {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed("trace"))
    }
}
