//! An epoch's [opening](crate::epoch::opening), or what it does in place of one.
//!
//! A shard's reader sends each call to the owner of its ID and to the owner of its root at once.
//! The one decides whether it counts ([`dedup`](crate::epoch::dedup)), and the other whether it runs
//! ([`repeats`](crate::epoch::repeats)). Deferred calls come from the owners of their IDs, and the copies
//! that they need from the owners of those entities.

use serde::{Deserialize, Serialize};

use crate::commit::Context;
use crate::commit::{Copy, Forecast, Loans};
use crate::model::expiry::{self, Second};
use crate::model::request::CheckedCall;
use crate::model::transaction::{DeferralHistory, Lane, Order, PackedTransaction, Slot};
use crate::run::erasure::{ERASER, Erasure};
use crate::step::outbox::{OutboxBuilder, likely_messages, messages};
use crate::{Action, Batch, Client, PeerBatch, Refusal, Refusals, Request, RequestHash};

/// A request on its way to the owner of its ID, or an [`Erasure`] to the owner of its entity.
#[derive(Serialize, Deserialize)]
pub(crate) struct Arrival<'a> {
    pub(crate) slot: Slot,
    #[serde(with = "serde_bytes")]
    pub(crate) gateway: [u8; 8],
    pub(crate) hash: RequestHash,
    pub(crate) refusal: Option<Refusal>,
    #[serde(with = "serde_bytes")]
    pub(crate) request: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    Arrival(#[serde(borrow)] Arrival<'a>),
    Transaction(PackedTransaction<'a>),
    Copy(Copy<'a>),
    /// To the owner of a call's root: the call is in the serial lane, so a new one with its ID is a repeat.
    InSerialLane(RequestHash),
    Forecast(Forecast<'a>),
}

/// What the step has brought to one worker.
pub(crate) struct Dispatched<'a> {
    /// This list and `transactions` are both sorted.
    pub(crate) arrivals: Vec<Arrival<'a>>,
    pub(crate) transactions: Vec<PackedTransaction<'a>>,
    pub(crate) copies: Vec<Copy<'a>>,
    pub(crate) forecasts: Vec<Forecast<'a>>,
    pub(crate) in_serial_lane: Vec<RequestHash>,
    pub(crate) erasures: Vec<Erasure>,
}

/// Sends the requests of one shard. Without an opening, all but the transactions are `postponed`.
pub(crate) fn send_input(
    (shard, batches): (u16, &[Batch]),
    refusals: &Refusals,
    postponed: &mut OutboxBuilder,
    cx: &mut Context,
) {
    let mut send = |hash, arrival, cx: &mut Context| {
        let outbox = if cx.directives.skips_opening { &mut *postponed } else { &mut *cx.outbox };
        outbox.send(cx.state.owner(hash), &Message::Arrival(arrival));
    };
    let first = u8::try_from(shard).expect("at most 256 shards");
    let mut slots = (Slot::from(first)..Order::FIRST_TIMER).step_by(256);
    for batch in batches {
        let gateway = batch.gateway().0.to_le_bytes();
        for (Request { ticket, id, action }, request) in batch.encoded() {
            let slot = slots.next().expect("at most 32 MiB of a shard in an epoch");
            let hash = RequestHash::of(&cx.state.secret, id);
            let refusal = refusals.get(&(shard, slot as usize / 256)).copied();
            if batch.gateway() == ERASER {
                // It is never refused, so a replay needs no record of that.
                let entity = Erasure::parse(request).map(|it| it.entity(&cx.state.secret));
                if let Some(entity) = entity {
                    let arrival = Arrival { slot, gateway, hash, refusal: None, request };
                    send(entity.hash(), arrival, cx);
                }
                continue;
            }
            if let (Action::Run(call), None) = (action, refusal) {
                let (client, is_traced) =
                    (Client::of_ticket(ticket), ticket & Request::TRACED != 0);
                let history = DeferralHistory { client, is_traced, ..DeferralHistory::default() };
                send_call(
                    Order::new(slot),
                    (hash, expiry::of(id.as_bytes())),
                    history,
                    call.into(),
                    cx,
                );
                cx.outbox.summary.has_new_calls = true;
            }
            // A check goes last, so that it finds a first attempt that is in the same epoch.
            let slot = if matches!(action, Action::CheckId(_)) { Slot::MAX } else { slot };
            let arrival = Arrival { slot, gateway, hash, refusal, request };
            send(hash.short(), arrival, cx);
        }
    }
}

/// Sends a call to the worker that is to run it.
pub(crate) fn send_call(
    order: Order,
    (request, expires): (RequestHash, Option<Second>),
    history: DeferralHistory,
    call: CheckedCall,
    cx: &mut Context,
) {
    let (function, arguments) = cx.runner.catalog.find(call);
    let key = cx.runner.catalog.entity(function, call.key);
    let call = PackedTransaction::new((order, request), history, key.as_ref(), function, arguments);
    if order.lane() == Lane::Serial {
        cx.outbox.send(cx.state.owner(key.hash()), &Message::InSerialLane(request));
    }
    send_transaction(PackedTransaction { expires, ..call }, cx);
}

#[inline]
pub(crate) fn send_transaction(packed: PackedTransaction, cx: &mut Context) {
    let runner = match packed.order.lane() {
        Lane::Serial => cx.directives.serial_worker_for(packed.order),
        Lane::Retry | Lane::New => cx.state.owner(packed.root.hash()),
    };
    cx.outbox.send(runner, &Message::Transaction(packed));
}

/// Sends the copies and the forecasts that the last epoch asked for.
pub(crate) fn send_copies(loans: Loans, cx: &mut Context) {
    loans.lend(
        cx,
        |cx, to, copy| cx.outbox.send(to, &Message::Copy(copy)),
        |cx, to, forecast| cx.outbox.send(to, &Message::Forecast(forecast)),
    );
}

pub(crate) fn receive(message_batches: &[PeerBatch]) -> Dispatched<'_> {
    let calls = likely_messages(message_batches) / 2;
    let (mut arrivals, mut transactions) = (Vec::with_capacity(calls), Vec::with_capacity(calls));
    let (mut copies, mut forecasts, mut in_serial_lane) = (Vec::new(), Vec::new(), Vec::new());
    for (_, message) in messages(message_batches) {
        match message {
            Message::Arrival(arrival) => arrivals.push(arrival),
            Message::Transaction(packed) => transactions.push(packed),
            Message::Copy(copy) => copies.push(copy),
            Message::Forecast(forecast) => forecasts.push(forecast),
            Message::InSerialLane(request) => in_serial_lane.push(request),
        }
    }
    // This sorts the keys alone, and then moves each message once.
    arrivals.sort_by_cached_key(|arrival: &Arrival| arrival.slot);
    transactions.sort_by_cached_key(|packed: &PackedTransaction| packed.order);
    let erasures = arrivals.extract_if(.., |it| it.gateway == ERASER.0.to_le_bytes());
    let erasures = erasures.filter_map(|it| Erasure::parse(it.request)).collect();
    Dispatched { arrivals, transactions, copies, forecasts, in_serial_lane, erasures }
}
