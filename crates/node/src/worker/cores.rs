//! Gives each engine of a machine its own CPUs to wake on.
//!
//! A hub wakes all its spokes at once. If any other thread is running just then, the kernel puts two engines on one
//! CPU, and leaves them there although that thread soon ends. The whole cluster then waits for the second engine.
//!
//! So while an engine sleeps in a step, it may use only its share of the CPUs. It also asks for a short time slice,
//! with which Linux 6.12 and later let it go ahead of a thread that it finds there. While it is awake it may use
//! all, so the kernel can still move it, and the threads and processes that it starts are not confined.
//!
//! That is done only where a hub has spokes, and the machine has a CPU for each worker. A cluster on one machine shares
//! its CPUs with the log, the gateways and the store. `journal/own-cores.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::{Member, View};
use epochwright_engine::WorkerIndex;
use nix::libc;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;
use parking_lot::Mutex;

use super::interrupts;
use crate::tuning::TUNING;

/// Only the engine's thread may use it.
pub(super) struct Cores {
    /// The CPUs that the engine may use, once those are known.
    usable: Arc<Mutex<Vec<usize>>>,
    place: Option<Place>,
}

/// A worker's number among the members on its machine, and how many those are.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Place {
    number: usize,
    count: usize,
}

impl Cores {
    pub(super) fn of_this_thread() -> Self {
        Self { usable: interrupts::avoid(), place: None }
    }

    pub(super) fn follow(&mut self, view: &View, me: Option<WorkerIndex>) {
        let had_own = self.has_own();
        self.place = me.and_then(|me| Place::of(&view.members, me.into()));
        if self.has_own() != had_own {
            set_time_slice(if had_own { Duration::ZERO } else { TUNING.cores.time_slice });
        }
    }

    pub(super) fn has_own(&self) -> bool {
        self.place.is_some_and(|place| !place.share(&self.usable.lock()).is_empty())
    }

    /// The thread wakes from `sleep` on one of its own CPUs, if it has any.
    pub(super) fn wake_on_own<T>(&self, sleep: impl FnOnce() -> T) -> T {
        let is_confined = self.place.is_some_and(|it| keep_to(it.share(&self.usable.lock())));
        let slept = sleep();
        if is_confined {
            keep_to(&self.usable.lock());
        }
        slept
    }
}

impl Place {
    /// `None` if the worker is alone on its machine, or the machine is the only one.
    fn of(members: &[Member], me: usize) -> Option<Self> {
        let near = |some: &[Member]| {
            some.iter().filter(|other| other.machine() == members[me].machine()).count()
        };
        let (number, count) = (near(&members[..me]), near(members));
        (1 < count && count < members.len()).then_some(Self { number, count })
    }

    /// It is empty unless there are enough for all.
    fn share(self, cpus: &[usize]) -> &[usize] {
        let start = |number| number * cpus.len() / self.count;
        if cpus.len() < self.count {
            &[]
        } else {
            &cpus[start(self.number)..start(self.number + 1)]
        }
    }
}

/// Returns whether the calling thread now keeps to these CPUs.
fn keep_to(cpus: &[usize]) -> bool {
    let mut set = CpuSet::new();
    !cpus.is_empty()
        && cpus.iter().all(|cpu| set.set(*cpu).is_ok())
        && sched_setaffinity(Pid::from_raw(0), &set).is_ok()
}

/// Zero is the kernel's default. It does nothing on an older kernel, or to a thread with a special policy.
#[allow(unsafe_code, reason = "no crate wraps these calls")]
pub(super) fn set_time_slice(slice: Duration) {
    let size = size_of::<libc::sched_attr>();
    // SAFETY: The attributes are plain numbers, and both calls touch only their `size` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use epochwright_engine::Secret;
    use nix::sched::sched_getaffinity;

    use super::*;

    fn members(machines: &str) -> Vec<Member> {
        let member = |(n, machine)| Member {
            name: format!("w{n}"),
            incarnation: n,
            address: format!("{machine}:{n}"),
            ..Member::default()
        };
        (0..).zip(machines.chars()).map(member).collect()
    }

    fn shares(machines: &str, cpus: &[usize]) -> Vec<Vec<usize>> {
        let share = |me| Place::of(&members(machines), me).map(|it| it.share(cpus).to_vec());
        (0..machines.len()).map(|me| share(me).unwrap_or_default()).collect()
    }

    #[test]
    fn the_workers_of_a_hub_divide_the_cpus_if_there_are_enough() {
        assert_eq!(shares("aabbb", &[2, 3, 7]), [&[2][..], &[3, 7], &[2], &[3], &[7]]);
        assert_eq!(shares("aaabbc", &[0, 1]), [&[][..], &[], &[], &[0], &[1], &[]]);
        assert_eq!(shares("aa", &[0, 1]), [[]; 2]);
    }

    #[test]
    fn an_engine_is_confined_only_while_it_sleeps() {
        let allowed = || interrupts::listed(&sched_getaffinity(Pid::from_raw(0)).unwrap());
        let (all, mut cores) = (allowed(), Cores::of_this_thread());
        let view = epochwright_cluster::next_view(None, members("aab"), 8, Secret::PUBLIC);
        cores.follow(&view, Some(1));
        assert_eq!(cores.wake_on_own(allowed), all[all.len() / 2..]);
        assert_eq!(allowed(), all);
        cores.follow(&view, None);
        assert_eq!(cores.wake_on_own(allowed), all);
    }
}
