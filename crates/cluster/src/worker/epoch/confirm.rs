//! Fencing. An epoch's snapshot and log lines can be obtained only by presenting its accepted cut.
//! Its replies leave at once, but name the attempt, so that gateways [hold](crate::HeldReplies) them
//! for the same cut.

use std::time::Duration;

use epochwright_engine::{CallReport, Changes, Epoch, PartitionId};

use crate::EpochAttempt;
use crate::worker::checkpoint::cuts::AcceptedCut;
use crate::worker::{Effect, Halt, Observation};

/// The results of an epoch. Until its cut is accepted, the epoch may still be rolled back.
pub(crate) struct Unconfirmed {
    attempt: EpochAttempt,
    checkpoint: Option<Taken>,
    calls: Vec<CallReport>,
}

/// This worker's part of a checkpoint.
pub(crate) struct Taken {
    pub(crate) changes: Vec<(PartitionId, Changes)>,
    pub(crate) leeway: Duration,
    pub(crate) purge_through: Epoch,
    pub(crate) live_bytes: u64,
}

/// This worker's part of a checkpoint at a confirmed epoch.
pub struct Snapshot {
    epoch: Epoch,
    taken: Taken,
}

impl Unconfirmed {
    pub(crate) fn new(
        attempt: EpochAttempt,
        calls: Vec<CallReport>,
        checkpoint: Option<Taken>,
    ) -> Self {
        Self { attempt, checkpoint, calls }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.attempt.epoch
    }

    pub(crate) fn confirm(
        self,
        accepted: &AcceptedCut,
    ) -> Result<impl Iterator<Item = Effect> + use<>, Halt> {
        let Self { attempt, checkpoint, calls } = self;
        let (EpochAttempt { epoch, digest, .. }, cut) = (attempt, accepted.cut());
        if cut.digest != digest {
            return Err(Halt::Diverged { epoch, last: epoch, logged: cut.digest, found: digest });
        }
        assert_eq!(
            EpochAttempt::of_cut(cut),
            attempt,
            "replies name another attempt than their cut"
        );
        let snapshot = checkpoint.map(|taken| Effect::Save(Snapshot { epoch, taken }));
        let calls = (!calls.is_empty()).then_some(Effect::Observe(Observation::Calls(calls)));
        Ok(calls.into_iter().chain(snapshot))
    }
}

impl Snapshot {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// How long storing the snapshot can be delayed before calls are refused.
    pub fn leeway(&self) -> Duration {
        self.taken.leeway
    }

    /// The epoch through which a command has asked for a purge of the store, or 0.
    pub fn purge_through(&self) -> Epoch {
        self.taken.purge_through
    }

    /// The live state of this worker's partitions.
    pub fn live_bytes(&self) -> u64 {
        self.taken.live_bytes
    }

    pub fn into_changes(self) -> Vec<(PartitionId, Changes)> {
        self.taken.changes
    }
}
