//! A cluster's folder: its lock, its log files and what it remembers between runs.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::readiness::wait_until;

const SHAPE_FILE: &str = "shape.json";

/// How long an `up` that was just killed may take to let go of the lock.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

/// A folder that this process alone runs a cluster in.
pub(crate) struct Folder {
    path: PathBuf,
    _lock: File,
}

/// What the first run fixes for the life of the data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub partitions: u32,
    pub replicated: Option<QuorumPorts>,
}

/// Kafka's controllers and Ceph's monitors keep each other's addresses in their own data.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct QuorumPorts {
    pub kafka: [u16; 3],
    pub monitors: [u16; 3],
}

impl Folder {
    pub(crate) fn lock(path: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(logs(path))
            .with_context(|| format!("cannot create the folder {}", path.display()))?;
        let path = path.canonicalize()?;
        ensure!(path.to_str().is_some(), "choose a --dir whose path is valid UTF-8");
        let lock = File::create(path.join("up.lock"))?;
        let held = || matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
        if !wait_until(LOCK_PATIENCE, || !held()) {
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

    /// The shape of the data that is already here, if the options given do not contradict it.
    pub(crate) fn recall(
        &self,
        partitions: Option<u32>,
        replicated: bool,
    ) -> anyhow::Result<Option<Shape>> {
        let Some(shape) = read_json::<Shape>(&self.path.join(SHAPE_FILE))? else { return Ok(None) };
        let dir = self.path.display();
        ensure!(
            partitions.is_none_or(|asked| asked == shape.partitions),
            "the data in {dir} has {} partitions, and that cannot change; \
             leave out --partitions, or choose another --dir",
            shape.partitions
        );
        ensure!(
            !replicated || shape.replicated.is_some(),
            "the data in {dir} is in the embedded log and store; \
             leave out --replicated, or choose another --dir"
        );
        Ok(Some(shape))
    }

    pub(crate) fn remember(&self, shape: &Shape) -> anyhow::Result<()> {
        write_json(&self.path.join(SHAPE_FILE), shape)
    }
}

/// The folder with one file of output for each node of the cluster in `dir`.
pub(crate) fn logs(dir: &Path) -> PathBuf {
    dir.join("logs")
}

/// The last lines of a log file, under its name and indented, for an error message.
pub(crate) fn tail(file: &Path) -> String {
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

pub(crate) fn read_json<T: DeserializeOwned>(file: &Path) -> anyhow::Result<Option<T>> {
    let bytes = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", file.display()))?,
    };
    serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", file.display()))
}

/// Replaces `file` durably, and so that a reader sees all of the old or all of the new.
pub(crate) fn write_json(file: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let write = || -> io::Result<()> {
        let draft = file.with_extension("draft");
        let mut out = File::create(&draft)?;
        out.write_all(&serde_json::to_vec_pretty(value)?)?;
        out.sync_all()?;
        fs::rename(draft, file)?;
        file.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}
