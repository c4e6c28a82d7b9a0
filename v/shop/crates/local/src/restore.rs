//! A cluster's folder between `restore --dir` and its first `up`.
//!
//! `restore` starts no process. It fills the folder's store, and leaves a marker. The first `up` then
//! chooses the ports and the kind of log, as it does for any new cluster. It starts the log and the store
//! alone, has the restore finished there, and removes the marker. Only then does it start a coordinator,
//! which would otherwise found an empty cluster. Each of those steps can be repeated after a crash.

use std::path::{Path, PathBuf};
use std::{fs, io, mem};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::folder::{self, Folder, LAYOUT_FILE, read_json, write_json};
use crate::interrupt::Interrupt;
use crate::manifest::{Process, Role};
use crate::supervisor::Supervisor;
use crate::topology::Topology;
use crate::tuning::TUNING;
use crate::up::{await_ready, await_work};

const MARKER_FILE: &str = "restore.json";

/// Gives the log and the store on a worker's command line what `restore` has left in a folder.
pub type FinishRestore = fn(worker: &Process, filled: &Path) -> anyhow::Result<()>;

#[derive(Serialize, Deserialize)]
struct Marker {
    partitions: u32,
    is_filled: bool,
}

/// A folder without a cluster, locked for a restore.
pub struct RestoreTarget {
    folder: Folder,
    partitions: u32,
}

impl RestoreTarget {
    /// Discards what an unfinished restore has left. Fails, and changes nothing, if `dir` has a cluster.
    pub fn prepare(dir: &Path, partitions: u32) -> anyhow::Result<Self> {
        ensure_no_cluster(dir)?;
        let target = Self { folder: Folder::lock(dir)?, partitions };
        ensure_no_cluster(dir)?;
        target.mark(false)?;
        remove_store(target.folder.path())?;
        Ok(target)
    }

    /// The folder that the restore must fill.
    pub fn store(&self) -> PathBuf {
        folder::store(self.folder.path())
    }

    /// Lets `up` start from the store.
    pub fn mark_filled(self) -> anyhow::Result<()> {
        self.mark(true)
    }

    fn mark(&self, is_filled: bool) -> anyhow::Result<()> {
        let marker = Marker { partitions: self.partitions, is_filled };
        write_json(&self.folder.path().join(MARKER_FILE), &marker)
    }
}

fn ensure_no_cluster(dir: &Path) -> anyhow::Result<()> {
    let has_data = match read_json::<Marker>(&dir.join(MARKER_FILE))? {
        Some(marker) => marker.is_filled,
        None => folder::store(dir).exists(),
    };
    ensure!(
        !has_data && !dir.join(LAYOUT_FILE).exists(),
        "{} already holds a cluster, and a restore never overwrites one; choose another --dir",
        dir.display()
    );
    Ok(())
}

fn remove_store(dir: &Path) -> anyhow::Result<()> {
    let store = folder::store(dir);
    match fs::remove_dir_all(&store) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", store.display())),
    }
}

/// The number of partitions of a restore that waits in `dir`. Fails if `asked` contradicts it.
pub(crate) fn waiting_partitions(dir: &Path, asked: Option<u32>) -> anyhow::Result<Option<u32>> {
    let Some(Marker { partitions, is_filled }) = read_json(&dir.join(MARKER_FILE))? else {
        return Ok(None);
    };
    ensure!(is_filled, "a restore into {} did not finish; run `restore` again", dir.display());
    ensure!(
        asked.is_none_or(|asked| asked == partitions),
        "the backup has {partitions} partitions, and that cannot change; leave out --partitions"
    );
    Ok(Some(partitions))
}

/// Starts the topology's log and store, and finishes the restore. Returns false if interrupted first.
pub(crate) fn finish(
    dir: &Path,
    topology: &mut Topology<'_>,
    supervisor: &mut Supervisor,
    interrupt: &Interrupt,
    finish_restore: FinishRestore,
) -> anyhow::Result<bool> {
    let is_storage = |it: &mut Process| matches!(it.role, Role::Log | Role::Store | Role::Support);
    topology.processes.extract_if(.., is_storage).try_for_each(|it| supervisor.start(it))?;
    let replicas = mem::take(&mut topology.replica_checks);
    if !await_ready(supervisor, replicas, TUNING.startup.replica_timeout, interrupt)? {
        return Ok(false);
    }

    let worker = topology.processes.iter().find(|it| it.role == Role::Worker);
    let (worker, filled) = (worker.context("it has no workers")?.clone(), folder::store(dir));
    let (subject, work) =
        ("the restored state to be stored", move || finish_restore(&worker, &filled));
    let Some(finished) = await_work(supervisor, subject, work, interrupt)? else {
        return Ok(false);
    };
    finished.context("cannot finish the restore")?;

    if topology.layout.replicated.is_some() {
        remove_store(dir)?;
    }
    epochwright_disk::remove(&dir.join(MARKER_FILE))?;
    Ok(true)
}
