//! Remembers when each refused call first came, so that it keeps its place through retries.
//!
//! A call's *place* is that time. The gateway keeps it under a keyed hash of the call's ID, token,
//! function and entity. So a client sends nothing that it could forge, and any client that repeats its
//! ID gets its turn. A place is used up when its call passes, and comes back if a worker sheds that.
//!
//! The *line* is the calls that have come back and were refused again. Only a sample of it is kept
//! in order, from which the [throttle](crate::throttle) learns whose turn it is. Calls that never
//! come back are not in it, and so hold up nobody.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::time::Duration;

use epochwright_cluster::overload::{Client, Flows};
use parking_lot::Mutex;

/// Nanoseconds since the throttle's origin, as are all times here.
pub(crate) type Place = u64;

/// A place outlasts its call's last attempt by one to two of these. Retries may visit other gateways first.
const KEPT: Duration = Duration::from_secs(10);
/// A call leaves the line after this long without an attempt. Clients pause for at most a second.
const ABSENCE: Duration = Duration::from_secs(2);
/// Each takes about 40 bytes. The tokens that have any get equal parts.
const MAX_PLACES: usize = 2_000_000;
const SHARDS: usize = 64;
/// One call in this many is in the sample.
pub(crate) const SAMPLE: usize = 32;

#[cfg(not(test))]
type Hasher = std::hash::RandomState;
/// Tests get the same sample in every run.
#[cfg(test)]
type Hasher = std::hash::BuildHasherDefault<std::hash::DefaultHasher>;

/// One call, in all of its attempts.
#[derive(Clone, Copy)]
pub(crate) struct Waiter {
    hash: u64,
    flows: Flows,
}

/// By hash: the places that were confirmed since the last turnover, and those from before it.
type Places = [HashMap<u64, Place>; 2];

pub(crate) struct WaitingRoom {
    hasher: Hasher,
    shards: [Mutex<BTreeMap<Client, Places>>; SHARDS],
    /// Each sampled call's flows, and the time of its last attempt.
    line: Mutex<BTreeMap<(Place, u64), (Flows, u64)>>,
    turnovers: Mutex<u64>,
}

impl WaitingRoom {
    pub(crate) fn new() -> Self {
        let (hasher, line, turnovers) = Default::default();
        Self { hasher, shards: std::array::from_fn(|_| Mutex::default()), line, turnovers }
    }

    /// `id` is as the cluster stores it, so that no two users share one.
    pub(crate) fn waiter(&self, id: &str, flows: Flows) -> Waiter {
        Waiter { hash: self.hasher.hash_one((id, flows.entity, flows.function)), flows }
    }

    /// Takes the call's place out of the room, if it has one.
    pub(crate) fn take(&self, waiter: Waiter) -> Option<Place> {
        let mut shard = self.shard(waiter).lock();
        let [new, old] = shard.get_mut(&waiter.flows.client)?;
        let place = [new, old].into_iter().filter_map(|it| it.remove(&waiter.hash)).min()?;
        drop(shard);
        if waiter.is_sampled() {
            self.line.lock().remove(&(place, waiter.hash));
        }
        Some(place)
    }

    /// Keeps a refused call's place. `came_back` is the time of this attempt, unless it was the first.
    /// A first attempt gets no place if its token's part of the room is full.
    pub(crate) fn keep(&self, waiter: Waiter, place: Place, came_back: Option<u64>) {
        let mut shard = self.shard(waiter).lock();
        let most = MAX_PLACES / SHARDS / shard.len().max(1);
        let [new, old] = shard.entry(waiter.flows.client).or_default();
        if came_back.is_some() || new.len() + old.len() < most {
            new.entry(waiter.hash).and_modify(|it| *it = place.min(*it)).or_insert(place);
        }
        drop(shard);
        if let Some(now) = came_back.filter(|_| waiter.is_sampled()) {
            self.line.lock().insert((place, waiter.hash), (waiter.flows, now));
        }
    }

    /// Forgets the calls that have stayed away, and shows the rest of the sample, first in line first.
    pub(crate) fn review(&self, now: u64, mut visit: impl FnMut(Flows, Place)) {
        self.line.lock().retain(|(place, _), (flows, seen)| {
            let stays = now.saturating_sub(*seen) < ABSENCE.as_nanos() as u64;
            if stays {
                visit(*flows, *place);
            }
            stays
        });
        // The shards take turns, so that little memory is freed at once.
        let (mut done, due) =
            (self.turnovers.lock(), now / (KEPT.as_nanos() as u64 / SHARDS as u64));
        for turn in (*done..due).take(SHARDS) {
            self.shards[turn as usize % SHARDS].lock().retain(|_, [new, old]| {
                *old = std::mem::take(new);
                !old.is_empty()
            });
        }
        *done = due.max(*done);
    }

    fn shard(&self, waiter: Waiter) -> &Mutex<BTreeMap<Client, Places>> {
        &self.shards[(waiter.hash >> 32) as usize % SHARDS]
    }
}

impl Waiter {
    fn is_sampled(self) -> bool {
        (self.hash as usize).is_multiple_of(SAMPLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_good_once_and_only_for_the_call_that_got_it() {
        let (room, flows) = (WaitingRoom::new(), Flows::of("list", "a", "join"));
        room.keep(room.waiter("ada", flows), 7, None);
        let others = [
            ("bo", flows),
            ("ada", flows.of_client(Client(1))),
            ("ada", Flows::of("list", "b", "join")),
            ("ada", Flows::of("list", "a", "buy")),
        ];
        assert_eq!(others.map(|(id, flows)| room.take(room.waiter(id, flows))), [None; 4]);
        assert_eq!([(); 2].map(|()| room.take(room.waiter("ada", flows))), [Some(7), None]);
    }

    #[test]
    fn a_place_lapses_unless_its_call_comes_back() {
        for (seconds, place) in [(9, Some(0)), (21, None)] {
            let room = WaitingRoom::new();
            let waiter = room.waiter("ada", Flows::default());
            room.keep(waiter, 0, None);
            (0..=seconds).for_each(|second| room.review(second * 1_000_000_000, |_, _| {}));
            assert_eq!(room.take(waiter), place);
        }
    }

    #[test]
    fn a_token_that_fills_the_room_takes_no_place_from_another() {
        let room = WaitingRoom::new();
        let of = |client, number: u64| Waiter {
            hash: number,
            flows: Flows::default().of_client(Client(client)),
        };
        let most = (MAX_PLACES / SHARDS) as u64;
        (0..=most).for_each(|number| room.keep(of(1, number), number, None));
        room.keep(of(2, 0), 5, None);
        let places = [of(1, 0), of(1, most), of(2, 0)].map(|it| room.take(it));
        assert_eq!(places, [Some(0), None, Some(5)]);
    }
}
