//! What is decided about an epoch before it runs: by its plan in a replay, and otherwise by the worker.

use std::collections::{BTreeMap, BTreeSet};

use super::EpochInput;
use super::plan::{Exception, Hints, Plan, Started};
use super::sublanes::{Sublane, Sublanes};
use crate::model::transaction::{Lane, Order, Transaction};
use crate::run::CopyRequest;
use crate::{CoolDown, FunctionId, QuarantineDecision, RequestHash, WorkerIndex};

/// What is to become of a transaction, as far as that is decided before it runs.
pub(crate) enum Directive {
    Run,
    Defer(Lane),
    /// Defer this timer, and ask the worker to screen it.
    Screen(Lane),
    Shed,
    SetAside,
    OutOfStack,
    Drop,
}

/// The same for a read.
pub(crate) enum ReadDirective {
    Run,
    IsolatedRetry(WorkerIndex),
    Wait,
    Shed,
    SetAside,
}

/// What is already decided about the running epoch. What decides an outcome in a replay comes
/// from the log, and is the same on every worker.
pub(crate) struct Directives {
    replay: Option<BTreeMap<Order, Exception>>,
    decisions: BTreeMap<RequestHash, QuarantineDecision>,
    cool_down: CoolDown,
    timers: Started,
    hints: Hints,
    /// This replay makes dry runs of the calls that it defers, to learn what they need. The
    /// original epoch may not have run them, so this is off while input is suspected of killing
    /// workers.
    pub(crate) dry_runs_deferred: bool,
    /// See [`EpochInput::is_from_earlier_release`].
    pub(crate) is_from_earlier_release: bool,
    /// See [`EpochInput::skips_opening`].
    pub(crate) skips_opening: bool,
    /// The worker that runs the serial lane, or its first sublane. A replay or an isolated retry
    /// may have to fetch any entity, so the lane is then not divided.
    pub(crate) serial_worker: WorkerIndex,
    pub(crate) sublanes: Sublanes,
    workers: u16,
}

impl Directives {
    pub(crate) fn new(epoch_input: &mut EpochInput, sublanes: Sublanes, workers: u16) -> Self {
        let isolated_retries =
            epoch_input.decisions.iter().filter_map(|(_, decision)| match decision {
                QuarantineDecision::IsolatedRetry(worker) => Some(*worker),
                QuarantineDecision::SetAside => None,
            });
        // The workers of isolated retries take turns.
        let isolated_retries = BTreeSet::from_iter(isolated_retries);
        let turn = epoch_input.epoch as usize % isolated_retries.len().max(1);
        let (exceptions, timers, hints) =
            epoch_input.replay.as_ref().map(Plan::decode).unwrap_or_default();
        let replay = epoch_input.replay.is_some().then_some(exceptions);
        let may_divide = replay.is_none() && isolated_retries.is_empty();
        Self {
            sublanes: if may_divide { sublanes } else { Sublanes::default() },
            workers,
            serial_worker: isolated_retries
                .into_iter()
                .nth(turn)
                .unwrap_or(WorkerIndex::MAX)
                .min(workers - 1),
            dry_runs_deferred: replay.is_some() && !epoch_input.skips_repeats,
            is_from_earlier_release: epoch_input.is_from_earlier_release,
            skips_opening: epoch_input.skips_opening,
            replay,
            timers,
            hints,
            decisions: epoch_input.decisions.drain(..).collect(),
            cool_down: std::mem::take(&mut epoch_input.cool_down),
        }
    }

    pub(crate) fn worker_of(&self, sublane: Sublane) -> WorkerIndex {
        if self.sublanes.is_divided() { self.workers - 1 - sublane } else { self.serial_worker }
    }

    pub(crate) fn serial_worker_for(&self, order: Order) -> WorkerIndex {
        self.worker_of(self.sublanes.of(order))
    }

    /// The timers that the first run started, if this is a replay.
    pub(crate) fn started_timers(&self) -> Option<&Started> {
        self.is_replay().then_some(&self.timers)
    }

    pub(crate) fn is_replay(&self) -> bool {
        self.replay.is_some()
    }

    /// The plan's hints. There are none outside a replay.
    pub(crate) fn hints(&self) -> impl Iterator<Item = CopyRequest<'_>> {
        self.hints.0.iter()
    }

    /// Whether this is a replay, and the first run did not admit that call.
    pub(crate) fn drops(&self, order: Order) -> bool {
        self.replay.as_ref().is_some_and(|plan| plan.get(&order) == Some(&Exception::Dropped))
    }

    pub(crate) fn suspects(&self, request: RequestHash) -> bool {
        self.decisions.contains_key(&request)
    }

    /// Whether the circuit breaker keeps this request from running `function` as a callee.
    pub(crate) fn sheds_visit(&self, request: RequestHash, function: FunctionId) -> bool {
        !self.is_replay() && self.cool_down.sheds(request, function)
    }

    pub(crate) fn for_read(&self, read: &Transaction, workers: u16) -> ReadDirective {
        match self.decisions.get(&read.request) {
            None if self.cool_down.sheds(read.request, read.function) => ReadDirective::Shed,
            None => ReadDirective::Run,
            Some(_) if self.cool_down.held.contains(&read.request) => ReadDirective::Shed,
            Some(QuarantineDecision::IsolatedRetry(_)) if self.cool_down.postpones_retries => {
                ReadDirective::Wait
            }
            Some(QuarantineDecision::IsolatedRetry(worker)) => {
                ReadDirective::IsolatedRetry((*worker).min(workers - 1))
            }
            Some(QuarantineDecision::SetAside) => ReadDirective::SetAside,
        }
    }

    pub(crate) fn for_call(&self, transaction: &Transaction) -> Directive {
        let Transaction { order, request, function, .. } = *transaction;
        match &self.replay {
            Some(plan) => match plan.get(&order) {
                None => Directive::Run,
                Some(Exception::Deferred) => Directive::Defer(Lane::Retry),
                Some(Exception::DeferredToSerial) => Directive::Defer(Lane::Serial),
                Some(Exception::Shed) => Directive::Shed,
                Some(Exception::SetAside) => Directive::SetAside,
                Some(Exception::OutOfStack) => Directive::OutOfStack,
                Some(Exception::Dropped) => Directive::Drop,
            },
            None if self.cool_down.sheds_writers => Directive::Shed,
            None => match self.decisions.get(&request) {
                None if self.cool_down.sheds(request, function) => Directive::Shed,
                None => match self.cool_down.timers.as_ref().filter(|_| order.is_timer()) {
                    Some(screen) if screen.refused.contains(&request) => Directive::Shed,
                    Some(screen) if !screen.admitted.contains(&request) => {
                        let is_serial = order.lane() == Lane::Serial;
                        Directive::Screen(if is_serial { Lane::Serial } else { Lane::Retry })
                    }
                    _ => Directive::Run,
                },
                Some(_) if self.cool_down.held.contains(&request) => Directive::Shed,
                Some(QuarantineDecision::IsolatedRetry(worker))
                    if order.lane() == Lane::Serial
                        && *worker == self.serial_worker
                        && !self.cool_down.postpones_retries =>
                {
                    Directive::Run
                }
                Some(QuarantineDecision::IsolatedRetry(_)) => Directive::Defer(Lane::Serial),
                Some(QuarantineDecision::SetAside) => Directive::SetAside,
            },
        }
    }
}
