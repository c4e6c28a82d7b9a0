//! When a replica that may have forgotten something can take part again. These rules have no IO.
//!
//! Raft assumes that a replica never forgets a vote or an entry. One that returns with an empty or an
//! old disk has, and with a peer that lags it would elect a leader that lacks acknowledged records.
//!
//! Whatever a replica has promised, it has promised to a peer. So it asks *both* for their
//! [`Standing`]. It adopts the highest vote, which keeps it from following a deposed leader. And until
//! its own journal is as new as theirs, it helps to elect nobody whose journal is older, itself included.
//! A replica answers that question even while it waits, since after a power cut all three ask.

use serde::{Deserialize, Serialize};

use super::command::{LogId, Vote};
use crate::embedded::folder::Identity;

/// A replica's newest vote and entry.
pub(super) type Promises = (Option<Vote>, Option<LogId>);

/// What a replica remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Standing {
    pub(super) identity: Option<Identity>,
    pub(super) vote: Option<Vote>,
    pub(super) last: Option<LogId>,
    /// It has lost its disk, and has not caught up since.
    pub(super) is_rebuilding: bool,
}

/// The conditions on which a replica takes part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Admission {
    /// It stores this vote first.
    pub(super) vote: Option<Vote>,
    pub(super) bar: Bar,
    /// It stores this even before the vote.
    pub(super) is_rebuilding: bool,
}

/// How new a journal must be for this replica to help elect its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Bar(pub(super) Option<LogId>);

/// Two disks are lost, and the third may lack records that those two had acknowledged.
#[derive(Debug, PartialEq)]
pub(super) struct TooManyLost;

impl Standing {
    /// Entry 0 only lists the three replicas, and each writes it by itself.
    fn has_history(&self) -> bool {
        self.is_rebuilding || self.last.is_some_and(|last| last.index > 0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.is_rebuilding || (self.vote.is_none() && !self.has_history())
    }
}

impl Bar {
    pub(super) fn is_met_by(self, last: Option<LogId>) -> bool {
        last >= self.0
    }

    pub(super) fn lower_to(&mut self, newer: Bar) {
        self.0 = self.0.min(newer.0);
    }
}

/// Whether a disk has all that its [witness](super::witness) has noted, and so needs no guard.
pub(super) fn has_kept(disk: Promises, noted: Promises) -> bool {
    disk.0 >= noted.0 && disk.1 >= noted.1
}

pub(super) fn are_different_logs(one: Option<Identity>, other: Option<Identity>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

/// Decides on the answers that both peers gave after this replica had started. Later answers may
/// replace them, and must: an entry that set the bar can be lost before it is committed.
///
/// The `second` round of questions begins after the `first` has ended. One round can miss an entry, if a
/// follower answers before it gets it, and the leader answers after a crash has taken its unsynced copy.
///
/// If none of the three has a history, nobody is barred, and the first leader founds the log.
pub(super) fn admit(
    own: Standing,
    first: [Standing; 2],
    second: [Standing; 2],
) -> Result<Admission, TooManyLost> {
    let peers =
        [0, 1].map(|it| Standing { last: first[it].last.max(second[it].last), ..second[it] });
    let identity = own.identity.or(peers[0].identity);
    // A folder of another log has taken the place of this log's.
    let [one, other] = peers.map(|peer| match are_different_logs(identity, peer.identity) {
        true => Standing { is_rebuilding: true, ..Standing::default() },
        false => peer,
    });
    let all = [own, one, other];
    let exists = all.iter().any(Standing::has_history);
    if exists && all.iter().filter(|it| it.is_empty()).count() > 1 {
        return Err(TooManyLost);
    }
    Ok(Admission {
        vote: all.iter().fold(None, |best, it| if it.vote > best { it.vote } else { best }),
        bar: Bar(one.last.max(other.last)),
        is_rebuilding: exists && own.is_empty(),
    })
}
