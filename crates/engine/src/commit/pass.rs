//! One worker's pass over its own transactions and other workers' visits, in order.
//!
//! Invariant: when a pass has announced and postponed nothing, every visit that was not left out has
//! stood on the row that the visits before it leave.

use super::attempt::Lack;
use super::budget::{Budget, Payer};
use super::copies::Copies;
use super::entities::{Entities, Writers};
use super::failures::{Cause, Failure, Failures};
use super::optimistic::{Arena, Guest, Own, Visit, Visitor, allowance};
use super::policy::{HOT_VISITS, Setback};
use super::{Message, Status};
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap};
use crate::run::{Checked, Manner, Run, Verdict};
use crate::state::{State, Work};
use crate::transaction::Lane;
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
        guests: &mut [Guest],
        (entities, arena, failures, copies): (
            &'a mut Entities,
            &mut Arena,
            &'a mut Failures,
            &'a Copies,
        ),
        cx: &'a mut Context<'b>,
    ) -> bool {
        entities.begin_pass();
        let budget = Budget::new(cx.runner.monitor.elapsed(), !cx.directions.is_replay());
        let mut pass = Self { rules, entities, failures, copies, budget, has_postponed: false, cx };
        let mut own = own.iter_mut().peekable();
        for guest in guests {
            while let Some(own) = own.next_if(|own| own.visitor.order < guest.visitor.order) {
                pass.own(own, arena);
            }
            pass.guest(guest, &arena.traces);
        }
        own.for_each(|own| pass.own(own, arena));
        pass.has_postponed
    }

    fn guest(&mut self, Guest { visitor, from, visit, abort }: &mut Guest, traces: &[u8]) {
        let against = self.failures.against(visitor.order, visitor.chain);
        if against > Some(Cause::Aborts) {
            return;
        }
        let stood = visit.stood;
        let cause = match (self.examine(visitor, visit, traces, true), &*abort) {
            (Finding::Fails(cause), _) => cause,
            (Finding::Stands | Finding::Postponed, None) => {
                if against.is_none() && !visitor.aborted {
                    self.apply(visit, Writers::Of(visitor.chain));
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
            let (visit, is_shared) = (&mut arena.visits[at], !own.sent.is_empty());
            inputs = inputs.and(self.entities[visit.entity].writers);
            let function = visit.function;
            let cause = match self.examine(&own.visitor, visit, &arena.traces, is_shared) {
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
            arena.visits[own.visits.clone()].iter().for_each(|visit| self.apply(visit, writers));
        }
    }

    /// Whether a visit stands on the row that it now finds. `is_shared` says that its transaction
    /// has visits on other workers.
    fn examine(
        &mut self,
        visitor: &Visitor,
        visit: &mut Visit,
        traces: &[u8],
        is_shared: bool,
    ) -> Finding {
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
        let key = self.entities.key(visit.entity);
        let payer = Payer { entity: key.hash(), function: visit.function, order: visitor.order };
        if let Err(cause) = self.budget.admit(payer) {
            return Finding::Fails(cause);
        }
        let Context { runner, state, tally, .. } = &mut *self.cx;
        let (trace, row) = (&traces[visit.trace.clone()], self.entities.row(before));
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
            Verdict::Same => {
                // Leaving the same row as last time spares the visits behind it.
                let mut known = [before].into_iter().chain(visit.stood.map(|(_, after)| after));
                let after = known.find(|id| *self.entities.row(*id) == copy.row);
                visit.stood = Some((before, after.unwrap_or_else(|| self.entities.add(copy.row))));
                Finding::Stands
            }
        }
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
        let view = &mut |key: &EntityKey, state: &State| match state.owns(key) {
            true => Some(self.entities.current(key.as_ref(), state).clone()),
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

    fn apply(&mut self, visit: &Visit, writers: Writers) {
        let entity = &mut self.entities[visit.entity];
        // One that was postponed is taken for a write.
        if visit.stood.is_none_or(|(before, after)| before != after) {
            entity.writers = entity.writers.and(writers);
        }
        if let Some((before, after)) = visit.stood {
            assert_eq!(before, entity.current, "a visit took effect on a row that it had not seen");
            entity.current = after;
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

fn sends_the_same(own: &Own, run: &Run, arena: &Arena, state: &State) -> bool {
    let remote = run.touches.iter().filter(|(key, _)| !state.owns(key));
    let visits = remote.map(|(key, touch)| (key.as_ref(), &touch.trace[..]));
    run.aborted() == own.visitor.aborted
        && allowance(run) >= own.visitor.allowance
        && visits.eq(arena.sent(own).map(|sent| (sent.key, sent.trace)))
}
