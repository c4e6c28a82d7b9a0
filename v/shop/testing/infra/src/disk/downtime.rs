//! Shows whether a node's files were changed while the node was down.
//!
//! A disk that is put back in place, with all its notes, looks like one that a crash has left. But the
//! kernel gives every changed file a new change time, so it is enough to know when the node stopped.
//! That time is kept in a *stop file* in [`memory`]. A disk without one needs both peers.
//!
//! A node that is killed writes nothing, and its process group or its children may be killed with it.
//! So a shell outside both waits on a pipe that the node holds, and appends to the stop file when the
//! pipe closes. The file's own change time is then the time of the stop, by the same clock as the
//! others. In case that shell is killed too, the sidecar also touches the file while the node runs.
//!
//! What changes before the node's process has ended, or below the file system, does not show here.

use std::fs::{self, File};
use std::io::{self, PipeWriter, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use nix::unistd::setsid;

use super::marker::{changed, files};
use super::memory;
use crate::daemon::Lifetime;

const STOP_FILE: &str = "stops";
/// Each start and each stop appends a line to the stop file.
const STARTED: &str = "started\n";
const STOPPED: &str = "stopped\n";
const AWAIT_STOP: &str = "trap '' HUP INT TERM; exec 3<&0; { read -r _ <&3; echo stopped; } &";

const TOUCH_EVERY: Duration = Duration::from_millis(250);
/// How long the node may have outlived the last touch, if its stop was not recorded.
const SLACK: Duration = Duration::from_secs(3);

/// The node counts as running until this is dropped, and every program that was given its pipe has ended.
pub(super) struct Uptime {
    stop_file: File,
    pipe: PipeWriter,
}

impl Uptime {
    #[allow(unsafe_code)]
    pub(super) fn begin(dir: &Path) -> anyhow::Result<Uptime> {
        let path = stop_file(dir)?;
        let open = || File::options().create(true).append(true).open(&path);
        let (mut stop_file, shells_copy) = (open()?, open()?);
        shells_copy.lock_shared()?;
        stop_file.write_all(STARTED.as_bytes())?;
        let (reader, pipe) = io::pipe()?;
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", AWAIT_STOP]).env_clear().current_dir("/");
        shell.stdin(reader).stdout(shells_copy).stderr(Stdio::null());
        // SAFETY: it makes one system call, which takes no lock and allocates nothing.
        unsafe { shell.pre_exec(|| Ok(setsid().map(drop)?)) };
        ensure!(shell.status()?.success(), "cannot start a shell");
        Ok(Uptime { stop_file, pipe })
    }

    /// The standard input for a program that writes to the disk, and does not read its input.
    pub(super) fn pipe(&self) -> io::Result<Stdio> {
        Ok(self.pipe.try_clone()?.into())
    }

    /// The sidecar's task.
    pub(super) fn keep(&self) -> io::Result<impl FnOnce(&Lifetime) + use<>> {
        let stop_file = self.stop_file.try_clone()?;
        Ok(move |lifetime: &Lifetime| {
            while lifetime.lasts() {
                let _ = stop_file.set_modified(SystemTime::now());
                sleep(TOUCH_EVERY);
            }
        })
    }
}

/// Fails unless nothing in `data` has changed since the node in `dir` stopped. It then keeps failing
/// until the next [`Uptime`] begins.
pub(super) fn examine(dir: &Path, data: &Path) -> anyhow::Result<()> {
    let path = stop_file(dir)?;
    let file = File::open(&path).context("nothing shows when its node stopped")?;
    if file.try_lock().is_err() {
        // The node's last process is still ending.
        return Ok(());
    }
    let slack = if fs::read(&path)?.ends_with(STOPPED.as_bytes()) { Duration::ZERO } else { SLACK };
    let stopped = changed(&file.metadata()?) + slack;
    if let Some((name, _)) = files(data)?.iter().find(|(_, file)| changed(file) > stopped) {
        fs::remove_file(path)?;
        bail!("{} was changed while its node was down", name.display());
    }
    Ok(())
}

/// For tests: waits until the stop of the dead node in `dir` has been recorded.
pub fn await_stop(dir: &Path) -> anyhow::Result<()> {
    let file = File::open(stop_file(dir)?)?;
    // Closing would not release the lock if another thread has just forked.
    Ok(file.lock().and_then(|()| file.unlock())?)
}

/// For tests: makes the changes to the dead node in `dir` look like its own writes, or like bit rot.
pub fn hide_changes(dir: &Path) -> anyhow::Result<()> {
    Ok(File::open(stop_file(dir)?)?.set_modified(SystemTime::now())?)
}

fn stop_file(dir: &Path) -> io::Result<PathBuf> {
    Ok(memory::folder(dir)?.join(STOP_FILE))
}

#[cfg(test)]
mod tests {
    use nix::sys::signal::{Signal, killpg};
    use nix::unistd::Pid;
    use tempfile::TempDir;

    use super::*;

    /// Longer than a tick of the clock that stamps files.
    const TICK: Duration = Duration::from_millis(30);

    /// The folder of a node that kept writing until its process group was killed.
    fn crashed() -> TempDir {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join("data/topic")).unwrap();
        let (uptime, mut node) = (Uptime::begin(dir.path()).unwrap(), Command::new("sh"));
        node.args(["-c", "while :; do echo new > data/topic/0.log; done"]).current_dir(&dir);
        let mut child = node.stdin(uptime.pipe().unwrap()).process_group(0).spawn().unwrap();
        drop((uptime, node));
        while !dir.path().join("data/topic/0.log").exists() {
            sleep(TICK);
        }
        killpg(Pid::from_raw(child.id().cast_signed()), Signal::SIGKILL).unwrap();
        child.wait().unwrap();
        await_stop(dir.path()).unwrap();
        sleep(TICK);
        dir
    }

    fn is_trusted(dir: &TempDir) -> bool {
        examine(dir.path(), &dir.path().join("data")).is_ok()
    }

    #[test]
    fn any_change_after_a_crash_shows() {
        let after = |script: &str| {
            let (dir, mut shell) = (crashed(), Command::new("sh"));
            assert!(shell.args(["-ec", script]).current_dir(&dir).status().unwrap().success());
            is_trusted(&dir)
        };
        assert!(after("cp -a data copy"));
        for script in ["echo old > data/topic/0.log", "rm data/topic/0.log", "rm -r data/topic"] {
            assert!(!after(script), "{script}");
        }
    }

    #[test]
    fn an_interrupted_start_may_have_changed_the_disk() {
        let dir = crashed();
        let uptime = Uptime::begin(dir.path()).unwrap();
        sleep(TICK);
        fs::write(dir.path().join("data/topic/0.log"), "repaired").unwrap();
        drop(uptime);
        await_stop(dir.path()).unwrap();
        assert!(is_trusted(&dir));
    }

    #[test]
    fn a_stop_that_was_not_recorded_came_soon_after_the_last_touch() {
        let dir = crashed();
        let stop_file = stop_file(dir.path()).unwrap();
        let write_after = |pause| {
            fs::write(&stop_file, STARTED).unwrap();
            sleep(pause);
            fs::write(dir.path().join("data/topic/0.log"), "newer").unwrap();
        };
        write_after(TICK);
        assert!(is_trusted(&dir));
        write_after(SLACK + TICK);
        assert!(!is_trusted(&dir));
    }

    #[test]
    fn a_disk_without_a_stop_file_is_in_doubt() {
        let dir = crashed();
        fs::remove_file(stop_file(dir.path()).unwrap()).unwrap();
        assert!(!is_trusted(&dir));
    }
}
