//! Whether a view's next epoch takes new work. Every reason to stop input is here.
//!
//! Each worker [reports](Admission::report) as an epoch begins, and [hears](Admission::hear) the sum of all
//! reports when it has finished. The same reports feed [`overload`](crate::overload),
//! which decides how many calls an epoch takes, and which.

use std::time::Duration;

use epochwright_engine::{EpochReport, limits};

use super::carryover::Carryover;
use super::status::EpochStatus;
use crate::overload::{EpochSizer, Usage};
use crate::worker::Context;

/// No input is taken while more transactions than this are deferred, since each adds to every
/// cut.
const MAX_DEFERRED: u64 = 500_000;
/// Input waits at most this long for compactions that are behind, since their store may be slow or
/// hang. The store then grows instead, and input waits again only for one that falls behind anew.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(10);

/// What is left on the log's disks. Only a checkpoint frees them, so they must last until the store takes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogSpace {
    Enough,
    /// No call or timer runs. Deferred calls are sent back, and so are those in the log, which can be trimmed only once taken.
    Short,
    /// Nor does any epoch, unless it takes or announces a checkpoint.
    Spent,
}

#[derive(Default)]
pub(crate) struct Admission {
    /// When the cool-down begins. After a long replay the cool-down and all input are delayed,
    /// until the view has a checkpoint or has waited for one as long as the replay took.
    pub(super) began: Duration,
    /// The state comes from a replay that differed, and no checkpoint has it yet. Another replay may give
    /// another state, which this one's patches would not fit. So epochs take no input and record no outputs.
    pub(crate) differs_from_log: bool,
    /// The transactions that the last epoch left to the next, in the whole cluster.
    pub(super) deferred: u64,
    /// Some worker has too much unsaved state, or waits for compaction.
    pub(super) anyone_full: bool,
    pub(crate) is_compaction_behind: bool,
    /// What this worker said of its unsaved state and of compaction in the last epoch.
    said_full: bool,
    said_behind: bool,
    /// While input waits for any worker's compaction, when it stops waiting.
    compaction_deadline: Option<Duration>,
    /// The last epoch could take no input.
    pub(crate) is_stopped: bool,
}

impl Admission {
    pub(super) fn new(
        began: Duration,
        deferred: u64,
        carryover: &Carryover,
        is_compaction_behind: bool,
    ) -> Self {
        let anyone_full = carryover.is_store_short;
        Self { began, deferred, anyone_full, is_compaction_behind, ..Self::default() }
    }

    pub(super) fn takes_input(&self, cx: &Context, is_draining: bool) -> bool {
        !self.anyone_full
            && !self.differs_from_log
            && !cx.repeats_lost_epochs()
            && !is_draining
            && (cx.history.checkpoint().is_some() || !cx.settings.awaits_first_checkpoint)
            && self.deferred <= MAX_DEFERRED
            && cx.now.elapsed >= self.began
    }

    /// A transaction that writes more is not bounded well enough by stopping the input. One that only stores
    /// its arguments always is.
    pub(super) fn huge_write_bytes(cx: &Context) -> usize {
        (cx.settings.unsaved_bytes / 4).max(2 * limits::VALUE_BYTES + (1 << 20))
    }

    /// Whether this worker has stopped input for a reason that is gone. Only an epoch can say so.
    pub(super) fn has_news(&self, carryover: &Carryover, is_full: impl FnOnce() -> bool) -> bool {
        (self.said_full && !is_full()) || (self.said_behind && !self.awaits_compaction(carryover))
    }

    fn awaits_compaction(&self, carryover: &Carryover) -> bool {
        self.is_compaction_behind || carryover.is_store_short
    }

    /// Takes this worker's `usage` in the last epoch, and whether it has too much unsaved state.
    pub(super) fn report(
        &mut self,
        cx: &Context,
        carryover: &mut Carryover,
        mut usage: Usage,
        full: bool,
    ) -> EpochStatus {
        carryover.size.report(&mut usage, std::mem::take(&mut carryover.meter.epoch_work));
        self.is_compaction_behind &= self.compaction_deadline.is_none_or(|it| cx.now.elapsed < it);
        (self.said_full, self.said_behind) = (full, self.awaits_compaction(carryover));
        let usage = Some(Box::new(usage));
        EpochStatus { full, awaits_compaction: self.said_behind, usage, ..EpochStatus::default() }
    }

    /// Adds an epoch that `took` so long to this worker's `usage`.
    pub(super) fn epoch_finished(
        &mut self,
        cx: &Context,
        size: &mut EpochSizer,
        usage: &mut Usage,
        report: &EpochReport,
        status: &EpochStatus,
        took: Duration,
    ) {
        let (now, functions) = (cx.now.elapsed, cx.engine.application().functions());
        usage.add_epoch(took, [self.deferred, report.deferred], &report.stats.costs, functions);
        usage.started += report.stats.timers.started;
        usage.background += report.stats.timers.started;
        size.epoch_finished(status.usage(), took, report.deferred, now);
        self.deferred = report.deferred;
    }

    /// Takes the sum of all reports. `has_saved` says that their epoch completed a checkpoint.
    pub(super) fn hear(&mut self, status: &EpochStatus, has_saved: bool, now: Duration) {
        // The workers reported before this epoch's checkpoint was complete. Waiting for a newer
        // report could take many checkpoints, since deferred calls keep adding to what is unsaved.
        self.anyone_full = (status.full && !has_saved) || status.awaits_compaction;
        let deadline = self.compaction_deadline.unwrap_or(now + COMPACTION_TIMEOUT);
        self.compaction_deadline = status.awaits_compaction.then_some(deadline);
    }

    /// A complete checkpoint ends the waits that follow a replay.
    pub(super) fn checkpoint_completed(&mut self, now: Duration) {
        (self.began, self.differs_from_log) = (self.began.min(now), false);
    }
}
