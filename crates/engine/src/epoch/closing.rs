//! How an epoch ends: every transaction's fate goes to the owner of its ID.
//!
//! That takes no step of its own. A worker that has nothing else to say in a step *offers* its
//! closing messages, and writes nothing yet. If every worker did, that step was the last. Otherwise
//! the offers are ignored.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::commit::Context;
use crate::commit::{self, Attempt, Borrower, Commit, Demands, Loans, Policy, Status};
use crate::epoch::admission::Fate;
use crate::model::application::OUT_OF_STACK;
use crate::model::encoding::append;
use crate::model::key::KeyRef;
use crate::model::need::Need;
use crate::model::transaction::{Lane, Order, Transaction};
use crate::run::{Footprint, Want};
use crate::step::plan::{Exception, Hints};
use crate::step::post::{Post, likely_messages, messages};
use crate::step::shares::Shares;
use crate::{Answer, Epoch, Facts, Outbox, Plan, Position, Tally};

#[derive(Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    /// To the owner of the request's ID.
    Fate(Order, #[serde(borrow)] Fate<'a>),
    /// To an entity's owner: the next epoch needs a copy, in the sender's lane for retries.
    Fetch(KeyRef<'a>, Need),
    /// The same, for the transaction that will have this place in the serial lane.
    FetchFor(Order, Want<'a>),
    /// To worker 0, which logs the plan.
    Exception(Order, Exception),
    Hints(Footprint),
}

/// What the offers have brought to one worker.
pub(crate) struct Closing<'a> {
    /// Of its admitted calls.
    pub(crate) fates: Vec<(Order, Fate<'a>)>,
    pub(crate) loans: Loans,
    pub(crate) shares: Shares,
    /// Complete only on worker 0.
    pub(crate) plan: Plan,
}

/// Offers this worker's part of the outcome.
pub(crate) fn offer(epoch: Epoch, commit: &mut Commit, cx: &mut Context) {
    let (mut post, mut encoded) = (Post::new(cx.state.placement.workers), Vec::new());
    let rows = commit.rows().map(|(key, old, new)| new.digest(old, key.hash()));
    post.facts.digest = rows.fold(0, u64::wrapping_add);
    let (is_free, mut has_room) = (!cx.directions.is_replay(), Policy::room());
    let mut demands = Demands::default();
    for attempt in commit.attempts() {
        if is_free
            && matches!(attempt.status, Status::Deferred(_))
            && !has_room(&attempt.transaction)
        {
            attempt.status = Status::Shed;
        }
        let Transaction { order, request, record, .. } = attempt.transaction;
        let fate = match (answer(epoch, attempt), &attempt.status) {
            (Some(answer), _) => {
                encoded.clear();
                append(&mut encoded, &answer);
                let facts = &mut post.facts;
                facts.digest =
                    facts.digest.wrapping_add(xxh3_64_with_seed(&encoded, request.short()));
                facts.finished += 1;
                facts.most_epochs = facts.most_epochs.max(order.age() + 1);
                Fate::Finished(&encoded)
            }
            (None, &Status::Deferred(lane)) => {
                post.facts.carried += 1;
                Fate::Deferred(lane, record)
            }
            (None, _) => Fate::Shed,
        };
        post.send(cx.state.owner(request.short()), &Message::Fate(order, fate));
        if let Some(lane) = attempt.wanted_in() {
            ask_for_copies(attempt, lane, &mut post, cx);
            if lane == Lane::Serial {
                demands.push(attempt);
            }
        }
        if let Some(footprint) = attempt.hints() {
            post.send(0, &Message::Hints(footprint.clone()));
        }
        if let Some(exception) = exception(&attempt.status) {
            post.send(0, &Message::Exception(order, exception));
        }
    }
    for (key, need) in commit.popular() {
        post.send(cx.state.owner(key.hash()), &Message::Fetch(key, need));
    }
    post.facts.demands.extend(demands.finish());
    let Outbox { parcels, facts } = post.finish();
    for (to, parcel) in (0..).zip(parcels).filter(|(_, parcel)| !parcel.is_empty()) {
        commit::send_offer(to, &parcel, cx.post);
    }
    cx.post.facts.merge(&facts);
}

fn ask_for_copies(attempt: &Attempt, lane: Lane, post: &mut Post, cx: &Context) {
    for want @ Want { key, need, .. } in attempt.wants() {
        let owner = cx.state.owner(key.hash());
        if lane == Lane::Serial {
            post.send(owner, &Message::FetchFor(attempt.transaction.order.deferred(lane), want));
        } else if owner != cx.state.me || need > Need::Row {
            // Asking itself for a large value has a worker fetch it, if it is only in the store.
            post.send(owner, &Message::Fetch(key, need));
        }
    }
}

/// Reads the last step's offers. `cancelled` are the calls that were not admitted.
pub(crate) fn receive<'a>(offers: &'a [Bytes], facts: &Facts, cancelled: &[Order]) -> Closing<'a> {
    let shares = Shares::divide(&facts.demands, facts.quiet);
    let mut fates = Vec::with_capacity(likely_messages(offers));
    let mut exceptions = Vec::from_iter(cancelled.iter().map(|order| (*order, Exception::Dropped)));
    let (mut loans, mut hints) = (Loans::default(), Hints::default());
    for (from, message) in messages(offers) {
        match message {
            Message::Fate(order, fate) => fates.push((order, fate)),
            Message::Fetch(key, need) => {
                loans.ask(Borrower::Retry(from), Want::to_write(key, need))
            }
            Message::FetchFor(order, want) => loans.ask(Borrower::Serial(shares.of(order)), want),
            Message::Exception(order, exception) => exceptions.push((order, exception)),
            Message::Hints(footprint) => hints.add(&footprint),
        }
    }
    Closing { fates, loans, shares, plan: Plan::encode(exceptions, &hints) }
}

pub(crate) fn count(commit: &mut Commit, tally: &mut Tally) {
    for Attempt { transaction, status, .. } in commit.attempts() {
        let count = match status {
            Status::Finished(Ok(_)) => &mut tally.committed,
            Status::Finished(Err(_)) | Status::SetAside | Status::OutOfStack => &mut tally.aborted,
            Status::Shed => {
                tally.shed += 1;
                continue;
            }
            _ => continue,
        };
        *count += 1;
        let cost = tally.cost(transaction.function);
        cost.finished += 1;
        cost.deferrals = cost.deferrals.saturating_add(transaction.order.age());
        let last = tally.epochs_to_finish.len() - 1;
        tally.epochs_to_finish[last.min(transaction.order.age() as usize)] += 1;
    }
}

/// The final answer, if it has one.
fn answer(epoch: Epoch, attempt: &Attempt) -> Option<Answer<'_>> {
    let position = Position { epoch, rank: attempt.transaction.order.0 };
    match &attempt.status {
        Status::Finished(Ok(result)) => Some(Answer::Committed { position, result }),
        Status::Finished(Err(abort)) => {
            Some(Answer::Aborted { position, code: &abort.code, message: &abort.message })
        }
        Status::SetAside => Some(Answer::set_aside(position)),
        Status::OutOfStack => {
            let (code, message) = OUT_OF_STACK;
            Some(Answer::Aborted { position, code, message })
        }
        Status::Deferred(_) | Status::Shed => None,
        Status::Ready | Status::Elsewhere => unreachable!("a transaction was left without a fate"),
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
