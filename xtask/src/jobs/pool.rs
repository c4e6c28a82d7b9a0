//! The kinds of jobs, and the part of the machine that each gets.

use std::ffi::OsStr;
use std::process::Command;

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

/// Most tests with deadlines start a small cluster and then wait. With this many cores each, its
/// failure detectors do not fire.
const CORES_PER_SLOT: usize = 2;
/// For each slot of [`Pool::Quiet`], the other tests with deadlines keep off this many cores.
const CORES_PER_QUIET_SLOT: usize = 5;
/// There is one such slot for this many cores of the machine.
const MACHINE_PER_QUIET_SLOT: usize = 16;
/// How many quick tests of one program run at once, and how many of those count as one slot.
const QUICK_TESTS: usize = 8;
const QUICK_TESTS_PER_SLOT: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pool {
    /// Tests with deadlines.
    Timed,
    /// Tests that a crowded core can fail.
    Quiet,
    /// Tests that even the builds and the simulations can fail. They start when all other jobs have ended.
    Last,
    /// Jobs that run cargo in the tests' folder, where it builds one thing at a time.
    Cargo,
    /// Jobs that run cargo in a folder of their own, and so wait for no other build.
    Apart,
    /// Tests that keep cores busy, and have no deadlines.
    Compute,
}

impl Pool {
    pub(super) const COUNT: usize = 6;

    pub(crate) fn slots(self) -> usize {
        match self {
            Self::Timed => (shared_cores().len() / CORES_PER_SLOT).max(1),
            Self::Quiet => cores().len() / MACHINE_PER_QUIET_SLOT,
            Self::Last => (cores().len() / (2 * CORES_PER_QUIET_SLOT)).max(1),
            Self::Cargo => 1,
            Self::Apart | Self::Compute => (cores().len() / 8).max(1),
        }
    }

    /// A command that runs `program` as this pool's jobs run.
    pub(super) fn command(self, program: &OsStr) -> Command {
        let shared = Vec::from_iter(shared_cores().iter().map(usize::to_string)).join(",");
        let [wrapper, options @ ..] = match self {
            Self::Quiet | Self::Last => return Command::new(program),
            Self::Timed => ["taskset", "--cpu-list", &shared],
            // Other jobs wait for these, so they come before the simulations.
            Self::Cargo | Self::Apart => ["nice", "--adjustment", "15"],
            // The kernel counts a core with only such work as idle, and takes it away at once.
            Self::Compute => ["chrt", "--idle", "0"],
        };
        let mut command = Command::new(wrapper);
        command.args(options).arg(program);
        command
    }
}

/// How many quick tests of a program run at once.
pub(crate) fn quick_tests_at_once() -> usize {
    cores().len().min(QUICK_TESTS)
}

/// The slots of [`Pool::Timed`] that they take together.
pub(crate) fn quick_test_slots() -> usize {
    quick_tests_at_once().div_ceil(QUICK_TESTS_PER_SLOT)
}

/// Those that this process may use.
fn cores() -> Vec<usize> {
    let allowed = sched_getaffinity(Pid::from_raw(0)).expect("a process has cores");
    (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect()
}

fn shared_cores() -> Vec<usize> {
    cores().split_off(Pool::Quiet.slots() * CORES_PER_QUIET_SLOT)
}
