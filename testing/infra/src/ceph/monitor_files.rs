//! The files of a stopped monitor's RocksDB.
//!
//! Each time the database is opened, RocksDB writes a new list of tables (`MANIFEST-N`), names it in
//! `CURRENT`, begins a write-ahead log with a higher number, and only then deletes the old files.
//!
//! The RocksDB of this Ceph deletes a new file if the sync or rename that publishes it fails, even if that
//! took effect. So a single write error can leave a database that names a file which is gone.

use std::fs;
use std::io;
use std::path::Path;

const CURRENT: &str = "CURRENT";

const BLOCK_BYTES: usize = 32 << 10;
/// A piece of a record begins with a checksum, its length and its kind.
const HEADER_BYTES: usize = 7;
const FIRST_PIECES: [u8; 2] = [1, 2];
/// The first byte of a change that makes write-ahead logs obsolete.
const FLUSH: u8 = 2;

pub(super) fn log_number(name: &str) -> Option<i64> {
    name.strip_suffix(".log")?.parse().ok()
}

pub(super) fn manifest_number(name: &str) -> Option<i64> {
    name.strip_prefix("MANIFEST-")?.parse().ok()
}

/// If `CURRENT` names a missing list that no log follows, names the last one that a log follows. Nothing
/// was written under the missing one, so the database is then as it was before that opening.
pub(super) fn undo_failed_opening(database: &Path) -> io::Result<()> {
    let (Ok(current), Ok(files)) =
        (fs::read_to_string(database.join(CURRENT)), fs::read_dir(database))
    else {
        return Ok(());
    };
    let names = files.map(|file| Ok(file?.file_name().to_string_lossy().into_owned()));
    let names: Vec<_> = names.collect::<io::Result<_>>()?;
    let (current, last_log) =
        (current.trim_end(), names.iter().filter_map(|it| log_number(it)).max());
    if names.iter().any(|it| it == current) || manifest_number(current) <= last_log {
        return Ok(());
    }
    let manifests = names.iter().filter_map(|it| manifest_number(it));
    let Some(earlier) = manifests.filter(|&it| Some(it) < last_log).max() else { return Ok(()) };
    tracing::warn!("a write error left {} without {current}; undoing that", database.display());
    let contents = format!("MANIFEST-{earlier:06}\n");
    epochwright_disk::replace(&database.join(CURRENT), contents.as_bytes(), 0o644)
}

/// Takes the last change out of the list of tables, as if its flush or compaction had never run. Returns whether it did.
///
/// If the change's sync failed, its new tables are gone and its inputs are still there. Opening the database checks
/// that for a compaction's tables, but not for a flush's write-ahead log. So that is checked here.
pub(super) fn undo_last_change(database: &Path) -> io::Result<bool> {
    let Ok(current) = fs::read_to_string(database.join(CURRENT)) else { return Ok(false) };
    let list = database.join(current.trim_end());
    let bytes = fs::read(&list).unwrap_or_default();
    let Some(start) = last_record(&bytes) else { return Ok(false) };
    let names = fs::read_dir(database)?.flatten().map(|it| it.file_name());
    let logs = names.filter_map(|it| log_number(it.to_str()?)).count();
    if bytes.get(start + HEADER_BYTES).is_none_or(|tag| *tag == FLUSH) && logs < 2 {
        return Ok(false);
    }
    epochwright_disk::replace(&list, &bytes[..start], 0o644).map(|()| true)
}

/// Where it begins, unless it is the first. A record has a piece in each block that it reaches into.
fn last_record(list: &[u8]) -> Option<usize> {
    let mut last = 0;
    for (number, block) in list.chunks(BLOCK_BYTES).enumerate() {
        let mut at = 0;
        while let Some(&[.., low, high, kind]) = block.get(at..at + HEADER_BYTES) {
            if FIRST_PIECES.contains(&kind) {
                last = number * BLOCK_BYTES + at;
            }
            at += HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
        }
    }
    (last > 0).then_some(last)
}

/// Makes `copy` a database with the same contents. Tables never change, so they are only linked.
pub(super) fn copy(database: &Path, copy: &Path) -> io::Result<()> {
    if copy.try_exists()? {
        fs::remove_dir_all(copy)?;
    }
    fs::create_dir(copy)?;
    for file in fs::read_dir(database)? {
        let file = file?;
        let (from, to) = (file.path(), copy.join(file.file_name()));
        let is_table = from.extension().is_some_and(|end| end == "sst");
        if !(is_table && fs::hard_link(&from, &to).is_ok()) && from.is_file() {
            fs::copy(from, to)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_opening_under_which_nothing_was_written_is_undone() {
        for (files, expected) in [
            ("MANIFEST-000038 MANIFEST-000041 000042.log 000043.sst", "MANIFEST-000041\n"),
            ("MANIFEST-000041 000042.log MANIFEST-000044", "MANIFEST-000044\n"),
            ("MANIFEST-000041 000042.log 000045.log", "MANIFEST-000044\n"),
            ("MANIFEST-000041", "MANIFEST-000044\n"),
        ] {
            let database = tempfile::tempdir().unwrap();
            let current = database.path().join(CURRENT);
            fs::write(&current, "MANIFEST-000044\n").unwrap();
            files.split(' ').for_each(|name| fs::write(database.path().join(name), "").unwrap());
            undo_failed_opening(database.path()).unwrap();
            assert_eq!(fs::read_to_string(current).unwrap(), expected, "{files}");
        }
    }
}
