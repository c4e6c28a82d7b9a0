//! The task that connects the [`InFlight`] table to clients, the log, the workers and the clock.

use std::iter::zip;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use epochwright_cluster::{ControlLog, Preview};
use epochwright_log::Log;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::sync::{mpsc, watch};

use crate::held::Held;
use crate::in_flight::{InFlight, TimedReply};
use crate::links::LinkEvent;
use crate::metrics::Metrics;
use crate::outcome::Refusal;
use crate::previews::Previews;
use crate::submission::Submission;
use crate::tuning::TUNING;

pub(crate) struct Dispatcher {
    pub(crate) in_flight: InFlight,
    pub(crate) held: Held,
    pub(crate) log: Arc<dyn Log>,
    pub(crate) previews: Previews,
    pub(crate) submissions: mpsc::Receiver<Submission>,
    pub(crate) links: mpsc::Receiver<LinkEvent>,
    pub(crate) control: watch::Receiver<ControlLog>,
    pub(crate) metrics: Arc<Metrics>,
}

impl Dispatcher {
    pub(crate) async fn run(self) {
        let Self {
            mut in_flight,
            mut held,
            log,
            mut previews,
            mut submissions,
            mut links,
            mut control,
            metrics,
        } = self;
        let mut appends = FuturesUnordered::new();
        let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
        let (mut arrivals, mut events) = (Vec::new(), Vec::new());
        let mut failing = vec![false; log.shards().into()];
        loop {
            let (now, in_flight_before) = (Instant::now(), appends.len());
            follow(&mut held, &mut control, &mut in_flight);
            while let Some((own, records)) = in_flight.next_append(now) {
                let readers = Vec::from_iter(records.iter().map(|(reader, _)| *reader));
                let in_shard = |(reader, it): (_, Vec<_>)| (reader % log.shards(), it.into());
                let records = Vec::from_iter(records.into_iter().map(in_shard));
                // Tasks run in the order in which they are woken. An epoch that takes a preview waits
                // for the append, so that leaves first, or a stall here would hold up every gateway.
                let append = log.append_to_shards(records.clone());
                for (reader, (shard, record)) in zip(&readers, records) {
                    if let Some(earliest) = in_flight.shards.earliest_for_preview(shard, now)
                        && let Some(member) = in_flight.reader(*reader)
                    {
                        previews.send(member, Preview { shard, earliest, record });
                    }
                }
                let append = append.map_ok(|offsets| Vec::from_iter(zip(readers, offsets)));
                appends.push(append.map(move |outcome| (own, now, outcome)));
            }
            if appends.len() > in_flight_before {
                // Those tasks share this thread, and would otherwise wait while it handles replies.
                tokio::task::yield_now().await;
            }
            let wake_at = in_flight.wake_at(now).into();
            if wake_at != timer.deadline() {
                timer.as_mut().reset(wake_at);
            }

            tokio::select! {
                // Handle append outcomes before the timer, or a finished append could be taken for
                // a stalled one.
                biased;
                Some((shard, began, outcome)) = appends.next() => {
                    let failed = outcome.is_err();
                    let was_failing = std::mem::replace(&mut failing[usize::from(shard)], failed);
                    if let Err(error) = &outcome && !was_failing {
                        tracing::warn!(shard, %error, "an append failed; trying other shards");
                    }
                    metrics.failed_appends.inc_by(failed.into());
                    metrics.append_seconds.observe(began.elapsed().as_secs_f64());
                    in_flight.finish_append(shard, outcome.ok().as_deref(), Instant::now());
                }
                // Likewise, or a call whose reply is held could be taken for one whose reply was lost.
                Ok(()) = control.changed() => release(&mut held, &mut control, &mut in_flight),
                () = &mut timer => {
                    held.sweep(Instant::now());
                    in_flight.advance(control.borrow().last_cut(), Instant::now());
                }
                // Handle replies before new calls, and all waiting replies together, so that they
                // share one write.
                1.. = links.recv_many(&mut events, TUNING.backlog.queued_frames) => {
                    let now = Instant::now();
                    for event in events.drain(..) {
                        match event {
                            LinkEvent::Replies(attempt, frame) => held.hold(attempt, frame, now),
                            LinkEvent::Confirmed(attempt) => held.confirm(attempt),
                            LinkEvent::Timing(timing) => in_flight.record_timing(&timing, now),
                            LinkEvent::OutOfMemory => in_flight.worker_is_out_of_memory(now),
                            LinkEvent::Changed => in_flight.links_changed(now),
                        }
                    }
                    release(&mut held, &mut control, &mut in_flight);
                }
                1.. = submissions.recv_many(&mut arrivals, TUNING.backlog.queued_submissions) => {
                    let now = Instant::now();
                    arrivals.drain(..).for_each(|submission| in_flight.submit(submission, now));
                }
            }
        }
    }
}

/// Tells the table of a new view, once it has had the last one's replies.
fn follow(held: &mut Held, control: &mut watch::Receiver<ControlLog>, in_flight: &mut InFlight) {
    if control.borrow().view_number() != in_flight.view() {
        release(held, control, in_flight);
        let control = control.borrow();
        control.view().inspect(|view| in_flight.follow(view, control.last_cut(), Instant::now()));
    }
}

/// Forwards the replies whose cuts are accepted.
fn release(held: &mut Held, control: &mut watch::Receiver<ControlLog>, in_flight: &mut InFlight) {
    let (now, control) = (Instant::now(), control.borrow_and_update());
    if let Some(cut) = control.last_cut() {
        in_flight.timer.cut_read(cut.epoch, now);
        epochwright_cluster::flip::set(cut.epoch + 2);
    }
    let frames = held.release(&control);
    drop(control);
    if frames.is_empty() {
        return;
    }
    frames.iter().flat_map(|it| &it.spans).for_each(|spans| in_flight.record_timing(spans, now));
    let replies = frames.iter().flat_map(|frame| {
        frame.read().map(|reply| TimedReply { reply, times: frame.times.as_ref() })
    });
    in_flight.replied(replies, now);
    in_flight.timer.finish(&in_flight.metrics.stages, Instant::now());
}

/// Answers every call with `retry` until the log is connected.
pub(crate) async fn refuse_until(
    log: impl Future<Output = Arc<dyn Log>>,
    submissions: &mut mpsc::Receiver<Submission>,
    metrics: &Metrics,
) -> Arc<dyn Log> {
    let mut log = pin!(log);
    loop {
        tokio::select! {
            biased;
            log = &mut log => return log,
            Some(mut submission) = submissions.recv() => {
                submission.refuse(&Refusal::UNAVAILABLE, metrics);
            }
        }
    }
}
