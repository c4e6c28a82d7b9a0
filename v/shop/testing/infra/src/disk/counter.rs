//! A counter at the end of an OSD's data file, which shows if that file gets earlier contents back.
//!
//! The file has a fixed length, so the note of [`lengths`](super::lengths) cannot show that. Nor can a
//! change time, while the OSD's process is still there. But Ceph uses only the file's whole blocks. So the
//! sidecar counts up in a few bytes after them, and notes each count in [`memory`].
//!
//! Invariant: the file is written before the note. After a crash, its count is at least the noted one.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use tracing::warn;

use super::{NodeDir, Trust, memory};
use crate::daemon::Lifetime;

const INTERVAL: Duration = Duration::from_millis(100);

/// Ceph's `bdev_block_size`.
const BLOCK_BYTES: u64 = 4096;

/// Unless the note shows that `file` has not gone back, the disk counts as it would after a reboot.
pub(crate) fn examine(node_dir: &mut NodeDir, file: &Path) {
    let compare = || {
        let noted = Counter::open(&place(node_dir)?)?.read().context("its note is unreadable")?;
        Counter::open(file)?.read_at_least(noted)
    };
    if node_dir.trust == Trust::Intact
        && let Err(doubt) = compare()
    {
        warn!("{} may have gone back, so this disk needs the other two: {doubt:#}", file.display());
        node_dir.trust = Trust::Rebooted;
    }
}

/// Begins a new note for `file`, and returns the task that keeps counting.
pub(crate) fn keep(node_dir: &NodeDir, file: &Path) -> impl FnOnce(&Lifetime) + use<> {
    // The node counts as running for as long as this task writes to its disk.
    let (counting, uptime, note) =
        (Counting::begin(node_dir, file), node_dir.stdin(), place(node_dir));
    move |lifetime: &Lifetime| {
        let count = || {
            let (mut counting, _uptime) = (counting?, uptime?);
            while lifetime.lasts() {
                counting.step()?;
                sleep(INTERVAL);
            }
            anyhow::Ok(())
        };
        if let Err(error) = count() {
            warn!("the next start will need the other two replicas: {error:#}");
            let _ = note.and_then(fs::remove_file);
        }
    }
}

fn place(node_dir: &NodeDir) -> io::Result<PathBuf> {
    Ok(memory::folder(&node_dir.dir)?.join("count"))
}

struct Counting {
    disk: Counter,
    note: Counter,
    noted: u64,
}

impl Counting {
    fn begin(node_dir: &NodeDir, file: &Path) -> anyhow::Result<Counting> {
        let (disk, note) = (Counter::open(file)?, place(node_dir)?);
        File::options().create(true).append(true).open(&note)?;
        // A new file has no counter yet.
        let noted = disk.read().or_else(|_| disk.write(0).map(|()| 0))?;
        let mut counting = Counting { disk, note: Counter::open(&note)?, noted };
        counting.step().map(|()| counting)
    }

    fn step(&mut self) -> anyhow::Result<()> {
        let next = self.disk.read_at_least(self.noted)?.saturating_add(1);
        if self.disk.write(next).is_ok() {
            self.noted = next;
        }
        Ok(self.note.write(self.noted)?)
    }
}

/// A number after a file's whole blocks. It is big-endian, so a partial write cannot lower it.
struct Counter {
    file: File,
    offset: u64,
}

impl Counter {
    fn open(path: &Path) -> io::Result<Counter> {
        let file = File::options().read(true).write(true).open(path)?;
        Ok(Counter { offset: file.metadata()?.len() / BLOCK_BYTES * BLOCK_BYTES, file })
    }

    fn read(&self) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.file.read_exact_at(&mut bytes, self.offset)?;
        Ok(u64::from_be_bytes(bytes))
    }

    fn read_at_least(&self, noted: u64) -> anyhow::Result<u64> {
        let count = self.read().context("the data file has lost its counter")?;
        ensure!(count >= noted, "the data file's counter went back from {noted} to {count}");
        Ok(count)
    }

    fn write(&self, count: u64) -> io::Result<()> {
        self.file.write_all_at(&count.to_be_bytes(), self.offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_goes_back_is_in_doubt_whether_or_not_the_counting_goes_on() {
        let dir = tempfile::tempdir().unwrap();
        let node = || NodeDir { dir: dir.path().into(), trust: Trust::Intact, uptime: None };
        let file = dir.path().join("block");
        let is_trusted = || {
            let mut node = node();
            examine(&mut node, &file);
            node.trust == Trust::Intact
        };
        fs::write(&file, [7; BLOCK_BYTES as usize]).unwrap();
        assert!(!is_trusted());
        drop(keep(&node(), &file));
        let old = fs::read(&file).unwrap();
        assert!(is_trusted() && old.starts_with(&[7; BLOCK_BYTES as usize]));

        let task = keep(&node(), &file);
        let new = fs::read(&file).unwrap();
        fs::write(&file, old).unwrap();
        assert!(!is_trusted());
        task(&Lifetime::default());
        fs::write(&file, new).unwrap();
        assert!(!is_trusted());
    }

    /// A known issue: see journal/bugs/L13.md. Ceph acknowledges a write without waiting for a count.
    #[test]
    #[should_panic = "the last write is lost"]
    fn a_file_that_loses_the_writes_since_the_last_count_is_in_doubt() {
        let dir = tempfile::tempdir().unwrap();
        let mut node = NodeDir { dir: dir.path().into(), trust: Trust::Intact, uptime: None };
        let file = dir.path().join("block");
        fs::write(&file, [7; BLOCK_BYTES as usize]).unwrap();
        drop(keep(&node, &file));
        let old = fs::read(&file).unwrap();
        File::options().write(true).open(&file).unwrap().write_all_at(b"new", 0).unwrap();
        fs::write(&file, old).unwrap();
        examine(&mut node, &file);
        assert_ne!(node.trust, Trust::Intact, "the last write is lost");
    }
}
