//! The thread that times each call, and restarts the process when a call exceeds a limit or
//! crashes.
//!
//! A call is charged the engine thread's CPU time, plus one tick each time that the thread is seen
//! asleep. A thread that is stopped, starved or waiting for a page is neither running nor asleep,
//! and a frozen watchdog counts no ticks. So wall-clock time alone never gets a call set aside.
//! It can only end a call's usual run on a starved worker, so that others commit before its isolated retry.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use epochwright_cluster::{CrashKind, CrashReport, EngineState, TUNING as CLUSTER_TUNING};
use epochwright_engine::Running;
use nix::sys::signal::{Signal, raise};
use nix::unistd::{SysconfVar, sysconf};

use super::interrupter::{Interrupter, Used};
use super::{CallGuard, crash_handlers, report_crash};
use crate::health::HealthReporter;
use crate::tuning::TUNING;

/// The kernel's statistics of the engine thread.
#[derive(Clone, Copy)]
pub(in crate::worker) struct Usage {
    pub(in crate::worker) is_asleep: bool,
    /// It has a CPU, or waits for one.
    is_runnable: bool,
    pub(in crate::worker) cpu: Duration,
    /// The resident memory of the whole process.
    resident_bytes: u64,
}

/// A run that has lasted for more than a tick.
struct SlowRun {
    opening: Usage,
    slept: Duration,
    /// Its CPU time and sleep so far.
    used: Duration,
    /// For how long it has had or wanted a CPU, and when it was last seen.
    runnable: Duration,
    seen: Instant,
    is_reported: bool,
}

/// Reports what the engine's thread is doing, so that a long step is not taken for a stuck one.
#[derive(Default)]
struct Pulse {
    /// Since the last report: the time, and whether a call was seen.
    elapsed: Duration,
    saw_call: bool,
    /// The thread's CPU time at the last report.
    cpu: Duration,
}

impl Pulse {
    fn tick(&mut self, is_in_call: bool, stat: &File, health: &HealthReporter) {
        self.elapsed += TUNING.guard.watchdog_tick;
        self.saw_call |= is_in_call;
        if self.elapsed >= CLUSTER_TUNING.detection.pulse
            && let Some(usage) = Usage::read(stat)
        {
            let is_computing = usage.is_runnable || usage.cpu > self.cpu;
            // A call that sleeps is charged for that, but one that is stopped is not.
            if self.saw_call && (is_computing || usage.is_asleep) {
                health.engine_seen(EngineState::Calling);
            } else if is_computing {
                health.engine_seen(EngineState::Computing);
            }
            *self = Self { cpu: usage.cpu, ..Self::default() };
        }
    }
}

pub(super) fn start(guard: Arc<CallGuard>, health: HealthReporter) -> anyhow::Result<()> {
    let stat = File::open("/proc/thread-self/stat").context("a worker needs Linux's /proc")?;
    let interrupter = Interrupter::start(Arc::clone(&guard))?;
    thread::Builder::new().name("watchdog".into()).spawn(move || {
        let (running, crash_kind) = watch(&guard, &stat, &health, interrupter);
        report_and_restart(guard, running, crash_kind)
    })?;
    Ok(())
}

fn watch(
    guard: &CallGuard,
    stat: &File,
    health: &HealthReporter,
    mut interrupter: Interrupter,
) -> (Running, CrashKind) {
    let mut pulse = Pulse::default();
    let (mut last_run, mut slow_run) = (0, None);
    // A run whose reach grows spends its time in the engine, and no helper would make it quicker.
    let (mut last_waits, mut opening_of_reach) = (0, None::<(u32, Usage)>);
    loop {
        thread::sleep(TUNING.guard.watchdog_tick);
        let present = guard.slot.read();
        crate::heap::pause_reserve(present.is_some_and(|(run, _)| run == last_run));
        pulse.tick(present.is_some(), stat, health);
        let Some((run, running)) = present else { continue };
        if crash_handlers::blames(run) {
            return (running, CrashKind::Crashed);
        }
        // The reading belongs to this run only if the run is still going afterwards.
        let usage = Usage::read(stat).filter(|_| guard.slot.read() == Some((run, running)));
        let (waits, reach) = (guard.helper_waits.load(Relaxed), guard.reach.load(Relaxed));
        let has_waited = std::mem::replace(&mut last_waits, waits) != waits || waits % 2 == 1;
        let is_new = std::mem::replace(&mut last_run, run) != run || has_waited;
        let earlier = opening_of_reach.filter(|(before, _)| *before == reach && !is_new);
        opening_of_reach = earlier.or(usage.map(|usage| (reach, usage)));
        if is_new {
            slow_run = None;
            if usage.is_some_and(|it| it.is_asleep) && waits.is_multiple_of(2) {
                guard.charged.add(running.request, TUNING.guard.watchdog_tick);
            }
            continue;
        }
        let Some(usage) = usage else { continue };
        if earlier.is_some_and(|(_, then)| usage.has_worked_since(then)) {
            interrupter.move_to_helper(run);
        }
        let SlowRun { opening, slept, used, runnable, seen, is_reported } =
            slow_run.get_or_insert(SlowRun {
                opening: usage,
                slept: Duration::ZERO,
                used: Duration::ZERO,
                runnable: Duration::ZERO,
                seen: Instant::now(),
                is_reported: false,
            });
        *slept += TUNING.guard.watchdog_tick * u32::from(usage.is_asleep);
        let before = std::mem::replace(used, usage.cpu - opening.cpu + *slept);
        guard.charged.add(running.request, used.saturating_sub(before));
        let grown_mib = usage.grown_mib(*opening);
        interrupter.tick(run, running, Used { cpu: usage.cpu - opening.cpu, mib: grown_mib });
        // A longer gap is a freeze.
        let gap =
            std::mem::replace(seen, Instant::now()).elapsed().min(10 * TUNING.guard.watchdog_tick);
        *runnable += gap * u32::from(usage.is_runnable);
        let is_starved = *runnable > *guard.limits.call_time * TUNING.guard.starved_call_times;
        let crash_kind = if let Some(passed) = guard.limits.is_passed(*used, grown_mib) {
            passed
        } else if is_starved
            && !running.suspect
            && !running.is_isolated_retry
            && guard.has_recovered.load(Relaxed)
        {
            CrashKind::Starved
        } else {
            continue;
        };
        if running.is_isolated_retry || !running.suspect {
            return (running, crash_kind);
        }
        if !std::mem::replace(is_reported, true) {
            tracing::error!(
                ?crash_kind,
                "a call is over its limit in a replay. It finished once and may have been answered, \
                 so it is left to run. If it never ends, the application is not deterministic"
            );
        }
    }
}

/// Reports the call and restarts the program, because a thread cannot be stopped from outside. The
/// process ID stays the same, so no supervisor is needed.
fn report_and_restart(guard: Arc<CallGuard>, running: Running, crash_kind: CrashKind) {
    let crash_report = guard.slot.crash_report(running, crash_kind, &guard.worker);
    // A run that is merely long needs its guesses, or it would find one entity at a time.
    let reach = guard.reach.load(Relaxed);
    let is_stuck = reach == 0 && crash_kind != CrashKind::Starved;
    let was_predicted = guard.guesses.load(Relaxed) > 0
        && (is_stuck || guard.is_interrupted() && !guard.is_moved());
    let was_looking_ahead = guard.is_looking_ahead.load(Relaxed);
    let crash_report = CrashReport { reach, was_predicted, was_looking_ahead, ..crash_report };
    let (done, reported) = mpsc::channel();
    // Report on a new thread, because the call may hold any lock.
    let reporter = Arc::clone(&guard);
    let _ = thread::Builder::new().spawn(move || {
        reporter.runtime.block_on(report_crash(&*reporter.log, crash_report));
        done.send(())
    });
    let _ = reported.recv_timeout(TUNING.guard.report_timeout);
    guard.crash_marker.leave();
    replace_process()
}

/// Set once the worker has been told to stop.
pub(in crate::worker) static IS_STOPPING: AtomicBool = AtomicBool::new(false);

/// Restarts the program with the same arguments. The cluster sees that as a crash.
pub(in crate::worker) fn replace_process() -> ! {
    replace_process_with(&[])
}

/// The same, with these variables added to its environment.
pub(super) fn replace_process_with(variables: &[(&str, &str)]) -> ! {
    crate::logging::flush();
    if IS_STOPPING.load(Relaxed) {
        // A new process would forget that, and take partitions again. `exit` would run the handler
        // that reports a call.
        let _ = raise(Signal::SIGKILL);
    }
    // `/proc/self/exe` works even if the file was replaced, but it changes the process's name, so
    // it is the fallback.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()));
    command.envs(variables.iter().copied());
    let mut words = std::env::args_os();
    let error = command.arg0(words.next().unwrap_or_default()).args(words).exec();
    tracing::error!(%error, "cannot restart this worker");
    std::process::abort();
}

impl Usage {
    pub(in crate::worker) fn grown_mib(self, earlier: Self) -> u64 {
        self.resident_bytes.saturating_sub(earlier.resident_bytes) >> 20
    }

    /// Whether the thread has computed or slept for most of a tick since then.
    fn has_worked_since(self, earlier: Self) -> bool {
        self.is_asleep && earlier.is_asleep
            || self.cpu - earlier.cpu > TUNING.guard.watchdog_tick / 2
    }

    /// The fields are those of proc_pid_stat(5), which counts them from 1.
    pub(in crate::worker) fn read(stat: &File) -> Option<Self> {
        let mut line = [0; 1024];
        let length = stat.read_at(&mut line, 0).ok()?;
        let (_, from_third) = str::from_utf8(&line[..length]).ok()?.rsplit_once(") ")?;
        let number = |field: usize| from_third.split(' ').nth(field - 3)?.parse::<u64>().ok();
        let unit = |name| u32::try_from(sysconf(name).ok()??).ok();
        Some(Self {
            is_asleep: from_third.starts_with('S'),
            is_runnable: from_third.starts_with('R'),
            cpu: Duration::from_secs(number(14)? + number(15)?) / unit(SysconfVar::CLK_TCK)?,
            resident_bytes: number(24)? * u64::from(unit(SysconfVar::PAGE_SIZE)?),
        })
    }
}
