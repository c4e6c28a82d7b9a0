//! The journal and the archive as Raft's storage.

use std::path::Path;
use std::sync::Arc;

use openraft::entry::RaftEntry;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use tempfile::{TempDir, tempdir};

use super::archive::Archive;
use super::command::{Command, Entry, LogId, Types, Vote};
use super::journal::Journal;
use crate::embedded::folder::{Kind, Lock};
use crate::embedded::settings::Settings;
use crate::embedded::store::Store;

fn open(dir: &Path) -> Arc<Archive> {
    drop(Lock::await_release(dir));
    let store = Store::open(&Settings::lone("", dir, 1), Kind::Replica).unwrap();
    Archive::open(Arc::new(store), Arc::default()).unwrap().0
}

struct NewFolder;

impl StoreBuilder<Types, Journal, Arc<Archive>, TempDir> for NewFolder {
    async fn build(&self) -> Result<(TempDir, Journal, Arc<Archive>), StorageError<Types>> {
        let dir = tempdir().unwrap();
        let archive = open(dir.path());
        Ok((dir, archive.journal.clone(), archive))
    }
}

#[tokio::test]
async fn passes_the_librarys_suite() {
    Suite::test_all(NewFolder).await.unwrap();
}

#[tokio::test]
async fn a_tail_that_spans_segments_is_cut_for_good() {
    let id = |term, index| LogId::new(Vote::new(term, 0).leader_id, index);
    // Each erasure starts a segment.
    let payload = |index| {
        if index % 2 == 0 { EntryPayload::Normal(Command::Erase) } else { EntryPayload::Blank }
    };
    for kept in 0..6 {
        let dir = tempdir().unwrap();
        let mut journal = open(dir.path()).journal.clone();
        let entries = (0..7).map(|index| Entry::new(id(1, index), payload(index)));
        journal.blocking_append(Vec::from_iter(entries)).await.unwrap();
        journal.truncate_after(Some(id(1, kept))).await.unwrap();
        journal.blocking_append([Entry::new_blank(id(2, kept + 1))]).await.unwrap();
        drop(journal);

        let found = open(dir.path()).journal.clone().try_get_log_entries(..).await.unwrap();
        let expected = (0..=kept).map(|index| id(1, index)).chain([id(2, kept + 1)]);
        assert!(found.iter().map(|entry| entry.log_id).eq(expected), "{found:?}");
    }
}
