//! Finds damage in a stopped monitor's or OSD's database.
//!
//! Both keep their newest writes in RocksDB's write-ahead log. By default RocksDB takes a bad
//! checksum there for the log's end, and silently drops all that follows. The daemon then claims to
//! have been up for writes that it no longer has, and the intact replicas are rolled back to match.
//! So each database is first opened in a mode that refuses instead.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use nix::libc::{SIGABRT, SIGBUS, SIGSEGV};
use tracing::warn;

use super::cli::CephCli;
use crate::daemon::kill_with_parent;
use crate::disk::{NodeDir, Trust};

/// An OSD's own file system counts a write only once it is whole, so its log has no torn end.
const OSD_OPTIONS: &str = "wal_recovery_mode=kAbsoluteConsistency";
/// A crash can tear the last record of a monitor's log.
const MONITOR_OPTIONS: &str = "wal_recovery_mode=kTolerateCorruptedTailRecords";

pub(super) fn examine_osd(cli: &CephCli, node_dir: &mut NodeDir) -> anyhow::Result<()> {
    let data = node_dir.data();
    let setting = format!("--bluestore-rocksdb-options-annex={OSD_OPTIONS}");
    let mut fsck = cli.tool("ceph-bluestore-tool", &setting);
    examine(node_dir, fsck.args(["fsck", "--path"]).arg(&data))?;
    // The daemon reads this file, and the tool does not.
    if node_dir.trust != Trust::Empty && !says(&data.join("type"), "bluestore") {
        node_dir.trust = Trust::Unreadable;
    }
    Ok(())
}

/// `monitor` is the monitor's command line.
pub(super) fn examine_monitor(
    cli: &CephCli,
    mut monitor: Command,
    node_dir: &mut NodeDir,
) -> anyhow::Result<()> {
    monitor.arg(format!("--mon-rocksdb-options={MONITOR_OPTIONS}"));
    examine(node_dir, monitor.arg("--extract-monmap").arg(cli.dir.join("last-map")))?;
    // This reads every table, and so checks their checksums.
    let mut read_all = cli.program("ceph-kvstore-tool");
    read_all.arg("rocksdb").arg(node_dir.data().join("store.db"));
    examine(node_dir, read_all.args(["store-crc", "/dev/null"]))
}

/// Marks the disk as unreadable if `check` refuses it. Fails if the check could not tell.
fn examine(node_dir: &mut NodeDir, check: &mut Command) -> anyhow::Result<()> {
    if matches!(node_dir.trust, Trust::Empty | Trust::Unreadable) {
        return Ok(());
    }
    let output = kill_with_parent(check).output().context("cannot run Ceph")?;
    let (data, complaint) = (node_dir.data(), String::from_utf8_lossy(&output.stderr));
    if output.status.success() {
        return Ok(());
    }
    let has_judged =
        output.status.signal().is_none_or(|it| [SIGABRT, SIGBUS, SIGSEGV].contains(&it));
    // Another process holds the disk's lock, or the database has no room to open.
    let is_hindered = ["Resource temporarily unavailable", "No space left on device"];
    let is_hindered = is_hindered.iter().any(|it| complaint.contains(it));
    let complaint = complaint.lines().take(5).collect::<Vec<_>>().join("; ");
    ensure!(has_judged && !is_hindered, "cannot check {}: {complaint}", data.display());
    warn!("{} is damaged, so it counts as lost: {complaint}", data.display());
    node_dir.trust = Trust::Unreadable;
    Ok(())
}

fn says(file: &Path, word: &str) -> bool {
    fs::read_to_string(file).is_ok_and(|text| text.trim_end() == word)
}
