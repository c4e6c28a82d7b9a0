//! Finds damage in a stopped monitor's or OSD's database.
//!
//! Both keep their newest writes in RocksDB's write-ahead log. By default RocksDB takes a bad
//! checksum there for the log's end, and silently drops all that follows. The daemon then claims to
//! have been up for writes that it no longer has, and the intact replicas are rolled back to match.
//! So each database is first opened in a mode that refuses instead.
//!
//! A disk that opens only in the usual mode counts as an old copy, and not as empty. A full file system
//! can leave unacknowledged, broken writes on every disk at once.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::libc::{SIGABRT, SIGBUS, SIGSEGV};
use tracing::warn;

use super::cli::CephCli;
use super::monitor_files;
use crate::daemon::{Lifetime, kill_with_parent};
use crate::disk::{NodeDir, Trust};

/// An OSD's own file system counts a write only once it is whole, so its log has no torn end.
const OSD_OPTIONS: &str = "wal_recovery_mode=kAbsoluteConsistency";
/// A crash can tear the last record of a monitor's log.
const MONITOR_OPTIONS: &str = "wal_recovery_mode=kTolerateCorruptedTailRecords";

const USUAL_OPTIONS: &str = "wal_recovery_mode=kPointInTimeRecovery";

/// A monitor that only writes its map exits without closing its database, so RocksDB's threads can crash it.
const NO_BACKGROUND_WORK: &str =
    "disable_auto_compactions=true,stats_dump_period_sec=0,stats_persist_period_sec=0";
/// It says this once it has read the database. How it then ends says nothing about the disk.
const MAP_IS_WRITTEN: &str = "wrote monmap";

/// Complaints that say nothing about what a disk holds: another process has its lock, or a write failed.
const HINDRANCES: [&str; 6] = [
    BUSY,
    "No space left on device",
    "While appending",
    "While fdatasync",
    "While fsync",
    "While renaming",
];

/// A file with one byte for each of an OSD's last starts that ended within `STEADY_AFTER`.
const SHORT_RUNS: &str = "short-runs";
const STEADY_AFTER: Duration = Duration::from_secs(20);
/// After this many, the check also reads every object, which takes long.
const MAX_SHORT_RUNS: usize = 2;

/// Counts the start of the OSD in `dir` as a short run, and returns the task that takes that back.
pub(super) fn count_run(dir: &Path) -> impl FnOnce(&Lifetime) + use<> {
    let file = dir.join(SHORT_RUNS);
    // A full disk must not keep the OSD from starting.
    let _ = fs::write(&file, ".".repeat(short_runs(dir) + 1));
    move |lifetime: &Lifetime| {
        let began = Instant::now();
        while lifetime.lasts() && began.elapsed() < STEADY_AFTER {
            sleep(Duration::from_millis(100));
        }
        if lifetime.lasts() {
            let _ = fs::remove_file(file);
        }
    }
}

fn short_runs(dir: &Path) -> usize {
    fs::read(dir.join(SHORT_RUNS)).map_or(0, |marks| marks.len())
}

pub(super) fn examine_osd(cli: &CephCli, node_dir: &mut NodeDir) -> anyhow::Result<()> {
    let data = node_dir.data();
    let depth = if short_runs(&node_dir.dir) < MAX_SHORT_RUNS { "0" } else { "1" };
    let opens = |node_dir: &NodeDir, options: &str| {
        let setting = format!("--bluestore-rocksdb-options-annex={options}");
        let mut fsck = cli.tool("ceph-bluestore-tool", &setting);
        // The daemon reads the file `type`, and the tool does not.
        Ok(passes(node_dir, fsck.args(["fsck", "--deep", depth, "--path"]).arg(&data))?
            && says(&data.join("type"), "bluestore"))
    };
    examine(node_dir, OSD_OPTIONS, opens)
}

/// `monitor` gives the monitor's command line.
pub(super) fn examine_monitor(
    cli: &CephCli,
    monitor: impl Fn() -> Command,
    node_dir: &mut NodeDir,
) -> anyhow::Result<()> {
    let (database, copy) = (node_dir.data().join("store.db"), node_dir.draft());
    let compacts = |node_dir: &NodeDir| {
        let mut compact = cli.program("ceph-kvstore-tool");
        compact.args(["--debug-rocksdb=3", "--log-to-stderr=true", "rocksdb"]).arg(&copy);
        passes(node_dir, compact.arg("compact"))
    };
    let opens = |node_dir: &NodeDir, options: &str| {
        monitor_files::undo_failed_opening(&database)?;
        let mut open = monitor();
        open.arg(format!("--mon-rocksdb-options={options},{NO_BACKGROUND_WORK}"));
        if !passes(node_dir, open.arg("--extract-monmap").arg(cli.dir.join("last-map")))? {
            return Ok(false);
        }
        // A compaction checks the checksums of the tables. It reports a bad one only in its log. A write
        // error can make it ruin the database, so it gets a copy.
        monitor_files::copy(&database, &copy).context("cannot check the disk")?;
        let is_sound = compacts(node_dir);
        fs::remove_dir_all(&copy)?;
        is_sound
    };
    examine(node_dir, MONITOR_OPTIONS, opens)?;
    // It is tried on a copy, so that a disk with other damage stays as it is.
    if node_dir.trust == Trust::Unreadable && monitor_files::copy(&database, &copy).is_ok() {
        let helps = monitor_files::undo_last_change(&copy)? && compacts(node_dir)?;
        fs::remove_dir_all(&copy)?;
        if helps && monitor_files::undo_last_change(&database)? && opens(node_dir, USUAL_OPTIONS)? {
            warn!("a write error left {} without a table; undoing that", database.display());
            node_dir.trust = Trust::Copied;
        }
    }
    Ok(())
}

fn examine(
    node_dir: &mut NodeDir,
    strict_options: &str,
    opens: impl Fn(&NodeDir, &str) -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    if node_dir.trust == Trust::Empty || opens(node_dir, strict_options)? {
        return Ok(());
    }
    // This comes first, because opening a database can drop the damage from it.
    node_dir.distrust()?;
    if !opens(node_dir, USUAL_OPTIONS)? {
        node_dir.trust = Trust::Unreadable;
    }
    Ok(())
}

/// A daemon that was killed keeps its disk locked until the kernel has ended its asynchronous requests.
const BUSY: &str = "Resource temporarily unavailable";
const LOCK_TIMEOUT: Duration = Duration::from_secs(15);

/// Whether `check` finds no damage. Fails if it could not tell.
fn passes(node_dir: &NodeDir, check: &mut Command) -> anyhow::Result<bool> {
    check.stdin(node_dir.stdin()?);
    let (check, deadline) = (kill_with_parent(check), Instant::now() + LOCK_TIMEOUT);
    let output = loop {
        let output = check.output().context("cannot run Ceph")?;
        if !String::from_utf8_lossy(&output.stderr).contains(BUSY) || Instant::now() > deadline {
            break output;
        }
        sleep(Duration::from_millis(200));
    };
    let complaint = String::from_utf8_lossy(&output.stderr);
    let has_finished = output.status.success() || complaint.contains(MAP_IS_WRITTEN);
    if has_finished && !complaint.contains("Corruption: ") {
        return Ok(true);
    }
    let has_judged =
        output.status.signal().is_none_or(|it| [SIGABRT, SIGBUS, SIGSEGV].contains(&it));
    let is_hindered = HINDRANCES.iter().any(|it| complaint.contains(it));
    let complaint = complaint.lines().take(5).collect::<Vec<_>>().join("; ");
    ensure!(has_judged && !is_hindered, "cannot check the disk: {complaint}");
    warn!("the disk is damaged, so it needs the other two: {complaint}");
    Ok(false)
}

fn says(file: &Path, word: &str) -> bool {
    fs::read_to_string(file).is_ok_and(|text| text.trim_end() == word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_waits_for_a_disk_that_is_still_locked() {
        let dir = tempfile::tempdir().unwrap();
        let node_dir = NodeDir::inspect(dir.path()).unwrap();
        let script = format!("[ -e tried ] || {{ touch tried; echo '{BUSY}' >&2; exit 1; }}");
        let mut check = Command::new("sh");
        assert!(passes(&node_dir, check.args(["-c", &script]).current_dir(&dir)).unwrap());
    }

    #[test]
    fn neither_a_crash_after_the_check_nor_a_write_error_counts_as_damage() {
        let dir = tempfile::tempdir().unwrap();
        let node_dir = NodeDir::inspect(dir.path()).unwrap();
        let after = |complaint: &str| {
            let script = format!("ulimit -c 0; echo '{complaint}' >&2; kill -SEGV $$");
            passes(&node_dir, Command::new("sh").args(["-c", &script])).ok()
        };
        assert_eq!(after("wrote monmap to last-map"), Some(true));
        assert_eq!(after("IO error: While fsync: a directory"), None);
        assert_eq!(after("Caught signal"), Some(false));
    }
}
