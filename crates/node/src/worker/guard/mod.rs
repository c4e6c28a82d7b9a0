//! Protects the worker from application code that hangs or crashes.
//!
//! The engine thread records which call it is running (`monitor`). If that call runs too long or
//! takes too much memory, the `watchdog` notices. If it faults, aborts or exits, a handler
//! (`crash_handlers`) suspends the thread and tells the watchdog. The watchdog appends a crash
//! report to the control log, and only then restarts the program in the same process. So the next
//! view already has a quarantine decision. SIGKILL cannot be caught, so the next start finds the
//! call in a `crash_marker` instead. If the call itself sends that signal, the `exit_trap` shows it.
//! Each of the other `threads` has a mark that tells whether the application started it.
//! A run that is slow, or hangs on a guess, is first given to the `interrupter`. The time between calls is watched by `hangs`.
//!
//! This is not isolation. Code that corrupts the worker's memory without faulting is not caught.

mod charges;
mod crash_handlers;
mod crash_marker;
mod exit_trap;
mod hangs;
mod interrupter;
mod monitor;
mod threads;
mod watchdog;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use epochwright_cluster::worker::Observation;
use epochwright_cluster::{ControlRecord, CrashKind, CrashReport};
use epochwright_engine::{Application, FunctionId, Monitor, RequestHash, Running};
use epochwright_log::{Log, Stream};
pub(super) use hangs::HangWatch;
pub(crate) use threads::mark_runtime_threads;
use tokio::runtime::Handle;
pub(super) use watchdog::{IS_STOPPING, Usage, replace_process};

use self::crash_marker::CrashMarker;
use self::monitor::CallMonitor;
pub(super) use self::monitor::{cpu_time, log_panics};
use super::helpers::Pool;
use super::metrics::Metrics;
use crate::health::HealthReporter;
use crate::tuning::TUNING;

#[derive(Clone, Copy, clap::Args)]
pub(super) struct Limits {
    /// The CPU time plus sleep after which a call counts as hung. All its runs together may take 8 times this
    #[arg(long, env = "EPOCHWRIGHT_CALL_TIME", default_value = "2s", value_name = "DURATION")]
    call_time: humantime::Duration,
    /// How much the worker's memory may grow during one call
    #[arg(long, env = "EPOCHWRIGHT_CALL_MEMORY", default_value_t = 1024, value_name = "MIB")]
    call_memory: u64,
    /// Run one in this many transactions twice, to detect non-deterministic code; 0 turns this off
    #[arg(long, env = "EPOCHWRIGHT_REPEAT_ONE_IN", default_value_t = 997, value_name = "RUNS")]
    repeat_one_in: u32,
    /// A call whose functions run for longer than this is logged, with its request ID
    #[arg(long, env = "EPOCHWRIGHT_SLOW_CALL", default_value = "50ms", value_name = "DURATION")]
    slow_call: humantime::Duration,
    /// The most processes in which slow functions run, of which one function may use half. With 0 they run in
    /// the worker, and hold up all calls [default: 8 in Rust, 0 in Python]
    #[arg(long, env = "EPOCHWRIGHT_HELPERS", value_name = "PROCESSES")]
    helpers: Option<u16>,
}

impl Limits {
    pub(super) fn is_passed(&self, time: Duration, grown_mib: u64) -> Option<CrashKind> {
        if time > *self.call_time {
            Some(CrashKind::Hung)
        } else {
            (grown_mib > self.call_memory).then_some(CrashKind::OverMemoryLimit)
        }
    }
}

/// The call that is running. Only the engine thread writes it, so relaxed stores are enough.
#[derive(Default)]
#[repr(C)]
struct CallSlot {
    /// The request's hash: the low half, then the high half.
    request: [AtomicU64; 2],
    /// The function's ID, or a value out of range if it is unknown.
    function: AtomicU64,
    view: AtomicU64,
    /// 0 between runs. Otherwise the run's number, shifted above two flag bits.
    run: AtomicU64,
}

impl CallSlot {
    fn read(&self) -> Option<(u64, Running)> {
        let run = Some(self.run.load(Relaxed)).filter(|run| *run != 0)?;
        let [low, high] = self.request.each_ref().map(|half| u128::from(half.load(Relaxed)));
        let request = RequestHash(high << 64 | low);
        let function = self.function.load(Relaxed).try_into().ok().map(FunctionId);
        Some((
            run,
            Running { request, function, suspect: run & 2 != 0, is_isolated_retry: run & 1 != 0 },
        ))
    }

    fn enter(&self, number: u64, running: Running) {
        self.request[0].store(running.request.0 as u64, Relaxed);
        self.request[1].store((running.request.0 >> 64) as u64, Relaxed);
        self.function.store(running.function.map_or(u64::MAX, |id| id.0.into()), Relaxed);
        let standing = u64::from(running.suspect) << 1 | u64::from(running.is_isolated_retry);
        self.run.store(number << 2 | standing, Relaxed);
    }

    fn leave(&self) {
        self.run.store(0, Relaxed);
    }

    fn crash_report(&self, running: Running, crash_kind: CrashKind, worker: &str) -> CrashReport {
        let Running { request, function, is_isolated_retry, .. } = running;
        let view = self.view.load(Relaxed);
        CrashReport {
            request,
            function,
            crash_kind,
            is_isolated_retry,
            worker: worker.into(),
            view,
            reach: 0,
            was_predicted: false,
            was_looking_ahead: false,
        }
    }
}

pub(super) struct CallGuard {
    worker: String,
    pub(super) limits: Limits,
    log: Arc<dyn Log>,
    pub(super) application: Arc<dyn Application>,
    runtime: Handle,
    slot: CallSlot,
    progress: hangs::EngineProgress,
    /// See [`Monitor::reached`].
    reach: AtomicU32,
    /// See [`Monitor::looks_ahead`].
    is_looking_ahead: AtomicBool,
    /// How often the run has been [given a guess](Monitor::predicted).
    guesses: AtomicU32,
    /// See [`Monitor::may_be_stale`].
    may_be_stale: AtomicBool,
    /// The last run that was told to stop.
    interrupted: AtomicU64,
    /// The last that was so told because it is slow, and the last that [never is](Monitor::stays).
    moved: AtomicU64,
    staying: AtomicU64,
    /// Counts the engine's waits for helpers, and is odd during one.
    helper_waits: AtomicU64,
    charged: charges::Charges,
    /// The present view's replay is over.
    has_recovered: AtomicBool,
    /// The [mark](threads::Mark) of the latest isolated retry.
    retry_mark: AtomicU64,
    crash_marker: CrashMarker,
    crash_marker_epochs: AtomicU32,
}

impl CallGuard {
    /// Helpers keep a slow function from delaying others. They are off for Python, whose processes keep state
    /// outside a dialogue. Turn them on once all its tests pass in helpers: see journal/slow-functions.md.
    pub(super) fn max_helpers(&self) -> usize {
        self.limits.helpers.unwrap_or(if self.application.is_interpreted() { 0 } else { 8 }).into()
    }

    /// First reports the call, if any, that was running when the previous process was killed.
    pub(super) async fn new(
        worker: String,
        limits: Limits,
        folder: &Path,
        log: Arc<dyn Log>,
        application: Arc<dyn Application>,
    ) -> Arc<Self> {
        let crash_marker = CrashMarker::open(folder);
        if let Some((_, running)) = crash_marker.read() {
            report_crash(&*log, crash_marker.crash_report(running, CrashKind::Killed, &worker))
                .await;
            crash_marker.leave();
        }
        let (slot, reach, charged, guesses, interrupted, crash_marker_epochs) = Default::default();
        let runtime = Handle::current();
        Arc::new(Self {
            worker,
            limits,
            log,
            runtime,
            slot,
            progress: hangs::EngineProgress::default(),
            reach,
            is_looking_ahead: false.into(),
            charged,
            guesses,
            may_be_stale: AtomicBool::new(false),
            interrupted,
            moved: AtomicU64::new(0),
            staying: AtomicU64::new(0),
            helper_waits: AtomicU64::new(0),
            application,
            has_recovered: false.into(),
            retry_mark: threads::RUNTIME.into(),
            crash_marker,
            crash_marker_epochs,
        })
    }

    pub(super) fn monitor(self: &Arc<Self>, metrics: Metrics) -> std::io::Result<Box<dyn Monitor>> {
        Ok(Box::new(CallMonitor::install(Arc::clone(self), metrics, Pool::start(self)?)))
    }

    /// The running call is not charged for that, since its helper has limits of its own.
    pub(super) fn wait_for_helper<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.helper_waits.fetch_add(1, Relaxed);
        let waited = wait();
        self.helper_waits.fetch_add(1, Relaxed);
        waited
    }

    /// Must be called on the engine's thread.
    pub(super) fn start(self: &Arc<Self>, health: HealthReporter) -> anyhow::Result<()> {
        crash_handlers::set(Arc::clone(self))?;
        watchdog::start(Arc::clone(self), health)
    }

    /// Must be called on the engine's thread, before it starts threads for the runtime.
    pub(super) fn end_calls(&self) {
        threads::mark(threads::RUNTIME);
    }

    /// For a fault that is the machine's, whichever call is running.
    pub(super) fn restart_without_blame(&self, variables: &[(&str, &str)]) -> ! {
        self.crash_marker.leave();
        watchdog::replace_process_with(variables)
    }

    /// Each run of the next epochs leaves a crash marker.
    pub(super) fn keep_crash_markers(&self) {
        self.crash_marker_epochs.store(TUNING.guard.crash_marker_epochs, Relaxed);
    }

    pub(super) fn observe(&self, observation: &Observation) {
        match observation {
            Observation::View(view) => {
                self.slot.view.store(view.number, Relaxed);
                self.has_recovered.store(false, Relaxed);
                self.crash_marker.view.store(view.number, Relaxed);
                self.keep_crash_markers();
            }
            Observation::Recovered(_) => self.has_recovered.store(true, Relaxed),
            Observation::Epoch { .. } => {
                self.crash_marker_epochs
                    .store(self.crash_marker_epochs.load(Relaxed).saturating_sub(1), Relaxed);
            }
            _ => {}
        }
    }
}

async fn report_crash(log: &dyn Log, crash_report: CrashReport) {
    let record = ControlRecord::CrashReport(crash_report.clone()).encode();
    while log.append(Stream::Control, record.clone().into()).await.is_err() {
        tokio::time::sleep(TUNING.guard.report_retry_pause).await;
    }
    let CrashReport { request, crash_kind, is_isolated_retry, was_predicted, view, .. } =
        crash_report;
    let request = format_args!("{:016x}", request.0 as u64);
    tracing::warn!(%request, was_predicted, ?crash_kind, is_isolated_retry, view, "reported the call that this worker was running");
}
