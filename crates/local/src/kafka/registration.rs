//! Lets a broker that crashed, but lost nothing, keep its right to lead.
//!
//! Kafka's controllers track which replicas hold every acknowledged record, and elect only those.
//! A broker that crashed is struck off that list when it registers again, in case it lost its page
//! cache. After a crash of all three nobody is left on it, and each partition waits for its last
//! leader. A broker stays on the list if it can name its previous registration, which it reads
//! from the mark that a clean shutdown leaves. So the launcher supplies one for an intact disk.
//!
//! Kafka looks at the mark twice: it reads it before it registers, and later skips the repair of
//! its logs if the mark exists. The repair must happen, so ours is a named pipe, which its writer
//! unlinks before it lets the reader go on. Check that order when changing Kafka's version.
//!
//! Invariant: the registration that is named was made from this very disk, since it was sealed.
//! Naming none, or an outdated one, only makes Kafka as wary as it would have been.

use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use nix::fcntl::{OFlag, open};
use nix::libc;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use nix::unistd::{Pid, fork, getpid, getppid, mkfifo, unlink, write};

use crate::disk::{Home, Trust};

const MARK: &str = ".kafka_cleanshutdown";

/// Where Kafka's logger notes each registration, on a line that ends with its epoch.
pub(super) fn file(dir: &Path) -> PathBuf {
    dir.join("registrations.txt")
}

/// The epoch of the last registration, if the disk has forgotten nothing since. Otherwise the note
/// of it is deleted, which must come before the disk is sealed again.
pub(super) fn recall(dir: &Path, home: &Home) -> io::Result<Option<u64>> {
    let (file, mark) = (file(dir), home.data().join(MARK));
    if mark.metadata().is_ok_and(|unread| unread.file_type().is_fifo()) {
        fs::remove_file(mark)?;
    }
    if !file.try_exists()? {
        return Ok(None);
    }
    if home.disk.trust != Trust::Intact {
        return fs::remove_file(file).map(|()| None);
    }
    last(dir)
}

pub(super) fn last(dir: &Path) -> io::Result<Option<u64>> {
    let notes = fs::read_to_string(file(dir))?;
    Ok(notes.split_whitespace().next_back().and_then(|epoch| epoch.parse().ok()))
}

/// Has the broker that `java` starts name `epoch`, unless it has left a mark of its own.
#[allow(unsafe_code)]
pub(super) fn resume(java: &mut Command, home: &Home, epoch: u64) -> io::Result<()> {
    let mark = home.data().join(MARK);
    if mark.try_exists()? {
        return Ok(());
    }
    let mark = CString::new(mark.as_os_str().as_bytes())?;
    let content = format!(r#"{{"version":0,"brokerEpoch":{epoch}}}"#);
    // SAFETY: this and the process that it forks make only system calls, and allocate nothing.
    // The descriptors that the latter closes are its own copies, and it exits without using them.
    unsafe {
        java.pre_exec(move || {
            mkfifo(&*mark, Mode::S_IRUSR | Mode::S_IWUSR)?;
            let node = getpid();
            if fork()?.is_child() {
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0);
                libc::_exit(show_once(&mark, content.as_bytes(), node).is_err().into());
            }
            Ok(())
        });
    }
    Ok(())
}

/// Waits for `node` to open the pipe, and dies with it if it never does.
fn show_once(mark: &CStr, content: &[u8], node: Pid) -> nix::Result<()> {
    set_pdeathsig(Signal::SIGKILL)?;
    if getppid() == node {
        let pipe = open(mark, OFlag::O_WRONLY, Mode::empty())?;
        unlink(mark)?;
        write(pipe, content)?;
    }
    Ok(())
}
