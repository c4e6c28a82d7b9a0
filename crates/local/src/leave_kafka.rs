//! The folder of an earlier release's `up --replicated`, whose log is on three Kafka brokers.
//!
//! `up` refuses such a folder, and the [launcher](crate::launcher)'s [`SUBCOMMAND`] moves its log to three replicas.
//! That may be killed at any point:
//!
//! 1. The log is copied into new folders, and compared. The brokers' folders stay as they are, so the earlier
//!    release can still run. A repeat starts afresh.
//! 2. The layout says that the log is embedded, on the brokers' first ports.
//! 3. The new folders take the brokers' places, and those are set aside. A repeat or `up` finishes this.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use tracing::info;

use crate::folder::{self, DataLayout, Folder, LAYOUT_FILE, LogPorts};
use crate::launcher::{Build, Launcher};
use crate::processes;
use crate::up::UpArgs;

pub const SUBCOMMAND: &str = "leave-kafka";

pub struct Folders {
    pub cluster: PathBuf,
    /// It is empty, and is removed afterwards.
    pub scratch: PathBuf,
    pub brokers: [PathBuf; 3],
    /// Where the brokers listen for clients.
    pub ports: [u16; 3],
    /// Where the new replicas keep the log. These do not exist yet.
    pub replicas: [PathBuf; 3],
}

/// Moves the log of the cluster in `dir`, with a function that does step 1.
pub fn run(dir: &Path, copy: impl FnOnce(&Folders) -> anyhow::Result<()>) -> anyhow::Result<()> {
    ensure!(dir.join(LAYOUT_FILE).exists(), "there is no cluster in {}", dir.display());
    let folder = Folder::lock(dir)?;
    let dir = folder.path();
    if let Some(LogPorts::Kafka(ports)) = log(folder.read_layout(None, false)?.as_ref()) {
        // An `up` that was killed leaves its nodes running.
        processes::kill_all(&folder::logs(dir))?;
        let (scratch, replicas) = (dir.join("leaving-kafka"), named(dir, "new-log"));
        replicas.iter().chain([&scratch]).try_for_each(|it| remove(it))?;
        fs::create_dir(&scratch)?;
        let folders =
            Folders { cluster: dir.into(), scratch, brokers: named(dir, "log"), ports, replicas };
        let copied = copy(&folders);
        remove(&folders.scratch)?;
        copied.context("cannot move the log; the brokers' folders are unchanged")?;
        folder.set_log(LogPorts::Embedded(ports))?;
    }
    adopt_replicas(dir, folder.read_layout(None, false)?.as_ref())?;
    info!("this cluster's log is not on Kafka any more; start it with `up`");
    Ok(())
}

/// Fails if the folder's log is on Kafka, and says how to move it.
pub(crate) fn refuse(args: &UpArgs, build: Build, folder: &Folder) -> anyhow::Result<()> {
    if !matches!(log(folder.read_layout(None, false)?.as_ref()), Some(LogPorts::Kafka(_))) {
        return Ok(());
    }
    let launcher = Launcher::find(args.launcher.as_deref(), build);
    let launcher = launcher.map_or("epochwright-infra".into(), |it| it.0.words().join(" "));
    bail!(
        "this cluster's log is on Kafka, which can no longer be one; move it with \
         `{launcher} {SUBCOMMAND} --dir {}`, as docs/operations/moving-the-log.md describes",
        args.dir.display()
    )
}

/// Step 3. It does nothing unless new folders are waiting, and the layout says that they are complete.
pub(crate) fn adopt_replicas(dir: &Path, layout: Option<&DataLayout>) -> anyhow::Result<()> {
    if !matches!(log(layout), Some(LogPorts::Embedded(_))) {
        return Ok(());
    }
    let [new, places, aside] = ["new-log", "log", "kafka"].map(|kind| named(dir, kind));
    for ((new, place), aside) in new.iter().zip(&places).zip(&aside) {
        if new.try_exists()? {
            let adopt = || -> io::Result<()> {
                if place.try_exists()? {
                    fs::rename(place, aside)?;
                }
                fs::rename(new, place)?;
                File::open(dir)?.sync_all()
            };
            adopt().with_context(|| format!("cannot replace {}", place.display()))?;
            info!("delete {} once the cluster works, since no purge reaches it", aside.display());
        }
    }
    Ok(())
}

fn log(layout: Option<&DataLayout>) -> Option<LogPorts> {
    Some(layout?.replicated?.log)
}

fn named(dir: &Path, kind: &str) -> [PathBuf; 3] {
    [0, 1, 2].map(|index| dir.join(format!("{kind}-{index}")))
}

fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

#[test]
fn an_unfinished_copy_never_replaces_a_brokers_folder() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new, aside] =
        ["log-0/data", "new-log-0/journal", "kafka-0/data"].map(|path| dir.path().join(path));
    [&old, &new].into_iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
    let adopt = |log| {
        let replicated = Some(folder::QuorumPorts { log, monitors: [4, 5, 6] });
        adopt_replicas(dir.path(), Some(&DataLayout { partitions: 8, replicated })).unwrap();
        (old.exists(), new.exists(), aside.exists())
    };
    assert_eq!(adopt(LogPorts::Kafka([1, 2, 3])), (true, true, false));
    assert_eq!(adopt(LogPorts::Embedded([1, 2, 3])), (false, false, true));
}
