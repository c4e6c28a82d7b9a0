//! The parts of the engine that an epoch's phases borrow.

use super::budget::Budget;
use super::diagnostics::Diagnostics;
use super::loans::Lent;
use super::policy::Policy;
use crate::run::Runner;
use crate::state::State;
use crate::step::EpochStats;
use crate::step::directives::Directives;
use crate::step::outbox::OutboxBuilder;

/// What a phase works with during one step.
pub(crate) struct Context<'a> {
    pub(crate) state: &'a mut State,
    pub(crate) runner: &'a mut Runner,
    pub(crate) outbox: &'a mut OutboxBuilder,
    pub(crate) policy: &'a mut Policy,
    pub(crate) lent: &'a mut Lent,
    pub(crate) directives: &'a Directives,
    pub(crate) diagnostics: &'a mut Diagnostics,
    pub(crate) stats: &'a mut EpochStats,
}

impl Context<'_> {
    /// Time budgets that start now.
    pub(super) fn new_budget(&self) -> Budget {
        let is_enforced = !self.directives.is_replay();
        Budget::new(self.runner.monitor.elapsed(), is_enforced, self.policy.epoch_wait)
            .beside(&self.policy.backlogs)
            .with_time_for_timers(self.policy.late_timer_budget)
            .after(&self.policy.overdrafts)
    }
}
