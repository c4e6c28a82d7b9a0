//! Whether a replica of Kafka or Ceph may start from the disk that it finds.
//!
//! Both systems take a replica's word for what it has confirmed. One that has forgotten something
//! can make a majority with one that never knew it, and then it is gone. So a disk starts at once
//! only if its [`seal`] proves that it is the very one that the replica last wrote to. Any other
//! disk neither votes nor answers until it has one of these [`Grounds`]:
//!
//! - The other two replicas hold everything. Then whatever it forgot does not matter.
//! - Another disk is waiting too, and is a lesser one. After a reboot or a move no disk can prove
//!   anything, and this lets all but the least start; that one follows on the first grounds.
//!
//! The second is safe while at most one disk has forgotten anything. If that is the least, it is
//! held back. If not, the least stopped being written before the old copy was taken, so all that
//! the copy lacks is on the third disk, which is the only one that it can make a majority with.
//!
//! Left out: two disks that have both forgotten. A disk that was emptied or copied counts as the
//! one, if another was only rebooted. Disks alike in that are ordered by when they were last
//! written, which needs clocks that agree to within the age of the old copy.

mod roll_call;
mod seal;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

pub(crate) use roll_call::RollCall;

/// An operator's word that a disk has forgotten nothing: a file in the node's folder.
const VOUCHED: &str = "vouched";

const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Trust {
    Empty,
    /// Its files were put there by something other than the replica.
    Copied,
    /// The same files, but the machine or the mount is new, so the device may have been rolled back.
    Rebooted,
    Intact,
}

/// What waiting replicas tell each other. The order is from the least to the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Disk {
    pub(crate) trust: Trust,
    pub(crate) last_written: SystemTime,
    /// Random, and new at each start.
    pub(crate) name: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Grounds {
    OthersHoldEverything,
    NotTheLeast,
    Vouched,
}

/// A node's folder. The daemon's own files are in `data`, which appears whole or not at all.
pub(crate) struct Home {
    dir: PathBuf,
    pub(crate) disk: Disk,
}

impl Home {
    /// Must come before anything is added to `dir`, which would hide that it was moved.
    pub(crate) fn inspect(dir: &Path) -> anyhow::Result<Home> {
        let (dir, data) = (dir.to_owned(), dir.join("data"));
        let look = || -> io::Result<Disk> {
            let trust = seal::examine(&data)?;
            let mut last_written = SystemTime::UNIX_EPOCH;
            for (_, file) in files(&data)? {
                last_written = last_written.max(file.modified()?);
            }
            Ok(Disk { trust, last_written, name: rand::random() })
        };
        let disk = look().with_context(|| format!("cannot inspect {}", data.display()))?;
        Ok(Home { dir, disk })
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
        mut decide: impl FnMut() -> anyhow::Result<Grounds>,
        discard: impl FnOnce(PathBuf) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let doubt = match self.disk.trust {
            Trust::Intact => return Ok(()),
            Trust::Rebooted => "was last used before a reboot or a new mount",
            Trust::Copied => "is a copy",
            Trust::Empty => "is empty",
        };
        let (dir, mut reported) = (self.dir.display(), Instant::now());
        let grounds = loop {
            if self.disk.trust != Trust::Empty && fs::remove_file(self.dir.join(VOUCHED)).is_ok() {
                break Grounds::Vouched;
            }
            match decide() {
                Ok(grounds) => break grounds,
                Err(reason) if reported.elapsed() > REPORT_EVERY => {
                    warn!("{dir} {doubt}, and may lack confirmed data, so it waits: {reason:#}");
                    reported = Instant::now();
                }
                Err(_) => {}
            }
        };
        info!(?grounds, "{dir} {doubt}, but may start");
        match (self.disk.trust, grounds) {
            (Trust::Copied, Grounds::OthersHoldEverything) => discard(self.data())?,
            (Trust::Empty, _) if self.data().try_exists()? => fs::remove_dir_all(self.data())?,
            _ => {}
        }
        Ok(())
    }

    /// Records that the disk was admitted. Call it last, when `data` is ready for the daemon.
    pub(crate) fn seal(&self) -> anyhow::Result<()> {
        if self.disk.trust == Trust::Intact { Ok(()) } else { seal::apply(&self.data()) }
    }
}

/// Every file under `dir`, which need not exist.
fn files(dir: &Path) -> io::Result<Vec<(PathBuf, fs::Metadata)>> {
    let mut found = Vec::new();
    if dir.try_exists()? {
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                found.extend(files(&entry.path())?);
            } else {
                found.push((entry.path(), entry.metadata()?));
            }
        }
    }
    Ok(found)
}
