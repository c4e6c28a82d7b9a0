//! What a worker tells its process about its progress.

use std::time::Duration;

use epochwright_engine::{CallReport, Epoch, EpochStats};

use crate::{Load, StepId, View, ViewNumber};

/// For metrics, logs and heartbeats.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it travels in an effect, which is larger")]
pub enum Observation {
    /// A previewed record goes into its cut, because its append is late.
    LateRecord,
    /// The newest view, whether or not this worker is in it.
    View(View),
    /// A new home view. It comes just before its first `View`.
    Home(View),
    /// An epoch began, for the first time or in a replay.
    Began {
        epoch: Epoch,
        at: Duration,
        /// It has an opening, or this worker gives it input. Either way its time must be recent now.
        takes_calls: bool,
    },
    /// One of its steps was delivered.
    Step {
        step: StepId,
        at: Duration,
    },
    /// An epoch ran for the first time.
    Epoch {
        epoch: Epoch,
        stats: EpochStats,
        took: Duration,
        /// The size of this worker's output.
        recorded_bytes: usize,
        unsaved_bytes: usize,
        /// The events that this worker has yet to publish.
        outbox_bytes: usize,
        /// How many topics take no events, in the whole cluster.
        blocked_topics: usize,
    },
    /// The log lines of an epoch whose cut has been accepted. A replay has none.
    Calls(Vec<CallReport>),
    /// The log has taken so many events. The oldest of them had waited this long since its epoch.
    Published {
        events: usize,
        waited: Duration,
    },
    /// The time from the end of an epoch until its cut was read.
    Confirmed {
        waited: Duration,
    },
    Checkpoint(Epoch),
    /// What its partitions hold, as of each checkpoint.
    MemoryUse {
        live_bytes: usize,
        /// The part of that which is in large values, in memory or not.
        value_bytes: usize,
        /// The large values in memory that could be dropped.
        cached_bytes: usize,
        /// An estimate of the memory that all the rest takes.
        fixed_bytes: usize,
        reply_bytes: usize,
        /// What its partitions and standbys take of the local disk.
        disk_bytes: u64,
        old_ids: usize,
        standbys: StandbyCount,
    },
    Load(Load),
    Recovered(RecoveryTimes),
    /// Large values have been dropped from memory.
    Dropped {
        bytes: usize,
    },
    /// An audit has missed objects that no clean-up can have deleted.
    AuditFailed {
        checkpoint: Epoch,
        detail: String,
    },
    /// A large value is missing or damaged in the store. That is real damage only if `view` is still
    /// the newest, because a newer view may have deleted the object correctly.
    ValueUnreadable {
        view: ViewNumber,
        detail: String,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryTimes {
    pub view: ViewNumber,
    pub rollback: Duration,
    pub load: Duration,
    pub loaded_partitions: usize,
    pub promoted_partitions: usize,
    /// Those that some partition, of any member, had to get from the log.
    pub redone_epochs: u64,
    /// Some writes failed their check, and were handed over again.
    pub redo_refused: bool,
    /// It includes waiting for the peer with the longest load.
    pub replay: Duration,
    pub replayed_epochs: u64,
}

/// The standbys of one worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StandbyCount {
    /// How many the view gives it.
    pub assigned: usize,
    /// How many of those could be promoted without the store.
    pub ready: usize,
    /// An estimate of the memory that all its replicas take.
    pub bytes: usize,
}
