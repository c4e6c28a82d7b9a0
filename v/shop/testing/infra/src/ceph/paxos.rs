//! Reads a stopped monitor's Paxos progress from its store.

use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::cli::{CephCli, output};

/// Of two monitors, the one with the greater progress holds every committed value that the other
/// holds.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Progress {
    committed: u64,
    /// The proposal under which the monitor accepted one more value, which its leader may have
    /// committed.
    accepted: Option<u64>,
}

impl Progress {
    pub(super) fn read(cli: &CephCli, data: &Path) -> anyhow::Result<Progress> {
        if !data.try_exists()? {
            return Ok(Progress::default());
        }
        let ask = |words: &[&str]| {
            let mut tool = cli.program("ceph-kvstore-tool");
            output(tool.arg("rocksdb").arg(data.join("store.db")).args(words))
        };
        let keys = ask(&["list", "paxos"])?;
        let keys: Vec<_> = keys.lines().filter_map(|line| line.strip_prefix("paxos\t")).collect();
        let number = |key: &str| {
            if !keys.contains(&key) {
                return Ok(0);
            }
            let dump = ask(&["get", "paxos", key])?;
            from_hex_dump(&dump).with_context(|| format!("no number in {dump}"))
        };

        let mut versions: Vec<u64> = keys.iter().filter_map(|key| key.parse().ok()).collect();
        versions.sort_unstable();
        if versions.windows(2).any(|pair| pair[1] != pair[0] + 1) {
            // An old copy was written over newer files, so this is the disk that lost data.
            return Ok(Progress::default());
        }
        let committed = number("last_committed")?;
        let is_pending = number("pending_v")? == committed + 1;
        Ok(Progress { committed, accepted: is_pending.then(|| number("pending_pn")).transpose()? })
    }
}

fn from_hex_dump(dump: &str) -> Option<u64> {
    let line = dump.lines().find_map(|line| line.strip_prefix("00000000 "))?;
    let bytes = line.split_whitespace().take(8).map(|byte| u8::from_str_radix(byte, 16).ok());
    Some(u64::from_le_bytes(bytes.collect::<Option<Vec<_>>>()?.try_into().ok()?))
}
