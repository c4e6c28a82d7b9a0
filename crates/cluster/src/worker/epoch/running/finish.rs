//! What a worker does with an epoch whose last step has ended.

use std::time::Duration;

use epochwright_engine::EpochReport;

use super::{Parts, Running};
use crate::worker::epoch::confirm::{Taken, Unconfirmed};
use crate::worker::epoch::status::EpochStatus;
use crate::worker::{Context, Effect, Observation};
use crate::{Checkpoint, EpochAttempt};

/// An epoch that defers more than one call for this many that finish is followed after the
/// shortest gap, since those calls are waiting.
const HURRY_DIVISOR: u64 = 200;
/// The most time that one epoch adds to the estimate of a replay, beyond the workers' busy time. A
/// longer epoch was waiting for something, and its replay would not.
const MAX_EPOCH_WAIT: Duration = Duration::from_secs(1);
/// How much of what the store has lost is saved again in one checkpoint. Epochs wait while it is copied.
const SAVE_AGAIN_BYTES: usize = 16 << 20;

impl Running {
    pub(super) fn finish_epoch(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        report: EpochReport,
        status: &EpochStatus,
    ) {
        let (now, epoch, view) = (cx.now.elapsed, self.membership.epoch(), &self.membership.view);
        assert!(
            status.saved.max(status.draining) <= view.placement.workers,
            "a member was counted twice"
        );
        let attempt = EpochAttempt::of_report(view.number, epoch, &report);
        let completed = self.schedule.completed(status, view.placement.workers);
        if completed.is_some() {
            self.admission.checkpoint_completed(now);
        }
        cx.engine.remove_published(epoch, &status.events.unpublished);
        if !status.shards.is_empty()
            || self.admission.deferred > 0
            || report.finished > 0
            || !status.events.ends.is_empty()
        {
            self.schedule.note_changes();
        }
        parts.steps.reads.epoch_finished();
        // Only a checkpoint frees what compaction has merged.
        if !status.lost.is_empty() || status.wants_checkpoint || status.awaits_compaction {
            self.schedule.ask();
        }
        self.is_handing_over = status.hands_over;
        parts.carryover.is_anyone_cut_off = status.is_cut_off;
        parts.store.stops_input = status.is_store_unsound;
        self.quiesced = status.draining == view.placement.workers && self.schedule.is_settled();
        // A view's first epoch may have deferred calls that it has not counted.
        let may_have_written = !status.shards.is_empty()
            || status.has_reply_lookups
            || self.admission.deferred + report.deferred + report.finished > 0
            || epoch == self.first_epoch;
        let records = !self.admission.differs_from_log && epoch >= cx.settings.first_recorded_epoch;
        if let Some(cut_writer) = &mut self.cut_writer {
            let checkpoint =
                completed.map(|epoch| Checkpoint { epoch, view: cx.history.home().clone() });
            let mut head = cut_writer.head(
                cx,
                epoch,
                status,
                &report,
                checkpoint,
                self.quiesced,
                may_have_written,
                self.admission.differs_from_log,
            );
            let span = completed.map(|_| self.schedule.span(now));
            // The owners may hold the only copy of a large value or a reply, and must save it first.
            if !parts.store.knows_of_loss(cx)
                && let Some(planned) = &mut parts.planned_view
            {
                head.handover = planned.due(cx, span, self.quiesced);
            }
            self.part_writer.as_mut().expect("worker 0 sends the first part").add_head(head);
        }
        // The empty epochs that complete a checkpoint must not add to the unsaved time that blocks
        // input.
        let has_worked = !self.admission.anyone_full || self.admission.deferred > 0;
        let since = now - std::mem::replace(&mut self.last_finish, now);
        let busy = since * status.busy_permille / 1000;
        let work = (now - self.last_start).min(MAX_EPOCH_WAIT + busy) * u32::from(has_worked);
        self.schedule.note_time(work);
        let writes = cx.engine.take_writes();
        let recorded_bytes = writes.bytes();
        assert!(
            may_have_written || recorded_bytes == 0,
            "an epoch without transactions has written"
        );
        self.recorder.record(cx, epoch, records.then_some(&writes), status);
        let checkpoint = status.checkpoint.then(|| {
            self.schedule.taken(epoch, now);
            let left = cx.settings.unsaved_time.saturating_sub(self.schedule.unsaved_time());
            let leeway = if status.full { Duration::ZERO } else { left };
            let purge_through = cx.history.leases.purge_through();
            let mut changes = cx.engine.checkpoint(epoch);
            if self.keeps_what_it_owns {
                self.saving_again.add(parts.store.take_damaged(cx.history.home().number));
                self.saving_again.add(status.lost.iter().copied());
            }
            if !self.saving_again.is_done() {
                self.last_repair = self.last_repair.max(epoch);
            }
            let piece_bytes = SAVE_AGAIN_BYTES.min(cx.settings.unsaved_bytes / 2);
            cx.engine.save_again(&mut self.saving_again, piece_bytes, &mut changes);
            self.schedule.bytes_in_flight = changes.iter().map(|(_, it)| it.bytes() as u64).sum();
            let live_bytes = cx.engine.partitions().map(|it| it.live_bytes() as u64).sum();
            Taken { changes, leeway, purge_through, live_bytes }
        });
        cx.engine.set_savepoint(epoch, cx.history.last_epoch());
        let (usage, took) = (&mut self.membership.input_reader.usage, now - self.last_start);
        self.admission.epoch_finished(cx, &mut parts.carryover.size, usage, &report, status, took);
        self.admission.hear(status, completed.is_some(), now);
        let work = status.usage().background_work(status.call_time);
        let delays_calls = parts.carryover.size.has_foreground(now);
        self.timers.note_work(delays_calls.then_some(work), &report.stats.timers, now);
        let timer_due = report.stats.timers.next_in.map(|delay| self.last_start + delay);
        self.timers.epoch_finished([self.last_start, now], timer_due, status.usage().queued > 0);
        self.timers.note_lateness(&report.stats.timers, status.call_time);
        self.call_time = report.stats.call_time;
        self.is_hurried = report.deferred * HURRY_DIVISOR > report.finished;
        self.screening.note_timers(&report.stats.timers.unscreened);
        self.screening.epoch_finished(
            cx,
            epoch,
            report.deferred > 0 || cx.engine.has_reads(),
            status,
        );
        self.streaming = status.shards.len() > 1 && now - self.last_start > cx.settings.epoch_gap;
        self.opening.epoch_finished(cx, &report, status);
        self.awaits_store = status.has_reply_lookups;
        self.schedule.is_wanted_for_memory = status.full;
        let reply_bytes: usize = report.replies.iter().map(|(_, frame)| frame.len()).sum();
        self.reply_route.send(cx, attempt, report.replies, &report.calls, &parts.steps.reads);
        let outcome = Unconfirmed::new(attempt, report.calls, checkpoint);
        let bytes = reply_bytes.max(recorded_bytes);
        self.unconfirmed_bytes += bytes;
        self.unconfirmed.push_back((outcome, now, bytes));
        self.publisher.add(report.events, now);
        let lookups = cx.engine.take_reply_lookups();
        if !lookups.is_empty() {
            cx.effects.push_back(Effect::LookUpReplies(lookups));
        }

        let unsaved_bytes = cx.engine.unsaved_bytes();
        let (outbox_bytes, blocked_topics) =
            (self.publisher.backlog_bytes(), status.blocked_topics.len());
        let seen = Observation::Epoch {
            epoch,
            stats: report.stats,
            took,
            recorded_bytes,
            unsaved_bytes,
            outbox_bytes,
            blocked_topics,
        };
        cx.effects.push_back(Effect::Observe(seen));
    }
}
