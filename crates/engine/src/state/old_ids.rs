//! The request IDs of one partition whose replies are only in the store, in three bytes each.
//!
//! An ID's hash picks a page, and the page keeps 24 more bits of it, sorted. The whole cluster has
//! about a million pages, however many partitions share them. So a new ID is mistaken for one of
//! `n` old ones with a chance of `n` in 2^44: six in a million after a hundred million calls.

use xxhash_rust::xxh3::xxh3_64;

const CLUSTER_PAGES: usize = 1 << 20;
/// An [`IdHash`] has 16 bits to pick a page with.
const MOST_PAGES: usize = 1 << 16;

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

fn value(&[a, b, c]: &Remainder) -> u32 {
    u32::from_le_bytes([a, b, c, 0])
}

#[derive(Default)]
pub(super) struct OldIds {
    /// None until there is an ID, and then a power of two.
    pages: Box<[Box<[Remainder]>]>,
    count: usize,
}

impl OldIds {
    /// `partitions` is the cluster's number of them.
    pub(super) fn new(lists: &[&[IdHash]], partitions: usize) -> Self {
        let hashes = || lists.iter().copied().flatten();
        let count = hashes().count();
        if count == 0 {
            return Self::default();
        }
        let mut sizes = vec![0; pages(partitions)];
        let split = |hash: &IdHash| split(*hash, pages(partitions));
        hashes().for_each(|hash| sizes[split(hash).0] += 1);
        let mut pages = Vec::from_iter(sizes.into_iter().map(Vec::with_capacity));
        hashes().map(split).for_each(|(page, remainder)| pages[page].push(remainder));
        pages.iter_mut().for_each(|page| page.sort_unstable_by_key(value));
        Self { pages: pages.into_iter().map(Vec::into_boxed_slice).collect(), count }
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn may_contain(&self, hash: IdHash) -> bool {
        if self.pages.is_empty() {
            return false;
        }
        let (page, remainder) = split(hash, self.pages.len());
        let page = &self.pages[page];
        page.get(place(page, &remainder)) == Some(&remainder)
    }

    pub(super) fn insert(&mut self, hash: IdHash, partitions: usize) {
        if self.pages.is_empty() {
            self.pages = vec![Box::default(); pages(partitions)].into();
        }
        let (page, remainder) = split(hash, self.pages.len());
        // No room is kept to spare: the allocator's own rounding lets most pages grow in place.
        let mut grown = std::mem::take(&mut self.pages[page]).into_vec();
        grown.reserve_exact(1);
        grown.insert(place(&grown, &remainder), remainder);
        self.pages[page] = grown.into_boxed_slice();
        self.count += 1;
    }
}

fn pages(partitions: usize) -> usize {
    (CLUSTER_PAGES / partitions.next_power_of_two()).clamp(1, MOST_PAGES)
}

fn split([a, b, c, d, e]: IdHash, pages: usize) -> (usize, Remainder) {
    (usize::from(u16::from_le_bytes([d, e])) & (pages - 1), [a, b, c])
}

/// The first place whose remainder is not below `wanted`. Hashes are spread evenly, so a guess by
/// proportion is seldom a cache line away.
fn place(page: &[Remainder], wanted: &Remainder) -> usize {
    let wanted = value(wanted);
    let mut at = ((u64::from(wanted) * page.len() as u64) >> 24) as usize;
    while at > 0 && value(&page[at - 1]) >= wanted {
        at -= 1;
    }
    while at < page.len() && value(&page[at]) < wanted {
        at += 1;
    }
    at
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_what_was_loaded_or_inserted_and_little_else() {
        let hashes = Vec::from_iter((0..200_000u32).map(|n| id_hash(&n.to_le_bytes())));
        let (old, new) = hashes.split_at(100_000);
        let mut ids = OldIds::new(&[&old[..10], &old[10..50_000]], 1024);
        old[50_000..].iter().for_each(|hash| ids.insert(*hash, 1024));
        assert!(old.iter().all(|hash| ids.may_contain(*hash)));
        assert!(new.iter().filter(|hash| ids.may_contain(**hash)).count() < 5);
    }
}
