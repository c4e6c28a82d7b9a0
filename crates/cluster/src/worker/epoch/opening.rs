//! Whether an epoch has an opening, which is its first step across machines.
//!
//! Gateways put each call in a shard that is read on its root's machine. While they succeed, an epoch needs no step
//! to route its calls. All workers decide that alike, from the last step of the epoch before. Whatever is unusual asks
//! for an opening there, and a view's first epoch has one.
//!
//! Something may turn unusual after that step. The worker then gives the epoch no input, and asks in that epoch.

use epochwright_engine::EpochReport;

use super::membership::Membership;
use super::status::EpochStatus;
use crate::worker::Context;

#[derive(Default)]
pub(super) struct Opening {
    /// Of the running epoch, or between epochs of the next.
    is_skipped: bool,
    /// Calls for other machines were waiting when the running epoch began, so more will probably come.
    had_far_calls: bool,
}

impl Opening {
    pub(super) fn is_skipped(&self) -> bool {
        self.is_skipped
    }

    /// Returns whether the epoch that begins may take this worker's input.
    pub(super) fn begin(
        &mut self,
        cx: &Context,
        membership: &mut Membership,
        is_hindered: bool,
    ) -> bool {
        self.had_far_calls = membership.has_far_calls(cx);
        !(self.is_skipped && (is_hindered || self.is_wanted(cx, membership)))
    }

    /// Whether this worker's input or its clock needs one.
    pub(super) fn is_wanted(&self, cx: &Context, membership: &mut Membership) -> bool {
        self.had_far_calls || membership.is_vote_old(cx.now) || membership.has_far_calls(cx)
    }

    /// An epoch without an opening has the time of the vote before, so it follows at once, with or without input.
    /// After a lone call it would most likely be empty.
    pub(super) fn epoch_finished(
        &mut self,
        cx: &Context,
        report: &EpochReport,
        status: &EpochStatus,
    ) {
        let may_await_cuts = status.unconfirmed as usize + 1 >= cx.settings.unconfirmed_epochs;
        let is_needed = report.wants_opening || status.limits_writes() || may_await_cuts;
        self.is_skipped = !is_needed && report.finished > 1;
    }
}
