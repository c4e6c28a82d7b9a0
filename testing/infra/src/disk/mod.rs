//! Whether a replica of Kafka or Ceph may start from the disk that it finds.
//!
//! Both systems take a replica's word for what it has confirmed. One that has forgotten something
//! can make a majority with one that never knew it, and then it is gone. So a disk starts at once
//! only if its [`marker`] proves that it is the very one that the replica last wrote to. Any other
//! disk neither votes nor answers until it has one of these [`StartReason`]:
//!
//! - The other two replicas hold everything. Then whatever it forgot does not matter.
//! - Another disk waits too, as after a reboot or a move. Then what all three hold is compared before
//!   two of them confirm anything. Whatever was confirmed is still on one of them, so none has to be
//!   found out as the one that forgot, and no clock is asked. Each daemon has its own way:
//!   Kafka copies the best of each log, the monitors hold back the one with the least, and the OSDs
//!   serve nothing until all three have met.
//!
//! Left out: two disks that have both forgotten.

mod announcer;
mod marker;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use tracing::{info, warn};

pub(crate) use announcer::DiskAnnouncer;

/// An operator's word that a disk has forgotten nothing: a file in the node's folder.
const FORCE_TRUST_FILE: &str = "force-trust";

const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Empty,
    /// Its files were put there by something other than the replica.
    Copied,
    /// The same files, but the machine or the mount is new, so the device may have been rolled back.
    Rebooted,
    Intact,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StartReason {
    OthersHoldEverything,
    AllThreeCompare,
    /// That is the one disk that may have forgotten anything.
    AnotherIsEmpty,
    ForcedByOperator,
}

/// A node's folder. The daemon's own files are in `data`, which appears whole or not at all.
pub(crate) struct NodeDir {
    pub(crate) dir: PathBuf,
    pub(crate) trust: Trust,
}

impl NodeDir {
    /// Must come before anything is added to `dir`, which would hide that it was moved.
    pub(crate) fn inspect(dir: &Path) -> anyhow::Result<NodeDir> {
        let (dir, data) = (dir.to_owned(), dir.join("data"));
        let trust =
            marker::examine(&data).with_context(|| format!("cannot inspect {}", data.display()))?;
        if trust == Trust::Empty && data.try_exists()? {
            fs::remove_dir(data)?;
        }
        Ok(NodeDir { dir, trust })
    }

    /// Where things are built that then move into `data`.
    pub(crate) fn draft(&self) -> PathBuf {
        self.dir.join("draft")
    }

    pub(crate) fn data(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// Waits until `decide` finds grounds to start; its errors are the reasons to wait.
    ///
    /// A copy that nobody needs is then given to `discard`. It may have been taken from a running
    /// replica, or laid over newer files, and be no state that the daemon could have left.
    pub(crate) fn admit(
        &self,
        mut decide: impl FnMut() -> anyhow::Result<StartReason>,
        discard: impl FnOnce(PathBuf) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let doubt = match self.trust {
            Trust::Intact => return Ok(()),
            Trust::Rebooted => "was last used before a reboot or a new mount",
            Trust::Copied => "is a copy",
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

    /// Records that the disk was admitted. Call it last, when `data` is ready for the daemon.
    pub(crate) fn write_marker(&self) -> anyhow::Result<()> {
        if self.trust == Trust::Intact { Ok(()) } else { marker::apply(&self.data()) }
    }
}
