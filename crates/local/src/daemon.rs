//! A program that a launcher has prepared, and the chores that go on beside it.
//!
//! The launcher becomes the program, so that a node's process ID is the daemon's own. The chores run
//! in a forked *companion*, which the kernel kills when the daemon ends.
//!
//! Left out: restarting a companion that dies alone. Its chores resume with the node's next start.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use nix::unistd::{fork, getpid, getppid};

type Chore = Box<dyn FnOnce(&Lifetime) + Send>;

pub struct Daemon {
    command: Command,
    chores: Vec<Chore>,
}

/// A daemon that is a child of this process. Dropping it kills it, and ends its chores.
pub struct Spawned {
    child: Child,
    lifetime: Lifetime,
}

/// How long a chore should go on.
#[derive(Clone, Default)]
pub(crate) struct Lifetime(Arc<AtomicBool>);

impl Daemon {
    pub(crate) fn new(command: Command) -> Self {
        Self { command, chores: Vec::new() }
    }

    pub(crate) fn accompany(&mut self, chore: impl FnOnce(&Lifetime) + Send + 'static) {
        self.chores.push(Box::new(chore));
    }

    /// Becomes the daemon, and leaves the chores to its companion. Returns only if that fails.
    /// No other thread may be running Rust code.
    #[allow(unsafe_code)]
    pub(crate) fn exec(mut self) -> io::Error {
        let daemon = getpid();
        if self.chores.is_empty() {
            return self.command.exec();
        }
        // SAFETY: a launcher's threads are scoped, so by now none is left to hold a lock. Those that
        // a Python application began on import hold none of ours, and the child runs no Python.
        match unsafe { fork() } {
            Err(error) => error.into(),
            Ok(side) if side.is_parent() => self.command.exec(),
            Ok(_) => {
                if set_pdeathsig(Signal::SIGKILL).is_ok() && getppid() == daemon {
                    let threads = start(self.chores, &Lifetime::default());
                    threads.into_iter().for_each(|thread| _ = thread.join());
                }
                // SAFETY: always. It skips exit handlers, which an interpreter around us may have set.
                unsafe { nix::libc::_exit(0) }
            }
        }
    }

    /// For tests, which run the chores on threads of their own process.
    pub fn spawn(mut self, output: &File) -> io::Result<Spawned> {
        let child = self.command.stdout(output.try_clone()?).stderr(output.try_clone()?).spawn()?;
        let lifetime = Lifetime::default();
        start(self.chores, &lifetime);
        Ok(Spawned { child, lifetime })
    }
}

fn start(chores: Vec<Chore>, lifetime: &Lifetime) -> Vec<JoinHandle<()>> {
    let start = |chore: Chore| {
        let lifetime = lifetime.clone();
        thread::spawn(move || chore(&lifetime))
    };
    chores.into_iter().map(start).collect()
}

impl Spawned {
    pub fn id(&self) -> u32 {
        self.child.id()
    }
}

impl Drop for Spawned {
    fn drop(&mut self) {
        self.lifetime.end();
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl Lifetime {
    /// Runs `chore` for as long as `work` takes.
    pub(crate) fn during<T>(chore: impl FnOnce(&Lifetime) + Send, work: impl FnOnce() -> T) -> T {
        let lifetime = Lifetime::default();
        thread::scope(|scope| {
            scope.spawn(|| chore(&lifetime));
            let outcome = work();
            lifetime.end();
            outcome
        })
    }

    pub(crate) fn lasts(&self) -> bool {
        !self.0.load(Ordering::Relaxed)
    }

    fn end(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
