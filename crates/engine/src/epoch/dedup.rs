//! Deduplication: the work of the worker that owns a request's ID, so that each ID runs exactly
//! once.
//!
//! Every request goes to the owner of its ID. The first call with an ID is admitted. Every other is
//! *cancelled*: all workers are told to leave it out. Its root has usually [held it back](super::repeats). These
//! later attempts, and lookups, wait for the epoch to close, and are answered from the reply that
//! was recorded for the ID. If that reply may have been evicted, they wait for the store instead:
//! see [`reply_lookup`](crate::epoch::reply_lookup). A request whose ID has
//! [expired](crate::model::expiry) is answered with `id_expired`.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::commit::{Context, Parking};
use crate::epoch::dispatch;
use crate::epoch::dispatch::Arrival;
use crate::epoch::reply_lookup::ReplyLookups;
use crate::model::expiry;
use crate::model::fingerprint::fingerprint;
use crate::model::request::{ActionKind, split};
use crate::model::transaction::{DeferralHistory, Lane, Order};
use crate::model::waiter::{Answers, Waiter};
use crate::run::Runner;
use crate::state::admitted::{Admitted, IdClaim};
use crate::state::{State, Work};
use crate::tuning::TUNING;
use crate::{Answer, GatewayId, Refusal, Request, RequestHash, Reservation};

/// An [`Admitted`] during an epoch, whose bytes are in [`Requests::bytes`].
struct Running {
    hash: u64,
    bytes: Range<usize>,
    claim: IdClaim,
}

/// What an epoch did with an admitted call.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Disposition<'a> {
    /// An encoded [`Answer`].
    Finished(#[serde(with = "serde_bytes")] &'a [u8]),
    Deferred(Lane, DeferralHistory),
    /// With the answer that says why.
    Shed(#[serde(borrow)] Answer<'a>),
    /// It was shed, because it emits to a topic that takes no events now.
    TopicBlocked,
    Parked,
}

/// The requests of one epoch whose IDs this worker owns.
pub(crate) struct Requests {
    /// In order.
    admitted: Vec<Running>,
    bytes: Vec<u8>,
    by_id: HashTable<u32>,
    replies: Answers,
}

/// The inputs that decide, outside a replay, whether a call with no reply in memory is admitted.
pub(crate) struct DedupOptions<'a> {
    pub(crate) lookups: &'a mut ReplyLookups,
    pub(crate) mistake_one_in: u64,
    pub(crate) skips_repeats: bool,
}

impl Requests {
    /// Takes up the deferred calls, which are in order, and sends them to run again unless their roots
    /// have kept them.
    pub(crate) fn resume(
        deferred: Vec<Admitted>,
        repeat_room: &Reservation,
        context: &mut Context,
    ) -> Self {
        let replies = Answers::new(repeat_room.clone());
        let (admitted, bytes, by_id) = Default::default();
        let mut requests = Self { admitted, bytes, by_id, replies };
        for Admitted { claim, bytes } in deferred {
            let (id, call) = bytes.split_at(claim.id_length as usize);
            let hash = RequestHash::of(&context.state.secret, id);
            let checked = postcard::from_bytes(call).expect("it was encoded on admission");
            if context.directives.skips_opening {
                assert_eq!(claim.order.lane(), Lane::Retry, "the serial lane needs an opening");
            } else {
                let name = (hash, expiry::of(id));
                dispatch::send_call(claim.order, name, claim.history, checked, context);
            }
            requests.push(hash.short(), id, call, claim);
        }
        requests
    }

    pub(crate) fn admit(
        &mut self,
        arrivals: &[Arrival],
        mut options: DedupOptions,
        context: &mut Context,
    ) {
        self.admitted.reserve(arrivals.len());
        self.bytes.reserve(arrivals.iter().map(|arrival| arrival.request.len()).sum());
        self.by_id.reserve(arrivals.len(), |&at| self.admitted[at as usize].hash);
        options.lookups.settle(context.runner.stamp.time, &mut self.replies);
        for some in arrivals.chunks(TUNING.state.prefetch_batch) {
            context.state.warm_ids(some.iter().map(|arrival| arrival.hash.short()));
            for arrival in some {
                self.take(arrival, &mut options, context);
            }
        }
    }

    fn take(&mut self, arrival: &Arrival, options: &mut DedupOptions, context: &mut Context) {
        let Context { state, runner, directives, stats, outbox, .. } = context;
        let (ticket, id, kind, call) = split(arrival.request);
        let hash = arrival.hash.short();
        let (order, partition) = (Order::new(arrival.slot), state.partition(hash));
        let fingerprint = call.map(|call| fingerprint(&state.secret, call));
        let gateway = GatewayId(u64::from_le_bytes(arrival.gateway));
        let waiter = Waiter { gateway, ticket, fingerprint };

        let (replay, runs) = (directives.is_replay(), kind == ActionKind::Run);
        // In a replay the plan has cancelled it already.
        let mut cancel = || outbox.summary.cancelled.extend((runs && !replay).then_some(order));

        if expiry::has_expired(id, runner.stamp.time) {
            self.replies.send(waiter, &Answer::IdExpired);
            return cancel();
        }
        if let Some(refusal) = arrival.refusal {
            let answer = match refusal {
                Refusal::SendAgain => Answer::SendAgain,
                Refusal::Quarantined => Answer::Quarantined,
                Refusal::Overloaded(flow) => Answer::Overloaded(flow),
            };
            stats.shed += u64::from(refusal != Refusal::SendAgain);
            self.replies.send(waiter, &answer);
            return cancel();
        }
        if options.skips_repeats && (!runs || directives.drops(order)) {
            return;
        }
        if let Some(&at) = self.by_id.find(hash, |&at| self.id(at) == id) {
            stats.duplicates += u64::from(call.is_some());
            self.admitted[at as usize].claim.waiters.push(waiter);
            return cancel();
        }
        let maybe_answered = partition.may_have_answered(hash, id);
        // A lookup can outlast its reason, since the partition's old IDs may all expire meanwhile.
        let maybe_old = maybe_answered && partition.old_ids() > 0
            || partition.may_have_lost(id)
            || options.lookups.is_running(id)
            || hash.checked_rem(options.mistake_one_in) == Some(0);
        if maybe_answered && let Some(reply) = partition.reply(hash, id) {
            stats.duplicates += u64::from(call.is_some());
            self.replies.repeat(waiter, id, reply);
        } else if replay && if runs { directives.drops(order) } else { maybe_old } {
            // A replay waits for nothing. If the gateway still wants an answer, it asks again.
        } else if !replay && maybe_old && !options.lookups.is_cleared(id) {
            stats.cold_lookups += 1;
            options.lookups.ask(partition.id(), id, waiter, &mut self.replies);
        } else if !runs {
            self.replies.send(waiter, &Answer::NotFound);
        } else {
            options.lookups.end_clearance(id);
            let (id_length, history) = (id.len() as u32, DeferralHistory::default());
            let fingerprint = fingerprint.expect("it is not a lookup");
            let claim =
                IdClaim { order, id_length, fingerprint, waiters: [waiter].into(), history };
            return self.push(hash, id, call.unwrap_or_default(), claim);
        }
        cancel();
    }

    /// The ID of an admitted call, and the gateways that trace it, each with its ticket.
    pub(crate) fn sender(&self, order: Order) -> Option<(String, Vec<(GatewayId, u64)>)> {
        let at = self.admitted.binary_search_by_key(&order, |it| it.claim.order).ok()?;
        let waiters = self.admitted[at].claim.waiters.iter().map(|it| (it.gateway, it.ticket));
        let tracers = waiters.filter(|(_, ticket)| ticket & Request::TRACED != 0).collect();
        Some((String::from_utf8_lossy(self.id(at as u32)).into(), tracers))
    }

    fn id(&self, index: u32) -> &[u8] {
        let Running { bytes, claim, .. } = &self.admitted[index as usize];
        &self.bytes[bytes.start..][..claim.id_length as usize]
    }

    #[inline]
    fn push(&mut self, hash: u64, id: &[u8], call: &[u8], claim: IdClaim) {
        let (index, start) = (self.admitted.len() as u32, self.bytes.len());
        self.bytes.extend_from_slice(id);
        self.bytes.extend_from_slice(call);
        self.admitted.push(Running { hash, bytes: start..self.bytes.len(), claim });
        self.by_id.insert_unique(hash, index, |&at| self.admitted[at as usize].hash);
    }

    /// Records the final replies, keeps the deferred calls, and returns what to tell each gateway.
    pub(crate) fn close(
        mut self,
        mut dispositions: Vec<(Order, Disposition)>,
        (parking, wakes): (&mut Parking, &[(RequestHash, bool)]),
        runner: &Runner,
        state: &mut State,
    ) -> Vec<(GatewayId, Bytes)> {
        dispositions.sort_by_cached_key(|(order, _)| *order);
        let expected = self.admitted.iter().map(|admitted| admitted.claim.order);
        assert!(
            dispositions.iter().map(|(order, _)| *order).eq(expected),
            "each call has one disposition"
        );

        let (mut reply, mut rest) = (Vec::new(), self.admitted.into_iter());
        for (index, (_, disposition)) in dispositions.into_iter().enumerate() {
            if index.is_multiple_of(TUNING.state.prefetch_batch) {
                state.warm_replies(
                    rest.as_slice().iter().take(TUNING.state.prefetch_batch).map(|it| it.hash),
                );
            }
            let Running { hash, bytes, claim: mut admitted } =
                rest.next().expect("each disposition has its call");
            let (id, call) = self.bytes[bytes.clone()].split_at(admitted.id_length as usize);
            state.charge(hash, Work::Request);
            let partition = state.partition_mut(hash);
            let has_expired = expiry::has_expired(id, runner.stamp.time);
            match disposition {
                Disposition::Finished(answer) => {
                    runner.monitor.finished(id, call, answer);
                    reply.clear();
                    reply.extend_from_slice(&admitted.fingerprint);
                    reply.extend_from_slice(answer);
                    if !has_expired {
                        partition.record_marked_reply(hash, id, &reply);
                    }
                    if let Some((first, others)) = admitted.waiters.split_first() {
                        self.replies.first(*first, &reply);
                        others.iter().for_each(|it| self.replies.repeat(*it, id, &reply));
                    }
                }
                Disposition::Shed(_)
                | Disposition::TopicBlocked
                | Disposition::Parked
                | Disposition::Deferred(..)
                    if has_expired =>
                {
                    for waiter in admitted.waiters {
                        self.replies.send(waiter, &Answer::IdExpired);
                    }
                }
                Disposition::Shed(_) | Disposition::TopicBlocked => {
                    let shed = match disposition {
                        Disposition::Shed(answer) => answer,
                        _ => Answer::TopicBlocked,
                    };
                    for waiter in admitted.waiters {
                        let answer = waiter.fingerprint.map_or(Answer::Unfinished, |_| shed);
                        self.replies.send(waiter, &answer);
                    }
                }
                Disposition::Parked => {
                    for waiter in admitted.waiters {
                        match waiter.fingerprint {
                            Some(_) => parking.park(RequestHash::of(&state.secret, id), waiter),
                            None => self.replies.send(waiter, &Answer::Unfinished),
                        }
                    }
                }
                Disposition::Deferred(lane, history) => {
                    (admitted.order, admitted.history) = (admitted.order.deferred(lane), history);
                    for lookup in admitted.waiters.iter().filter(|w| w.fingerprint.is_none()) {
                        self.replies.send(*lookup, &Answer::Unfinished);
                    }
                    admitted.waiters.retain(|waiter| waiter.fingerprint.is_some());
                    admitted.waiters.truncate(TUNING.replies.max_waiters);
                    let bytes = self.bytes[bytes].to_vec();
                    partition.deferred.push(Admitted { claim: admitted, bytes });
                }
            }
        }
        parking.close(wakes, &mut self.replies);
        self.replies.finish()
    }
}
