//! Every request ID that one partition has answered, in three bytes each.
//!
//! An ID's hash selects a bucket, which keeps 24 more bits of the hash. The whole cluster has about
//! a million buckets, however many partitions share them. So a new ID is mistaken for one of `n`
//! others with a chance of `n` in 2^44: six in a million after a hundred million calls.
//!
//! A new ID goes into its bucket's *header*, which the search for it has just read. The rest of the
//! bucket is sorted, and is stored next to its neighbours in a *block*. When a header is full, all
//! the headers of that block are merged into the block.

use std::ops::{Index, Range};

use smallvec::SmallVec;

use super::remainders::{Remainder, Remainders, sort, value};
use crate::model::prefetch::prefetch;
use crate::tuning::TUNING;
use crate::{RequestHash, Secret};

const CLUSTER_BUCKETS: usize = 1 << 20;
/// An [`IdHash`] has 16 bits that select a bucket.
const MAX_BUCKETS: usize = 1 << 16;
const BLOCK_BUCKETS: usize = 32;

/// The low 40 bits of an ID's hash, low byte first. Higher bits pick its partition.
pub type IdHash = [u8; 5];

/// What a snapshot lists beside its replies, so that a partition can be loaded without them.
pub fn id_hash(secret: &Secret, id: &[u8]) -> IdHash {
    shorten(RequestHash::of(secret, id).short())
}

pub(super) fn shorten(hash: u64) -> IdHash {
    let [a, b, c, d, e, ..] = hash.to_le_bytes();
    [a, b, c, d, e]
}

/// No ID has this remainder, and it sorts last.
const VACANT: Remainder = [u8::MAX; 3];

#[derive(Clone, Copy)]
#[repr(align(32))]
struct Header {
    /// The bucket's range in its block.
    start: u32,
    end: u32,
    newest: [Remainder; 8],
}

impl Header {
    fn new(sorted: Range<usize>) -> Self {
        Self { start: sorted.start as u32, end: sorted.end as u32, newest: [VACANT; 8] }
    }

    fn sorted(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// Returns false if it has no `old`.
    fn replace(&mut self, old: Remainder, new: Remainder) -> bool {
        self.newest.iter_mut().find(|held| **held == old).map(|held| *held = new).is_some()
    }
}

/// Each ID has its own entry even if hashes collide, so that removing one ID leaves the others.
pub(super) struct Ids {
    /// Empty until there is an ID. The length is then a power of two.
    headers: Box<[Header]>,
    blocks: Box<[Remainders]>,
    planned_buckets: usize,
    count: usize,
}

impl Default for Ids {
    fn default() -> Self {
        Self { headers: [].into(), blocks: [].into(), planned_buckets: MAX_BUCKETS, count: 0 }
    }
}

impl Ids {
    /// Chooses the number of buckets from the cluster's number of partitions, unless there is an ID already.
    pub(super) fn share_among(&mut self, partitions: usize) {
        self.planned_buckets =
            (CLUSTER_BUCKETS / partitions.next_power_of_two()).clamp(1, MAX_BUCKETS);
    }

    pub(super) fn extend(&mut self, lists: &[&[IdHash]]) {
        let hashes = || lists.iter().copied().flatten().copied();
        // Sorting takes time for each bucket, so it pays only if most of them get an ID.
        if !self.headers.is_empty() || hashes().count() < self.planned_buckets {
            return hashes().for_each(|hash| self.insert(hash));
        }
        self.open();
        let mut ends = vec![0; self.headers.len()];
        hashes().for_each(|hash| ends[self.split(hash).0] += 1);
        for end in &mut ends {
            (*end, self.count) = (self.count, self.count + *end);
        }
        let mut all = vec![[0; 3]; self.count];
        hashes().map(|hash| self.split(hash)).for_each(|(bucket, remainder)| {
            all[ends[bucket]] = remainder;
            ends[bucket] += 1;
        });
        let mut start = 0;
        for (bucket, end) in ends.into_iter().enumerate() {
            let block = &mut self.blocks[bucket / BLOCK_BUCKETS];
            self.headers[bucket] = Header::new(block.len()..block.len() + end - start);
            sort(&mut all[start..end]);
            block.extend(&all[start..end]);
            start = end;
        }
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    /// For each ID, a hash that has the same place in a table of this size.
    pub(super) fn hashes(&self) -> impl Iterator<Item = IdHash> {
        self.headers.iter().enumerate().flat_map(|(bucket, header)| {
            let (block, [d, e]) =
                (&self.blocks[bucket / BLOCK_BUCKETS], (bucket as u16).to_le_bytes());
            let newest = header.newest.into_iter().filter(|held| *held != VACANT);
            header.sorted().map(|at| block[at]).chain(newest).map(move |[a, b, c]| [a, b, c, d, e])
        })
    }

    pub(super) fn may_contain(&self, hash: IdHash) -> bool {
        self.bucket(hash).is_some_and(|(header, block, wanted)| {
            header.newest.contains(&wanted) || find(block, header.sorted(), wanted).is_some()
        })
    }

    /// Prefetches what an insertion would wait for.
    pub(super) fn prefetch_header(&self, hash: IdHash) {
        self.bucket(hash).inspect(|(header, ..)| prefetch(*header));
    }

    pub(super) fn insert(&mut self, hash: IdHash) {
        if self.headers.is_empty() {
            self.open();
        }
        let (bucket, remainder) = self.split(hash);
        while !self.headers[bucket].replace(VACANT, remainder) {
            self.merge(bucket / BLOCK_BUCKETS);
        }
        self.count += 1;
    }

    pub(super) fn remove(&mut self, hash: IdHash) {
        let (bucket, remainder) = self.split(hash);
        let (header, block) = (&mut self.headers[bucket], &mut self.blocks[bucket / BLOCK_BUCKETS]);
        if !header.replace(remainder, VACANT) {
            let found = find(block, header.sorted(), remainder).expect("it was inserted");
            header.end -= 1;
            (found..header.sorted().end).for_each(|at| block[at] = block[at + 1]);
        }
        self.count -= 1;
    }

    fn open(&mut self) {
        let blocks = self.planned_buckets.div_ceil(BLOCK_BUCKETS);
        self.headers = vec![Header::new(0..0); self.planned_buckets].into();
        self.blocks = (0..blocks).map(|_| Remainders::default()).collect();
    }

    fn merge(&mut self, number: usize) {
        let block = &mut self.blocks[number];
        let old = block.take();
        for header in self.headers[number * BLOCK_BUCKETS..].iter_mut().take(BLOCK_BUCKETS) {
            let (start, mut copied) = (block.len(), header.sorted().start);
            sort(&mut header.newest);
            for remainder in header.newest.into_iter().take_while(|held| *held != VACANT) {
                let at = place(&old, header.sorted(), remainder);
                block.extend(&old[copied..at]);
                block.extend(&[remainder]);
                copied = at;
            }
            block.extend(&old[copied..header.sorted().end]);
            *header = Header::new(start..block.len());
        }
    }

    fn bucket(&self, hash: IdHash) -> Option<(&Header, &Remainders, Remainder)> {
        let (bucket, remainder) = self.split(hash);
        Some((self.headers.get(bucket)?, &self.blocks[bucket / BLOCK_BUCKETS], remainder))
    }

    fn split(&self, [a, b, c, d, e]: IdHash) -> (usize, Remainder) {
        let remainder = if [a, b, c] == VACANT { [0; 3] } else { [a, b, c] };
        (usize::from(u16::from_le_bytes([d, e])) & self.headers.len().saturating_sub(1), remainder)
    }
}

/// Prefetches what searches for these IDs will read: first the headers and the blocks, then the
/// lists of chunks, and then both sides of the likely place in each bucket.
pub(super) fn warm<'a>(wanted: impl Iterator<Item = (&'a Ids, IdHash)>) {
    const REACH: usize = 10;
    let buckets = wanted.filter_map(|(ids, hash)| ids.bucket(hash));
    let buckets = SmallVec::<[_; TUNING.state.prefetch_batch]>::from_iter(buckets.inspect(
        |&(header, block, _)| {
            prefetch(header);
            prefetch(block);
        },
    ));
    let buckets = || buckets.iter().filter(|(header, ..)| header.start < header.end);
    buckets()
        .for_each(|(header, block, wanted)| block.prefetch_chunk(guess(header.sorted(), *wanted)));
    for (header, block, wanted) in buckets() {
        let (at, last) = (guess(header.sorted(), *wanted), header.sorted().end - 1);
        prefetch(&block[at.saturating_sub(REACH)]);
        prefetch(&block[last.min(at + REACH)]);
    }
}

fn find(block: &Remainders, bucket: Range<usize>, wanted: Remainder) -> Option<usize> {
    Some(place(block, bucket.clone(), wanted)).filter(|at| *at < bucket.end && block[*at] == wanted)
}

/// The first index in a sorted bucket whose remainder is not below `wanted`.
fn place(
    block: &impl Index<usize, Output = Remainder>,
    bucket: Range<usize>,
    wanted: Remainder,
) -> usize {
    let (mut at, wanted) = (guess(bucket.clone(), wanted), value(&wanted));
    while at > bucket.start && value(&block[at - 1]) >= wanted {
        at -= 1;
    }
    while at < bucket.end && value(&block[at]) < wanted {
        at += 1;
    }
    at
}

/// Hashes are spread evenly, so a guess by proportion is seldom a cache line away.
fn guess(bucket: Range<usize>, wanted: Remainder) -> usize {
    bucket.start + ((u64::from(value(&wanted)) * bucket.len() as u64) >> 24) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_what_was_loaded_or_inserted_and_not_removed_and_little_else() {
        let hashes =
            Vec::from_iter((0..300_000u32).map(|n| id_hash(&Secret::PUBLIC, &n.to_le_bytes())));
        let (kept, removed) = hashes.split_at(200_000);
        let mut ids = Ids::default();
        ids.share_among(1024);
        ids.extend(&[&kept[..10], &kept[10..50_000]]);
        for (kept, removed) in kept[50_000..].chunks(15_000).zip(removed.chunks(10_000)) {
            removed.iter().chain(kept).for_each(|hash| ids.insert(*hash));
            removed.iter().for_each(|hash| ids.remove(*hash));
        }
        assert_eq!(ids.len(), kept.len());
        assert!(kept.iter().all(|hash| ids.may_contain(*hash)));
        assert!(removed.iter().filter(|hash| ids.may_contain(**hash)).count() < 8);
    }

    #[test]
    fn an_id_outlasts_another_with_the_same_hash() {
        for hash in [[1; 5], [u8::MAX; 5]] {
            let mut ids = Ids::default();
            ids.extend(&[&[hash]]);
            ids.insert(hash);
            ids.remove(hash);
            assert!(ids.may_contain(hash));
            ids.remove(hash);
            assert!(!ids.may_contain(hash));
        }
    }
}
