//! Keeps the engine thread off a CPU that is overloaded with interrupts.
//!
//! A disk or a network card with one queue interrupts one CPU, and a thread on that CPU then runs
//! at a third of its speed. Unless the kernel was built to account for interrupt time, its
//! scheduler does not notice and leaves the thread there. One slow engine delays all the others.

use std::sync::Arc;
use std::{fs, io, thread};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, getpid, gettid};
use parking_lot::Mutex;

use crate::tuning::TUNING;

/// A CPU's number, and the clock ticks that it has spent on interrupts.
type Ticks = (usize, f64);

/// Manages the calling thread's affinity from now on, within the CPUs that its process may use. Returns the CPUs
/// that it leaves the thread, and keeps that list up to date.
pub(super) fn avoid() -> Arc<Mutex<Vec<usize>>> {
    let engine = gettid();
    let usable = Arc::new(Mutex::new(sched_getaffinity(engine).map_or(vec![], |it| listed(&it))));
    let kept = Arc::clone(&usable);
    let give_up = |error: io::Error| tracing::debug!(%error, "cannot set the engine's affinity, so it may run on any CPU");
    let work = move || steer(engine, &kept).unwrap_or_else(give_up);
    thread::Builder::new().name("interrupts".into()).spawn(work).map_or_else(give_up, drop);
    usable
}

pub(super) fn listed(cpus: &CpuSet) -> Vec<usize> {
    (0..CpuSet::count()).filter(|cpu| cpus.is_set(*cpu) == Ok(true)).collect()
}

fn steer(engine: Pid, usable: &Mutex<Vec<usize>>) -> io::Result<()> {
    let read = || fs::read_to_string("/proc/stat").map(|stat| parse(&stat));
    let (mut before, mut recent, mut avoided) = (read()?, Vec::new(), Vec::new());
    loop {
        thread::sleep(TUNING.interrupts.interval);
        let mut allowed = sched_getaffinity(getpid())?;
        let totals = read()?;
        let of = |all: &[Ticks], one| all.iter().find(|it| it.0 == one).map_or(0.0, |it| it.1);
        let fade = |&(one, total): &Ticks| {
            (one, of(&recent, one) * TUNING.interrupts.decay + total - of(&before, one))
        };
        recent = totals.iter().map(fade).collect();
        before = totals;

        let is_allowed = |(cpu, _): &&Ticks| allowed.is_set(*cpu) == Ok(true);
        let overloaded = overloaded(recent.iter().filter(is_allowed).copied().collect());
        overloaded.iter().try_for_each(|cpu| allowed.unset(*cpu))?;
        let left = listed(&allowed);
        *usable.lock() = left;
        if overloaded != avoided {
            sched_setaffinity(engine, &allowed)?;
            avoided = overloaded;
        }
    }
}

fn parse(stat: &str) -> Vec<Ticks> {
    let cpu = |line: &str| {
        let (number, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
        let hard_and_soft = columns.split(' ').skip(5).take(2).flat_map(str::parse::<f64>);
        Some((number.parse().ok()?, hard_and_soft.sum()))
    };
    stat.lines().filter_map(cpu).collect()
}

fn overloaded(mut ticks: Vec<Ticks>) -> Vec<usize> {
    ticks.sort_by(|a, b| b.1.total_cmp(&a.1));
    let median = ticks.get(ticks.len() / 2).map_or(0.0, |(_, ticks)| *ticks);
    let worst = ticks.iter().take(ticks.len() / TUNING.interrupts.avoid_one_in);
    worst
        .filter(|(_, ticks)| {
            *ticks > median * TUNING.interrupts.threshold.0 + TUNING.interrupts.threshold.1
        })
        .map(|it| it.0)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn overloaded_of(cpus: usize, soft_ticks: fn(usize) -> u32) -> Vec<usize> {
        let line = |n| format!("cpu{n} 9000 0 900 9000 90 1 {} 9 0 0\n", soft_ticks(n));
        let lines = String::from_iter((0..cpus).map(line));
        overloaded(parse(&format!("cpu  9 9 9 9 9 9999 9999 9 0 0\n{lines}intr 9 9\n")))
    }

    #[test]
    fn only_a_few_that_stand_out_on_a_large_machine_are_avoided() {
        assert_eq!(overloaded_of(32, |n| if n == 7 { 500 } else { 40 }), [7]);
        assert_eq!(overloaded_of(32, |n| if n < 5 { 500 + n as u32 } else { 40 }), [4, 3]);
        assert!(overloaded_of(8, |n| if n == 7 { 500 } else { 40 }).is_empty());
        assert!(overloaded_of(32, |n| 500 + n as u32).is_empty());
        assert!(overloaded_of(32, |n| if n == 7 { 5 } else { 0 }).is_empty());
    }
}
