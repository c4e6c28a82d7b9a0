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

use super::Replica;
use super::archive::Archive;
use super::command::{Command, Entry, LogId, Types, Vote};
use super::journal::Journal;
use crate::embedded::folder::{Kind, Lock};
use crate::embedded::segment::Segment;
use crate::embedded::settings::{Replication, Settings};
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

/// No Raft runs, since the replica has no peers. So nothing asks for a purge, as when Raft awaits the vote.
#[tokio::test]
async fn a_replica_that_cannot_write_frees_an_emptied_segment_without_raft() {
    let vote = Vote::new(1, 0);
    let erasure =
        |index| Entry::new(LogId::new(vote.leader_id, index), EntryPayload::Normal(Command::Erase));
    let dir = tempdir().unwrap();
    // These are bound and never accept, so no other process can answer in the peers' place.
    let peers = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = peers.each_ref().map(|it| it.local_addr().unwrap().to_string());
    let replication = Replication { number: 0, addresses, replaces: None };
    let replica = Replica::open(&Settings::lone("", dir.path(), 1), &replication, false).unwrap();
    let (replica, entries) = (Arc::new(replica), [0, 1, 2].map(erasure));
    let (mut journal, folder) =
        (replica.archive.journal.clone(), replica.store().folder.file("journal"));
    journal.blocking_append(entries.clone()).await.unwrap();
    let obstacle = Segment::path(&folder, 3);
    fs::create_dir(&obstacle).unwrap();
    journal.append([erasure(3)], IOFlushed::noop()).await.unwrap();
    let saving = tokio::spawn(async move { journal.save_vote(&vote).await });
    entries.into_iter().for_each(|entry| drop(replica.archive.ledger.lock().apply(entry)));
    replica.archive.tidy().await.unwrap();

    timeout(Duration::from_secs(60), replica.run()).await.expect("it waits for Raft");
    assert!(!replica.stop().await, "it is not damaged");
    assert!(saving.await.unwrap().is_err(), "the vote has overtaken the append");
    drop(replica);
    fs::remove_dir(&obstacle).unwrap();
    let archive = open(dir.path());
    assert_eq!(archive.emptied_segment(), None);
    archive.journal.delete_purged(archive.store.folder.clone()).await.unwrap();
    assert_eq!(Segment::list(&folder).unwrap(), [2]);
}
