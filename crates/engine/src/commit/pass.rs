//! One worker's pass over its own transactions and other workers' visits, in order.
//!
//! Invariant: when a pass has announced and postponed nothing, every visit that was not left out has
//! stood on the row that the visits before it leave.

use std::collections::BTreeMap;
use std::ops::Range;

use super::attempt::Lack;
use super::budget::{Budget, Payer};
use super::copies::Copies;
use super::entities::{Entities, EntityId, Writers};
use super::failures::Failures;
use super::groups::{Groups, Unpacked};
use super::optimistic::{Arena, Guest, Own, Visit, Visitor, allowance};
use super::policy::{HOT_VISITS, Setback};
use super::{Message, Status};
use crate::commit::Context;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::row::Row;
use crate::model::transaction::{Lane, Order};
use crate::run::{Checked, Manner, Run, Verdict, add_all};
use crate::state::{State, Work};
use crate::step::failure::{Cause, Failure};
use crate::{Abort, FunctionId};

#[derive(Clone, Copy)]
pub(super) struct Rules {
    /// Hot entities wait for the next pass, since failures elsewhere would have them checked twice.
    pub(super) postpones: bool,
    /// The policy's strict functions are treated so.
    pub(super) is_strict: bool,
    /// A failure is late, so its function is to become strict.
    pub(super) blames: bool,
}

/// What a pass finds of one visit.
enum Finding {
    Stands,
    Postponed,
    Aborts(Box<Abort>),
    Fails(Cause),
}

pub(super) struct Pass<'a, 'b> {
    rules: Rules,
    entities: &'a mut Entities,
    groups: &'a mut Groups,
    /// The visits that have left their groups in this pass, and have yet to be checked.
    unpacked: BTreeMap<(Order, EntityId), Guest>,
    failures: &'a mut Failures,
    copies: &'a Copies,
    budget: Budget,
    has_postponed: bool,
    cx: &'a mut Context<'b>,
}

impl<'a, 'b> Pass<'a, 'b> {
    /// Says whether it has postponed anything.
    pub(super) fn make(
        rules: Rules,
        own: &mut [Own],
        guests: &mut Vec<Guest>,
        (entities, groups, arena, failures, copies): (
            &'a mut Entities,
            &'a mut Groups,
            &mut Arena,
            &'a mut Failures,
            &'a Copies,
        ),
        cx: &'a mut Context<'b>,
    ) -> bool {
        entities.begin_pass();
        let budget = Budget::new(cx.runner.monitor.elapsed(), !cx.directions.is_replay());
        let (mut unpacked, has_postponed) = (BTreeMap::new(), false);
        groups.begin_pass(entities, &mut unpack_into(&mut unpacked, arena));
        let mut pass =
            Self { rules, entities, groups, unpacked, failures, copies, budget, has_postponed, cx };
        let (mut own, mut rest) = (own.iter_mut().peekable(), guests.iter_mut().peekable());
        let mut checked = Vec::new();
        loop {
            let next_own = own.peek().map_or(Order::END, |own| own.visitor.order);
            let first =
                pass.unpacked.first_key_value().map_or(Order::END, |((order, _), _)| *order);
            if let Some(guest) = rest.next_if(|guest| guest.visitor.order <= next_own.min(first)) {
                pass.guest(guest, arena);
            } else if let Some(own) = own.next_if(|_| next_own < first) {
                pass.own(own, arena);
            } else if let Some((_, mut guest)) = pass.unpacked.pop_first() {
                pass.guest(&mut guest, arena);
                checked.push(guest);
            } else {
                break;
            }
        }
        if !checked.is_empty() {
            checked.iter().for_each(|guest| pass.entities[guest.visit.entity].visits += 1);
            guests.extend(checked);
            guests.sort_by_key(|guest| guest.visitor.order);
        }
        pass.groups.end_pass(pass.entities, pass.failures);
        pass.has_postponed
    }

    fn guest(&mut self, Guest { visitor, from, visit, abort }: &mut Guest, arena: &mut Arena) {
        let against = self.failures.against(visitor.order, visitor.chain);
        if against > Some(Cause::Aborts) {
            return;
        }
        let stood = visit.stood;
        let cause = match (self.examine(visitor, visit, arena, true), &*abort) {
            (Finding::Fails(cause), _) => cause,
            (Finding::Stands | Finding::Postponed, None) => {
                if against.is_none() && !visitor.aborted {
                    self.apply(visitor.order, visit, Writers::Of(visitor.chain), arena);
                }
                return;
            }
            (Finding::Stands, Some(_)) if visit.stood == stood => return,
            (Finding::Aborts(found), Some(known)) if found == *known => return,
            (Finding::Aborts(found), None) => {
                let message = Message::Aborted(visitor.order, &found.code, &found.message);
                self.cx.post.send(*from, &message);
                *abort = Some(found);
                Cause::Aborts
            }
            (_, Some(_)) => Cause::Conflict,
        };
        self.announce(visitor, cause, visit.function);
    }

    fn own(&mut self, own: &mut Own, arena: &mut Arena) {
        if !matches!(own.attempt.status, Status::Finished(_)) {
            return;
        }
        let Visitor { order, chain, .. } = own.visitor;
        let against = match own.sent.is_empty() {
            true => (order >= self.failures.end).then_some(Cause::Conflict),
            false => self.failures.against(order, chain),
        };
        if let Some(cause) = against.filter(|cause| *cause > Cause::Aborts) {
            return self.set_back(own, cause, arena);
        }
        if against.is_some() && order.lane() == Lane::Retry && own.attempt.footprint.bytes() == 0 {
            arena.add_footprint(own, self.entities);
        }
        let mut inputs = Writers::None;
        for at in own.visits.clone() {
            let (mut visit, is_shared) = (arena.visits[at].clone(), !own.sent.is_empty());
            let (function, finding) =
                (visit.function, self.examine(&own.visitor, &mut visit, arena, is_shared));
            inputs = inputs.and(self.entities[visit.entity].writers);
            arena.visits[at].stood = visit.stood;
            let cause = match finding {
                Finding::Stands | Finding::Postponed => continue,
                Finding::Aborts(_) | Finding::Fails(Cause::Conflict) => {
                    match self.rerun(own, function, against.is_some(), arena) {
                        Ok(()) => break,
                        Err(cause) => cause,
                    }
                }
                Finding::Fails(cause) => cause,
            };
            if is_shared {
                self.announce(&own.visitor, cause, function);
            }
            return self.set_back(own, cause, arena);
        }
        if matches!(own.attempt.status, Status::Finished(Ok(_))) {
            // One that has visited nobody can change only if what it read does.
            let writers = if own.sent.is_empty() { inputs } else { Writers::Of(chain) };
            for at in own.visits.clone() {
                self.apply(order, &arena.visits[at].clone(), writers, arena);
            }
        }
    }

    /// Whether a visit stands on the row that it now finds. `is_shared` says that its transaction
    /// has visits on other workers.
    fn examine(
        &mut self,
        visitor: &Visitor,
        visit: &mut Visit,
        arena: &Arena,
        is_shared: bool,
    ) -> Finding {
        self.groups.catch_up(visit.entity, visitor.order, self.entities, self.failures);
        let entity = &self.entities[visit.entity];
        let before = entity.current;
        let is_strict = || self.rules.is_strict && self.cx.policy.is_strict(visit.function);
        if is_shared && entity.writers.expose(visitor.chain) && is_strict() {
            return Finding::Fails(Cause::Exposed);
        }
        if self.rules.postpones && entity.visits >= HOT_VISITS && !entity.is_root && !is_strict() {
            (visit.stood, self.has_postponed) = (None, true);
            return Finding::Postponed;
        }
        if visit.stood.is_some_and(|(stood_on, _)| stood_on == before) {
            return Finding::Stands;
        }
        if visit.trace.is_empty() {
            return Finding::Fails(Cause::Conflict);
        }
        let (key, row) = (self.entities.key(visit.entity), self.entities.row(before));
        let Range { start, end } = visit.additions;
        if start < end
            && row.small.len() >> visitor.allowance == 0
            && let Some(after) = add_all(row, &arena.additions[start as usize..end as usize])
        {
            return self.stand(visit, after);
        }
        let payer = Payer { entity: key.hash(), function: visit.function, order: visitor.order };
        if let Err(cause) = self.budget.admit(payer) {
            return Finding::Fails(cause);
        }
        let Context { runner, state, tally, .. } = &mut *self.cx;
        let trace = &arena.traces[visit.trace.clone()];
        let Checked { verdict, copy, size, output, .. } =
            runner.check(key, visitor.request, trace, row);
        self.budget.charge(payer, runner.monitor.elapsed(), output);
        state.charge(key.hash(), Work::Check);
        tally.checks += 1;
        match verdict {
            _ if size >> visitor.allowance > 0 => Finding::Fails(Cause::Conflict),
            Verdict::Different => Finding::Fails(Cause::Conflict),
            Verdict::Aborted(abort) => {
                visit.stood = Some((before, before));
                Finding::Aborts(abort)
            }
            Verdict::Same => self.stand(visit, copy.row),
        }
    }

    /// Notes that a visit stands on the current row, and leaves this one.
    fn stand(&mut self, visit: &mut Visit, row: Row) -> Finding {
        let before = self.entities[visit.entity].current;
        // Leaving the same row as last time spares the visits behind it.
        let mut known = [before].into_iter().chain(visit.stood.map(|(_, after)| after));
        let after = known.find(|id| *self.entities.row(*id) == row);
        visit.stood = Some((before, after.unwrap_or_else(|| self.entities.add(row))));
        Finding::Stands
    }

    /// Runs a whole transaction again. It goes on if it would send the same visits, or none.
    fn rerun(
        &mut self,
        own: &mut Own,
        function: FunctionId,
        aborts_elsewhere: bool,
        arena: &mut Arena,
    ) -> Result<(), Cause> {
        self.budget.admit(own.attempt.payer())?;
        let mut held = KeyMap::default();
        for sent in arena.sent(own) {
            sent.copy.into_iter().for_each(|copy| _ = held.push(sent.key.to_key(), copy));
        }
        let order = own.visitor.order;
        let view = &mut |key: &EntityKey, state: &State| match state.owns(key) {
            true => {
                let entity = self.entities.open(key.as_ref(), state);
                self.groups.catch_up(entity, order, self.entities, self.failures);
                Some(self.entities.row(self.entities[entity].current).clone())
            }
            false => held.get(key).map(|version| self.copies.row(*version).clone()),
        };
        let mut run = own.attempt.run(Manner::Optimistic, view, &mut self.budget, self.cx);
        let state = &*self.cx.state;
        let is_local = run.touches.iter().all(|(key, _)| state.owns(key));
        if run.outcome.is_none() || !(is_local || sends_the_same(own, &run, arena, state)) {
            own.attempt.learn(run, None, &mut Lack::default(), self.cx);
            return Err(Cause::Conflict);
        }
        if is_local {
            if !own.sent.is_empty() {
                self.announce(&own.visitor, Cause::Conflict, function);
            }
            (own.sent, own.visitor.allowance) = (0..0, allowance(&run));
        }
        own.visits = arena.file(&mut run, self.entities, self.cx.state);
        let outcome = self.cx.runner.discard(run).expect("it ran to its end");
        if is_local || !aborts_elsewhere {
            own.attempt.status = Status::Finished(outcome);
        }
        Ok(())
    }

    fn apply(&mut self, order: Order, visit: &Visit, writers: Writers, arena: &mut Arena) {
        let entity = &mut self.entities[visit.entity];
        // One that was postponed is taken for a write.
        if visit.stood.is_none_or(|(before, after)| before != after) {
            entity.writers = entity.writers.and(writers);
        }
        if let Some((before, after)) = visit.stood {
            assert_eq!(before, entity.current, "a visit took effect on a row that it had not seen");
            entity.current = after;
            if before != after {
                let unpack = &mut unpack_into(&mut self.unpacked, arena);
                self.groups.guard(visit.entity, order, self.entities, unpack);
            }
        }
    }

    fn set_back(&mut self, own: &mut Own, cause: Cause, arena: &Arena) {
        arena.add_footprint(own, self.entities);
        let spreads = cause == Cause::Conflict && own.sent.is_empty();
        let setback = if spreads { Setback::Spreads } else { Setback::Failed(cause) };
        own.attempt.set_back(setback, self.cx);
    }

    fn announce(
        &mut self,
        &Visitor { order, chain, .. }: &Visitor,
        cause: Cause,
        function: FunctionId,
    ) {
        let failure = Failure { order, chain, cause };
        self.cx.post.facts.failures.push(failure);
        if cause != Cause::Aborts {
            // Those behind it in its chain need then be neither checked nor announced.
            self.failures.note(failure);
        }
        let blamed = &mut self.cx.post.facts.blamed;
        if self.rules.blames && cause <= Cause::Conflict && !blamed.contains(&function) {
            blamed.push(function);
        }
    }
}

fn unpack_into(
    guests: &mut BTreeMap<(Order, EntityId), Guest>,
    arena: &mut Arena,
) -> impl FnMut(Unpacked) {
    |Unpacked { entity, from, visitor, trace }| {
        guests.insert((visitor.order, entity), Guest::new((from, visitor, trace), entity, arena));
    }
}

fn sends_the_same(own: &Own, run: &Run, arena: &Arena, state: &State) -> bool {
    let remote = run.touches.iter().filter(|(key, _)| !state.owns(key));
    let visits = remote.map(|(key, touch)| (key.as_ref(), &touch.trace[..]));
    run.aborted() == own.visitor.aborted
        && allowance(run) >= own.visitor.allowance
        && visits.eq(arena.sent(own).map(|sent| (sent.key, sent.trace)))
}
