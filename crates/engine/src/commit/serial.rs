//! One worker's [sublane](crate::step::sublanes) of the serial lane. It runs its transactions one
//! after another, on copies, and sends the entities back. The lane comes first in the order, so
//! what finishes here is final.
//!
//! A transaction that lacks a copy is deferred again, and later ones overtake it. Only a
//! transaction that has stalled repeatedly, or that a replay must finish, blocks the lane while its
//! copies are fetched. That is a *round*, and adds two steps to the epoch.
//!
//! A round does not wait for a large value that is only in the store. But a transaction that reads
//! another such value in every epoch, like a random one, would then never finish. So after many
//! stalls its rounds do wait, and with them the whole epoch.

use std::time::Duration;

use super::attempt::{MissingInput, Scratch, dry_run_again};
use super::budget::Budget;
use super::copies::Copies;
use super::policy::{self, DeferReason};
use super::write_room::Writer;
use super::{Attempt, Message, Status};
use crate::commit::Context;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::map::Spans;
use crate::model::transaction::{Order, PackedTransaction};
use crate::run::{CopyRequest, RunMode, unstable_keys};
use crate::state::State;
use crate::step::failure::Cause;
use crate::tuning::TUNING;
use crate::{Crowded, WorkerIndex};

#[derive(Default)]
pub(super) struct Serial {
    pub(super) copies: Copies,
    queue: Vec<Attempt>,
    done: Vec<Attempt>,
    /// What the large removals so far count for.
    removed_bytes: usize,
    /// The rounds so far.
    rounds: u32,
    /// The time of the isolated retries so far.
    retry_time: Duration,
    /// When the first began.
    began: Option<Duration>,
    /// Owners are reading its fetches in this step, and their copies come in the next.
    is_waiting: bool,
    /// The transaction that blocked the lane in the last round.
    holder: Option<Order>,
    /// Whether it has requested any large value a second time.
    has_asked_again: bool,
    /// The entities whose large values a round has requested, and whether it waited for the store.
    requested_values: KeyMap<bool>,
}

impl Serial {
    pub(super) fn enqueue(&mut self, packed: &PackedTransaction, cx: &mut Context) {
        assert_eq!(cx.state.me, cx.directives.serial_worker_for(packed.order));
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

    /// Makes the second dry runs of the transactions that have received more copies.
    pub(super) fn dry_run_again(&mut self, cx: &mut Context) {
        let view = &mut |key: &EntityKey, _: &State| self.copies.read(key);
        dry_run_again(self.done.iter_mut(), view, cx);
    }

    pub(super) fn step(&mut self, cx: &mut Context) {
        if self.queue.is_empty() {
            return;
        }
        if !std::mem::take(&mut self.is_waiting) {
            self.round(cx);
            self.is_waiting = !self.queue.is_empty();
        }
        cx.outbox.summary.serial_busy = !self.queue.is_empty();
        if self.queue.is_empty() {
            for (key, row) in self.copies.written() {
                cx.outbox.send(cx.state.owner(key.hash()), &Message::Return(key.as_ref(), row));
            }
        }
    }

    fn round(&mut self, cx: &mut Context) {
        let budget = &mut cx.new_budget();
        let held = budget.since - *self.began.get_or_insert(budget.since);
        let (is_quick, done_before) = (held < TUNING.commit.max_quick_hold, self.done.len());
        let (scratch, asked) = (&mut Scratch::default(), &mut KeyMap::default());
        self.queue.sort_by_key(|attempt| attempt.transaction.order);
        self.shed_behind_bad_calls();
        let mut rest = std::mem::take(&mut self.queue).into_iter();
        for mut attempt in rest.by_ref() {
            // The first run may have spread these bytes over many workers, so they go back to the owners.
            if cx.directives.is_replay()
                && self.copies.other_bytes > TUNING.commit.max_copied_value_bytes
            {
                self.copies.give_back(&attempt.footprint, |key, row| {
                    cx.outbox.send(cx.state.owner(key.hash()), &Message::Return(key.as_ref(), row));
                });
                self.queue.push(attempt);
                break;
            }
            let began = budget.since;
            let missing = self.run(&mut attempt, scratch, budget, cx);
            self.retry_time += (budget.since - began) * u32::from(attempt.is_suspect);
            let Some(missing) = missing else {
                self.done.push(attempt);
                continue;
            };
            let reason = missing.reason(|key, extent| {
                let is_new = self.requested_values.get(key) == Some(&false);
                self.copies.has(key.as_ref(), extent) && !(is_new && cx.policy.may_wait_for_store())
            });
            let blocks = blocks_on_store(&attempt, &missing, cx);
            let is_in_store =
                |(key, extent): &(EntityKey, _)| self.copies.has(key.as_ref(), *extent);
            let retry_time = attempt.is_suspect.then_some(self.retry_time);
            let is_quick = is_quick && !attempt.is_suspect;
            let rounds = policy::extra_rounds(&attempt.transaction, retry_time).max(if is_quick {
                policy::rounds_while_quick(&attempt.transaction)
            } else {
                0
            });
            let has_earned = missing.detour.is_none()
                && !matches!(
                    reason,
                    DeferReason::AwaitsStore
                        | DeferReason::TopicBlocked
                        | DeferReason::OverflowsLog
                )
                && (blocks || !missing.values.first().is_some_and(is_in_store))
                && self.rounds < rounds
                && !attempt.transaction.is_out_of_time();
            if attempt.must_finish || has_earned {
                self.copies.drop_values(&attempt.footprint);
                for (key, extent) in missing.values.iter().filter(|_| attempt.must_finish) {
                    let owner = cx.state.owner(key.hash());
                    cx.outbox.send(owner, &Message::Await(key.as_ref(), *extent));
                }
                self.fetch(&attempt, if blocks { &missing.values } else { &[] }, asked, cx);
                missing.entries.inspect(|key| self.fetch_blind_writes(&attempt, key, cx));
                self.queue.push(attempt);
                break;
            }
            if !(attempt.is_suspect || attempt.is_slow || attempt.is_spared_dry_runs(cx))
                && missing.detour.is_none()
                && attempt.transaction.history.stalls >= TUNING.commit.stalls_before_comparing_keys
                && cx.runner.has_unstable_keys(&attempt.transaction, |key| self.copies.read(key))
            {
                attempt.status = Status::Finished(Err(unstable_keys().into()));
                attempt.footprint = Default::default();
            } else {
                attempt.defer_or_shed(reason, cx);
            }
            if attempt.is_suspect && matches!(attempt.status, Status::Deferred(_)) {
                cx.policy.note_deferred_suspect(attempt.transaction.request, &attempt.footprint);
            }
            self.done.push(attempt);
        }
        let holder = self.queue.first().map(|attempt| attempt.transaction.order);
        let dry_runs = match std::mem::replace(&mut self.holder, holder) != holder {
            _ if self.rounds < TUNING.commit.dry_run_rounds => usize::MAX,
            true => (self.done.len() - done_before) * TUNING.commit.dry_runs_per_finished,
            false => 0,
        };
        for (place, mut attempt) in rest.enumerate() {
            let is_ready = attempt.status == Status::Ready && !attempt.is_suspect;
            if place < dry_runs && is_ready && budget.has_room(attempt.budget_key()) {
                let view = &mut |key: &EntityKey, _: &State| self.copies.read(key);
                attempt.footprint = Default::default();
                let mut missing = MissingInput::default();
                attempt.dry_run(RunMode::Exact, view, scratch, &mut missing, budget, cx);
                let blocks = blocks_on_store(&attempt, &missing, cx);
                self.fetch(&attempt, if blocks { &missing.values } else { &[] }, asked, cx);
            }
            self.queue.push(attempt);
        }
        self.rounds += 1;
    }

    /// An interrupted call brings its function's waiting calls here. If it has then hung a worker, each of them
    /// might do so in turn, and no epoch would finish in between.
    fn shed_behind_bad_calls(&mut self) {
        let set_aside = self.queue.iter().filter(|it| it.status == Status::SetAside);
        let bad = Vec::from_iter(set_aside.map(|it| it.transaction.function));
        for attempt in self.queue.iter_mut().filter(|it| bad.contains(&it.transaction.function)) {
            if attempt.status == Status::Ready && !attempt.is_suspect && !attempt.must_finish {
                attempt.status = Status::Shed;
            }
        }
    }

    /// Runs the transaction, and returns what it lacks unless its status is decided.
    fn run(
        &mut self,
        attempt: &mut Attempt,
        scratch: &mut Scratch,
        budget: &mut Budget,
        cx: &mut Context,
    ) -> Option<MissingInput> {
        let view = &mut |key: &EntityKey, _: &State| self.copies.read(key);
        if attempt.status != Status::Ready {
            attempt.dry_run_deferred(RunMode::Exact, view, scratch, budget, cx);
            return None;
        }
        if let Err(cause) = budget.admit(attempt.budget_key(), Some(&mut cx.policy.backlogs)) {
            attempt.defer_or_shed(DeferReason::Failed(cause), cx);
            return None;
        }
        if attempt.is_suspect
            && !attempt.must_finish
            && let Some(footprint) = cx.policy.take_lost_footprint(attempt.transaction.request)
        {
            attempt.footprint = footprint;
            return Some(MissingInput::default());
        }
        let mut run = match attempt.try_run(RunMode::Exact, view, scratch, budget, cx) {
            Ok(run) => run,
            Err(missing) => return Some(missing),
        };
        let must_free = attempt.transaction.history.must_free && !attempt.must_finish;
        if must_free
            && cx.policy.is_short_of_memory
            && !run.frees_memory(|key| self.copies.read(key))
        {
            attempt.status = Status::Shed;
            return None;
        }
        if run.writes().any(|(key, _)| !self.copies.may_write(key.as_ref())) {
            let mut missing = MissingInput::default();
            attempt.learn(run, Some(scratch), &mut missing, cx);
            return Some(missing);
        }
        let crowds = |(worker, crowded): &(WorkerIndex, Crowded)| {
            let mut writes = run.writes().filter(|(key, _)| cx.state.owner(key.hash()) == *worker);
            writes
                .any(|(key, new)| self.copies.read(key).is_some_and(|it| crowded.refuses(&it, new)))
        };
        if cx.policy.all_crowded.iter().any(crowds) {
            attempt.defer_or_shed(DeferReason::Failed(Cause::Crowded), cx);
            return None;
        }
        let removed = run.removed_bytes();
        let is_large_removal = removed > TUNING.commit.large_removal_bytes && !attempt.must_finish;
        if is_large_removal {
            // The entities of every sublane may have one owner, so only an undivided lane can keep count.
            policy::ask_for_whole_lane(&mut attempt.transaction);
        }
        let lacks_room = is_large_removal
            && (cx.directives.sublanes.is_divided() || self.removed_bytes + removed > run.limit);
        if lacks_room
            || cx.policy.holds_back(Writer::run(&attempt.transaction), removed, run.output)
        {
            attempt.learn(run, None, &mut MissingInput::default(), cx);
            attempt.defer_or_shed(DeferReason::Failed(Cause::Busy), cx);
            return None;
        }
        self.removed_bytes += if is_large_removal { removed } else { 0 };
        for (key, touch) in run.touches.iter().skip(1).filter(|_| !run.aborted()) {
            let found = self.copies.version(key).map(|version| self.copies.row(version));
            found.into_iter().for_each(|found| cx.runner.predictions.learn(touch, found));
        }
        run.writes().for_each(|(key, row)| self.copies.write(key, row.clone()));
        self.copies.other_bytes += run.output;
        cx.diagnostics.note_run(attempt.name(), &mut run.recording, |_| true);
        attempt.status = Status::Finished(cx.runner.discard(run).expect("it ran to its end"));
        cx.stats.serial += 1;
        if attempt.is_slow_itself {
            cx.policy.rest(attempt.transaction.flow());
        }
        None
    }

    /// Requests all the keys that the lane has written blindly in an entity's maps. A transaction that
    /// counts a map needs them all, but asks for only one, which would take a round for each.
    fn fetch_blind_writes(&self, attempt: &Attempt, key: &EntityKey, cx: &mut Context) {
        let spans = self.copies.blind_writes(key);
        if !spans.is_empty() {
            let (extent, spans) = (CopyExtent::Row, Spans(&spans));
            let request = CopyRequest { key: key.as_ref(), extent, spans, may_write: false };
            let sublane = cx.directives.sublanes.of(attempt.transaction.order);
            cx.outbox.send(cx.state.owner(key.hash()), &Message::Fetch(sublane, request));
        }
    }

    /// Requests the part of a footprint that the lane lacks. The values in `again` are requested
    /// even if they were before, and their owners wait for the store. So are the values that the
    /// plan's hints name, or a long transaction would wait for the store once for each of them.
    fn fetch(
        &mut self,
        attempt: &Attempt,
        again: &[(EntityKey, CopyExtent)],
        asked: &mut KeyMap<(CopyExtent, bool)>,
        cx: &mut Context,
    ) {
        for CopyRequest { key, extent, .. } in attempt.copy_requests() {
            if extent > CopyExtent::Row && !self.copies.has(key, extent) {
                self.requested_values.set(&key.to_key(), false);
            }
        }
        for (key, extent) in again.iter().filter(|_| !attempt.must_finish) {
            self.requested_values.set(key, true);
            cx.outbox.send(cx.state.owner(key.hash()), &Message::Await(key.as_ref(), *extent));
        }
        let sublane = cx.directives.sublanes.of(attempt.transaction.order);
        let copy_requests = attempt
            .copy_requests()
            .map(|copy_request| (copy_request, self.copies.missing_spans(copy_request)));
        let lacking = copy_requests.filter(|(copy_request, spans)| {
            !self.copies.satisfies(*copy_request) || !spans.is_empty()
        });
        let is_first = !again.is_empty() && !std::mem::replace(&mut self.has_asked_again, true);
        let hints = cx.directives.hints().filter(|_| is_first);
        let hints = hints.filter(|hint| sublane == 0 && hint.extent > CopyExtent::Row);
        let again = again.iter().map(|(key, extent)| (key.as_ref(), *extent));
        let again = again.chain(hints.map(|hint| (hint.key, hint.extent))).map(|(key, extent)| {
            (CopyRequest { may_write: false, ..CopyRequest::to_write(key, extent) }, Vec::new())
        });
        for (copy_request @ CopyRequest { key, extent, may_write, .. }, spans) in
            lacking.chain(again)
        {
            let known = asked.find_ref(key).map(|at| asked[at]);
            let both =
                known.map_or((extent, may_write), |it| (it.0.union(extent), it.1 | may_write));
            if known != Some(both) || !spans.is_empty() {
                asked.set(&key.to_key(), both);
                let copy_request = CopyRequest { spans: Spans(&spans), ..copy_request };
                cx.outbox.send(cx.state.owner(key.hash()), &Message::Fetch(sublane, copy_request));
            }
        }
    }
}

fn blocks_on_store(attempt: &Attempt, missing: &MissingInput, cx: &Context) -> bool {
    attempt.must_finish || cx.policy.blocks_on_store(&attempt.transaction, missing.reach)
}
