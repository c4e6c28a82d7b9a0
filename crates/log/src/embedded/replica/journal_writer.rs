//! The thread that writes a replica's journal and its vote. One sync covers all waiting entries,
//! whichever channels they belong to.
//!
//! A write that fails is undone and made again from memory until it succeeds, so a full disk or a
//! failed sync only makes this replica slow.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Instant;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::command::{Command, Entry, LogId, Types, Vote, command_of, weight_of};
use super::guard::Promises;
use super::health::Health;
use super::spares::Spares;
use super::stages::Stages;
use super::witness::Witness;
use crate::Stage;
use crate::embedded::folder::{self, Folder};
use crate::embedded::room::Room;
use crate::embedded::stream_files::StreamFiles;
use crate::tuning::TUNING;

pub(super) enum Job {
    Append(Vec<Entry>, IOFlushed<Types>, OwnedSemaphorePermit, Instant),
    Change(Change, oneshot::Sender<()>),
}

#[derive(Clone, Copy)]
pub(super) enum Change {
    Vote(Vote),
    TruncateAfter(Option<LogId>),
    PurgeThrough(LogId),
    BeginWitness,
}

pub(super) struct JournalWriter {
    pub(super) folder: Arc<Folder>,
    pub(super) files: StreamFiles,
    pub(super) promises: Promises,
    pub(super) witness: Arc<Mutex<Witness>>,
    pub(super) health: Arc<Health>,
    pub(super) stages: Arc<Stages>,
    /// The index after the last purge, which may still be in the queue.
    pub(super) purged_end: Arc<AtomicU64>,
    pub(super) spares: Arc<Mutex<Spares>>,
    pub(super) segment_bytes: u64,
    /// The share of a full segment at which this one ends. It is random, so that the replicas
    /// seldom start a segment at the same time, and the other two hide the pause.
    pub(super) fill: f64,
    /// It has stored the format that appends to several shards need.
    pub(super) has_raised_format: bool,
}

impl JournalWriter {
    /// Returns when the replica stops.
    pub(super) fn work(mut self, mut queue: mpsc::UnboundedReceiver<Job>) -> Option<()> {
        let (mut jobs, mut entries, mut waiters) = (Vec::new(), Vec::new(), Vec::new());
        while queue.blocking_recv_many(&mut jobs, TUNING.embedded.max_group) > 0 {
            let mut jobs = jobs.drain(..).peekable();
            while let Some(job) = jobs.next() {
                match job {
                    Job::Append(more, flushed, permit, queued) => {
                        self.stages.record(Stage::DiskWait, queued);
                        entries.extend(more);
                        waiters.push((flushed, permit));
                        if !matches!(jobs.peek(), Some(Job::Append(..))) {
                            let began = Instant::now();
                            self.append(&std::mem::take(&mut entries))?;
                            self.stages.record(Stage::Disk, began);
                            // The newest covers the others, so Raft is woken only once.
                            waiters.drain(..).rev().for_each(|(it, _)| it.io_completed(Ok(())));
                            if crate::flip::on(7) && crate::flip::LEADS.load(Ordering::Relaxed) == 1 {
                                thread::sleep(std::time::Duration::from_micros(1000));
                            }
                        }
                    }
                    Job::Change(change, done) => {
                        self.persist(|writer| writer.change(change))?;
                        self.witness.lock().note(self.promises);
                        let _ = done.send(());
                    }
                }
            }
        }
        None
    }

    fn append(&mut self, entries: &[Entry]) -> Option<()> {
        let is_new = |entry| matches!(command_of(entry), Some(Command::AppendToShards(..)));
        if !self.has_raised_format && entries.iter().any(is_new) {
            self.persist(|writer| writer.folder.allow_several_shards())?;
            self.has_raised_format = true;
        }
        // All that precedes an erasure can then be deleted as whole segments.
        let is_erasure = |entry: &Entry| matches!(command_of(entry), Some(Command::Erase));
        // A write takes twice its size in memory, and can make its segment that much too large.
        let (mut bytes, most) = (0, self.segment_bytes as usize / 8);
        let share_a_write = |entry: &Entry, next: &Entry| {
            bytes += weight_of(entry);
            let shares = !is_erasure(next) && bytes + weight_of(next) <= most;
            if !shares {
                bytes = 0;
            }
            shares
        };
        for entries in entries.chunk_by(share_a_write) {
            let (first, spares) = (entries[0].log_id.index, self.spares.clone());
            // An empty journal may jump ahead, which deletes all older files.
            let is_empty = self.files.confirmed().bounds().is_empty();
            if is_erasure(&entries[0]) || is_empty {
                spares.lock().forbid_before(first);
            }
            if is_erasure(&entries[0]) || self.is_segment_full() {
                self.extend(|files| {
                    let mut spares = spares.lock();
                    files.roll_onto(|| spares.take())
                })?;
                self.segment_bytes = Room::measure(&self.folder).segment_bytes();
                self.fill = rand::random_range(0.7..1.0);
            }
            let records = Vec::from_iter(entries.iter().map(encode));
            let keep_from = if is_empty { first } else { 0 };
            self.extend(|files| files.copy_in(keep_from, first, &records))?;
            self.promises.1 = entries.last().map(|entry| entry.log_id);
        }
        self.witness.lock().note(self.promises);
        Some(())
    }

    /// Persists a step of an append. If it fails, it may need the space of a purge that waits behind it, so
    /// that purge goes first. No truncation is overtaken, since Raft awaits each before it goes on.
    fn extend(&mut self, write: impl Fn(&mut StreamFiles) -> io::Result<()>) -> Option<()> {
        self.persist(|Self { files, purged_end, .. }| {
            write(files).inspect_err(|_| {
                let first = purged_end.load(Ordering::SeqCst).min(files.confirmed().bounds().end);
                // The purge is made again in its turn, and reports its failure then.
                files.trim(first).ok();
            })
        })
    }

    fn is_segment_full(&self) -> bool {
        let (entries, bytes) = self.files.confirmed().newest_size();
        let tuning = &TUNING.replica;
        bytes as f64 >= self.fill * self.segment_bytes as f64
            || entries as f64 >= self.fill * tuning.segment_entries as f64
    }

    fn change(&mut self, change: Change) -> io::Result<()> {
        match change {
            Change::Vote(vote) => {
                folder::overwrite(&self.folder.file("vote"), &Some(vote))?;
                self.promises.0 = Some(vote);
            }
            Change::TruncateAfter(last) => {
                // The note goes back first, or a crash in between would make the disk look like an old copy.
                self.promises.1 = self.promises.1.min(last);
                self.witness.lock().note(self.promises);
                self.files.truncate(last.next_index())?;
            }
            Change::PurgeThrough(last) => {
                if last.index >= self.files.confirmed().bounds().end {
                    self.spares.lock().forbid_before(last.index + 1);
                }
                self.files.skip_to(last.index + 1)?;
                self.promises.1 = self.promises.1.max(Some(last));
            }
            Change::BeginWitness => self.witness.lock().begin(self.promises),
        }
        Ok(())
    }

    /// Repeats `write` until it succeeds, or the replica stops.
    fn persist(&mut self, write: impl Fn(&mut Self) -> io::Result<()>) -> Option<()> {
        while !self.health.stopping.is_cancelled() {
            let written = write(self);
            self.health.note_write(written.as_ref().err());
            match written {
                Ok(()) => return Some(()),
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) =>
                {
                    self.health.report_damage(error);
                }
                Err(_) => {}
            }
            thread::sleep(TUNING.embedded.reconnect_pause);
        }
        None
    }
}

fn encode(entry: &Entry) -> Bytes {
    let buffer = Vec::with_capacity(weight_of(entry));
    postcard::to_io(entry, buffer).expect("a vector takes any entry").into()
}

#[test]
fn a_crash_just_after_a_truncation_leaves_a_note_that_the_disk_bears_out() {
    use openraft::entry::RaftEntry;

    use crate::embedded::settings::Settings;
    use crate::embedded::store::Store;

    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(&Settings::lone("", dir.path(), 1), folder::Kind::Replica).unwrap();
    let (path, witness) = (store.folder.file("journal"), || Witness::new(dir.path(), 1));
    StreamFiles::create(&path).unwrap();
    let mut writer = JournalWriter {
        folder: store.folder.clone(),
        files: StreamFiles::recover(path).unwrap().rolled_by_caller(),
        promises: (None, None),
        witness: Arc::new(Mutex::new(witness())),
        health: Arc::default(),
        stages: Arc::default(),
        purged_end: Arc::default(),
        spares: Arc::new(Mutex::new(Spares::new(0))),
        segment_bytes: 1 << 20,
        fill: 1.0,
        has_raised_format: false,
    };
    let id = |index| LogId::new(Vote::new(1, 0).leader_id, index);
    writer.change(Change::BeginWitness).unwrap();
    // Without shared memory there are no notes.
    let takes_notes = super::witness::witness_path(dir.path()).exists();
    writer.append(&[0, 1, 2].map(|index| Entry::new_blank(id(index)))).unwrap();
    writer.change(Change::TruncateAfter(Some(id(0)))).unwrap();

    let mut restarted = witness();
    assert_eq!(restarted.confirms((None, Some(id(0)))), takes_notes);
    assert!(!restarted.confirms((None, None)), "this disk has lost an entry");
}
