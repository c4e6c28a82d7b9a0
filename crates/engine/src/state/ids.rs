//! Every request ID that one partition has answered, in three bytes each.
//!
//! An ID's hash picks a page, and the page keeps 24 more bits of it. The whole cluster has about a
//! million pages, however many partitions share them. So a new ID is mistaken for one of `n` others
//! with a chance of `n` in 2^44: six in a million after a hundred million calls.
//!
//! A page is sorted but for its last block. An ID goes there, into memory that the search for it
//! has just read, and the block is merged with the rest once it is full.

use std::hint::black_box;

use xxhash_rust::xxh3::xxh3_64;

const CLUSTER_PAGES: usize = 1 << 20;
/// An [`IdHash`] has 16 bits to pick a page with.
const MOST_PAGES: usize = 1 << 16;
const BLOCK: usize = 10;

/// The low 40 bits of an ID's hash, low byte first. Higher bits pick its partition.
pub type IdHash = [u8; 5];

/// What a snapshot lists beside its replies, so that a partition can be loaded without them.
pub fn id_hash(id: &[u8]) -> IdHash {
    shorten(xxh3_64(id))
}

pub(super) fn shorten(hash: u64) -> IdHash {
    let [a, b, c, d, e, ..] = hash.to_le_bytes();
    [a, b, c, d, e]
}

type Remainder = [u8; 3];
/// No ID has this remainder, and it sorts last.
const VACANT: Remainder = [u8::MAX; 3];

fn value(&[a, b, c]: &Remainder) -> u32 {
    u32::from_le_bytes([a, b, c, 0])
}

/// IDs with one hash are kept once each, so that taking one back leaves the others.
pub(super) struct Ids {
    /// None until there is an ID, and then a power of two.
    pages: Box<[Page]>,
    planned_pages: usize,
    count: usize,
}

impl Default for Ids {
    fn default() -> Self {
        Self { pages: Box::default(), planned_pages: MOST_PAGES, count: 0 }
    }
}

impl Ids {
    /// Says how many partitions the cluster has. It makes no difference once there is an ID.
    pub(super) fn share_among(&mut self, partitions: usize) {
        self.planned_pages = (CLUSTER_PAGES / partitions.next_power_of_two()).clamp(1, MOST_PAGES);
    }

    pub(super) fn extend(&mut self, lists: &[&[IdHash]]) {
        let hashes = || lists.iter().copied().flatten().copied();
        if !self.pages.is_empty() || hashes().next().is_none() {
            return hashes().for_each(|hash| self.insert(hash));
        }
        let split = |hash| split(hash, self.planned_pages);
        let mut sizes = vec![0; self.planned_pages];
        hashes().for_each(|hash| sizes[split(hash).0] += 1);
        self.count = sizes.iter().sum();
        let room = |size: usize| Vec::with_capacity(size.next_multiple_of(BLOCK));
        let mut pages = Vec::from_iter(sizes.into_iter().map(room));
        hashes().map(split).for_each(|(page, remainder)| pages[page].push(remainder));
        let scratch = &mut Default::default();
        self.pages = pages.into_iter().map(|page| Page::new(page, scratch)).collect();
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn may_contain(&self, hash: IdHash) -> bool {
        self.page(hash).is_some_and(|(page, remainder)| page.find(remainder).is_some())
    }

    pub(super) fn insert(&mut self, hash: IdHash) {
        if self.pages.is_empty() {
            self.pages = vec![Page::default(); self.planned_pages].into();
        }
        let (page, remainder) = split(hash, self.pages.len());
        self.pages[page].insert(remainder);
        self.count += 1;
    }

    pub(super) fn remove(&mut self, hash: IdHash) {
        let (page, remainder) = split(hash, self.pages.len());
        self.pages[page].remove(remainder);
        self.count -= 1;
    }

    fn page(&self, hash: IdHash) -> Option<(&Page, Remainder)> {
        let (page, remainder) = split(hash, self.pages.len().max(1));
        Some((self.pages.get(page)?, remainder))
    }
}

/// Pulls into the processor's cache what searches for these IDs will read: first where each page is,
/// and then the page.
pub(super) fn warm<'a>(wanted: impl Iterator<Item = (&'a Ids, IdHash)>) {
    let mut pages = Vec::with_capacity(wanted.size_hint().0);
    pages.extend(wanted.filter_map(|(ids, hash)| ids.page(hash)));
    black_box(pages.iter().fold(0, |any, (page, _)| any ^ page.0.len()));
    black_box(pages.iter().fold(0, |any, (page, remainder)| any ^ page.touch(remainder)));
}

fn split([a, b, c, d, e]: IdHash, pages: usize) -> (usize, Remainder) {
    let remainder = if [a, b, c] == VACANT { [0; 3] } else { [a, b, c] };
    (usize::from(u16::from_le_bytes([d, e])) & (pages - 1), remainder)
}

/// Whole blocks.
#[derive(Clone, Default)]
struct Page(Box<[Remainder]>);

impl Page {
    /// Sorts by counting, a byte at a time, and leaves the lowest byte to the rare ties.
    fn new(mut page: Vec<Remainder>, scratch: &mut Vec<Remainder>) -> Self {
        if page.len() > 3 * BLOCK {
            for byte in [1, 2] {
                let mut starts = [0; 257];
                page.iter().for_each(|remainder| starts[usize::from(remainder[byte]) + 1] += 1);
                (1..starts.len()).for_each(|digit| starts[digit] += starts[digit - 1]);
                scratch.clone_from(&page);
                for remainder in scratch.iter() {
                    let start: &mut u32 = &mut starts[usize::from(remainder[byte])];
                    page[*start as usize] = *remainder;
                    *start += 1;
                }
            }
        }
        for mut at in 1..page.len() {
            while at > 0 && value(&page[at - 1]) > value(&page[at]) {
                page.swap(at - 1, at);
                at -= 1;
            }
        }
        page.resize(page.len().next_multiple_of(BLOCK), VACANT);
        Self(page.into())
    }

    fn touch(&self, wanted: &Remainder) -> u8 {
        let Some((sorted, last)) = self.0.split_last_chunk::<BLOCK>() else { return 0 };
        let guess = guess(sorted.len(), wanted);
        let near = self.0[guess.saturating_sub(BLOCK)][0] ^ self.0[guess + BLOCK - 1][0];
        near ^ last[0][0] ^ last[BLOCK - 1][2]
    }

    fn find(&self, wanted: Remainder) -> Option<usize> {
        let (sorted, last) = self.0.split_last_chunk::<BLOCK>()?;
        let at = place(sorted, &wanted);
        if sorted.get(at) == Some(&wanted) {
            return Some(at);
        }
        last.iter().position(|held| *held == wanted).map(|at| sorted.len() + at)
    }

    fn insert(&mut self, remainder: Remainder) {
        let last = self.0.last_chunk_mut::<BLOCK>();
        if let Some(vacant) = last.and_then(|last| last.iter_mut().find(|held| **held == VACANT)) {
            return *vacant = remainder;
        }
        self.merge();
        let mut block = [VACANT; BLOCK];
        block[0] = remainder;
        // No room is kept to spare: the allocator's own rounding lets most pages grow in place.
        let mut grown = std::mem::take(&mut self.0).into_vec();
        grown.reserve_exact(BLOCK);
        grown.extend(block);
        self.0 = grown.into();
    }

    fn remove(&mut self, remainder: Remainder) {
        let (at, sorted) = (self.find(remainder).expect("it was inserted"), self.0.len() - BLOCK);
        self.0[at] = VACANT;
        if at < sorted {
            self.0[at..sorted].rotate_left(1);
        }
    }

    /// Sorts the whole page.
    fn merge(&mut self) {
        let Some(mut last) = self.0.last_chunk::<BLOCK>().copied() else { return };
        last.sort_unstable_by_key(value);
        let (mut end, sorted) = (self.0.len() - BLOCK, self.0.len() - BLOCK);
        for (before, remainder) in last.into_iter().enumerate().rev() {
            let at = place_from(&self.0[..end], &remainder, guess(sorted, &remainder).min(end));
            self.0.copy_within(at..end, at + before + 1);
            (self.0[at + before], end) = (remainder, at);
        }
    }
}

/// Hashes are spread evenly, so a guess by proportion is seldom a cache line away.
fn guess(length: usize, wanted: &Remainder) -> usize {
    ((u64::from(value(wanted)) * length as u64) >> 24) as usize
}

/// The first place whose remainder is not below `wanted`.
fn place(sorted: &[Remainder], wanted: &Remainder) -> usize {
    place_from(sorted, wanted, guess(sorted.len(), wanted))
}

fn place_from(sorted: &[Remainder], wanted: &Remainder, mut at: usize) -> usize {
    let wanted = value(wanted);
    while at > 0 && value(&sorted[at - 1]) >= wanted {
        at -= 1;
    }
    while at < sorted.len() && value(&sorted[at]) < wanted {
        at += 1;
    }
    at
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_what_was_loaded_or_inserted_and_not_removed_and_little_else() {
        let hashes = Vec::from_iter((0..300_000u32).map(|n| id_hash(&n.to_le_bytes())));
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
