//! Reads one replica of a log from Kafka's files, and decides which of three replicas holds every
//! acknowledged record.
//!
//! If two replicas agree wherever they overlap, the longer one does. If they fork, the branch with
//! the later leader epoch usually wins, but not always. A still later leader can revive the other
//! branch, and Kafka then acknowledges its records without writing anything that shows this. So a
//! branch is discarded only if:
//!
//! - the other branch is acknowledged beyond the fork; or
//! - the other branch has reached the last epoch that had a leader, so no leader can have revived
//!   this one.
//!
//! A damaged replica counts as the lost one, and takes no part. A replica that merely ends early, at
//! a batch that cannot be read, does take part, because a power cut can leave that on every disk.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use bytes::Buf;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The controllers' own log, which records the leaders of the other logs.
pub(super) const CONTROLLERS: &str = "__cluster_metadata-0";

/// The version of the batch format.
pub(super) const MAGIC: u8 = 2;

pub(super) const EPOCHS: &str = "leader-epoch-checkpoint";
pub(super) const TOPIC_ID: &str = "partition.metadata";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Log {
    /// Each leader epoch that has records here, with the offset of its first.
    runs: Vec<(i32, i64)>,
    pub(super) end: i64,
    /// The epoch of the last record, or a later epoch in which this replica was the leader.
    pub(super) epoch: i32,
    /// Every record before this offset is known to be confirmed.
    confirmed: i64,
    /// Whether its files contradict each other or cannot be read. Then nothing else here is believed.
    pub(super) is_damaged: bool,
    /// All that Kafka needs to rebuild the replica.
    pub(super) parts: Vec<Part>,
}

/// A prefix of a file.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Part {
    pub(super) file: String,
    pub(super) size: usize,
    hash: u64,
}

/// A complete record batch.
pub(super) struct Batch<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) first: i64,
    pub(super) end: i64,
    pub(super) epoch: i32,
}

/// Checks the leader epochs of a log's batches, which their checksums do not cover, against Kafka's
/// own list. Kafka adds an epoch to that list before it writes a batch of it.
pub(super) struct Epochs {
    /// Each epoch with its first offset. The first epoch's offset is where the log was trimmed.
    pub(super) listed: Vec<(i32, i64)>,
    confirmed: i64,
    /// The epoch and the end of the previous batch.
    previous: Option<(i32, i64)>,
}

impl Log {
    /// Reads up to the first torn batch or gap, which a copy may have. `each` gets the part of
    /// every file that is kept, in order, with the controllers' snapshots first.
    pub(super) fn read(
        folder: &Path,
        high_watermark: i64,
        each: impl FnMut(&str, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Log> {
        Log::read_with(folder, high_watermark, false, each)
    }

    /// Like [`read`](Self::read). A log that is compacted `has_gaps`.
    pub(super) fn read_with(
        folder: &Path,
        high_watermark: i64,
        has_gaps: bool,
        mut each: impl FnMut(&str, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Log> {
        let mut files = file_names(folder)?;
        let lost: Vec<_> = files.iter().filter_map(|file| lost_segment(folder, file)).collect();
        files.retain(|file| is_part(file));
        files.extend(lost.iter().cloned());
        files.sort_by_cached_key(|file| (snapshot_end(file).is_none(), file.clone()));
        let (mut log, mut first) = (Log::default(), None);
        let mut epochs = Epochs::read(folder, high_watermark);
        for file in files {
            // A lost segment counts as empty, so that it leaves a gap and does not pass for a trim.
            let mut bytes =
                if lost.contains(&file) { Vec::new() } else { fs::read(folder.join(&file))? };
            if let Some(base) = file.strip_suffix(".log") {
                let base = base.parse()?;
                if first.is_some() && !follows(base, log.end, has_gaps) {
                    if epochs.listed.first().is_none_or(|&(_, trimmed_to)| trimmed_to < base) {
                        log.is_damaged = true;
                        continue;
                    }
                    // This copy was written over an older one, whose segments had since been
                    // trimmed.
                    log.parts.retain(|part| !part.file.ends_with(".log"));
                    (log.runs, first, epochs.previous) = (Vec::new(), None, None);
                }
                first.get_or_insert(base);
                bytes.truncate(log.extend(base, &bytes, has_gaps, &mut epochs));
            }
            each(&file, &bytes)?;
            log.parts.push(Part::new(file, &bytes));
        }
        if has_gaps && !epochs.listed.is_empty() {
            // Each replica has dropped other records, so only the lists can be compared.
            log.runs = epochs.listed.iter().copied().filter(|it| it.1 < log.end).collect();
        }
        // Kafka's own list adds the epochs that left no record: trimmed ones, or one that just began.
        for (epoch, start) in epochs.listed {
            if start == log.end || start < log.end && log.runs.is_empty() {
                log.epoch = log.epoch.max(epoch);
            }
        }
        // Only what was confirmed is ever trimmed.
        log.confirmed = high_watermark.clamp(first.unwrap_or(0), log.end);
        Ok(log)
    }

    pub(super) fn unreadable() -> Log {
        Log { is_damaged: true, ..Log::default() }
    }

    /// Returns how many of the segment's bytes continue the log.
    fn extend(&mut self, base: i64, segment: &[u8], has_gaps: bool, epochs: &mut Epochs) -> usize {
        self.end = base;
        let mut size = 0;
        for batch in batches(segment) {
            if !follows(batch.first, self.end, has_gaps) {
                break;
            }
            if !epochs.admit(&batch) {
                self.is_damaged = true;
                break;
            }
            if self.runs.is_empty() || batch.epoch != self.epoch {
                self.runs.push((batch.epoch, batch.first));
            }
            (self.end, self.epoch) = (batch.end, batch.epoch);
            size += batch.bytes.len();
        }
        size
    }

    /// The key by which the controllers' logs are ordered. Their leaders confirm nothing without a
    /// record of their own, so the greatest log holds everything. An epoch that is only listed does
    /// not count.
    pub(super) fn progress(&self) -> (i32, i64) {
        let snapshots = self.parts.iter().filter_map(|part| snapshot_end(&part.file));
        snapshots.fold((self.runs.last().map_or(0, |run| run.0), self.end), Ord::max)
    }

    /// Chooses the replica that holds every confirmed record that any of them holds. If several do,
    /// it chooses the last. Nothing can have been confirmed in an epoch after `last_led`.
    pub(super) fn best(replicas: &[&Log], last_led: i32) -> anyhow::Result<usize> {
        let sound = || replicas.iter().enumerate().filter(|(_, log)| !log.is_damaged);
        let damaged = replicas.len() - sound().count();
        ensure!(damaged < 2, "it is damaged on {damaged} disks");

        let refutes = |one: &Log, other: &Log| {
            let leads_last = one.epoch >= last_led && one.epoch > other.epoch;
            one.fork(other).is_some_and(|fork| one.confirmed > fork || leads_last)
        };
        let stands = |log: &Log| !sound().any(|(_, other)| refutes(other, log));
        let standing = || sound().filter(|(_, log)| stands(log));
        standing()
            .max_by_key(|(_, log)| (log.end, log.epoch))
            .filter(|(_, longest)| standing().all(|(_, log)| longest.fork(log).is_none()))
            .map(|(index, _)| index)
            .context("its replicas differ, and nothing proves which records were confirmed")
    }

    /// Whether this replica is `other`, or `other` with more records at its end.
    pub(super) fn continues(&self, other: &Log) -> bool {
        let start = self.parts.iter().find_map(Part::base).unwrap_or(0);
        let overlaps = start < other.end || other.runs.is_empty() && start == other.end;
        let reaches = self.end == other.end || self.end > other.end && overlaps;
        reaches && !self.is_damaged && !other.is_damaged && self.fork(other).is_none()
    }

    /// The epochs of the records from `offset` on, each with its first offset.
    pub(super) fn runs_from(&self, offset: i64) -> impl Iterator<Item = (i32, i64)> {
        let later = self.runs.iter().copied().filter(move |&(_, first)| first > offset);
        self.epoch_at(offset).map(|epoch| (epoch, offset)).into_iter().chain(later)
    }

    /// Whether this is a replica of the topic with that ID, and not of an earlier one of its name.
    /// Kafka notes the ID before the first record.
    pub(super) fn belongs_to(&self, topic: u128) -> bool {
        match self.parts.iter().find(|part| part.file == TOPIC_ID) {
            Some(id) => *id == Part::new(TOPIC_ID.into(), topic_id_file(topic).as_bytes()),
            None => self.end == 0,
        }
    }

    /// The first offset at which the two are known to differ.
    fn fork(&self, other: &Log) -> Option<i64> {
        let differs = |offset: &i64| match (self.epoch_at(*offset), other.epoch_at(*offset)) {
            (Some(ours), Some(theirs)) => ours != theirs,
            // A log that was trimmed to nothing still shows that no earlier epoch continues it.
            (None, Some(theirs)) => self.is_empty_at(*offset) && theirs < self.epoch,
            (Some(ours), None) => other.is_empty_at(*offset) && ours < other.epoch,
            (None, None) => false,
        };
        let changes = self.runs.iter().chain(&other.runs).map(|&(_, first)| first);
        changes.chain([self.end, other.end]).filter(differs).min()
    }

    fn epoch_at(&self, offset: i64) -> Option<i32> {
        let run = self.runs.iter().rfind(|&&(_, first)| first <= offset && offset < self.end);
        run.map(|&(epoch, _)| epoch)
    }

    fn is_empty_at(&self, offset: i64) -> bool {
        self.runs.is_empty() && offset == self.end
    }
}

impl Part {
    pub(super) fn new(file: String, bytes: &[u8]) -> Part {
        Part { file, size: bytes.len(), hash: xxh3_64(bytes) }
    }

    /// If this is a segment, its first offset.
    pub(super) fn base(&self) -> Option<i64> {
        segment_base(&self.file)
    }
}

impl Epochs {
    pub(super) fn read(folder: &Path, confirmed: i64) -> Epochs {
        let entry = |line: &str| {
            let (epoch, start) = line.split_once(' ')?;
            Some((epoch.parse().ok()?, start.parse().ok()?))
        };
        let list = fs::read_to_string(folder.join(EPOCHS)).unwrap_or_default();
        Epochs { listed: list.lines().filter_map(entry).collect(), confirmed, previous: None }
    }

    /// Whether the log's next batch has an epoch that Kafka can have given it.
    pub(super) fn admit(&mut self, batch: &Batch) -> bool {
        let listed = self.listed.iter().rfind(|&&(_, start)| start <= batch.first);
        match (listed, self.previous.replace((batch.epoch, batch.end))) {
            // The batch is trimmed, and no longer listed.
            (None, previous) => {
                previous.is_none_or(|(epoch, _)| epoch <= batch.epoch)
                    && self.listed.first().is_none_or(|&(epoch, _)| batch.epoch <= epoch)
            }
            (Some(&(epoch, _)), None) => epoch == batch.epoch,
            // After a truncation, the list can name the abandoned epoch for a moment longer.
            (Some(&(epoch, _)), Some((previous, _))) if previous == batch.epoch => {
                epoch == batch.epoch || epoch > batch.epoch && batch.first >= self.confirmed
            }
            (Some(&(epoch, start)), Some((_, end))) => epoch == batch.epoch && start >= end,
        }
    }
}

/// Whether a batch or a segment at `offset` can follow one that ends at `end`.
pub(super) fn follows(offset: i64, end: i64, has_gaps: bool) -> bool {
    offset == end || has_gaps && offset > end
}

pub(super) fn segment_base(file: &str) -> Option<i64> {
    file.strip_suffix(".log")?.parse().ok()
}

pub(super) fn topic_id_file(topic: u128) -> String {
    format!("version: 0\ntopic_id: {}", super::directory_id(topic))
}

/// The names in a folder, in order.
pub(super) fn file_names(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        names.extend(entry?.file_name().into_string());
    }
    names.sort();
    Ok(names)
}

/// If `file` is the index of a segment that is gone though Kafka did not delete it, that segment.
/// Kafka creates a segment before its index, and deletes both by renaming them in the same order.
pub(super) fn lost_segment(folder: &Path, file: &str) -> Option<String> {
    let segment = format!("{}.log", file.strip_suffix(".index")?);
    let exists = |file: &str| folder.join(file).exists();
    // Kafka may be running, so look in the order in which it works.
    (!exists(&segment) && !exists(&format!("{segment}.deleted")) && exists(file)).then_some(segment)
}

/// Whether a file is needed to rebuild a replica. Kafka recreates missing indexes.
pub(super) fn is_part(file: &str) -> bool {
    let is_numbered = file.starts_with(|first: char| first.is_ascii_digit()) && !file.contains('/');
    is_numbered && [".log", ".snapshot", ".checkpoint"].iter().any(|end| file.ends_with(end))
        || [EPOCHS, TOPIC_ID].contains(&file)
}

/// If `file` is a snapshot of the controllers' log, the epoch and the offset up to which it covers
/// the log.
pub(super) fn snapshot_end(file: &str) -> Option<(i32, i64)> {
    let (offset, epoch) = file.strip_suffix(".checkpoint")?.split_once('-')?;
    Some((epoch.parse().ok()?, offset.parse().ok()?))
}

/// The batches of a file, up to one that is torn.
pub(super) fn batches(mut rest: &[u8]) -> impl Iterator<Item = Batch<'_>> {
    std::iter::from_fn(move || {
        let mut fields = rest;
        let (first, size) = (fields.try_get_i64().ok()?, fields.try_get_u32().ok()? as usize);
        let (bytes, mut fields) = (rest.get(..8 + 4 + size)?, fields.get(..size)?);
        let (epoch, magic) = (fields.try_get_i32().ok()?, fields.try_get_u8().ok()?);
        if magic != MAGIC || fields.try_get_u32().ok()? != crc_fast::crc32_iscsi(fields) {
            return None;
        }
        let (_attributes, last) = (fields.try_get_i16().ok()?, fields.try_get_i32().ok()?);
        rest = &rest[bytes.len()..];
        Some(Batch { bytes, first, end: first.checked_add(i64::from(last) + 1)?, epoch })
    })
}

#[cfg(test)]
pub(super) mod tests {
    use bytes::BufMut;

    use super::*;

    /// A segment with a record for each digit, which is its epoch.
    pub(crate) fn segment(base: i64, epochs: &str) -> Vec<u8> {
        let records = (base..).zip(epochs.bytes());
        records.flat_map(|(offset, epoch)| batch(offset, (epoch - b'0').into(), &[])).collect()
    }

    /// A batch that takes one offset. `records` is one encoded record, or nothing.
    pub(crate) fn batch(offset: i64, epoch: i32, records: &[u8]) -> Vec<u8> {
        let count = i32::from(!records.is_empty()).to_be_bytes();
        let (checked, mut batch) = ([&[0; 36][..], &count, records].concat(), Vec::new());
        batch.put_i64(offset);
        batch.put_i32(4 + 1 + 4 + checked.len() as i32);
        batch.put_i32(epoch);
        batch.put_u8(MAGIC);
        batch.put_u32(crc_fast::crc32_iscsi(&checked));
        batch.put_slice(&checked);
        batch
    }

    fn read(segments: &[(i64, Vec<u8>)], epochs: &str, high_watermark: i64) -> Log {
        let folder = tempfile::tempdir().unwrap();
        for (base, bytes) in segments {
            fs::write(folder.path().join(format!("{base:020}.log")), bytes).unwrap();
        }
        fs::write(folder.path().join(EPOCHS), format!("0\n1\n{epochs}\n")).unwrap();
        Log::read(folder.path(), high_watermark, |_, _| Ok(())).unwrap()
    }

    fn log(epochs: &str) -> Log {
        read(&[(0, segment(0, epochs))], "", 0)
    }

    fn best(replicas: [&Log; 3], last_led: i32) -> Option<usize> {
        Log::best(&replicas, last_led).ok()
    }

    #[test]
    fn a_log_ends_at_a_tear_or_a_gap() {
        let mut rotten = segment(43, "4");
        *rotten.last_mut().unwrap() = 1;
        for tail in [&[][..], &segment(43, "4")[..60], &[0; 200], &rotten] {
            let torn = [&segment(40, "114"), tail].concat();
            let log = read(&[(40, torn), (44, segment(44, "55"))], "1 40\n4 42\n5 44", 46);
            assert_eq!((log.progress(), log.confirmed), ((4, 43), 43));
            assert_eq!(log.parts.iter().filter(|part| part.file.ends_with(".log")).count(), 1);
            assert_eq!(log.parts[0].size, segment(40, "114").len());
        }
    }

    #[test]
    fn of_two_copies_in_one_folder_the_upper_counts() {
        let segments = [(0, segment(0, "11")), (7, segment(7, "23"))];
        let (newer, older) = (read(&segments, "2 7\n3 8", 0), read(&segments, "1 0", 0));
        assert_eq!((newer.progress(), newer.confirmed, newer.parts.len()), ((3, 9), 7, 2));
        assert_eq!(older.progress(), (1, 2));
        assert_eq!(best([&older, &newer, &newer], 3), Some(2));
        assert_eq!(best([&older, &older, &log("1")], 3), None);
    }

    #[test]
    fn a_damaged_epoch_does_not_overrule_the_other_replicas() {
        let damaged = read(&[(0, segment(0, "19"))], "1 0", 0);
        assert_eq!(best([&log("1111"), &log("1"), &damaged], 1), Some(0));
    }

    /// The raised epoch is that of the first batch, so nothing of the log is left.
    #[test]
    fn a_raised_epoch_in_the_list_is_no_progress() {
        let raised = read(&[(0, segment(0, "111"))], "9 0", 0);
        assert!(raised.progress() < log("1").progress());
        assert!(read(&[(0, segment(0, "11"))], "1 0\n9 2", 0).progress() < log("111").progress());
    }

    #[test]
    fn a_damaged_replica_never_wins() {
        let damaged = read(&[(0, segment(0, "1111"))], "9 0", 0);
        assert_eq!(best([&log("11"), &log("1"), &damaged], 1), Some(0));
    }

    #[test]
    fn a_lost_first_segment_does_not_pass_for_a_trim() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(format!("{:020}.index", 0)), "").unwrap();
        fs::write(folder.path().join(format!("{:020}.log", 2)), segment(2, "111")).unwrap();
        let damaged = Log::read(folder.path(), 0, |_, _| Ok(())).unwrap();
        assert_eq!(best([&log("1111"), &log("1"), &damaged], 1), Some(0));
    }

    #[test]
    fn without_a_fork_the_longest_is_best() {
        assert_eq!(best([&log("1"), &log("1122"), &log("")], 9), Some(1));
        let trimmed = read(&[(7, segment(7, "33"))], "", 0);
        assert_eq!(best([&trimmed, &log("1122"), &log("1")], 9), Some(0));
    }

    #[test]
    fn a_dead_tail_loses_however_long_it_is() {
        let dead = log("11111");
        assert_eq!(best([&dead, &log("112"), &log("1")], 2), Some(1));
        let confirmed = read(&[(0, segment(0, "112"))], "", 3);
        assert_eq!(best([&dead, &confirmed, &log("1")], 9), Some(1));
        let trimmed = read(&[(3, Vec::new())], "2 3", 0);
        assert_eq!(best([&dead, &trimmed, &log("1")], 2), Some(1));
    }

    /// The leader of epoch 3 had the record from epoch 1, and confirmed it.
    #[test]
    fn a_later_epoch_proves_nothing_if_someone_led_after_it() {
        let (follower, overruled) = (log("11"), log("12"));
        let leader = read(&[(0, segment(0, "11"))], "3 2", 0);
        assert_eq!(best([&follower, &overruled, &leader], 3), Some(2));
        for rolled_back in [log(""), log("1"), log("11"), log("12")] {
            assert_eq!(best([&follower, &overruled, &rolled_back], 3), None);
        }
    }
}
