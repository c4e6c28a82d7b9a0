//! One transaction during repair, at the worker that runs it.

use super::repair::Stage;
use super::timelines::{PackedVisit, Timelines, Visitor};
use super::{Copies, Message, wire};
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap};
use crate::row::Row;
use crate::run::{Manner, Refusal, Run, Trace};
use crate::state::{State, Work};
use crate::transaction::{Handle, Identity, Transaction};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Status {
    Running,
    /// For the serial phase.
    Withdrawn,
    Refused(Refusal),
    AwaitsStore,
}

/// A transaction that runs here.
pub(super) struct Attempt {
    pub(super) transaction: Transaction,
    pub(super) status: Status,
    /// The latest. While it is `Running`, the owners have a visit for each of these traces.
    pub(super) run: Run,
    pub(super) corrections: KeyMap<Correction>,
    pub(super) queued: bool,
}

pub(super) struct Correction {
    pub(super) row: Row,
    /// The owner is waiting for a new visit, even one that is the same as the last.
    pub(super) unanswered: bool,
}

impl Attempt {
    /// Runs it on the best guesses that this worker has, unless it comes to an entity that has had
    /// its ration. Nobody learns of the run until it is adopted.
    pub(super) fn rerun(
        &self,
        stage: Stage,
        timelines: &mut Timelines,
        copies: &Copies,
        context: &mut Context,
    ) -> Result<Run, Refusal> {
        let Context { state, runner, tally, .. } = context;
        state.charge(self.transaction.root.hash(), Work::Run);
        tally.runs += 1;
        let mut refused = None;
        let run = runner.run(&self.transaction, Manner::Optimistic, false, |key, rations| {
            let is_newcomer = || self.run.touches.get(key).is_none_or(|touch| touch.copy.is_none());
            if stage != Stage::Replaying && rations.is_exhausted(key) && is_newcomer() {
                refused = refused.or_else(|| rations.refuse(key));
                None
            } else if state.owns(key) {
                Some(timelines.read(key, self.transaction.identity.order, state).clone())
            } else {
                copies.read(key, self.corrections.get(key).map(|correction| &correction.row))
            }
        });
        refused.map_or(Ok(run), Err)
    }

    pub(super) fn needs_another_round(&self, run: &Run, state: &State) -> bool {
        let mut touches = run.touches.iter();
        run.outcome.is_none()
            || touches.any(|(key, touch)| self.must_visit(run, key, &touch.trace, state))
    }

    /// Makes `run` the latest, and tells the owners where it differs from the one before.
    pub(super) fn adopt(
        &mut self,
        run: Run,
        index: u32,
        timelines: &mut Timelines,
        context: &mut Context,
    ) {
        let Context { state, post, .. } = context;
        let Identity { order, request, .. } = self.transaction.identity;
        let attempt = Handle { worker: state.me, index };
        let visitor = Visitor { order, request, attempt, aborted: run.aborted() };
        for (key, touch) in run.touches.iter() {
            if let Some(copy) = touch.copy.as_ref().filter(|_| state.owns(key)) {
                let (trace, after) = (Trace::from_slice(&touch.trace), copy.row.clone());
                timelines.put(key, visitor, trace, Some(after), state);
            } else if self.must_visit(&run, key, &touch.trace, state) {
                let visit = PackedVisit { visitor, trace: &touch.trace };
                post.send(state.owner(key.hash()), &Message::Visit(wire(key), visit));
                post.unsettled(order);
            }
        }
        self.corrections.values_mut().for_each(|correction| correction.unanswered = false);
        self.retract(&run, timelines, context);
        self.run = run;
    }

    /// Takes back the visits that the latest run made and `new` does not.
    pub(super) fn retract(&self, new: &Run, timelines: &mut Timelines, context: &mut Context) {
        let order = self.transaction.identity.order;
        let Context { state, post, .. } = context;
        for (key, touch) in self.run.touches.iter() {
            let again = new.touches.get(key);
            if state.owns(key) {
                if again.is_none() {
                    timelines.retract(key, order, state);
                }
            } else if !touch.trace.is_empty() && again.is_none_or(|touch| touch.trace.is_empty()) {
                post.send(state.owner(key.hash()), &Message::Retract(wire(key), order));
                post.unsettled(order);
            }
        }
    }

    /// Whether the entity's owner is another worker, and lacks this visit of `run`.
    fn must_visit(&self, run: &Run, key: &EntityKey, trace: &Trace, state: &State) -> bool {
        let same_as_before = self.run.aborted() == run.aborted()
            && self.run.touches.get(key).is_some_and(|old| old.trace == *trace)
            && self.corrections.get(key).is_none_or(|correction| !correction.unanswered);
        !state.owns(key) && !trace.is_empty() && !same_as_before
    }
}
