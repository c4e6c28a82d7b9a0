//! The end of an epoch: every transaction's disposition goes to the owner of its ID.
//!
//! That needs no step of its own. A worker that is idle in a step *offers* its closing messages,
//! and writes nothing yet. If every worker made an offer, that step was the last. Otherwise the
//! offers are ignored.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::commit::{self, Attempt, Borrower, Commit, Loans, Policy, SerialFootprints, Status};
use crate::commit::{Context, Emitter, ForecastRequest};
use crate::epoch::dedup::Disposition;
use crate::epoch::events::{self, Committed};
use crate::epoch::failed_timers;
use crate::model::application::OUT_OF_STACK;
use crate::model::encoding::{append, read_all};
use crate::model::expiry;
use crate::model::extent::CopyExtent;
use crate::model::key::KeyRef;
use crate::model::map::Spans;
use crate::model::reply::SET_ASIDE;
use crate::model::transaction::{Lane, Order, PackedTransaction, Transaction};
use crate::run::{CopyRequest, Footprint};
use crate::state::Mark;
use crate::step::outbox::{OutboxBuilder, likely_messages, messages};
use crate::step::plan::{Exception, Hints, Started};
use crate::step::sublanes::Sublanes;
use crate::{
    Answer, Diagnostic, Epoch, EpochStats, PeerBatch, Plan, Position, StepSummary, WorkerIndex,
};

#[derive(Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    /// To the owner of the request's ID.
    Disposition(Order, #[serde(borrow)] Disposition<'a>),
    /// To an entity's owner: the next epoch needs a copy, in the sender's lane for retries.
    Fetch(KeyRef<'a>, CopyExtent, Spans<'a>),
    /// The same, for the transaction that will have this place in the serial lane.
    FetchFor(Order, CopyRequest<'a>),
    /// To worker 0, which logs the plan.
    Exception(Order, Exception),
    Hints(Footprint),
    /// To the owner of the entity that emitted it.
    Event(Committed<'a>),
    Timers(Started),
    /// To the owner of the request's ID: encoded [`Diagnostic`]s.
    Diagnostics(Order, #[serde(with = "serde_bytes")] &'a [u8]),
    /// To the owner of the root with this hash: a call has finished.
    Mark(#[serde(with = "postcard::fixint::le")] u64, Mark),
    /// To an entity's owner, beside a `Fetch`.
    Forecast(ForecastRequest<'a>),
}

/// What the offers have brought to one worker.
pub(crate) struct Closing<'a> {
    /// The dispositions of the calls that this worker admitted.
    pub(crate) dispositions: Vec<(Order, Disposition<'a>)>,
    /// Those of the calls that have finished at its entities, each with that entity's hash.
    pub(crate) marks: Vec<(u64, Mark)>,
    /// Those that its entities emitted.
    pub(crate) events: Vec<Committed<'a>>,
    /// Those of the transactions whose IDs it owns, each with its sender.
    pub(crate) diagnostics: Vec<(Order, WorkerIndex, Diagnostic)>,
    pub(crate) loans: Loans,
    pub(crate) sublanes: Sublanes,
    /// Complete only on worker 0.
    pub(crate) plan: Plan,
}

/// Offers this worker's part of the outcome.
pub(crate) fn offer(epoch: Epoch, commit: &mut Commit, timers: &Started, cx: &mut Context) {
    assert!(cx.outbox.is_empty(), "only an idle worker makes an offer");
    let (mut outbox, mut encoded) = (std::mem::take(cx.outbox), Vec::new());
    commit.offer_writes(&mut outbox.summary);
    let (is_free, mut has_room) = (!cx.directives.is_replay(), Policy::room());
    let mut serial_footprints = SerialFootprints::default();
    for attempt in commit.attempts() {
        if is_free
            && matches!(attempt.status, Status::Deferred(_))
            && !has_room(&attempt.transaction)
        {
            attempt.status = Status::Shed;
        }
        let Transaction { order, request, expires, history, .. } = attempt.transaction;
        // An abort may rest on a prediction of the catalog, which a later step refutes. So only this offer
        // takes it for a refusal.
        let mut unrefused = None;
        if cx.runner.time_stands_still
            && matches!(&attempt.status, Status::Finished(Err(abort)) if abort.needs_time())
        {
            attempt.refuse(Answer::TimeStandsStill);
        } else if matches!(&attempt.status, Status::Finished(Err(abort)) if abort.needs_index()) {
            unrefused = Some(std::mem::replace(&mut attempt.status, Status::Shed));
        } else if order.is_timer() {
            report_if_failed(epoch, attempt, &mut outbox, cx);
        } else if is_free
            && let Status::Finished(Err(abort)) = &attempt.status
            && cx.runner.is_for_other_version(&attempt.transaction, abort)
        {
            attempt.refuse(Answer::OtherVersion);
        }
        let disposition = match (answer(epoch, attempt, cx), &attempt.status) {
            (Some(answer), _) => {
                encoded.clear();
                append(&mut encoded, &answer);
                let summary = &mut outbox.summary;
                summary.digest =
                    summary.digest.wrapping_add(xxh3_64_with_seed(&encoded, request.short()));
                summary.finished += 1;
                summary.max_epochs = summary.max_epochs.max(order.age() + 1);
                let time = cx.runner.stamp.time;
                if !(order.is_timer() || expires.is_some_and(|it| expiry::has_passed(it, time))) {
                    let root = attempt.transaction.root.hash();
                    outbox.send(
                        cx.state.owner(root),
                        &Message::Mark(root, Mark::of(request, expires)),
                    );
                }
                Disposition::Finished(&encoded)
            }
            (None, &Status::Deferred(lane)) => {
                outbox.summary.deferred += 1;
                Disposition::Deferred(lane, history)
            }
            (None, _) if unrefused.is_some() => Disposition::Shed(Answer::IndexBuilding),
            (None, _) if attempt.is_blocked => Disposition::TopicBlocked,
            (None, _) if history.must_free => Disposition::Shed(Answer::ShortOfMemory),
            (None, _) => Disposition::Shed(attempt.refusal.unwrap_or(Answer::Shed)),
        };
        outbox.send(cx.state.owner(request.short()), &Message::Disposition(order, disposition));
        if !attempt.events.is_empty() && matches!(attempt.status, Status::Finished(Ok(_))) {
            events::send(Position { epoch, rank: order.0 }, attempt.events.iter(), &mut outbox, cx);
        }
        if let Some(lane) = attempt.wanted_in() {
            ask_for_copies(attempt, lane, &mut outbox, cx);
            if lane == Lane::Serial {
                serial_footprints.push(attempt);
            }
        }
        if let Some(footprint) = attempt.hints() {
            outbox.send(0, &Message::Hints(footprint.clone()));
        }
        if let Some(exception) = exception(&attempt.status) {
            outbox.send(0, &Message::Exception(order, exception));
        }
        if let Some(status) = unrefused {
            attempt.status = status;
        }
    }
    for ((order, request), some) in commit.diagnostics(cx.diagnostics).filter(|_| is_free) {
        encoded.clear();
        some.iter().for_each(|diagnostic| append(&mut encoded, diagnostic));
        outbox.send(cx.state.owner(request.short()), &Message::Diagnostics(order, &encoded));
    }
    if !timers.is_empty() {
        outbox.send(0, &Message::Timers(timers.clone()));
    }
    outbox.summary.wants_opening = commit.wants_opening();
    outbox.summary.serial_footprints.extend(serial_footprints.finish());
    commit::make_offers(&mut outbox);
    *cx.outbox = outbox;
}

/// While the topic takes no events the timer is shed instead, and so runs again. It has had no effect.
fn report_if_failed(
    epoch: Epoch,
    timer: &mut Attempt,
    outbox: &mut OutboxBuilder,
    cx: &mut Context,
) {
    let report = |answer| failed_timers::report(&timer.transaction, answer, cx);
    let Some(report) = answer(epoch, timer, cx).and_then(report) else { return };
    if cx.directives.is_replay()
        || cx.policy.topics.admits(&report, Emitter::Runtime, cx.runner.stamp.time)
    {
        events::send(
            Position { epoch, rank: timer.transaction.order.0 },
            report.iter(),
            outbox,
            cx,
        );
    } else {
        timer.status = Status::Shed;
    }
}

fn ask_for_copies(attempt: &Attempt, lane: Lane, outbox: &mut OutboxBuilder, cx: &Context) {
    for request in attempt.forecast_requests() {
        outbox.send(cx.state.owner(request.key.hash()), &Message::Forecast(request));
    }
    for copy_request @ CopyRequest { key, extent, spans, .. } in attempt.copy_requests() {
        let owner = cx.state.owner(key.hash());
        if lane == Lane::Serial {
            outbox.send(
                owner,
                &Message::FetchFor(attempt.transaction.order.deferred(lane), copy_request),
            );
        } else if owner != cx.state.me || extent > CopyExtent::Row {
            // A worker sends this to itself too if it needs a large value, so that the value is
            // fetched from the store.
            outbox.send(owner, &Message::Fetch(key, extent, spans));
        }
    }
}

/// Reads the last step's offers. `cancelled` are the calls that were not admitted.
pub(crate) fn receive<'a>(
    offers: &'a [PeerBatch],
    summary: &StepSummary,
    cancelled: &[Order],
) -> Closing<'a> {
    let sublanes = Sublanes::divide(&summary.serial_footprints, summary.quiet);
    let mut dispositions = Vec::with_capacity(likely_messages(offers));
    let mut marks = Vec::with_capacity(dispositions.capacity());
    let mut exceptions = Vec::from_iter(cancelled.iter().map(|order| (*order, Exception::Dropped)));
    let (mut loans, mut hints, mut events) = (Loans::default(), Hints::default(), Vec::new());
    let (mut timers, mut diagnostics) = (Started::default(), Vec::new());
    for (from, message) in messages(offers) {
        match message {
            Message::Disposition(order, disposition) => dispositions.push((order, disposition)),
            Message::Fetch(key, extent, spans) => loans
                .ask(Borrower::Retry(from), CopyRequest { key, extent, spans, may_write: true }),
            Message::FetchFor(order, copy_request) => {
                loans.ask(Borrower::Serial(sublanes.of(order)), copy_request)
            }
            Message::Forecast(request) => loans.forecasts.add(from, request),
            Message::Exception(order, exception) => exceptions.push((order, exception)),
            Message::Hints(footprint) => hints.add(&footprint),
            Message::Mark(root, mark) => marks.push((root, mark)),
            Message::Event(event) => events.push(event),
            Message::Diagnostics(order, some) => {
                diagnostics.extend(read_all(some).map(|it| (order, from, it)));
            }
            Message::Timers(started) => started.iter().for_each(|stretch| timers.add(stretch)),
        }
    }
    Closing {
        dispositions,
        marks,
        events,
        diagnostics,
        loans,
        sublanes,
        plan: Plan::encode(exceptions, &timers, &hints),
    }
}

/// The calls that go on to the next epoch at this worker's roots, each with its place in it.
pub(crate) fn staying(commit: &mut Commit, time: u64) -> Vec<Transaction> {
    let deferred = commit.attempts().filter(|it| it.status == Status::Deferred(Lane::Retry));
    // The owner of an ID drops a call that has expired.
    let calls = deferred.map(|it| it.transaction.pack()).filter(|it| {
        !(it.order.is_timer() || it.expires.is_some_and(|second| expiry::has_passed(second, time)))
    });
    calls
        .map(|it| PackedTransaction { order: it.order.deferred(Lane::Retry), ..it }.unpack())
        .collect()
}

pub(crate) fn count(commit: &mut Commit, stats: &mut EpochStats) {
    for Attempt { transaction, status, .. } in commit.attempts() {
        let is_call = u64::from(!transaction.order.is_timer());
        let of_function = stats.functions.of(transaction.function);
        if matches!(status, Status::Finished(Err(abort)) if abort.needs_index()) {
            *status = Status::Shed;
        }
        let abort_code = match status {
            Status::Finished(Ok(_)) => None,
            Status::Finished(Err(abort)) => Some(&*abort.code),
            Status::SetAside => Some(SET_ASIDE),
            Status::OutOfStack => Some(OUT_OF_STACK.0),
            Status::Shed => {
                (stats.shed, of_function.shed) = (stats.shed + is_call, of_function.shed + 1);
                continue;
            }
            _ => continue,
        };
        if let Some(code) = abort_code {
            stats.aborted += is_call;
            of_function.add_aborts(code, 1);
        } else {
            stats.committed += is_call;
            of_function.committed += 1;
        }
        of_function.deferred += u64::from(transaction.order.lane() != Lane::New);
        of_function.serial += u64::from(transaction.order.lane() == Lane::Serial);
        stats.cost(transaction.function).finished += 1;
        let last = stats.epochs_to_finish.len() - 1;
        stats.epochs_to_finish[last.min(transaction.order.age() as usize)] += is_call;
    }
    for (function, cost) in &stats.costs {
        let of_function = stats.functions.of(*function);
        of_function.runs += u64::from(cost.runs);
        of_function.time += cost.time;
    }
}

/// The final answer, if it has one.
fn answer<'a>(epoch: Epoch, attempt: &'a Attempt, cx: &Context) -> Option<Answer<'a>> {
    let position = Position { epoch, rank: attempt.transaction.order.0 };
    match &attempt.status {
        Status::Finished(Ok(result)) => Some(Answer::committed(position, result)),
        Status::Finished(Err(abort)) => {
            let earlier = abort.message.strip_suffix(crate::limits::JOB_ADVICE);
            let message = earlier.filter(|_| cx.directives.is_from_earlier_release);
            let message = message.unwrap_or(&abort.message);
            Some(Answer::Aborted { position, code: &abort.code, message })
        }
        Status::SetAside => {
            Some(Answer::set_aside(position, cx.directives.is_from_earlier_release))
        }
        Status::OutOfStack => {
            let (code, message) = OUT_OF_STACK;
            Some(Answer::Aborted { position, code, message })
        }
        Status::Deferred(_) | Status::Shed => None,
        Status::Ready | Status::Elsewhere => {
            unreachable!("a transaction was left without a disposition")
        }
    }
}

fn exception(status: &Status) -> Option<Exception> {
    match status {
        Status::Deferred(Lane::Serial) => Some(Exception::DeferredToSerial),
        Status::Deferred(_) => Some(Exception::Deferred),
        Status::Shed => Some(Exception::Shed),
        Status::SetAside => Some(Exception::SetAside),
        Status::OutOfStack => Some(Exception::OutOfStack),
        Status::Finished(Err(abort)) if abort.is_out_of_stack() => Some(Exception::OutOfStack),
        _ => None,
    }
}
