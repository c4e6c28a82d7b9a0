//! Fencing at a gateway: a reply can be obtained only once its epoch's cut is known to be accepted.
//!
//! Workers send an epoch's replies as soon as it ends, so that they travel while its cut is being
//! appended. The epoch may still be rolled back, so each frame of replies names its
//! [`EpochAttempt`], and is held here. It is released when either
//!
//! - the gateway's control log has accepted the cut of exactly that attempt, or
//! - a worker says that its own has. So a gateway that lags or has lost the log is only slower.
//!
//! It is dropped when the control log has accepted another attempt at that epoch, or a later view
//! without a cut for it. A view that is appended just behind a cut therefore drops nothing of that
//! cut. The order in which replies, cuts and confirmations arrive does not matter.
//!
//! Reads and lookups are answered with an epoch's replies, so the same rule releases them. Dropping a
//! reply is always safe, since a gateway sends again whatever has no answer.

use std::collections::BTreeMap;

use crate::control::attempts::AcceptedAttempts;
use crate::{ControlLog, EpochAttempt};

/// `T` is a frame of replies, with whatever its holder keeps beside it.
pub struct HeldReplies<T> {
    held: BTreeMap<EpochAttempt, Vec<T>>,
    /// What workers have confirmed.
    confirmed: AcceptedAttempts,
}

impl<T> Default for HeldReplies<T> {
    fn default() -> Self {
        Self { held: BTreeMap::new(), confirmed: AcceptedAttempts::default() }
    }
}

impl<T> HeldReplies<T> {
    pub fn hold(&mut self, attempt: EpochAttempt, replies: T) {
        self.held.entry(attempt).or_default().push(replies);
    }

    /// Takes a worker's word that the attempt was accepted, and returns the replies that waited for it.
    #[must_use]
    pub fn confirm(&mut self, attempt: EpochAttempt) -> Vec<T> {
        self.confirmed.add(attempt);
        self.held.remove(&attempt).unwrap_or_default()
    }

    /// Returns the replies that may be shown now, oldest first, and drops those that never may.
    #[must_use]
    pub fn release(&mut self, log: &ControlLog) -> Vec<T> {
        let mut released = Vec::new();
        self.held.retain(|attempt, replies| {
            let verdict = log.verdict(attempt).or_else(|| self.confirmed.verdict(attempt));
            if verdict == Some(true) {
                released.append(replies);
            }
            verdict.is_none()
        });
        released
    }

    /// Drops the replies that nobody waits for any more.
    pub fn discard(&mut self, mut is_stale: impl FnMut(&T) -> bool) {
        self.held.retain(|_, replies| {
            replies.retain(|it| !is_stale(it));
            !replies.is_empty()
        });
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use epochwright_engine::{Epoch, Secret, Stamp};

    use super::*;
    use crate::{ControlRecord, Cut, Member, next_view};

    fn append(log: &mut ControlLog, record: ControlRecord) {
        assert!(log.accept(log.next_offset(), &record));
    }

    fn add_view(log: &mut ControlLog) {
        let view = next_view(log.view(), vec![Member::default()], 1, Secret::new(1));
        append(log, ControlRecord::View(view));
    }

    fn add_cut(log: &mut ControlLog) {
        let (view, previous) = (log.view_number(), log.last_hash());
        let epoch = log.last_cut().map_or(1, |cut| cut.epoch + 1);
        let stamp = Stamp { time: 0, seed: 7 };
        append(log, ControlRecord::Cut(Cut { view, epoch, previous, stamp, ..Cut::default() }));
    }

    fn attempt(view: u64, epoch: Epoch) -> EpochAttempt {
        EpochAttempt { view, epoch, seed: 7, digest: 0 }
    }

    fn start() -> (ControlLog, HeldReplies<&'static str>) {
        let mut log = ControlLog::default();
        add_view(&mut log);
        (log, HeldReplies::default())
    }

    #[test]
    fn a_view_behind_a_cut_releases_that_cuts_replies_and_drops_later_ones() {
        let (mut log, mut held) = start();
        held.hold(attempt(1, 1), "early");
        held.hold(attempt(1, 2), "rolled back");
        held.hold(attempt(2, 2), "ahead of its view");
        assert!(held.release(&log).is_empty());
        add_cut(&mut log);
        add_view(&mut log);
        assert_eq!(held.release(&log), ["early"]);
        add_cut(&mut log);
        held.hold(attempt(1, 1), "late");
        held.hold(attempt(1, 2), "late and rolled back");
        assert_eq!(held.release(&log), ["late", "ahead of its view"]);
        assert!(held.is_empty());
    }

    #[test]
    fn the_cut_of_another_log_or_with_another_digest_releases_nothing() {
        let (mut log, mut held) = start();
        add_cut(&mut log);
        held.hold(EpochAttempt { seed: 8, ..attempt(1, 1) }, "another log's");
        held.hold(EpochAttempt { digest: 1, ..attempt(1, 1) }, "diverged");
        assert!(held.confirm(attempt(1, 1)).is_empty());
        assert!(held.release(&log).is_empty() && held.is_empty());
    }

    #[test]
    fn replies_whose_cut_is_forgotten_or_was_never_read_wait_for_a_worker() {
        let (mut log, mut held) = start();
        (0..1000).for_each(|_| add_cut(&mut log));
        add_view(&mut log);
        held.hold(attempt(1, 1), "forgotten");
        held.hold(attempt(2, 1001), "unread");
        assert!(held.release(&log).is_empty());
        assert_eq!(held.confirm(attempt(1, 1)), ["forgotten"]);
        assert_eq!(held.confirm(attempt(2, 1001)), ["unread"]);
        held.hold(attempt(2, 1001), "another worker's");
        assert_eq!(held.release(&log), ["another worker's"]);
    }
}
