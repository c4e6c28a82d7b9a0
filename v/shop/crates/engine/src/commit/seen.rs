//! The requests that have recently come to this worker's entities.
//!
//! A new call runs in the same step in which the owner of its ID checks it. A repeat comes to the same
//! root as its first attempt, so the root's owner can hold it back until that check has been heard.
//!
//! Each request has one slot, which holds a few bits of its hash until another request takes it. A
//! request that is mistaken for a repeat only loses an epoch.
//!
//! An epoch's writes list its new requests, so a standby knows those of its partition. But a worker that has
//! loaded a partition from the store knows none of the earlier ones, just when clients are repeating theirs.
//! So for a while it asks for one more step in each epoch with new calls, in which nothing runs and
//! every worker hears the checks.

use std::collections::VecDeque;

use crate::model::id_checks::IdChecks;
use crate::model::prefetch::prefetch;
use crate::tuning::TUNING;
use crate::{Epoch, RequestHash};

/// The low bytes of a request's hash, which are enough for its slot and its tag.
const LISTED_BYTES: usize = 5;
const _: () =
    assert!((1usize << (8 * LISTED_BYTES - 16)).is_multiple_of(TUNING.commit.seen_requests));

pub(crate) struct SeenRequests {
    slots: Vec<u16>,
    /// The requests that each of the latest epochs has added, with the hashes of their roots. Those epochs
    /// may yet be abandoned.
    recent: VecDeque<(Epoch, Vec<(RequestHash, u64)>)>,
    /// It has got a partition whose calls it has not all seen.
    pub(crate) checks: IdChecks,
    is_listed: bool,
}

impl Default for SeenRequests {
    fn default() -> Self {
        // The memory is taken only as it is used.
        let slots = vec![0; TUNING.commit.seen_requests];
        Self { slots, recent: VecDeque::new(), checks: IdChecks::default(), is_listed: false }
    }
}

impl SeenRequests {
    /// Forgets the calls of the epochs that this one takes the place of, since those come again.
    pub(crate) fn begin_epoch(&mut self, epoch: Epoch) {
        while let Some((_, requests)) = self.recent.pop_back_if(|(other, _)| *other >= epoch) {
            requests.into_iter().for_each(|(request, _)| self.remove(request));
        }
        if self.recent.len() == TUNING.commit.seen_epochs {
            self.recent.pop_front();
        }
        let usual = self.recent.back().map_or(0, |(_, requests)| requests.len());
        self.recent.push_back((epoch, Vec::with_capacity(usual + usual / 2)));
        self.is_listed = false;
        if epoch == 1 {
            // No call came before a cluster's first epoch.
            self.checks = IdChecks::default();
        }
    }

    /// The requests that the last epoch has added, each after the hash of its root. It lists them once.
    pub(crate) fn take_latest(&mut self) -> impl Iterator<Item = (u64, [u8; LISTED_BYTES])> {
        let is_news = !std::mem::replace(&mut self.is_listed, true);
        let added = self.recent.back().filter(|_| is_news).into_iter().flat_map(|(_, added)| added);
        added.filter_map(|(request, root)| {
            let (at, tag) = slot_and_tag(request.short());
            (self.slots[at] == tag)
                .then_some((*root, *request.short().to_le_bytes().first_chunk()?))
        })
    }

    /// Takes requests that another worker has listed.
    pub(crate) fn learn(&mut self, listed: &[u8]) {
        for request in listed.chunks_exact(LISTED_BYTES) {
            let mut hash = [0; 8];
            hash[..LISTED_BYTES].copy_from_slice(request);
            let (at, tag) = slot_and_tag(u64::from_le_bytes(hash));
            self.slots[at] = tag;
        }
    }

    pub(crate) fn wants_check(&self) -> bool {
        self.checks.are_wanted()
    }

    /// Prefetches what [`insert`](Self::insert) would wait for.
    pub(crate) fn prefetch(&self, request: RequestHash) {
        prefetch(&self.slots[slot_and_tag(request.short()).0]);
    }

    /// Returns whether it was there already.
    pub(crate) fn insert(&mut self, request: RequestHash, root: u64) -> bool {
        let (at, tag) = slot_and_tag(request.short());
        let was_there = std::mem::replace(&mut self.slots[at], tag) == tag;
        if !was_there {
            self.recent.back_mut().expect("an epoch has begun").1.push((request, root));
        }
        was_there
    }

    /// For a request that had no effect, and so will be sent again as a new one.
    pub(crate) fn remove(&mut self, request: RequestHash) {
        let (at, tag) = slot_and_tag(request.short());
        if self.slots[at] == tag {
            self.slots[at] = 0;
        }
    }
}

fn slot_and_tag(hash: u64) -> (usize, u16) {
    ((hash >> 16) as usize % TUNING.commit.seen_requests, (hash as u16).max(1))
}
