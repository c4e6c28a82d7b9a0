//! One transaction during repair, at the worker that runs it.

use super::repair::Stage;
use super::timelines::{PackedVisit, Timelines, Visitor};
use super::{Copies, Message};
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap};
use crate::row::Row;
use crate::run::{Footprint, Manner, Outcome, Print, Refusal, Run, Touch};
use crate::state::{State, Work};
use crate::transaction::{Handle, Identity, Order, Transaction};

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
    /// Of its latest run. While it is `Running`, the owners have a visit for each of these traces.
    pub(super) footprint: Footprint,
    /// `None` until a run has had all that it needs.
    pub(super) outcome: Option<Outcome>,
    pub(super) corrections: KeyMap<Correction>,
    pub(super) queued: bool,
}

pub(super) struct Correction {
    pub(super) row: Row,
    /// The owner is waiting for a new visit, even one that is the same as the last.
    pub(super) unanswered: bool,
}

impl Attempt {
    pub(super) fn finished(&self) -> Option<(&Identity, &Outcome)> {
        let outcome = self.outcome.as_ref().filter(|_| self.status == Status::Running)?;
        Some((&self.transaction.identity, outcome))
    }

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
            let is_newcomer =
                || !self.footprint.prints().any(|old| old.held && old.key == key.as_ref());
            if stage != Stage::Replaying && rations.is_exhausted(key) && is_newcomer() {
                refused = refused.or_else(|| rations.refuse(key));
                None
            } else if state.owns(key) {
                let timeline = timelines.open(key.as_ref(), state);
                Some(timelines.read(timeline, self.transaction.identity.order).clone())
            } else {
                copies.read(key, self.corrections.get(key).map(|correction| &correction.row))
            }
        });
        refused.map_or(Ok(run), Err)
    }

    pub(super) fn needs_another_round(&self, run: &Run, state: &State) -> bool {
        let (old, mut touches) = (self.footprint.by_key(), run.touches.iter());
        run.outcome.is_none()
            || touches.any(|(key, touch)| {
                !state.owns(key) && self.must_visit(run, key, &touch.trace, &old)
            })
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
        let old = self.footprint.by_key();
        for (key, Touch { copy, trace, .. }) in run.touches.iter() {
            let owner = state.owner(key.hash());
            if owner == state.me {
                let timeline = timelines.open(key.as_ref(), state);
                timelines.put(timeline, visitor, trace, copy.as_ref().map(|copy| &copy.row));
            } else if self.must_visit(&run, key, trace, &old) {
                post.send(owner, &Message::Visit(key.as_ref(), PackedVisit { visitor, trace }));
                post.unsettled(order);
            }
        }
        retract(order, &old, &run, timelines, context);
        self.corrections.values_mut().for_each(|correction| correction.unanswered = false);
        (self.footprint, self.outcome) = context.runner.retire(run);
    }

    /// Takes back all the visits of its latest run.
    pub(super) fn retract(&self, timelines: &mut Timelines, context: &mut Context) {
        let order = self.transaction.identity.order;
        retract(order, &self.footprint.by_key(), &Run::default(), timelines, context);
    }

    /// Whether the entity's owner, which is another worker, lacks this visit of `run`.
    fn must_visit(&self, run: &Run, key: &EntityKey, trace: &[u8], old: &KeyMap<Print>) -> bool {
        let same_as_before = matches!(self.outcome, Some(Err(_))) == run.aborted()
            && old.get(key).is_some_and(|old| old.trace == trace)
            && self.corrections.get(key).is_none_or(|correction| !correction.unanswered);
        !trace.is_empty() && !same_as_before
    }
}

/// Takes back the visits that the `old` run made and `new` does not.
fn retract(
    order: Order,
    old: &KeyMap<Print>,
    new: &Run,
    timelines: &mut Timelines,
    context: &mut Context,
) {
    let Context { state, post, .. } = context;
    for (key, old) in old.iter() {
        let again = new.touches.get(key);
        if state.owns(key) {
            if again.is_none() {
                let timeline = timelines.open(key.as_ref(), state);
                timelines.retract(timeline, order);
            }
        } else if !old.trace.is_empty() && again.is_none_or(|touch| touch.trace.is_empty()) {
            post.send(state.owner(key.hash()), &Message::Retract(key.as_ref(), order));
            post.unsettled(order);
        }
    }
}
