//! How much longer than usual a symptom must last, on machines that give everyone symptoms.
//!
//! Where processors are short, one worker after another seems slow, or cut from the log or the store.
//! Evicting it cures nothing: the recovery starts again, with more to load, on fewer workers. So each
//! *other* worker whose symptom has lately come and gone, by an eviction or by itself, doubles the
//! time that a symptom must last. Workers that ail together do not count for each other, and nobody
//! counts for itself, so a single fault is found as soon as ever. All is forgotten once cuts have
//! flowed for a while with no symptom.

use std::collections::BTreeSet;
use std::time::Duration;

const MOST_DOUBLINGS: usize = 3;
/// Leaves most of the promised 30 s for the recovery, should the fault be real.
const LONGEST_GRACE: Duration = Duration::from_secs(12);
const CALM: Duration = Duration::from_secs(10);
/// A longer time between two cuts is a stall, and adds only this much to the calm.
const CUT_GAP: Duration = Duration::from_millis(500);

/// All by incarnation.
#[derive(Debug, Default)]
pub(super) struct Wariness {
    suspects: BTreeSet<u64>,
    /// Former suspects. More than enough for the longest grace are not kept.
    bygones: BTreeSet<u64>,
    calm: Duration,
    last_cut: Duration,
}

impl Wariness {
    /// `suspects` are the members whose symptoms have lasted for too long to be chance.
    pub(super) fn observe(&mut self, suspects: BTreeSet<u64>) {
        let room = MOST_DOUBLINGS + 1 - self.bygones.len();
        self.bygones.extend(self.suspects.difference(&suspects).take(room));
        if !suspects.is_empty() {
            self.calm = Duration::ZERO;
        }
        self.suspects = suspects;
    }

    pub(super) fn cut(&mut self, now: Duration) {
        self.calm += CUT_GAP.min(now - std::mem::replace(&mut self.last_cut, now));
        if self.calm >= CALM {
            self.bygones.clear();
        }
    }

    pub(super) fn stretch(&self, grace: Duration, incarnation: u64) -> Duration {
        let others = self.bygones.iter().filter(|other| **other != incarnation).count();
        (grace * (1 << others.min(MOST_DOUBLINGS))).min(LONGEST_GRACE).max(grace)
    }
}
