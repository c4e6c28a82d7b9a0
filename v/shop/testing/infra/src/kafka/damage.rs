//! Finds damage in a node's logs before Kafka starts.
//!
//! Kafka deletes everything from a log's first bad batch on, and replaces a missing log with an empty
//! one. That is right for a write that a crash interrupted, which was never acknowledged. Anywhere
//! else it loses acknowledged records, and if the node is then elected, the other replicas delete them
//! too. Damage in older segments it does not look for, and serves. So a damaged disk must be treated
//! like an old one.
//!
//! A kill leaves only one kind of bad batch: the last of the last segment, which ends early and lies
//! beyond the high watermark. It may also interrupt the deletion of a segment or a topic, which Kafka
//! begins by renaming it.
//!
//! This is no proof that a disk has lost nothing. It only decides whether the node needs both peers
//! before it starts, or whether one may do (`startup`). The files beside the logs are left to `notes`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crc_fast::{CrcAlgorithm, Digest};

use super::leadership::Leadership;
use super::log::{CONTROLLERS, Epochs, MAGIC, batches, file_names, follows, lost_segment};
use super::log_server::{HIGH_WATERMARKS, is_log, noted_offsets};

pub(super) const RECOVERY_POINTS: &str = "recovery-point-offset-checkpoint";
pub(super) const COMPACTION_POINTS: &str = "cleaner-offset-checkpoint";

/// Positions in a batch's header. The checksum covers everything after itself.
const LENGTH_AT: usize = 8;
const MAGIC_AT: usize = 16;
const CHECKSUM_AT: usize = 17;
const CHECKED_AT: usize = 21;
const LAST_OFFSET_AT: usize = 23;
const HEADER_BYTES: usize = 61;

/// A damaged or missing segment or log in `data`, if there is one. Kafka must not be running.
pub(super) fn find(data: &Path) -> anyhow::Result<Option<PathBuf>> {
    let names = file_names(data)?;
    let mut noted = noted_offsets(data, HIGH_WATERMARKS);
    for name in noted_offsets(data, RECOVERY_POINTS).into_keys() {
        noted.entry(name).or_default();
    }
    // A broker learns of every partition from this log.
    if !noted.is_empty() {
        noted.insert(CONTROLLERS.to_owned(), 1);
    }
    // A deleted log becomes `NAME.ID-delete`. Its notes say nothing about a new log of that name.
    for (deleted, _) in names.iter().filter_map(|it| it.strip_suffix("-delete")?.rsplit_once('.')) {
        noted.remove(deleted);
    }
    for name in names.iter().filter(|name| is_log(name)) {
        let confirmed = noted.remove(name).unwrap_or(0);
        if let Some(damaged) = find_in_log(&data.join(name), confirmed, is_compacted(data, name))? {
            return Ok(Some(damaged));
        }
    }
    Ok(first_undeleted(data, noted.into_keys().collect())?.map(|name| data.join(name)))
}

/// Kafka compacts its own topics, and notes that only afterwards.
pub(super) fn is_compacted(data: &Path, name: &str) -> bool {
    is_internal(name) || noted_offsets(data, COMPACTION_POINTS).contains_key(name)
}

/// Whether this is a log of Kafka's own that it does not sync, such as that of consumers' offsets.
pub(super) fn is_internal(name: &str) -> bool {
    name.starts_with("__") && name != CONTROLLERS
}

/// The notes can outlast a deleted topic's folders, so only the controllers' log can tell whether a
/// missing log should be there.
fn first_undeleted(data: &Path, missing: BTreeSet<String>) -> anyhow::Result<Option<String>> {
    if missing.is_empty() || missing.contains(CONTROLLERS) {
        return Ok(missing.get(CONTROLLERS).cloned());
    }
    let leadership = Leadership::read(data)?;
    Ok(missing.into_iter().find(|name| leadership.has_partition(name)))
}

/// Looks at one log, in which every record before `confirmed` was acknowledged.
pub(super) fn find_in_log(
    folder: &Path,
    confirmed: i64,
    has_gaps: bool,
) -> std::io::Result<Option<PathBuf>> {
    let files = file_names(folder)?;
    if let Some(lost) = files.iter().find_map(|file| lost_segment(folder, file)) {
        return Ok(Some(folder.join(lost)));
    }
    let bases: Vec<i64> =
        files.iter().filter_map(|file| file.strip_suffix(".log")?.parse().ok()).collect();
    let mut epochs = Epochs::read(folder, confirmed);
    let mut end = bases.first().copied().unwrap_or(0);
    for &base in &bases {
        let segment = folder.join(format!("{base:020}.log"));
        let (bytes, is_last) = (fs::read(&segment)?, bases.last() == Some(&base));
        // A follower that has fallen behind a trim creates its new segment before it deletes the old.
        let starts_afresh = is_last && bytes.is_empty() && (confirmed..base).contains(&end);
        if !follows(base, end, has_gaps) && !starts_afresh {
            return Ok(Some(folder.to_owned()));
        }
        end = base;
        let mut rest = &bytes[..];
        for batch in batches(&bytes) {
            if !follows(batch.first, end, has_gaps) || !epochs.admit(&batch) {
                return Ok(Some(segment));
            }
            (end, rest) = (batch.end, &rest[batch.bytes.len()..]);
        }
        if !(rest.is_empty() || is_last && is_torn(rest, end)) {
            return Ok(Some(segment));
        }
    }
    Ok((end < confirmed).then(|| folder.to_owned()))
}

/// Whether `rest` can be an interrupted write of the batch at `offset`. It cannot if it holds a whole
/// batch, whatever its length field says.
fn is_torn(rest: &[u8], offset: i64) -> bool {
    if rest.len() < HEADER_BYTES {
        return true;
    }
    let field = |at: usize| u32::from_be_bytes([0, 1, 2, 3].map(|byte| rest[at + byte]));
    let ends_early = rest.len() - LENGTH_AT - 4 < field(LENGTH_AT) as usize;
    if !ends_early || !rest.starts_with(&offset.to_be_bytes()) || rest[MAGIC_AT] != MAGIC {
        return false;
    }
    // A whole batch would be followed by the next offset, as far as the file goes.
    let next = (offset + i64::from(field(LAST_OFFSET_AT)) + 1).to_be_bytes();
    let could_end = |&at: &usize| rest[at..].iter().zip(&next).all(|(one, other)| one == other);
    let (mut checksum, mut checked) = (Digest::new(CrcAlgorithm::Crc32Iscsi), CHECKED_AT);
    !(HEADER_BYTES..=rest.len()).filter(could_end).any(|at| {
        checksum.update(&rest[checked..at]);
        checked = at;
        checksum.finalize() == u64::from(field(CHECKSUM_AT))
            || batches(&rest[at..]).next().is_some()
    })
}

#[cfg(test)]
mod tests {
    use super::super::leadership::tests::{created, deleted, log_of};
    use super::super::log::tests::{batch, segment};
    use super::*;

    const FIRST: &str = "a-b-0/00000000000000000000.log";
    const MIDDLE: &str = "a-b-0/00000000000000000003.log";
    const LAST: &str = "a-b-0/00000000000000000006.log";

    /// A disk whose log `a-b-0` has three segments of three records. Epoch 3 begins at offset 7.
    struct Disk(tempfile::TempDir);

    impl Disk {
        fn new(confirmed: i64) -> Disk {
            let disk = Disk(tempfile::tempdir().unwrap());
            for (file, base, epochs) in [(FIRST, 0, "111"), (MIDDLE, 3, "222"), (LAST, 6, "233")] {
                disk.put(file, segment(base, epochs)).put(&file.replace(".log", ".index"), "");
            }
            disk.put("a-b-0/leader-epoch-checkpoint", "0\n3\n1 0\n2 3\n3 7\n");
            disk.put(RECOVERY_POINTS, "0\n1\na-b 0 9\n");
            disk.put(HIGH_WATERMARKS, format!("0\n1\na-b 0 {confirmed}\n"));
            disk.metadata(&[created("a-b", 1)]);
            disk
        }

        fn put(&self, file: &str, bytes: impl AsRef<[u8]>) -> &Disk {
            let path = self.0.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
            self
        }

        fn metadata(&self, records: &[Vec<Vec<u8>>]) -> &Disk {
            self.put(&format!("{CONTROLLERS}/{:020}.log", 0), log_of(&records.concat()))
        }

        fn edit(&self, file: &str, change: impl FnOnce(&mut Vec<u8>)) -> &Disk {
            let mut bytes = fs::read(self.0.path().join(file)).unwrap();
            change(&mut bytes);
            self.put(file, bytes)
        }

        fn rename(&self, from: &str, to: &str) -> &Disk {
            fs::rename(self.0.path().join(from), self.0.path().join(to)).unwrap();
            self
        }

        fn lose(&self, file: &str) -> &Disk {
            let path = self.0.path().join(file);
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
            self
        }

        fn lose_with_index(&self, segment: &str) -> &Disk {
            self.lose(segment).lose(&segment.replace(".log", ".index"))
        }

        fn is_damaged(&self) -> bool {
            find(self.0.path()).unwrap().is_some()
        }
    }

    #[test]
    fn a_torn_write_is_no_damage() {
        // Its records happen to hold the next offset.
        let next = batch(9, 3, &10i64.to_be_bytes().repeat(9));
        for size in 0..=next.len() {
            let is_damaged = Disk::new(9).edit(LAST, |it| it.extend(&next[..size])).is_damaged();
            assert!(!is_damaged, "{size} bytes");
        }
        assert!(!Disk::new(6).put(LAST, "").is_damaged());
    }

    #[test]
    fn only_the_last_segment_may_be_torn_and_only_beyond_the_high_watermark() {
        assert!(Disk::new(0).edit(FIRST, |it| it.extend(&segment(0, "1")[..40])).is_damaged());
        assert!(Disk::new(9).edit(LAST, |it| _ = it.pop()).is_damaged());
        assert!(Disk::new(0).edit(FIRST, |it| it.truncate(HEADER_BYTES)).is_damaged());
    }

    /// That includes the fields that the checksum does not cover, and segments that Kafka skips.
    #[test]
    fn every_flipped_bit_is_damage_even_without_a_high_watermark() {
        let disk = Disk::new(0);
        for file in [FIRST, MIDDLE, LAST] {
            for bit in 0..3 * HEADER_BYTES * 8 {
                let flip = |it: &mut Vec<u8>| it[bit / 8] ^= 1 << (bit % 8);
                assert!(disk.edit(file, flip).is_damaged(), "byte {} of {file}", bit / 8);
                assert!(!disk.edit(file, flip).is_damaged());
            }
        }
    }

    #[test]
    fn a_damaged_length_is_found_beside_a_torn_write_or_more_damage() {
        for size in 0..HEADER_BYTES {
            let change = |it: &mut Vec<u8>| {
                it[2 * HEADER_BYTES + LENGTH_AT] ^= 1;
                it.extend(&segment(9, "3")[..size]);
            };
            assert!(Disk::new(0).edit(LAST, change).is_damaged(), "{size} bytes");
        }
        assert!(Disk::new(0).edit(LAST, |it| (it[LENGTH_AT], it[40]) = (1, 1)).is_damaged());
        assert!(Disk::new(0).edit(LAST, |it| it[2 * HEADER_BYTES..].fill(0x55)).is_damaged());
    }

    #[test]
    fn the_list_of_epochs_may_lag_behind_a_truncation() {
        assert!(!Disk::new(7).put(LAST, segment(6, "222")).is_damaged());
        assert!(Disk::new(8).put(LAST, segment(6, "222")).is_damaged());
    }

    #[test]
    fn a_missing_segment_is_damage() {
        for segment in [FIRST, MIDDLE, LAST] {
            assert!(Disk::new(0).lose(segment).is_damaged(), "{segment}");
        }
        assert!(Disk::new(0).lose_with_index(MIDDLE).is_damaged());
        assert!(Disk::new(7).lose_with_index(LAST).is_damaged());
        assert!(Disk::new(6).lose_with_index(MIDDLE).put(LAST, "").is_damaged());
    }

    #[test]
    fn a_trim_or_a_compaction_is_no_damage_even_if_interrupted() {
        assert!(!Disk::new(9).rename(FIRST, &format!("{FIRST}.deleted")).is_damaged());
        let disk = Disk::new(9);
        disk.put("a-b-0/leader-epoch-checkpoint", "0\n1\n3 8\n");
        assert!(!disk.is_damaged());
        assert!(!disk.lose_with_index(FIRST).lose_with_index(MIDDLE).is_damaged());
        assert!(!disk.put("a-b-0/00000000000000000050.log", "").is_damaged());
        let compacted = "0\n1\na-b 0 6\n";
        assert!(
            !Disk::new(9).lose_with_index(MIDDLE).put(COMPACTION_POINTS, compacted).is_damaged()
        );
    }

    #[test]
    fn a_missing_folder_is_damage() {
        for notes in [HIGH_WATERMARKS, RECOVERY_POINTS] {
            assert!(Disk::new(0).lose("a-b-0").lose(notes).is_damaged(), "without {notes}");
        }
        assert!(Disk::new(0).lose(CONTROLLERS).is_damaged());
        let recreated = [created("a-b", 1), deleted(1), created("a-b", 2)];
        assert!(Disk::new(0).lose("a-b-0").metadata(&recreated).is_damaged());
    }

    #[test]
    fn a_deleted_topic_is_no_damage() {
        assert!(
            !Disk::new(9).lose("a-b-0").metadata(&[created("a-b", 1), deleted(1)]).is_damaged()
        );
        let disk = Disk::new(9);
        disk.metadata(&[created("a-b", 1), deleted(1), created("a-b", 2)]);
        assert!(!disk.rename("a-b-0", "a-b-0.5e1f-delete").is_damaged());
        assert!(!disk.put(FIRST, "").is_damaged());
    }
}
