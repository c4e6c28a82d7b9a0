//! One worker's two roles in repair: it runs the transactions whose roots it owns, and it checks the
//! visits to its entities.
//!
//! Each step does both in one pass, in order of transaction. So whatever needs only this worker is
//! right at once, and on a single worker repair is just a serial run.

use bytes::Bytes;

use super::attempt::{Attempt, Correction, Status};
use super::crowd::Crowds;
use super::timelines::{PackedVisit, Timelines, VisitId, Visitor};
use super::{Copies, Forecast, MOST_TOUCHES_IN_VAIN, Message, Queue, REPAIR_STEPS, copies};
use crate::closing::{Ending, digest};
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap, KeyRef};
use crate::post::{likely_messages, messages, sorted};
use crate::run::{Footprint, Verdict};
use crate::state::{State, WARMED_AT_ONCE, Work};
use crate::transaction::{Handle, Order, PackedTransaction, Route, Transaction};

/// How many entities a transaction touches, as a guess at how much room to reserve.
const USUAL_VISITS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// As `Repairing`, but the visits to crowded entities are not checked yet. Corrections
    /// elsewhere are about to take some of them back, which would mean checking the rest again.
    Postponing,
    Repairing,
    /// A transaction that would need another round withdraws.
    Draining,
    /// The order is fixed, so nobody withdraws and nobody is turned away.
    Replaying,
}

#[derive(Default)]
pub(super) struct Repair {
    /// In order, so that an index is also a priority.
    attempts: Vec<Attempt>,
    /// Those that must run again.
    to_run: Queue<u32>,
    /// Those that wait for copies.
    waiting: Vec<u32>,
    /// The first that only the serial phase may run, in a replay, where the order cannot change.
    obstacle: Option<Order>,
    any_withdrawn: bool,
    /// By the runs that ended in a withdrawal.
    touches_in_vain: usize,
    timelines: Timelines,
    crowds: Crowds,
    copies: Copies,
}

/// A visit from another worker, or with none, its retraction.
struct Delivery<'a> {
    key: KeyRef<'a>,
    order: Order,
    visit: Option<PackedVisit<'a>>,
}

impl<'a> Delivery<'a> {
    fn new(key: KeyRef<'a>, order: Order, visit: Option<PackedVisit<'a>>) -> Self {
        Self { key, order, visit }
    }
}

impl Repair {
    pub(super) fn new(parcels: &[Bytes], state: &State) -> Self {
        let arrivals = sorted(parcels, |packed: &PackedTransaction| packed.identity.order);
        let mut repair = Self {
            attempts: Vec::with_capacity(arrivals.len()),
            timelines: Timelines::with_capacity(arrivals.len() * USUAL_VISITS),
            ..Self::default()
        };
        for (index, packed) in (0..).zip(arrivals) {
            let runs = packed.route == Route::Ordinary && !packed.suspect;
            repair.attempts.push(Attempt {
                transaction: packed.unpack(),
                status: if runs { Status::Running } else { Status::Withdrawn },
                footprint: Footprint::default(),
                outcome: None,
                corrections: KeyMap::default(),
                queued: false,
            });
            repair.enqueue(index);
            repair.any_withdrawn |= !runs;
            if packed.route == Route::Ordinary && packed.suspect {
                repair.obstacle.get_or_insert(packed.identity.order);
            }
        }
        for some in repair.attempts.chunks(WARMED_AT_ONCE) {
            let roots = some.iter().map(|attempt| &attempt.transaction.root);
            state.warm(roots.clone().map(EntityKey::hash));
            roots.for_each(|root| _ = repair.timelines.open(root.as_ref(), state));
        }
        repair
    }

    /// `steps` have been taken before this one.
    pub(super) fn step(
        &mut self,
        parcels: &[Bytes],
        steps: u32,
        stage: Stage,
        context: &mut Context,
    ) {
        match steps {
            1 => self.crowds = Crowds::form(&mut self.timelines, parcels.len()),
            // Repair may now be cut short, and a crowd knows no row but its last.
            REPAIR_STEPS => std::mem::take(&mut self.crowds).disperse(&mut self.timelines),
            _ => {}
        }
        self.timelines.postpone_crowds(stage == Stage::Postponing);
        self.receive(parcels, context);
        for index in std::mem::take(&mut self.waiting) {
            let mut needs = self.attempts[index as usize].footprint.needs();
            if stage == Stage::Draining || needs.all(|(key, need)| self.copies.has(&key, need)) {
                drop(needs);
                self.enqueue(index);
            } else {
                self.waiting.push(index);
            }
        }
        context.runner.start_clock();
        loop {
            let next = self.to_run.first();
            let order = next.map_or(Order::MAX, |index| self.order(index));
            match (self.timelines.next_stale(order), next) {
                (Some(visit), _) => self.check(visit, stage, context),
                (None, Some(index)) => {
                    self.to_run.pop();
                    self.run(index, stage, context);
                }
                (None, None) if self.crowds.check(stage, &mut self.timelines, context) => break,
                (None, None) => {}
            }
        }

        self.waiting.sort_unstable();
        self.waiting.dedup();
        self.waiting.retain(|&index| {
            let attempt = &self.attempts[index as usize];
            attempt.status == Status::Running && attempt.outcome.is_none()
        });
        let first_waiting = self.waiting.first().map(|&index| self.order(index));
        first_waiting
            .into_iter()
            .chain(self.obstacle)
            .chain(self.timelines.first_postponed())
            .chain(self.crowds.first_postponed(&self.timelines))
            .for_each(|order| context.post.unsettled(order));
        context.post.facts.serial = self.any_withdrawn;
    }

    /// About the work of a [`forecast`](Self::forecast).
    pub(super) fn size(&self) -> usize {
        self.attempts.len() + self.timelines.len()
    }

    /// What [`settle`](Self::settle) would give with nothing unsettled, if all would finish.
    pub(super) fn forecast(&self) -> Option<Forecast<'_>> {
        let outcomes = self.attempts.iter().map(Attempt::finished).collect::<Option<_>>()?;
        Some(Forecast { outcomes, digest: digest(self.timelines.rows(Order::MAX)) })
    }

    /// Ends repair. Returns this worker's timelines, and its transactions that have not settled,
    /// each with the footprint of its last run.
    pub(super) fn settle(
        self,
        unsettled: Option<Order>,
        context: &mut Context,
    ) -> (Timelines, Vec<(Transaction, Footprint)>) {
        let (end, mut withdrawn) = (unsettled.unwrap_or(Order::MAX), Vec::new());
        context.endings.reserve(self.attempts.len());
        let mut has_rescued = false;
        for Attempt { transaction, status, footprint, outcome, .. } in self.attempts {
            let identity = transaction.identity;
            let ending = match status {
                Status::Running if identity.order < end => {
                    let outcome = outcome.expect("a settled transaction has run to its end");
                    Ending::Finished { rank: identity.order, outcome }
                }
                Status::Running | Status::Withdrawn => {
                    withdrawn.push((transaction, footprint));
                    continue;
                }
                Status::Refused(refusal) => super::turn_away(&identity, refusal, &mut has_rescued),
                Status::AwaitsStore => super::wait_for_store(&identity, context),
            };
            context.endings.push((identity, ending));
        }
        context.tally.samples = self.timelines.sample(context.runner.stamp.seed);
        context.tally.samples.extend(self.crowds.sample(context.runner.stamp.seed));
        (self.timelines, withdrawn)
    }

    fn receive(&mut self, parcels: &[Bytes], context: &mut Context) {
        let mut visits = Vec::with_capacity(likely_messages(parcels));
        for (from, message) in messages(parcels) {
            match message {
                Message::Visit(key, visit) => {
                    self.deliver(Delivery::new(key, visit.visitor.order, Some(visit)), &mut visits)
                }
                Message::Retract(key, order) => {
                    self.deliver(Delivery::new(key, order, None), &mut visits)
                }
                Message::Correction(key, index, row) => {
                    let correction = Correction { row: row.unpack(), unanswered: true };
                    self.attempts[index as usize].corrections.set(&key.to_key(), correction);
                    self.enqueue(index);
                }
                Message::Refused(index, refusal) => {
                    self.withdraw(index, Status::Refused(refusal), context)
                }
                Message::Fetch(key, need) => {
                    let key = key.to_key();
                    let timeline = self.timelines.open(key.as_ref(), context.state);
                    context
                        .post
                        .send(from, &copies::copy(&key, need, self.timelines.base(timeline)));
                }
                Message::Copy(key, need, row) => self.copies.receive(key, need, &row),
                Message::Offer(_) => {}
                Message::Withdrawn(_) | Message::Return(..) => {
                    unreachable!("not a message of repair")
                }
            }
        }
        self.file(&visits, context.state);
    }

    #[inline]
    fn deliver<'a>(&mut self, delivery: Delivery<'a>, to_file: &mut Vec<Delivery<'a>>) {
        let Some(crowd) = self.crowds.find(delivery.key) else {
            return to_file.push(delivery);
        };
        crowd.put(delivery.order, delivery.visit, &mut self.timelines);
    }

    fn file(&mut self, visits: &[Delivery], state: &State) {
        self.timelines
            .reserve(visits.chunk_by(|a, b| a.key.hash() == b.key.hash()).count(), visits.len());
        // A transaction may have run twice in one step, so ties stay as they were sent.
        let mut sorted = Vec::from_iter(visits.iter().map(|visit| (visit.order, visit)));
        sorted.sort_by_key(|(order, _)| *order);
        for some in sorted.chunks(WARMED_AT_ONCE) {
            let hashes = some.iter().map(|(_, visit)| visit.key.hash());
            state.warm(hashes.filter(|hash| !self.timelines.may_have(*hash)));
            for (order, Delivery { key, visit, .. }) in some {
                let timeline = self.timelines.open(*key, state);
                match visit {
                    Some(PackedVisit { visitor, trace }) => {
                        self.timelines.put(timeline, *visitor, trace, None)
                    }
                    None => self.timelines.retract(timeline, *order),
                }
            }
        }
    }

    /// As an owner: does this visit stand, on the row that it now finds?
    fn check(&mut self, id: VisitId, stage: Stage, context: &mut Context) {
        let (visit, key, before) = self.timelines.visit(id);
        let Visitor { order, request, attempt: Handle { worker, index }, aborted } = visit.visitor;
        let is_local = worker == context.state.me;
        if is_local && visit.trace.is_empty() {
            return self.enqueue(index);
        }
        if visit.new
            && stage != Stage::Replaying
            && let Some(refusal) = context.runner.rations.refuse(key)
        {
            context.post.send(worker, &Message::Refused(index, refusal));
            context.post.unsettled(order);
            return self.timelines.remove(id);
        }

        context.tally.checks += 1;
        context.state.charge(key.hash(), Work::Check);
        let mut after = before.clone();
        let verdict = context.runner.check(key, request, &visit.trace, &mut after);
        if verdict != Verdict::Same {
            if is_local {
                return self.enqueue(index);
            }
            let row = before.pack(self.timelines.base(visit.timeline));
            context.post.send(worker, &Message::Correction(key.as_ref(), index, row));
            context.post.facts.corrected = true;
            context.post.unsettled(order);
        }
        let keeps_effects = match verdict {
            Verdict::Same => !aborted,
            Verdict::Different => stage != Stage::Draining,
            Verdict::Aborted => false,
        };
        self.timelines.leave(id, keeps_effects.then_some(after));
    }

    /// As the owner of a transaction's root: runs it again, and acts on the outcome.
    fn run(&mut self, index: u32, stage: Stage, context: &mut Context) {
        let attempt = &mut self.attempts[index as usize];
        attempt.queued = false;
        if attempt.status != Status::Running {
            return;
        }
        if self.touches_in_vain > MOST_TOUCHES_IN_VAIN && !attempt.footprint.is_empty() {
            return self.withdraw(index, Status::Withdrawn, context);
        }
        let run = match attempt.rerun(stage, &mut self.timelines, &self.copies, context) {
            Ok(run) if !self.copies.awaits_store(&run) => run,
            Ok(_) => return self.withdraw(index, Status::AwaitsStore, context),
            Err(refusal) => return self.withdraw(index, Status::Refused(refusal), context),
        };
        if stage == Stage::Draining && attempt.needs_another_round(&run, context.state) {
            self.touches_in_vain += run.touches.len();
            self.withdraw(index, Status::Withdrawn, context);
            self.attempts[index as usize].footprint = context.runner.retire(run).0;
            return;
        }
        for (key, need) in run.needs() {
            self.copies.fetch(key, need, context);
        }
        if run.outcome.is_none() {
            self.waiting.push(index);
        }
        attempt.adopt(run, index, &mut self.timelines, context);
    }

    fn withdraw(&mut self, index: u32, status: Status, context: &mut Context) {
        let attempt = &mut self.attempts[index as usize];
        if attempt.status == Status::Running {
            attempt.status = status;
            self.any_withdrawn |= status == Status::Withdrawn;
            attempt.retract(&mut self.timelines, context);
        }
    }

    fn enqueue(&mut self, index: u32) {
        if !std::mem::replace(&mut self.attempts[index as usize].queued, true) {
            self.to_run.push(index);
        }
    }

    fn order(&self, index: u32) -> Order {
        self.attempts[index as usize].transaction.identity.order
    }
}
