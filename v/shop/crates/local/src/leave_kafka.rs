//! Moves the folder of an earlier release's `up --replicated` from the bundled Kafka to the embedded log.
//!
//! Each step is recorded in the layout before the next begins, so `up` may be killed at any point:
//!
//! 1. [`LogPorts::Kafka`]: the cluster runs until it has a last checkpoint. A crash under another version
//!    is thus recovered while that version can still read its log.
//! 2. [`LogPorts::LeavingKafka`]: only the brokers run, and three new replicas in folders of their own.
//!    Once all three brokers have every record, the log is copied and compared. A repeat starts afresh.
//! 3. [`LogPorts::Embedded`]: the new folders take the place of Kafka's, and the replicas take its ports.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use epochwright_log::{Meanings, Move};
use tracing::info;

use crate::folder::{self, DataLayout, Folder, LogPorts};
use crate::interrupt::Interrupt;
use crate::supervisor::Supervisor;
use crate::topology::{BothLogs, new_replica};
use crate::up::{await_ready, await_work};

/// Step 2. Returns false if interrupted first.
pub(crate) fn copy(
    folder: &Folder,
    interrupt: &Interrupt,
    plan: impl FnOnce() -> anyhow::Result<BothLogs>,
) -> anyhow::Result<bool> {
    let mut supervisor = Supervisor::new(folder::logs(folder.path()))?;
    (0..3).try_for_each(|index| remove(&folder.path().join(new_replica(index))))?;
    let BothLogs { processes, checks, links, addresses: [old, new], ports } = plan()?;
    info!("moving the log from Kafka to three embedded replicas; this needs all three brokers");
    processes.into_iter().try_for_each(|it| supervisor.start(it))?;
    if !await_ready(&mut supervisor, checks, Duration::MAX, interrupt)? {
        return Ok(false);
    }
    let work = move || {
        let runtime = tokio::runtime::Runtime::new()?;
        let moved = runtime.block_on(async {
            let addresses = [&old.parse()?, &new.parse()?];
            Move::between(&links, addresses, Meanings::UNKNOWN).await?.run_from_disposable().await
        });
        runtime.shutdown_background();
        moved
    };
    let Some(moved) = await_work(&mut supervisor, "the log to be copied", work, interrupt)? else {
        return Ok(false);
    };
    moved.context("cannot move the log; Kafka still has all of it, and `up` will try again")?;
    drop(supervisor);
    folder.set_log(LogPorts::Embedded(ports)).map(|()| true)
}

/// Step 3. It does nothing unless new folders are waiting, and the layout says that they are complete.
pub(crate) fn adopt_replicas(dir: &Path, layout: Option<&DataLayout>) -> anyhow::Result<()> {
    let log = layout.and_then(|layout| layout.replicated).map(|ports| ports.log);
    if !matches!(log, Some(LogPorts::Embedded(_))) {
        return Ok(());
    }
    for index in 0..3 {
        let (new, place) = (dir.join(new_replica(index)), dir.join(format!("log-{index}")));
        if new.try_exists()? {
            let adopt = || -> io::Result<()> {
                remove(&place)?;
                fs::rename(&new, &place)?;
                File::open(dir)?.sync_all()
            };
            adopt().with_context(|| format!("cannot replace {}", place.display()))?;
        }
    }
    Ok(())
}

fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// An operator may put the old layout back after a move that failed, to run the earlier release again.
#[test]
fn an_unfinished_copy_never_replaces_a_brokers_folder() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["log-0/data", "new-log-0/journal"].map(|path| dir.path().join(path));
    [&old, &new].into_iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
    let adopt = |log| {
        let replicated = Some(folder::QuorumPorts { log, monitors: [4, 5, 6] });
        adopt_replicas(dir.path(), Some(&DataLayout { partitions: 8, replicated })).unwrap();
        (old.exists(), new.exists())
    };
    assert_eq!(adopt(LogPorts::Kafka([1, 2, 3])), (true, true));
    assert_eq!(adopt(LogPorts::Embedded([1, 2, 3])), (false, false));
}
