//! Tells the caller how a run is going, while other threads do the work.

use std::ops::ControlFlow;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use crate::history::Micros;
use crate::load::Sender;
use crate::progress::{Phase, Progress};

const EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Watcher<'a> {
    sender: &'a Sender,
    watch: &'a mut dyn FnMut(&Progress) -> ControlFlow<()>,
    phase: Phase,
    phase_start: Micros,
    pub halted_at: Option<Micros>,
    pub last_trouble: Option<String>,
}

impl<'a> Watcher<'a> {
    pub(crate) fn new(
        sender: &'a Sender,
        watch: &'a mut dyn FnMut(&Progress) -> ControlFlow<()>,
    ) -> Self {
        let phase = Phase::SetUp;
        Self { sender, watch, phase, phase_start: 0, halted_at: None, last_trouble: None }
    }

    pub(crate) fn begin(&mut self, phase: Phase, start: Micros) {
        if phase != self.phase {
            (self.phase, self.phase_start) = (phase, start);
        }
    }

    /// Runs `work` on another thread, and reports on this one until it is finished.
    pub(crate) fn during<T: Send>(
        &mut self,
        total: u64,
        done: impl Fn() -> u64,
        work: impl FnOnce() -> T + Send,
    ) -> T {
        let (finished, outcome) = channel();
        thread::scope(|scope| {
            scope.spawn(move || finished.send(work()).is_ok());
            loop {
                let outcome = outcome.recv_timeout(EVERY);
                if total > 0 {
                    self.report(done().min(total), total);
                }
                match outcome {
                    Err(RecvTimeoutError::Timeout) => {}
                    outcome => return outcome.expect("the work does not panic"),
                }
            }
        })
    }

    fn report(&mut self, done: u64, total: u64) {
        let Sender { tally, clock, .. } = self.sender;
        let now = clock.now();
        let mut counts = tally.counts.lock();
        let recent = &counts.commit_latency;
        let progress = Progress {
            phase: self.phase,
            done,
            total,
            elapsed: Duration::from_micros(now.saturating_sub(self.phase_start)),
            committed: counts.committed,
            aborted: counts.aborted,
            refused: counts.refused,
            recent_p99: (!recent.is_empty())
                .then(|| Duration::from_micros(recent.value_at_quantile(0.99))),
            trouble: tally.trouble.lock().take(),
        };
        counts.commit_latency.reset();
        drop(counts);

        if (self.watch)(&progress).is_break() {
            tally.halt();
            self.halted_at.get_or_insert(now);
        }
        self.last_trouble = progress.trouble.or(self.last_trouble.take());
    }
}
