//! Stops a run that is slow, so that it can move to a helper, or that does not end on a guess.
//!
//! The rest is for runs that cannot move, and would otherwise cost a recovery.
//! A function that ends on every real state may loop on a predicted row or on a guessed result. Stopping such
//! a run loses nothing: the engine fetches what it has touched, and runs it again on that.
//!
//! It may also loop on real rows that are stale, or do not fit together. Nearly every run may have such rows, and
//! very few loop on them. So that run gets most of its time first, and is then made again in the serial lane.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use epochwright_engine::{FunctionId, Running};

use super::CallGuard;

/// A run is stopped once it has used this part of a limit since its last guess. One without a guess is
/// stopped when this part of its time is left.
const PART: u32 = 4;
/// For this long afterwards, the function's runs of the same kind get only one tick of the watchdog, or
/// [`PART`] times what they had used before their last guess. So one that really computes is seldom stopped twice.
const IMPATIENCE: Duration = Duration::from_secs(60);

/// What a run has used.
#[derive(Clone, Copy, Default)]
pub(super) struct Used {
    pub(super) cpu: Duration,
    pub(super) mib: u64,
}

pub(super) struct Interrupter {
    guard: Arc<CallGuard>,
    /// To a thread of its own, since the application may wait for a lock that the run holds.
    requests: mpsc::SyncSender<()>,
    /// A run with its number of guesses, and what it had used when that was first seen.
    last_guess: ((u64, u32), Used),
    /// When a run of each function last used up its part, with a guess and without.
    stopped: BTreeMap<(Option<FunctionId>, bool), Instant>,
}

impl Interrupter {
    pub(super) fn start(guard: Arc<CallGuard>) -> std::io::Result<Self> {
        let ((requests, asked), shared) = (mpsc::sync_channel(1), Arc::clone(&guard));
        std::thread::Builder::new().name("interrupter".into()).spawn(move || {
            asked.iter().for_each(|()| shared.application.interrupt(&|| shared.is_interrupted()));
        })?;
        Ok(Self { guard, requests, last_guess: Default::default(), stopped: BTreeMap::new() })
    }

    /// For a run that has spent the last tick in functions, and not in the engine.
    pub(super) fn move_to_helper(&self, run: u64) {
        if self.guard.max_helpers() > 0 && self.guard.staying.load(Relaxed) != run {
            self.guard.moved.store(run, Relaxed);
            self.stop(run);
        }
    }

    fn stop(&self, run: u64) {
        self.guard.interrupted.store(run, SeqCst);
        let _ = self.requests.try_send(());
    }

    /// Takes each tick of a long run. It asks again and again, since a function may catch what stops it.
    pub(super) fn tick(&mut self, run: u64, Running { function, .. }: Running, used: Used) {
        let guesses = self.guard.guesses.load(Relaxed);
        let may_stop = guesses > 0 || self.guard.may_be_stale.load(Relaxed);
        if self.last_guess.0 != (run, guesses) || !may_stop {
            self.last_guess = ((run, guesses), used);
            return;
        }
        let (before, limits) = (self.last_guess.1, self.guard.limits);
        let (kind, parts) = ((function, guesses > 0), if guesses > 0 { 1 } else { PART - 1 });
        let has_used_part = used.cpu - before.cpu > *limits.call_time / PART * parts
            || used.mib.saturating_sub(before.mib) > limits.call_memory / u64::from(PART);
        if has_used_part {
            self.stopped.insert(kind, Instant::now());
        }
        let is_impatient = self.stopped.get(&kind).is_some_and(|at| at.elapsed() < IMPATIENCE);
        if has_used_part || is_impatient && used.cpu - before.cpu > before.cpu * PART {
            self.stop(run);
        }
    }
}

impl CallGuard {
    pub(super) fn is_moved(&self) -> bool {
        self.is_interrupted() && self.moved.load(Relaxed) == self.slot.run.load(Relaxed)
    }

    pub(super) fn is_interrupted(&self) -> bool {
        let run = self.interrupted.load(SeqCst);
        run != 0 && run == self.slot.run.load(Relaxed)
    }
}
