//! A cluster's folder: its lock, its log files and the settings that persist between runs.

use std::fs::{File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::processes::writers;
use crate::readiness::wait_until;
use crate::tuning::TUNING;

pub(crate) const LAYOUT_FILE: &str = "shape.json";
const LOCK_FILE: &str = "up.lock";

/// A cluster's folder, locked by this process.
pub(crate) struct Folder {
    path: PathBuf,
    _lock: File,
}

/// The settings that the first run fixes for the life of the data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DataLayout {
    pub partitions: u32,
    pub replicated: Option<QuorumPorts>,
}

/// These ports cannot change, because the log's replicas and Ceph's monitors store each other's
/// addresses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct QuorumPorts {
    #[serde(flatten)]
    pub log: LogPorts,
    pub monitors: [u16; 3],
}

/// The first port of each replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LogPorts {
    Embedded([u16; 3]),
    /// That of an earlier release, until the folder has [left it](crate::leave_kafka).
    #[serde(alias = "leaving_kafka")]
    Kafka([u16; 3]),
}

impl Folder {
    pub(crate) fn lock(path: &Path) -> anyhow::Result<Self> {
        epochwright_disk::create_folder(&logs(path))
            .with_context(|| format!("cannot create the folder {}", path.display()))?;
        let path = path.canonicalize()?;
        ensure!(path.to_str().is_some(), "choose a --dir whose path is valid UTF-8");
        let lock = File::create(path.join(LOCK_FILE))?;
        let held = || matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
        if !wait_until(TUNING.startup.lock_timeout, || !held()) {
            bail!(
                "a cluster is already running in {}; stop it, or choose another --dir",
                path.display()
            );
        }
        Ok(Self { path, _lock: lock })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// The layout of the existing data, if any. Fails if the given options contradict it.
    pub(crate) fn read_layout(
        &self,
        partitions: Option<u32>,
        replicated: bool,
    ) -> anyhow::Result<Option<DataLayout>> {
        let Some(layout) = read_json::<DataLayout>(&self.path.join(LAYOUT_FILE))? else {
            return Ok(None);
        };
        let dir = self.path.display();
        ensure!(
            partitions.is_none_or(|asked| asked == layout.partitions),
            "the data in {dir} has {} partitions, and that cannot change; \
             leave out --partitions, or choose another --dir",
            layout.partitions
        );
        ensure!(
            !replicated || layout.replicated.is_some(),
            "the data in {dir} is in the embedded log and store; \
             leave out --replicated, or choose another --dir"
        );
        Ok(Some(layout))
    }

    pub(crate) fn write_layout(&self, layout: &DataLayout) -> anyhow::Result<()> {
        write_json(&self.path.join(LAYOUT_FILE), layout)
    }

    /// Records that a replicated cluster's log has changed.
    pub(crate) fn set_log(&self, log: LogPorts) -> anyhow::Result<()> {
        let mut layout = self.read_layout(None, true)?.context("the folder has no cluster")?;
        layout.replicated.iter_mut().for_each(|ports| ports.log = log);
        self.write_layout(&layout)
    }
}

/// Whether `up` runs in `dir`, or a node that has outlived it.
pub(crate) fn is_in_use(dir: &Path) -> bool {
    let is_locked = File::open(dir.join(LOCK_FILE))
        .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)));
    is_locked || dir.canonicalize().is_ok_and(|dir| !writers(&logs(&dir)).is_empty())
}

/// The folder that holds one log file for each node of the cluster in `dir`.
pub fn logs(dir: &Path) -> PathBuf {
    dir.join("logs")
}

/// The store of the cluster in `dir`, unless it is replicated.
pub(crate) fn store(dir: &Path) -> PathBuf {
    dir.join("store")
}

/// The last lines of a log file, under its name and indented, for an error message.
pub fn tail(file: &Path) -> String {
    const LINES: usize = 15;
    const BYTES: u64 = 8 << 10;
    let mut bytes = Vec::new();
    let read = File::open(file).and_then(|mut log| {
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(BYTES)))?;
        log.read_to_end(&mut bytes)
    });
    if let Err(error) = read {
        return format!("{} cannot be read: {error}", file.display());
    }
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    let last = &lines[lines.len().saturating_sub(LINES)..];
    format!("{} ends with:\n    {}", file.display(), last.join("\n    "))
}

/// The value in `file`, or `None` if there is no such file.
pub fn read_json<T: DeserializeOwned>(file: &Path) -> anyhow::Result<Option<T>> {
    let bytes = match epochwright_disk::read_unmarked(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", file.display()))?,
    };
    serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", file.display()))
}

/// Replaces `file` atomically and durably.
pub fn write_json(file: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    epochwright_disk::replace(file, &serde_json::to_vec_pretty(value)?, epochwright_disk::PUBLIC)
        .with_context(|| format!("cannot write {}", file.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_layout_is_read_and_keeps_all_but_its_log() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, file) = (Folder::lock(dir.path()).unwrap(), dir.path().join(LAYOUT_FILE));
        let layout = |log| {
            format!(r#"{{"partitions":8,"replicated":{{"{log}":[1,2,3],"monitors":[4,5,6]}}}}"#)
        };
        for log in ["kafka", "leaving_kafka"] {
            std::fs::write(&file, layout(log)).unwrap();
            let ports = folder.read_layout(None, true).unwrap().unwrap().replicated.unwrap();
            assert_eq!(ports.log, LogPorts::Kafka([1, 2, 3]));
        }
        folder.set_log(LogPorts::Embedded([1, 2, 3])).unwrap();
        let written: String = std::fs::read_to_string(&file).unwrap().split_whitespace().collect();
        assert_eq!(written, layout("embedded"));
    }
}
