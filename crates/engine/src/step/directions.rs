//! What is decided about an epoch before it runs: by its plan in a replay, and otherwise by the worker.

use std::collections::BTreeMap;

use super::Opening;
use super::plan::{Exception, Hints, Plan};
use super::shares::{Share, Shares};
use crate::model::transaction::{Lane, Order, Transaction};
use crate::run::Want;
use crate::{Caution, RequestHash, Ruling, WorkerIndex};

/// What is to become of a transaction, as far as that is decided before it runs.
pub(crate) enum Direction {
    Run,
    Defer(Lane),
    Shed,
    SetAside,
    OutOfStack,
    Drop,
}

/// The same for a read.
pub(crate) enum ReadDirection {
    Run,
    Trial(WorkerIndex),
    Wait,
    Shed,
    SetAside,
}

/// What is already decided about the running epoch. What decides an outcome in a replay comes
/// from the log, and is the same on every worker.
pub(crate) struct Directions {
    replay: Option<BTreeMap<Order, Exception>>,
    rulings: BTreeMap<RequestHash, Ruling>,
    caution: Caution,
    hints: Hints,
    /// This is a replay that may also run the calls that it defers, to learn what they need. Their
    /// first run may not have run them, so it does not while input is suspected of killing workers.
    pub(crate) looks_ahead: bool,
    /// The worker that runs the serial lane, or its first share. A replay or a trial may have to
    /// fetch any entity, so then the lane is not divided.
    pub(crate) serial_worker: WorkerIndex,
    pub(crate) shares: Shares,
    workers: u16,
}

impl Directions {
    pub(crate) fn new(opening: &mut Opening, shares: Shares, workers: u16) -> Self {
        let trials = opening.rulings.iter().filter_map(|(_, ruling)| match ruling {
            Ruling::Trial(worker) => Some(*worker),
            Ruling::SetAside => None,
        });
        // Trials on different workers take turns.
        let turn = opening.epoch as usize % trials.clone().count().max(1);
        let (replay, hints) = opening.replay.as_ref().map(Plan::decode).unzip();
        let may_divide = replay.is_none() && trials.clone().count() == 0;
        Self {
            shares: if may_divide { shares } else { Shares::default() },
            workers,
            serial_worker: trials.clone().nth(turn).unwrap_or(WorkerIndex::MAX).min(workers - 1),
            looks_ahead: replay.is_some() && !opening.skips_repeats,
            replay,
            hints: hints.unwrap_or_default(),
            rulings: opening.rulings.drain(..).collect(),
            caution: std::mem::take(&mut opening.caution),
        }
    }

    pub(crate) fn worker_of(&self, share: Share) -> WorkerIndex {
        if self.shares.is_divided() { self.workers - 1 - share } else { self.serial_worker }
    }

    pub(crate) fn serial_worker_for(&self, order: Order) -> WorkerIndex {
        self.worker_of(self.shares.of(order))
    }

    pub(crate) fn is_replay(&self) -> bool {
        self.replay.is_some()
    }

    /// Empty but in a replay.
    pub(crate) fn hints(&self) -> impl Iterator<Item = Want<'_>> {
        self.hints.0.iter()
    }

    /// Whether this is a replay, and the first run did not admit that call.
    pub(crate) fn drops(&self, order: Order) -> bool {
        self.replay.as_ref().is_some_and(|plan| plan.get(&order) == Some(&Exception::Dropped))
    }

    pub(crate) fn suspects(&self, request: RequestHash) -> bool {
        self.rulings.contains_key(&request)
    }

    pub(crate) fn direct_read(&self, read: &Transaction, workers: u16) -> ReadDirection {
        match self.rulings.get(&read.request) {
            None if self.caution.sheds(read.request, read.function) => ReadDirection::Shed,
            None => ReadDirection::Run,
            Some(Ruling::Trial(_)) if self.caution.adjourns => ReadDirection::Wait,
            Some(Ruling::Trial(worker)) => ReadDirection::Trial((*worker).min(workers - 1)),
            Some(Ruling::SetAside) => ReadDirection::SetAside,
        }
    }

    pub(crate) fn direct(&self, transaction: &Transaction) -> Direction {
        let Transaction { order, request, function, .. } = *transaction;
        match &self.replay {
            Some(plan) => match plan.get(&order) {
                None => Direction::Run,
                Some(Exception::Deferred) => Direction::Defer(Lane::Retry),
                Some(Exception::DeferredToSerial) => Direction::Defer(Lane::Serial),
                Some(Exception::Shed) => Direction::Shed,
                Some(Exception::SetAside) => Direction::SetAside,
                Some(Exception::OutOfStack) => Direction::OutOfStack,
                Some(Exception::Dropped) => Direction::Drop,
            },
            None => match self.rulings.get(&request) {
                None if self.caution.sheds(request, function) => Direction::Shed,
                None => Direction::Run,
                Some(Ruling::Trial(worker))
                    if order.lane() == Lane::Serial
                        && *worker == self.serial_worker
                        && !self.caution.adjourns =>
                {
                    Direction::Run
                }
                Some(Ruling::Trial(_)) => Direction::Defer(Lane::Serial),
                Some(Ruling::SetAside) => Direction::SetAside,
            },
        }
    }
}
