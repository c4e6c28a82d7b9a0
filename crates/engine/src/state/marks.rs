//! The marks of the calls whose roots are in one partition.
//!
//! A *mark* is part of the hash of a call's ID. A repeat has the same root as its first attempt, so the root's
//! owner recognizes it without asking the owner of the ID: see [`repeats`](crate::epoch::repeats).
//!
//! One hot root can have all of a cluster's marks, so the table grows, by linear hashing (Litwin, 1980): each
//! [`BUCKET_MARKS`] further marks split one bucket. It keeps every bit of a mark, so whether it has one does not
//! depend on its size, and an owner and a standby always agree. A mark takes about five bytes.
//!
//! A snapshot has the marks in *lists*, each with those of one checkpoint. An entry for each mark would have to
//! be sorted again in every compaction.
//!
//! ```text
//! MARKS, the list's hash                    five bytes for each mark
//! EXPIRING_MARKS, second, the list's hash   four bytes for each mark of an ID that expires in that second
//! ```

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use super::expiring;
use super::ids::{IdHash, shorten};
use crate::model::expiry::{self, Second};
use crate::model::kind::{EXPIRING_MARKS, MARKS};
use crate::model::prefetch::{prefetch, prefetch_entry};
use crate::tuning::TUNING;
use crate::{ExpiringHash, Malformed, RequestHash};

/// A bucket's number has at least a mark's low byte, so the bucket need not keep that.
const MIN_BUCKETS: usize = 1 << 8;
/// The mean size of a bucket, once the table grows. An insertion moves half a bucket.
const BUCKET_MARKS: usize = 48;
/// A full bucket grows by this many marks. Doubling would waste a third of the memory.
const BUCKET_GROWTH: usize = 8;
/// The most marks in one entry of a snapshot.
const LIST_MARKS: usize = 1024;

/// It is stored data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Mark {
    Lasting(IdHash),
    Expiring(ExpiringHash),
}

impl Mark {
    /// `expires` is the second that the ID names, if any.
    pub(crate) fn of(request: RequestHash, expires: Option<Second>) -> Self {
        match expires {
            None => Self::Lasting(shorten(request.short())),
            Some(second) => Self::Expiring(expiring::key(second, request.short()).to_le_bytes()),
        }
    }
}

#[derive(Default)]
pub(super) struct Marks {
    /// Each is sorted. There are none until there is a lasting mark.
    buckets: Vec<Vec<u32>>,
    lasting: usize,
    /// By [`expiring::key`].
    expiring: BTreeSet<u64>,
    /// The lasting marks of a load, until it is [indexed](Self::index_loaded).
    loaded: Vec<IdHash>,
}

/// What a bucket keeps of a mark.
fn rest([_, rest @ ..]: IdHash) -> u32 {
    u32::from_le_bytes(rest)
}

impl Marks {
    pub(super) fn contains(&self, mark: Mark) -> bool {
        match mark {
            Mark::Lasting(hash) => (self.buckets.get(self.bucket(hash)))
                .is_some_and(|bucket| bucket.binary_search(&rest(hash)).is_ok()),
            Mark::Expiring(key) => self.expiring.contains(&u64::from_le_bytes(key)),
        }
    }

    /// Returns whether it is new.
    pub(super) fn insert(&mut self, mark: Mark) -> bool {
        let hash = match mark {
            Mark::Lasting(hash) => hash,
            Mark::Expiring(key) => return self.expiring.insert(u64::from_le_bytes(key)),
        };
        if self.buckets.is_empty() {
            self.buckets.resize(MIN_BUCKETS, Vec::new());
        }
        let at = self.bucket(hash);
        let bucket = &mut self.buckets[at];
        let Err(place) = bucket.binary_search(&rest(hash)) else { return false };
        if bucket.len() == bucket.capacity() {
            bucket.reserve_exact(BUCKET_GROWTH);
        }
        bucket.insert(place, rest(hash));
        self.lasting += 1;
        if self.lasting > self.buckets.len() * BUCKET_MARKS {
            self.split();
        }
        true
    }

    pub(super) fn remove(&mut self, mark: Mark) {
        match mark {
            Mark::Lasting(hash) => {
                let at = self.bucket(hash);
                let place = self.buckets[at].binary_search(&rest(hash)).expect("it was inserted");
                self.buckets[at].remove(place);
                self.lasting -= 1;
            }
            Mark::Expiring(key) => {
                assert!(self.expiring.remove(&u64::from_le_bytes(key)), "it was inserted");
            }
        }
    }

    /// Forgets the marks of the IDs that have expired at `time`.
    pub(super) fn expire(&mut self, time: u64) {
        let first = expiring::first_valid_key(time);
        if self.expiring.first().is_some_and(|oldest| *oldest < first) {
            self.expiring = self.expiring.split_off(&first);
        }
    }

    /// About the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.buckets[..]) + self.lasting * 5 + self.expiring.len() * 12
    }

    /// A hash of the lasting marks. When the others are forgotten differs between replicas.
    pub(super) fn fingerprint(&self) -> u64 {
        let all = (0..self.buckets.len()).flat_map(|at| self.of_bucket(at));
        all.map(|hash| xxh3_128(&hash) as u64).fold(0, u64::wrapping_add)
    }

    /// The low bits of a mark. Buckets that have been split in this round use one more.
    fn bucket(&self, [a, b, c, d, e]: IdHash) -> usize {
        let (number, all) = (u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]), self.buckets.len());
        let at = number as usize & (all.next_power_of_two() - 1);
        if at < all { at } else { at - all.next_power_of_two() / 2 }
    }

    fn of_bucket(&self, at: usize) -> impl Iterator<Item = IdHash> {
        self.buckets[at].iter().map(move |rest| {
            let [b, c, d, e] = rest.to_le_bytes();
            [at as u8, b, c, d, e]
        })
    }

    /// Adds a bucket at the end, which takes about half the marks of one other.
    fn split(&mut self) {
        let new = self.buckets.len();
        let bit = 1 << new.ilog2();
        let old = &mut self.buckets[new - bit];
        let moved = old.extract_if(.., |rest| *rest as usize & (bit / MIN_BUCKETS) != 0);
        let mut moved = Vec::from_iter(moved);
        old.shrink_to_fit();
        moved.shrink_to_fit();
        self.buckets.push(moved);
    }

    /// Takes one of a snapshot's lists.
    pub(super) fn load(&mut self, key: &[u8], list: &[u8]) -> Result<(), Malformed> {
        match (key[0], expiry::of_entry(key), list.as_chunks(), list.as_chunks()) {
            (MARKS, _, (marks, []), _) => self.loaded.extend_from_slice(marks),
            (EXPIRING_MARKS, Some(second), _, (marks, [])) => {
                let key = |hash: &[u8; 4]| expiring::key(second, u32::from_le_bytes(*hash).into());
                self.expiring.extend(marks.iter().map(key));
            }
            _ => return Err(Malformed("list of marks")),
        }
        Ok(())
    }

    /// Ends a load. Marks that were saved again may have come twice.
    pub(super) fn index_loaded(&mut self) {
        let loaded = std::mem::take(&mut self.loaded);
        if loaded.is_empty() {
            return;
        }
        assert!(self.buckets.is_empty(), "a partition was loaded twice");
        self.buckets.resize(loaded.len().div_ceil(BUCKET_MARKS).max(MIN_BUCKETS), Vec::new());
        let mut sizes = vec![0_u32; self.buckets.len()];
        loaded.iter().for_each(|hash| sizes[self.bucket(*hash)] += 1);
        self.buckets.iter_mut().zip(sizes).for_each(|(it, size)| it.reserve_exact(size as usize));
        for hash in loaded {
            let at = self.bucket(hash);
            self.buckets[at].push(rest(hash));
        }
        for bucket in &mut self.buckets {
            bucket.sort_unstable();
            bucket.dedup();
            self.lasting += bucket.len();
        }
    }

    /// About a list's worth of the marks of one kind, from the place `next` on, which it moves. All that it had
    /// when `next` was 0 come in the end, since a split moves marks only to a later place.
    pub(super) fn list_from(&self, kind: u8, next: &mut u64) -> Vec<Mark> {
        let mut list = Vec::new();
        if kind == MARKS {
            while list.len() < LIST_MARKS && (*next as usize) < self.buckets.len() {
                list.extend(self.of_bucket(*next as usize).map(Mark::Lasting));
                *next += 1;
            }
        } else if *next < u64::MAX {
            let mut keys = self.expiring.range(*next..);
            list.extend(keys.by_ref().take(LIST_MARKS).map(|it| Mark::Expiring(it.to_le_bytes())));
            *next = keys.next().copied().unwrap_or(u64::MAX);
        }
        list
    }
}

/// Prefetches what searches for these marks will read: first where each bucket is, and then the bucket.
pub(super) fn warm<'a>(wanted: impl Iterator<Item = (&'a Marks, Mark)>) {
    let buckets = wanted.filter_map(|(marks, mark)| match mark {
        Mark::Lasting(hash) => marks.buckets.get(marks.bucket(hash)),
        Mark::Expiring(_) => None,
    });
    let buckets = buckets.inspect(|bucket| prefetch(*bucket));
    let buckets = SmallVec::<[_; TUNING.state.prefetch_batch]>::from_iter(buckets);
    buckets.iter().for_each(|bucket| prefetch_entry(bucket.as_ptr().cast()));
}

/// Gives `put` the key and the value of each list that these marks make in a snapshot.
pub(super) fn write_lists(marks: impl Iterator<Item = Mark>, mut put: impl FnMut(&[u8], &[u8])) {
    let (mut lasting, mut expiring) = (Vec::new(), Vec::new());
    marks.for_each(|mark| match mark {
        Mark::Lasting(hash) => lasting.push(hash),
        Mark::Expiring(key) => expiring.push(u64::from_le_bytes(key)),
    });
    let mut put_list = |head: &[u8], list: &[u8]| {
        put(&[head, &xxh3_128(list).to_le_bytes()].concat(), list);
    };
    lasting.chunks(LIST_MARKS).for_each(|list| put_list(&[MARKS], list.as_flattened()));
    expiring.sort_unstable();
    for list in expiring.chunk_by(|a, b| a >> 32 == b >> 32).flat_map(|it| it.chunks(LIST_MARKS)) {
        let [a, b, c, d, ..] = list[0].to_be_bytes();
        let hashes = Vec::from_iter(list.iter().flat_map(|key| (*key as u32).to_le_bytes()));
        put_list(&[EXPIRING_MARKS, a, b, c, d], &hashes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secret;

    fn marks(numbers: std::ops::Range<u32>) -> impl Iterator<Item = Mark> {
        numbers.map(|number| {
            let expires = number.is_multiple_of(3).then_some(number % 7);
            Mark::of(RequestHash::of(&Secret::PUBLIC, number.to_le_bytes()), expires)
        })
    }

    #[test]
    fn it_has_exactly_what_was_inserted_and_not_removed_while_it_grows() {
        let mut table = Marks::default();
        assert!(marks(0..200_000).all(|mark| table.insert(mark)));
        assert!(marks(0..200_000).all(|mark| !table.insert(mark)));
        marks(150_000..200_000).for_each(|mark| table.remove(mark));
        assert!(marks(0..150_000).all(|mark| table.contains(mark)));
        assert!(!marks(150_000..300_000).any(|mark| table.contains(mark)));
        assert!(table.buckets.iter().all(|bucket| bucket.len() < 4 * BUCKET_MARKS));
    }

    #[test]
    fn lists_that_are_made_while_it_grows_load_as_all_that_it_had() {
        let (mut table, mut loaded) = (Marks::default(), Marks::default());
        marks(0..50_000).for_each(|mark| _ = table.insert(mark));
        let mut later = marks(50_000..500_000);
        for kind in [MARKS, EXPIRING_MARKS] {
            let mut next = 0;
            while let list @ [_, ..] = &table.list_from(kind, &mut next)[..] {
                write_lists(list.iter().copied(), |key, list| loaded.load(key, list).unwrap());
                later.by_ref().take(500).for_each(|mark| _ = table.insert(mark));
            }
        }
        loaded.index_loaded();
        assert!(marks(0..50_000).all(|mark| loaded.contains(mark)));
        assert!(!later.any(|mark| loaded.contains(mark)));
    }

    #[test]
    fn a_mark_lasts_as_long_as_its_id() {
        let (mut table, mark) = (Marks::default(), Mark::of(RequestHash(0), Some(7)));
        table.insert(mark);
        table.expire(7_000_000);
        assert!(table.contains(mark));
        table.expire(7_000_001);
        assert!(!table.contains(mark));
    }
}
