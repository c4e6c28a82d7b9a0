//! What a replica knows to be committed: it remembers that, and holds each leader to it.
//!
//! The file `committed` is not synced, so it can be behind or missing, but never ahead. A restart applies
//! the entries up to there before Raft starts.
//!
//! A replica that is restored with its memory passes the [guard](super::guard), and can elect a leader that
//! lacks committed records. So before a leader sends a follower anything to store, it asks how far that one
//! has seen the streams. If a later run began with less, the log [stops](crate::embedded::stale_copy), and
//! the follower keeps its copy. Each replica that shares the later history stores that alarm, so that no
//! election ends it.

use std::convert::Infallible;

use openraft::LogIdOptionExt;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Replica;
use super::command::LogId;
use super::ledger::Ledger;
use super::peers::PeerRequest;
use crate::embedded::folder::{self, Folder};
use crate::embedded::service::Channel;
use crate::embedded::stale_copy::Ends;
use crate::tuning::TUNING;
use crate::{Offset, Stream};

const NOTE: &str = "committed";

pub(super) fn noted(folder: &Folder) -> Option<LogId> {
    folder::load(&folder.file(NOTE)).unwrap_or_default()
}

impl Replica {
    /// Once the alarm is raised, raises it on each peer but one that has the lost records.
    pub(super) async fn spread_alarm(&self) -> anyhow::Result<Infallible> {
        self.alarm.raised.cancelled().await;
        let tell = async |peer| loop {
            if let Ok(seen) = self.peers.ask(peer, &PeerRequest::Seen).await
                && self.archive.ledger.lock().find_loss(&seen).is_none()
            {
                self.peers.ask::<()>(peer, &PeerRequest::Alarm).await.ok();
            }
            sleep(TUNING.replica.tidy_interval).await;
        };
        let [one, other] = self.peers.others();
        tokio::join!(tell(one), tell(other)).0
    }

    pub(super) async fn note_commits(&self) -> anyhow::Result<Infallible> {
        let mut noted = 0;
        loop {
            sleep(TUNING.replica.heartbeat).await;
            // A follower may apply an entry before it has written it, and a restart would not find that one.
            let applied = self.archive.ledger.lock().head.applied;
            let end = applied.next_index().min(self.archive.journal.synced_end());
            if end > noted
                && let Ok(mut entries) = self.archive.journal.batch(end - 1..end).await
                && let last @ Some(_) = entries.pop().map(|entry| entry.log_id)
            {
                noted = end;
                let folder = self.store().folder.clone();
                spawn_blocking(move || folder::jot(&folder.file(NOTE), &last)).await?.ok();
            }
        }
    }
}

/// The last entry that a replica has applied, and where the streams ended then.
pub(super) type Seen = (Option<LogId>, Ends);

impl Ledger {
    pub(super) fn seen(&self) -> Seen {
        let ends = self.channels.iter().filter_map(|(channel, extent)| match channel {
            Channel::Stream(stream) => Some((*stream, (extent.bounds.end, self.run()?))),
            Channel::Topic(_) => None,
        });
        (self.head.applied, ends.collect())
    }

    /// A stream in which this ledger's history has gone on without records that a peer has `seen`. A ledger
    /// that is merely behind finds none.
    pub(super) fn find_loss(&self, (applied, ends): &Seen) -> Option<(Stream, Offset)> {
        let (own, theirs) = (self.head.applied?, (*applied)?);
        // An entry of a later leader comes after all that an earlier one has committed.
        let is_later = own.leader_id > theirs.leader_id;
        ends.iter().find_map(|(&stream, &(seen, run))| {
            let mut starts = self.head.starts.iter();
            let end = match starts.find(|(other, _)| *other != run && other.number >= run.number) {
                Some((_, ends)) => *ends.get(&stream)?,
                None if is_later => self.channels.get(&Channel::Stream(stream))?.bounds.end,
                None => return None,
            };
            (end < seen).then_some((stream, seen))
        })
    }
}
