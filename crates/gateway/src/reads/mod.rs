//! Sends reads straight to the workers that own their entities, bypassing the log.
//!
//! A read has no effects, so resending it is always safe. A worker answers every read that it gets
//! unless its view ends, so reads are resent only after a view change or a broken connection. Any
//! worker can run any read, so reads for an unreachable worker go to another.
//!
//! Reads use their own connections and their own gateway ID. The connections are opened at the
//! first read.

mod link;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use epochwright_cluster::overload::Client;
use epochwright_cluster::{ControlLog, Member, ReadBatch, ViewNumber};
use epochwright_engine::{Answer, Application, BatchWriter, GatewayId, Reply, Router};
use epochwright_link::Links;
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval};

use self::link::WorkerLink;
use crate::held::{Held, ReplyFrame};
use crate::in_flight::{TICKETS_EACH, large_part, split_ticket};
use crate::links::LinkEvent;
use crate::metrics::Metrics;
use crate::outcome::{Refusal, for_public, write_answer};
use crate::submission::Submission;
use crate::tuning::TUNING;

pub(crate) struct Reads {
    pub(crate) application: Arc<dyn Application>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) workers: Links,
    pub(crate) control: watch::Receiver<ControlLog>,
    pub(crate) held: Held,
}

struct Pending {
    submission: Submission,
    unanswered: usize,
    arrived: Instant,
    /// Whether the submission still has to be sent, or resent.
    is_due: bool,
}

struct InFlightReads {
    reads: Reads,
    gateway: GatewayId,
    events: mpsc::Sender<LinkEvent>,
    view: Option<(ViewNumber, Router)>,
    /// The links, by worker index.
    links: Vec<WorkerLink>,
    /// Those to former owners, which may be owners again after the next handover.
    idle_links: Vec<WorkerLink>,
    pending: BTreeMap<u64, Pending>,
    next_number: u64,
    /// Submissions that have been given reply lines since the last flush.
    unflushed: Vec<u64>,
}

impl Reads {
    /// Serves reads until it is dropped. `view` changes with each new view.
    pub(crate) async fn run(
        self,
        mut submissions: mpsc::Receiver<Submission>,
        mut view: watch::Receiver<Vec<Member>>,
    ) {
        let mut arrivals = Vec::new();
        submissions.recv_many(&mut arrivals, TUNING.backlog.queued_submissions).await;
        let (sender, mut receiver) = mpsc::channel(TUNING.backlog.queued_frames);
        let mut in_flight = InFlightReads {
            reads: self,
            gateway: GatewayId(rand::random()),
            events: sender,
            view: None,
            links: Vec::new(),
            idle_links: Vec::new(),
            pending: BTreeMap::new(),
            next_number: 0,
            unflushed: Vec::new(),
        };
        // Or the first reads would be sent twice, and their functions would log twice.
        view.mark_unchanged();
        in_flight.follow_view();
        let (mut events, mut sweeps) = (Vec::new(), interval(TUNING.replies.sweep_interval));
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            in_flight.submit(arrivals.drain(..));
            let holds = !in_flight.reads.held.is_empty();
            tokio::select! {
                biased;
                Ok(()) = view.changed() => in_flight.follow_view(),
                Ok(()) = in_flight.reads.control.changed(), if holds => in_flight.release(),
                _ = sweeps.tick(), if holds || !in_flight.pending.is_empty() => in_flight.sweep(),
                1.. = receiver.recv_many(&mut events, TUNING.backlog.queued_frames) => {
                    in_flight.handle_link_events(events.drain(..));
                }
                1.. = submissions.recv_many(&mut arrivals, TUNING.backlog.queued_submissions) => {}
            }
        }
    }
}

impl InFlightReads {
    fn follow_view(&mut self) {
        let Some(view) = self.reads.control.borrow().view().cloned() else { return };
        // The reads that the last view has answered need not be sent again.
        self.release();
        let Reads { application, workers, control, .. } = &self.reads;
        let former = &mut self.idle_links;
        former.append(&mut self.links);
        self.links.extend(view.members.into_iter().map(|member| {
            let kept = former.extract_if(.., |link| link.member == member).next();
            kept.unwrap_or_else(|| WorkerLink::open(workers, self.gateway, member, &self.events))
        }));
        former.retain(|link| {
            control.borrow().home().is_some_and(|it| it.members.contains(&link.member))
        });
        self.view = Some((view.number, Router::new(&**application, view.secret, view.placement)));
        self.send_all_again();
    }

    fn send_all_again(&mut self) {
        self.pending.values_mut().for_each(|pending| pending.is_due = true);
        self.send_due(0);
    }

    fn submit(&mut self, submissions: impl Iterator<Item = Submission>) {
        let first = self.next_number;
        for submission in submissions.filter(|submission| submission.calls.len() > 0) {
            let (unanswered, arrived) = (submission.calls.len(), Instant::now());
            self.pending.insert(
                self.next_number,
                Pending { submission, unanswered, arrived, is_due: true },
            );
            self.next_number += 1;
        }
        if self.next_number > first {
            self.send_due(first);
        }
    }

    /// Sends the due submissions from number `first` on, unless no worker is reachable.
    fn send_due(&mut self, first: u64) {
        let (Some((view, router)), links) = (&self.view, &self.links) else { return };
        let usable = Vec::from_iter((0..links.len()).filter(|at| links[*at].is_usable()));
        if usable.is_empty() {
            return;
        }
        // Clients take turns at a worker, a batch at a time.
        let mut records = BTreeMap::<(usize, Client), Option<BatchWriter>>::new();
        let send = |to: usize, record: BatchWriter| {
            links[to].send(ReadBatch::encode(*view, record.finish()))
        };
        for (number, pending) in self.pending.range_mut(first..).filter(|(_, it)| it.is_due) {
            pending.is_due = false;
            let (calls, functions) =
                (&pending.submission.calls, self.reads.application.functions());
            for mut request in calls.unanswered(number * TICKETS_EACH, functions) {
                let owner =
                    usize::from(request.action.call().map_or(0, |call| router.owner(&call)));
                let other = usable[request.ticket as usize % usable.len()];
                let to = if links[owner].is_usable() { owner } else { other };
                // The read's ID is only a label for the client, so it is not sent.
                request.id = "";
                let record = records.entry((to, Client::of_ticket(request.ticket))).or_default();
                record.get_or_insert_with(|| BatchWriter::new(self.gateway)).push(&request);
                if let Some(full) = record.take_if(|it| it.bytes() >= TUNING.links.read_batch_bytes)
                {
                    send(to, full);
                }
            }
        }
        for ((to, _), record) in records {
            record.into_iter().for_each(|record| send(to, record));
        }
    }

    fn handle_link_events(&mut self, events: impl Iterator<Item = LinkEvent>) {
        let (now, held, mut is_broken) = (Instant::now(), &mut self.reads.held, false);
        for event in events {
            match event {
                LinkEvent::Changed => is_broken = true,
                LinkEvent::Replies(attempt, frame) => held.hold(attempt, frame, now),
                LinkEvent::Confirmed(attempt) => held.confirm(attempt),
                LinkEvent::Timing(_) | LinkEvent::OutOfMemory => {}
            }
        }
        self.release();
        if is_broken {
            self.send_all_again();
        }
    }

    /// Forwards the replies whose cuts are accepted, grouped by submission.
    fn release(&mut self) {
        let frames = self.reads.held.release(&self.reads.control.borrow_and_update());
        let now = Instant::now();
        frames.iter().flat_map(ReplyFrame::read).for_each(|reply| self.answer(reply, now));
        for number in self.unflushed.drain(..) {
            if let Some(pending) = self.pending.get_mut(&number) {
                pending.submission.client.flush(&self.reads.metrics);
                pending.submission.backlog.set(pending.unanswered);
            }
        }
    }

    fn answer(&mut self, Reply { ticket, answer }: Reply<'_>, now: Instant) {
        let (number, index) = split_ticket(ticket, self.next_number);
        let Some(pending) = self.pending.get_mut(&number) else { return };
        if answer == Answer::SendAgain {
            pending.is_due = true;
            return;
        }
        let metrics = &self.reads.metrics;
        let Submission { calls, client, received, .. } = &mut pending.submission;
        if let Some(trace) = calls.take_trace(index) {
            trace.finish(&answer, &[]);
        }
        let function = calls.function(index);
        let Some((label, flows, _, tag)) = calls.answer(index) else { return };
        if let Some(function) = function {
            metrics.functions.record(function, label, &answer, now - *received);
        }
        if !client.has_lines() {
            client.expect(pending.unanswered);
            self.unflushed.push(number);
        }
        let answer = if flows.client.is_public() { for_public(answer) } else { answer };
        let fits = large_part(answer).is_none() || client.takes_large_reply();
        client.write(tag, metrics, |out| match fits {
            true => write_answer(label, answer, out),
            false => Refusal::OVERLOADED.write(Some(label), out),
        });
        pending.unanswered -= 1;
        if pending.unanswered == 0 {
            client.flush(&self.reads.metrics);
            self.pending.remove(&number);
        }
    }

    fn sweep(&mut self) {
        let now = Instant::now();
        self.reads.held.sweep(now);
        self.pending.retain(|_, Pending { submission, arrived, .. }| {
            let is_late = now - *arrived >= TUNING.replies.deadline;
            if is_late {
                submission.refuse(&Refusal::UNAVAILABLE, &self.reads.metrics);
            }
            !is_late && !submission.client.is_gone()
        });
        self.send_due(0);
    }
}
