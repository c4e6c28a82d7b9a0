//! Requests whose ID may be an old one, which only the store can tell.
//!
//! Such a request is dropped from its epoch, and waits here while the store is asked. If there is a
//! reply, the request gets it. If not, the ID is *cleared* and the gateway is told to send the call
//! again, which then runs. So a stalled store delays these requests and no others, and they cost
//! nothing while they wait.
//!
//! None of this is part of the state, and a new view forgets it. Invariants:
//!
//! - No call is admitted while its ID is being asked about, so the store's answer cannot go stale.
//! - A clearance ends when a call uses it.
//! - Answers leave with an epoch's replies, so an evicted worker's "not found" reaches nobody.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use crate::waiter::{Answers, MOST_WAITERS, Waiter};
use crate::{Answer, PartitionId};

/// How many IDs one worker asks about at a time, and how many clearances it keeps.
const MOST_IDS: usize = 1 << 16;

/// How much of what was answered a worker keeps in memory.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The budget for recent replies. Those that are in no announced checkpoint stay regardless.
    pub reply_bytes: usize,
    /// One ID in this many is taken for an old one without cause, so that a small simulation meets
    /// what takes a real cluster millions of calls. Zero for none.
    pub mistake_one_in: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { reply_bytes: 128 << 20, mistake_one_in: 0 }
    }
}

/// A question for the store, which fills in `reply` if it has one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recall {
    pub partition: PartitionId,
    pub id: Vec<u8>,
    pub reply: Option<Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct Recalls {
    waiting: BTreeMap<Vec<u8>, SmallVec<[Waiter; 1]>>,
    pub(crate) unasked: Vec<Recall>,
    pub(crate) answered: Vec<Recall>,
    cleared: BTreeSet<Vec<u8>>,
}

impl Recalls {
    pub(crate) fn is_cleared(&self, id: &[u8]) -> bool {
        self.cleared.contains(id)
    }

    pub(crate) fn end_clearance(&mut self, id: &[u8]) {
        self.cleared.remove(id);
    }

    pub(crate) fn ask(
        &mut self,
        partition: PartitionId,
        id: &[u8],
        waiter: Waiter,
        answers: &mut Answers,
    ) {
        if let Some(waiters) = self.waiting.get_mut(id) {
            if waiters.len() < MOST_WAITERS && !waiters.contains(&waiter) {
                waiters.push(waiter);
            }
        } else if self.waiting.len() < MOST_IDS {
            self.waiting.insert(id.to_vec(), [waiter].into());
            self.unasked.push(Recall { partition, id: id.to_vec(), reply: None });
        } else if waiter.fingerprint.is_some() {
            answers.send(waiter, &Answer::Shed);
        } else {
            answers.send(waiter, &Answer::Unfinished);
        }
    }

    /// Passes on what the store has said since the last epoch.
    pub(crate) fn settle(&mut self, answers: &mut Answers) {
        for Recall { id, reply, .. } in self.answered.drain(..) {
            for waiter in self.waiting.remove(&id).expect("each question is answered once") {
                match (&reply, waiter.fingerprint) {
                    (Some(reply), _) => answers.repeat(waiter, reply),
                    (None, Some(_)) => answers.send(waiter, &Answer::SendAgain),
                    (None, None) => answers.send(waiter, &Answer::NotFound),
                }
            }
            if reply.is_none() {
                // Only lookups, and calls that never came back, leave clearances behind.
                if self.cleared.len() >= MOST_IDS {
                    self.cleared.clear();
                }
                self.cleared.insert(id);
            }
        }
    }
}
