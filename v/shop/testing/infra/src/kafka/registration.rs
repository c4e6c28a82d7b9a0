//! Lets a broker that crashed, but lost nothing, stay eligible as a leader.
//!
//! Kafka's controllers track which replicas hold every acknowledged record, and elect only those. A
//! broker that crashed is removed from that list when it registers again, in case it lost its page
//! cache. After all three crash, the list is empty, and each partition waits for its last leader. A
//! broker stays on the list if it can name its previous registration, which it reads from the
//! marker file that a clean shutdown leaves. So the launcher supplies that file.
//!
//! Kafka looks at the file twice. It reads the file before it registers, and later skips log
//! recovery if the file exists. Log recovery must happen, so the launcher's file is a named pipe,
//! which its writer unlinks before the reader can continue. Check that order when changing Kafka's
//! version.
//!
//! Invariant: a disk may start only if it holds everything that its node acknowledged, or if the
//! node is on no such list (`startup`). Naming no registration, or an outdated one, only gives Kafka's default
//! behaviour.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::libc::O_NONBLOCK;
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;

use crate::daemon::Daemon;

pub(super) const MARK: &str = ".kafka_cleanshutdown";

/// The file to which Kafka's logger writes each registration, on a line that ends with its epoch.
pub(super) fn file(dir: &Path) -> PathBuf {
    dir.join("registrations.txt")
}

/// The epoch of the last registration.
pub(super) fn last(dir: &Path) -> Option<u64> {
    fs::read_to_string(file(dir)).ok()?.split_whitespace().next_back()?.parse().ok()
}

/// Makes the broker name its last registration. Its own clean-shutdown file must be gone.
pub(super) fn resume(broker: &mut Daemon, dir: &Path, data: &Path) -> io::Result<()> {
    let mark = data.join(MARK);
    let Some(epoch) = last(dir) else { return Ok(()) };
    mkfifo(&mark, Mode::S_IRUSR | Mode::S_IWUSR)?;
    broker.add_sidecar_task(move |lifetime| {
        while lifetime.lasts() && show(&mark, epoch).is_err() {
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    Ok(())
}

/// Fails if nobody is reading the pipe.
fn show(mark: &Path, epoch: u64) -> io::Result<()> {
    let mut pipe = File::options().write(true).custom_flags(O_NONBLOCK).open(mark)?;
    fs::remove_file(mark)?;
    write!(pipe, r#"{{"version":0,"brokerEpoch":{epoch}}}"#)
}
