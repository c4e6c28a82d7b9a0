//! Limits a process to a tenth of its CPU time, without root or control groups.

use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const STOPPED: Duration = Duration::from_millis(90);
const RUNNING: Duration = Duration::from_millis(10);

/// Stops and continues a process until dropped.
pub(crate) struct Throttle {
    release: SyncSender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Throttle {
    pub(crate) fn start(pid: Pid) -> Self {
        let (release, released) = mpsc::sync_channel(1);
        let thread = thread::spawn(move || {
            while kill(pid, Signal::SIGSTOP).is_ok() {
                thread::sleep(STOPPED);
                let _ = kill(pid, Signal::SIGCONT);
                if released.recv_timeout(RUNNING) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
        });
        Self { release, thread: Some(thread) }
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        let _ = self.release.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
