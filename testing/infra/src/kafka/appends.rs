//! Kafka's own note of its latest appends, which shows if a log has lost even its last record.
//!
//! The sidecar notes the logs' [`lengths`](crate::disk::lengths) only now and then, so a record may
//! be acknowledged and lost between two looks. Kafka's logger therefore writes a line to [`memory`] for
//! each append, on the thread that appends. It also writes one before Kafka shortens a log, and when
//! it begins a new one. Older lines are dropped, and the note of lengths stands in for them.
//!
//! Invariant: a line is written after its records, and before they are acknowledged or fetched. Check
//! that order, and the lines in `log4j2.properties`, when changing Kafka's version.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tracing::warn;

use super::damage::is_internal;
use super::log::{batches, file_names, segment_base};
use crate::disk::{NodeDir, Trust, memory};

/// The logger's files, oldest first.
const FILES: [&str; 2] = ["appends.1", "appends"];

/// The file that the logger of the node in `dir` writes to.
pub(super) fn file(dir: &Path) -> PathBuf {
    folder(dir).join(FILES[1])
}

/// Call this once a new note of lengths has begun. A line that stays can only raise a needless doubt.
/// The lines of deleted nodes go too, because a few clusters' would fill a container's `/dev/shm`.
pub(super) fn forget(dir: &Path) {
    for notes in memory::orphans().chain([folder(dir)]) {
        FILES.iter().for_each(|file| _ = fs::remove_file(notes.join(file)));
    }
}

/// A node without a folder in memory needs both peers anyway.
fn folder(dir: &Path) -> PathBuf {
    memory::folder(dir).unwrap_or_else(|_| dir.to_owned())
}

/// If a log lacks a record that Kafka has appended, the disk counts as it would after a reboot.
pub(super) fn examine(node_dir: &mut NodeDir) -> io::Result<()> {
    if node_dir.trust == Trust::Intact
        && let Some(name) = find_loss(&folder(&node_dir.dir), &node_dir.data())?
    {
        warn!("{name} lacks its last records, so this disk needs the other two");
        node_dir.trust = Trust::Rebooted;
    }
    Ok(())
}

/// A log that is missing altogether is left to `damage`, since its topic may have been deleted.
fn find_loss(notes: &Path, data: &Path) -> io::Result<Option<String>> {
    let lines = FILES.map(|file| fs::read(notes.join(file)).unwrap_or_default()).concat();
    let lines = String::from_utf8_lossy(&lines);
    let latest: BTreeMap<_, _> = lines.lines().filter_map(parse).collect();
    for (name, noted) in latest.into_iter().filter(|(name, _)| !is_internal(name)) {
        match end(&data.join(name)) {
            Ok(end) if end < noted => return Ok(Some(name.to_owned())),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(None)
}

/// The log that a line is about, and the offset that its end is then known to have reached.
fn parse(line: &str) -> Option<(&str, i64)> {
    if let Some((segment, last)) = line.rsplit_once(".log at end offset ") {
        return Some((segment.rsplit('/').nth(1)?, last.parse::<i64>().ok()?.checked_add(1)?));
    }
    let truncated = line.strip_prefix("[UnifiedLog partition=");
    let rest = truncated.or(line.strip_prefix("Created log for partition "))?;
    Some((rest.split([',', ' ']).next()?, 0))
}

fn end(log: &Path) -> io::Result<i64> {
    let files = file_names(log)?;
    let Some(base) = files.iter().filter_map(|file| segment_base(file)).max() else { return Ok(0) };
    let segment = fs::read(log.join(format!("{base:020}.log")))?;
    Ok(batches(&segment).last().map_or(base, |batch| batch.end))
}

#[cfg(test)]
mod tests {
    use super::super::log::tests::segment;
    use super::*;

    const TRUNCATED: &str = "[UnifiedLog partition=a-0, dir=/my data] Truncating to offset 2\n";
    const CREATED: &str = "Created log for partition a-0 in /my data/a-0 with properties {}\n";

    fn appended(log: &str, last: i64) -> String {
        format!("Appended 70 to /my data/{log}/00000000000000000001.log at end offset {last}\n")
    }

    /// Whether the log `a-0`, whose last record has offset 2, has lost any by these two files.
    fn shows_loss(older: &str, newer: &str) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let put = |file: &str, bytes: &[u8]| fs::write(dir.path().join(file), bytes).unwrap();
        fs::create_dir(dir.path().join("a-0")).unwrap();
        put("a-0/00000000000000000000.log", &segment(0, "1"));
        put("a-0/00000000000000000001.log", &segment(1, "11"));
        put(FILES[0], older.as_bytes());
        put(FILES[1], newer.as_bytes());
        find_loss(dir.path(), dir.path()).unwrap().is_some()
    }

    #[test]
    fn a_log_must_hold_its_last_append() {
        assert!(!shows_loss("", ""));
        assert!(!shows_loss(&appended("a-0", 1), &appended("a-0", 2)));
        assert!(shows_loss(&appended("a-0", 2), &appended("a-0", 3)));
        assert!(shows_loss(&appended("a-0", 3), &appended("b-0", 0)));
        assert!(!shows_loss("", &appended("deleted-0", 3)));
    }

    #[test]
    fn a_start_frees_the_lines_of_other_nodes_that_have_stopped_and_are_gone() {
        for (has_stopped, is_gone) in [(false, true), (true, false), (true, true)] {
            let [starting, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let lines = file(other.path());
            fs::write(&lines, CREATED).unwrap();
            let stops = if has_stopped { "started\nstopped\n" } else { "started\n" };
            fs::write(lines.with_file_name("stops"), stops).unwrap();
            if is_gone {
                fs::remove_dir(&other).unwrap();
            }
            forget(starting.path());
            assert_eq!(lines.exists(), !(has_stopped && is_gone));
        }
    }

    #[test]
    fn kafka_itself_may_shorten_a_log() {
        for line in [TRUNCATED, CREATED] {
            assert!(!shows_loss(&appended("a-0", 9), line));
            assert!(shows_loss(line, &appended("a-0", 3)));
        }
    }
}
