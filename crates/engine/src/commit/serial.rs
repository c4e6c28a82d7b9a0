//! One worker's [share](crate::step::shares) of the serial lane: it runs its transactions one after
//! another, on copies, and sends the entities back. The lane comes first in the order, so what
//! finishes here is final.
//!
//! A transaction that lacks a copy is deferred again, and the others pass it. Only one that has
//! earned it, or that a replay must finish, holds the lane while its copies are fetched. That is a
//! *round*, and adds two steps to the epoch.

use super::attempt::{Lack, Scratch, look_again};
use super::budget::Budget;
use super::copies::Copies;
use super::policy::{self, Setback};
use super::{Attempt, Message, Status};
use crate::commit::Context;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::need::Need;
use crate::model::transaction::{Order, PackedTransaction};
use crate::run::{Manner, Want};
use crate::state::State;

#[derive(Default)]
pub(super) struct Serial {
    pub(super) copies: Copies,
    queue: Vec<Attempt>,
    done: Vec<Attempt>,
    /// The rounds so far.
    rounds: u32,
    /// Owners are reading its fetches in this step, and their copies come in the next.
    is_waiting: bool,
    /// The transaction that held the lane in the last round.
    holder: Option<Order>,
}

impl Serial {
    pub(super) fn enqueue(&mut self, packed: &PackedTransaction, cx: &Context) {
        assert_eq!(cx.state.me, cx.directions.serial_worker_for(packed.order));
        self.queue.push(Attempt::new(packed, cx));
    }

    /// Prepares for a replay's remainder, whose copies are being asked for in this step.
    pub(super) fn start_again(&mut self) {
        assert!(self.queue.is_empty());
        *self = Self { done: std::mem::take(&mut self.done), is_waiting: true, ..Self::default() };
    }

    pub(super) fn attempts(&mut self) -> impl Iterator<Item = &mut Attempt> {
        assert!(self.queue.is_empty(), "an epoch closed while the serial lane was running");
        self.done.iter_mut()
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Scouts again for the transactions that have been sent more copies.
    pub(super) fn look_again(&mut self, cx: &mut Context) {
        let view = &mut |key: &EntityKey, _: &State| self.copies.read(key);
        look_again(self.done.iter_mut(), view, cx);
    }

    pub(super) fn step(&mut self, cx: &mut Context) {
        if self.queue.is_empty() {
            return;
        }
        if !std::mem::take(&mut self.is_waiting) {
            self.round(cx);
            self.is_waiting = !self.queue.is_empty();
        }
        cx.post.facts.serial_busy = !self.queue.is_empty();
        if self.queue.is_empty() {
            for (key, row) in self.copies.written() {
                cx.post.send(cx.state.owner(key.hash()), &Message::Return(key.as_ref(), row));
            }
        }
    }

    fn round(&mut self, cx: &mut Context) {
        let budget = &mut Budget::new(cx.runner.monitor.elapsed(), !cx.directions.is_replay());
        let (scratch, asked) = (&mut Scratch::default(), &mut KeyMap::default());
        self.queue.sort_by_key(|attempt| attempt.transaction.order);
        let mut rest = std::mem::take(&mut self.queue).into_iter();
        for mut attempt in rest.by_ref() {
            let Some(lack) = self.run(&mut attempt, scratch, budget, cx) else {
                self.done.push(attempt);
                continue;
            };
            let setback = lack.setback(|key, need| self.copies.has(key.as_ref(), need));
            let has_earned = !matches!(setback, Setback::AwaitsStore)
                && self.rounds < policy::extra_rounds(&attempt.transaction, attempt.is_suspect);
            if attempt.must_finish || has_earned {
                self.fetch(&attempt, lack.value.as_ref(), asked, cx);
                self.queue.push(attempt);
                break;
            }
            attempt.set_back(setback, cx);
            self.done.push(attempt);
        }
        // Behind a long transaction, scouting again and again would find nothing new.
        let holder = self.queue.first().map(|attempt| attempt.transaction.order);
        let scouts = std::mem::replace(&mut self.holder, holder) != holder || self.rounds < 4;
        for mut attempt in rest {
            let is_ready = attempt.status == Status::Ready && !attempt.is_suspect;
            if scouts && is_ready && budget.has_room(attempt.payer()) {
                let view = &mut |key: &EntityKey, _: &State| self.copies.read(key);
                attempt.footprint = Default::default();
                attempt.scout(Manner::Exact, view, scratch, &mut Lack::default(), budget, cx);
                self.fetch(&attempt, None, asked, cx);
            }
            self.queue.push(attempt);
        }
        self.rounds += 1;
    }

    /// Returns what it lacks, unless its fate is decided.
    fn run(
        &mut self,
        attempt: &mut Attempt,
        scratch: &mut Scratch,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> Option<Lack> {
        let view = &mut |key: &EntityKey, _: &State| self.copies.read(key);
        if attempt.status != Status::Ready {
            attempt.look_ahead(Manner::Exact, view, scratch, budget, cx);
            return None;
        }
        if let Err(cause) = budget.admit(attempt.payer()) {
            attempt.set_back(Setback::Failed(cause), cx);
            return None;
        }
        let run = match attempt.try_run(Manner::Exact, view, scratch, budget, cx) {
            Ok(run) => run,
            Err(lack) => return Some(lack),
        };
        if run.writes().any(|(key, _)| !self.copies.may_write(key.as_ref())) {
            let mut lack = Lack::default();
            attempt.learn(run, Some(scratch), &mut lack, cx);
            return Some(lack);
        }
        run.writes().for_each(|(key, row)| self.copies.write(key, row.clone()));
        attempt.status = Status::Finished(cx.runner.discard(run).expect("it ran to its end"));
        cx.tally.serial += 1;
        None
    }

    /// Asks for what the lane lacks of a footprint. A value that was in the store is asked for
    /// `again`, since in a replay its owner then waits for it.
    fn fetch(
        &self,
        attempt: &Attempt,
        again: Option<&(EntityKey, Need)>,
        asked: &mut KeyMap<(Need, bool)>,
        cx: &mut Context,
    ) {
        let share = cx.directions.shares.of(attempt.transaction.order);
        let lacking = attempt.wants().filter(|want| !self.copies.satisfies(*want));
        let again =
            again.map(|(key, need)| Want { key: key.as_ref(), need: *need, may_write: false });
        for want @ Want { key, need, may_write } in lacking.chain(again) {
            let known = asked.find_ref(key).map(|at| asked[at]);
            let both = known.map_or((need, may_write), |it| (it.0.max(need), it.1 | may_write));
            if known != Some(both) {
                asked.set(&key.to_key(), both);
                cx.post.send(cx.state.owner(key.hash()), &Message::Fetch(share, want));
            }
        }
    }
}
