//! A journal that writes its purged segments again.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::entry::RaftEntry;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use tempfile::{TempDir, tempdir};

use super::archive::Archive;
use super::command::{Command, Entry, Index, LogId, Vote};
use super::journal_writer::Change;
use super::storage_tests::open;
use crate::Stream;
use crate::embedded::frame::{self, HEADER_BYTES};
use crate::embedded::log_path::LogPath;
use crate::embedded::segment::Segment;
use crate::embedded::service::Channel;
use crate::embedded::stream_files::StreamFiles;

const SECRET: &str = "a fan's address";

fn id(index: Index) -> LogId {
    LogId::new(Vote::new(1, 0).leader_id, index)
}

async fn append(archive: &Archive, indexes: Range<Index>, command: Command) {
    let entry = |index| Entry::new(id(index), EntryPayload::Normal(command.clone()));
    archive.journal.clone().blocking_append(Vec::from_iter(indexes.map(entry))).await.unwrap();
}

fn record(text: &'static str) -> Command {
    Command::Append(Channel::Stream(Stream::Shard(0)), vec![text.into()], None)
}

/// Returns what the replica would tell the leader of an erasure.
async fn purge_before(archive: &Archive, index: Index) -> Index {
    archive.journal.clone().purge(id(index - 1)).await.unwrap();
    archive.journal.change(Change::BeginWitness).await.unwrap();
    archive.journal.delete_purged(archive.store.folder.clone()).await.unwrap()
}

fn files(archive: &Archive) -> Vec<LogPath> {
    let folder = archive.store.folder.file("journal");
    Segment::list(&folder).unwrap().into_iter().map(|it| Segment::path(&folder, it)).collect()
}

fn has_secret(archive: &Archive) -> bool {
    let has = |file: &LogPath| String::from_utf8_lossy(&fs::read(file).unwrap()).contains(SECRET);
    files(archive).iter().any(has)
}

/// Appends until a new segment begins, and returns its entries.
async fn fill_a_segment(archive: &Archive, text: &'static str) -> Range<Index> {
    let newest = || archive.journal.segments().pop().unwrap();
    let base = newest().start;
    while newest().start == base {
        append(archive, newest().end..newest().end + 1000, record(text)).await;
    }
    newest()
}

/// Leaves one spare, and a short segment in the file of another. Both have the secret.
async fn reuse_a_segment(archive: &Archive) -> Index {
    let second = fill_a_segment(archive, SECRET).await;
    fill_a_segment(archive, SECRET).await;
    let fourth = fill_a_segment(archive, SECRET).await;
    assert_eq!(purge_before(archive, fourth.start).await, second.start);
    let before = files(archive)[1].metadata().unwrap();
    let fifth = fill_a_segment(archive, "new").await;
    let after = files(archive).pop().unwrap().metadata().unwrap();
    assert_eq!((after.ino(), after.len()), (before.ino(), before.len()));
    assert_eq!(archive.journal.read_older(vec![fifth.clone()]).await.unwrap().len(), 1000);
    assert!(has_secret(archive));
    fifth.end
}

#[tokio::test]
async fn an_erasure_leaves_no_old_bytes_in_spares_or_behind_new_entries() {
    let dir = tempdir().unwrap();
    let archive = open(dir.path());
    let end = reuse_a_segment(&archive).await;
    append(&archive, end..end + 1, Command::Erase).await;
    assert_eq!(purge_before(&archive, end).await, end);
    assert!(!has_secret(&archive));
}

#[tokio::test]
async fn nor_does_a_snapshot_that_may_have_passed_one() {
    let dir = tempdir().unwrap();
    let archive = open(dir.path());
    let end = reuse_a_segment(&archive).await;
    assert_eq!(purge_before(&archive, end + 5).await, end + 5);
    assert!(!has_secret(&archive));
}

/// Its trimmed segment 0 has this record, and its newest has record 1.
fn stream_with_a_spare(old: Vec<u8>) -> (TempDir, LogPath, StreamFiles) {
    let dir = tempdir().unwrap();
    let folder = LogPath::root(dir.path()).child("journal");
    StreamFiles::create(&folder).unwrap();
    let mut files = StreamFiles::recover(folder.clone()).unwrap();
    files.append(&[old.into()]).unwrap();
    files.roll().unwrap();
    files.append(&["one".into()]).unwrap();
    files.trim(1).unwrap();
    (dir, folder, files)
}

#[test]
fn old_bytes_that_spell_the_next_record_do_not_pass_for_it() {
    let page = 4096 - 2 * HEADER_BYTES;
    for length in [0, 100, page - HEADER_BYTES, page - 1, page, page + 1] {
        let mut old = vec![1; length];
        frame::encode(3, b"forged", &mut old);
        let (_dir, folder, mut files) = stream_with_a_spare(old);
        files.roll_onto(|| Some(0)).unwrap();
        let new = Bytes::from(vec![2; length]);
        files.append(std::slice::from_ref(&new)).unwrap();

        let recovered = StreamFiles::recover(folder).unwrap();
        assert_eq!(recovered.confirmed().bounds(), 1..3, "{length}");
        let (frames, _) = recovered.confirmed().plan_read(2..3).unwrap()().unwrap();
        assert_eq!(frame::decode_all(frames, 2).unwrap()[0].bytes, new);
    }
}

#[test]
fn a_crash_while_a_spare_is_taken_is_no_damage() {
    for is_renamed in [false, true] {
        let (_dir, folder, _) = stream_with_a_spare(vec![1; 9000]);
        Segment::reuse(&folder, 0, 2).unwrap();
        if !is_renamed {
            fs::rename(Segment::path(&folder, 2), Segment::path(&folder, 0)).unwrap();
        }
        assert_eq!(StreamFiles::recover(folder.clone()).unwrap().confirmed().bounds(), 1..2);
        assert_eq!(Segment::list(&folder).unwrap(), [1]);
    }
}

#[test]
fn a_reused_segment_still_shows_a_lost_write_and_an_old_extent() {
    for file in ["extent", "00000000000000000002.segment"] {
        let (_dir, folder, mut files) = stream_with_a_spare(vec![1; 9000]);
        let mut older = fs::read(folder.child("extent")).unwrap();
        let spare = fs::read(Segment::path(&folder, 0)).unwrap();
        files.roll_onto(|| Some(0)).unwrap();
        files.append(&[vec![2; 5000].into()]).unwrap();
        if file != "extent" {
            older = [&fs::read(folder.child(file)).unwrap()[..4096], &spare[4096..]].concat();
        }
        fs::write(folder.child(file), older).unwrap();
        let refusal = StreamFiles::recover(folder).err().expect(file);
        assert_eq!(refusal.kind(), std::io::ErrorKind::InvalidData, "{refusal}");
    }
}
