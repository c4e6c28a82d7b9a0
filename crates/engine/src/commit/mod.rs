//! The commit rule: run optimistically, check by running again, and defer what is not valid.
//!
//! The goal is the outcome of running an epoch's transactions one at a time, in [`Order`], within a
//! small and fixed number of steps. Each step makes every worker wait for the slowest, so a hard
//! transaction may not add steps. It is *deferred* to the next epoch instead.
//!
//! **Run.** A transaction runs at the owner of its root. It assumes that a call whose result it
//! does not use simply returns, and sends the callee's owner a trace of that *visit*.
//!
//! **Check.** Each owner makes a *pass* over the visits to its entities, in order, and runs each on
//! the state that the previous one left. As in Aria (Lu et al., 2020), owners decide independently
//! and in parallel. As in transaction repair (Veldhuizen, 2014), a changed state is not necessarily
//! a conflict: a visit is *valid* if the entity would have given the same answers. So a thousand
//! debits of one rich account are all valid. Visits that only add to fields, or read fields that
//! nobody writes, are validated in [groups] without a run. Additions to the hottest entities are not
//! even sent: see [escrow].
//!
//! An invalid visit is announced to all workers, and in the next pass every owner leaves that
//! transaction out. When a pass announces nothing, the outcome is the serial one, by induction over
//! the order. Leaving one transaction out can make another fail. [`Policy`] makes that rare, and
//! after `max_passes` everything from the first failure on is deferred at once.
//!
//! **Defer.** A deferred transaction is ordered before all new ones, and gets copies of the
//! entities that it touched, much as after a reconnaissance query in Calvin (Thomson et al., 2012).
//! At first it runs at its root again. If it uses the answer of a hot entity, it gets a [forecast](forecasts)
//! of that. If it keeps conflicting it moves to the [serial
//! lane](serial), which is ordered before everything else and runs in the same steps. Transactions
//! that might conflict there go to the same worker, and others to different workers: see
//! [sublanes](crate::step::sublanes).
//!
//! ```text
//! step  new: Ada buys seat 1, Bob too       deferred: Cy's transfer, in the serial lane
//!  1    the calls go to the seat's owner    the call and both wallets go to one worker
//!  2    Ada's purchase runs, and visits     the transfer runs, and the wallets go back
//!       wallet, promoter and ticket.
//!       Bob's aborts: sold
//!  3    Ada's debit aborts: announced
//!  4    Ada's credit and ticket are left out. Bob's purchase runs again, finds the seat free and
//!       would need visits of its own, so it is deferred. Nobody announces anything: the end
//! ```
//!
//! Only the order affects the outcome. Which transactions are deferred may depend on placement and
//! on clocks, since that choice is recorded in the [`Plan`](crate::Plan). A replay may defer no
//! others, so it hands whatever it could not finish to one *serial worker*, which takes as many
//! steps as it needs.

mod allocators;
mod attempt;
mod budget;
mod context;
mod copies;
mod diagnostics;
mod entities;
mod escrow;
mod failures;
mod forecasts;
mod grantor;
mod groups;
mod huge_writes;
mod loans;
mod optimistic;
mod pass;
mod policy;
mod serial;
mod serial_footprints;
mod topics;
mod visits;
mod write_room;

pub(crate) use allocators::Allocators;
use attempt::SecondDryRun;
pub(crate) use attempt::{Attempt, Status};
pub(crate) use budget::{Budget, BudgetKey};
use bytes::Buf;
pub(crate) use context::Context;
use copies::Copies;
pub(crate) use copies::Copy;
pub(crate) use diagnostics::Diagnostics;
use entities::Entities;
use escrow::Escrow;
pub(crate) use forecasts::{Forecast, ForecastRequest};
use groups::PackedGroup;
pub(crate) use loans::{Borrower, Lent, Loans};
use loans::{LoanBudget, ReplayRoom, Right};
use optimistic::Optimistic;
use pass::Rules;
pub(crate) use policy::Policy;
use serde::{Deserialize, Serialize};
use serial::Serial;
pub(crate) use serial_footprints::SerialFootprints;
pub(crate) use topics::Emitter;
use visits::PackedVisit;
pub(crate) use write_room::WriteRoom;

use crate::model::encoding::append;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap, KeyRef};
use crate::model::map::Spans;
use crate::model::row::{PackedRow, Row};
use crate::model::transaction::{Lane, Order, PackedTransaction};
use crate::run::slow::SlowRuns;
use crate::run::{CopyRequest, Footprint};
use crate::state::State;
use crate::step::escrow::{Grant, Totals};
use crate::step::outbox::{OutboxBuilder, likely_messages, messages};
use crate::step::sublanes::Sublane;
use crate::tuning::TUNING;
use crate::{Abort, Diagnostic, PeerBatch, RequestHash, Sample, StepSummary, WorkerIndex};

#[derive(Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    /// To an entity's owner.
    Visit(#[serde(borrow)] PackedVisit<'a>),
    Group(PackedGroup<'a>),
    /// To the worker that ran a transaction: one of its visits aborts, with this code and message.
    Aborted(Order, &'a str, &'a str),
    /// To an entity's owner: this sublane needs a copy now.
    Fetch(Sublane, CopyRequest<'a>),
    /// To an entity's owner: this lane wants the entity as the next pass leaves it, for a dry run.
    Peek(Lane, KeyRef<'a>, Spans<'a>),
    Copy(Copy<'a>),
    /// From the serial lane to an entity's owner: the entity's new row.
    Return(KeyRef<'a>, PackedRow<'a>),
    /// To the serial worker, in a replay: a transaction that has yet to finish.
    Unfinished(PackedTransaction<'a>),
    /// A message batch for [`closing`](crate::epoch::closing). It takes effect only if every worker
    /// sends one.
    Offer(#[serde(with = "serde_bytes")] &'a [u8]),
    /// To an entity's owner, beside a `Fetch`: get these large values from the store first. In a
    /// replay it also means that they must be sent, however large they are.
    Await(KeyRef<'a>, CopyExtent),
    /// A message batch for the owner of some IDs, in an epoch without an [opening](crate::epoch::opening).
    Requests(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// The entities whose large values should be in memory before these message batches are answered.
pub(crate) fn awaited_values<'a>(
    message_batches: &'a [PeerBatch],
    is_replay: bool,
    state: &'a State,
) -> impl Iterator<Item = (EntityKey, CopyExtent)> + use<'a> {
    let mut room = ReplayRoom::new(state);
    messages(message_batches).filter_map(move |(_, message)| match message {
        Message::Fetch(_, request) if is_replay => {
            let CopyRequest { key, extent, .. } = room.fit(request, state);
            (extent > CopyExtent::Row).then(|| (key.to_key(), extent))
        }
        Message::Await(key, extent) => Some((key.to_key(), extent)),
        _ => None,
    })
}

/// Turns each message batch into an offer.
pub(crate) fn make_offers(outbox: &mut OutboxBuilder) {
    outbox.wrap(|offer, message_batch| append(offer, &Message::Offer(message_batch)));
}

/// Leaves only the contents of the offers among these message batches.
pub(crate) fn keep_offers(message_batches: &mut Vec<PeerBatch>) {
    message_batches.retain_mut(|(_, message_batch)| {
        // A worker that offers sends nothing else.
        let Ok(Message::Offer(offered)) = postcard::from_bytes(message_batch) else { return false };
        message_batch.advance(message_batch.len() - offered.len());
        true
    });
}

/// One worker's part in committing one epoch.
pub(crate) struct Commit {
    phase: Phase,
    entities: Entities,
    optimistic: Optimistic,
    serial: Serial,
    /// The steps until deferred transactions make their second dry run, on the state that the epoch
    /// leaves.
    second_dry_run: Option<u8>,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Visits wait for the serial lane, which comes before them.
    Running,
    /// This many passes have been made.
    Checking(u32),
    /// The serial worker finishes what a replay has left.
    Finishing,
}

/// Whether a worker has anything to send or to do after a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StepActivity {
    /// If every worker is idle, the epoch is over.
    Idle,
    Active,
}

impl Commit {
    /// Runs the transactions that were sent to this worker.
    pub(crate) fn start(
        transactions: &[PackedTransaction],
        (copies, forecasts): (&[Copy], &[Forecast]),
        grants: Vec<Grant>,
        cx: &mut Context,
    ) -> (Self, StepActivity) {
        assert!(
            transactions.is_sorted_by(|a, b| a.order < b.order),
            "two transactions have the same order"
        );
        let (serial, optimistic) = transactions
            .split_at(transactions.partition_point(|it| it.order.lane() == Lane::Serial));
        let mut commit = Self {
            phase: Phase::Running,
            entities: Entities::for_transactions(optimistic.len()),
            optimistic: Optimistic::default(),
            serial: Serial::default(),
            second_dry_run: None,
        };
        commit.optimistic.escrow = Escrow::new(grants, &mut commit.entities, cx.state);
        copies.iter().for_each(|copy| commit.copies(copy.lane).receive(copy));
        for (key, row) in commit.optimistic.copies.all_received() {
            cx.runner.predictions.refresh(key, row);
        }
        serial.iter().for_each(|packed| commit.serial.enqueue(packed, cx));
        commit.serial.step(cx);
        let mut all_forecasts = std::mem::take(&mut cx.lent.forecasts);
        forecasts.iter().for_each(|forecast| all_forecasts.receive(forecast));
        let has_forecast = all_forecasts.begin(&mut commit.entities, cx.state);
        commit.optimistic.run(optimistic, all_forecasts, &mut commit.entities, cx);
        if !commit.serial.is_busy() {
            commit.prepare_second_dry_run(cx);
        }
        // Only a pass finds the transactions that have seen an entity in escrow, or a wrong forecast.
        let has_granted = commit.optimistic.escrow.own().next().is_some();
        let activity = if has_granted || has_forecast { StepActivity::Active } else { commit.activity(cx) };
        (commit, activity)
    }

    /// Whether the step that brought `summary` was the last.
    pub(crate) fn is_over(&self, summary: &StepSummary, cx: &Context) -> bool {
        summary.quiet == cx.state.placement.workers && !self.has_remainder(cx)
    }

    pub(crate) fn step(
        &mut self,
        message_batches: &[PeerBatch],
        summary: &StepSummary,
        cx: &mut Context,
    ) -> StepActivity {
        let peeks = self.receive(message_batches, cx);
        self.optimistic.hear(summary);
        cx.policy.note_late_failures(&summary.late_failures);
        let held_the_lane = self.serial.is_busy() && matches!(self.phase, Phase::Running);
        self.serial.step(cx);
        let waits = matches!(self.phase, Phase::Running) && summary.serial_busy;
        match self.phase {
            Phase::Finishing => {}
            _ if waits => {}
            _ if summary.quiet == cx.state.placement.workers => self.hand_over_remainder(cx),
            Phase::Running => self.pass(1, summary, cx),
            Phase::Checking(passes) => self.pass(passes + 1, summary, cx),
        }
        let mut room = LoanBudget::new(cx.state);
        for (from, lane, key, spans) in peeks {
            let (key, row) = (key.to_key(), self.entities.current(key, cx.state));
            let copy = room.copy(lane, Right::Read, &key, (CopyExtent::Row, spans), row);
            cx.outbox.send(from, &Message::Copy(copy));
        }
        self.second_dry_run = self.second_dry_run.map(|steps| steps.saturating_sub(1));
        if self.second_dry_run.take_if(|steps| *steps == 0 && !waits).is_some() {
            self.serial.dry_run_again(cx);
            self.optimistic.dry_run_again(&mut self.entities, cx);
        }
        if held_the_lane && !self.serial.is_busy() {
            self.prepare_second_dry_run(cx);
        }
        if waits { StepActivity::Active } else { self.activity(cx) }
    }

    /// Whether this is a replay in which some transactions have yet to finish.
    pub(crate) fn has_remainder(&self, cx: &Context) -> bool {
        cx.directives.is_replay()
            && self.optimistic.end() < Order::END
            && !matches!(self.phase, Phase::Finishing)
    }

    /// The transactions whose outcome this worker reports, each lane in order.
    pub(crate) fn attempts(&mut self) -> impl Iterator<Item = &mut Attempt> {
        let all = self.serial.attempts().chain(self.optimistic.attempts());
        all.filter(|attempt| attempt.status != Status::Elsewhere)
    }

    /// Frees the helpers and the turns of the calls that will not run on this worker again.
    pub(crate) fn forget_slow_calls(&mut self, slow: &mut SlowRuns) {
        if slow.is_calm() {
            return;
        }
        for Attempt { transaction, status, .. } in self.attempts() {
            let is_serial = transaction.order.lane() == Lane::Serial;
            if *status != Status::Deferred(if is_serial { Lane::Serial } else { Lane::Retry }) {
                slow.forget((transaction.request, None));
            }
        }
    }

    /// Each entity that the epoch has touched here, with its old and its new row.
    pub(crate) fn rows(&self) -> impl Iterator<Item = (&EntityKey, &Row, &Row)> {
        self.entities.rows()
    }

    /// Sums up this worker's writes, for the case that this step is the last.
    pub(crate) fn offer_writes(&self, summary: &mut StepSummary) {
        summary.digest = self.entities.digest();
        summary.totals = self.optimistic.totals(&self.entities);
    }

    /// Completes the rows of the entities in escrow, after the last step.
    pub(crate) fn settle(&mut self, totals: &Totals, cx: &mut Context) {
        self.optimistic.settle(totals, &mut self.entities, cx);
    }

    /// Adds copies that other workers have not requested, but will probably benefit from.
    pub(crate) fn lend_unasked(&self, loans: &mut Loans) {
        for (to, key, extent) in self.optimistic.worth_lending(&self.entities) {
            loans.ask(Borrower::Retry(to), CopyRequest::to_write(key.as_ref(), extent));
        }
    }

    /// Whether the next epoch should bring copies, or new grants.
    pub(crate) fn wants_opening(&mut self) -> bool {
        self.attempts().any(|attempt| attempt.needs_opening())
            || self.optimistic.worth_lending(&self.entities).next().is_some()
            || self.optimistic.escrow.own().any(|(entity, _)| self.entities[entity].was_needed)
    }

    /// Those of `all` that count if their transactions have finished.
    pub(crate) fn diagnostics<'a>(
        &'a self,
        all: &'a Diagnostics,
    ) -> impl Iterator<Item = ((Order, RequestHash), &'a [Diagnostic])> {
        all.current(|order, chain| self.optimistic.leaves_out(order, chain))
    }

    pub(crate) fn sample(&self, seed: u64, totals: &Totals) -> Vec<Sample> {
        self.optimistic.sample(seed, totals, &self.entities)
    }

    fn copies(&mut self, lane: Lane) -> &mut Copies {
        if lane == Lane::Serial { &mut self.serial.copies } else { &mut self.optimistic.copies }
    }

    fn prepare_second_dry_run(&mut self, cx: &mut Context) {
        let (mut wanted, mut is_stale) = ([Footprint::default(), Footprint::default()], false);
        for attempt in self.attempts() {
            let (dry_run, lane) =
                (attempt.plan_second_dry_run(cx), attempt.transaction.order.lane());
            is_stale |= dry_run.is_some() && cx.lent.has_root_of(&attempt.transaction);
            if dry_run == Some(SecondDryRun::WithCopies) {
                attempt
                    .copy_requests()
                    .for_each(|it| wanted[usize::from(lane == Lane::Serial)].push(it));
            }
        }
        self.second_dry_run = is_stale.then_some(1);
        for (lane, wanted) in [Lane::Retry, Lane::Serial].into_iter().zip(wanted) {
            let (copies, mut asked) = (self.copies(lane), KeyMap::<Vec<u8>>::default());
            let is_own =
                |key: KeyRef| lane != Lane::Serial && cx.state.owner(key.hash()) == cx.state.me;
            for copy_request in wanted.iter().filter(|copy_request| !is_own(copy_request.key)) {
                let spans = copies.missing_spans(copy_request);
                if !spans.is_empty() || !copies.has(copy_request.key, CopyExtent::Row) {
                    let at = asked.find_or_push(&copy_request.key.to_key(), Vec::new);
                    asked[at].extend(spans);
                }
            }
            for (key, spans) in asked.iter() {
                let peek = Message::Peek(lane, key.as_ref(), Spans(spans));
                cx.outbox.send(cx.state.owner(key.hash()), &peek);
                self.second_dry_run = Some(2);
            }
        }
    }

    fn activity(&self, cx: &Context) -> StepActivity {
        let has_work = self.optimistic.has_postponed() || self.second_dry_run.is_some();
        if cx.outbox.is_empty() && !has_work { StepActivity::Idle } else { StepActivity::Active }
    }

    fn pass(&mut self, number: u32, summary: &StepSummary, cx: &mut Context) {
        self.phase = Phase::Checking(number);
        if number == 1 && self.optimistic.escrow.revoke_broken(&mut self.entities) {
            self.optimistic.end_at(Order::AFTER_SERIAL);
            cx.outbox.summary.end = Some(Order::AFTER_SERIAL);
        }
        if number == 2 && !summary.failures.is_empty() {
            cx.policy.note_failures();
        }
        let is_last = number > TUNING.commit.max_passes;
        if is_last {
            // No visit before the first failure depends on any that comes after it.
            summary.failures.iter().for_each(|failure| self.optimistic.end_at(failure.order));
        }
        let is_free = !cx.directives.is_replay() && !is_last;
        let rules = Rules {
            postpones: number == 1 && cx.policy.expects_failures(),
            // The second pass is usually the last, and a visit that is valid in it needs no strict
            // check.
            is_strict: is_free && number != 2,
            reports_late_failures: is_free && number > 1,
        };
        self.optimistic.pass(rules, &mut self.entities, cx);
        assert!(!is_last || cx.outbox.is_empty(), "a visit failed that was valid on the same row");
    }

    fn hand_over_remainder(&mut self, cx: &mut Context) {
        assert!(self.has_remainder(cx), "an epoch went on after its end");
        self.phase = Phase::Finishing;
        self.entities.settle();
        self.serial.start_again();
        let (serial_worker, end) = (cx.directives.serial_worker, self.optimistic.end());
        let unfinished = |it: &&mut Attempt| it.must_finish && it.transaction.order >= end;
        for attempt in self.optimistic.attempts().filter(unfinished) {
            attempt.status = Status::Elsewhere;
            cx.outbox.send(serial_worker, &Message::Unfinished(attempt.transaction.pack()));
            fetch_for_serial_worker(attempt.copy_requests(), cx);
        }
        if cx.state.me == serial_worker {
            fetch_for_serial_worker(cx.directives.hints(), cx);
        }
        cx.outbox.summary.serial_busy = true;
    }

    /// Returns the peeks, with their senders.
    fn receive<'a>(
        &mut self,
        message_batches: &'a [PeerBatch],
        cx: &mut Context,
    ) -> Vec<(WorkerIndex, Lane, KeyRef<'a>, Spans<'a>)> {
        let (mut peeks, mut returned) = (Vec::new(), 0);
        let (is_replay, mut room) = (cx.directives.is_replay(), ReplayRoom::new(cx.state));
        let (mut visits, mut groups, mut loans) = (Vec::new(), Vec::new(), Loans::default());
        for (from, message) in messages(message_batches) {
            match message {
                Message::Visit(visit) => {
                    if visits.is_empty() {
                        visits.reserve(likely_messages(message_batches));
                    }
                    visits.push((from, visit));
                }
                Message::Group(group) => groups.push((from, group)),
                Message::Aborted(order, code, message) => self
                    .optimistic
                    .abort(order, Abort { code: code.into(), message: message.into() }),
                Message::Fetch(sublane, copy_request) if is_replay => {
                    loans.ask(Borrower::Serial(sublane), room.fit(copy_request, cx.state))
                }
                Message::Await(key, extent) if is_replay => {
                    loans.ask(Borrower::Serial(0), CopyRequest::to_write(key, extent))
                }
                Message::Fetch(sublane, copy_request) => {
                    loans.ask(Borrower::Serial(sublane), copy_request)
                }
                Message::Peek(lane, key, spans) => peeks.push((from, lane, key, spans)),
                Message::Copy(copy) => self.copies(copy.lane).receive(&copy),
                Message::Return(key, row) => {
                    returned += row.bytes();
                    self.entities.replace(key, &row, cx.state);
                }
                Message::Unfinished(packed) => self.serial.enqueue(&packed, cx),
                Message::Offer(_) | Message::Await(..) => {}
                Message::Requests(_) => unreachable!("the requests were taken out"),
            }
        }
        if cx.policy.huge_writes.is_huge(returned) {
            cx.policy.huge_writes.close();
        }
        self.optimistic.receive(&visits, &mut self.entities, cx.state);
        self.optimistic.receive_groups(&groups, &mut self.entities, cx.state);
        loans.lend_now(&mut self.entities, cx);
        peeks
    }
}

/// Asks the owners of these entities for copies, on behalf of the serial lane's first sublane.
fn fetch_for_serial_worker<'a>(requests: impl Iterator<Item = CopyRequest<'a>>, cx: &mut Context) {
    for request in requests {
        cx.outbox.send(cx.state.owner(request.key.hash()), &Message::Fetch(0, request));
    }
}
