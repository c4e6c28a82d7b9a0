//! One transaction in one epoch, at the worker that runs it.
//!
//! A run that lacks an entity cannot finish, but it shows what the transaction will need next time.
//! Its writes go to a scratch pad, on which those behind it *scout*: the second buyer in a queue
//! then asks for the second seat, and not for the first one too. One that finds its keys as it runs
//! scouts a second time while the visits are being checked, so it finds two an epoch.

use std::collections::BTreeSet;

use super::budget::{Budget, Payer};
use super::policy::{self, Setback};
use crate::FunctionId;
use crate::commit::Context;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::need::Need;
use crate::model::row::Row;
use crate::model::transaction::{Lane, PackedTransaction, Transaction};
use crate::run::{Footprint, Manner, Outcome, Run, Want};
use crate::state::{State, Work};
use crate::step::directions::Direction;

#[derive(Debug, PartialEq)]
pub(crate) enum Status {
    Ready,
    /// In the optimistic lanes this holds only as long as its visits stand.
    Finished(Outcome),
    Deferred(Lane),
    Shed,
    SetAside,
    /// This is a replay, and it ran out of stack the first time.
    OutOfStack,
    /// Its fate is not this worker's to tell: it was not admitted, or was handed over.
    Elsewhere,
}

pub(crate) struct Attempt {
    pub(crate) transaction: Transaction,
    pub(crate) status: Status,
    /// What it touched, where the next epoch or the plan may need that.
    pub(crate) footprint: Footprint,
    /// It finished in the epoch that this one replays.
    pub(super) must_finish: bool,
    /// It may have hung or killed a worker, so it must not run on guessed state.
    pub(super) is_suspect: bool,
    /// One of its runs lacked an entity, so it takes its place among those that scout.
    lacks: bool,
    second_look: Option<Look>,
}

/// What a second look has that the first had not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    /// The root, as the serial lane has left it.
    AtRoot,
    /// Also the entities that the first one lacked.
    WithCopies,
}

/// Where a lane finds its entities.
pub(super) trait View: FnMut(&EntityKey, &State) -> Option<Row> {}

impl<F: FnMut(&EntityKey, &State) -> Option<Row>> View for F {}

/// What the transactions that could not finish would have written.
#[derive(Default)]
pub(super) struct Scratch {
    rows: KeyMap<Row>,
    /// The roots, by hash, at which the latest call of a function lacked an entity.
    lacking: BTreeSet<(u64, FunctionId)>,
}

/// What kept a run from finishing.
#[derive(Default)]
pub(super) struct Lack {
    reach: u32,
    is_too_large: bool,
    /// It had to guess a result.
    has_guessed: bool,
    /// An entity whose large value it lacks.
    pub(super) value: Option<(EntityKey, Need)>,
}

impl Lack {
    /// `is_final` says of an entity whether its owner had no more to give.
    pub(super) fn setback(&self, is_final: impl Fn(&EntityKey, Need) -> bool) -> Setback {
        match self {
            Self { is_too_large: true, .. } => Setback::TooLarge,
            Self { value: Some((key, need)), .. } if is_final(key, *need) => Setback::AwaitsStore,
            Self { reach, .. } => Setback::Lacks { reach: *reach },
        }
    }
}

impl Attempt {
    pub(super) fn new(packed: &PackedTransaction, cx: &Context) -> Self {
        let transaction = packed.unpack();
        let status = match cx.directions.direct(&transaction) {
            Direction::Run => Status::Ready,
            Direction::Defer(lane) => policy::defer(transaction.order, lane),
            Direction::Shed => Status::Shed,
            Direction::SetAside => Status::SetAside,
            Direction::OutOfStack => Status::OutOfStack,
            Direction::Drop => Status::Elsewhere,
        };
        let must_finish = cx.directions.is_replay() && status == Status::Ready;
        let is_suspect = cx.directions.suspects(transaction.request);
        Self {
            transaction,
            status,
            footprint: Footprint::default(),
            must_finish,
            is_suspect,
            lacks: false,
            second_look: None,
        }
    }

    pub(super) fn payer(&self) -> Payer {
        let Transaction { root, function, order, .. } = &self.transaction;
        Payer { entity: root.hash(), function: *function, order: *order }
    }

    /// The entities to copy for its next run.
    pub(crate) fn wants(&self) -> impl Iterator<Item = Want<'_>> {
        let root = Want::to_write(self.transaction.root.as_ref(), Need::Row);
        let root = (self.footprint.bytes() == 0).then_some(root);
        self.footprint.iter().chain(root)
    }

    /// Decides whether it scouts a second time in this epoch.
    pub(super) fn plan_second_look(&mut self, cx: &Context) -> Option<Look> {
        let Status::Deferred(lane) = self.status else { return None };
        self.second_look = match self.lacks && !self.is_suspect {
            true if cx.policy.peeks(&self.transaction, lane) => Some(Look::WithCopies),
            true if cx.lent.has_root_of(&self.transaction) => Some(Look::AtRoot),
            _ => None,
        };
        self.second_look
    }

    /// The lane in which the next epoch needs copies of those. If it has aborted, the transactions
    /// that were behind it will take its place.
    pub(crate) fn wanted_in(&self) -> Option<Lane> {
        match self.status {
            Status::Deferred(lane) => Some(lane),
            Status::Finished(Err(_)) if self.footprint.bytes() > 0 => Some(Lane::Retry),
            _ => None,
        }
    }

    /// The entities that the plan should name.
    pub(crate) fn hints(&self) -> Option<&Footprint> {
        let has_run = matches!(self.status, Status::Finished(_)) && !self.must_finish;
        (has_run && policy::needs_hints(&self.transaction)).then_some(&self.footprint)
    }

    pub(super) fn set_back(&mut self, setback: Setback, cx: &mut Context) {
        self.status = match self.must_finish {
            true => Status::Ready,
            false => cx.policy.decide(&mut self.transaction, setback, cx.lent),
        };
    }

    /// Runs it once.
    pub(super) fn run(
        &self,
        manner: Manner,
        view: &mut impl View,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> Run {
        let Context { state, runner, policy, tally, .. } = cx;
        let manner = if self.is_suspect { Manner::Careful } else { manner };
        let on_trial = self.is_suspect && !self.must_finish;
        let run = runner.run(&self.transaction, manner, on_trial, |key| view(key, state));
        let (now, cost) = (runner.monitor.elapsed(), tally.cost(self.transaction.function));
        (cost.time, cost.runs) = (cost.time + (now - budget.since), cost.runs + 1);
        if budget.charge(self.payer(), now, run.output) {
            policy.note_slow(self.transaction.request);
        }
        state.charge(self.transaction.root.hash(), Work::Run);
        tally.runs += 1;
        run
    }

    /// Runs it to its end, or else finds out what it will need.
    pub(super) fn try_run(
        &mut self,
        manner: Manner,
        view: &mut impl View,
        scratch: &mut Scratch,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> Result<Run, Lack> {
        self.footprint = Footprint::default();
        let may_scout = !self.is_suspect && scratch.rows.len() > 0;
        let kind = (self.transaction.root.hash(), self.transaction.function);
        // Behind another like it, its real run would most likely only repeat that one's.
        let scouts_first = may_scout
            && !self.must_finish
            && scratch.lacking.contains(&kind)
            && scratch.rows.get(&self.transaction.root).is_some();
        let mut lack = Lack::default();
        if scouts_first && !self.scout(manner, view, scratch, &mut lack, budget, cx) {
            return Err(lack);
        }
        let run = self.run(manner, view, budget, cx);
        if run.outcome.is_some() {
            self.footprint = Footprint::default();
            if policy::needs_hints(&self.transaction) {
                self.footprint.add(&run);
            }
            scratch.lacking.remove(&kind);
            return Ok(run);
        }
        scratch.lacking.insert(kind);
        let is_behind =
            may_scout && run.touches.iter().any(|(key, _)| scratch.rows.get(key).is_some());
        self.learn(run, (!is_behind).then_some(&mut *scratch), &mut lack, cx);
        if is_behind && !scouts_first {
            self.scout(manner, view, scratch, &mut lack, budget, cx);
        }
        Err(lack)
    }

    /// Runs it on the scratch pad, only to learn its footprint. Says whether it lacked nothing.
    pub(super) fn scout(
        &mut self,
        manner: Manner,
        view: &mut impl View,
        scratch: &mut Scratch,
        lack: &mut Lack,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> bool {
        assert!(!self.is_suspect, "a suspect ran on guessed state");
        let view = &mut |key: &EntityKey, state: &State| {
            scratch.rows.get(key).cloned().or_else(|| view(key, state))
        };
        let run = self.run(manner, view, budget, cx);
        let is_complete = run.outcome.is_some();
        self.learn(run, Some(scratch), lack, cx);
        is_complete
    }

    /// In a replay, scouts for one that the plan defers, so that the next epoch has its copies.
    pub(super) fn look_ahead(
        &mut self,
        manner: Manner,
        view: &mut impl View,
        scratch: &mut Scratch,
        budget: &mut Budget,
        cx: &mut Context,
    ) {
        let is_deferred = cx.directions.looks_ahead && matches!(self.status, Status::Deferred(_));
        if is_deferred && !self.is_suspect && budget.has_room(self.payer()) {
            self.scout(manner, view, scratch, &mut Lack::default(), budget, cx);
        }
    }

    /// Keeps what a run that does not count has shown.
    pub(super) fn learn(
        &mut self,
        run: Run,
        scratch: Option<&mut Scratch>,
        lack: &mut Lack,
        cx: &mut Context,
    ) {
        self.footprint.add(&run);
        self.lacks |= run.outcome.is_none();
        if let Some(scratch) = scratch {
            run.writes().for_each(|(key, row)| scratch.rows.set(key, row.clone()));
        }
        let reach = run.touches.iter().filter(|(_, touch)| touch.copy.is_some()).count();
        lack.reach = lack.reach.max(reach as u32);
        lack.has_guessed |= run.touches.iter().any(|(_, it)| it.is_read && it.copy.is_none());
        lack.is_too_large |= run.is_too_large() && self.transaction.order.lane() != Lane::Serial;
        if let Some((key, touch)) = run.touches.iter().find(|(_, touch)| touch.lacks_value) {
            lack.value = Some((key.clone(), touch.need));
        }
        cx.runner.discard(run);
    }
}

/// Has those of these attempts scout again that have asked to.
pub(super) fn look_again<'a>(
    attempts: impl Iterator<Item = &'a mut Attempt>,
    view: &mut impl View,
    cx: &mut Context,
) {
    let budget = &mut Budget::new(cx.runner.monitor.elapsed(), true);
    let scratch = &mut Scratch::default();
    for attempt in attempts {
        if attempt.second_look.is_some() && budget.has_room(attempt.payer()) {
            let lack = &mut Lack::default();
            attempt.scout(Manner::Exact, view, scratch, lack, budget, cx);
            if attempt.second_look == Some(Look::WithCopies) {
                cx.policy.note_peek(attempt.transaction.function, lack.has_guessed);
            }
            let record = &mut attempt.transaction.record;
            record.reach = record.reach.max(lack.reach);
        }
    }
}
