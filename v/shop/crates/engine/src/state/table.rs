//! The hash table of a partition's overflow entities, and of its replies.
//!
//! It probes linearly, so an entry's place in memory follows from its hash alone, whether or not it
//! is present. An epoch can then prefetch all the places that it needs at once, where a general
//! table would wait for one cache miss after another. The size need not be a power of two, so
//! tables that fill at the same rate can be made to grow at different times.

use crate::model::prefetch::prefetch;
use crate::tuning::TUNING;

pub(super) trait Hashed {
    fn hash(&self) -> u32;
}

pub(super) struct Table<T> {
    /// At most three quarters full. An entry is at its home, or after it with no gap between.
    slots: Box<[Option<T>]>,
    len: usize,
}

impl<T: Hashed> Table<T> {
    /// Tables with different `stagger` double at different sizes.
    pub(super) fn new(stagger: u32) -> Self {
        let spread = stagger.wrapping_mul(0x9e37_79b9) >> 28;
        Self { slots: empty(TUNING.state.min_slots + spread as usize), len: 0 }
    }

    /// A table that holds this many entries before it grows.
    pub(super) fn holding(entries: usize) -> Self {
        Self { slots: empty(TUNING.state.min_slots + entries * 4 / 3), len: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().flatten()
    }

    /// Prefetches the start of what a search for `hash` would read.
    pub(super) fn prefetch(&self, hash: u32) {
        let home = self.slots.as_ptr().wrapping_add(self.home(hash));
        prefetch(home);
        prefetch(home.wrapping_add(2));
    }

    /// The place of an entry, which holds until the table is next changed.
    pub(super) fn find(&self, hash: u32, mut is_it: impl FnMut(&T) -> bool) -> Option<usize> {
        if self.len == 0 {
            return None;
        }
        let mut at = self.home(hash);
        loop {
            let entry = self.slots[at].as_ref()?;
            if entry.hash() == hash && is_it(entry) {
                return Some(at);
            }
            at = self.after(at);
        }
    }

    /// Adds an entry that is not in the table.
    pub(super) fn insert(&mut self, entry: T) {
        self.len += 1;
        if self.len * 4 > self.slots.len() * 3 {
            self.resize(self.slots.len() * 2);
        }
        self.place(entry);
    }

    pub(super) fn remove(&mut self, mut gap: usize) {
        self.slots[gap] = None;
        self.len -= 1;
        // Later entries move back into the gap, unless that would put them before their homes.
        let mut at = self.after(gap);
        while let Some(entry) = &self.slots[at] {
            let distance =
                |from: usize| if from <= at { at - from } else { at + self.slots.len() - from };
            if distance(self.home(entry.hash())) >= distance(gap) {
                self.slots.swap(gap, at);
                gap = at;
            }
            at = self.after(at);
        }
        if self.len * 8 < self.slots.len() && self.slots.len() >= 2 * TUNING.state.min_slots {
            self.resize(self.slots.len() / 2);
        }
    }

    fn resize(&mut self, slots: usize) {
        // Homes rise with the hash, so this reads and writes memory in order.
        for entry in std::mem::replace(&mut self.slots, empty(slots)).into_iter().flatten() {
            self.place(entry);
        }
    }

    fn place(&mut self, entry: T) {
        let mut at = self.home(entry.hash());
        while self.slots[at].is_some() {
            at = self.after(at);
        }
        self.slots[at] = Some(entry);
    }

    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }
}

fn empty<T>(slots: usize) -> Box<[Option<T>]> {
    std::iter::repeat_with(|| None).take(slots).collect()
}

impl<T> std::ops::Index<usize> for Table<T> {
    type Output = T;

    fn index(&self, at: usize) -> &T {
        self.slots[at].as_ref().expect("a place that `find` gave")
    }
}

impl<T> std::ops::IndexMut<usize> for Table<T> {
    fn index_mut(&mut self, at: usize) -> &mut T {
        self.slots[at].as_mut().expect("a place that `find` gave")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::testing::SeededRng;

    impl Hashed for u32 {
        /// Few hashes, and high ones, so that runs are long and wrap around.
        fn hash(&self) -> u32 {
            u32::MAX - self % 37 * (u32::MAX / 64)
        }
    }

    #[test]
    fn it_holds_what_a_set_does_while_it_grows_and_shrinks() {
        let (mut table, mut set, rng) = (Table::new(3), BTreeSet::new(), &mut SeededRng(1));
        for step in 0..40_000 {
            let (key, adds) = (rng.below(400) as u32, rng.below(20) > step / 2_000 % 2 * 18);
            let found = table.find(key.hash(), |other| *other == key);
            assert_eq!(found.map(|at| &table[at]), set.get(&key));
            match found {
                None if adds && set.insert(key) => table.insert(key),
                Some(at) if !adds && set.remove(&key) => table.remove(at),
                _ => {}
            }
            assert_eq!(table.len(), set.len());
        }
        assert_eq!(table.iter().copied().collect::<BTreeSet<_>>(), set);
    }
}
