//! The requests that have recently come to this worker's entities.
//!
//! A new call runs in the same step in which the owner of its ID checks it. A repeat comes to the same
//! root as its first attempt, so the root's owner can hold it back until that check has been heard.
//!
//! Each request has one slot, which holds a few bits of its hash until another request takes it. A
//! request that is mistaken for a repeat only loses an epoch.

use crate::RequestHash;
use crate::tuning::TUNING;

pub(crate) struct SeenRequests(Vec<u16>);

impl Default for SeenRequests {
    fn default() -> Self {
        // The memory is taken only as it is used.
        Self(vec![0; TUNING.commit.seen_requests])
    }
}

impl SeenRequests {
    /// Returns whether it was there already.
    pub(crate) fn insert(&mut self, request: RequestHash) -> bool {
        let (slot, tag) = self.find(request);
        std::mem::replace(slot, tag) == tag
    }

    /// For a request that had no effect, and so will be sent again as a new one.
    pub(crate) fn remove(&mut self, request: RequestHash) {
        let (slot, tag) = self.find(request);
        if *slot == tag {
            *slot = 0;
        }
    }

    fn find(&mut self, request: RequestHash) -> (&mut u16, u16) {
        let hash = request.short();
        let at = (hash >> 16) as usize % self.0.len();
        (&mut self.0[at], (hash as u16).max(1))
    }
}
