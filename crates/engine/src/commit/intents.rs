//! What a deferred transaction will do at [allocators](super::allocators), if its next run is like its last.
//!
//! A [forecast](super::forecasts) depends on which of the transactions before it abort, and a run that has only
//! assumed its other calls to return cannot tell. So if its function has lately aborted, it sends those calls to
//! their owners as *probes*, while the epoch's visits travel. An owner answers only a probe that aborts.

use serde::{Deserialize, Serialize};

use super::Message;
use super::context::Context;
use super::forecasts::{Replaced, may_rehearse, rehearse};
use crate::model::key::{EntityKey, KeyRef};
use crate::model::transaction::{Lane, Order, Transaction};
use crate::run::{Origin, Run, TouchedEntity, trace_of_root};
use crate::tuning::TUNING;
use crate::{Client, RequestHash, WorkerIndex};

pub(crate) struct Intent {
    /// Each entity with a trace, and whether the transaction uses an allocator's answer there.
    visits: Vec<(EntityKey, Vec<u8>, bool)>,
    pub(super) aborts: bool,
    /// It will probably know by the end of the epoch whether it aborts.
    is_sure: bool,
}

/// A request for a forecast, or a probe.
#[derive(Serialize, Deserialize)]
pub(crate) struct IntendedVisit<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    pub(super) call: IntendedCall,
    #[serde(with = "serde_bytes")]
    pub(super) trace: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct IntendedCall {
    /// Its place in the epoch in which the owner runs the visit.
    pub(super) order: Order,
    pub(super) request: RequestHash,
    pub(super) client: Client,
    pub(super) aborts: bool,
    pub(super) allocates: bool,
}

impl IntendedCall {
    fn of(&Transaction { order, request, history, .. }: &Transaction) -> Self {
        Self { order, request, client: history.client, aborts: false, allocates: false }
    }
}

impl Intent {
    /// `None` if the run has allocated nothing, or its transaction is to get no forecast.
    #[inline]
    pub(super) fn of(run: &Run, transaction: &Transaction, cx: &mut Context) -> Option<Box<Self>> {
        if cx.policy.allocators.are_none() { None } else { Self::find(run, transaction, cx) }
    }

    #[inline(never)]
    fn find(run: &Run, transaction: &Transaction, cx: &mut Context) -> Option<Box<Self>> {
        let Transaction { order, function, history, .. } = *transaction;
        if cx.directives.is_replay()
            || order.lane() == Lane::Serial
            || history.intents >= TUNING.forecasts.max_intents
            || history.must_free
            || history.is_slow
        {
            return None;
        }
        let (allocators, mut visits) = (&mut cx.policy.allocators, Vec::new());
        for (at, (key, touch)) in run.touches.iter().enumerate().filter(|(_, it)| writes(&it.1)) {
            let allocates =
                at > 0 && allocators.includes(touch.function) && touch.may_change_its_answer();
            // Any other write changes the answers too.
            if !allocates && !allocators.is_reserved(key.hash()) {
                continue;
            }
            match at {
                0 if !order.is_timer() => {
                    visits.push((key.clone(), trace_of_root(transaction), false))
                }
                _ if touch.trace.is_empty() => {}
                _ => visits.push((key.clone(), touch.trace.clone(), allocates)),
            }
        }
        if visits.is_empty() || !cx.runner.may_guess(transaction) {
            return None;
        }
        if run.aborted() {
            allocators.note_abort(function);
        }
        let has_copies = run.outcome.is_some() && order.lane() == Lane::Retry;
        let is_sure = has_copies || !allocators.may_abort(function);
        Some(Box::new(Self { visits, aborts: run.aborted(), is_sure }))
    }

    /// Whether the run has written, without a forecast, an entity for which others have asked. It would then fail,
    /// or make them fail. But a new call comes after them all, and is right unless it races for an answer.
    pub(super) fn jumps_the_queue(&self, lane: Lane, forecasts: &[Replaced], cx: &Context) -> bool {
        self.visits.iter().any(|(key, _, allocates)| {
            (*allocates || lane == Lane::Retry)
                && cx.policy.allocators.is_reserved(key.hash())
                && forecasts.iter().all(|forecast| forecast.key != *key)
        })
    }

    /// Asks whether the visits that this run made without real rows would abort.
    pub(super) fn send_probes(&mut self, run: &Run, transaction: &Transaction, cx: &mut Context) {
        self.is_sure = true;
        if run.aborted() || !cx.policy.allocators.may_abort(transaction.function) {
            return;
        }
        for (key, touch) in run.touches.iter() {
            let is_real = touch.copy.is_some() && touch.origin == Origin::Source;
            // Additions seldom overflow, and kept copies are of fields that seldom change.
            if !(is_real || touch.origin == Origin::Kept || touch.accesses.only_adds()) {
                let (call, trace) = (IntendedCall::of(transaction), &touch.trace[..]);
                let probe = Message::Probe(IntendedVisit { key: key.as_ref(), call, trace });
                cx.outbox.send(cx.state.owner(key.hash()), &probe);
            }
        }
    }

    /// What to send to the owners of its entities, if the transaction is deferred to its root.
    pub(crate) fn requests<'a>(
        &'a self,
        transaction: &'a Transaction,
    ) -> impl Iterator<Item = IntendedVisit<'a>> {
        self.visits.iter().filter(|_| self.is_sure).map(|&(ref key, ref trace, allocates)| {
            let (order, aborts) = (transaction.order.deferred(Lane::Retry), self.aborts);
            let call = IntendedCall { order, aborts, allocates, ..IntendedCall::of(transaction) };
            IntendedVisit { key: key.as_ref(), call, trace }
        })
    }
}

fn writes(touch: &TouchedEntity) -> bool {
    let is_unknown = touch.is_incomplete() || touch.origin == Origin::Typical;
    touch.written().is_some() || is_unknown && touch.may_write()
}

/// Runs each on its entity as the epoch found it. Since then, another may have taken the ticket that the probe names.
pub(super) fn answer_probes(probes: &[(WorkerIndex, IntendedVisit)], cx: &mut Context) {
    for some in probes.chunks(TUNING.state.prefetch_batch) {
        cx.state.warm(some.iter().map(|(_, probe)| probe.key.hash()));
    }
    let budget = &mut cx.new_budget();
    for &(from, IntendedVisit { key, call, trace }) in probes {
        if cx.policy.parking.has_cold_rows() && !cx.policy.parking.fetch(key.hash(), cx.state) {
            continue;
        }
        let key = &key.to_key();
        let row = &cx.state.read(key);
        if may_rehearse(key, call, trace, budget, cx)
            && rehearse((key, row), call, trace, budget, cx).is_some_and(|it| it.aborts)
        {
            cx.outbox.send(from, &Message::WouldAbort(call.order));
        }
    }
}
