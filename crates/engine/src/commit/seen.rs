//! The requests that have recently come to this worker's entities.
//!
//! A new call runs in the same step in which the owner of its ID checks it. A repeat comes to the same
//! root as its first attempt, so the root's owner can hold it back until that check has been heard.
//!
//! Each request has one slot, which holds a few bits of its hash until another request takes it. A
//! request that is mistaken for a repeat only loses an epoch.

use std::collections::VecDeque;

use crate::tuning::TUNING;
use crate::{Epoch, RequestHash};

pub(crate) struct SeenRequests {
    slots: Vec<u16>,
    /// The requests that each of the latest epochs has added. Those epochs may yet be abandoned.
    recent: VecDeque<(Epoch, Vec<RequestHash>)>,
}

impl Default for SeenRequests {
    fn default() -> Self {
        // The memory is taken only as it is used.
        Self { slots: vec![0; TUNING.commit.seen_requests], recent: VecDeque::new() }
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
