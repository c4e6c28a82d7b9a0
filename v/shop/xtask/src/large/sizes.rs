//! Records the memory and the storage that a cluster uses during a run.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use epochwright_local::{Manifest, Role};
use serde_json::json;

use super::samples::{self, MEMORY_BYTES, STORE_BYTES};

pub(super) const MEMORY: [&str; 3] = ["all workers", "largest worker", "all gateways"];
pub(super) const STORAGE: [&str; 3] =
    ["objects in the store", "disk of one store replica", "disk of one log replica"];

const PERIOD: Duration = Duration::from_secs(2);
const PAGE_BYTES: f64 = 4096.0;
const BLOCK_BYTES: u64 = 512;

pub(super) fn file(results: &Path, name: &str) -> PathBuf {
    results.join(format!("{name}.jsonl"))
}

/// Writes a file for each size until `stop` is disconnected, and returns the highest of each.
pub(super) fn record(
    manifest: &Manifest,
    began: Instant,
    results: &Path,
    stop: &Receiver<()>,
) -> anyhow::Result<Vec<(&'static str, f64)>> {
    let mut highest = Vec::from_iter(MEMORY.into_iter().chain(STORAGE).map(|name| (name, 0.0)));
    let files = highest.iter().map(|(name, _)| File::create(file(results, name)));
    let mut files = files.collect::<Result<Vec<_>, _>>()?;
    while stop.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
        let at_s = began.elapsed().as_secs();
        for ((bytes, file), (_, most)) in
            now(manifest).into_iter().zip(&mut files).zip(&mut highest)
        {
            writeln!(file, "{}", json!({ "at_s": at_s, "bytes": bytes }))?;
            *most = bytes.max(*most);
        }
    }
    Ok(highest)
}

/// In the order of [`MEMORY`] and [`STORAGE`].
fn now(manifest: &Manifest) -> [f64; 6] {
    let workers = Vec::from_iter(manifest.with_role(Role::Worker).filter_map(samples::read));
    let gauge = |name| workers.iter().filter_map(move |figures| figures.get(name).copied());
    let fullest = |role| {
        let folders = manifest.with_role(role).filter_map(|node| node.data_dir.as_deref());
        folders.map(disk_bytes).max().unwrap_or(0) as f64
    };
    [
        gauge(MEMORY_BYTES).sum(),
        gauge(MEMORY_BYTES).fold(0.0, f64::max),
        manifest.with_role(Role::Gateway).filter_map(|node| resident_bytes(node.pid)).sum(),
        gauge(STORE_BYTES).fold(0.0, f64::max),
        fullest(Role::Store),
        fullest(Role::Log),
    ]
}

fn resident_bytes(pid: u32) -> Option<f64> {
    let pages = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    Some(pages.split(' ').nth(1)?.parse::<f64>().ok()? * PAGE_BYTES)
}

/// Holes in sparse files do not count.
fn disk_bytes(path: &Path) -> u64 {
    let own = fs::symlink_metadata(path).map_or(0, |found| found.blocks() * BLOCK_BYTES);
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    own + entries.map(|entry| disk_bytes(&entry.path())).sum::<u64>()
}
