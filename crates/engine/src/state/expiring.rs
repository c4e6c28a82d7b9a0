//! The request IDs that one partition has answered and that have yet to [expire](crate::model::expiry).
//!
//! Each is kept as its second and 32 bits of its hash, in that order. So those that have expired are
//! always the start of one ordered set, and are cut off without being read. A new ID can be mistaken
//! only for one of the same second and partition.

use std::collections::BTreeSet;

use crate::model::expiry::{self, Second};
use crate::{RequestHash, Secret};

/// An ID's hash and then its second, each with its low byte first.
pub type ExpiringHash = [u8; 8];

/// What a snapshot lists beside replies that expire, so that a partition can be loaded without them.
pub fn expiring_hash(secret: &Secret, id: &[u8]) -> Option<ExpiringHash> {
    Some(key(expiry::of(id)?, RequestHash::of(secret, id).short()).to_le_bytes())
}

pub(super) fn key(second: Second, hash: u64) -> u64 {
    u64::from(second) << 32 | u64::from(hash as u32)
}

/// Every lower [`key`] has expired at `time`.
pub(super) fn first_valid_key(time: u64) -> u64 {
    expiry::first_valid_second(time).saturating_mul(1 << 32)
}

#[derive(Default)]
pub(super) struct ExpiringIds {
    keys: BTreeSet<u64>,
    /// One more copy of a key for each further ID that has it, so that removing one ID leaves the
    /// others.
    collisions: Vec<u64>,
}

impl ExpiringIds {
    pub(super) fn len(&self) -> usize {
        self.keys.len() + self.collisions.len()
    }

    pub(super) fn hashes(&self) -> impl Iterator<Item = ExpiringHash> {
        self.keys.iter().map(|key| key.to_le_bytes())
    }

    /// One for each ID, even if they collide.
    pub(super) fn all_hashes(&self) -> impl Iterator<Item = ExpiringHash> {
        self.hashes().chain(self.collisions.iter().map(|key| key.to_le_bytes()))
    }

    pub(super) fn last_second(&self) -> Option<Second> {
        self.keys.last().map(|key| (key >> 32) as Second)
    }

    pub(super) fn may_contain(&self, key: u64) -> bool {
        self.keys.contains(&key)
    }

    pub(super) fn insert(&mut self, key: u64) {
        if !self.keys.insert(key) {
            self.collisions.push(key);
        }
    }

    pub(super) fn extend(&mut self, lists: &[&[ExpiringHash]]) {
        let hashes = lists.iter().copied().flatten().map(|hash| u64::from_le_bytes(*hash));
        let mut keys = Vec::from_iter(hashes.chain(std::mem::take(&mut self.keys)));
        keys.sort_unstable();
        self.collisions.extend(keys.windows(2).filter(|it| it[0] == it[1]).map(|it| it[0]));
        self.keys = keys.into_iter().collect();
    }

    pub(super) fn remove(&mut self, key: u64) {
        match self.collisions.iter().rposition(|other| *other == key) {
            Some(at) => _ = self.collisions.swap_remove(at),
            None => assert!(self.keys.remove(&key), "it was inserted"),
        }
    }

    /// Forgets the IDs that have expired at `time`.
    pub(super) fn expire(&mut self, time: u64) {
        let first = first_valid_key(time);
        if self.keys.first().is_some_and(|oldest| *oldest < first) {
            self.keys = self.keys.split_off(&first);
            self.collisions.retain(|key| *key >= first);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_outlasts_another_with_the_same_key_and_none_outlasts_its_second() {
        let (mut ids, [early, late]) = (ExpiringIds::default(), [key(7, u64::MAX), key(8, 0)]);
        ids.extend(&[&[early.to_le_bytes(); 2], &[late.to_le_bytes()]]);
        ids.insert(late);
        ids.remove(late);
        ids.expire(7_000_000);
        assert_eq!((ids.len(), ids.may_contain(early), ids.may_contain(late)), (3, true, true));
        ids.expire(7_000_001);
        assert_eq!((ids.len(), ids.may_contain(early), ids.may_contain(late)), (1, false, true));
    }
}
