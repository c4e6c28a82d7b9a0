//! When checkpoints are taken, and their stages on each worker. One is in flight at a time:
//!
//! 1. Worker 0 requests it in an epoch's status, and every worker takes it when that epoch ends.
//! 2. Each worker stores its snapshot once the epoch is confirmed, and reports that in every later
//!    status.
//! 3. The cut of the first epoch in which all workers have reported announces the checkpoint.
//!
//! A checkpoint makes nothing durable that the log has not. It only shortens a recovery, and frees memory
//! and the log. So one is due when the work since the last has used a fixed share of its limits, or when
//! something waits for it. Otherwise the gap grows with the home view's age, since a view that has just begun
//! is the likeliest to end.

use std::time::Duration;

use epochwright_engine::Epoch;

use super::cuts::Backlog;
use super::history::History;
use crate::CheckpointPart;
use crate::worker::epoch::status::EpochStatus;
use crate::worker::{Context, Pressure, Settings};

/// After an outage of the store, the epochs after the checkpoint that holds it may take this fraction of
/// [`Settings::unsaved_time`](crate::worker::Settings::unsaved_time), however much that checkpoint holds.
/// It is about twice as long as the largest such checkpoint takes to encode and store.
const CATCH_UP_DIVISOR: u32 = 4;
/// A checkpoint is due once this fraction of [`Settings::unsaved_time`](crate::worker::Settings::unsaved_time)
/// or of any worker's [`unsaved_bytes`](crate::worker::Settings::unsaved_bytes) is used. The rest is for an
/// outage of the store. `journal/checkpoints-by-work.md` has the measurements.
const CHECKPOINT_DIVISOR: u32 = 8;
/// A checkpoint is also due after this many epochs, since every worker holds their cuts. A cluster at rest waits for that.
const CHECKPOINT_EPOCHS: u32 = 500;
/// Checkpoints rest after this long without work. By then they have let the trims pass the last change.
const REST: Duration = Duration::from_secs(120);
/// At rest, the gap is at most this many times that of an idle cluster.
const REST_FACTOR: u32 = 10;
/// Changes wait for a checkpoint at most this fraction of the view's age.
const VIEW_AGE_DIVISOR: u32 = 2;
/// The longest time between checkpoints while a command waits for them, whatever gap the
/// operator has set. It is the usual shortest gap.
const MAX_LEASE_GAP: Duration = Duration::from_millis(500);
/// The time between checkpoints just before an upgrade.
const HANDOVER_GAP: Duration = Duration::from_millis(25);
/// More workers than this do not make a recovery quicker, since the log limits it.
const REDOING_WORKERS: u16 = 5;
/// With this many epochs after the newest checkpoint, they are as rare as in an idle cluster. A recovery
/// must read all their cuts within its 30 s.
const MANY_EPOCHS: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct CheckpointSchedule {
    flight: Option<(Epoch, Part)>,
    /// About how large this worker's part of it is.
    pub(crate) bytes_in_flight: u64,
    /// When this view's last checkpoint was taken. The first is due at once, so that a second
    /// failure need not replay the same epochs.
    last_taken: Option<Duration>,
    first_taken: Option<Duration>,
    last_epoch: Epoch,
    taken_before: Option<Duration>,
    changed: bool,
    /// Some worker has asked for the next checkpoint, for the sake of its store or its memory.
    is_asked_for: bool,
    epochs_since: u32,
    /// The time taken by the epochs in the checkpoint in flight, and by those after it.
    time_in_flight: Duration,
    time_since: Duration,
    /// The time taken by the epochs that ran while the last announced checkpoint was in flight.
    backlog: Duration,
    /// For how long the cluster has had no input, write or view.
    pub(crate) idle_time: Duration,
    /// An upgrade, or a drain, is waiting for a recent checkpoint.
    pub(crate) is_wanted_for_change: bool,
    /// Input is waiting for a checkpoint to free some worker's unsaved state.
    pub(crate) is_wanted_for_memory: bool,
    /// The log is nearly full, and its next trim waits only for one more checkpoint.
    pub(crate) is_wanted_for_trim: bool,
    /// A command's [`Lease`](crate::Lease) asks for checkpoints.
    pub(crate) is_wanted_by_lease: bool,
    /// A planned view needs new standbys. They have the writes only from their subscriptions on, so they
    /// may need a later checkpoint.
    pub(crate) is_wanted_by_standbys: bool,
}

/// This worker's part of the checkpoint in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Saving,
    /// It is stored, but worker 0's part is not to be seen.
    Alone,
    /// Worker 0 has reported its part since. It was only slow, if the next look finds that.
    Expected,
    /// One more look has failed, but that may have begun before the report.
    Missed,
    /// A look that began after the report has failed too.
    Apart,
    Saved,
    Reported,
}

impl CheckpointSchedule {
    /// Goes on after a handover. `first` and `last` are when the home view's checkpoints were taken.
    pub(crate) fn resume(
        flight: Option<CheckpointPart>,
        [first, last]: [Duration; 2],
        history: &History,
        now: Duration,
    ) -> Self {
        let last_epoch = flight.map_or(history.base(), |it| it.epoch);
        Self {
            flight: flight.map(|it| (it.epoch, Part::Saving)),
            first_taken: Some(first),
            last_taken: Some(last),
            last_epoch,
            changed: true,
            epochs_since: (history.last_epoch() - last_epoch).min(CHECKPOINT_EPOCHS.into()) as u32,
            time_since: now - last,
            ..Self::default()
        }
    }

    /// When to take the next, unless one is in flight.
    pub(crate) fn due(&self, settings: &Settings) -> Option<Duration> {
        // Reads change nothing, but a recovery would still have to go through their epochs.
        let has_much_work = self.epochs_since > CHECKPOINT_EPOCHS
            || (self.changed && self.time_since > settings.unsaved_time / CHECKPOINT_DIVISOR);
        let gap = if has_much_work || self.is_asked_for || self.is_wanted_by_lease {
            settings.checkpoint_gap
        } else if self.changed {
            let age = self.last_taken.unwrap_or_default() - self.first_taken.unwrap_or_default();
            (age / VIEW_AGE_DIVISOR).min(settings.max_checkpoint_gap).max(settings.checkpoint_gap)
        } else if self.idle_time >= REST {
            REST_FACTOR * settings.idle_checkpoint_gap
        } else {
            settings.idle_checkpoint_gap
        };
        let gap = if self.is_wanted_for_change || self.is_wanted_for_memory {
            gap.min(HANDOVER_GAP)
        } else if self.is_wanted_by_lease
            || self.is_wanted_for_trim
            || (self.is_wanted_by_standbys && self.changed)
        {
            gap.min(MAX_LEASE_GAP)
        } else {
            gap
        };
        self.flight.is_none().then(|| self.last_taken.map_or(Duration::ZERO, |last| last + gap))
    }

    /// Whether everything that has run is in an announced checkpoint.
    pub(crate) fn is_settled(&self) -> bool {
        self.last_taken.is_some() && !self.changed && self.flight.is_none()
    }

    pub(crate) fn note_changes(&mut self) {
        self.changed = true;
    }

    /// Makes the next checkpoint due after the shortest gap.
    pub(crate) fn ask(&mut self) {
        (self.changed, self.is_asked_for) = (true, true);
    }

    /// Whether this worker should ask for a checkpoint to free memory. It cannot tell until the last
    /// one has freed its own.
    pub(crate) fn would_free_memory(&self, cx: &Context, pressure: Pressure) -> bool {
        let share = cx.settings.unsaved_bytes / CHECKPOINT_DIVISOR as usize;
        let allowed = if pressure == Pressure::Low { share } else { 0 };
        cx.history.base() >= self.last_epoch && cx.engine.unsaved_bytes() > allowed
    }

    pub(crate) fn note_time(&mut self, took: Duration) {
        self.time_since += took;
        self.epochs_since += 1;
    }

    /// About how long a replay from the last announced checkpoint would take.
    pub(crate) fn unsaved_time(&self) -> Duration {
        self.time_in_flight + self.time_since
    }

    /// Whether input must wait for a checkpoint, for the sake of this worker's memory, the store's room or a recovery's time.
    pub(crate) fn is_full(&self, cx: &Context, workers: u16) -> bool {
        let (backlog, settings) = (cx.history.backlog(), &cx.settings);
        let share = backlog.output_bytes / u64::from(workers.min(REDOING_WORKERS));
        let is_redone_in_time =
            cx.history.can_be_followed() && share < settings.unsaved_output_bytes;
        let room = settings.store_room(workers).unwrap_or(usize::MAX);
        cx.engine.unsaved_bytes() > settings.unsaved_bytes.min(room)
            || backlog.cut_bytes > settings.unsaved_cut_bytes
            || (!is_redone_in_time && self.has_run_too_long(settings))
    }

    /// Whether the unsaved epochs have taken longer than their limit. After an outage of the store, the
    /// checkpoint in flight can hold that much by itself. But the one before it has just got through, so
    /// input goes on for a while instead of waiting for it.
    fn has_run_too_long(&self, settings: &Settings) -> bool {
        let allowance = settings.unsaved_time / CATCH_UP_DIVISOR;
        let follows_outage = self.backlog > allowance.max(settings.checkpoint_gap);
        self.unsaved_time() > settings.unsaved_time
            && !(follows_outage && self.time_since <= allowance)
    }

    /// The least time between epochs. It matters only while a checkpoint is far overdue.
    ///
    /// A recovery reads every cut after the newest checkpoint, and workers hold most of them. With a longer
    /// gap, the same calls and reads make fewer. It is under 2 ms until a quarter of their room is used.
    pub(crate) fn least_epoch_gap(&self, backlog: Backlog, settings: &Settings) -> Duration {
        if self.flight.is_none() {
            return Duration::ZERO;
        }
        let percent = (100 * backlog.epochs / MANY_EPOCHS)
            .max(100 * backlog.cut_bytes / settings.unsaved_cut_bytes);
        settings.idle_epoch_gap * (percent.min(100) as u32).pow(4) / 100_u32.pow(4)
    }

    pub(crate) fn taken(&mut self, epoch: Epoch, now: Duration) {
        assert!(self.flight.is_none(), "two checkpoints in flight");
        (self.flight, self.changed) = (Some((epoch, Part::Saving)), false);
        (self.last_epoch, self.epochs_since, self.is_asked_for) = (epoch, 0, false);
        self.first_taken.get_or_insert(now);
        self.time_in_flight = std::mem::take(&mut self.time_since);
        self.taken_before = self.last_taken.replace(now);
    }

    /// The time since the second newest checkpoint was taken.
    pub(crate) fn span(&self, now: Duration) -> Duration {
        self.taken_before.map_or(Duration::MAX, |taken| now - taken)
    }

    pub(crate) fn saved(&mut self, epoch: Epoch) {
        if let Some((taken, part)) = &mut self.flight
            && *taken == epoch
            && *part != Part::Reported
        {
            *part = Part::Saved;
        }
    }

    pub(crate) fn part(&self) -> Option<CheckpointPart> {
        let (epoch, part) = self.flight?;
        Some(CheckpointPart { epoch, bytes: self.bytes_in_flight, is_saved: part != Part::Saving })
    }

    pub(crate) fn first_snapshot_unseen(&mut self) {
        let Some((_, part)) = &mut self.flight else { return };
        *part = match *part {
            Part::Saving => Part::Alone,
            Part::Expected => Part::Missed,
            Part::Missed => {
                tracing::error!(
                    "this worker cannot see the snapshot that the view's first worker has stored, \
                     so the cluster takes no calls. Give every worker the same store"
                );
                Part::Apart
            }
            unchanged => unchanged,
        };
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
            *part = Part::Expected;
        }
        let (epoch, _) = self.flight.take_if(|_| status.saved == workers)?;
        (self.time_in_flight, self.backlog) = (Duration::ZERO, self.time_since);
        Some(epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gaps between checkpoints in ten minutes of epochs, in ms. `each` acts in every epoch.
    fn gaps(settings: &Settings, period: u64, each: impl Fn(&mut CheckpointSchedule)) -> Vec<u64> {
        let (mut schedule, mut times) = (CheckpointSchedule::default(), Vec::new());
        for epoch in 1..600_000 / period {
            let now = Duration::from_millis(epoch * period);
            schedule.completed(&EpochStatus { saved: 1, ..Default::default() }, 1);
            schedule.note_time(Duration::from_millis(10));
            each(&mut schedule);
            if schedule.due(settings).is_some_and(|due| due <= now) {
                schedule.taken(epoch, now);
                times.push(epoch * period);
            }
        }
        times.windows(2).map(|pair| pair[1] - pair[0]).collect()
    }

    #[test]
    fn a_first_worker_that_is_only_slow_is_not_taken_for_another_store() {
        for (looks_after_report, is_apart) in [(0, false), (1, false), (2, true)] {
            let mut schedule = CheckpointSchedule::default();
            schedule.taken(1, Duration::ZERO);
            (0..5).for_each(|_| schedule.first_snapshot_unseen());
            schedule.completed(&EpochStatus { saved: 1, ..Default::default() }, 2);
            (0..looks_after_report).for_each(|_| schedule.first_snapshot_unseen());
            assert_eq!(schedule.is_apart(), is_apart);
            schedule.saved(1);
            assert!(schedule.report_saved());
        }
    }

    #[test]
    fn the_gap_follows_the_work_once_a_view_has_lasted() {
        for (period, last) in [(10, 3010), (50, 15_050), (125, 30_000)] {
            let gaps = gaps(&Settings::default(), period, CheckpointSchedule::note_changes);
            assert!(gaps.is_sorted(), "{gaps:?}");
            assert_eq!((gaps[0], gaps[gaps.len() - 1]), (500, last));
        }
    }

    #[test]
    fn whatever_waits_for_a_checkpoint_gets_one_soon() {
        let reasons: [fn(&mut CheckpointSchedule); 4] = [
            CheckpointSchedule::ask,
            |it| it.is_wanted_by_lease = true,
            |it| it.is_wanted_for_change = true,
            |it| it.is_wanted_for_memory = true,
        ];
        for reason in reasons {
            assert!(gaps(&Settings::default(), 125, reason).into_iter().max().unwrap() <= 500);
        }
    }

    #[test]
    fn epochs_become_rare_only_while_a_checkpoint_is_far_overdue() {
        let mut schedule = CheckpointSchedule::default();
        schedule.taken(1, Duration::ZERO);
        let gap = |epochs, mib: u64| {
            let backlog = Backlog { epochs, cut_bytes: mib << 20, output_bytes: 0 };
            schedule.least_epoch_gap(backlog, &Settings::default()).as_millis()
        };
        assert_eq!([250_000, 500_000, 9_000_000].map(|epochs| gap(epochs, 0)), [1, 25, 400]);
        assert_eq!([64, 128, 256].map(|mib| gap(0, mib)), [1, 25, 400]);
    }

    #[test]
    fn an_operators_gap_holds_at_any_load() {
        let gap = Duration::from_secs(5);
        let fixed =
            Settings { checkpoint_gap: gap, max_checkpoint_gap: gap, ..Settings::default() };
        for period in [10, 125] {
            assert_eq!(gaps(&fixed, period, CheckpointSchedule::note_changes), [5000; 119]);
        }
    }
}
