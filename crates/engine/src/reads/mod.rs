//! Reads: functions that run on the state between two epochs, and are neither logged nor stored.
//!
//! Entities are written only when an epoch closes. So while epoch 8 runs, every worker still has
//! the state that epoch 7 left, and a read can run on it while the worker waits for a step. Its
//! position is the end of epoch 7. Its reply leaves with those of epoch 8, and so only if that cut
//! is accepted.
//!
//! A read that needs another worker's entity is *pinned* to the state that it began on. It fetches
//! copies of that state in the messages of later steps, and runs again when they have arrived.
//! Owners keep [what they overwrite](versions) meanwhile. So a read never conflicts. It starts
//! over only if those versions take too much memory, and then fetches at once all that it had found.
//! It may then also [hold](hold) the start of an epoch, in case its keys have changed.
//!
//! ```text
//! epoch 8, step 1   report.total runs, lacks two wallets, and is pinned to epoch 7
//!          step 2   its worker asks their owners
//! epoch 9, step 1   the owners send both as epoch 7 left them, though epoch 8 has paid from one
//!          step 2   it runs again, and finishes. The reply waits for the cut of epoch 9
//! ```
//!
//! Invariants:
//!
//! - Reads change nothing that an epoch produces. Their messages are added to the message batches
//!   after the commit rule has filled those, and removed before it reads them. Only a hold adds
//!   steps, and those come before anything runs.
//! - Nothing here outlives a view. Gateways resend the reads that have no reply.
//!
//! Left out: when a read may begin, which is what makes it fresh.
//! [`Engine::read`](crate::Engine::read) has the rule.

mod hold;
mod messages;
mod read;
mod reports;
mod router;
mod sources;
mod versions;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use self::hold::Hold;
use self::messages::{Message, ReadId};
use self::read::{Read, Snapshot, Step};
use self::reports::ReadReports;
pub use self::router::Router;
use self::sources::RunSources;
use self::versions::Versions;
use crate::commit::{Budget, BudgetKey, STEP_PATIENCE};
use crate::model::encoding::read_all;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::map::Spans;
use crate::model::request::{CheckedCall, split};
use crate::model::row::{PackedRow, Row};
use crate::model::transaction::{DeferralHistory, Order, PackedTransaction};
use crate::model::waiter::{Answers, Waiter};
use crate::run::{Catalog, Detour, Guesses, RunMode, Runner};
use crate::state::{State, Work};
use crate::step::directives::{Directives, ReadDirective};
use crate::step::failure::Cause;
use crate::step::outbox::OutboxBuilder;
pub(crate) use crate::step::pins::Pins;
use crate::tuning::TUNING;
use crate::{
    Answer, Batch, CallReport, Epoch, GatewayId, Inbox, Monitor, Outbox, PeerBatch, Position,
    Refusal, RequestHash, Reservation, Secret, Stamp, StatsByFunction, WorkerIndex,
};

/// Identifies a read in crash reports, quarantine decisions and strikes, as its ID does a call. A
/// read may be sent again under any label, so the hash covers what it asks. The hash also changes
/// with the application's version and every hour, which ends any decision about it.
pub(crate) fn identify(
    secret: &Secret,
    version: u64,
    time: u64,
    encoded_call: &[u8],
) -> RequestHash {
    let salt =
        u128::from(version) << 64 | u128::from(!(time / TUNING.reads.identity_period_micros));
    RequestHash(secret.identify(encoded_call) ^ salt).of_read()
}

/// One worker's reads, and what it does for those of the others.
pub(crate) struct Reads {
    /// The worker's current state, and the directives of the epoch that left it.
    present: Option<(Snapshot, Directives)>,
    /// Numbers the reads.
    next_id: ReadId,
    unfinished: BTreeMap<ReadId, Read>,
    held_bytes: usize,
    /// Those of them that can run again now, and those that wait for the next epoch.
    ready: Vec<ReadId>,
    postponed: Vec<ReadId>,
    /// Suspect reads to send to the worker that runs their isolated retry.
    isolated_retries: Vec<(WorkerIndex, Read)>,
    /// What other workers' reads have asked for, and has not been sent.
    fetches: VecDeque<(WorkerIndex, ReadId, Epoch, EntityKey, CopyExtent, Vec<u8>)>,
    /// The entities whose large values were asked for in this epoch, and in the last.
    wanted: [KeyMap<CopyExtent>; 2],
    versions: Versions,
    hold: Hold,
    /// The pins of the whole cluster, as of the last step.
    pins: Pins,
    /// The reads' time budget for this epoch, separate from that of calls.
    budget: Budget,
    /// How much longer they may wait for the disk in this epoch, for their roots.
    patience: Duration,
    /// Separate from the guesses of calls, which affect the plan.
    guesses: Guesses,
    answers: Answers,
    /// How many have had an answer since the last epoch.
    answered: usize,
    reports: ReadReports,
    version: u64,
}

/// What running a read works with.
pub(crate) struct Context<'a> {
    pub(crate) state: &'a mut State,
    pub(crate) runner: &'a mut Runner,
    pub(crate) store_is_late: bool,
    /// See [`EpochInput::is_early`](crate::EpochInput::is_early).
    pub(crate) is_early: bool,
}

impl Reads {
    pub(crate) fn new(runner: &Runner) -> Self {
        Self {
            present: None,
            next_id: 0,
            unfinished: BTreeMap::new(),
            held_bytes: 0,
            ready: Vec::new(),
            postponed: Vec::new(),
            isolated_retries: Vec::new(),
            fetches: VecDeque::new(),
            wanted: Default::default(),
            versions: Versions::default(),
            hold: Hold::default(),
            pins: Pins::default(),
            budget: Budget::new(Duration::ZERO, true, Duration::ZERO),
            patience: STEP_PATIENCE,
            guesses: Guesses::new(runner.application.functions().len()),
            answers: Answers::new(Reservation::default()),
            answered: 0,
            reports: ReadReports::default(),
            version: crate::version_hash(runner.application.version()),
        }
    }

    /// Whether any read needs another epoch, even just to release its reply.
    pub(crate) fn is_busy(&self) -> bool {
        self.answered > 0 || self.has_unfinished()
    }

    pub(crate) fn has_unfinished(&self) -> bool {
        !self.unfinished.is_empty() || !self.isolated_retries.is_empty()
    }

    pub(crate) fn identify(&self, secret: &Secret, encoded_call: &[u8]) -> RequestHash {
        let time = self.present.as_ref().map_or(0, |(snapshot, _)| snapshot.stamp.time);
        identify(secret, self.version, time, encoded_call)
    }

    pub(crate) fn wanted(&self) -> impl Iterator<Item = &(EntityKey, CopyExtent)> {
        self.wanted[1].iter()
    }

    pub(crate) fn begin(
        &mut self,
        batch: &Batch,
        refusal: impl Fn(usize) -> Option<Refusal>,
        cx: &mut Context,
    ) {
        // Earlier reads get the budget first.
        self.resume(cx);
        self.budget.resume(cx.runner.monitor.elapsed());
        let (gateway, mut some) =
            (batch.gateway(), Vec::with_capacity(TUNING.state.prefetch_batch));
        let mut requests =
            batch.encoded().map(|(_, request)| split(request)).enumerate().peekable();
        while requests.peek().is_some() {
            for (index, (ticket, _, _, call)) in requests.by_ref().take(TUNING.state.prefetch_batch)
            {
                let waiter = Waiter { gateway, ticket, fingerprint: None };
                match (refusal(index), call) {
                    (Some(Refusal::SendAgain), _) => self.answer(waiter, &Answer::SendAgain),
                    (Some(_), _) => self.answer(waiter, &Answer::Quarantined),
                    (None, None) => self.answer(waiter, &Answer::NotFound),
                    (None, Some(call)) => some.push(self.prepare(waiter, call, cx)),
                }
            }
            let roots = some.iter().map(|read| &read.transaction.root);
            cx.state.warm(roots.filter(|root| cx.state.owns(root)).map(EntityKey::hash));
            some.drain(..).for_each(|read| self.advance(read, cx));
        }
    }

    pub(crate) fn shed(&mut self, batch: &Batch) {
        if self.answered < TUNING.reads.max_unsent_replies {
            for request in batch.requests() {
                let (gateway, ticket) = (batch.gateway(), request.ticket);
                self.answer(Waiter { gateway, ticket, fingerprint: None }, &Answer::Shed);
            }
        }
    }

    fn prepare(&mut self, waiter: Waiter, call: &[u8], cx: &Context) -> Read {
        let request = self.identify(&cx.state.secret, call);
        let call: CheckedCall = postcard::from_bytes(call).expect("its request was decoded");
        let (function, arguments) = cx.runner.catalog.find(call);
        let root = cx.runner.catalog.entity(function, call.key);
        let (order, history, root) = (Order::END, DeferralHistory::default(), root.as_ref());
        let packed = PackedTransaction::new((order, request), history, root, function, arguments);
        self.adopt(waiter, packed, self.budget.since)
    }

    fn adopt(&mut self, waiter: Waiter, packed: PackedTransaction, now: Duration) -> Read {
        self.next_id += 1;
        let transaction = PackedTransaction { order: Order(self.next_id), ..packed }.unpack();
        Read::new(waiter, transaction, now)
    }

    /// Runs a read once, if it may run now, and then answers it or keeps it.
    fn advance(&mut self, mut read: Read, cx: &mut Context) {
        let (present, directives) = self.present.as_ref().expect("reads wait for a first epoch");
        let (present, transaction) = (*present, &read.transaction);
        if transaction.function == Catalog::MISSING {
            return self.answer(read.waiter, &Answer::OtherVersion);
        }
        let position = Position::after(present.epoch);
        let mode = match directives.for_read(transaction, cx.state.placement.workers) {
            // Other calls' writes have wasted some of that time.
            _ if transaction.is_out_of_time() && read.has_restarted => {
                return self.answer(read.waiter, &Answer::Shed);
            }
            _ if transaction.is_out_of_time() => {
                return self.answer(read.waiter, &Answer::set_aside(position, false));
            }
            _ if cx.runner.slow.has_set_aside(transaction.request) => {
                return self.answer(read.waiter, &Answer::set_aside(position, false));
            }
            ReadDirective::Run => RunMode::Exact,
            ReadDirective::IsolatedRetry(worker) if worker == cx.state.me => RunMode::NoGuessing,
            ReadDirective::IsolatedRetry(worker) => {
                return self.isolated_retries.push((worker, read));
            }
            ReadDirective::Wait => return self.postpone(read),
            ReadDirective::Shed => return self.answer(read.waiter, &Answer::Shed),
            ReadDirective::SetAside => {
                return self.answer(read.waiter, &Answer::set_aside(position, false));
            }
        };
        if read.is_computing(cx.runner) {
            return self.wait(read);
        }
        let entity = transaction.root.hash();
        if cx.state.owns(&transaction.root) && !cx.state.fetch(entity, &mut self.patience) {
            return self.postpone(read);
        }
        let flow = (transaction.function, crate::Client::of_ticket(read.waiter.ticket));
        let budget_key = BudgetKey { entity, flow, order: transaction.order };
        let holds_epoch = self.hold.read == Some(read.id());
        match if holds_epoch { Ok(()) } else { self.budget.admit(budget_key, None) } {
            Ok(()) => read.queued_since = None,
            // To shed a read that has begun would waste its runs and its copies.
            Err(_) if read.snapshot.is_some() && !read.is_hopeless(cx.runner.monitor.elapsed()) => {
                self.postponed.push(read.id());
                return self.keep(read);
            }
            Err(cause) => {
                // A longer queue would fill with reads that their gateways have given up.
                let now = cx.runner.monitor.elapsed();
                let waited = now - *read.queued_since.get_or_insert(now);
                return match cause == Cause::Overloaded || waited > TUNING.budget.max_backlog {
                    true => self.answer(read.waiter, &Answer::Shed),
                    false => self.postpone(read),
                };
            }
        }
        let snapshot = read.snapshot.unwrap_or(present);
        let time = (snapshot.stamp, snapshot.time_stands_still);
        let is_metered = read.count_run();
        if is_metered {
            cx.runner.monitor.meter();
        }
        let mut run = cx.runner.with(time, &mut self.guesses, |runner| {
            read.run(
                mode,
                runner,
                |key| self.versions.get(key, snapshot.epoch, present.epoch, cx.state),
                cx.state,
            )
        });
        let now = cx.runner.monitor.elapsed();
        let took = now - self.budget.since;
        let is_counted = self.budget.charge(budget_key, now, run.output) || is_metered;
        let used =
            is_counted.then(|| cx.runner.monitor.take_time_used(read.transaction.request, took));
        cx.state.charge(entity, Work::Check);
        let (position, writes) = (
            Position::after(snapshot.epoch),
            run.writes().next().is_some() || !run.events.is_empty(),
        );
        let in_helpers = cx.runner.slow.time.take().unwrap_or_default();
        self.reports.note_run(&read.transaction, &mut run, (took + in_helpers.used, position), cx);
        if run.detour == Some(Detour::OverLimit) {
            cx.runner.slow.set_aside(read.name());
            return self.answer(read.waiter, &Answer::set_aside(position, false));
        }
        let step = read.learn(&run, snapshot.epoch, cx);
        if !in_helpers.wasted.is_zero() {
            let wasted = cx.runner.monitor.share_of_limit(in_helpers.wasted);
            read.transaction.use_time(wasted, &*cx.runner.monitor);
        }
        if let Some(used) = used.filter(|_| !read.awaits_store && run.detour.is_none()) {
            read.transaction.use_time(used, &*cx.runner.monitor);
        }
        let own = |key: &EntityKey| self.versions.get(key, snapshot.epoch, present.epoch, cx.state);
        let is_unstable = matches!(step, Step::Fetch)
            && mode != RunMode::NoGuessing
            && !cx.runner.slow.knows(read.name())
            && read.count_fetch()
            && (cx.runner)
                .with(time, &mut self.guesses, |it| read.has_unstable_keys(it, own, cx.state));
        let (sources, outcome) = (RunSources::of(&run, read.waiter), cx.runner.discard(run));
        let unstable_keys = is_unstable.then(crate::run::unstable_keys);
        let answer = match (step, &outcome) {
            _ if let Some(crate::Abort { code, message }) = &unstable_keys => {
                Answer::Aborted { position, code, message }
            }
            (Step::Fetch, _) => return self.keep(read),
            (Step::Wait, _) => return self.wait(read),
            (Step::Restart, _) if !read.is_hopeless(now) => return self.keep(read.restarted()),
            (Step::Restart | Step::Shed, _) | (Step::Finish, None) => Answer::Shed,
            (Step::Finish, Some(Ok(_))) if writes => Answer::NotReadOnly,
            (Step::Finish, Some(Ok(result))) => Answer::committed(position, result),
            (Step::Finish, Some(Err(abort))) => match () {
                // A function that is declared read-only may have found that out by itself.
                () if abort.code == "not_read_only" => Answer::NotReadOnly,
                () if cx.runner.is_for_other_version(&read.transaction, abort) => {
                    Answer::OtherVersion
                }
                () if snapshot.time_stands_still && abort.needs_time() => Answer::TimeStandsStill,
                () if abort.needs_index() => Answer::IndexBuilding,
                () => Answer::Aborted { position, code: &abort.code, message: &abort.message },
            },
        };
        match sources {
            Some(sources) => self.answer(read.waiter, &sources.attach(&answer, &mut Vec::new())),
            None => self.answer(read.waiter, &answer),
        }
    }

    fn answer(&mut self, waiter: Waiter, answer: &Answer) {
        self.answers.send(waiter, answer);
        self.answered += 1;
    }

    fn postpone(&mut self, mut read: Read) {
        if read.waits_too_long() {
            return self.answer(read.waiter, &Answer::Shed);
        }
        self.wait(read);
    }

    /// Until the next epoch.
    fn wait(&mut self, read: Read) {
        self.postponed.push(read.id());
        self.keep(read);
    }

    fn keep(&mut self, read: Read) {
        if self.held_bytes + read.bytes() > TUNING.reads.max_held_bytes {
            return self.answer(read.waiter, &Answer::Shed);
        }
        self.held_bytes += read.bytes();
        self.unfinished.insert(read.id(), read);
    }

    fn take(&mut self, id: ReadId) -> Option<Read> {
        self.unfinished.remove(&id).inspect(|read| self.held_bytes -= read.bytes())
    }

    fn resume(&mut self, cx: &mut Context) {
        if !self.ready.is_empty() {
            self.budget.resume(cx.runner.monitor.elapsed());
        }
        self.ready.sort_unstable();
        for id in std::mem::take(&mut self.ready) {
            self.take(id).into_iter().for_each(|read| self.advance(read, cx));
        }
    }

    /// Whether some read may want to hold the next epoch, which takes an opening.
    fn may_hold(&self) -> bool {
        self.unfinished.values().any(|it| it.has_restarted && !it.awaits_store)
    }

    /// Chooses the read that may hold the new epoch.
    pub(crate) fn begin_epoch(&mut self, directives: &Directives, monitor: &dyn Monitor) {
        if directives.is_replay() || directives.skips_opening {
            return;
        }
        let restarted = self.unfinished.values().filter(|it| it.has_restarted && !it.awaits_store);
        let mut awaited = restarted.filter(|it| !it.is_hopeless(monitor.elapsed()));
        self.hold.read =
            awaited.next().filter(|_| self.hold.is_allowed(monitor.elapsed())).map(Read::id);
    }

    /// Whether the epoch is to wait another step for this worker's read.
    fn holds_epoch(&mut self, monitor: &dyn Monitor) -> bool {
        let read = self.hold.read.take().and_then(|id| self.unfinished.get_mut(&id));
        let Some(read) = read.filter(|it| it.awaits_owners()) else { return false };
        read.has_used_hold = !self.hold.is_allowed(monitor.elapsed());
        self.hold.read = (!read.has_used_hold).then(|| read.id());
        self.hold.read.is_some()
    }

    /// Takes the reads' part out of a step's inbox.
    pub(crate) fn receive(&mut self, inbox: &mut Inbox, monitor: &dyn Monitor) {
        self.hold.note_step(inbox.summary.waits_for_read, || monitor.elapsed());
        self.pins = inbox.summary.pins;
        for (from, message_batch) in &mut inbox.message_batches {
            let Some(ours) = messages::extract(message_batch) else { continue };
            read_all(&ours).for_each(|message| self.hear(*from, message, monitor));
        }
    }

    fn hear(&mut self, from: WorkerIndex, message: Message, monitor: &dyn Monitor) {
        match message {
            Message::Fetch { read, epoch, key, extent, spans } => {
                self.fetches.push_back((from, read, epoch, key.to_key(), extent, spans.0.into()));
            }
            Message::Copy { read: id, key, extent, row } => {
                let Some(mut read) = self.take(id) else { return };
                if read.receive(key, extent, row) {
                    self.ready.push(id);
                }
                self.keep(read);
            }
            Message::IsolatedRetry { gateway, ticket, transaction } => {
                let waiter = Waiter { gateway, ticket, fingerprint: None };
                let read = self.adopt(waiter, transaction, monitor.elapsed());
                self.ready.push(read.id());
                self.keep(read);
            }
        }
    }

    /// Runs the reads whose copies have come, and adds the reads' part to a step's outbox.
    pub(crate) fn send(&mut self, outbox: &mut Outbox, cx: &mut Context) {
        if !self.has_unfinished() && self.fetches.is_empty() {
            return;
        }
        self.resume(cx);
        let present = self.present.as_ref().expect("reads wait for a first epoch").0;
        let mut builder = OutboxBuilder::new(cx.state.placement.workers);
        for read in self.unfinished.values_mut() {
            read.fetch(present, |key, message| builder.send(cx.state.owner(key.hash()), message));
            outbox.summary.pins.merge(Pins::of(read.snapshot.map(|snapshot| snapshot.epoch)));
        }
        outbox.summary.wants_opening |= self.may_hold();
        outbox.summary.waits_for_read = self.holds_epoch(&*cx.runner.monitor);
        for (worker, read) in self.isolated_retries.drain(..) {
            let Waiter { gateway, ticket, .. } = read.waiter;
            builder.send(
                worker,
                &Message::IsolatedRetry { gateway, ticket, transaction: read.transaction.pack() },
            );
        }
        let mut sent = 0;
        while sent < TUNING.reads.max_sent_bytes
            && let Some((to, read, epoch, key, extent, spans)) = self.fetches.pop_front()
        {
            let row = self.lend(&key, extent, epoch, present.epoch, cx.state);
            sent += row.as_ref().map_or(0, |row| read::bytes(row, extent));
            let row = row
                .as_ref()
                .map(|row| row.pack(extent, Spans(&spans), TUNING.reads.max_sent_bytes));
            sent += row.as_ref().map_or(0, PackedRow::entry_bytes);
            builder.send(to, &Message::Copy { read, key: key.as_ref(), extent, row });
        }
        messages::enclose(builder.finish().message_batches, &mut outbox.message_batches);
    }

    /// An entity as `epoch` left it, unless that is lost. A value that is only in the store is
    /// fetched, and the read asks again.
    fn lend(
        &mut self,
        key: &EntityKey,
        extent: CopyExtent,
        epoch: Epoch,
        present: Epoch,
        state: &State,
    ) -> Option<Row> {
        let row = self.versions.get(key, epoch, present, state)?;
        if row.values_within(extent).all(|(_, large)| large.value().is_some()) {
            return Some(row);
        }
        let at = self.wanted[0].find_or_push(key, || extent);
        self.wanted[0][at] = extent.union(self.wanted[0][at]);
        // The store has only what has not been overwritten.
        (row.large_fields() == state.read(key).large_fields()).then_some(row)
    }

    /// Keeps what the closing epoch is about to overwrite, if any read may ask for it.
    pub(crate) fn before_writes<'a>(
        &mut self,
        rows: impl Iterator<Item = (&'a EntityKey, &'a Row, &'a Row)>,
    ) {
        let present = self.present.as_ref().map_or(0, |(snapshot, _)| snapshot.epoch);
        self.versions.keep(self.pins, present, rows);
    }

    /// Adds the log lines and the counts since the last epoch to those of calls.
    pub(crate) fn report(&mut self, calls: &mut Vec<CallReport>, functions: &mut StatsByFunction) {
        let reports = std::mem::take(&mut self.reports);
        calls.extend(reports.calls);
        reports.functions.0.iter().for_each(|(function, stats)| functions.of(*function).add(stats));
    }

    /// Moves on to the state that `epoch` has left. Returns the replies that wait for its cut, and
    /// how many they are.
    pub(crate) fn close(
        &mut self,
        (epoch, stamp): (Epoch, Stamp),
        directives: Directives,
        cx: &mut Context,
    ) -> (Vec<(GatewayId, Bytes)>, usize) {
        let time_stands_still = cx.runner.time_stands_still;
        self.present = Some((Snapshot { epoch, stamp, time_stands_still }, directives));
        self.wanted[1] = std::mem::take(&mut self.wanted[0]);
        if !self.is_busy() {
            return (Vec::new(), 0);
        }
        self.resume(cx);
        (self.ready, self.patience) = (std::mem::take(&mut self.postponed), STEP_PATIENCE);
        self.budget = Budget::new(Duration::ZERO, true, Duration::ZERO);
        let answers = std::mem::replace(&mut self.answers, Answers::new(Reservation::default()));
        (answers.finish(), std::mem::take(&mut self.answered))
    }
}

/// The part of a message batch that belongs to the epoch.
pub(crate) fn without_reads((from, message_batch): &PeerBatch) -> PeerBatch {
    let mut rest = message_batch.clone();
    messages::extract(&mut rest);
    (*from, rest)
}
