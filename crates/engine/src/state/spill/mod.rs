//! The rows of one partition that are on the worker's local [disk].
//!
//! A row is in memory or here, and never in both. So nothing here hides anything else, a deletion writes
//! nothing, and the partition's size stays exact. A read waits for the disk, so that its caller never
//! learns where a row was. The row is then *fetched*: a copy waits in memory until the partition is next
//! changed, and then moves there.
//!
//! Rows are divided by hash among *shards*, which split in turn as packed pages do. Each has a few
//! [runs](run). No step reads or writes much more than the shards that it adds to, however large the
//! partition is. New runs are written before old ones are dropped, so a write that fails loses nothing.
//!
//! `journal/rows-on-disk.md` has the reasons.

pub(crate) mod disk;
mod run;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use self::disk::{Disk, DiskFull};
pub(super) use self::run::MAX_ROW_BYTES;
use self::run::Run;
use super::entities::{page_for, page_to_split};
use super::records::Record;
use crate::Secret;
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
    pub(super) fn visit_hash(&self, hash: u64, mut visit: impl FnMut(Record)) {
        for (spot @ (.., row), run) in self.candidates(hash) {
            let Fetched { rows, bytes } = &mut *self.fetched.lock();
            let record = rows.entry(spot).or_insert_with(|| {
                let record = run.read_row(row, OwnedRecord::new);
                *bytes += record.bytes.len() + FETCHED_OVERHEAD;
                record
            });
            visit(record.get());
        }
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
        let runs = self.shards.iter().flatten();
        runs.flat_map(|run| Vec::from_iter(run.live_rows(&run.read_all()).map(OwnedRecord::new)))
    }

    /// Takes rows that it does not have: all of them, or none.
    pub(super) fn add<'a>(
        &mut self,
        disk: &Arc<Disk>,
        rows: impl Iterator<Item = Record<'a>>,
    ) -> Result<(), DiskFull> {
        assert!(self.fetched.get_mut().rows.is_empty(), "runs change under fetched rows");
        let rows = self.with_hashes(rows);
        let bytes: usize = rows.iter().map(|(_, record)| record.len()).sum();
        while self.live_bytes + bytes > self.shards.len() * SHARD_BYTES {
            self.split(disk)?;
        }
        let runs = write_runs(disk, rows, self.shards.len())?;
        self.live_bytes += bytes;
        for (shard, run) in runs {
            self.push(shard, run);
            // It is tried again with the shard's next run.
            _ = self.merge(disk, shard);
        }
        Ok(())
    }

    fn candidates(&self, hash: u64) -> impl Iterator<Item = (Spot, &Run)> {
        let shard = page_for(hash, self.shards.len());
        let runs = self.shards[shard].iter().enumerate();
        runs.flat_map(move |(at, run)| run.candidates(hash).map(move |row| ((shard, at, row), run)))
    }

    fn split(&mut self, disk: &Arc<Disk>) -> Result<(), DiskFull> {
        self.rewrite(disk, page_to_split(self.shards.len()), 0, self.shards.len() + 1)
    }

    /// Merges all runs of a shard if a third of their rows have been removed. If they are only too many,
    /// it merges the newest, back to one that is larger than all those together.
    fn merge(&mut self, disk: &Arc<Disk>, shard: usize) -> Result<(), DiskFull> {
        let runs = &self.shards[shard];
        let total = |runs: &[Run], each: fn(&Run) -> usize| runs.iter().map(each).sum::<usize>();
        let first = if total(runs, Run::removed) * 2 > total(runs, Run::live) {
            0
        } else if runs.len() > MAX_RUNS {
            let is_larger = |at: &usize| runs[*at].live() > total(&runs[at + 1..], Run::live);
            (0..runs.len() - 2).rfind(is_larger).map_or(0, |larger| larger + 1)
        } else {
            return Ok(());
        };
        self.rewrite(disk, shard, first, self.shards.len())
    }

    /// Replaces a shard's runs from the `first` on, and leaves this number of `shards`.
    fn rewrite(
        &mut self,
        disk: &Arc<Disk>,
        shard: usize,
        first: usize,
        shards: usize,
    ) -> Result<(), DiskFull> {
        let old = Vec::from_iter(self.shards[shard][first..].iter().map(|it| (it, it.read_all())));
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
) -> Result<Vec<(usize, Run)>, DiskFull> {
    let shard_of = |row: &(u64, Record)| page_for(row.0, shards);
    rows.sort_unstable_by_key(shard_of);
    let shares = rows.chunk_by_mut(|a, b| shard_of(a) == shard_of(b));
    shares.map(|rows| Ok((shard_of(&rows[0]), Run::write(disk, rows)?))).collect()
}
