//! Fencing. An epoch's replies and snapshot can be obtained only by presenting its accepted cut.

use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{CallReport, Changes, Epoch, GatewayId, PartitionId};

use crate::worker::checkpoint::cuts::AcceptedCut;
use crate::worker::{Effect, Halt, Observation};

/// The results of an epoch. Until its cut is accepted, the epoch may still be rolled back.
pub(crate) struct Unconfirmed {
    epoch: Epoch,
    digest: u64,
    replies: Vec<(GatewayId, Bytes)>,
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

/// The replies of a confirmed epoch.
pub struct Replies(Vec<(GatewayId, Bytes)>, Epoch);

/// This worker's part of a checkpoint at a confirmed epoch.
pub struct Snapshot {
    epoch: Epoch,
    pub(crate) taken: Taken,
}

impl Unconfirmed {
    pub(crate) fn new(
        epoch: Epoch,
        digest: u64,
        replies: Vec<(GatewayId, Bytes)>,
        checkpoint: Option<Taken>,
    ) -> Self {
        Self { epoch, digest, replies, checkpoint, calls: Vec::new() }
    }

    /// Adds log lines and spans. An epoch that is rolled back must not show them either.
    pub(crate) fn with_calls(self, calls: Vec<CallReport>) -> Self {
        Self { calls, ..self }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn reply_bytes(&self) -> usize {
        self.replies.iter().map(|(_, frame)| frame.len()).sum()
    }

    pub(crate) fn confirm(
        self,
        accepted: &AcceptedCut,
    ) -> Result<impl Iterator<Item = Effect> + use<>, Halt> {
        let Self { epoch, digest, replies, checkpoint, calls } = self;
        let cut = accepted.cut();
        assert_eq!(cut.epoch, epoch);
        if cut.digest != digest {
            return Err(Halt::Diverged { epoch, last: epoch, logged: cut.digest, found: digest });
        }
        let replies = (!replies.is_empty()).then_some(Effect::Reply(Replies(replies, epoch)));
        let snapshot = checkpoint.map(|taken| Effect::Save(Snapshot { epoch, taken }));
        // A gateway needs the spans of a call before its reply.
        let calls = (!calls.is_empty()).then_some(Effect::Observe(Observation::Calls(calls)));
        Ok(calls.into_iter().chain(replies).chain(snapshot))
    }
}

impl Replies {
    pub fn epoch(&self) -> Epoch {
        self.1
    }

    pub fn frames(&self) -> impl Iterator<Item = &Bytes> {
        self.0.iter().map(|(_, frame)| frame)
    }
}

impl IntoIterator for Replies {
    type Item = (GatewayId, Bytes);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl Snapshot {
    /// One to which the partitions have yet to be added.
    pub(crate) fn empty(accepted: &AcceptedCut, leeway: Duration, purge_through: Epoch) -> Self {
        let taken = Taken { changes: Vec::new(), leeway, purge_through, live_bytes: 0 };
        Self { epoch: accepted.cut().epoch, taken }
    }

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
