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
use openraft::{LogIdOptionExt, RaftLogReader, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::command::{Index, LogId, Types};
use super::health::Health;
use super::journal::Journal;
use super::ledger::{Ledger, Summary};
use super::room::Room;
use crate::LogError;
use crate::Stream::Control;
use crate::embedded::folder;
use crate::embedded::service::Channel;
use crate::embedded::store::Store;
use crate::embedded::wire::Bounds;
use crate::tuning::TUNING;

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

    /// Applies trims to the channels' files, and empties the journal's segments that are due.
    /// Returns whether there is a new snapshot, after which Raft purges them.
    pub(super) async fn tidy(&self) -> Result<bool, LogError> {
        let _turn = self.turn.lock().await;
        let mut last = self.saved.lock().summary.head.applied;
        if let Some(end) = self.due().filter(|&end| end > last.next_index()) {
            let entries = self.journal.clone().try_get_log_entries(end - 1..end).await;
            last = last.max(entries.map_err(LogError::unavailable)?.pop().map(|it| it.log_id));
        }
        self.settle(last).await?;
        Ok(!self.saved.lock().is_known_to_raft)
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

    /// The end of the segments that should leave the journal now.
    fn due(&self) -> Option<Index> {
        let (segments, ledger) = (self.journal.closed_segments(), self.ledger.lock());
        let due = segments.iter().zip((0..segments.len()).rev()).take_while(|&(entries, newer)| {
            let is_cheap =
                || ledger.untrimmed_bytes(entries.clone()) <= TUNING.replica.cheap_copy_bytes;
            entries.end <= ledger.head.applied.next_index()
                && (entries.end <= ledger.erase_before
                    || newer >= *TUNING.replica.closed_segments.end()
                    || newer >= *TUNING.replica.closed_segments.start() && is_cheap())
        });
        due.last().map(|(entries, _)| entries.end)
    }

    /// Makes the journal unnecessary up to the entry `last`.
    async fn settle(&self, last: Option<LogId>) -> Result<(), LogError> {
        let summary = self.ledger.lock().summary(last);
        // Any channel's trim may free the space that another one needs.
        let mut erased = Ok(());
        for (channel, bounds) in &summary.channels {
            let stored = self.store.bounds(channel).await?.unwrap_or_default();
            let outcome = self.store.erase_before(channel, bounds.start.min(stored.end)).await;
            erased = erased.and(outcome);
        }
        erased?;
        for (channel, bounds) in &summary.channels {
            self.settle_channel(channel, bounds).await?;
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

    async fn settle_channel(&self, channel: &Channel, wanted: &Bounds) -> Result<(), LogError> {
        let stored = self.store.bounds(channel).await?.unwrap_or_default();
        let mut next = wanted.start.max(stored.end);
        while next < wanted.end {
            let places =
                self.ledger.lock().channels[channel].batch(next, TUNING.replica.cheap_copy_bytes);
            if places.is_empty() {
                return Err(LogError::Corrupt(format!("{channel} has lost record {next}")));
            }
            let mut records =
                self.journal.records(&places, next).await.map_err(LogError::unavailable)?;
            records.retain(|record| record.offset < wanted.end);
            let bytes = records.iter().map(|record| record.bytes.len() as u64).sum();
            if *channel != Channel::Stream(Control)
                && !Room::of(&self.store.folder).await.allows_copy(bytes)
            {
                return Err(LogError::unavailable("the disk is nearly full"));
            }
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
