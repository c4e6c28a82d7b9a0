//! Every submission that is not yet answered, and what to do next about each. No IO, and no clock.
//!
//! ```text
//! Queued ─▶ Appending ─▶ Logged ─▶ Executed        a reply to its last call ends it at any stage
//!    ▲          │           │          │
//!    └──────────┴───────────┴──────────┘           failed or stalled; passed over; replies overdue
//! ```
//!
//! At the deadline the client is told `retry`. A submission that is then waiting in the log stays
//! here until it is executed, because it is still work that newer calls must wait behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::Cut;
use epochwright_engine::{Answer, Application, BatchWriter, GatewayId, Reply};
use epochwright_log::Offset;

use crate::admission::{Admission, Governor};
use crate::limits;
use crate::metrics::Metrics;
use crate::outcome::{Refusal, write_answer};
use crate::shards::{Fate, Place, Shards};
use crate::submission::Submission;

/// A ticket is a submission's number times this, plus the call's index in it.
const TICKETS_EACH: u64 = limits::SUBMISSION_CALLS as u64;

#[derive(Clone, Copy)]
enum Stage {
    Queued,
    Appending,
    Logged(Place),
    Executed(Instant),
}

struct Pending {
    submission: Submission,
    stage: Stage,
    unanswered: usize,
    arrived: Instant,
    /// When it was last put in a record.
    sent: Instant,
    /// Nobody is waiting for its replies any more.
    abandoned: bool,
}

/// The submissions that wait for a record, oldest first, with the size of each.
#[derive(Default)]
struct Queue {
    sizes: BTreeMap<u64, usize>,
    bytes: usize,
}

impl Queue {
    fn push(&mut self, number: u64, pending: &mut Pending) {
        let size = pending.submission.calls.text_bytes();
        pending.stage = Stage::Queued;
        self.bytes += size - self.sizes.insert(number, size).unwrap_or(0);
    }

    fn pop(&mut self) -> Option<u64> {
        let (number, size) = self.sizes.pop_first()?;
        self.bytes -= size;
        Some(number)
    }

    fn remove(&mut self, number: u64) {
        self.bytes -= self.sizes.remove(&number).unwrap_or(0);
    }
}

pub(crate) struct Ledger {
    gateway: GatewayId,
    application: Arc<dyn Application>,
    admission: Arc<Admission>,
    metrics: Arc<Metrics>,
    governor: Governor,
    shards: Shards,
    pending: BTreeMap<u64, Pending>,
    next_number: u64,
    queue: Queue,
    /// Submissions with reply lines that wait for the rest, and when those must leave.
    lingering: Vec<u64>,
    flush_at: Option<Instant>,
    sweep_at: Instant,
    /// Replies to anything sent before this may have been lost.
    last_break: Instant,
}

impl Ledger {
    pub(crate) fn new(
        gateway: GatewayId,
        application: Arc<dyn Application>,
        shards: u16,
        admission: Arc<Admission>,
        metrics: Arc<Metrics>,
        now: Instant,
    ) -> Self {
        Self {
            gateway,
            application,
            admission,
            metrics,
            governor: Governor::default(),
            shards: Shards::new(shards, gateway.0 as usize, now),
            pending: BTreeMap::new(),
            next_number: 0,
            queue: Queue::default(),
            lingering: Vec::new(),
            flush_at: None,
            sweep_at: now,
            last_break: now,
        }
    }

    pub(crate) fn submit(&mut self, submission: Submission, now: Instant) {
        let mut pending = Pending {
            unanswered: submission.calls.len(),
            submission,
            stage: Stage::Queued,
            arrived: now,
            sent: now,
            abandoned: false,
        };
        self.queue.push(self.next_number, &mut pending);
        self.pending.insert(self.next_number, pending);
        self.next_number += 1;
    }

    /// A record to append now, and its shard. The outcome goes to [`appended`](Self::appended).
    pub(crate) fn next_record(&mut self, now: Instant) -> Option<(u16, Vec<u8>)> {
        let full = self.queue.bytes >= limits::RECORD_BYTES;
        if self.queue.sizes.is_empty() || (!full && self.shards.spaced_until(now).is_some()) {
            return None;
        }
        let shard = self.shards.choose(now)?;
        let (mut record, mut numbers) = (BatchWriter::new(self.gateway), Vec::new());
        // Twice as much as is called full, so that a full queue leaves no remnant behind.
        while record.bytes() < 2 * limits::RECORD_BYTES
            && let Some(number) = self.queue.pop()
        {
            let pending = self.pending.get_mut(&number).expect("what is queued is pending");
            let (calls, functions) = (&pending.submission.calls, self.application.functions());
            calls.unanswered(number * TICKETS_EACH, functions).for_each(|call| record.push(&call));
            (pending.stage, pending.sent) = (Stage::Appending, now);
            numbers.push(number);
        }
        self.shards.begin(shard, numbers, now);
        self.metrics.appended_calls.inc_by(record.requests() as u64);
        self.metrics.appended_bytes.inc_by(record.bytes() as u64);
        Some((shard, record.finish()))
    }

    /// Takes the outcome of an append: its offset, or `None` if that is unknown.
    pub(crate) fn appended(&mut self, shard: u16, offset: Option<Offset>, now: Instant) {
        let (numbers, place) = self.shards.finish(shard, offset, now);
        let Some(place) = place else { return self.send_again(numbers) };
        for number in numbers {
            if let Some(pending) = self.pending.get_mut(&number)
                && matches!(pending.stage, Stage::Queued | Stage::Appending)
            {
                pending.stage = Stage::Logged(place);
                self.queue.remove(number);
            }
        }
    }

    fn send_again(&mut self, numbers: Vec<u64>) {
        for number in numbers {
            if let Some(pending) = self.pending.get_mut(&number)
                && matches!(pending.stage, Stage::Appending)
            {
                self.metrics.resent_calls.inc_by(pending.unanswered as u64);
                self.queue.push(number, pending);
            }
        }
    }

    /// Says that replies may have been lost up to now, and that a new attempt would fare better.
    pub(crate) fn links_changed(&mut self, now: Instant) {
        self.last_break = now;
    }

    /// Takes a worker's replies. Those to calls that were answered before are ignored.
    pub(crate) fn replied<'a>(&mut self, replies: impl Iterator<Item = Reply<'a>>, now: Instant) {
        let answered = replies.filter(|reply| self.answer(reply, now)).count();
        self.governor.answered(answered, &self.admission, now);
    }

    fn answer(&mut self, reply: &Reply<'_>, now: Instant) -> bool {
        let (number, index) = (reply.ticket / TICKETS_EACH, reply.ticket % TICKETS_EACH);
        let Some(pending) = self.pending.get_mut(&number) else { return false };
        let Submission { calls, client, .. } = &mut pending.submission;
        let Some(id) = calls.answer(index as usize) else { return false };
        if !pending.abandoned {
            if !client.has_lines() {
                client.expect(pending.unanswered);
                if pending.unanswered > 1 {
                    self.lingering.push(number);
                    self.flush_at.get_or_insert(now + limits::REPLY_LINGER);
                }
            }
            client.write(&self.metrics, |out| match reply.answer {
                Answer::Committed { result, .. } if !has_room(result, &self.admission) => {
                    Refusal::OVERLOADED.write(Some(id), out)
                }
                answer => write_answer(id, answer, out),
            });
        }
        pending.unanswered -= 1;
        if pending.unanswered == 0 {
            client.flush();
            self.metrics.submission_seconds.observe((now - pending.arrived).as_secs_f64());
            self.pending.remove(&number);
            self.queue.remove(number);
        }
        true
    }

    /// When [`advance`](Self::advance) or [`next_record`](Self::next_record) next has work.
    pub(crate) fn wake_at(&self, now: Instant) -> Instant {
        let append_at = self.shards.spaced_until(now).filter(|_| !self.queue.sizes.is_empty());
        [append_at, self.flush_at].into_iter().flatten().fold(self.sweep_at, Instant::min)
    }

    /// Does what is due, given the newest cut.
    pub(crate) fn advance(&mut self, cut: Option<&Cut>, now: Instant) {
        if self.flush_at.take_if(|at| *at <= now).is_some() {
            for number in self.lingering.drain(..) {
                if let Some(pending) = self.pending.get_mut(&number) {
                    pending.submission.client.flush();
                    pending.submission.backlog.set(pending.unanswered);
                }
            }
        }
        if self.sweep_at <= now {
            self.sweep_at = now + limits::SWEEP;
            if let Some(cut) = cut {
                self.shards.observe(cut, now);
            }
            let stalled = self.shards.newly_stalled(now);
            self.send_again(stalled);
            let longest_wait = self.sweep(now);
            self.governor.adjust(longest_wait, &self.admission, now);
        }
    }

    /// Moves every submission on. Returns the age of the oldest that has not been executed.
    fn sweep(&mut self, now: Instant) -> Duration {
        let mut longest_wait = Duration::ZERO;
        self.pending.retain(|number, pending| {
            let lost = match pending.stage {
                Stage::Queued | Stage::Appending => false,
                Stage::Logged(place) => match self.shards.fate(place, now) {
                    Fate::Waiting => false,
                    Fate::PassedOver => true,
                    Fate::Executed => {
                        pending.stage = Stage::Executed(now);
                        false
                    }
                },
                Stage::Executed(at) if pending.sent < self.last_break => {
                    now - at >= limits::REPLY_OVERDUE_AFTER_BREAK
                }
                Stage::Executed(at) => now - at >= limits::REPLY_OVERDUE,
            };
            if lost {
                self.metrics.resent_calls.inc_by(pending.unanswered as u64);
                self.queue.push(*number, pending);
            }
            if !matches!(pending.stage, Stage::Executed(_)) {
                longest_wait = longest_wait.max(now - pending.arrived);
            }
            if !pending.abandoned && now - pending.arrived >= limits::DEADLINE {
                pending.submission.refuse(&Refusal::UNAVAILABLE, &self.metrics);
                pending.abandoned = true;
            }
            pending.abandoned |= pending.submission.client.is_gone();
            let over = pending.abandoned && !matches!(pending.stage, Stage::Logged(_));
            if over {
                self.queue.remove(*number);
            }
            !over
        });
        longest_wait
    }
}

/// Small calls can ask for any amount of large results, so admission alone cannot bound those.
fn has_room(result: &[u8], admission: &Admission) -> bool {
    result.len() <= limits::SMALL_RESULT_BYTES
        || admission.unread_bytes.used() < limits::UNREAD_BYTES / 2
}

#[cfg(test)]
mod tests;
