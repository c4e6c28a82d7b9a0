//! What a worker asks of the world. Effects are begun in order, and none may block.
//!
//! Readers, loads and saves ride out outages: they try again, a [`retry_pause`] apart, until they
//! succeed, find damage or are cancelled.
//!
//! [`retry_pause`]: super::Settings::retry_pause

use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, Partition, PartitionId, Tally, WorkerIndex};

use super::{PeerFrame, Replies, Snapshot};
use crate::{Checkpoint, Member, View, ViewNumber};

pub enum Effect {
    /// Follow the control log from its first offset, in place of any earlier reader.
    OpenControl,
    /// Append a cut to the control log.
    Append {
        view: ViewNumber,
        attempt: u32,
        record: Bytes,
    },

    ReadShard {
        view: ViewNumber,
        shard: u16,
        from: u64,
    },
    PauseShard {
        shard: u16,
        paused: bool,
    },

    /// Keep a link to exactly these peers.
    Link(Vec<(WorkerIndex, Member)>),
    /// Send a frame to its `to`, or drop it if that link is down.
    Send(PeerFrame),
    Reply(Replies),

    /// Prepare to save, and to compact, this worker's snapshots in `view`.
    OpenSnapshots {
        view: View,
        me: WorkerIndex,
        from: Option<Checkpoint>,
    },
    Save(Snapshot),
    /// Loads outlive the view that asked for them.
    Load {
        checkpoint: Checkpoint,
        partitions: Vec<PartitionId>,
    },
    CancelLoads,
    /// Cancel the shard readers, and all that `OpenSnapshots` began.
    LeaveView,

    /// Delete what lies behind the horizon. If that fails, the next one makes up for it.
    Retire(Horizon),
    /// Free these, where it delays nothing.
    Discard(Vec<Partition>),
    Observe(Observation),
}

/// The oldest things that recovery from an announced checkpoint needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Horizon {
    pub checkpoint: Checkpoint,
    /// The first offset to keep in the control log.
    pub control: u64,
    /// The same, by shard.
    pub shards: Vec<u64>,
}

/// For metrics, logs and heartbeats.
#[derive(Debug)]
pub enum Observation {
    /// The newest view, whether or not this worker is in it.
    View(View),
    /// An epoch ran for the first time.
    Epoch {
        epoch: Epoch,
        tally: Tally,
        took: Duration,
        unsaved_bytes: usize,
    },
    /// The time from the end of an epoch until its cut was read.
    Confirmed {
        waited: Duration,
    },
    Checkpoint(Epoch),
    Recovered(RecoveryTimes),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryTimes {
    pub view: ViewNumber,
    pub rollback: Duration,
    pub load: Duration,
    pub loaded_partitions: usize,
    /// It includes waiting for the peer with the longest load.
    pub replay: Duration,
    pub replayed_epochs: u64,
}
