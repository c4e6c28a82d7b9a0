//! Fencing. An epoch's snapshot and log lines can be obtained only by presenting its accepted cut.
//! Its replies leave at once, but name the attempt, so that gateways [hold](crate::HeldReplies) them
//! for the same cut.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{CallReport, Changes, Epoch, GatewayId, PartitionId};

use crate::EpochAttempt;
use crate::worker::checkpoint::cuts::AcceptedCut;
use crate::worker::{Context, Effect, Halt, Observation};

/// The results of an epoch. Until its cut is accepted, the epoch may still be rolled back.
pub(crate) struct Unconfirmed {
    attempt: EpochAttempt,
    /// The gateways that hold its replies, and the size of those.
    gateways: BTreeSet<GatewayId>,
    reply_bytes: usize,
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

/// The replies of an epoch that may not be confirmed yet.
pub struct Replies {
    pub attempt: EpochAttempt,
    pub frames: Vec<(GatewayId, Bytes)>,
    /// The calls that gateways trace. Their spans must be sent before the replies.
    pub traced: Vec<CallReport>,
}

/// This worker's part of a checkpoint at a confirmed epoch.
pub struct Snapshot {
    epoch: Epoch,
    pub(crate) taken: Taken,
}

impl Unconfirmed {
    /// Sends the replies, and keeps the rest.
    pub(crate) fn send_replies(
        cx: &mut Context,
        attempt: EpochAttempt,
        frames: Vec<(GatewayId, Bytes)>,
        calls: Vec<CallReport>,
        checkpoint: Option<Taken>,
    ) -> Self {
        let gateways = frames.iter().map(|(gateway, _)| *gateway).collect();
        let reply_bytes = frames.iter().map(|(_, frame)| frame.len()).sum();
        if !frames.is_empty() {
            let traced = calls.iter().filter(|call| !call.tracers.is_empty()).cloned().collect();
            cx.effects.push_back(Effect::Reply(Replies { attempt, frames, traced }));
        }
        Self { attempt, gateways, reply_bytes, checkpoint, calls }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.attempt.epoch
    }

    pub(crate) fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    pub(crate) fn confirm(
        self,
        accepted: &AcceptedCut,
    ) -> Result<impl Iterator<Item = Effect> + use<>, Halt> {
        let Self { attempt, gateways, checkpoint, calls, .. } = self;
        let (EpochAttempt { epoch, digest, .. }, cut) = (attempt, accepted.cut());
        if cut.digest != digest {
            return Err(Halt::Diverged { epoch, last: epoch, logged: cut.digest, found: digest });
        }
        assert_eq!(
            EpochAttempt::of_cut(cut),
            attempt,
            "replies name another attempt than their cut"
        );
        let gateways = Vec::from_iter(gateways);
        let replies = (!gateways.is_empty()).then_some(Effect::Confirm { attempt, gateways });
        let snapshot = checkpoint.map(|taken| Effect::Save(Snapshot { epoch, taken }));
        let calls = (!calls.is_empty()).then_some(Effect::Observe(Observation::Calls(calls)));
        Ok(calls.into_iter().chain(replies).chain(snapshot))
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
