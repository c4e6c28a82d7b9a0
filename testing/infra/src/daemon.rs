//! A daemon that a launcher has prepared, and the tasks that run beside it.
//!
//! The launcher execs the daemon, so that a node's process ID is the daemon's own. The tasks run in
//! a forked *sidecar* process. When either process ends, the kernel kills the other. Otherwise a
//! node without its tasks would seem healthy while its peers waited for those tasks.

use std::fs::File;
use std::io::{self, PipeReader};
use std::os::fd::IntoRawFd;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use nix::errno::Errno;
use nix::libc::{F_SETFD, F_SETFL, F_SETOWN, O_ASYNC, SIGKILL, c_int, fcntl};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{SigSet, Signal};
use nix::unistd::{fork, getpid, getppid};

/// A Linux constant that the bindings do not name.
const F_SETSIG: c_int = 10;

type SidecarTask = Box<dyn FnOnce(&Lifetime) + Send>;

pub struct Daemon {
    command: Command,
    tasks: Vec<SidecarTask>,
}

/// A daemon that is a child of this process. Dropping it kills the daemon and ends its tasks.
pub struct Spawned {
    child: Child,
    lifetime: Lifetime,
}

/// Tells a task whether it should keep running.
#[derive(Clone, Default)]
pub(crate) struct Lifetime(Arc<AtomicBool>);

impl Daemon {
    pub(crate) fn new(command: Command) -> Self {
        Self { command, tasks: Vec::new() }
    }

    pub fn with_env(mut self, name: &str, value: &str) -> Self {
        self.command.env(name, value);
        self
    }

    pub(crate) fn add_sidecar_task(&mut self, task: impl FnOnce(&Lifetime) + Send + 'static) {
        self.tasks.push(Box::new(task));
    }

    /// Execs the daemon, and leaves the tasks to its sidecar. Returns only if that fails. No other
    /// thread may be running Rust code.
    #[allow(unsafe_code)]
    pub(crate) fn exec(mut self) -> io::Error {
        let daemon = getpid();
        if self.tasks.is_empty() {
            return self.command.exec();
        }
        let (reader, writer) = match io::pipe() {
            Ok(ends) => ends,
            Err(error) => return error,
        };
        // SAFETY: A launcher's threads are scoped, so none is left to hold a lock. Threads that a
        // Python application started on import hold none of our locks, and the child runs no
        // Python.
        match unsafe { fork() } {
            Err(error) => error.into(),
            Ok(side) if side.is_parent() => {
                drop(writer);
                die_with_the_writer(reader).err().unwrap_or_else(|| self.command.exec())
            }
            Ok(_) => {
                if set_pdeathsig(Signal::SIGKILL).is_ok() && getppid() == daemon {
                    // A signal to the whole group must leave the daemon time to shut down.
                    let _ = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]).thread_block();
                    start(self.tasks, &Lifetime::default());
                    loop {
                        thread::park();
                    }
                }
                // SAFETY: `_exit` is always safe. It skips exit handlers, which an embedding
                // interpreter may have set.
                unsafe { nix::libc::_exit(0) }
            }
        }
    }

    /// Starts the daemon as a child, for tests. The tasks run on threads of this process.
    pub fn spawn(mut self, output: &File) -> io::Result<Spawned> {
        let child = self.command.stdout(output.try_clone()?).stderr(output.try_clone()?).spawn()?;
        let lifetime = Lifetime::default();
        start(self.tasks, &lifetime);
        Ok(Spawned { child, lifetime })
    }
}

fn start(tasks: Vec<SidecarTask>, lifetime: &Lifetime) {
    for task in tasks {
        let lifetime = lifetime.clone();
        thread::spawn(move || task(&lifetime));
    }
}

/// Has the kernel kill this process once the pipe has no writer, even after an exec.
#[allow(unsafe_code)]
fn die_with_the_writer(reader: PipeReader) -> io::Result<()> {
    let (reader, me) = (reader.into_raw_fd(), getpid().as_raw());
    for (setting, value) in [(F_SETFD, 0), (F_SETOWN, me), (F_SETSIG, SIGKILL), (F_SETFL, O_ASYNC)]
    {
        // SAFETY: each of these takes an integer, and the descriptor is ours and stays open.
        Errno::result(unsafe { fcntl(reader, setting, value) })?;
    }
    Ok(())
}

/// Has the kernel kill a program if the thread that starts it ends first.
#[allow(unsafe_code)]
pub(crate) fn kill_with_parent(command: &mut Command) -> &mut Command {
    // SAFETY: it makes one system call, which takes no lock and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) }
}

impl Spawned {
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn ensure_running(&mut self) -> anyhow::Result<()> {
        self.child.try_wait()?.map_or(Ok(()), |status| anyhow::bail!("it ended ({status})"))
    }
}

impl Drop for Spawned {
    fn drop(&mut self) {
        self.lifetime.end();
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl Lifetime {
    /// Runs `task` for as long as `work` takes.
    pub(crate) fn during<T>(task: impl FnOnce(&Lifetime) + Send, work: impl FnOnce() -> T) -> T {
        let lifetime = Lifetime::default();
        thread::scope(|scope| {
            scope.spawn(|| task(&lifetime));
            // The scope waits for the task, so the task must be stopped after a panic too.
            let outcome = catch_unwind(AssertUnwindSafe(work));
            lifetime.end();
            outcome.unwrap_or_else(|panic| resume_unwind(panic))
        })
    }

    pub(crate) fn lasts(&self) -> bool {
        !self.0.load(Ordering::Relaxed)
    }

    fn end(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn a_program_dies_with_the_thread_that_started_it() {
        let starter =
            thread::spawn(|| kill_with_parent(Command::new("sleep").arg("30")).spawn().unwrap());
        assert_eq!(starter.join().unwrap().wait().unwrap().signal(), Some(SIGKILL));
    }
}
