//! Purged segments of the journal, which it writes again instead of making new files.
//!
//! A sync of blocks that a file has already saves no metadata, and takes a third of the time. A spare keeps its
//! old name until it is used, so a restart deletes it like any purged segment. Its old bytes stay until they are
//! overwritten, so nothing from before an erasure is ever a spare. See journal/reused-segments.md.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::command::Index;

/// A journal that fills no segment in this time has few syncs to save, and gives the space back.
const MAX_UNUSED: Duration = Duration::from_secs(30);

/// Segments are named by their first index.
pub(super) struct Spares {
    /// No older segment may become a spare.
    first_allowed: Index,
    /// Oldest first, each with the time when it was purged.
    kept: VecDeque<(Index, Instant)>,
}

impl Spares {
    /// An earlier process may have written an erasure anywhere up to `end`.
    pub(super) fn new(end: Index) -> Spares {
        Spares { first_allowed: end + 1, kept: VecDeque::new() }
    }

    /// For an erasure at `index`, or a jump to there, which may have passed one.
    pub(super) fn forbid_before(&mut self, index: Index) {
        self.first_allowed = self.first_allowed.max(index);
        self.kept.retain(|&(base, _)| base >= index);
    }

    /// Keeps up to `most` of the `purged` segments, and returns those to delete.
    pub(super) fn sort_out(&mut self, purged: Vec<Index>, most: usize, now: Instant) -> Vec<Index> {
        for &base in &purged {
            if base >= self.first_allowed {
                self.kept.push_back((base, now));
                self.first_allowed = base + 1;
            }
        }
        self.kept.retain(|&(_, since)| now - since < MAX_UNUSED);
        self.kept.drain(..self.kept.len().saturating_sub(most));
        Vec::from_iter(purged.into_iter().filter(|&it| self.kept.iter().all(|kept| kept.0 != it)))
    }

    /// The newest, whose pages are the likeliest to be cached. The caller holds the lock until it has renamed it.
    pub(super) fn take(&mut self) -> Option<Index> {
        self.kept.pop_back().map(|(base, _)| base)
    }

    pub(super) fn oldest(&self) -> Option<Index> {
        self.kept.front().map(|&(base, _)| base)
    }
}

#[test]
fn spares_are_few_and_recent_and_none_is_from_before_an_erasure() {
    let (mut spares, now) = (Spares::new(10), Instant::now());
    assert_eq!(spares.sort_out(vec![0, 10, 20, 30, 40], 2, now), [0, 10, 20]);
    assert_eq!(spares.take(), Some(40));
    // One that could not be deleted, or not be used, is not kept again.
    assert_eq!(spares.sort_out(vec![20, 30, 40, 50], 9, now), [20, 40]);
    spares.forbid_before(70);
    assert_eq!(spares.take(), None);
    assert_eq!(spares.sort_out(vec![30, 50, 60, 70], 9, now), [30, 50, 60]);
    assert_eq!(spares.sort_out(vec![70, 80], 9, now + MAX_UNUSED), [70]);
}
