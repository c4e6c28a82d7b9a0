//! Exactly once: the work of the worker that owns a request's ID.
//!
//! Every request goes first to the owner of its ID. The first call with an ID is admitted and sent
//! to the owner of its entity. Later attempts and lookups run nothing: they wait for the epoch to
//! close, and are answered from the reply that was recorded for the ID. If that reply may have
//! been evicted, they wait for the store instead: see [`recall`](crate::recall).

use bytes::Bytes;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::engine::Context;
use crate::post::{Post, sorted};
use crate::recall::Recalls;
use crate::request::{ActionKind, CheckedCall, split};
use crate::state::{State, WARMED_AT_ONCE, Work};
use crate::transaction::{Handle, Identity, Order, PackedTransaction, Route};
use crate::waiter::{Answers, Fingerprint, MOST_WAITERS, Waiter};
use crate::{
    Action, Answer, Batch, Epoch, GatewayId, Refusal, Refusals, Request, RequestHash, Reservation,
};

/// A request's place in its epoch's input: its number within its shard, then the shard.
type Slot = u32;

#[derive(Serialize, Deserialize)]
struct Arrival<'a> {
    slot: Slot,
    #[serde(with = "serde_bytes")]
    gateway: [u8; 8],
    hash: RequestHash,
    refusal: Option<Refusal>,
    #[serde(with = "serde_bytes")]
    request: &'a [u8],
}

/// A call that has claimed its ID and has no final reply yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Admitted {
    first_epoch: Epoch,
    slot: Slot,
    id_length: u32,
    fingerprint: Fingerprint,
    /// The ID, and then the encoded [`Call`](crate::Call).
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// Not part of the state: a gateway that gets no answer asks again.
    #[serde(skip)]
    waiters: SmallVec<[Waiter; 1]>,
    /// Only a hint, from the epoch that carried it over.
    #[serde(skip)]
    route: Route,
}

impl Admitted {
    fn id(&self) -> &[u8] {
        &self.bytes[..self.id_length as usize]
    }

    fn call(&self) -> CheckedCall<'_> {
        postcard::from_bytes(&self.bytes[self.id().len()..]).expect("it was encoded on admission")
    }

    fn order(&self, epoch: Epoch) -> Order {
        i64::from(self.slot) - (((epoch - self.first_epoch) as i64) << Slot::BITS)
    }
}

/// What an epoch did with an admitted call.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Fate<'a> {
    /// An encoded [`Answer`].
    Finished(#[serde(with = "serde_bytes")] &'a [u8]),
    Carried(Route),
    Shed,
}

/// Sends the requests of one shard to the owners of their IDs.
pub(crate) fn distribute(
    shard: u16,
    batches: &[Batch],
    refusals: &Refusals,
    state: &State,
    post: &mut Post,
) {
    let first = u8::try_from(shard).expect("at most 256 shards");
    let mut slots = (Slot::from(first)..=Slot::MAX).step_by(256);
    for batch in batches {
        let gateway = batch.gateway().0.to_le_bytes();
        for (Request { id, action, .. }, request) in batch.encoded() {
            let slot = slots.next().expect("at most 64 MiB of a shard in an epoch");
            let refusal = refusals.get(&(shard, slot as usize / 256)).copied();
            // A check goes last, so that it finds a first attempt that is in the same epoch.
            let slot = if matches!(action, Action::CheckId(_)) { Slot::MAX } else { slot };
            let hash = RequestHash::of(&state.secret, id);
            post.send(
                state.owner(hash.short()),
                &Arrival { slot, gateway, hash, refusal, request },
            );
        }
    }
}

/// The requests of one epoch whose IDs this worker owns.
pub(crate) struct Requests {
    epoch: Epoch,
    /// With the hash of each ID. A [`Handle`] indexes this.
    admitted: Vec<(RequestHash, Admitted)>,
    by_id: HashTable<u32>,
    /// The calls that neither were admitted nor joined one that was.
    pub(crate) dropped: Vec<Order>,
    replies: Answers,
}

/// What decides, in a first run, whether a call with no reply at hand is admitted.
pub(crate) struct Door<'a> {
    pub(crate) recalls: &'a mut Recalls,
    pub(crate) repeat_room: &'a Reservation,
    pub(crate) mistake_one_in: u64,
    pub(crate) short_of_memory: bool,
    pub(crate) skips_repeats: bool,
}

impl Requests {
    pub(crate) fn admit(
        epoch: Epoch,
        parcels: &[Bytes],
        mut door: Door,
        context: &mut Context,
    ) -> Self {
        let arrivals = sorted(parcels, |arrival: &Arrival| arrival.slot);
        let mut requests = Self {
            epoch,
            admitted: Vec::with_capacity(arrivals.len()),
            by_id: HashTable::with_capacity(arrivals.len()),
            dropped: Vec::new(),
            replies: Answers::new(door.repeat_room.clone()),
        };
        door.recalls.settle(&mut requests.replies);
        let secret = context.state.secret;
        for carried in context.state.partitions_mut().flat_map(|held| held.carried.drain(..)) {
            requests.push(RequestHash::of(&secret, carried.id()), carried);
        }
        for some in arrivals.chunks(WARMED_AT_ONCE) {
            context.state.warm_ids(some.iter().map(|arrival| arrival.hash.short()));
            for arrival in some {
                requests.take(arrival, &mut door, context);
            }
        }
        requests
    }

    fn take(&mut self, arrival: &Arrival, door: &mut Door, context: &mut Context) {
        let Context { state, directions, tally, .. } = context;
        let (ticket, id, kind, call) = split(arrival.request);
        let hash = arrival.hash.short();
        let (slot, partition) = (arrival.slot, state.partition(hash));
        let fingerprint = call.map(|call| state.secret.identify(call).to_le_bytes());
        let gateway = GatewayId(u64::from_le_bytes(arrival.gateway));
        let waiter = Waiter { gateway, ticket, fingerprint };

        let (replay, runs) = (directions.is_replay(), kind == ActionKind::Run);
        if let Some(refusal) = arrival.refusal {
            let is_held = refusal == Refusal::Quarantined;
            tally.shed += u64::from(is_held);
            self.replies
                .send(waiter, if is_held { &Answer::Quarantined } else { &Answer::SendAgain });
            return self.dropped.extend(runs.then_some(Order::from(slot)));
        }
        if door.skips_repeats && (!runs || directions.drops(slot.into())) {
            return;
        }
        if let Some(&at) = self.by_id.find(hash, |&at| self.admitted[at as usize].1.id() == id) {
            tally.duplicates += u64::from(call.is_some());
            let waiters = &mut self.admitted[at as usize].1.waiters;
            return waiters.extend((!door.skips_repeats).then_some(waiter));
        }
        let maybe_answered = partition.may_have_answered(hash);
        let maybe_old = maybe_answered && partition.old_ids() > 0
            || hash.checked_rem(door.mistake_one_in) == Some(0);
        if maybe_answered && let Some(reply) = partition.reply(hash, id) {
            tally.duplicates += u64::from(call.is_some());
            self.replies.repeat(waiter, id, reply);
        } else if replay && if runs { directions.drops(slot.into()) } else { maybe_old } {
            // A replay waits for nothing. If the gateway still wants an answer, it asks again.
        } else if !replay && maybe_old && !door.recalls.is_cleared(id) {
            tally.recalled += 1;
            door.recalls.ask(partition.id(), id, waiter, &mut self.replies);
        } else if !runs {
            self.replies.send(waiter, &Answer::NotFound);
        } else if !replay && door.short_of_memory {
            tally.shed += 1;
            self.replies.send(waiter, &Answer::ShortOfMemory);
        } else {
            door.recalls.end_clearance(id);
            let (first_epoch, id_length, route) = (self.epoch, id.len() as u32, Route::Ordinary);
            let (bytes, waiters) = ([id, call.unwrap_or_default()].concat(), [waiter].into());
            let fingerprint = fingerprint.expect("it is not a lookup");
            let admitted =
                Admitted { first_epoch, slot, id_length, fingerprint, bytes, waiters, route };
            return self.push(arrival.hash, admitted);
        }
        self.dropped.extend(runs.then_some(Order::from(slot)));
    }

    pub(crate) fn admitted(&self) -> usize {
        self.admitted.len()
    }

    fn push(&mut self, hash: RequestHash, admitted: Admitted) {
        let index = self.admitted.len() as u32;
        self.admitted.push((hash, admitted));
        self.by_id.insert_unique(hash.short(), index, |&at| self.admitted[at as usize].0.short());
    }

    /// Sends each admitted call to the owner of its entity, unless its fate is already decided.
    pub(crate) fn dispatch(&self, context: &mut Context) {
        let Context { state, runner, post, directions, endings, .. } = context;
        for (index, (hash, admitted)) in (0..).zip(&self.admitted) {
            let identity = Identity {
                order: admitted.order(self.epoch),
                request: *hash,
                home: Handle { worker: state.me, index },
            };
            let CheckedCall { entity, key, function, arguments } = admitted.call();
            let function = runner.catalog.find(entity, function);
            let (route, rank) = match directions.direct(&identity, function, admitted.route) {
                Ok(direction) => direction,
                Err(ending) => {
                    endings.push((identity, ending));
                    continue;
                }
            };
            let key = runner.catalog.entity(function, key);
            let (root, suspect) = (key.as_ref(), directions.suspects(identity.request));
            let packed =
                PackedTransaction { identity, route, suspect, rank, root, function, arguments };
            post.send(state.owner(key.hash()), &packed);
        }
    }

    /// Records the final replies, keeps the carried calls, and returns what to tell each gateway.
    pub(crate) fn close(
        mut self,
        mut fates: Vec<(u32, Fate)>,
        state: &mut State,
    ) -> Vec<(GatewayId, Bytes)> {
        fates.sort_by_key(|(index, _)| *index);
        assert!(fates.iter().map(|(index, _)| *index).eq(0..self.admitted.len() as u32));

        let (mut reply, mut rest) = (Vec::new(), self.admitted.into_iter());
        for (index, fate) in fates {
            if (index as usize).is_multiple_of(WARMED_AT_ONCE) {
                state.warm_replies(
                    rest.as_slice().iter().take(WARMED_AT_ONCE).map(|it| it.0.short()),
                );
            }
            let (hash, mut admitted) = rest.next().expect("each fate has its call");
            let hash = hash.short();
            state.charge(hash, Work::Request);
            let partition = state.partition_mut(hash);
            match fate {
                Fate::Finished(answer) => {
                    reply.clear();
                    reply.extend(admitted.fingerprint);
                    reply.extend_from_slice(answer);
                    partition.record_reply(hash, admitted.id(), &reply);
                    if let Some((first, others)) = admitted.waiters.split_first() {
                        self.replies.first(*first, &reply);
                        others
                            .iter()
                            .for_each(|it| self.replies.repeat(*it, admitted.id(), &reply));
                    }
                }
                Fate::Shed => {
                    for waiter in admitted.waiters {
                        let answer =
                            waiter.fingerprint.map_or(Answer::Unfinished, |_| Answer::Shed);
                        self.replies.send(waiter, &answer);
                    }
                }
                Fate::Carried(route) => {
                    admitted.route = route;
                    for lookup in admitted.waiters.iter().filter(|w| w.fingerprint.is_none()) {
                        self.replies.send(*lookup, &Answer::Unfinished);
                    }
                    admitted.waiters.retain(|waiter| waiter.fingerprint.is_some());
                    admitted.waiters.truncate(MOST_WAITERS);
                    partition.carried.push(admitted);
                }
            }
        }
        self.replies.finish()
    }
}
