//! The journal and the archive as Raft's storage.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use openraft::entry::RaftEntry;
use openraft::storage::{IOFlushed, RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use tempfile::{TempDir, tempdir};
use tokio::time::{sleep, timeout};

use super::archive::Archive;
use super::command::{Command, Entry, LogId, Types, Vote};
use super::journal::Journal;
use crate::embedded::folder::{Kind, Lock};
use crate::embedded::segment::Segment;
use crate::embedded::settings::Settings;
use crate::embedded::store::Store;

pub(super) fn open(dir: &Path) -> Arc<Archive> {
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

#[tokio::test]
async fn a_purge_frees_its_segments_while_an_earlier_append_cannot_be_written() {
    let id = |index| LogId::new(Vote::new(1, 0).leader_id, index);
    let erasure = |index| Entry::new(id(index), EntryPayload::Normal(Command::Erase));
    let dir = tempdir().unwrap();
    let archive = open(dir.path());
    let (folder, mut journal) = (&archive.store.folder, archive.journal.clone());
    journal.blocking_append([0, 1, 2].map(erasure)).await.unwrap();
    // A folder in the place of the next segment fails the append for as long as it is there.
    let obstacle = Segment::path(&folder.file("journal"), 3);
    fs::create_dir(&obstacle).unwrap();
    journal.append([erasure(3)], IOFlushed::noop()).await.unwrap();
    journal.purge(id(1)).await.unwrap();

    let deletion = async {
        while journal.delete_purged(folder.clone()).await.unwrap() < 2 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), deletion).await.expect("the purge waits for the append");
    assert_eq!(Segment::list(&folder.file("journal")).unwrap(), [2, 3]);

    fs::remove_dir(&obstacle).unwrap();
    journal.blocking_append([erasure(4)]).await.unwrap();
    let found = journal.read_older(vec![2..3, 3..4, 4..5]).await.unwrap();
    assert!(found.iter().map(|entry| entry.log_id).eq([2, 3, 4].map(id)), "{found:?}");
}

/// A known issue: see journal/bugs/H111.md.
#[tokio::test]
#[should_panic = "Raft waits for the vote"]
async fn an_append_that_cannot_be_written_does_not_keep_raft_from_asking_for_a_purge() {
    let vote = Vote::new(1, 0);
    let erasure =
        |index| Entry::new(LogId::new(vote.leader_id, index), EntryPayload::Normal(Command::Erase));
    let dir = tempdir().unwrap();
    let archive = open(dir.path());
    let mut journal = archive.journal.clone();
    journal.blocking_append([0, 1, 2].map(erasure)).await.unwrap();
    fs::create_dir(Segment::path(&archive.store.folder.file("journal"), 3)).unwrap();
    journal.append([erasure(3)], IOFlushed::noop()).await.unwrap();
    let saving = timeout(Duration::from_secs(3), journal.save_vote(&vote));
    saving.await.expect("Raft waits for the vote").unwrap();
}
