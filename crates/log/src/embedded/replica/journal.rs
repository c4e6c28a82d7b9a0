//! Raft's own log, called the journal here: the commands of all channels in one order.
//!
//! On the disk it is a stream like any other, whose offsets are Raft's indexes. The newest entries
//! are also in memory, from where they go to followers before they are synced, and to readers.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io, thread};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::command::{Entry, Index, LogId, Types, Vote, command_of, outline_of, weight_of};
use super::commits;
use super::guard::Promises;
use super::health::Health;
use super::journal_writer::{Change, Job, JournalWriter};
use super::ledger::{Place, Summary};
use super::spares::Spares;
use super::stages::Stages;
use super::witness::Witness;
use crate::embedded::folder::{self, Folder, damage};
use crate::embedded::frame;
use crate::embedded::log_path::LogPath;
use crate::embedded::room::Room;
use crate::embedded::segment::Segment;
use crate::embedded::stream_files::{Confirmed, StreamFiles};
use crate::tuning::TUNING;
use crate::{Offset, Record};

#[derive(Clone)]
pub(super) struct Journal(Arc<Shared>);

struct Shared {
    committed_at_start: Option<LogId>,
    tail: Mutex<Tail>,
    synced: watch::Receiver<Confirmed>,
    jobs: mpsc::UnboundedSender<Job>,
    /// Tells the writer of a purge before it comes to that job.
    purged_end: Arc<AtomicU64>,
    spares: Arc<Mutex<Spares>>,
    /// Bounds the bytes that wait for the disk.
    room: Arc<Semaphore>,
    witness: Arc<Mutex<Witness>>,
    health: Arc<Health>,
    stages: Arc<Stages>,
    /// The index after the newest entry that is not [bulk](super::command::Command::is_bulk).
    urgent_end: watch::Sender<Index>,
}

struct Tail {
    vote: Option<Vote>,
    /// `None` while the vote waits for the disk.
    vote_stored_at: Option<Instant>,
    purged: Option<LogId>,
    last: Option<LogId>,
    /// It ends with the last entry, and has all that are not synced.
    recent: VecDeque<Entry>,
    recent_bytes: usize,
}

impl Journal {
    /// Opens the entries after `summary`. Also returns whether the witness confirms that none is lost.
    pub(super) fn open(
        folder: Arc<Folder>,
        summary: &Summary,
        health: Arc<Health>,
    ) -> io::Result<(Journal, bool)> {
        let (path, purged) = (folder.file("journal"), summary.head.applied);
        StreamFiles::create(&path)?;
        folder::sync_parent(&path)?;
        let mut files = StreamFiles::recover(path.clone())?.rolled_by_caller();
        let vote = folder::load_or_save(&folder.file("vote"), None)?;
        // The last server may have died in the sync of this vote.
        folder::overwrite(&folder.file("vote"), &vote)?;
        if files.confirmed().bounds().start > purged.next_index() {
            return Err(damage(&path, "its oldest entries are missing"));
        }
        files.skip_to(purged.next_index())?;
        let (synced, bounds) = (files.subscribe(), files.confirmed().bounds());
        let id_at = |index: Index| {
            let entries =
                read_synced(&synced, index..index + 1).map_err(|error| damage(&path, error));
            entries.map(|mut entries| entries.pop().map(|entry| entry.log_id))
        };
        let mut last = id_at(bounds.end.saturating_sub(1))?.or(purged);
        let mut committed_at_start = None;
        for committed in summary.committed.into_iter().chain(commits::noted(&folder)) {
            let found = id_at(committed.index)?.filter(|found| *found == committed);
            committed_at_start = committed_at_start.max(found);
        }
        if last < purged {
            files.truncate(bounds.start)?;
            last = purged;
        }
        let mut witness = Witness::new(folder.root(), folder.identity.nonce);
        let is_whole = witness.confirms((vote, last));
        let witness = Arc::new(Mutex::new(witness));
        let (jobs, queue) = mpsc::unbounded_channel();
        let (promises, purged_end) = ((vote, last), Arc::<AtomicU64>::default());
        let spares = Arc::new(Mutex::new(Spares::new(bounds.end)));
        let stages = Arc::<Stages>::default();
        let writer = JournalWriter {
            stages: stages.clone(),
            spares: spares.clone(),
            segment_bytes: Room::measure(&folder).segment_bytes(),
            folder,
            files,
            promises,
            witness: witness.clone(),
            health: health.clone(),
            purged_end: purged_end.clone(),
            fill: 1.0,
            has_raised_format: false,
        };
        thread::Builder::new().name("log-journal".into()).spawn(|| writer.work(queue))?;
        let tail = Mutex::new(Tail {
            vote,
            vote_stored_at: Some(Instant::now()),
            purged,
            last,
            recent: VecDeque::new(),
            recent_bytes: 0,
        });
        let room = Arc::new(Semaphore::new(TUNING.replica.max_unsynced_bytes));
        Ok((
            Journal(Arc::new(Shared {
                committed_at_start,
                tail,
                synced,
                jobs,
                purged_end,
                spares,
                room,
                witness,
                health,
                stages,
                urgent_end: watch::Sender::new(0),
            })),
            is_whole,
        ))
    }

    /// The newest vote and entry, synced or not.
    pub(super) fn newest(&self) -> Promises {
        let tail = self.0.tail.lock();
        (tail.vote, tail.last)
    }

    pub(super) fn committed_at_start(&self) -> Option<LogId> {
        self.0.committed_at_start
    }

    pub(super) fn vote_stored_at(&self) -> Option<Instant> {
        self.0.tail.lock().vote_stored_at
    }

    pub(super) fn witness(&self) -> MutexGuard<'_, Witness> {
        self.0.witness.lock()
    }

    pub(super) fn stages(&self) -> &Arc<Stages> {
        &self.0.stages
    }

    /// Ends once there is an entry from `next` on that must reach the followers at once.
    pub(super) async fn await_urgent(&self, next: Index) {
        let _ = self.0.urgent_end.subscribe().wait_for(|end| *end > next).await;
    }

    pub(super) fn unsynced_bytes(&self) -> usize {
        TUNING.replica.max_unsynced_bytes - self.0.room.available_permits()
    }

    /// The index after the last entry that is on the disk.
    pub(super) fn synced_end(&self) -> Index {
        self.0.synced.borrow().bounds().end
    }

    /// The entries of each segment.
    pub(super) fn segments(&self) -> Vec<Range<Index>> {
        self.0.synced.borrow().segments()
    }

    /// The entries of each segment but the newest.
    pub(super) fn closed_segments(&self) -> Vec<Range<Index>> {
        let mut segments = self.segments();
        segments.pop();
        segments
    }

    /// Deletes the files of purged entries, but for spares. Returns an index such that, if an erasure has it or a
    /// lower one, no entry from before that erasure is on the disk.
    pub(super) async fn delete_purged(&self, folder: Arc<Folder>) -> io::Result<Index> {
        let (segments, spares) = (self.segments(), self.0.spares.clone());
        // The thread keeps the folder locked, or it could meet a rebuilt journal's files.
        spawn_blocking(move || {
            let (path, oldest) = (folder.file("journal"), segments[0].start);
            // Spares never take the journal past its largest size.
            let most = (TUNING.replica.closed_segments.end() + 1).saturating_sub(segments.len());
            let most = if Room::measure(&folder).is_ample() { most } else { 0 };
            let mut spares = spares.lock();
            let purged = Segment::list(&path)?.into_iter().filter(|&base| base < oldest);
            let unused = spares.sort_out(purged.collect(), most, std::time::Instant::now());
            let first_left = spares.oldest().unwrap_or(oldest);
            drop(spares);
            delete_gradually(&Vec::from_iter(unused.iter().map(|&it| Segment::path(&path, it))))?;
            Ok(first_left)
        })
        .await?
    }

    /// Queues `change` at once. The future ends when it is durable, and so is all before it.
    pub(super) fn change(&self, change: Change) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, outcome) = oneshot::channel();
        let _ = self.0.jobs.send(Job::Change(change, done));
        async { outcome.await.map_err(io::Error::other) }
    }

    /// The first of these entries, about one batch of them. It has none that were purged.
    pub(super) async fn batch(&self, wanted: Range<Index>) -> io::Result<Vec<Entry>> {
        let recent = self.0.tail.lock().batch(wanted);
        match recent {
            Ok(entries) => Ok(entries),
            Err(older) => self.read_older(vec![older]).await,
        }
    }

    /// A batch of each range, from the disk. Damage is reported.
    pub(super) async fn read_older(&self, ranges: Vec<Range<Index>>) -> io::Result<Vec<Entry>> {
        let synced = self.0.synced.clone();
        let read = move || ranges.into_iter().map(|range| read_synced(&synced, range)).collect();
        let batches: io::Result<Vec<_>> = spawn_blocking(read).await?;
        let batches = batches.inspect_err(|error| self.0.health.report_damage(error))?;
        Ok(batches.into_iter().flatten().collect())
    }

    /// The records at `places`, from `from` on. They end early at an entry that has been purged.
    pub(super) async fn records(&self, places: &[Place], from: Offset) -> io::Result<Vec<Record>> {
        let (mut older, mut recent) = (Vec::new(), Vec::new());
        {
            let tail = self.0.tail.lock();
            for place in places {
                match tail.batch(place.index..place.index + 1) {
                    Ok(entries) => recent.extend(entries),
                    Err(range) => older.push(range),
                }
            }
        }
        let older = if older.is_empty() { Vec::new() } else { self.read_older(older).await? };
        let found = places.iter().zip(older.iter().chain(&recent));
        let mut records = Vec::new();
        for (place, entry) in found.take_while(|(place, entry)| place.index == entry.log_id.index) {
            let held = command_of(entry).into_iter().flat_map(|command| command.records());
            let wanted = place
                .offsets
                .clone()
                .zip(held.skip(place.skipped))
                .filter(|(offset, _)| *offset >= from);
            records.extend(wanted.map(|(offset, bytes)| Record { offset, bytes: bytes.clone() }));
        }
        Ok(records)
    }
}

impl Tail {
    /// A batch from the start of `wanted`, or else the part of `wanted` that is only on the disk.
    fn batch(&self, wanted: Range<Index>) -> Result<Vec<Entry>, Range<Index>> {
        let end = self.last.next_index();
        let wanted = wanted.start.max(self.purged.next_index())..wanted.end.min(end);
        let oldest = end - self.recent.len() as u64;
        if wanted.is_empty() {
            return Ok(Vec::new());
        } else if wanted.start < oldest {
            return Err(wanted.start..wanted.end.min(oldest));
        }
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let has_room = bytes < TUNING.read_batch_bytes;
            bytes += weight_of(entry);
            has_room
        };
        let entries =
            self.recent.range((wanted.start - oldest) as usize..(wanted.end - oldest) as usize);
        Ok(entries.take_while(fits).cloned().collect())
    }
}

/// A disk that discards a whole segment at once stalls every sync meanwhile.
fn delete_gradually(paths: &[LogPath]) -> io::Result<()> {
    let step = TUNING.replica.deletion_step_bytes;
    for path in paths {
        let file = fs::File::options().write(true).open(path)?;
        for steps_left in (1..file.metadata()?.len().div_ceil(step)).rev() {
            file.set_len(steps_left * step)?;
            thread::sleep(TUNING.replica.deletion_pause / paths.len() as u32);
        }
        fs::remove_file(path)?;
    }
    Ok(())
}

fn read_synced(
    synced: &watch::Receiver<Confirmed>,
    wanted: Range<Index>,
) -> io::Result<Vec<Entry>> {
    let (first, read) = {
        let synced = synced.borrow();
        let bounds = synced.bounds();
        let wanted = wanted.start.max(bounds.start)..wanted.end.min(bounds.end);
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        (wanted.start, synced.plan_read(wanted).map_err(io::Error::other)?)
    };
    let entries = read().and_then(|(mut frames, end)| {
        let decode = |index| {
            let record = frame::decode(&mut frames).filter(|record| record.offset == index);
            let entry = record.and_then(|record| postcard::from_bytes(&record.bytes).ok());
            entry.ok_or_else(|| io::Error::other(format!("entry {index} fails its checksum")))
        };
        (first..end).map(decode).collect()
    });
    match entries {
        // Its file is being deleted, or used again.
        Err(_) if first < synced.borrow().bounds().start => Ok(Vec::new()),
        entries => entries,
    }
}

impl RaftLogReader<Types> for Journal {
    /// Raft reads any number of entries at once to apply them, so this gives only their outlines. It sends
    /// followers those of `limited_get_log_entries`. The library does not promise that, so its version is pinned,
    /// and an outline cannot be encoded.
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<Index> + Clone + Debug + Send,
    {
        let mut next = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&before) => before + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&last) => last.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => Index::MAX,
        };
        next = next.max(self.0.synced.borrow().bounds().start);
        let mut entries = Vec::new();
        loop {
            let batch = self.batch(next..end).await?;
            let Some(last) = batch.last() else { return Ok(entries) };
            if batch[0].log_id.index != next {
                // A purge has overtaken this read, and the result may have no hole.
                entries.clear();
            }
            next = last.log_id.index + 1;
            entries.extend(batch.into_iter().map(outline_of));
        }
    }

    async fn limited_get_log_entries(
        &mut self,
        start: Index,
        end: Index,
    ) -> io::Result<Vec<Entry>> {
        self.batch(start..end).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.0.tail.lock().vote)
    }
}

impl RaftLogStorage<Types> for Journal {
    type LogReader = Journal;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let tail = self.0.tail.lock();
        Ok(LogState { last_purged_log_id: tail.purged, last_log_id: tail.last })
    }

    async fn get_log_reader(&mut self) -> Journal {
        self.clone()
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.0.committed_at_start)
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        {
            let mut tail = self.0.tail.lock();
            (tail.vote, tail.vote_stored_at) = (Some(*vote), None);
        }
        self.change(Change::Vote(*vote)).await?;
        self.0.tail.lock().vote_stored_at = Some(Instant::now());
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        let bytes: usize = entries.iter().map(weight_of).sum();
        let needed = bytes.min(TUNING.replica.max_unsynced_bytes) as u32;
        let permit =
            self.0.room.clone().acquire_many_owned(needed).await.map_err(io::Error::other)?;
        let synced_end = self.synced_end();
        let mut tail = self.0.tail.lock();
        tail.last = entries.last().map(|entry| entry.log_id).or(tail.last);
        tail.recent.extend(entries.iter().cloned());
        tail.recent_bytes += bytes;
        while tail.recent_bytes > TUNING.replica.recent_bytes
            && let Some(old) = tail.recent.pop_front_if(|entry| entry.log_id.index < synced_end)
        {
            tail.recent_bytes -= weight_of(&old);
        }
        drop(tail);
        if let Some(urgent) =
            entries.iter().rfind(|it| !command_of(it).is_some_and(|it| it.is_bulk()))
        {
            self.0.urgent_end.send_replace(urgent.log_id.index + 1);
        }
        let stopped = |_| io::Error::other("the replica has stopped");
        let job = Job::Append(entries, flushed, permit, std::time::Instant::now());
        self.0.jobs.send(job).map_err(stopped)
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let last = {
            let mut tail = self.0.tail.lock();
            if last.next_index() >= tail.last.next_index() {
                return Ok(());
            }
            tail.last = last.max(tail.purged);
            while let Some(cut) = tail.recent.pop_back_if(|it| it.log_id.index >= last.next_index())
            {
                tail.recent_bytes -= weight_of(&cut);
            }
            tail.last
        };
        self.change(Change::TruncateAfter(last)).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut tail = self.0.tail.lock();
        tail.purged = tail.purged.max(Some(last));
        tail.last = tail.last.max(tail.purged);
        while let Some(old) = tail.recent.pop_front_if(|entry| entry.log_id.index <= last.index) {
            tail.recent_bytes -= weight_of(&old);
        }
        self.0.purged_end.fetch_max(last.index + 1, Ordering::SeqCst);
        // Raft need not wait, since a restart purges all that the saved summary covers.
        drop(self.change(Change::PurgeThrough(last)));
        Ok(())
    }
}
