//! The table of unanswered submissions, which decides what to do next with each. It has no IO and
//! no clock.
//!
//! ```text
//! Queued ─▶ Appending ─▶ Logged ─▶ Executed        a reply to its last call ends it at any stage
//!    ▲          │           │          │
//!    └──────────┴───────────┴──────────┘           failed or stalled; passed over; replies overdue
//! ```
//!
//! At the deadline the client gets `retry`. A submission that is still waiting in the log stays in
//! the table until it is executed, because newer calls have to wait behind it.

mod overload;
mod shed;

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochwright_cluster::overload::{Flow, Priority, Tuning, priority_of};
use epochwright_cluster::{Cut, EpochTimes, Member, Timing, View, ViewNumber};
use epochwright_engine::{Answer, Application, Backlog, BatchWriter, Epoch, GatewayId, Reply};
use epochwright_log::Offset;

use crate::backpressure::Backpressure;
use crate::latency::{CallTimer, SubmissionTimes};
use crate::metrics::Metrics;
use crate::outcome::{Refusal, for_public, write_answer};
use crate::reply_writer::SharedLine;
use crate::routing::Routing;
use crate::shards::{RecordLocation, RecordStatus, Shards};
use crate::submission::Submission;
use crate::throttle::Rates;
use crate::tuning::TUNING;

/// A call's ticket is its submission's number times this, plus the call's index in the submission.
pub(crate) const TICKETS_EACH: u64 = TUNING.append.submission_calls as u64;

/// The submission's number, and the call's index. A ticket has only the number's lower bits, so this
/// is the last such number up to `next_number`.
pub(crate) fn split_ticket(ticket: u64, next_number: u64) -> (u64, usize) {
    const NUMBERS: u64 = (1 << Priority::TICKET_SHIFT) / TICKETS_EACH;
    const { assert!(TICKETS_EACH.is_power_of_two()) };
    let age = next_number.wrapping_sub(ticket / TICKETS_EACH) % NUMBERS;
    (next_number.wrapping_sub(age), (ticket % TICKETS_EACH) as usize)
}

enum Stage {
    Queued,
    Appending,
    Logged(Arc<[RecordLocation]>),
    Executed(Instant),
}

/// Whether workers have asked for a submission's calls to be resent. They ask once for each call of
/// each copy. So after the first request, a new copy is sent only when the previous one has been
/// executed.
#[derive(Clone, Copy, PartialEq)]
enum Resend {
    Unasked,
    Done,
    Due,
}

struct Pending {
    submission: Submission,
    flow: Flow,
    stage: Stage,
    resend: Resend,
    unanswered: usize,
    /// The calls that were [shed], by index, whose clients have not been told yet.
    shed: Vec<(usize, &'static Refusal)>,
    /// How often it was put in a record, and the newest view and epoch when it last was.
    copies: u32,
    view: ViewNumber,
    epoch: Epoch,
    arrived: Instant,
    /// When the submission arrived, or was last known to have been executed. Calls that are resent
    /// after execution were waiting for the store or for a link, which does not indicate overload.
    entered: Instant,
    /// When the submission was last put in a record.
    sent: Instant,
    /// Whether the client has stopped waiting for the replies.
    abandoned: bool,
    times: SubmissionTimes,
    age: Age,
}

/// A submission's age when it last had replies. All that arrive together share it.
struct Age {
    at: Instant,
    took: Duration,
    is_prompt: bool,
}

/// The records of one append, each with its [reader](epochwright_cluster::Readers).
type Records = Vec<(u16, Vec<u8>)>;

pub(crate) struct TimedReply<'a> {
    pub(crate) reply: Reply<'a>,
    /// The times of the epoch that produced the reply, if the worker sent them.
    pub(crate) times: Option<&'a EpochTimes<Instant>>,
}

impl<'a> From<Reply<'a>> for TimedReply<'a> {
    fn from(reply: Reply<'a>) -> Self {
        Self { reply, times: None }
    }
}

pub(crate) struct InFlight {
    gateway: GatewayId,
    application: Arc<dyn Application>,
    backpressure: Arc<Backpressure>,
    pub(crate) metrics: Arc<Metrics>,
    rates: Rates,
    detector: overload::Detector,
    /// The age of the oldest submission that has not been executed, as of the last sweep.
    longest_wait: Duration,
    /// The view of the newest cut, as of the last sweep.
    cut_view: ViewNumber,
    /// See [`ControlLog::inline_until`](epochwright_cluster::ControlLog::inline_until). Set it before each sweep.
    pub(crate) inline_until: Epoch,
    out_of_memory_until: Instant,
    pub(crate) timer: CallTimer,
    pub(crate) shards: Shards,
    /// For the newest view.
    routing: (ViewNumber, Option<Routing>),
    pending: BTreeMap<u64, Pending>,
    next_number: u64,
    queue: overload::Queue,
    /// By submission, the calls that have waited for the store or a disk, and are [ready](Answer::Ready). They have
    /// been through the queue once, and change no stage: if they are lost, their replies become overdue.
    woken: BTreeMap<u64, BTreeSet<u64>>,
    /// Submissions that have been given some of their reply lines since the last flush.
    unflushed: Vec<u64>,
    sweep_at: Instant,
    /// Replies to anything sent before this may have been lost.
    last_break: Instant,
}

impl InFlight {
    pub(crate) fn new(
        gateway: GatewayId,
        application: Arc<dyn Application>,
        shards: Shards,
        backpressure: Arc<Backpressure>,
        metrics: Arc<Metrics>,
        now: Instant,
    ) -> Self {
        Self {
            gateway,
            rates: Rates::new(now),
            application,
            backpressure,
            metrics,
            detector: overload::Detector::new(now),
            longest_wait: Duration::ZERO,
            cut_view: 0,
            inline_until: 0,
            out_of_memory_until: now,
            timer: CallTimer::default(),
            shards,
            routing: (0, None),
            pending: BTreeMap::new(),
            next_number: 0,
            queue: overload::Queue::new(),
            woken: BTreeMap::new(),
            unflushed: Vec::new(),
            sweep_at: now,
            last_break: now,
        }
    }

    pub(crate) fn submit(&mut self, submission: Submission, now: Instant) {
        if submission.calls.len() == 0 {
            return;
        }
        submission.calls.flows().for_each(|(_, flows)| self.rates.mix.accepted(flows.function));
        let mut pending = Pending {
            unanswered: submission.calls.len(),
            flow: submission.calls.main_flow(),
            times: SubmissionTimes::new(submission.received, now),
            age: Age { at: now, took: now - submission.received, is_prompt: true },
            submission,
            stage: Stage::Queued,
            resend: Resend::Unasked,
            shed: Vec::new(),
            copies: 0,
            view: 0,
            epoch: 0,
            arrived: now,
            entered: now,
            sent: now,
            abandoned: false,
        };
        self.queue.push(self.next_number, &mut pending);
        if self.queue.held() == Some(pending.flow) {
            self.backpressure.throttle.add_demand(pending.unanswered);
        }
        self.pending.insert(self.next_number, pending);
        self.next_number += 1;
    }

    pub(crate) fn follow(&mut self, view: &View, cut: Option<&Cut>, now: Instant) {
        if self.routing.0 == view.number {
            return;
        }
        self.routing = (view.number, Routing::of(view, &self.shards, &*self.application));
        // A view forgets who waits for its deferred calls. What it has yet to read, it runs without being asked.
        let Some(cut) = cut.filter(|cut| cut.view < view.number) else { return };
        self.shards.observe(cut, now);
        for (number, pending) in self.pending.iter_mut().filter(|(_, it)| !it.abandoned) {
            let has_run = match &pending.stage {
                Stage::Queued | Stage::Appending => false,
                Stage::Logged(places) => self.shards.has_run(places),
                Stage::Executed(_) => true,
            };
            if has_run {
                pending.entered = now;
                self.metrics.resent("link_changed", pending.unanswered);
                self.queue.push(*number, pending);
            }
        }
    }

    /// The number of the last view that it has been told of.
    pub(crate) fn view(&self) -> ViewNumber {
        self.routing.0
    }

    /// The worker that has this reader in the newest view.
    pub(crate) fn reader(&self, reader: u16) -> Option<&Member> {
        self.routing.1.as_ref().map(|routing| routing.member(reader))
    }

    /// Returns an append to make now: the shard in whose name it is made, and its records. Pass
    /// the outcome to [`finish_append`](Self::finish_append).
    pub(crate) fn next_append(&mut self, now: Instant) -> Option<(u16, Records)> {
        self.woken.retain(|number, _| self.pending.get(number).is_some_and(|it| !it.abandoned));
        let ready = self.queue.ready_bytes() + self.woken.len();
        if ready == 0
            || (ready < TUNING.append.record_bytes && self.shards.spaced_until(now).is_some())
        {
            return None;
        }
        let (shard, trend) = (self.shards.choose(now)?, self.detector.trend(now));
        let routing = self.routing.1.as_ref();
        let dividing = routing.filter(|it| it.may_divide() && self.shards.may_divide(now));
        let (mut records, mut taker) = (BTreeMap::new(), None);
        let (mut numbers, mut requests, mut bytes) = (Vec::new(), 0, 0);
        // Credit comes an epoch at a time, and all shards should get a part of it.
        let max_calls =
            (self.queue.credit as usize / self.shards.count()).max(TUNING.append.submission_calls);
        // Take up to twice the size of a full record, so that a full queue leaves no small
        // remainder.
        while bytes < 2 * TUNING.append.record_bytes
            && requests < max_calls
            && let Some((number, only)) = (self.woken.pop_first().map(|it| (it.0, Some(it.1))))
                .or_else(|| Some((self.queue.pop(trend)?, None)))
        {
            let pending =
                self.pending.get_mut(&number).expect("every queued submission is pending");
            let (calls, functions) = (&pending.submission.calls, self.application.functions());
            for call in calls.unanswered(number * TICKETS_EACH, functions) {
                if only.as_ref().is_some_and(|it| !it.contains(&(call.ticket % TICKETS_EACH))) {
                    continue;
                }
                if dividing.is_none() && taker.is_none() {
                    taker = routing.and_then(|routing| routing.taker(&call, shard));
                }
                let to = dividing.map_or(shard, |routing| routing.reader(&call, shard));
                let record = records.entry(to).or_insert_with(|| BatchWriter::new(self.gateway));
                let before = record.bytes();
                record.push(&call);
                (requests, bytes) = (requests + 1, bytes + record.bytes() - before);
                self.queue.credit -= overload::weight(record.bytes() - before);
            }
            (pending.copies, pending.view, pending.epoch) =
                (pending.copies + 1, self.routing.0.max(self.cut_view), self.shards.epoch);
            if only.is_some() {
                continue;
            }
            (pending.stage, pending.sent) = (Stage::Appending, now);
            numbers.push(number);
            pending.times.sent(numbers[0], now);
        }
        let mut throttled = self.backpressure.throttle.take_demand();
        if requests == 0 {
            records.insert(shard, BatchWriter::new(self.gateway));
        }
        let records = Vec::from_iter(records.into_iter().map(|(reader, mut record)| {
            let throttled = std::mem::take(&mut throttled);
            record.set_backlog(Backlog { age: self.longest_wait, trend, throttled });
            self.metrics.appended_bytes.inc_by(record.bytes() as u64);
            (taker.unwrap_or(reader), record.finish())
        }));
        self.shards.begin(shard, numbers, records.len(), now);
        self.metrics.appended_calls.inc_by(requests as u64);
        Some((shard, records))
    }

    /// Records the outcome of an append: each record's reader and offset, or `None` if any outcome is unknown.
    pub(crate) fn finish_append(
        &mut self,
        shard: u16,
        offsets: Option<&[(u16, Offset)]>,
        now: Instant,
    ) {
        let (numbers, places) = self.shards.finish(shard, offsets, now);
        let Some(places) = places else { return self.send_again(numbers, "append_failed") };
        for number in numbers {
            if let Some(pending) = self.pending.get_mut(&number)
                && matches!(pending.stage, Stage::Queued | Stage::Appending)
            {
                pending.stage = Stage::Logged(places.clone());
                pending.times.appended(now);
                self.queue.remove(number, pending.flow);
            }
        }
    }

    fn send_again(&mut self, numbers: Vec<u64>, reason: &'static str) {
        for number in numbers {
            if let Some(pending) = self.pending.get_mut(&number)
                && matches!(pending.stage, Stage::Appending)
            {
                self.metrics.resent(reason, pending.unanswered);
                self.queue.push(number, pending);
            }
        }
    }

    /// Records that earlier replies may have been lost, and that a resend is now likely to succeed.
    pub(crate) fn links_changed(&mut self, now: Instant) {
        self.last_break = now;
    }

    pub(crate) fn worker_is_out_of_memory(&mut self, now: Instant) {
        self.out_of_memory_until = now + TUNING.backlog.out_of_memory_for;
    }

    pub(crate) fn record_timing(&mut self, timing: &Timing<Instant>, now: Instant) {
        self.timer.record_timing(timing, self.next_number, now);
        if let Timing::Functions { ticket, spans } = timing
            && let (number, index) = split_ticket(*ticket, self.next_number)
            && let Some(pending) = self.pending.get_mut(&number)
            && let Some(trace) = pending.submission.calls.trace(index)
        {
            trace.set_functions(spans);
        }
    }

    /// Forwards workers' replies to the clients, grouped by submission. Repeated replies are
    /// ignored.
    pub(crate) fn replied<'a>(
        &mut self,
        replies: impl Iterator<Item: Into<TimedReply<'a>>>,
        now: Instant,
    ) {
        if self.pass_on(replies, now) > 0 {
            self.detector.has_replies = true;
            *self.backpressure.last_reply.lock() = Some(now);
        }
    }

    /// Returns how many calls the replies answered.
    fn pass_on<'a>(
        &mut self,
        replies: impl Iterator<Item: Into<TimedReply<'a>>>,
        now: Instant,
    ) -> usize {
        let mut last = None;
        let answered =
            replies.map(Into::into).filter(|reply| self.answer(reply, &mut last, now)).count();
        for number in self.unflushed.drain(..) {
            if let Some(pending) = self.pending.get_mut(&number) {
                pending.submission.client.flush(&self.metrics);
                pending.submission.backlog.set(pending.unanswered);
            }
        }
        answered
    }

    /// `last` is the most recent large answer and its line. Repeats that follow it share that line.
    fn answer<'a>(
        &mut self,
        TimedReply { reply, times }: &TimedReply<'a>,
        last: &mut Option<(&'a [u8], SharedLine)>,
        now: Instant,
    ) -> bool {
        let (number, index) = split_ticket(reply.ticket, self.next_number);
        let Some(pending) = self.pending.get_mut(&number) else { return false };
        if reply.answer == Answer::Ready {
            self.metrics.resent("asked", 1);
            self.woken.entry(number).or_default().insert(index as u64);
            if let Some(flows) = pending.submission.calls.flows_of(index) {
                self.rates.count(flows, 0, &reply.answer, now);
            }
            return false;
        }
        if reply.answer == Answer::SendAgain {
            if pending.abandoned {
                return false;
            }
            self.metrics.resent("asked", 1);
            pending.entered = now;
            if pending.resend == Resend::Unasked {
                pending.resend = Resend::Done;
                self.queue.push(number, pending);
            } else if !matches!(pending.stage, Stage::Queued) {
                pending.resend = Resend::Due;
            }
            return false;
        }
        let Submission { calls, client, received, .. } = &mut pending.submission;
        if pending.age.at != now {
            // A slower reply shows that the log already has more than enough work.
            let is_prompt = now - pending.sent < Tuning::DEFAULT.hold;
            pending.age = Age { at: now, took: now - *received, is_prompt };
        }
        if let Some(trace) = calls.take_trace(index) {
            let stages = times.map(|times| self.timer.spans(&pending.times, times, now));
            trace.finish(&reply.answer, &stages.unwrap_or_default());
        }
        let function = calls.function(index);
        let is_unknown = reply.answer == Answer::NotFound;
        let rejection = is_unknown.then(|| calls.rejection(index).cloned()).flatten();
        let Some((id, flows, bytes, tag)) = calls.answer(index) else { return false };
        if let Some(function) = function {
            self.metrics.functions.record(function, id, &reply.answer, pending.age.took);
        }
        self.rates.count(flows, bytes, &reply.answer, now);
        if let Answer::Overloaded(flow) = reply.answer {
            // Background calls are shed long before others need be.
            if priority_of(flow) != Priority::Background {
                self.detector.since_shed = Duration::ZERO;
            }
        } else if pending.age.is_prompt {
            self.queue.credit += Tuning::DEFAULT.surplus.1 * overload::weight(bytes);
        }
        if let Some(refusal) = shed::refusal(reply.answer).filter(|_| !pending.abandoned) {
            pending.shed.push((index, refusal));
        } else if !pending.abandoned {
            if let Some(times) = times {
                self.timer.answered(number, &mut pending.times, times, now);
            }
            let answer =
                if flows.client.is_public() { for_public(reply.answer) } else { reply.answer };
            let large = large_part(answer);
            let is_repeat = matches!((large, &*last), (Some(a), Some((b, _))) if ptr::eq(a, *b));
            if let Some(large) = large.filter(|_| !is_repeat) {
                let line = || SharedLine::new(client, |out| write_answer(id, answer, out));
                *last = client.takes_large_reply().then(|| (large, line()));
            }
            if let Some((_, line)) = large.and(last.as_ref()) {
                client.share(tag, &self.metrics, line);
            } else {
                if !client.has_lines() {
                    client.expect(pending.unanswered);
                    if pending.unanswered > 1 {
                        self.unflushed.push(number);
                    }
                }
                client.write(tag, &self.metrics, |out| match (rejection, large) {
                    (Some(rejection), _) => rejection.write(Some(id), out),
                    (None, Some(_)) => Refusal::UNREAD.write(Some(id), out),
                    (None, None) => write_answer(id, answer, out),
                });
            }
        }
        pending.unanswered -= 1;
        if pending.unanswered == 0 {
            client.flush(&self.metrics);
            self.metrics.submission_seconds.observe((now - pending.arrived).as_secs_f64());
            self.queue.remove(number, pending.flow);
            if pending.shed.is_empty() {
                self.pending.remove(&number);
            } else {
                pending.submission.backlog.set(0);
            }
        }
        true
    }

    /// When [`advance`](Self::advance) or [`next_append`](Self::next_append) next has work.
    pub(crate) fn wake_at(&self, now: Instant) -> Instant {
        let append_at = self
            .shards
            .spaced_until(now)
            .filter(|_| self.queue.ready_bytes() + self.woken.len() > 0);
        append_at.into_iter().fold(self.sweep_at, Instant::min)
    }

    /// Runs the periodic checks if they are due. `cut` is the newest cut.
    pub(crate) fn advance(&mut self, cut: Option<&Cut>, now: Instant) {
        if self.sweep_at <= now {
            // Ignore time in which this process was stopped, because it says nothing about the
            // cluster.
            let stopped = (now - self.sweep_at).saturating_sub(TUNING.replies.late_sweep);
            if !stopped.is_zero() {
                self.pending.values_mut().for_each(|it| it.entered = now.min(it.entered + stopped));
            }
            self.sweep_at = now + TUNING.replies.sweep_interval;
            if let Some(cut) = cut {
                self.shards.observe(cut, now);
                self.cut_view = cut.view;
            }
            let stalled = self.shards.newly_stalled(now);
            self.send_again(stalled, "append_stalled");
            self.longest_wait = self.sweep(now);
            self.refuse_hopeless_calls(now);
            self.control_overload(now);
            self.rates.adjust(&self.backpressure.throttle, now);
            self.backpressure.out_of_memory.store(now < self.out_of_memory_until, Relaxed);
        }
    }

    /// Resends or times out submissions as needed. Returns the age of the oldest that has not been
    /// executed.
    fn sweep(&mut self, now: Instant) -> Duration {
        let (mut longest_wait, mut oldest) = (Duration::ZERO, Duration::ZERO);
        let throttle = &self.backpressure.throttle;
        self.pending.retain(|number, pending| {
            if matches!(pending.stage, Stage::Executed(_)) {
                pending.entered = now;
            }
            let resend_reason = match &pending.stage {
                Stage::Queued | Stage::Appending => None,
                Stage::Logged(places) => match self.shards.status(places, now) {
                    RecordStatus::Waiting => None,
                    RecordStatus::Skipped => Some("shard_unread"),
                    RecordStatus::Executed => {
                        pending.stage = Stage::Executed(now);
                        None
                    }
                },
                Stage::Executed(at) if pending.sent < self.last_break => {
                    (now - *at >= TUNING.replies.overdue_after_break).then_some("link_changed")
                }
                Stage::Executed(at) => (now - *at >= TUNING.replies.overdue).then_some("overdue"),
            };
            let cuts = (self.cut_view, self.inline_until);
            pending.tell_of_shed_calls(cuts, (throttle, &self.metrics), now);
            if pending.unanswered == 0 && pending.shed.is_empty() {
                self.queue.remove(*number, pending.flow);
                return false;
            }
            if !pending.abandoned && priority_of(pending.flow) != Priority::Background {
                oldest = oldest.max(now - pending.arrived);
            }
            if let Some(reason) = resend_reason {
                self.metrics.resent(reason, pending.unanswered);
                self.queue.push(*number, pending);
            } else if pending.resend == Resend::Due && matches!(pending.stage, Stage::Executed(_)) {
                pending.resend = Resend::Done;
                self.queue.push(*number, pending);
            }
            if !matches!(pending.stage, Stage::Executed(_)) && pending.unanswered > 0 {
                longest_wait = longest_wait.max(now - pending.entered);
            }
            if !pending.abandoned && now - pending.arrived >= TUNING.replies.deadline {
                let calls = &pending.submission.calls;
                for (index, _) in calls.flows().filter(|it| self.rates.throttled(it.1).is_some()) {
                    let (id, flows, place) = calls.as_waiter(index);
                    throttle.keep_place(id, flows, place, pending.arrived);
                }
                pending.submission.refuse(&Refusal::UNAVAILABLE, &self.metrics);
                pending.abandoned = true;
            }
            pending.abandoned |= pending.submission.client.is_gone();
            let over = pending.abandoned && !matches!(pending.stage, Stage::Logged(_));
            if over {
                self.queue.remove(*number, pending.flow);
            }
            !over
        });
        throttle.refusals.advance(oldest, self.rates.fronts.in_line, now);
        longest_wait
    }
}

/// The result, or the longer part of the error, if it is large.
pub(crate) fn large_part(answer: Answer<'_>) -> Option<&[u8]> {
    let part = match answer {
        Answer::Committed { result, .. } | Answer::Sourced { answer: result, .. } => result,
        Answer::Aborted { code, message, .. } => {
            max_by_key(code, message, |it| it.len()).as_bytes()
        }
        _ => return None,
    };
    (part.len() > TUNING.backlog.small_result_bytes).then_some(part)
}

#[cfg(test)]
mod tests;
