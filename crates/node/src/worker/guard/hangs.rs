//! Restarts a worker whose engine hangs outside the application's functions.
//!
//! An eviction does not end such a process, so input that causes the hang would take one worker after
//! another for good. The time is charged as a call's is, so a stopped or starved thread never counts as hung.

use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use epochwright_cluster::{ControlRecord, TUNING as CLUSTER_TUNING};
use epochwright_log::Stream;

use super::CallGuard;
use super::watchdog::{Usage, replace_process};
use crate::tuning::TUNING;

/// Only the engine's thread writes it.
#[derive(Default)]
pub(super) struct EngineProgress {
    /// The calls, and the turns of its loop, that it has finished.
    count: AtomicU64,
    /// For how many times a call's limit that may stand still. At zero it is not watched.
    patience: AtomicU32,
}

impl EngineProgress {
    pub(super) fn advance(&self) {
        self.count.store(self.count.load(Relaxed) + 1, Relaxed);
    }
}

/// Watches the thread that has started it, until it is dropped.
pub(in crate::worker) struct HangWatch(Arc<CallGuard>);

impl HangWatch {
    pub(in crate::worker) fn start(guard: &Arc<CallGuard>) -> anyhow::Result<Self> {
        let stat = File::open("/proc/thread-self/stat").context("a worker needs Linux's /proc")?;
        let watched = Arc::clone(guard);
        thread::Builder::new().name("hangs".into()).spawn(move || {
            let used = await_hang(&watched, &stat);
            report_and_restart(watched, used)
        })?;
        Ok(Self(Arc::clone(guard)))
    }

    /// Call it in each turn of the engine's loop, with [`Worker::hang_patience`](epochwright_cluster::worker::Worker::hang_patience).
    pub(in crate::worker) fn turn(&self, patience: u32) {
        self.0.progress.advance();
        self.0.progress.patience.store(patience, Relaxed);
    }
}

impl Drop for HangWatch {
    fn drop(&mut self) {
        self.turn(0);
    }
}

/// Returns the time that the hang has taken.
fn await_hang(guard: &CallGuard, stat: &File) -> Duration {
    let tick = CLUSTER_TUNING.detection.pulse;
    let unit = TUNING.guard.min_hang.max(*guard.limits.call_time);
    let (mut last_count, mut last_cpu, mut used) = (0, Duration::ZERO, Duration::ZERO);
    loop {
        thread::sleep(tick);
        let Some(usage) = Usage::read(stat) else { continue };
        let patience = guard.progress.patience.load(Relaxed);
        let count = guard.progress.count.load(Relaxed);
        if count != last_count || patience == 0 || guard.slot.read().is_some() {
            used = Duration::ZERO;
        } else {
            // A guest's kernel may count a pause of the whole machine as CPU time.
            used += if usage.is_asleep { tick } else { (usage.cpu - last_cpu).min(tick) };
            if used >= unit * patience {
                return used;
            }
        }
        (last_count, last_cpu) = (count, usage.cpu);
    }
}

fn report_and_restart(guard: Arc<CallGuard>, used: Duration) {
    let record = ControlRecord::Hang(guard.slot.view.load(Relaxed)).encode();
    let (done, reported) = mpsc::channel();
    // Report on a new thread, because the engine may hold any lock.
    let _ = thread::Builder::new().spawn(move || {
        tracing::error!(?used, "the engine hangs outside any function, so this worker restarts");
        let append = || guard.log.append(Stream::Control, record.clone().into());
        while guard.runtime.block_on(async { append().await }).is_err() {
            thread::sleep(TUNING.guard.report_retry_pause);
        }
        done.send(())
    });
    let _ = reported.recv_timeout(TUNING.guard.report_timeout);
    replace_process()
}
