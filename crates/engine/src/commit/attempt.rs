//! One transaction in one epoch, at the worker that runs it.
//!
//! A run that lacks an entity cannot finish, but it shows what the transaction will need next time.
//! Its writes go to a scratch area, on which later transactions make *dry runs*. The second buyer
//! in a queue then asks for the second seat, and not for the first one too. A transaction that
//! discovers its keys as it runs makes a second dry run while the visits are being checked, so it
//! discovers two keys in each epoch.

use std::collections::BTreeSet;

use super::budget::{Budget, BudgetKey};
use super::intents::{IntendedVisit, Intent};
use super::policy::{self, DeferReason};
use crate::commit::{Context, Emitter};
use crate::model::event::Emissions;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::row::Row;
use crate::model::transaction::{Lane, Order, PackedTransaction, Transaction};
use crate::run::slow::{HelperTime, Wait};
use crate::run::{CopyRequest, Detour, Footprint, Origin, Outcome, Rows, Run, RunMode};
use crate::state::{State, Work};
use crate::step::directives::Directive;
use crate::step::failure::Cause;
use crate::tuning::TUNING;
use crate::{Answer, FunctionId, RequestHash};

#[derive(Debug, PartialEq)]
pub(crate) enum Status {
    Ready,
    /// In the optimistic lanes this outcome holds only as long as the transaction's visits are
    /// valid.
    Finished(Outcome),
    Deferred(Lane),
    Shed,
    /// It is shed too, but [comes back](super::parking) by itself.
    Parked,
    SetAside,
    /// This is a replay, and the transaction ran out of stack in its first run.
    OutOfStack,
    /// This worker does not report its outcome: it was not admitted, or was handed to another
    /// worker.
    Elsewhere,
}

pub(crate) struct Attempt {
    pub(crate) transaction: Transaction,
    pub(crate) status: Status,
    /// Those of its latest run. They count if it has finished and committed.
    pub(crate) events: Emissions,
    /// If it was shed, that is because of a topic.
    pub(crate) is_blocked: bool,
    /// If it was shed for another cause than a topic or overload, the answer that says so.
    pub(crate) refusal: Option<Answer<'static>>,
    /// The entities that it touched, if the next epoch or the plan may need them.
    pub(crate) footprint: Footprint,
    /// What its latest run did at allocators.
    pub(super) intent: Option<Box<Intent>>,
    /// It finished in the epoch that this one replays.
    pub(super) must_finish: bool,
    /// It may have hung or killed a worker, so it must not run on guessed state.
    pub(super) is_suspect: bool,
    /// One of its runs was an [overdraft](super::budget), so it makes no run that it can do without.
    pub(super) is_slow: bool,
    /// It did not only seem so, on a worker that was frozen or starved.
    pub(super) is_slow_itself: bool,
    /// What its runs had used of their limit before this epoch.
    time_used_before: u16,
    /// It waits for the store, a topic or other calls, so its runs are not counted.
    is_waiting: bool,
    /// A function has passed a limit in its helper, on the rows of a serial run.
    is_over_limit: bool,
    /// One of its runs lacked an entity, so it is eligible for a second dry run.
    lacks: bool,
    second_dry_run: Option<SecondDryRun>,
    /// It was deferred only because it came to need visits after they had been sent.
    has_only_spread: bool,
    /// It was deferred for a slow function, and needs no copies meanwhile.
    only_waits: bool,
}

/// The extra input that a second dry run gets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SecondDryRun {
    /// The root, as the serial lane has left it.
    AtRoot,
    /// The root, and copies of the entities that the first run lacked.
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
pub(super) struct MissingInput {
    pub(super) reach: u32,
    is_too_large: bool,
    /// See [`Run::needs_serial_rows`].
    needs_serial_rows: bool,
    pub(super) detour: Option<Detour>,
    is_blocked: bool,
    overflows_log: bool,
    /// It is not its turn for a [huge write](super::huge_writes).
    awaits_turn: bool,
    /// It had to guess a result.
    has_guessed: bool,
    /// The entities whose large values it lacks.
    pub(super) values: Vec<(EntityKey, CopyExtent)>,
    /// An entity of whose sorted maps it lacks a part.
    pub(super) entries: Option<Box<EntityKey>>,
}

impl MissingInput {
    /// Why the transaction is deferred. `is_awaited` tells whether an entity's owner has already
    /// turned to the store for these values. Otherwise they are a new need, like any other copy.
    pub(super) fn reason(
        &self,
        is_awaited: impl Fn(&EntityKey, CopyExtent) -> bool,
    ) -> DeferReason {
        match self {
            Self { detour: Some(detour), .. } => DeferReason::Failed((*detour).into()),
            Self { overflows_log: true, .. } => DeferReason::OverflowsLog,
            Self { is_blocked: true, .. } => DeferReason::TopicBlocked,
            Self { awaits_turn: true, .. } => DeferReason::AwaitsStore,
            Self { is_too_large: true, .. } => DeferReason::TooLarge,
            Self { needs_serial_rows: true, .. } => DeferReason::Failed(Cause::TooLong),
            Self { values, .. } if values.first().is_some_and(|(key, it)| is_awaited(key, *it)) => {
                DeferReason::AwaitsStore
            }
            Self { reach, .. } => DeferReason::Lacks { reach: *reach },
        }
    }
}

impl Attempt {
    pub(super) fn new(packed: &PackedTransaction, cx: &mut Context) -> Self {
        let mut transaction = packed.unpack();
        transaction.history.must_free |= cx.policy.is_short_of_memory
            && !cx.directives.is_replay()
            && packed.order.lane() == Lane::New;
        let status = match cx.directives.for_call(&transaction) {
            Directive::Run if packed.may_be_repeat => Status::Deferred(Lane::Retry),
            Directive::Run => Status::Ready,
            Directive::Defer(lane) => policy::defer(transaction.order, lane),
            Directive::Screen(lane) => {
                cx.stats.timers.unscreened.push(transaction.request);
                policy::defer(transaction.order, lane)
            }
            Directive::Shed => Status::Shed,
            Directive::SetAside => Status::SetAside,
            Directive::OutOfStack => Status::OutOfStack,
            Directive::Drop => Status::Elsewhere,
        };
        let must_finish = cx.directives.is_replay() && status == Status::Ready;
        let is_suspect = cx.directives.suspects(transaction.request);
        Self {
            time_used_before: transaction.history.time_used,
            transaction,
            status,
            events: Emissions::default(),
            is_blocked: false,
            refusal: None,
            footprint: Footprint::default(),
            intent: None,
            must_finish,
            is_suspect,
            is_slow: false,
            is_slow_itself: false,
            is_waiting: false,
            is_over_limit: false,
            lacks: false,
            second_dry_run: None,
            has_only_spread: false,
            only_waits: false,
        }
    }

    pub(super) fn name(&self) -> (Order, RequestHash) {
        (self.transaction.order, self.transaction.request)
    }

    pub(super) fn budget_key(&self) -> BudgetKey {
        let Transaction { root, order, .. } = &self.transaction;
        BudgetKey { entity: root.hash(), flow: self.transaction.flow(), order: *order }
    }

    /// The entities to copy for its next run.
    pub(crate) fn copy_requests(&self) -> impl Iterator<Item = CopyRequest<'_>> {
        let root = CopyRequest::to_write(self.transaction.root.as_ref(), CopyExtent::Row);
        let root = (self.footprint.bytes() == 0).then_some(root);
        self.footprint.iter().chain(root)
    }

    pub(crate) fn forecast_requests(&self) -> impl Iterator<Item = IntendedVisit<'_>> {
        let intent = self.intent.as_ref().filter(|_| self.status == Status::Deferred(Lane::Retry));
        intent.into_iter().flat_map(|intent| intent.requests(&self.transaction))
    }

    /// Decides whether the transaction gets a second dry run in this epoch.
    pub(super) fn plan_second_dry_run(&mut self, cx: &Context) -> Option<SecondDryRun> {
        let (Status::Deferred(lane), None) = (&self.status, &self.intent) else { return None };
        let lane = *lane;
        self.second_dry_run =
            match self.lacks && !self.is_suspect && !self.is_slow && !self.is_spared_dry_runs(cx) {
                true if cx.policy.peeks(&self.transaction, lane) => Some(SecondDryRun::WithCopies),
                true if cx.lent.has_root_of(&self.transaction) => Some(SecondDryRun::AtRoot),
                _ => None,
            };
        self.second_dry_run
    }

    /// The lane in which the next epoch needs copies of its entities. If it has aborted, the
    /// transactions that were behind it will need them instead.
    pub(crate) fn wanted_in(&self) -> Option<Lane> {
        match self.status {
            Status::Deferred(lane) => Some(lane),
            Status::Finished(Err(_)) if self.footprint.bytes() > 0 => Some(Lane::Retry),
            _ => None,
        }
    }

    /// Whether it is deferred, and should not simply run again at its root. Each call gets one such try.
    pub(super) fn needs_opening(&self) -> bool {
        let is_like_new =
            self.has_only_spread && !self.lacks && self.transaction.order.lane() == Lane::New;
        matches!(self.status, Status::Deferred(lane) if lane == Lane::Serial || !(is_like_new || self.only_waits))
    }

    /// The entities that the plan should name.
    pub(crate) fn hints(&self) -> Option<&Footprint> {
        let has_run = matches!(self.status, Status::Finished(_)) && !self.must_finish;
        (has_run && policy::needs_hints(&self.transaction)).then_some(&self.footprint)
    }

    pub(super) fn defer_or_shed(&mut self, reason: DeferReason, cx: &mut Context) {
        if matches!(reason, DeferReason::Failed(Cause::Crowded)) {
            self.refusal = Some(Answer::ShortOfMemory);
        }
        self.is_waiting = reason.is_wait();
        // The serial lane lets go of an entity only if no calls follow it there.
        let root = &self.transaction.root;
        let follows = cx.lent.has_root_of(&self.transaction)
            && !cx.policy.allocators.is_reserved(root.hash());
        self.intent.take_if(|_| !reason.is_conflict() || follows);
        self.transaction.history.intents += u8::from(self.intent.is_some());
        self.has_only_spread = matches!(reason, DeferReason::Spreads) && self.intent.is_none();
        self.only_waits = matches!(reason, DeferReason::Failed(Cause::Slow))
            && is_at_hand(&self.footprint, cx.state);
        if self.is_waiting {
            // Without a footprint it gets no copies, and must find them all again. A slow call's is kept.
            let starts_over = self.footprint.bytes() == 0 && !self.transaction.history.is_slow;
            self.transaction.refund_time(if starts_over { 0 } else { self.time_used_before });
        }
        self.status = match self.must_finish {
            true => Status::Ready,
            false if self.is_over_limit || self.transaction.is_out_of_time() => Status::SetAside,
            false if self.intent.is_some() && !self.is_slow => {
                policy::defer(self.transaction.order, Lane::Retry)
            }
            false => match cx.policy.decide(&mut self.transaction, reason, cx.lent) {
                Status::Deferred(_) if cx.policy.slow_flows.contains(&self.transaction.flow()) => {
                    Status::Deferred(Lane::Serial)
                }
                status => status,
            },
        };
    }

    pub(super) fn may_park(&self, cx: &Context) -> bool {
        cx.policy.parking.may_park(self.transaction.order, self.transaction.request)
    }

    /// Parks it if it may be, and only large values of this worker's keep it from running on.
    pub(super) fn park_for_values(&mut self, missing: &MissingInput, cx: &mut Context) -> bool {
        let own = missing.values.iter().filter(|(key, _)| cx.state.owns(key));
        let values = Vec::from_iter(own.flat_map(|(key, extent)| cx.state.absent(key, *extent)));
        let parks = !(values.is_empty() || missing.awaits_turn)
            && cx.policy.may_park_for_values(self.transaction.order, self.transaction.request);
        if parks {
            cx.policy.parking.await_values(self.transaction.request, values);
            self.status = Status::Parked;
        }
        parks
    }

    /// Whether it is slow. Rows that are not its own would lose its helper's work, or stall the step again.
    pub(super) fn is_spared_dry_runs(&self, cx: &Context) -> bool {
        self.transaction.history.insists || cx.runner.slow.knows((self.transaction.request, None))
    }

    /// Sheds it with this answer.
    pub(crate) fn refuse(&mut self, answer: Answer<'static>) {
        (self.status, self.refusal) = (Status::Shed, Some(answer));
    }

    /// Runs it once.
    pub(super) fn run(
        &mut self,
        mode: RunMode,
        view: &mut impl View,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> Run {
        let Context { state, runner, policy, diagnostics, stats, .. } = cx;
        let mode = if self.is_suspect { RunMode::NoGuessing } else { mode };
        let is_isolated_retry = self.is_suspect && !self.must_finish;
        if mode == RunMode::Optimistic {
            runner.rows = runner.rows.max(Rows::MaybeStale);
        }
        let is_metered = self.transaction.order.age() >= TUNING.budget.unmetered_tries;
        if is_metered {
            runner.monitor.meter();
        }
        let run = runner.run(&self.transaction, mode, is_isolated_retry, |key| view(key, state));
        let (now, cost) = (runner.monitor.elapsed(), stats.cost(self.transaction.function));
        if runner.slow.was_trial {
            budget.resume(now);
        }
        let took = now - budget.since;
        (cost.time, cost.runs) = (cost.time + took, cost.runs + 1);
        let bytes = run.output.max(self.transaction.bytes());
        cost.bytes += bytes.saturating_sub(TUNING.budget.free_bytes) as u64;
        let mut with_helpers = took;
        if let Some(HelperTime { used, wasted }) = runner.slow.time.take() {
            with_helpers += used;
            stats.functions.of(self.transaction.function).time += used + wasted;
            self.transaction.use_time(runner.monitor.share_of_limit(wasted), &*runner.monitor);
        }
        if with_helpers > runner.slow_time {
            let Transaction { function, root, .. } = &self.transaction;
            diagnostics.note_slow(self.name(), *function, root, with_helpers);
        }
        if self.transaction.history.insists {
            runner.slow.note_insisted(self.transaction.request, now, took);
        }
        if budget.charge(self.budget_key(), now, run.output) || is_metered {
            let before = self.transaction.history.time_used;
            let used = runner.monitor.take_time_used(self.transaction.request, took);
            self.transaction.use_time(used, &*runner.monitor);
            if run.needs_serial_rows || self.is_waiting {
                self.transaction.refund_time(before);
            }
            let is_overdraft = policy.note_time(self.budget_key(), took);
            self.is_slow |= is_overdraft;
            // The shortest run may count for one.
            if is_overdraft && used > 1 {
                self.is_slow_itself = true;
                policy.slow_flows.insert(self.transaction.flow());
            }
        }
        state.charge(self.transaction.root.hash(), Work::Run);
        stats.runs += 1;
        stats.call_time += took * u32::from(!self.transaction.order.is_timer());
        run
    }

    pub(super) fn overflows_log(run: &Run, cx: &Context) -> bool {
        cx.policy.log_room.is_some_and(|room| run.output > room) && !run.aborted()
    }

    /// Keeps the events of a run that has ended, unless one of their topics takes none now.
    pub(super) fn take_events(&mut self, run: &mut Run, cx: &mut Context) -> bool {
        self.events = std::mem::take(&mut run.events);
        let Transaction { order, function, .. } = self.transaction;
        let emitter = if order.is_timer() { Emitter::Timers(function) } else { Emitter::Calls };
        self.is_blocked = !(self.events.is_empty()
            || self.must_finish
            || run.aborted()
            || cx.policy.topics.admits(&self.events, emitter, cx.runner.stamp.time));
        !self.is_blocked
    }

    /// False if the run has made a [huge write](super::huge_writes) that must wait.
    pub(super) fn has_turn(&mut self, run: &Run, cx: &mut Context) -> bool {
        if run.aborted() || !cx.policy.huge_writes.note_run(self.transaction.function, run.output) {
            return true;
        }
        if self.transaction.order.lane() == Lane::Serial {
            // The entities of every sublane may have one owner.
            policy::ask_for_whole_lane(&mut self.transaction);
            if cx.directives.sublanes.is_divided() {
                return false;
            }
        }
        cx.policy.huge_writes.admits(self.transaction.order, run.output)
    }

    /// Why it need not run now, if it is slow.
    fn wait_for_helper(&mut self, cx: &mut Context) -> Option<Detour> {
        let Transaction { request, function, ref root, history, order, .. } = self.transaction;
        let (slow, monitor) = (&mut cx.runner.slow, &*cx.runner.monitor);
        if history.insists && !slow.may_insist(request, monitor.elapsed()) {
            self.footprint = slow.footprint_while_resting(request);
            return Some(Detour::Waits);
        }
        match slow
            .wait((request, None), monitor, || monitor.found_slow(request, function, root.name()))
        {
            Wait::Over => None,
            Wait::Computing => Some(Detour::Computing),
            Wait::ForCopies(footprint) => {
                let needs_copies =
                    order.lane() == Lane::Serial || !is_at_hand(&footprint, cx.state);
                self.footprint = footprint;
                needs_copies.then_some(Detour::Waits)
            }
        }
    }

    /// Runs it to its end, or else finds out what it will need.
    pub(super) fn try_run(
        &mut self,
        mode: RunMode,
        view: &mut impl View,
        scratch: &mut Scratch,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> Result<Run, MissingInput> {
        if let Some(footprint) = cx.policy.huge_writes.keeps_waiting(self.name()) {
            self.footprint = footprint;
            return Err(MissingInput { awaits_turn: true, ..MissingInput::default() });
        }
        self.footprint = Footprint::default();
        let is_special = self.transaction.history.insists || !cx.runner.slow.is_calm();
        if is_special && !self.is_suspect && !self.must_finish {
            if let detour @ Some(_) = self.wait_for_helper(cx) {
                return Err(MissingInput { detour, ..MissingInput::default() });
            }
            self.footprint = Footprint::default();
        }
        if !self.is_suspect
            && cx.policy.huge_writes.is_in_vain(self.transaction.order, self.transaction.function)
        {
            return Err(MissingInput { awaits_turn: true, ..MissingInput::default() });
        }
        let may_dry_run = !self.is_suspect && scratch.rows.len() > 0;
        let kind = (self.transaction.root.hash(), self.transaction.function);
        // After a similar transaction that lacked an entity, a real run would most likely lack the
        // same one.
        let dry_runs_first = may_dry_run
            && !self.must_finish
            && scratch.lacking.contains(&kind)
            && scratch.rows.get(&self.transaction.root).is_some();
        let mut missing = MissingInput::default();
        if dry_runs_first && !self.dry_run(mode, view, scratch, &mut missing, budget, cx) {
            return Err(missing);
        }
        let mut run = self.run(mode, view, budget, cx);
        if run.outcome.is_some() {
            if Self::overflows_log(&run, cx) {
                self.learn(run, None, &mut missing, cx);
                return Err(MissingInput { overflows_log: true, ..missing });
            }
            if !self.take_events(&mut run, cx) {
                // The real rows may not emit to that topic.
                self.is_blocked = run.touches.iter().all(|(_, it)| it.origin == Origin::Source);
                self.learn(run, None, &mut missing, cx);
                return Err(MissingInput { is_blocked: self.is_blocked, ..missing });
            }
            if !self.has_turn(&run, cx) {
                self.learn(run, None, &mut missing, cx);
                cx.policy.huge_writes.note_waiting(self.transaction.request, &self.footprint);
                return Err(MissingInput { awaits_turn: true, ..missing });
            }
            self.footprint = Footprint::default();
            if policy::needs_hints(&self.transaction) {
                self.footprint.add(&run);
            }
            scratch.lacking.remove(&kind);
            return Ok(run);
        }
        if run.detour.is_some() {
            self.learn(run, None, &mut missing, cx);
            return Err(missing);
        }
        if Intent::of(&run, &self.transaction, cx).is_some() {
            // A forecast will show more than dry runs could.
            self.learn(run, None, &mut missing, cx);
            return Err(missing);
        }
        scratch.lacking.insert(kind);
        let is_behind =
            may_dry_run && run.touches.iter().any(|(key, _)| scratch.rows.get(key).is_some());
        self.learn(run, (!is_behind).then_some(&mut *scratch), &mut missing, cx);
        if is_behind && !dry_runs_first && !self.is_slow {
            self.dry_run(mode, view, scratch, &mut missing, budget, cx);
        }
        Err(missing)
    }

    /// Runs the transaction on the scratch area, only to learn its footprint. Returns whether it
    /// lacked nothing.
    pub(super) fn dry_run(
        &mut self,
        mode: RunMode,
        view: &mut impl View,
        scratch: &mut Scratch,
        missing: &mut MissingInput,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> bool {
        assert!(!self.is_suspect, "a suspect ran on guessed state");
        if self.is_spared_dry_runs(cx) {
            return true;
        }
        let may_guess = cx.runner.may_guess(&self.transaction);
        let has_guesses = may_guess && scratch.rows.len() > 0;
        cx.runner.rows = if has_guesses { Rows::Guessed } else { Rows::MaybeStale };
        let view = &mut |key: &EntityKey, state: &State| {
            scratch.rows.get(key).filter(|_| may_guess).cloned().or_else(|| view(key, state))
        };
        let run = self.run(mode, view, budget, cx);
        let is_complete = run.outcome.is_some();
        self.learn(run, Some(scratch), missing, cx);
        is_complete
    }

    /// In a replay, makes a dry run of a transaction that the plan defers, so that the next epoch
    /// has its copies.
    pub(super) fn dry_run_deferred(
        &mut self,
        mode: RunMode,
        view: &mut impl View,
        scratch: &mut Scratch,
        budget: &mut Budget,
        cx: &mut Context,
    ) {
        let is_deferred =
            cx.directives.dry_runs_deferred && matches!(self.status, Status::Deferred(_));
        if is_deferred && !self.is_suspect && budget.has_room(self.budget_key()) {
            self.dry_run(mode, view, scratch, &mut MissingInput::default(), budget, cx);
        }
    }

    #[cold]
    fn note_detour(&mut self, run: &Run, missing: &mut MissingInput, cx: &mut Context) {
        let Transaction { request, order, history, .. } = &mut self.transaction;
        if let Some(all) = cx.runner.slow.add_footprint((*request, None), run, history.insists) {
            let is_computing = run.detour == Some(Detour::Computing);
            self.footprint = if is_computing { Footprint::default() } else { all.clone() };
            history.is_slow = true;
        }
        history.insists |= run.detour == Some(Detour::Contended);
        self.is_over_limit = run.detour == Some(Detour::OverLimit) && order.lane() == Lane::Serial;
        missing.detour = run.detour;
    }

    /// Records what a discarded run has shown about the transaction's needs.
    pub(super) fn learn(
        &mut self,
        run: Run,
        scratch: Option<&mut Scratch>,
        missing: &mut MissingInput,
        cx: &mut Context,
    ) {
        self.footprint.add(&run);
        self.intent = Intent::of(&run, &self.transaction, cx);
        self.lacks |= run.outcome.is_none() && run.detour.is_none();
        if run.detour.is_some() || self.transaction.history.insists {
            self.note_detour(&run, missing, cx);
        }
        if let Some(scratch) = scratch {
            run.writes().for_each(|(key, row)| scratch.rows.set(key, row.clone()));
        }
        let touches = || run.touches.iter().map(|(_, touch)| touch);
        let reach = touches().map(|it| u32::from(it.copy.is_some()) + it.map_reads.answered);
        missing.reach = missing.reach.max(reach.sum());
        missing.has_guessed |=
            touches().any(|it| it.is_read && it.copy.is_none() || it.map_reads.has_gap);
        missing.needs_serial_rows |= run.needs_serial_rows;
        missing.is_too_large |= run.is_too_large() && self.transaction.order.lane() != Lane::Serial;
        let lacking = run.touches.iter().filter(|(_, touch)| touch.lacks_value);
        missing.values.splice(..0, lacking.map(|(key, touch)| (key.clone(), touch.extent)));
        if let Some((key, _)) = run.touches.iter().find(|(_, touch)| touch.map_reads.has_gap) {
            missing.entries.get_or_insert_with(|| key.clone().into());
        }
        cx.runner.discard(run);
    }
}

fn is_at_hand(footprint: &Footprint, state: &State) -> bool {
    footprint.iter().all(|it| state.owner(it.key.hash()) == state.me)
}

/// Makes the second dry run of each of these attempts that has asked for one.
pub(super) fn dry_run_again<'a>(
    attempts: impl Iterator<Item = &'a mut Attempt>,
    view: &mut impl View,
    cx: &mut Context,
) {
    let budget = Budget::new(cx.runner.monitor.elapsed(), true, cx.policy.epoch_wait);
    let budget = &mut budget.after(&cx.policy.overdrafts);
    let scratch = &mut Scratch::default();
    for attempt in attempts {
        if attempt.second_dry_run.is_some() && budget.has_room(attempt.budget_key()) {
            let missing = &mut MissingInput::default();
            attempt.dry_run(RunMode::Exact, view, scratch, missing, budget, cx);
            if attempt.second_dry_run == Some(SecondDryRun::WithCopies) {
                cx.policy.note_peek(attempt.transaction.function, missing.has_guessed);
            }
            let history = &mut attempt.transaction.history;
            history.reach = history.reach.max(missing.reach);
        }
    }
}
