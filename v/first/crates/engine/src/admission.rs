//! Exactly once: the work of the worker that owns a request's ID.
//!
//! Every request goes first to the owner of its ID. The first call with an ID is admitted and sent
//! to the owner of its entity. Later attempts and lookups run nothing: they wait for the epoch to
//! close, and are answered from the reply that was recorded for the ID.

use std::collections::BTreeMap;

use bytes::Bytes;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::post::{Post, append, messages};
use crate::run::Catalog;
use crate::state::State;
use crate::transaction::{Handle, Identity, Order, PackedTransaction};
use crate::{Answer, Batch, Call, Epoch, GatewayId, Request, RequestHash, Tally};

/// Attempts beyond this many are not answered while their call is carried. Their gateways ask again.
const MOST_WAITERS: usize = 64;

/// A request's place in its epoch's input: its number within its shard, then the shard.
type Slot = u32;

#[derive(Serialize, Deserialize)]
struct Arrival<'a> {
    slot: Slot,
    gateway: [u8; 8],
    #[serde(borrow)]
    request: Request<'a>,
}

/// An attempt that expects an answer.
#[derive(Clone, Copy, Debug)]
struct Waiter {
    gateway: GatewayId,
    ticket: u64,
    /// Of its call, or `None` for a lookup.
    fingerprint: Option<Fingerprint>,
}

/// Tells a repeated call from another call with the same ID.
type Fingerprint = [u8; 8];

/// A call that has claimed its ID and has no final reply yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Admitted {
    first_epoch: Epoch,
    slot: Slot,
    id_length: u32,
    /// The ID, and then the encoded [`Call`].
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// Not part of the state: a gateway that gets no answer asks again.
    #[serde(skip)]
    waiters: SmallVec<[Waiter; 1]>,
}

impl Admitted {
    fn id(&self) -> &[u8] {
        &self.bytes[..self.id_length as usize]
    }

    fn call(&self) -> Call<'_> {
        postcard::from_bytes(&self.bytes[self.id().len()..]).expect("it was encoded on admission")
    }

    fn fingerprint(&self) -> Fingerprint {
        xxh3_64(&self.bytes[self.id().len()..]).to_le_bytes()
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
    Carried,
}

/// Sends the requests of one shard to the owners of their IDs.
pub(crate) fn distribute(shard: u16, batches: &[Batch], state: &State, post: &mut Post) {
    let shard = u8::try_from(shard).expect("at most 256 shards");
    let mut slots = (Slot::from(shard)..=Slot::MAX).step_by(256);
    for batch in batches {
        let gateway = batch.gateway().0.to_le_bytes();
        for request in batch.requests() {
            let slot = slots.next().expect("at most 64 MiB of a shard in an epoch");
            post.send(
                state.owner(RequestHash::of(request.id).0),
                &Arrival { slot, gateway, request },
            );
        }
    }
}

/// The requests of one epoch whose IDs this worker owns.
pub(crate) struct Requests {
    epoch: Epoch,
    /// With the hash of each ID. A [`Handle`] indexes this.
    admitted: Vec<(u64, Admitted)>,
    by_id: HashTable<u32>,
    replies: Replies,
}

impl Requests {
    pub(crate) fn admit(
        epoch: Epoch,
        parcels: &[Bytes],
        state: &mut State,
        tally: &mut Tally,
    ) -> Self {
        let mut arrivals: Vec<Arrival> = messages(parcels).map(|(_, arrival)| arrival).collect();
        arrivals.sort_unstable_by_key(|arrival| arrival.slot);
        let mut requests = Self {
            epoch,
            admitted: Vec::with_capacity(arrivals.len()),
            by_id: HashTable::with_capacity(arrivals.len()),
            replies: Replies::default(),
        };
        for carried in state.partitions_mut().flat_map(|partition| partition.carried.drain(..)) {
            requests.push(xxh3_64(carried.id()), carried);
        }
        for arrival in &arrivals {
            let is_new = requests.take(arrival, state);
            tally.duplicates += u64::from(!is_new && arrival.request.call.is_some());
        }
        requests
    }

    /// Returns whether the request is a call with a new ID.
    fn take(&mut self, arrival: &Arrival, state: &State) -> bool {
        let Request { ticket, id, call } = arrival.request;
        let (hash, id) = (RequestHash::of(id).0, id.as_bytes());
        let mut bytes = Vec::with_capacity(id.len() + call.map_or(0, |call| call.size()));
        bytes.extend_from_slice(id);
        let fingerprint = call.map(|call| {
            append(&mut bytes, &call);
            xxh3_64(&bytes[id.len()..]).to_le_bytes()
        });
        let gateway = GatewayId(u64::from_le_bytes(arrival.gateway));
        let waiter = Waiter { gateway, ticket, fingerprint };

        let running = self.by_id.find(hash, |&at| self.admitted[at as usize].1.id() == id);
        if let Some(&at) = running {
            self.admitted[at as usize].1.waiters.push(waiter);
        } else if let Some(reply) = state.partition(hash).reply(hash, id) {
            self.replies.repeat(waiter, reply);
        } else if call.is_none() {
            self.replies.send(waiter, &Answer::NotFound);
        } else {
            let (first_epoch, slot, id_length) = (self.epoch, arrival.slot, id.len() as u32);
            self.push(
                hash,
                Admitted { first_epoch, slot, id_length, bytes, waiters: [waiter].into() },
            );
            return true;
        }
        false
    }

    fn push(&mut self, hash: u64, admitted: Admitted) {
        let index = self.admitted.len() as u32;
        self.admitted.push((hash, admitted));
        self.by_id.insert_unique(hash, index, |&at| self.admitted[at as usize].0);
    }

    /// Sends each admitted call to the owner of its entity.
    pub(crate) fn dispatch(&self, catalog: &Catalog, state: &State, post: &mut Post) {
        for (index, (hash, admitted)) in (0..).zip(&self.admitted) {
            let call = admitted.call();
            let function = catalog.find(call.entity, call.function);
            let root = catalog.entity(function, call.key);
            let identity = Identity {
                order: admitted.order(self.epoch),
                request: RequestHash(*hash),
                home: Handle { worker: state.me, index },
            };
            let arguments = call.arguments;
            let transaction =
                PackedTransaction { identity, root: root.bytes(), function, arguments };
            post.send(state.owner(root.hash()), &transaction);
        }
    }

    /// Records the final replies, keeps the carried calls, and returns what to tell each gateway.
    pub(crate) fn close<'a>(
        mut self,
        fates: impl Iterator<Item = (u32, Fate<'a>)>,
        state: &mut State,
    ) -> Vec<(GatewayId, Bytes)> {
        let mut fates: Vec<_> = fates.collect();
        fates.sort_unstable_by_key(|(index, _)| *index);
        assert!(fates.iter().map(|(index, _)| *index).eq(0..self.admitted.len() as u32));

        let mut reply = Vec::new();
        for ((hash, mut admitted), (_, fate)) in self.admitted.into_iter().zip(fates) {
            let partition = state.partition_mut(hash);
            match fate {
                Fate::Finished(answer) => {
                    reply.clear();
                    reply.extend(admitted.fingerprint());
                    reply.extend_from_slice(answer);
                    partition.record_reply(hash, admitted.id(), &reply);
                    admitted.waiters.iter().for_each(|waiter| self.replies.repeat(*waiter, &reply));
                }
                Fate::Carried => {
                    for lookup in admitted.waiters.iter().filter(|w| w.fingerprint.is_none()) {
                        self.replies.send(*lookup, &Answer::Unfinished);
                    }
                    admitted.waiters.retain(|waiter| waiter.fingerprint.is_some());
                    admitted.waiters.truncate(MOST_WAITERS);
                    partition.carried.push(admitted);
                }
            }
        }
        self.replies.0.into_iter().map(|(gateway, bytes)| (gateway, bytes.into())).collect()
    }
}

/// Encoded [`Reply`](crate::Reply)s, by gateway.
#[derive(Default)]
struct Replies(BTreeMap<GatewayId, Vec<u8>>);

impl Replies {
    fn send(&mut self, waiter: Waiter, answer: &Answer) {
        append(self.begin(waiter), answer);
    }

    /// Answers from a recorded reply: a fingerprint, then an encoded answer.
    fn repeat(&mut self, waiter: Waiter, reply: &[u8]) {
        let (fingerprint, answer) = reply.split_first_chunk().expect("a recorded reply");
        match waiter.fingerprint {
            Some(other) if other != *fingerprint => self.send(waiter, &Answer::IdReused),
            _ => self.begin(waiter).extend_from_slice(answer),
        }
    }

    fn begin(&mut self, waiter: Waiter) -> &mut Vec<u8> {
        let buffer = self.0.entry(waiter.gateway).or_default();
        append(buffer, &waiter.ticket);
        buffer
    }
}
