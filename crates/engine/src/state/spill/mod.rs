//! The rows of one partition that are on the worker's local [disk](crate::model::disk).
//!
//! A row is in memory or here, and never in both. So nothing here hides anything else, a deletion writes
//! nothing, and the partition's size stays exact. A row that is read is *fetched*: a copy waits in memory
//! until the partition is next changed, and then moves there. Any read can wait for the disk, so that its caller never
//! learns where a row was. Those that should not wait [fetch](Spilled::fetch) their rows first.
//!
//! Rows are divided by hash among *shards*, which split in turn as packed pages do. Each has a few
//! [runs](run). No step reads or writes much more than the shards that it adds to, however large the
//! partition is. New runs are written before old ones are dropped, so a write that fails loses nothing.
//!
//! `journal/rows-on-disk.md` has the reasons.

mod run;

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub(super) use self::run::MAX_ROW_BYTES;
use self::run::Run;
use super::entities::{page_for, page_to_split};
use super::records::Record;
use crate::Secret;
use crate::model::disk::{Disk, DiskError, Urgency};
use crate::model::key::entity_hash;
use crate::tuning::TUNING;

/// The mean size of a shard, which bounds the work of a merge.
const SHARD_BYTES: usize = 4 * TUNING.state.page_bytes;
/// A search looks at each run of a shard. With fewer, rows are written again more often.
const MAX_RUNS: usize = 8;
/// About what a fetched row takes beside its own bytes.
const FETCHED_OVERHEAD: usize = 96;

/// A shard, one of its runs, and a row of that.
type Spot = (usize, usize, usize);

pub(super) struct Spilled {
    secret: Secret,
    /// Never empty. The runs of each are in order of age.
    shards: Vec<Vec<Run>>,
    /// The length of all keys and fields.
    live_bytes: usize,
    index_bytes: usize,
    /// Empty whenever runs change.
    fetched: Mutex<Fetched>,
}

#[derive(Default)]
struct Fetched {
    rows: BTreeMap<Spot, OwnedRecord>,
    bytes: usize,
}

pub(super) struct OwnedRecord {
    bytes: Box<[u8]>,
    key_length: usize,
}

impl OwnedRecord {
    fn new(Record { key, small }: Record) -> Self {
        Self { bytes: [key, small].concat().into(), key_length: key.len() }
    }

    pub(super) fn get(&self) -> Record<'_> {
        let (key, small) = self.bytes.split_at(self.key_length);
        Record { key, small }
    }
}

impl Spilled {
    pub(super) fn new(secret: Secret) -> Self {
        let fetched = Mutex::default();
        Self { secret, shards: vec![Vec::new()], live_bytes: 0, index_bytes: 0, fetched }
    }

    pub(super) fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    /// The memory that it takes to find the rows.
    pub(super) fn index_bytes(&self) -> usize {
        self.index_bytes
    }

    pub(super) fn fetched_bytes(&self) -> usize {
        self.fetched.lock().bytes
    }

    /// Fetches and visits every row with this hash, and perhaps some others.
    pub(super) fn visit_hash(&self, hash: u64, visit: impl FnMut(Record)) {
        assert!(self.fetch(hash, None, visit), "it has waited");
    }

    /// The same, unless that takes longer than a `patience`. Returns whether it has them all.
    pub(super) fn fetch(
        &self,
        hash: u64,
        mut patience: Option<&mut Duration>,
        mut visit: impl FnMut(Record),
    ) -> bool {
        self.candidates(hash).all(|(spot @ (.., row), run)| {
            let Fetched { rows, bytes } = &mut *self.fetched.lock();
            let record = match rows.entry(spot) {
                Entry::Occupied(known) => Some(known.into_mut()),
                Entry::Vacant(new) => {
                    let record = run.read_row(row, patience.as_deref_mut(), OwnedRecord::new);
                    *bytes += record.as_ref().map_or(0, |it| it.bytes.len() + FETCHED_OVERHEAD);
                    record.map(|record| new.insert(record))
                }
            };
            record.map(|record| visit(record.get())).is_some()
        })
    }

    /// Has the disk begin the reads that [`visit_hash`](Self::visit_hash) will wait for.
    pub(super) fn prefetch(&self, hash: u64) {
        for (spot @ (.., row), run) in self.candidates(hash) {
            if !self.fetched.lock().rows.contains_key(&spot) {
                run.prefetch(row);
            }
        }
    }

    /// Removes the rows that have been fetched, and returns them.
    pub(super) fn take_fetched(&mut self) -> impl Iterator<Item = OwnedRecord> + use<> {
        let rows = std::mem::take(self.fetched.get_mut()).rows;
        for (&(shard, run, row), record) in &rows {
            self.shards[shard][run].remove(row);
            self.live_bytes -= record.bytes.len();
        }
        for &(shard, ..) in rows.keys() {
            let empty = self.shards[shard].extract_if(.., |run| run.live() == 0);
            self.index_bytes -= empty.map(|run| run.memory_bytes()).sum::<usize>();
        }
        rows.into_values()
    }

    /// Reads all rows, a run at a time, and keeps none.
    pub(super) fn rows(&self) -> impl Iterator<Item = OwnedRecord> {
        self.shards.iter().flatten().flat_map(|run| {
            let bytes = run.read_all(None).expect("it has waited");
            Vec::from_iter(run.live_rows(&bytes).map(OwnedRecord::new))
        })
    }

    /// Takes rows that it does not have: all of them, or none.
    pub(super) fn add<'a>(
        &mut self,
        disk: &Arc<Disk>,
        rows: impl Iterator<Item = Record<'a>>,
        urgency: Urgency,
    ) -> Result<(), DiskError> {
        let rows = Vec::from_iter(rows);
        let bytes: usize = rows.iter().map(|record| record.len()).sum();
        while self.live_bytes + bytes > self.shards.len() * SHARD_BYTES {
            let count = self.shards.len();
            self.rewrite(disk, (page_to_split(count), 0), count + 1, urgency)?;
        }
        assert!(self.fetched.get_mut().rows.is_empty(), "runs change under fetched rows");
        let runs = write_runs(disk, self.with_hashes(rows.into_iter()), self.shards.len())?;
        self.live_bytes += bytes;
        runs.into_iter().for_each(|(shard, run)| self.push(shard, run));
        Ok(())
    }

    /// Makes one of the merges that are due, and returns whether there was any.
    pub(super) fn merge(&mut self, disk: &Arc<Disk>, urgency: Urgency) -> Result<bool, DiskError> {
        let Some(next) = self.due_merges().next() else { return Ok(false) };
        self.rewrite(disk, next, self.shards.len(), urgency).map(|()| true)
    }

    fn candidates(&self, hash: u64) -> impl Iterator<Item = (Spot, &Run)> {
        let shard = page_for(hash, self.shards.len());
        let runs = self.shards[shard].iter().enumerate();
        runs.flat_map(move |(at, run)| run.candidates(hash).map(move |row| ((shard, at, row), run)))
    }

    /// Each shard that needs a merge, with the first run of that. All its runs are merged if a third of their rows have
    /// been removed. If they are only too many, the newest are, back to one that is larger than all those together.
    fn due_merges(&self) -> impl Iterator<Item = (usize, usize)> {
        let total = |runs: &[Run], each: fn(&Run) -> usize| runs.iter().map(each).sum::<usize>();
        self.shards.iter().enumerate().filter_map(move |(shard, runs)| {
            if total(runs, Run::removed) * 2 > total(runs, Run::live) {
                return Some((shard, 0));
            }
            let is_larger = |at: &usize| runs[*at].live() > total(&runs[at + 1..], Run::live);
            (runs.len() > MAX_RUNS)
                .then(|| (shard, (0..runs.len() - 2).rfind(is_larger).map_or(0, |it| it + 1)))
        })
    }

    /// Replaces a shard's runs from the `first` on, and leaves this number of `shards`.
    fn rewrite(
        &mut self,
        disk: &Arc<Disk>,
        (shard, first): (usize, usize),
        shards: usize,
        urgency: Urgency,
    ) -> Result<(), DiskError> {
        assert!(self.fetched.get_mut().rows.is_empty(), "runs change under fetched rows");
        let runs = &self.shards[shard][first..];
        runs.iter().for_each(Run::prefetch_all);
        let mut patience = (urgency != Urgency::Waits).then_some(Duration::ZERO);
        let old = runs.iter().map(|run| Some((run, run.read_all(patience.as_mut())?)));
        let old = old.collect::<Option<Vec<_>>>().ok_or(DiskError::Busy)?;
        let rows = self.with_hashes(old.iter().flat_map(|(run, bytes)| run.live_rows(bytes)));
        let new = write_runs(disk, rows, shards)?;
        let old = self.shards[shard].drain(first..);
        self.index_bytes -= old.map(|run| run.memory_bytes()).sum::<usize>();
        self.shards.resize_with(shards, Vec::new);
        new.into_iter().for_each(|(shard, run)| self.push(shard, run));
        Ok(())
    }

    fn push(&mut self, shard: usize, run: Run) {
        self.index_bytes += run.memory_bytes();
        self.shards[shard].push(run);
    }

    fn with_hashes<'a>(&self, rows: impl Iterator<Item = Record<'a>>) -> Vec<(u64, Record<'a>)> {
        rows.map(|record| (entity_hash(&self.secret, record.key), record)).collect()
    }
}

/// Writes a run for each shard that gets any of the rows.
fn write_runs(
    disk: &Arc<Disk>,
    mut rows: Vec<(u64, Record)>,
    shards: usize,
) -> Result<Vec<(usize, Run)>, DiskError> {
    let shard_of = |row: &(u64, Record)| page_for(row.0, shards);
    rows.sort_unstable_by_key(shard_of);
    let shares = rows.chunk_by_mut(|a, b| shard_of(a) == shard_of(b));
    shares.map(|rows| Ok((shard_of(&rows[0]), Run::write(disk, rows)?))).collect()
}
