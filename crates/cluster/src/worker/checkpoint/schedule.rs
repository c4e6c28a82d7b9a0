//! When checkpoints are taken, and their stages on each worker. One is in flight at a time:
//!
//! 1. Worker 0 requests it in an epoch's status, and every worker takes it when that epoch ends.
//! 2. Each worker stores its snapshot once the epoch is confirmed, and reports that in every later
//!    status.
//! 3. The cut of the first epoch in which all workers have reported announces the checkpoint.

use std::time::Duration;

use epochwright_engine::Epoch;

use crate::CheckpointPart;
use crate::tuning::TUNING;
use crate::worker::Settings;
use crate::worker::epoch::status::EpochStatus;

#[derive(Default)]
pub(crate) struct CheckpointSchedule {
    flight: Option<(Epoch, Part)>,
    /// About how large this worker's part of it is.
    pub(crate) bytes_in_flight: u64,
    /// When this view's last checkpoint was taken. The first is due at once, so that a second
    /// failure need not replay the same epochs.
    last_taken: Option<Duration>,
    taken_before: Option<Duration>,
    changed: bool,
    epochs_since: u32,
    /// The time taken by the epochs in the checkpoint in flight, and by those after it.
    time_in_flight: Duration,
    time_since: Duration,
    /// The time taken by the epochs that ran while the last announced checkpoint was in flight.
    backlog: Duration,
    /// A planned view change, or a drain, is waiting for a recent checkpoint.
    pub(crate) is_wanted_for_change: bool,
    /// Input is waiting for a checkpoint to free some worker's unsaved state.
    pub(crate) is_wanted_for_memory: bool,
    /// A command's [`Lease`](crate::Lease) asks for checkpoints.
    pub(crate) is_wanted_by_lease: bool,
}

/// This worker's part of the checkpoint in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Saving,
    /// It is stored, but worker 0's part is not to be seen.
    Alone,
    /// The same, although worker 0 has reported its part.
    Apart,
    Saved,
    Reported,
}

impl CheckpointSchedule {
    /// When to take the next, unless one is in flight.
    pub(crate) fn due(&self, settings: &Settings) -> Option<Duration> {
        // Reads change nothing, but a recovery would still have to go through their epochs.
        let is_active = self.changed
            || self.is_wanted_by_lease
            || self.epochs_since > TUNING.worker.max_idle_epochs;
        let gap = if is_active { settings.checkpoint_gap } else { settings.idle_checkpoint_gap };
        let gap = if self.is_wanted_for_change || self.is_wanted_for_memory {
            gap.min(settings.handover_gap)
        } else if self.is_wanted_by_lease {
            gap.min(TUNING.worker.max_lease_gap)
        } else {
            gap
        };
        self.flight.is_none().then(|| self.last_taken.map_or(Duration::ZERO, |last| last + gap))
    }

    /// Whether everything that has run is in an announced checkpoint.
    pub(crate) fn is_settled(&self) -> bool {
        self.last_taken.is_some() && !self.changed && self.flight.is_none()
    }

    pub(crate) fn has_taken_any(&self) -> bool {
        self.last_taken.is_some()
    }

    pub(crate) fn note_changes(&mut self) {
        self.changed = true;
    }

    pub(crate) fn note_time(&mut self, took: Duration) {
        self.time_since += took;
        self.epochs_since += 1;
    }

    /// About how long a replay from the last announced checkpoint would take.
    pub(crate) fn unsaved_time(&self) -> Duration {
        self.time_in_flight + self.time_since
    }

    /// Whether the unsaved epochs have taken longer than their limit. After an outage of the store, the
    /// checkpoint in flight can hold that much by itself. But the one before it has just got through, so
    /// input goes on for a while instead of waiting for it.
    pub(crate) fn has_run_too_long(&self, settings: &Settings) -> bool {
        let allowance = settings.unsaved_time / TUNING.worker.catch_up_divisor;
        let follows_outage = self.backlog > allowance.max(settings.checkpoint_gap);
        self.unsaved_time() > settings.unsaved_time
            && !(follows_outage && self.time_since <= allowance)
    }

    pub(crate) fn taken(&mut self, epoch: Epoch, now: Duration) {
        assert!(self.flight.is_none(), "two checkpoints in flight");
        (self.flight, self.changed) = (Some((epoch, Part::Saving)), false);
        self.epochs_since = 0;
        self.time_in_flight = std::mem::take(&mut self.time_since);
        self.taken_before = self.last_taken.replace(now);
    }

    /// The time since the second newest checkpoint was taken.
    pub(crate) fn span(&self, now: Duration) -> Duration {
        self.taken_before.map_or(Duration::MAX, |taken| now - taken)
    }

    pub(crate) fn saved(&mut self, epoch: Epoch) {
        if let Some((taken, part @ (Part::Saving | Part::Alone | Part::Apart))) = &mut self.flight
            && *taken == epoch
        {
            *part = Part::Saved;
        }
    }

    pub(crate) fn part(&self) -> Option<CheckpointPart> {
        let (epoch, part) = self.flight?;
        Some(CheckpointPart { epoch, bytes: self.bytes_in_flight, is_saved: part != Part::Saving })
    }

    pub(crate) fn first_snapshot_unseen(&mut self) {
        if let Some((_, part @ Part::Saving)) = &mut self.flight {
            *part = Part::Alone;
        }
    }

    /// Whether this worker's store lacks what worker 0 has stored.
    pub(crate) fn is_apart(&self) -> bool {
        matches!(self.flight, Some((_, Part::Apart)))
    }

    pub(crate) fn has_unreported_save(&self) -> bool {
        matches!(self.flight, Some((_, Part::Saved)))
    }

    /// Whether this worker's snapshot is stored, for the epoch status.
    pub(crate) fn report_saved(&mut self) -> bool {
        let Some((_, part @ (Part::Saved | Part::Reported))) = &mut self.flight else {
            return false;
        };
        *part = Part::Reported;
        true
    }

    /// The checkpoint that an epoch with this status announces.
    pub(crate) fn completed(&mut self, status: &EpochStatus, workers: u16) -> Option<Epoch> {
        // No other worker reports its first part before it has seen that of worker 0.
        if let Some((_, part @ Part::Alone)) = self.flight.as_mut().filter(|_| status.saved > 0) {
            *part = Part::Apart;
            tracing::error!(
                "this worker cannot see the snapshot that the view's first worker has stored, so \
                 the cluster takes no calls. Give every worker the same store"
            );
        }
        let (epoch, _) = self.flight.take_if(|_| status.saved == workers)?;
        (self.time_in_flight, self.backlog) = (Duration::ZERO, self.time_since);
        Some(epoch)
    }
}
