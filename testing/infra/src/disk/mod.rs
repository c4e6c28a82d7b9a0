//! Decides whether a Kafka or Ceph replica may start from the disk that it finds.
//!
//! Both systems trust a replica's own record of what it has acknowledged. A replica that has lost a
//! write can form a majority with one that never had it, and then the write is gone. So a replica
//! starts at once only if its disk [`marker`] proves that this is the disk that it last wrote to.
//! With any other disk it neither votes nor answers until it has a [`StartReason`]:
//!
//! - The other two replicas hold everything. Then it does not matter what this disk has lost.
//! - Another disk is waiting too, as after a reboot or a move. Then all three disks are compared
//!   before any two of them acknowledge anything. Every acknowledged write is still on one of them,
//!   so there is no need to identify the stale disk, and no clock is used. Each daemon does this in
//!   its own way. Kafka copies the best replica of each log, the monitors delay the least advanced
//!   one, and the OSDs serve nothing until all three are up.
//!
//! Two disks that have both lost data are not handled.

mod announcer;
mod marker;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use tracing::{info, warn};

pub(crate) use announcer::DiskAnnouncer;

/// An operator creates this file in the node's folder to declare that its disk has lost nothing.
const FORCE_TRUST_FILE: &str = "force-trust";

const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Empty,
    /// Its files were put there by something other than the replica, or are damaged.
    Copied,
    /// The files are the same, but the machine was rebooted or the disk remounted, so the device
    /// may have been rolled back.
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
}

impl NodeDir {
    /// Call this before anything is added to `dir`, which would hide that it was moved.
    pub(crate) fn inspect(dir: &Path) -> anyhow::Result<NodeDir> {
        let (dir, data) = (dir.to_owned(), dir.join("data"));
        let trust =
            marker::examine(&data).with_context(|| format!("cannot inspect {}", data.display()))?;
        if trust == Trust::Empty && data.try_exists()? {
            fs::remove_dir(data)?;
        }
        Ok(NodeDir { dir, trust })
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
            Trust::Intact => return Ok(()),
            Trust::Rebooted => "was last used before a reboot or a new mount",
            Trust::Copied => "is a copy or damaged",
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
        if (self.trust, start_reason) == (Trust::Copied, StartReason::OthersHoldEverything) {
            discard(self.data())?;
        }
        Ok(())
    }

    /// Marks the disk as trusted. Call this last, when `data` is ready for the daemon.
    pub(crate) fn write_marker(&self) -> anyhow::Result<()> {
        if self.trust == Trust::Intact { Ok(()) } else { marker::apply(&self.data()) }
    }
}
