//! When an epoch starts, and what goes into it.
//!
//! There is no leader. Any worker with a reason starts the next epoch, and the others join when
//! they see its first frame. The reasons are input, reads, deferred transactions, finished cold
//! reply lookups, progress of a checkpoint or events, and a drain that has not finished. Under steady input
//! every worker starts by itself, since the first frame would take up to two hops to reach it.

use std::time::Duration;

use epochwright_engine::EpochInput;

use super::{Parts, Running};
use crate::worker::epoch::admission::{Admission, LogSpace};
use crate::worker::epoch::fetches::Fetches;
use crate::worker::epoch::status::EpochStatus;
use crate::worker::{Context, Wake};

/// Unless an epoch is hurried, the gap between epochs grows with the log's latency, up to this many times
/// [`Settings::epoch_gap`](crate::worker::Settings::epoch_gap).
const MAX_GAP_FACTOR: u32 = 4;
/// How long a worker waits for an epoch in which to report its stored snapshot, before it
/// starts one.
const NEWS_DELAY: Duration = Duration::from_millis(20);
/// The longest that a view's first epoch waits for its readers. They need one round trip, so it waits only twice as
/// long as the recovery took, which has a step. A call that missed it would wait for a whole epoch.
pub(super) const MAX_BACKLOG_WAIT: Duration = Duration::from_millis(20);

impl Running {
    pub(super) fn next_start(&self, cx: &Context, parts: &Parts) -> Wake {
        let settings = &cx.settings;
        if self.unconfirmed.len() >= settings.unconfirmed_epochs
            || self.unconfirmed_bytes > settings.unconfirmed_bytes
        {
            return None;
        }
        if cx.now.elapsed < self.backlog_due && self.membership.input_reader.expects_backlog() {
            return Some(self.backlog_due);
        }
        if parts.steps.mailbox.has_begun(self.membership.view.number, self.membership.epoch() + 1) {
            return Some(cx.now.elapsed);
        }
        // Cuts that come faster than the log takes them only wait for each other.
        let gap =
            (self.usual_wait / 2).clamp(settings.epoch_gap, settings.epoch_gap * MAX_GAP_FACTOR);
        let gap = if self.is_hurried { settings.epoch_gap } else { gap };
        // After a handover, calls have waited long enough.
        let is_due =
            self.membership.epoch() < self.first_epoch && cx.history.log().is_handed_over();
        let gap = if is_due { Duration::ZERO } else { gap };
        let soonest = self.last_start
            + gap.max(self.schedule.least_epoch_gap(cx.history.backlog(), settings));
        let first = self.cut_writer.is_some();
        if parts.carryover.log_space == LogSpace::Spent {
            let saved = self.schedule.has_unreported_save().then(|| self.last_start + NEWS_DELAY);
            // No checkpoint leads to a trim while an audit hangs.
            let due = self.schedule.due(settings).filter(|_| first && !parts.store.is_auditing());
            return saved.or(due).map(|at| at.max(soonest));
        }
        let running_for = cx.now.elapsed.saturating_sub(self.admission.began);
        let has_input = self.admission.takes_input(cx, self.is_draining(cx, parts))
            && self.screening.has_input(cx, &self.membership, running_for);
        // Empty epochs do not hurry the store, and a recovery may have to replay them on more workers.
        let is_screening = self.screening.needs_epoch(self.membership.epoch());
        if has_input
            || (first && cx.repeats_lost_epochs())
            || self.streaming
            || self.opening.is_skipped()
            || (is_screening && !self.awaits_store)
            || cx.engine.has_finished_lookups()
            || cx.engine.has_reads()
            || !(parts.steps.reads.is_empty() || self.is_draining(cx, parts))
            || self.admission.deferred > 0
            || self.admission.has_news(parts.carryover, || self.is_full(cx))
        {
            return Some(soonest);
        }
        let tasks = [
            (is_screening || self.schedule.has_unreported_save() || self.publisher.has_news())
                .then(|| self.last_start + NEWS_DELAY),
            (self.membership.input_reader.holds_an_end_back() && self.unconfirmed.is_empty())
                .then(|| self.last_start + NEWS_DELAY),
            cx.engine.has_parked_calls().then(|| self.last_start + NEWS_DELAY),
            self.schedule.due(settings).filter(|_| first),
            self.timers.due.filter(|_| {
                parts.has_log_space() && self.admission.takes_input(cx, self.is_draining(cx, parts))
            }),
            first.then(|| self.last_start + settings.idle_epoch_gap),
            (first && self.is_draining(cx, parts) && !self.quiesced)
                .then(|| self.last_start + NEWS_DELAY),
        ];
        tasks.into_iter().flatten().min().map(|at| at.max(soonest))
    }

    /// Whether this worker's input needs more care than an epoch without an opening gives it.
    pub(super) fn is_hindered(&self, cx: &Context, parts: &Parts) -> bool {
        let running_for = cx.now.elapsed.saturating_sub(self.admission.began);
        !parts.has_log_space() || self.screening.is_in_use(cx, running_for)
    }

    pub(super) fn begin_epoch(&mut self, cx: &mut Context, parts: &mut Parts) {
        let (now, epoch) = (cx.now.elapsed, self.membership.epoch() + 1);
        let first = self.cut_writer.is_some();
        let running_for = now.saturating_sub(self.admission.began);
        let usage = std::mem::take(&mut self.membership.input_reader.usage);
        let is_full = self.is_full(cx);
        let admission = self.admission.report(cx, parts.carryover, usage, is_full);
        let is_hindered = self.is_hindered(cx, parts);
        let takes_input = self.opening.begin(cx, &mut self.membership, is_hindered)
            && self.admission.takes_input(cx, self.is_draining(cx, parts));
        let starts_work = takes_input && parts.has_log_space();
        self.admission.is_stopped = !starts_work;
        let (shards, refusals) = if takes_input {
            if !starts_work {
                self.membership.input_reader.refuse_waiting();
            }
            self.screening
                .take(cx, &parts.carryover.size, &mut self.membership, running_for)
                .begin_reads(cx)
        } else {
            self.membership.input_reader.take_nothing();
            Default::default()
        };
        self.last_start = now;
        parts.steps.reads.epoch_begins(!self.opening.is_skipped());
        let (events, blocked_topics) = self.publisher.report(cx);
        let checkpoint = first && self.schedule.due(&cx.settings).is_some_and(|due| due <= now);
        let lost = (checkpoint && self.keeps_what_it_owns)
            .then(|| parts.store.take_unsaved(cx.history.home().number));
        if lost.as_ref().is_some_and(|it| !it.is_empty()) {
            self.last_repair = epoch;
        }
        let status = EpochStatus {
            shards: self.membership.input_reader.give(epoch, &shards),
            may_write: parts.has_log_space(),
            clocks: self.membership.read_clocks(&parts.steps.clock, cx.now),
            previous_time: self.cut_writer.as_ref().map(|cut_writer| cut_writer.previous_time(cx)),
            time: Default::default(),
            is_late: self.membership.is_late(cx.now),
            checkpoint,
            lost: lost.unwrap_or_default(),
            wants_checkpoint: parts.store.has_damage()
                || !self.saving_again.is_done()
                || self.schedule.would_free_memory(cx, parts.pressure),
            is_store_unsound: parts.store.has_failed(cx) || self.schedule.is_apart(),
            is_cut_off: parts.carryover.is_cut_off,
            oldest_load: parts.oldest_load.into_iter().chain(cx.keeper.oldest_load(now)).min(),
            hands_over: first && parts.planned_view.as_ref().is_some_and(|it| it.wants_drain(now)),
            busy_permille: parts.carryover.meter.read(cx),
            unconfirmed: self.unconfirmed.len() as u64,
            draining: self.is_draining(cx, parts).into(),
            saved: self.schedule.report_saved().into(),
            has_reply_lookups: cx.engine.has_reply_lookups(),
            events,
            event_counts: std::mem::take(&mut self.publisher.counts),
            blocked_topics,
            call_time: self.call_time,
            output_bytes: self.recorder.last_bytes,
            ..admission
        };
        let stamp = self.cut_writer.as_ref().map(|cut_writer| cut_writer.stamp(cx, epoch));
        let decisions = cx.history.log().decisions().in_force(epoch);
        let mut cool_down = cx.history.log().decisions().cool_down(epoch, running_for);
        cool_down.postpones_retries |= now < self.admission.began;
        cool_down.sheds_writers = !parts.has_log_space() || cx.repeats_lost_epochs();
        cool_down.timers = self.screening.timer_screen(cx, running_for, takes_input);
        let [timer_budget, late_timer_budget] = self.timers.for_engine();
        let starts_timers = starts_work && !self.screening.has_timers();
        let epoch_input = EpochInput {
            epoch,
            skips_opening: self.opening.is_skipped(),
            stamp,
            shards,
            refusals,
            timer_budget: if starts_timers { timer_budget } else { Duration::ZERO },
            late_timer_budget,
            decisions,
            cool_down,
            wait: parts.carryover.size.wait(),
            continues_burst: parts.carryover.size.is_spreading_burst(),
            is_full: self.admission.anyone_full,
            huge_write_bytes: Some(Admission::huge_write_bytes(cx)),
            log_room: parts.carryover.log_room,
            parks_at: Some(now),
            drops_values_soon: Fetches::are_dropped_soon(cx, parts.pressure),
            crowded: parts.crowded,
            is_early: !parts.steps.fetches.count_wait(now),
            ..EpochInput::default()
        };
        self.membership.begin(cx, parts.steps, epoch_input, status);
    }
}
