//! The submissions whose reads wait for their answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use epochwright_cluster::shared_reads::ReaderId;
use epochwright_engine::Answer;

use crate::backpressure::Backpressure;
use crate::in_flight::{TICKETS_EACH, large_part};
use crate::metrics::Metrics;
use crate::outcome::{Refusal, Unlabelled, for_public, write_answer};
use crate::refusals::Refused;
use crate::submission::Submission;
use crate::tuning::TUNING;

struct Pending {
    submission: Submission,
    unanswered: usize,
    arrived: Instant,
}

pub(super) struct Readers {
    metrics: Arc<Metrics>,
    backpressure: Arc<Backpressure>,
    pending: BTreeMap<u64, Pending>,
    next_number: u64,
    /// Submissions that have been given reply lines since the last flush.
    unflushed: Vec<u64>,
}

impl Readers {
    pub(super) fn new(metrics: Arc<Metrics>, backpressure: Arc<Backpressure>) -> Self {
        Self {
            metrics,
            backpressure,
            pending: BTreeMap::new(),
            next_number: 0,
            unflushed: Vec::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns the IDs of its reads, in order.
    pub(super) fn add(
        &mut self,
        submission: Submission,
    ) -> (std::ops::RangeFrom<ReaderId>, &Submission) {
        let (number, unanswered) = (self.next_number, submission.calls.len());
        self.next_number += 1;
        let pending = Pending { submission, unanswered, arrived: Instant::now() };
        (number * TICKETS_EACH.., &self.pending.entry(number).or_insert(pending).submission)
    }

    /// `shared` is the answer's text, if it has many readers.
    pub(super) fn answer(
        &mut self,
        reader: ReaderId,
        answer: Answer<'_>,
        shared: Option<&Unlabelled>,
        now: Instant,
    ) {
        let (number, index) = (reader / TICKETS_EACH, (reader % TICKETS_EACH) as usize);
        let Some(pending) = self.pending.get_mut(&number) else { return };
        let metrics = &self.metrics;
        let Submission { calls, client, received, .. } = &mut pending.submission;
        if let Some(trace) = calls.take_trace(index) {
            trace.finish(&answer, &[]);
        }
        let function = calls.function(index);
        let Some((label, flows, _, tag)) = calls.answer(index) else { return };
        if let Some(function) = function {
            metrics.functions.record(function, label, &answer, now - *received);
        }
        if answer == Answer::Shed {
            let whose = Refused { function, client: flows.client, priority: flows.priority() };
            self.backpressure.throttle.refusals.count(whose, 1, now - *received);
        }
        if !client.has_lines() {
            client.expect(pending.unanswered);
            self.unflushed.push(number);
        }
        let (answer, shared) = match answer {
            Answer::Aborted { .. } if flows.client.is_public() => (for_public(answer), None),
            _ => (answer, shared),
        };
        let fits = large_part(answer).is_none() || client.takes_large_reply();
        client.write(tag, metrics, |out| match (fits, shared) {
            (true, Some(shared)) => shared.write(label, out),
            (true, None) => write_answer(label, answer, out),
            (false, _) => Refusal::OVERLOADED.write(Some(label), out),
        });
        pending.unanswered -= 1;
        if pending.unanswered == 0 {
            client.flush(metrics);
            self.pending.remove(&number);
        }
    }

    pub(super) fn flush(&mut self) {
        for number in self.unflushed.drain(..) {
            if let Some(pending) = self.pending.get_mut(&number) {
                pending.submission.client.flush(&self.metrics);
                pending.submission.backlog.set(pending.unanswered);
            }
        }
    }

    /// Refuses the reads that have passed their deadline.
    pub(super) fn sweep(&mut self, now: Instant) {
        self.pending.retain(|_, Pending { submission, arrived, .. }| {
            let is_late = now - *arrived >= TUNING.replies.deadline;
            if is_late {
                submission.refuse(&Refusal::UNAVAILABLE, &self.metrics);
            }
            !is_late && !submission.client.is_gone()
        });
    }
}
