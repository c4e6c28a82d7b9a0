//! Decides whether a Ceph replica may start from the disk that it finds.
//!
//! Ceph trusts a replica's own record of what it has acknowledged. A replica that has lost a
//! write can form a majority with one that never had it, and then the write is gone. So a replica
//! may form a majority with one other only if its disk [`marker`] proves that this is the disk that
//! it last wrote to, nothing changed during its [`downtime`], and it finds no damage. With any other
//! disk it neither votes nor answers until it has a [`StartReason`]:
//!
//! - The other two replicas hold everything. Then it does not matter what this disk has lost.
//! - Another disk is waiting too, as after a reboot or a move. Then all three disks are compared
//!   before any two of them acknowledge anything. Every acknowledged write is still on one of them,
//!   so there is no need to identify the stale disk, and no clock is used. Each daemon does this in
//!   its own way. The monitors delay the least advanced
//!   one, and the OSDs serve nothing until all three are up.
//!
//! Two disks that have both lost data are not handled.

mod announcer;
pub(crate) mod counter;
pub(crate) mod downtime;
pub(crate) mod lengths;
mod marker;
pub(crate) mod memory;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use tracing::{info, warn};

use crate::daemon::Daemon;
pub(crate) use announcer::DiskAnnouncer;
use downtime::Uptime;

/// An operator creates this file in the node's folder to declare that its disk has lost nothing.
/// It counts only if it appears while the node waits. An older one says nothing about this disk.
const FORCE_TRUST_FILE: &str = "force-trust";

const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Empty,
    /// Its files were put there by something other than the replica, or are damaged.
    Copied,
    /// The daemon cannot use it. It counts as empty, but is kept until the others hold everything.
    Unreadable,
    /// The files are the same, but the machine was rebooted or the disk remounted, so the device
    /// may have been rolled back. A disk that may have gone back in place counts as this too.
    Rebooted,
    Intact,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StartReason {
    OthersHoldEverything,
    AllThreeCompare,
    /// Another replica's disk is empty, so that is the one disk that may have lost data.
    AnotherIsEmpty,
    ForcedByOperator,
}

/// A node's folder. The daemon's own files are in `data`, which appears whole or not at all.
pub(crate) struct NodeDir {
    pub(crate) dir: PathBuf,
    pub(crate) trust: Trust,
    /// It begins once the disk is trusted.
    uptime: Option<Uptime>,
}

impl NodeDir {
    /// Call this before anything is added to `dir`, which would hide that it was moved.
    pub(crate) fn inspect(dir: &Path) -> anyhow::Result<NodeDir> {
        let (dir, data) = (dir.to_owned(), dir.join("data"));
        let mut trust =
            marker::examine(&data).with_context(|| format!("cannot inspect {}", data.display()))?;
        if trust == Trust::Intact
            && let Err(doubt) = downtime::examine(&dir, &data)
        {
            warn!("{doubt:#}, so this disk needs the other two");
            trust = Trust::Rebooted;
        }
        if trust == Trust::Empty && data.try_exists()? {
            fs::remove_dir(data)?;
        }
        if fs::remove_file(dir.join(FORCE_TRUST_FILE)).is_ok() {
            warn!("`{FORCE_TRUST_FILE}` is from before this start; create it while the node waits");
        }
        let uptime = (trust == Trust::Intact).then(|| begin_uptime(&dir)).flatten();
        Ok(NodeDir { dir, trust, uptime })
    }

    /// The standard input for a program that may write to `data`. The node runs until that has ended.
    pub(crate) fn stdin(&self) -> io::Result<Stdio> {
        self.uptime.as_ref().map_or(Ok(Stdio::null()), Uptime::pipe)
    }

    /// Treats a damaged disk as a copy, also if this start is interrupted.
    pub(crate) fn distrust(&mut self) -> io::Result<()> {
        self.trust = Trust::Copied;
        marker::revoke(&self.data())
    }

    /// The staging folder for files that then move into `data`.
    pub(crate) fn draft(&self) -> PathBuf {
        self.dir.join("draft")
    }

    pub(crate) fn data(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// Waits until `decide` finds a reason to start. Its errors are the reasons to wait.
    ///
    /// A copied disk that no other replica needs is then passed to `discard`. It may have been
    /// taken from a running replica, or written over newer files, so it may not be a state that the
    /// daemon could have left.
    pub(crate) fn admit(
        &self,
        mut decide: impl FnMut() -> anyhow::Result<StartReason>,
        discard: impl FnOnce(PathBuf) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let doubt = match self.trust {
            Trust::Intact => "has not been compared since its node stopped",
            Trust::Rebooted => "was last used before a reboot or a new mount, or may have changed",
            Trust::Copied => "is a copy or damaged",
            Trust::Unreadable => "is damaged",
            Trust::Empty => "is empty",
        };
        let (dir, mut reported) = (self.dir.display(), Instant::now());
        let start_reason = loop {
            if self.trust != Trust::Empty
                && fs::remove_file(self.dir.join(FORCE_TRUST_FILE)).is_ok()
            {
                break StartReason::ForcedByOperator;
            }
            match decide() {
                Ok(start_reason) => break start_reason,
                Err(reason) if reported.elapsed() > REPORT_EVERY => {
                    warn!("{dir} {doubt}, and may lack confirmed data, so it waits: {reason:#}");
                    reported = Instant::now();
                }
                Err(_) => {}
            }
        };
        info!(?start_reason, "{dir} {doubt}, but may start");
        if matches!(self.trust, Trust::Copied | Trust::Unreadable)
            && start_reason == StartReason::OthersHoldEverything
        {
            discard(self.data())?;
        }
        Ok(())
    }

    /// Marks the disk as trusted, and makes `command` its daemon. Call this when `data` is ready.
    pub(crate) fn hand_over(&mut self, mut command: Command) -> anyhow::Result<Daemon> {
        if self.trust != Trust::Intact {
            marker::apply(&self.data())?;
        }
        self.uptime = self.uptime.take().or_else(|| begin_uptime(&self.dir));
        command.stdin(self.stdin()?);
        let mut daemon = Daemon::new(command);
        if let Some(uptime) = &self.uptime {
            daemon.add_sidecar_task(uptime.keep()?);
        }
        Ok(daemon)
    }
}

fn begin_uptime(dir: &Path) -> Option<Uptime> {
    let warn = |error: &_| warn!("the next start will need the other two replicas: {error:#}");
    Uptime::begin(dir).inspect_err(warn).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_is_forced_only_while_the_node_waits() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join("data/an-old-copy")).unwrap();
        let force = || fs::write(dir.path().join(FORCE_TRUST_FILE), "").unwrap();
        force();
        let mut asked = 0;
        let decide = || {
            asked += 1;
            force();
            anyhow::bail!("the others are down")
        };
        NodeDir::inspect(dir.path()).unwrap().admit(decide, |_| Ok(())).unwrap();
        assert_eq!(asked, 1);
    }
}
