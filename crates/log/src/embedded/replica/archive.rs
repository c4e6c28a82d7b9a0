//! Raft's state machine: the ledger, and the files of the records that have outlived the journal.
//!
//! The streams are trimmed within seconds, so most records are written once, to the journal, and are
//! deleted with its segment. Whatever a segment still holds by then, such as events, is first copied
//! to its channel's files, and the ledger's [`Summary`] is saved.
//!
//! Those files get only committed records and trims. So they may be ahead of the summary, after a crash
//! or an unfinished copy from the leader, and nothing in them ever has to be undone.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine, Snapshot, SnapshotMeta};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{LogIdOptionExt, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::command::{Index, LogId, Types};
use super::health::Health;
use super::journal::Journal;
use super::ledger::{Ledger, Summary};
use crate::embedded::folder;
use crate::embedded::room::Room;
use crate::embedded::service::Channel;
use crate::embedded::store::Store;
use crate::embedded::wire::Bounds;
use crate::tuning::TUNING;
use crate::{LogError, Offset};

pub(super) struct Archive {
    pub(super) store: Arc<Store>,
    pub(super) journal: Journal,
    pub(super) ledger: Mutex<Ledger>,
    saved: Mutex<Saved>,
    /// Held while the summary is replaced.
    turn: tokio::sync::Mutex<()>,
    /// Held by the thread that writes it, which goes on if its future is dropped.
    writing: Arc<tokio::sync::Mutex<()>>,
}

struct Saved {
    summary: Summary,
    is_known_to_raft: bool,
}

impl Archive {
    /// Also returns whether the witness confirms that the journal has lost nothing.
    pub(super) fn open(store: Arc<Store>, health: Arc<Health>) -> io::Result<(Arc<Archive>, bool)> {
        let summary = folder::load_or_save(&store.folder.file("summary"), Summary::default())?;
        let (journal, is_whole) = Journal::open(store.folder.clone(), &summary, health)?;
        let ledger = Mutex::new(summary.clone().into());
        let saved = Mutex::new(Saved { summary, is_known_to_raft: true });
        Ok((
            Arc::new(Archive {
                store,
                journal,
                ledger,
                saved,
                turn: Default::default(),
                writing: Arc::default(),
            }),
            is_whole,
        ))
    }

    /// Applies trims to the channels' files, and empties the journal's segments that are due. On a disk
    /// that is short of space it empties only one, whose deletion makes room for the next.
    pub(super) async fn tidy(&self) -> Result<(), LogError> {
        let _turn = self.turn.lock().await;
        // These come first, so that the erasure covers every trim before their ends.
        let (settled, due) = (self.saved.lock().summary.head.applied, self.due());
        // An erasure can need space too, which only the rest may be able to free.
        let erased = self.erase_trimmed().await;
        if let Err(damage @ LogError::Corrupt(_)) = erased {
            return Err(damage);
        }
        self.settle(settled).await?;
        for end in due.into_iter().filter(|&end| end > settled.next_index()) {
            let entries = self.journal.batch(end - 1..end).await;
            let Some(last) = entries.map_err(LogError::unavailable)?.pop() else { break };
            self.settle(Some(last.log_id)).await?;
            if Room::of(&self.store.folder).await.is_short() {
                break;
            }
        }
        erased
    }

    /// Whether there is a new snapshot, after which Raft purges the segments that it covers.
    pub(super) fn has_new_snapshot(&self) -> bool {
        !self.saved.lock().is_known_to_raft
    }

    /// The end of the journal's oldest segment, if nothing but Raft needs that any more.
    pub(super) fn emptied_segment(&self) -> Option<Index> {
        let settled = self.saved.lock().summary.head.applied.next_index();
        self.journal.closed_segments().first().map(|it| it.end).filter(|end| *end <= settled)
    }

    /// Applies the entries that are known to be committed, a batch at a time. Raft would read all at once.
    pub(super) async fn replay(&self) -> io::Result<()> {
        loop {
            let next = self.ledger.lock().head.applied.next_index();
            let batch =
                self.journal.batch(next..self.journal.committed_at_start().next_index()).await?;
            if batch.is_empty() {
                return Ok(());
            }
            let mut ledger = self.ledger.lock();
            batch.into_iter().for_each(|entry| drop(ledger.apply(entry)));
        }
    }

    /// Whether the journal would have to keep too much for a follower that needs it from `next` on.
    pub(super) fn has_outrun(&self, next: Index) -> bool {
        let settled = self.saved.lock().summary.head.applied.next_index();
        next < settled && {
            let segments = self.journal.closed_segments();
            let held = segments.iter().filter(|it| next < it.end && it.end <= settled).count();
            held > 1 || segments.len() > *TUNING.replica.closed_segments.end()
        }
    }

    /// The ends of the segments that should leave the journal now.
    fn due(&self) -> Vec<Index> {
        let (segments, ledger) = (self.journal.closed_segments(), self.ledger.lock());
        let due = segments.iter().zip((0..segments.len()).rev()).take_while(|&(entries, newer)| {
            let is_cheap =
                || ledger.untrimmed_bytes(entries.clone()) <= TUNING.replica.cheap_copy_bytes;
            entries.end <= ledger.head.applied.next_index()
                && (entries.end <= ledger.erase_before
                    || newer >= *TUNING.replica.closed_segments.end()
                    || newer >= *TUNING.replica.closed_segments.start() && is_cheap())
        });
        due.map(|(entries, _)| entries.end).collect()
    }

    /// It goes on after a failure, since any channel's trim may free the space that another one needs.
    async fn erase_trimmed(&self) -> Result<(), LogError> {
        let starts = Vec::from_iter(
            self.ledger.lock().channels.iter().map(|(it, kept)| (it.clone(), kept.bounds.start)),
        );
        let mut erased = Ok(());
        for (channel, start) in starts {
            let stored = self.store.bounds(&channel).await?.unwrap_or_default();
            erased = erased.and(self.store.erase_before(&channel, start.min(stored.end)).await);
        }
        erased
    }

    /// Makes the journal unnecessary up to the entry `last`. Half a copy would only take space, so it begins
    /// none that does not fit.
    async fn settle(&self, last: Option<LogId>) -> Result<(), LogError> {
        let summary = self.ledger.lock().summary(last);
        let (mut copies, mut topics, mut streams) = (Vec::new(), 0, 0);
        for (channel, wanted) in &summary.channels {
            let next = wanted.start.max(self.store.bounds(channel).await?.unwrap_or_default().end);
            if next < wanted.end {
                let bytes = self.ledger.lock().channels[channel].bytes_of(next..wanted.end);
                match channel {
                    Channel::Topic(_) => topics += bytes,
                    Channel::Stream(_) => streams += bytes,
                }
                copies.push((channel, wanted, next));
            }
        }
        if !copies.is_empty() {
            Room::of(&self.store.folder).await.check_copy(topics, streams)?;
        }
        for (channel, wanted, next) in copies {
            self.copy(channel, wanted, next).await?;
        }
        let is_news = {
            let saved = &self.saved.lock().summary.head;
            (saved.applied, saved.identity) != (last, summary.head.identity)
        };
        if is_news {
            self.save(summary).await.map_err(LogError::unavailable)?;
            self.ledger.lock().forget_places(last.next_index());
        }
        Ok(())
    }

    async fn copy(
        &self,
        channel: &Channel,
        wanted: &Bounds,
        mut next: Offset,
    ) -> Result<(), LogError> {
        while next < wanted.end {
            let places =
                self.ledger.lock().channels[channel].batch(next, TUNING.replica.cheap_copy_bytes);
            if places.is_empty() {
                return Err(LogError::Corrupt(format!("{channel} has lost record {next}")));
            }
            let mut records =
                self.journal.records(&places, next).await.map_err(LogError::unavailable)?;
            records.retain(|record| record.offset < wanted.end);
            next = self.store.copy_in(channel, wanted.start, records).await?;
        }
        Ok(())
    }

    async fn save(&self, summary: Summary) -> io::Result<()> {
        let (folder, writing) =
            (self.store.folder.clone(), self.writing.clone().lock_owned().await);
        let save = move || {
            let _writing = writing;
            folder::save(&folder.file("summary"), &summary).map(|()| summary)
        };
        let summary = spawn_blocking(save).await??;
        let mut saved = self.saved.lock();
        saved.is_known_to_raft &= saved.summary.head.applied == summary.head.applied;
        saved.summary = summary;
        Ok(())
    }

    fn snapshot(&self) -> SnapshotOf<Types, Summary> {
        snapshot_of(self.saved.lock().summary.clone())
    }
}

pub(super) fn snapshot_of(summary: Summary) -> SnapshotOf<Types, Summary> {
    let (last_log_id, last_membership) = (summary.head.applied, summary.head.members.clone());
    Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot: summary }
}

impl RaftSnapshotBuilder<Types> for Arc<Archive> {
    type SnapshotData = Summary;

    /// An error here would stop Raft, so the work is normally done before, by [`Archive::tidy`].
    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Summary>> {
        let _turn = self.turn.lock().await;
        if self.saved.lock().is_known_to_raft {
            let applied = self.ledger.lock().head.applied;
            self.settle(applied).await.map_err(io::Error::other)?;
        }
        self.saved.lock().is_known_to_raft = true;
        Ok(self.snapshot())
    }
}

impl RaftStateMachine<Types> for Arc<Archive> {
    type SnapshotData = Summary;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let head = &self.ledger.lock().head;
        Ok((head.applied, head.members.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let outcome = self.ledger.lock().apply(entry);
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    /// The summary's records have already been [copied](super::catch_up) to the channels' files.
    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        summary: Summary,
    ) -> io::Result<()> {
        let _turn = self.turn.lock().await;
        self.save(summary.clone()).await?;
        self.saved.lock().is_known_to_raft = true;
        *self.ledger.lock() = summary.into();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Summary>>> {
        Ok(Some(self.snapshot()).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}
