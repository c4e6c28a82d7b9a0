//! The counts and the log lines of reads. A read runs on one worker, so its last run has all its lines.

use std::time::Duration;

use crate::model::diagnostic::SizeLimit;
use crate::model::transaction::Transaction;
use crate::run::Run;
use crate::tuning::TUNING;
use crate::{CallReport, Detail, Diagnostic, Origin, Position, StatsByFunction};

use super::Context;

/// Those since the last epoch.
#[derive(Default)]
pub(super) struct ReadReports {
    pub(super) functions: StatsByFunction,
    pub(super) calls: Vec<CallReport>,
    bytes: usize,
}

impl ReadReports {
    pub(super) fn note_run(
        &mut self,
        Transaction { function, root, .. }: &Transaction,
        run: &mut Run,
        (took, position): (Duration, Position),
        cx: &Context,
    ) {
        let stats = self.functions.of(*function);
        (stats.runs, stats.time) = (stats.runs + 1, stats.time + took);
        let abort_code = run.outcome.as_ref().and_then(|it| Some(&it.as_ref().err()?.code));
        match abort_code {
            Some(code) => stats.add_aborts(code, 1),
            None => stats.reads += u64::from(run.outcome.is_some()),
        }
        let is_slow = took > cx.runner.slow_time;
        if !is_slow && (run.recording.is_empty() || run.outcome.is_none()) {
            return;
        }
        let slow = is_slow.then(|| Diagnostic::new(0, *function, root.name(), Detail::Slow(took)));
        let lines = run.recording.take().into_iter().filter(|_| run.outcome.is_some());
        let mut limit = SizeLimit::new(TUNING.diagnostics.epoch_bytes.saturating_sub(self.bytes));
        let kept = slow.into_iter().chain(lines.filter_map(|(_, line)| limit.apply(line)));
        let diagnostics = Vec::from_iter(kept.map(|diagnostic| (cx.state.me, diagnostic)));
        self.bytes += diagnostics.iter().map(|(_, diagnostic)| diagnostic.bytes()).sum::<usize>();
        self.calls.push(CallReport {
            origin: Origin::Read,
            position: run.outcome.is_some().then_some(position),
            abort_code: abort_code.cloned(),
            tracers: Vec::new(),
            diagnostics,
        });
    }
}
