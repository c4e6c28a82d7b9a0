//! The fence. An epoch's replies and snapshot can be had only in exchange for its counted cut.

use bytes::Bytes;
use epochwright_engine::{Changes, Epoch, GatewayId, PartitionId};

use super::history::Counted;
use super::{Effect, Halt};

/// What an epoch produced. Until its cut counts, the epoch may yet turn out never to have happened.
pub(super) struct Unconfirmed {
    epoch: Epoch,
    digest: u64,
    replies: Vec<(GatewayId, Bytes)>,
    changes: Option<Vec<(PartitionId, Changes)>>,
}

/// The replies of a confirmed epoch.
pub struct Replies(Vec<(GatewayId, Bytes)>);

/// This worker's part of a checkpoint at a confirmed epoch.
pub struct Snapshot {
    epoch: Epoch,
    changes: Vec<(PartitionId, Changes)>,
}

impl Unconfirmed {
    pub(super) fn new(
        epoch: Epoch,
        digest: u64,
        replies: Vec<(GatewayId, Bytes)>,
        changes: Option<Vec<(PartitionId, Changes)>>,
    ) -> Self {
        Self { epoch, digest, replies, changes }
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(super) fn confirm(
        self,
        counted: &Counted,
    ) -> Result<impl Iterator<Item = Effect> + use<>, Halt> {
        let Self { epoch, digest, replies, changes } = self;
        let cut = counted.cut();
        assert_eq!(cut.epoch, epoch);
        if cut.digest != digest {
            return Err(Halt::Diverged { epoch, logged: cut.digest, found: digest });
        }
        let replies = (!replies.is_empty()).then_some(Effect::Reply(Replies(replies)));
        let snapshot = changes.map(|changes| Effect::Save(Snapshot { epoch, changes }));
        Ok(replies.into_iter().chain(snapshot))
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
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn into_changes(self) -> Vec<(PartitionId, Changes)> {
        self.changes
    }
}
