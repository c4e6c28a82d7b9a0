//! The engine thread's part of the guard. It records which call is running, reports
//! non-deterministic code, and limits how often the application's panics are logged.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use epochwright_cluster::{ControlRecord, SlowCall};
use epochwright_engine::{Function, FunctionId, Helpers, Monitor, RequestHash, Running};
use epochwright_log::Stream;
use nix::time::ClockId;

use super::{CallGuard, Metrics, Pool, crash_handlers, exit_trap, threads};
use crate::tuning::TUNING;

thread_local! {
    pub(super) static IN_APPLICATION: Cell<bool> = const { Cell::new(false) };
    static LAST_REPORT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) struct CallMonitor {
    guard: Arc<CallGuard>,
    metrics: Metrics,
    helpers: Option<Pool>,
    started: Instant,
    runs: Cell<u64>,
    /// The thread's CPU time before a metered run.
    metered_from: Cell<Option<Duration>>,
    has_left_crash_marker: Cell<bool>,
    has_set_trap: Cell<bool>,
}

impl CallMonitor {
    pub(super) fn install(guard: Arc<CallGuard>, metrics: Metrics, helpers: Option<Pool>) -> Self {
        log_panics(false);
        let (runs, metered_from, has_left_crash_marker, has_set_trap) = Default::default();
        let started = Instant::now();
        Self {
            guard,
            metrics,
            helpers,
            started,
            runs,
            metered_from,
            has_left_crash_marker,
            has_set_trap,
        }
    }
}

/// Installs the panic hook. Panics of the runtime itself are reported as usual, except on this thread if it
/// `only_runs_functions`.
pub(in crate::worker) fn log_panics(only_runs_functions: bool) {
    IN_APPLICATION.set(only_runs_functions);
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !IN_APPLICATION.get() {
            usual(panic);
        } else if LAST_REPORT.get().is_none_or(|at| at.elapsed() > TUNING.guard.panic_log_interval)
        {
            LAST_REPORT.set(Some(Instant::now()));
            tracing::warn!(
                "a function {panic}\n(its call aborts, unless this run was speculative)"
            );
        }
    }));
}

pub(in crate::worker) fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("a thread can read its own clock").into()
}

impl Monitor for CallMonitor {
    fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    fn unix_micros(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
    }

    fn slow_time(&self) -> Duration {
        self.guard.limits.slow_call.into()
    }

    fn take_time_used(&self, request: RequestHash, took: Duration) -> u16 {
        let call_time = *self.guard.limits.call_time;
        // A tick in a short sleep stands for the sleeps that no tick has met.
        let watched = self.guard.charged.take(request).min(took + TUNING.guard.watchdog_tick);
        let metered = self.metered_from.take().map_or(Duration::ZERO, |from| {
            cpu_time().saturating_sub(from).max(TUNING.guard.shortest_run.min(call_time / 1000))
        });
        self.share_of_limit(watched.max(metered))
    }

    fn share_of_limit(&self, time: Duration) -> u16 {
        // Rounding at random keeps the sum of many small shares right.
        (1000.0 * time.div_duration_f64(*self.guard.limits.call_time) + rand::random::<f64>())
            as u16
    }

    fn helpers(&self) -> Option<Box<dyn Helpers>> {
        Some(Box::new(self.helpers.clone()?))
    }

    fn stays(&self) {
        self.guard.staying.store(self.guard.slot.run.load(Relaxed), Relaxed);
    }

    fn must_move(&self) -> bool {
        self.guard.is_moved()
    }

    fn meter(&self) {
        self.metered_from.set(Some(cpu_time()));
    }

    fn found_slow(&self, request: RequestHash, function: FunctionId, key: &str) {
        let record = ControlRecord::SlowCall(SlowCall { request, function, key: key.into() });
        let log = Arc::clone(&self.guard.log);
        self.guard.runtime.spawn(async move {
            if let Err(error) = log.append(Stream::Control, record.encode().into()).await {
                tracing::debug!(%error, "could not list a slow call");
            }
        });
    }

    fn enter(&self, running: Running) {
        if running.is_isolated_retry
            && !self.has_set_trap.replace(true)
            && let Err(error) = exit_trap::set()
        {
            tracing::warn!("a call that kills its own process cannot be set aside: {error:#}");
        }
        threads::mark(match running.is_isolated_retry {
            true => self.guard.retry_mark.fetch_add(1, Relaxed) + 1,
            false => threads::APPLICATION,
        });
        self.runs.update(|runs| runs + 1);
        if running.suspect || self.guard.crash_marker_epochs.load(Relaxed) > 0 {
            self.guard.crash_marker.enter(self.runs.get(), running);
            self.has_left_crash_marker.set(true);
        }
        self.guard.reach.store(0, Relaxed);
        self.guard.is_looking_ahead.store(false, Relaxed);
        self.guard.guesses.store(0, Relaxed);
        self.guard.may_be_stale.store(false, Relaxed);
        self.guard.slot.enter(self.runs.get(), running);
        IN_APPLICATION.set(true);
    }

    fn leave(&self) {
        IN_APPLICATION.set(false);
        // Another thread has crashed, so the call must not commit. The watchdog ends the process.
        while self.guard.slot.read().is_some_and(|(run, _)| crash_handlers::blames(run)) {
            std::thread::park();
        }
        self.guard.progress.advance();
        self.guard.slot.leave();
        if self.has_left_crash_marker.take() {
            self.guard.crash_marker.leave();
        }
    }

    fn reached(&self, reach: u32) {
        self.guard.reach.store(reach, Relaxed);
    }

    fn looks_ahead(&self) {
        self.guard.is_looking_ahead.store(true, Relaxed);
    }

    fn predicted(&self) {
        self.guard.guesses.store(self.guard.guesses.load(Relaxed) + 1, Relaxed);
    }

    fn may_be_stale(&self) {
        self.guard.may_be_stale.store(true, Relaxed);
    }

    fn is_interrupted(&self) -> bool {
        self.guard.is_interrupted()
    }

    fn repeat_one_in(&self) -> u32 {
        self.guard.limits.repeat_one_in
    }

    fn diverged(&self, function: &Function) {
        let function = function.to_string();
        if self.metrics.diverged(&function).is_power_of_two() {
            tracing::warn!(
                "{function}, or a function that it calls, is not deterministic: two runs on the same \
                 state differed. No reply will change, but its calls conflict more often, and an abort \
                 does not undo what it does outside its fields. Look for the system's clock or \
                 randomness, a hash map's order, IO or global state"
            );
        }
    }
}
