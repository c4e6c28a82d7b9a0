//! Breaks each call's latency down into stages.
//!
//! A call passes a fixed series of points between its arrival and its reply. The gateway sees some
//! of them, and workers report the rest ([`Timing`]). A *stage* is the time between two consecutive
//! points, so a call's stages add up to exactly its time in this gateway.
//!
//! - The machines' clocks need not agree: see [`WorkerClock`].
//! - Where stages overlap, the earlier one is shortened. For example, if a worker reads a record
//!   before the gateway learns that it was appended, the append stage ends at the read.
//! - A point that was not reported gets the time of the next one that was.
//! - The calls of one submission and epoch whose replies arrive together are counted together, with
//!   the times of the first one's worker.

mod by_function;
mod histograms;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use epochwright_cluster::{EpochTimes, Timing, TimingFrame};
use epochwright_engine::Epoch;

pub(crate) use self::by_function::FunctionLatency;
pub(crate) use self::histograms::Histograms;
use crate::tuning::TUNING;

const STAGES: [&str; 17] = [
    "gateway",
    "append_wait",
    "input_append",
    "input_read",
    "epoch_wait",
    "deferred",
    "step_1",
    "step_2",
    "step_3",
    "step_4",
    "step_5",
    "step_6",
    "step_7",
    "step_8+",
    "apply",
    "cut_append",
    "reply",
];
/// The number of steps that have a stage of their own. The last stage includes all later steps.
const STEPS: usize = 8;

/// The spans of a trace, each with the first of its stages.
const SPANS: [(&str, &str); 6] = [
    ("input log", "append_wait"),
    ("wait for an epoch", "epoch_wait"),
    ("deferred", "deferred"),
    (EPOCH_SPAN, "step_1"),
    ("commit", "cut_append"),
    ("reply", "reply"),
];
/// The span in which functions run.
pub(crate) const EPOCH_SPAN: &str = "epoch";

/// When each stage began.
type StageStarts = [Instant; STAGES.len()];

/// Converts one worker's times to this gateway's clock, by assuming that the worker's fastest
/// recent frame took no time. The minimum network delay therefore counts as `input_read`, not as
/// `reply`.
#[derive(Default)]
pub(crate) struct WorkerClock {
    /// When the worker's clock read zero, and when that was last estimated.
    origin: Option<(Instant, Instant)>,
}

impl WorkerClock {
    pub(crate) fn convert(&mut self, frame: TimingFrame, now: Instant) -> Option<Timing<Instant>> {
        let latest = now.checked_sub(frame.sent)?;
        let drifted =
            |(origin, at): (Instant, Instant)| origin + (now - at) / TUNING.replies.max_clock_drift;
        let origin = self.origin.map_or(latest, |known| drifted(known).min(latest));
        self.origin = Some((origin, now));
        Some(frame.timing.map(|time| origin + time.min(frame.sent)))
    }
}

/// The times of a submission that the gateway itself observes. A resend does not change them.
pub(crate) struct SubmissionTimes {
    received: Instant,
    queued: Instant,
    sent: Option<Instant>,
    appended: Option<Instant>,
    /// The number of the first submission in the newest record that contains this one.
    record: u64,
    /// Where its newest [`Group`] is, unless that has been counted.
    group: usize,
}

impl SubmissionTimes {
    pub(crate) fn new(received: Instant, queued: Instant) -> Self {
        Self { received, queued, sent: None, appended: None, record: 0, group: 0 }
    }

    pub(crate) fn sent(&mut self, record: u64, now: Instant) {
        self.sent.get_or_insert(now);
        self.record = record;
    }

    pub(crate) fn appended(&mut self, now: Instant) {
        self.appended.get_or_insert(now);
    }
}

#[derive(Clone, Copy)]
struct Taken {
    epoch: Epoch,
    read: Instant,
    at: Instant,
}

/// Calls that were answered together.
struct Group {
    /// Their submission's number, and their epoch.
    key: (u64, Epoch),
    moments: StageStarts,
    calls: u64,
}

/// Combines the gateway's and the workers' times for each call.
#[derive(Default)]
pub(crate) struct CallTimer {
    /// When workers took each record into an epoch, by the number of the record's first submission, and the epoch.
    /// The records of one append may go to different epochs.
    taken: BTreeMap<(u64, Epoch), Taken>,
    /// When the gateway first knew of these cuts, and so of those before them.
    cuts_read: BTreeMap<Epoch, Instant>,
    answered: Vec<Group>,
}

impl CallTimer {
    pub(crate) fn record_timing(
        &mut self,
        timing: &Timing<Instant>,
        next_number: u64,
        now: Instant,
    ) {
        if let Timing::Taken { epoch, at, ref records } = *timing {
            for &(ticket, read) in records {
                let (record, _) = crate::in_flight::split_ticket(ticket, next_number);
                self.taken.entry((record, epoch)).or_insert(Taken { epoch, read, at });
            }
        }
        forget(&mut self.taken, |taken| now - taken.at);
    }

    pub(crate) fn cut_read(&mut self, epoch: Epoch, now: Instant) {
        self.cuts_read.entry(epoch).or_insert(now);
        forget(&mut self.cuts_read, |at| now - *at);
    }

    /// Records that one call of submission `number` was answered.
    pub(crate) fn answered(
        &mut self,
        number: u64,
        submission: &mut SubmissionTimes,
        epoch: &EpochTimes<Instant>,
        now: Instant,
    ) {
        let key = (number, epoch.epoch);
        match self.answered.get_mut(submission.group) {
            Some(group) if group.key == key => group.calls += 1,
            _ => {
                let moments = self.moments(submission, epoch, now);
                submission.group = self.answered.len();
                self.answered.push(Group { key, moments, calls: 1 });
            }
        }
    }

    /// Adds the answered calls to the histograms, after their replies have gone to their
    /// connections.
    pub(crate) fn finish(&mut self, histograms: &Histograms, now: Instant) {
        histograms.add(self.answered.drain(..).map(|Group { moments, calls, .. }| {
            let (mut stages, mut end) = ([Duration::ZERO; STAGES.len()], now);
            for (stage, began) in stages.iter_mut().zip(moments).rev() {
                if began < end {
                    (*stage, end) = (end - began, began);
                }
            }
            (stages, calls)
        }));
    }

    /// The stages of a call that is being answered, merged into fewer, for its trace.
    pub(crate) fn spans(
        &self,
        submission: &SubmissionTimes,
        epoch: &EpochTimes<Instant>,
        now: Instant,
    ) -> Vec<(&'static str, Range<Instant>)> {
        let (mut spans, mut end, mut began) = (Vec::new(), now, now);
        for (stage, moment) in STAGES.iter().zip(self.moments(submission, epoch, now)).rev() {
            began = began.min(moment);
            if let Some((name, _)) = SPANS.iter().find(|(_, first)| first == stage) {
                spans.push((*name, began..std::mem::replace(&mut end, began)));
            }
        }
        spans.into_iter().rev().filter(|(_, times)| !times.is_empty()).collect()
    }

    fn moments(
        &self,
        submission: &SubmissionTimes,
        epoch: &EpochTimes<Instant>,
        now: Instant,
    ) -> StageStarts {
        let EpochTimes { began, ref steps, applied, .. } = *epoch;
        // `finish` moves a start that is too late back to the start of the next stage.
        let unknown = now;
        let mut all = self.taken.range((submission.record, 0)..=(submission.record, epoch.epoch));
        let taken = all.next_back().map(|(_, taken)| taken);
        // The worker that replies may have joined the epoch later than the one that read the call.
        let began = taken.filter(|taken| taken.epoch == epoch.epoch).map_or(began, |it| it.at);
        let delivered = steps.last().copied().unwrap_or(applied);
        let step_ends = |index| steps.get(index).copied().unwrap_or(delivered);
        let [end_1, end_2, end_3, end_4, end_5, end_6, end_7]: [_; STEPS - 1] =
            std::array::from_fn(step_ends);
        [
            submission.received,
            submission.queued,
            submission.sent.unwrap_or(unknown),
            submission.appended.unwrap_or(unknown),
            taken.map_or(unknown, |taken| taken.read),
            taken.map_or(unknown, |taken| taken.at),
            began,
            end_1,
            end_2,
            end_3,
            end_4,
            end_5,
            end_6,
            end_7,
            delivered,
            applied,
            self.cuts_read.range(epoch.epoch..).next().map_or(unknown, |(_, &at)| at.max(applied)),
        ]
    }
}

/// Drops the first entries while they are older than the deadline of a call.
fn forget<K: Ord, T>(map: &mut BTreeMap<K, T>, age: impl Fn(&T) -> Duration) {
    while let Some(first) = map.first_entry()
        && age(first.get()) > TUNING.replies.deadline
    {
        first.remove();
    }
}
