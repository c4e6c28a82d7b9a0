//! The task that connects the [`Ledger`] to clients, the log, the workers and the clock.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use epochwright_cluster::ControlLog;
use epochwright_engine::Reply;
use epochwright_log::{Log, Stream};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};

use crate::ledger::Ledger;
use crate::limits;
use crate::links::LinkEvent;
use crate::metrics::Metrics;
use crate::outcome::Refusal;
use crate::submission::Submission;

pub(crate) struct Dispatcher {
    pub(crate) ledger: Ledger,
    pub(crate) log: Arc<dyn Log>,
    pub(crate) submissions: mpsc::Receiver<Submission>,
    pub(crate) links: mpsc::Receiver<LinkEvent>,
    pub(crate) control: watch::Receiver<ControlLog>,
    pub(crate) metrics: Arc<Metrics>,
}

impl Dispatcher {
    pub(crate) async fn run(self) {
        let Self { mut ledger, log, mut submissions, mut links, control, metrics } = self;
        let mut appends = FuturesUnordered::new();
        let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
        let mut arrivals = Vec::new();
        let mut failing = vec![false; log.shards().into()];
        loop {
            let now = Instant::now();
            while let Some((shard, record)) = ledger.next_record(now) {
                let append = log.append(Stream::Shard(shard), record.into());
                appends.push(append.map(move |outcome| (shard, now, outcome)));
            }
            let wake_at = ledger.wake_at(now).into();
            if wake_at != timer.deadline() {
                timer.as_mut().reset(wake_at);
            }

            tokio::select! {
                1.. = submissions.recv_many(&mut arrivals, limits::QUEUED_SUBMISSIONS) => {
                    let now = Instant::now();
                    arrivals.drain(..).for_each(|submission| ledger.submit(submission, now));
                }
                Some(event) = links.recv() => match event {
                    LinkEvent::Changed => ledger.links_changed(Instant::now()),
                    LinkEvent::Replies(frame) => ledger.replied(decode(&frame), Instant::now()),
                },
                Some((shard, began, outcome)) = appends.next() => {
                    let failed = outcome.is_err();
                    let was_failing = std::mem::replace(&mut failing[usize::from(shard)], failed);
                    if let Err(error) = &outcome && !was_failing {
                        tracing::warn!(shard, %error, "an append failed; trying other shards");
                    }
                    metrics.failed_appends.inc_by(failed.into());
                    metrics.append_seconds.observe(began.elapsed().as_secs_f64());
                    ledger.appended(shard, outcome.ok(), Instant::now());
                }
                () = &mut timer => ledger.advance(control.borrow().last_cut(), Instant::now()),
            }
        }
    }
}

fn decode(frame: &[u8]) -> impl Iterator<Item = Reply<'_>> {
    Reply::read_all(frame).filter_map(|reply| {
        reply.inspect_err(|error| tracing::error!(%error, "is a worker of another version?")).ok()
    })
}

/// Answers every call with `retry` until the log is there.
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
