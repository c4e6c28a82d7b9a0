//! A running note of how long each log is, which shows if one has since lost its end.
//!
//! A peer that was in sync shows that too. But if the only other copy of the newest records is away, a
//! disk that has lost them looks like one that never had them. Kafka's own high watermarks are up to
//! 5 s old.
//!
//! The note is not synced, because after a reboot the disk needs both peers anyway. So does a disk
//! whose node was killed between a truncation and the next note.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::log::{file_names, segment_base};
use super::log_server::is_log;
use crate::daemon::Lifetime;

const NOTE: &str = "lengths.json";

const INTERVAL: Duration = Duration::from_millis(10);
/// With many logs, the pause after a pass is this many times as long as the pass, up to a limit.
const IDLE_FACTOR: u32 = 20;
const MAX_INTERVAL: Duration = Duration::from_millis(500);

/// The first offset and the size of a log's last segment.
type Length = (i64, u64);

pub(super) fn of(folder: &Path) -> io::Result<Length> {
    let Some(base) = file_names(folder)?.iter().rev().find_map(|file| segment_base(file)) else {
        return Ok((0, 0));
    };
    Ok((base, folder.join(format!("{base:020}.log")).metadata()?.len()))
}

/// A log of the node in `dir` that is shorter than it was.
pub(super) fn shortened(dir: &Path) -> Option<PathBuf> {
    let noted: BTreeMap<String, Length> =
        serde_json::from_slice(&fs::read(dir.join(NOTE)).ok()?).ok()?;
    let mut logs = noted.into_iter().map(|(name, length)| (dir.join("data").join(name), length));
    logs.find(|(folder, length)| of(folder).unwrap_or_default() < *length).map(|(folder, _)| folder)
}

/// Begins a new note, and returns the task that keeps it.
pub(super) fn keep(dir: &Path) -> io::Result<impl FnOnce(&Lifetime) + use<>> {
    let (file, data) = (File::create(dir.join(NOTE))?, dir.join("data"));
    let mut written = String::new();
    note(&file, &data, &mut written)?;
    Ok(move |lifetime: &Lifetime| {
        while lifetime.lasts() {
            let start = Instant::now();
            let _ = note(&file, &data, &mut written);
            sleep((start.elapsed() * IDLE_FACTOR).clamp(INTERVAL, MAX_INTERVAL));
        }
    })
}

fn note(file: &File, data: &Path, written: &mut String) -> io::Result<()> {
    let names = file_names(data)?.into_iter().filter(|name| is_log(name));
    let lengths = names.filter_map(|name| Some((of(&data.join(&name)).ok()?, name)));
    let lengths = BTreeMap::from_iter(lengths.map(|(length, name)| (name, length)));
    // One write replaces the whole note. JSON ignores the spaces that cover a longer one.
    let mut text = serde_json::to_string(&lengths)?;
    text.push_str(&" ".repeat(written.len().saturating_sub(text.len())));
    if text != *written {
        file.write_all_at(text.as_bytes(), 0)?;
        *written = text;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_may_grow_but_not_shrink() {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("data/a-0");
        let put = |base: i64, bytes: &str| fs::write(log.join(format!("{base:020}.log")), bytes);
        fs::create_dir_all(&log).and_then(|()| put(0, "12")).unwrap();
        drop(keep(dir.path()).unwrap());
        assert_eq!(shortened(dir.path()), None);
        put(0, "1").unwrap();
        assert_eq!(shortened(dir.path()), Some(log.clone()));
        put(0, "12").and_then(|()| put(2, "")).unwrap();
        assert_eq!(shortened(dir.path()), None);
    }
}
