//! How a new control log continues from a backup.
//!
//! A restore appends one record: a cut that announces the restored checkpoint, with no input and no
//! predecessor. From there the cluster starts as it does after any crash, so a restore adds no second
//! recovery path. One record is also atomic: the log has either all of the restore or none of it.
//!
//! The checkpoint's view has no members. The original cluster may still be running, with the same
//! secret, and no node of the new one must ever dial its workers. The view keeps the old placement,
//! which only says how the manifests are divided.
//!
//! The original cluster went on after the backup, and gave out further positions. A consumer that has
//! seen those would mistake new events for repeats if they came again. So the restored epoch is the
//! Unix time in milliseconds. Epochs are at least two milliseconds apart, so no cluster's epoch catches up
//! with that clock, even if that cluster was itself restored.

use epochwright_engine::{Epoch, Placement, SchemaHistory, Secret, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Checkpoint, CheckpointMetadata, ControlLog, ControlRecord, Cut, View, ViewNumber};

/// All that a backup keeps of the control log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePoint {
    pub epoch: Epoch,
    /// The cluster's time at that epoch or a little later, in microseconds since 1970.
    pub time: u64,
    pub secret: Secret,
    pub placement: Placement,
    pub schema: SchemaHistory,
    view: ViewNumber,
}

impl RestorePoint {
    pub fn new(checkpoint: &Checkpoint, time: u64, schema: SchemaHistory) -> Self {
        let Checkpoint { epoch, view: View { number, placement, secret, .. } } = checkpoint.clone();
        Self { epoch, time, secret, placement, schema, view: number }
    }

    /// That of the newest checkpoint, if there is one.
    pub fn of(control: &ControlLog) -> Option<Self> {
        let time = control.last_cut()?.stamp.time;
        Some(Self::new(control.checkpoint()?, time, control.schema().clone()))
    }

    /// The point at which a cluster begins if it is restored now. Its view is newer than those of all
    /// the backup's objects, so clean-up treats them as any that an earlier view has left.
    #[must_use]
    pub fn restored_at(&self, unix_millis: u64) -> Self {
        Self { epoch: unix_millis.max(self.epoch + 1), view: self.view + 1, ..self.clone() }
    }

    pub fn checkpoint(&self) -> Checkpoint {
        let Self { epoch, secret, placement, view: number, .. } = self.clone();
        Checkpoint { epoch, view: View::without_standbys(number, Vec::new(), placement, secret) }
    }

    /// The first record of a new control log, whose input has this many shards.
    pub fn first_record(&self, shards: u16) -> ControlRecord {
        let schema = self.schema.clone().into();
        ControlRecord::Cut(Cut {
            view: self.view,
            epoch: self.epoch,
            ends: vec![0; shards.into()],
            stamp: Stamp { time: self.time, seed: 0 },
            // Any other version then checks that it can read the state, as in an upgrade.
            application: self.schema.last_version().unwrap_or_default(),
            checkpoint: Some(self.checkpoint()),
            metadata: CheckpointMetadata {
                schema,
                restored_epoch: self.epoch,
                restored_time: self.time,
                ..Default::default()
            },
            ..Cut::default()
        })
    }
}

impl Checkpoint {
    /// Whether a restore stored it.
    pub(crate) fn is_restored(&self) -> bool {
        self.view.members.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, next_view};

    fn first_view() -> View {
        next_view(None, vec![Member::default()], 4, Secret::PUBLIC)
    }

    fn point() -> RestorePoint {
        let checkpoint = Checkpoint { epoch: 7, view: first_view() };
        RestorePoint::new(&checkpoint, 0, SchemaHistory::default()).restored_at(1000)
    }

    /// The restore's cut then has the right view and predecessor for an ordinary cut.
    #[test]
    fn a_restore_cannot_take_over_a_log_that_has_a_view() {
        let mut log = ControlLog::default();
        assert!(log.accept(0, &ControlRecord::View(first_view())));
        assert!(log.accept(1, &ControlRecord::View(View { number: 2, ..first_view() })));
        assert!(!log.accept(2, &point().first_record(1)));
        assert_eq!((log.checkpoint(), log.restored_epoch()), (None, Some(0)));
    }

    #[test]
    fn the_backups_time_is_kept_whatever_the_restoring_clock_shows() {
        let (mut log, point) = (ControlLog::default(), RestorePoint { time: 9_000_000, ..point() });
        assert!(log.accept(0, &point.first_record(1)));
        assert_eq!(log.restored_time_millis(), Some(9000));
        assert_eq!(log.metadata(1005).restored_time, point.time);
    }

    #[test]
    fn later_checkpoints_remember_the_restore() {
        let mut log = ControlLog::default();
        assert_eq!(log.restored_epoch(), None);
        assert!(log.accept(0, &point().first_record(1)));
        assert_eq!((log.restored_epoch(), log.metadata(1005).restored_epoch), (Some(1000), 1000));
    }
}
