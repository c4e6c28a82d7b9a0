//! One worker's pass over its own transactions and other workers' visits, in order.
//!
//! Invariant: when a pass has announced and postponed nothing, every visit that was not left out is
//! valid on the row that the earlier visits leave.

use std::collections::BTreeMap;

use super::attempt::{Attempt, MissingInput};
use super::budget::{Budget, BudgetKey};
use super::copies::Copies;
use super::entities::{Entities, EntityId, Writers};
use super::escrow::Escrow;
use super::failures::Failures;
use super::groups::{Groups, Unpacked};
use super::policy::DeferReason;
use super::visits::{Arena, LocalTransaction, RemoteVisit, Visit, VisitHeader, allowance};
use super::write_room::Writer;
use super::{Message, Status};
use crate::commit::Context;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::row::Row;
use crate::model::transaction::{Lane, Order};
use crate::run::{Checked, Run, RunMode, Verdict, add_all, uses_result};
use crate::state::{State, Work};
use crate::step::allocation::{Allocation, Fate};
use crate::step::failure::{Cause, Failure};
use crate::tuning::TUNING;
use crate::{Abort, FieldId, FunctionId};

#[derive(Clone, Copy)]
pub(super) struct Rules {
    /// Hot entities wait for the next pass, since failures elsewhere would make them be checked
    /// twice.
    pub(super) postpones: bool,
    /// Whether the policy's strict functions get the strict check.
    pub(super) is_strict: bool,
    /// A failure in this pass is late, so its function should become strict.
    pub(super) reports_late_failures: bool,
}

/// The result of checking one visit.
enum VisitResult {
    Valid,
    Postponed,
    /// With the tick at which it does.
    Aborts(Box<Abort>, u32),
    Fails(Cause),
}

/// The transactions and visits that a pass checks, and the state that it checks them on.
pub(super) struct PassInput<'a> {
    pub(super) local: &'a mut [LocalTransaction],
    pub(super) remote_visits: &'a mut Vec<RemoteVisit>,
    pub(super) entities: &'a mut Entities,
    pub(super) groups: &'a mut Groups,
    pub(super) arena: &'a mut Arena,
    pub(super) failures: &'a mut Failures,
    pub(super) copies: &'a Copies,
    pub(super) escrow: &'a Escrow,
}

pub(super) struct Pass<'a, 'b> {
    rules: Rules,
    entities: &'a mut Entities,
    groups: &'a mut Groups,
    /// The visits that have left their groups in this pass, and have yet to be checked.
    unpacked: BTreeMap<(Order, EntityId), RemoteVisit>,
    failures: &'a mut Failures,
    copies: &'a Copies,
    escrow: &'a Escrow,
    budget: Budget,
    has_postponed: bool,
    /// How many remote visits have assumed a result that does not hold.
    conflicts: BTreeMap<(EntityId, FunctionId), u32>,
    cx: &'a mut Context<'b>,
}

impl<'a, 'b> Pass<'a, 'b> {
    /// Makes one pass, and returns whether it has postponed any visit.
    pub(super) fn make(rules: Rules, input: PassInput<'a>, cx: &'a mut Context<'b>) -> bool {
        let PassInput { local, remote_visits, entities, groups, arena, failures, copies, escrow } =
            input;
        entities.begin_pass();
        let budget = cx.new_budget();
        let mut unpacked = BTreeMap::new();
        let has_postponed =
            groups.begin_pass(rules.postpones, entities, &mut unpack_into(&mut unpacked, arena));
        let mut pass = Self {
            rules,
            entities,
            groups,
            unpacked,
            failures,
            copies,
            escrow,
            budget,
            has_postponed,
            conflicts: BTreeMap::new(),
            cx,
        };
        let (mut local, mut rest) =
            (local.iter_mut().peekable(), remote_visits.iter_mut().peekable());
        let mut checked = Vec::new();
        loop {
            let next_local = local.peek().map_or(Order::END, |local| local.header.order);
            let first =
                pass.unpacked.first_key_value().map_or(Order::END, |((order, _), _)| *order);
            if let Some(remote) =
                rest.next_if(|remote| remote.header.order <= next_local.min(first))
            {
                pass.remote(remote, arena);
            } else if let Some(local) = local.next_if(|_| next_local < first) {
                pass.local(local, arena);
            } else if let Some((_, mut remote)) = pass.unpacked.pop_first() {
                pass.remote(&mut remote, arena);
                checked.push(remote);
            } else {
                break;
            }
        }
        if !checked.is_empty() {
            checked.iter().for_each(|remote| pass.entities[remote.visit.entity].visits += 1);
            remote_visits.extend(checked);
            remote_visits.sort_by_key(|remote| remote.header.order);
        }
        pass.groups.end_pass(pass.entities, pass.failures);
        pass.announce_allocators();
        pass.has_postponed
    }

    fn announce_allocators(&mut self) {
        let least = self.cx.policy.allocators.min_conflicts();
        for (&(entity, function), &visits) in self.conflicts.iter().filter(|(_, it)| **it >= least)
        {
            let (entity, fate) = (self.entities.key(entity).hash(), Fate::Conflict);
            self.cx.outbox.summary.allocations.push(Allocation { entity, function, visits, fate });
        }
    }

    fn remote(
        &mut self,
        RemoteVisit { header, from, visit, abort }: &mut RemoteVisit,
        arena: &mut Arena,
    ) {
        let against = self.failures.against(header.order, header.chain);
        if against > Some(Cause::Aborts) {
            return;
        }
        let validated = visit.validated;
        let result = self.examine(header, visit, arena, true);
        if let VisitResult::Aborts(_, tick) = result {
            self.cx.diagnostics.note_abort(header, visit.function, tick);
        }
        let cause = match (result, &*abort) {
            (VisitResult::Fails(cause), _) => cause,
            (VisitResult::Valid, None)
                if self.crowds(visit) && against.is_none() && !header.aborted =>
            {
                Cause::Crowded
            }
            (VisitResult::Valid | VisitResult::Postponed, None) => {
                if against.is_none() && !header.aborted {
                    self.apply(header.order, visit, Writers::Of(header.chain), arena);
                }
                return;
            }
            (VisitResult::Valid, Some(_)) if visit.validated == validated => return,
            (VisitResult::Aborts(found, _), Some(known)) if found == *known => return,
            (VisitResult::Aborts(found, _), None) => {
                let message = Message::Aborted(header.order, &found.code, &found.message);
                self.cx.outbox.send(*from, &message);
                *abort = Some(found);
                Cause::Aborts
            }
            (_, Some(_)) => Cause::Conflict,
        };
        if matches!(cause, Cause::Conflict | Cause::Exposed)
            && uses_result(&arena.traces[visit.trace.clone()])
        {
            *self.conflicts.entry((visit.entity, visit.function)).or_default() += 1;
        }
        self.announce(header, cause, visit.function);
    }

    fn local(&mut self, local: &mut LocalTransaction, arena: &mut Arena) {
        if !matches!(local.attempt.status, Status::Finished(_)) {
            return;
        }
        let VisitHeader { order, chain, .. } = local.header;
        let against = match local.sent.is_empty() {
            true => (order >= self.failures.end).then_some(Cause::Conflict),
            false => self.failures.against(order, chain),
        };
        if let Some(cause) = against.filter(|cause| *cause > Cause::Aborts) {
            return self.defer_or_shed(local, cause, arena);
        }
        if self.cx.policy.huge_writes.has_displaced(order) {
            if !local.sent.is_empty() {
                self.announce(&local.header, Cause::Busy, local.attempt.transaction.function);
            }
            return self.defer_or_shed(local, Cause::Busy, arena);
        }
        if against.is_some() && order.lane() == Lane::Retry && local.attempt.footprint.bytes() == 0
        {
            arena.add_footprint(local, self.entities);
        }
        let mut inputs = Writers::None;
        for at in local.visits.clone() {
            let (mut visit, is_shared) = (arena.visits[at].clone(), !local.sent.is_empty());
            let (function, result) =
                (visit.function, self.examine(&local.header, &mut visit, arena, is_shared));
            inputs = inputs.and(self.entities[visit.entity].writers);
            (arena.visits[at].validated, arena.visits[at].was_run) =
                (visit.validated, visit.was_run);
            let cause = match result {
                VisitResult::Valid | VisitResult::Postponed => continue,
                VisitResult::Aborts(..) | VisitResult::Fails(Cause::Conflict) => {
                    match self.rerun(local, function, against.is_some(), arena) {
                        Ok(()) => break,
                        Err(cause) => cause,
                    }
                }
                VisitResult::Fails(cause) => cause,
            };
            if is_shared {
                self.announce(&local.header, cause, function);
            }
            return self.defer_or_shed(local, cause, arena);
        }
        if matches!(local.attempt.status, Status::Finished(Ok(_))) {
            if self.cx.policy.crowded.is_some()
                && arena.visits[local.visits.clone()].iter().any(|visit| self.crowds(visit))
            {
                if !local.sent.is_empty() {
                    self.announce(
                        &local.header,
                        Cause::Crowded,
                        local.attempt.transaction.function,
                    );
                }
                return self.defer_or_shed(local, Cause::Crowded, arena);
            }
            // A transaction without remote visits can change only if its inputs do.
            let writers = if local.sent.is_empty() { inputs } else { Writers::Of(chain) };
            for at in local.visits.clone() {
                self.apply(order, &arena.visits[at].clone(), writers, arena);
            }
        }
    }

    /// Checks a visit on the row that it now finds. `is_shared` means that its transaction has
    /// visits on other workers.
    fn examine(
        &mut self,
        header: &VisitHeader,
        visit: &mut Visit,
        arena: &Arena,
        is_shared: bool,
    ) -> VisitResult {
        let additions = arena.additions(visit);
        if !self.escrow.admits(visit.entity, additions, header.allowance, self.entities) {
            return VisitResult::Fails(Cause::Conflict);
        }
        self.groups.catch_up(visit.entity, header.order, self.entities, self.failures);
        let entity = &self.entities[visit.entity];
        let before = entity.current;
        // Each visit with a forecast relies on those before it.
        let is_reserved =
            || self.cx.policy.allocators.is_reserved(self.entities.key(visit.entity).hash());
        let is_strict =
            || self.rules.is_strict && self.cx.policy.is_strict(visit.function) && !is_reserved();
        if is_shared && entity.writers.expose(header.chain) && is_strict() {
            return VisitResult::Fails(Cause::Exposed);
        }
        if self.rules.postpones
            && (entity.lacks_entries
                || entity.visits >= TUNING.commit.hot_visits && !entity.is_root && !is_strict())
        {
            (visit.validated, self.has_postponed) = (None, true);
            return VisitResult::Postponed;
        }
        if visit.validated.is_some_and(|(validated_on, _)| validated_on == before) {
            return VisitResult::Valid;
        }
        if visit.trace.is_empty() {
            return VisitResult::Fails(Cause::Conflict);
        }
        let (key, row) = (self.entities.key(visit.entity), self.entities.row(before));
        if !additions.is_empty()
            && row.small.len() >> header.allowance == 0
            && let Some(after) = add_all(row, additions)
        {
            return self.mark_valid(visit, after);
        }
        if let Some(operations) = arena.operations(visit).filter(|_| !visit.was_run)
            && let Some((after, size)) = operations.apply(key, row)
            && size >> header.allowance == 0
        {
            self.cx.state.charge(key.hash(), Work::Check);
            return self.mark_valid(visit, after);
        }
        let budget_key = BudgetKey {
            entity: key.hash(),
            flow: (visit.function, header.client),
            order: header.order,
        };
        if self.cx.directives.sheds_visit(header.request, visit.function) {
            return VisitResult::Fails(Cause::Overloaded);
        }
        if let Err(cause) = self.budget.admit(budget_key, Some(&mut self.cx.policy.backlogs)) {
            return VisitResult::Fails(cause);
        }
        let Context { runner, state, diagnostics, stats, policy, .. } = &mut *self.cx;
        let trace = &arena.traces[visit.trace.clone()];
        let Checked { verdict, copy, size, output, mut recording, tick, lacks, .. } =
            runner.check(key, header.request, header.is_traced, trace, row);
        let (now, name) = (runner.monitor.elapsed(), (header.order, header.request));
        if runner.slow.was_trial {
            self.budget.resume(now);
        }
        let (took, of_function) = (now - self.budget.since, stats.functions.of(visit.function));
        (of_function.checks, of_function.time) = (of_function.checks + 1, of_function.time + took);
        let with_helpers = took + runner.slow.time.take().unwrap_or_default().used;
        if with_helpers > runner.slow_time {
            diagnostics.note_slow(name, visit.function, key, with_helpers);
        }
        diagnostics.note_check(name, key.hash(), is_shared.then_some(header.chain), &mut recording);
        self.budget.charge(budget_key, now, output);
        policy.note_time(budget_key, took);
        state.charge(key.hash(), Work::Check);
        (stats.checks, visit.was_run) = (stats.checks + 1, true);
        stats.call_time += took * u32::from(!header.order.is_timer());
        let (writer, removed) = (Writer::check(header.order, trace), copy.removed_bytes);
        match verdict {
            Verdict::Interrupted => VisitResult::Fails(Cause::TooLong),
            Verdict::Detour(detour) => VisitResult::Fails(detour.into()),
            _ if lacks.is_some_and(|field| self.park(header, visit.entity, field)) => {
                VisitResult::Fails(Cause::Cold)
            }
            _ if size >> header.allowance > 0 => VisitResult::Fails(Cause::Conflict),
            Verdict::Different => VisitResult::Fails(Cause::Conflict),
            Verdict::Aborted(abort) => {
                visit.validated = Some((before, before));
                VisitResult::Aborts(abort, tick)
            }
            Verdict::Same if self.cx.policy.holds_back(writer, removed, output) => {
                VisitResult::Fails(Cause::Busy)
            }
            // In the serial lane it waits without running again.
            Verdict::Same
                if !header.aborted && !self.cx.policy.huge_writes.admits(header.order, output) =>
            {
                VisitResult::Fails(Cause::TooLong)
            }
            Verdict::Same => self.mark_valid(visit, copy.row),
        }
    }

    /// Has a call wait for a large value that its visit reads, if it may be parked.
    #[cold]
    fn park(&mut self, header: &VisitHeader, entity: EntityId, field: FieldId) -> bool {
        let Context { policy, state, .. } = &mut *self.cx;
        let values = state.absent(self.entities.key(entity), CopyExtent::for_field(field));
        let parks = !values.is_empty() && policy.may_park_for_values(header.order, header.request);
        if parks {
            policy.parking.await_values(header.request, values);
        }
        parks
    }

    /// Whether a valid visit adds what this worker has no room for.
    #[inline(always)]
    fn crowds(&self, visit: &Visit) -> bool {
        self.cx.policy.crowded.zip(visit.validated).is_some_and(|(crowded, (old, new))| {
            crowded.refuses(self.entities.row(old), self.entities.row(new))
        })
    }

    /// Records that a visit is valid on the current row, and produces `row`.
    fn mark_valid(&mut self, visit: &mut Visit, row: Row) -> VisitResult {
        let before = self.entities[visit.entity].current;
        // If the visit produces the same row as last time, later visits need no new check.
        let mut known = [before].into_iter().chain(visit.validated.map(|(_, after)| after));
        let after = known.find(|id| *self.entities.row(*id) == row);
        visit.validated = Some((before, after.unwrap_or_else(|| self.entities.add(row))));
        VisitResult::Valid
    }

    /// Runs a whole transaction again. That succeeds if it would send the same visits, or none.
    fn rerun(
        &mut self,
        local: &mut LocalTransaction,
        function: FunctionId,
        aborts_elsewhere: bool,
        arena: &mut Arena,
    ) -> Result<(), Cause> {
        self.budget.admit(local.attempt.budget_key(), Some(&mut self.cx.policy.backlogs))?;
        let mut held = KeyMap::default();
        for sent in arena.sent(local) {
            sent.copy.into_iter().for_each(|copy| _ = held.push(sent.need.key.to_key(), copy));
        }
        let order = local.header.order;
        let view = &mut |key: &EntityKey, state: &State| match state.owns(key) {
            true => {
                let entity = self.entities.open(key.as_ref(), state);
                self.groups.catch_up(entity, order, self.entities, self.failures);
                Some(self.entities.row(self.entities[entity].current).clone())
            }
            false => held.get(key).map(|version| self.copies.row(*version).clone()),
        };
        let mut run = local.attempt.run(RunMode::Optimistic, view, &mut self.budget, self.cx);
        let state = &*self.cx.state;
        let is_local = run.touches.iter().all(|(key, _)| state.owns(key));
        if run.outcome.is_none()
            || !(is_local || sends_the_same(local, &run, arena, state))
            || Attempt::overflows_log(&run, self.cx)
            || !local.attempt.take_events(&mut run, self.cx)
            || !local.attempt.has_turn(&run, self.cx)
        {
            let cause = if run.needs_serial_rows { Cause::TooLong } else { Cause::Conflict };
            let cause = run.detour.map_or(cause, Cause::from);
            local.attempt.learn(run, None, &mut MissingInput::default(), self.cx);
            return Err(cause);
        }
        let allowance = if is_local { allowance(&run) } else { local.header.allowance };
        local.visits = arena.file(&mut run, self.entities, self.cx);
        let is_admitted = |visit: &Visit| {
            self.escrow.admits(visit.entity, arena.additions(visit), allowance, self.entities)
        };
        if !arena.visits[local.visits.clone()].iter().all(is_admitted) {
            self.cx.runner.discard(run);
            return Err(Cause::Conflict);
        }
        if is_local {
            if !local.sent.is_empty() {
                self.announce(&local.header, Cause::Conflict, function);
            }
            (local.sent, local.header.allowance) = (0..0, allowance);
        }
        local.keep_diagnostics(&mut run, self.cx);
        let outcome = self.cx.runner.discard(run).expect("it ran to its end");
        if is_local || !aborts_elsewhere {
            local.attempt.status = Status::Finished(outcome);
        }
        Ok(())
    }

    #[inline(always)]
    fn apply(&mut self, order: Order, visit: &Visit, writers: Writers, arena: &mut Arena) {
        let entity = &mut self.entities[visit.entity];
        // A postponed visit is treated as a write.
        if visit.validated.is_none_or(|(before, after)| before != after) {
            entity.writers = entity.writers.and(writers);
        }
        if let Some((before, after)) = visit.validated {
            assert_eq!(before, entity.current, "a visit took effect on a row that it had not seen");
            entity.current = after;
            if before != after {
                let unpack = &mut unpack_into(&mut self.unpacked, arena);
                self.groups.guard(visit.entity, order, self.entities, unpack);
            }
        }
    }

    fn defer_or_shed(&mut self, local: &mut LocalTransaction, cause: Cause, arena: &Arena) {
        arena.add_footprint(local, self.entities);
        let spreads = cause == Cause::Conflict && local.sent.is_empty();
        let reason = if spreads { DeferReason::Spreads } else { DeferReason::Failed(cause) };
        local.attempt.defer_or_shed(reason, self.cx);
        if cause == Cause::Conflict && local.attempt.status != Status::Deferred(Lane::Retry) {
            let predicted = arena.sent(local).filter(|sent| sent.copy.is_none());
            predicted.for_each(|sent| self.cx.runner.predictions.doubt(sent.need.key));
        }
    }

    fn announce(
        &mut self,
        &VisitHeader { order, chain, .. }: &VisitHeader,
        cause: Cause,
        function: FunctionId,
    ) {
        let failure = Failure { order, chain, cause };
        self.cx.outbox.summary.failures.push(failure);
        if cause != Cause::Aborts {
            // Later transactions in its chain then need to be neither checked nor announced.
            self.failures.note(failure);
        }
        let late_failures = &mut self.cx.outbox.summary.late_failures;
        if self.rules.reports_late_failures
            && cause <= Cause::Conflict
            && !late_failures.contains(&function)
        {
            late_failures.push(function);
        }
    }
}

fn unpack_into(
    remote_visits: &mut BTreeMap<(Order, EntityId), RemoteVisit>,
    arena: &mut Arena,
) -> impl FnMut(Unpacked) {
    |Unpacked { entity, from, header, trace }| {
        remote_visits.insert(
            (header.order, entity),
            RemoteVisit::new((from, header, trace), None, entity, arena),
        );
    }
}

fn sends_the_same(local: &LocalTransaction, run: &Run, arena: &Arena, state: &State) -> bool {
    let remote = run.touches.iter().filter(|(key, _)| !state.owns(key));
    let visits = remote.map(|(key, touch)| (key.as_ref(), &touch.trace[..]));
    run.aborted() == local.header.aborted
        && allowance(run) >= local.header.allowance
        && visits.eq(arena.sent(local).map(|sent| (sent.need.key, sent.trace)))
}
