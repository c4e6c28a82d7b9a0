//! Sends reads straight to the workers that own their entities, bypassing the log, and runs watches again.
//!
//! [`SharedReads`] has the rules, and this task gives it the clients, the workers and the cuts. A read has no
//! effects, so resending it is always safe. A worker answers every read that it gets unless its view ends,
//! so reads are resent only after a view change or a broken connection.
//!
//! Reads use their own connections and their own gateway ID. The connections are opened at the first read.

mod changes;
mod link;
mod readers;
mod workers;

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use epochwright_cluster::overload::Client;
use epochwright_cluster::shared_reads::SharedReads;
use epochwright_cluster::{ControlLog, Member};
use epochwright_engine::{Answer, Application, Call, Reply, Request};
use epochwright_link::Links;
use epochwright_log::Log;
use futures::StreamExt;
use futures::future::OptionFuture;
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval};

use self::changes::Changes;
use self::readers::Readers;
use self::workers::Workers;
use crate::backpressure::Backpressure;
use crate::held::{Held, ReplyFrame};
use crate::in_flight::large_part;
use crate::links::LinkEvent;
use crate::metrics::Metrics;
use crate::outcome::Unlabelled;
use crate::submission::{Calls, Submission};
use crate::tuning::TUNING;
use crate::watches::{Command, Publisher};

pub(crate) struct Reads {
    pub(crate) application: Arc<dyn Application>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) backpressure: Arc<Backpressure>,
    pub(crate) workers: Links,
    pub(crate) control: watch::Receiver<ControlLog>,
    pub(crate) log: Arc<OnceLock<Arc<dyn Log>>>,
    pub(crate) held: Held,
    pub(crate) publisher: Publisher,
}

struct InFlightReads {
    reads: Reads,
    began: Instant,
    shared: SharedReads,
    workers: Workers,
    readers: Readers,
    /// It is read only while there are watchers.
    changes: Option<Changes>,
}

impl Reads {
    /// Serves reads until it is dropped. `view` changes with each new view.
    pub(crate) async fn run(
        self,
        mut submissions: mpsc::Receiver<Submission>,
        mut watches: mpsc::UnboundedReceiver<Command>,
        mut view: watch::Receiver<Vec<Member>>,
    ) {
        let (mut arrivals, mut commands, mut events) = (Vec::new(), Vec::new(), Vec::new());
        let at_once = TUNING.backlog.queued_submissions;
        tokio::select! {
            _ = submissions.recv_many(&mut arrivals, at_once) => {}
            _ = watches.recv_many(&mut commands, at_once) => {}
        }
        let (sender, mut receiver) = mpsc::channel(TUNING.backlog.queued_frames);
        let mut in_flight = InFlightReads {
            began: Instant::now(),
            shared: SharedReads::new(rand::random(), TUNING.replies.deadline),
            workers: Workers::new(self.workers.clone(), sender),
            readers: Readers::new(self.metrics.clone(), self.backpressure.clone()),
            changes: None,
            reads: self,
        };
        // Or the first reads would be sent twice, and their functions would log twice.
        view.mark_unchanged();
        in_flight.follow_view();
        let mut sweeps = interval(TUNING.replies.sweep_interval);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            arrivals.drain(..).for_each(|submission| in_flight.submit(submission));
            commands.drain(..).for_each(|command| in_flight.obey(command));
            in_flight.advance();
            let holds = !in_flight.reads.held.is_empty();
            let is_busy = holds || !in_flight.readers.is_empty() || !in_flight.shared.is_idle();
            let changes = OptionFuture::from(in_flight.changes.as_mut().map(StreamExt::next));
            tokio::select! {
                biased;
                Ok(()) = view.changed() => in_flight.follow_view(),
                Ok(()) = in_flight.reads.control.changed(), if holds => in_flight.release(),
                _ = sweeps.tick(), if is_busy => in_flight.sweep(),
                1.. = receiver.recv_many(&mut events, TUNING.backlog.queued_frames) => {
                    in_flight.handle_link_events(events.drain(..));
                }
                Some(next) = changes => match next {
                    Some((epoch, changed)) => {
                        in_flight.shared.note_changes(epoch, changed, in_flight.began.elapsed());
                    }
                    None => in_flight.changes = None,
                },
                1.. = watches.recv_many(&mut commands, at_once) => {}
                1.. = submissions.recv_many(&mut arrivals, at_once) => {}
            }
        }
    }
}

fn each_call<'a>(
    calls: &'a Calls,
    application: &'a dyn Application,
) -> impl Iterator<Item = (Call<'a>, Client)> {
    calls.unanswered(0, application.functions()).map(|Request { ticket, action, .. }| {
        (action.call().expect("a read is no lookup"), Client::of_ticket(ticket))
    })
}

impl InFlightReads {
    fn follow_view(&mut self) {
        // The reads that the last view has answered need not be sent again.
        self.release();
        self.workers.follow_view(&self.reads.control.borrow(), &*self.reads.application);
        self.shared.send_all_again();
    }

    fn submit(&mut self, submission: Submission) {
        if submission.calls.len() > 0 {
            let (ids, Submission { calls, .. }) = self.readers.add(submission);
            for (id, (call, client)) in ids.zip(each_call(calls, &*self.reads.application)) {
                self.shared.read(id, call, client);
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Start(ids, calls) => {
                for (id, (call, client)) in ids.zip(each_call(&calls, &*self.reads.application)) {
                    self.shared.watch(id, call, client);
                }
            }
            Command::Stop(ids) => ids.for_each(|id| self.shared.unwatch(id)),
        }
    }

    fn advance(&mut self) {
        let Reads { metrics, control, log, .. } = &self.reads;
        metrics.watchers.set(self.shared.watchers() as i64);
        if self.shared.watchers() == 0 {
            self.changes = None;
        } else if let (None, Some(log)) = (&self.changes, log.get()) {
            self.changes = changes::follow(&**log, &control.borrow());
        }
        self.shared.advance(self.began.elapsed());
        metrics.read_runs.inc_by(self.workers.send(&mut self.shared));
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
            self.shared.send_all_again();
        }
    }

    /// Forwards the replies whose cuts are accepted.
    fn release(&mut self) {
        let frames = self.reads.held.release(&self.reads.control.borrow_and_update());
        let now = Instant::now();
        frames.iter().flat_map(ReplyFrame::read).for_each(|reply| self.answer(reply, now));
        self.readers.flush();
        self.reads.publisher.flush();
    }

    fn answer(&mut self, mut reply: Reply<'_>, now: Instant) {
        let publisher = &mut self.reads.publisher;
        let is_watched = reply.ticket & Request::WATCHED != 0;
        if is_watched && publisher.is_full() && large_part(reply.answer).is_some() {
            reply.answer = Answer::Shed;
        }
        let Some(delivery) = self.shared.answer(reply, now - self.began) else { return };
        let shared = (delivery.readers().len() > 1).then(|| Unlabelled::of(delivery.answer));
        for reader in delivery.readers() {
            self.readers.answer(reader, delivery.answer, shared.as_ref(), now);
        }
        publisher.add(delivery.answer, delivery.watchers);
    }

    fn sweep(&mut self) {
        let now = Instant::now();
        self.reads.held.sweep(now);
        self.readers.sweep(now);
        if let Some(cut) = self.reads.control.borrow().last_cut() {
            self.shared.expect_changes(cut.epoch, now - self.began);
        }
    }
}
