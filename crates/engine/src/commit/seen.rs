//! The requests that have recently come to this worker's entities.
//!
//! A new call runs in the same step in which the owner of its ID checks it. A repeat comes to the same
//! root as its first attempt, so the root's owner can hold it back until that check has been heard.
//!
//! Each request has one slot, which holds a few bits of its hash until another request takes it. A
//! request that is mistaken for a repeat only loses an epoch.
//!
//! A worker that has loaded a partition knows none of its calls, just when clients are repeating theirs.
//! So for a while it asks for one more step in each epoch with new calls, in which nothing runs and
//! every worker hears the checks.

use std::collections::VecDeque;

use crate::tuning::TUNING;
use crate::{Epoch, RequestHash};

pub(crate) struct SeenRequests {
    slots: Vec<u16>,
    /// The requests that each of the latest epochs has added. Those epochs may yet be abandoned.
    recent: VecDeque<(Epoch, Vec<RequestHash>)>,
    /// For how many more epochs with new calls it asks that their IDs are checked first.
    checks_left: u32,
}

impl Default for SeenRequests {
    fn default() -> Self {
        // The memory is taken only as it is used.
        let slots = vec![0; TUNING.commit.seen_requests];
        Self { slots, recent: VecDeque::new(), checks_left: 0 }
    }
}

impl SeenRequests {
    /// Forgets the calls of the epochs that this one takes the place of, since those come again.
    pub(crate) fn begin_epoch(&mut self, epoch: Epoch) {
        while let Some((_, requests)) = self.recent.pop_back_if(|(other, _)| *other >= epoch) {
            requests.into_iter().for_each(|request| self.remove(request));
        }
        if self.recent.len() == TUNING.commit.seen_epochs {
            self.recent.pop_front();
        }
        self.recent.push_back((epoch, Vec::new()));
        if epoch == 1 {
            // No call came before a cluster's first epoch.
            self.checks_left = 0;
        }
    }

    /// This worker has got a partition whose calls it has not seen.
    pub(crate) fn note_load(&mut self) {
        self.checks_left = TUNING.commit.checked_epochs;
    }

    /// An epoch has checked its IDs first.
    pub(crate) fn note_check(&mut self) {
        self.checks_left = self.checks_left.saturating_sub(1);
    }

    pub(crate) fn wants_check(&self) -> bool {
        self.checks_left > 0
    }

    /// Returns whether it was there already.
    pub(crate) fn insert(&mut self, request: RequestHash) -> bool {
        let (slot, tag) = self.find(request);
        let was_there = std::mem::replace(slot, tag) == tag;
        if !was_there {
            self.recent.back_mut().expect("an epoch has begun").1.push(request);
        }
        was_there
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
        let at = (hash >> 16) as usize % self.slots.len();
        (&mut self.slots[at], (hash as u16).max(1))
    }
}
