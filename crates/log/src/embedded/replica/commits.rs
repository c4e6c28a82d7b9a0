//! What a replica knows to be committed: it remembers that, and holds each leader to it.
//!
//! The file `committed` is not synced, so it can be behind or missing, but never ahead. A restart applies
//! the entries up to there before Raft starts.
//!
//! A replica that is restored with its memory passes the [guard](super::guard), and can elect a leader that
//! lacks committed records. So before a leader sends a follower anything to store, it asks how far that one
//! has seen the streams. If a later run began with less, the log [stops](crate::embedded::stale_copy), and
//! the follower keeps its copy.

use std::convert::Infallible;

use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Replica;
use super::command::LogId;
use super::ledger::Ledger;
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
    pub(super) async fn note_commits(&self) -> anyhow::Result<Infallible> {
        let mut noted = None;
        loop {
            sleep(TUNING.replica.heartbeat).await;
            let applied = self.archive.ledger.lock().head.applied;
            if std::mem::replace(&mut noted, applied) != applied {
                let folder = self.store().folder.clone();
                spawn_blocking(move || folder::jot(&folder.file(NOTE), &applied)).await?.ok();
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
