//! Delivers a topic's events elsewhere: to a [`webhook`], or to [`kafka`].
//!
//! It is an ordinary reader of the HTTP API, in a process of its own. So a receiver that is slow or
//! dead slows no commit and takes no worker's memory: its backlog is just the rest of the topic.
//!
//! Invariants:
//!
//! - An event is sent until the receiver accepts it, and never before its entity's earlier ones.
//! - The saved cursor is behind every event that has not been accepted. After a crash the events
//!   since then are sent again, under the same IDs.
//! - It always reads from a cursor, which it saves before its first request. So it learns of every gap,
//!   and sends nothing beyond one until an operator has accepted that very gap.
//!
//! Left out: giving up on an event. It would be lost, and a later one of its entity would overtake it.

pub(crate) mod cursor_file;
pub(crate) mod kafka;
mod metrics;
pub(crate) mod webhook;
mod window;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use epochwright_client::{Client, Error, Event};
use epochwright_gateway::{Access, MetricsPort};
use epochwright_link::{SecurityArgs, Tokens, when_port_is_free};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::time::{interval, sleep};

use self::cursor_file::CursorFile;
use self::metrics::Metrics;
use crate::client_commands::Cluster;
use crate::tuning::TUNING;

const EXPIRED: &str = "cursor_expired";

#[derive(clap::Args)]
struct Reading {
    /// The topic whose events to deliver
    topic: String,
    /// Where to keep the place in the topic. If this file is missing, every kept event is sent
    #[arg(long, value_name = "FILE")]
    cursor_file: PathBuf,
    /// If there is no cursor file yet, send only the events from now on
    #[arg(long)]
    skip_existing: bool,
    /// Give up the events that expired after this cursor, which the error names
    #[arg(long, value_name = "CURSOR")]
    accept_gap: Option<String>,
    /// Serve Prometheus metrics here, at /metrics; they need the cluster's token, if it has one
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    cluster: Cluster,
}

/// Takes events, and tells the cursor up to which the receiver has accepted all.
trait Deliver: AsyncFnOnce(mpsc::Receiver<Event>, &watch::Sender<String>) {}
impl<T: AsyncFnOnce(mpsc::Receiver<Event>, &watch::Sender<String>)> Deliver for T {}

/// Runs until the process is ended, which is safe at any moment.
fn run(
    args: &Reading,
    receiver: &str,
    metrics: &Metrics,
    deliver: impl Deliver,
) -> anyhow::Result<()> {
    epochwright_engine::check_topic(&args.topic).map_err(anyhow::Error::msg)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(serve(args, receiver, metrics, deliver))
}

async fn serve(
    args: &Reading,
    receiver: &str,
    metrics: &Metrics,
    deliver: impl Deliver,
) -> anyhow::Result<()> {
    let (client, topic) = (args.cluster.client()?, &args.topic);
    let file = Arc::new(CursorFile::lock(&args.cursor_file)?);
    if let Some(address) = &args.metrics_listen {
        let listener = when_port_is_free(address, || TcpListener::bind(address)).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let tokens = Tokens { call: args.cluster.gateways.token()?, admin: None };
        let access = Access::new(listener.local_addr()?, &args.security, &tokens)?;
        let metrics = metrics.clone();
        tokio::spawn(MetricsPort::new(access, move || metrics.render(), || true).serve(listener));
    }
    let cursor = first_cursor(&client, args, file.load()?).await?;
    file.save(&cursor)?;
    tracing::info!(topic, receiver, "delivering events");
    let ((read, events), accepted) =
        (mpsc::channel(TUNING.webhook.read_ahead), watch::Sender::new(cursor));
    tokio::select! {
        error = follow(&client, topic, accepted.subscribe(), read, metrics) => Err(error.into()),
        error = save(file, accepted.subscribe()) => Err(error),
        () = watch_backlog(&client, topic, accepted.subscribe(), metrics) => Ok(()),
        () = deliver(events, &accepted) => Ok(()),
    }
}

async fn first_cursor(
    client: &Client,
    args: &Reading,
    saved: Option<String>,
) -> Result<String, Error> {
    let backlog = async |after: Option<&str>| loop {
        match client.backlog(&args.topic, after).await {
            Err(Error::Unreachable(cause)) => tracing::warn!(cause, "waiting for the cluster"),
            backlog => return backlog,
        }
    };
    match saved {
        None if args.skip_existing => Ok(backlog(None).await?.end),
        Some(saved) if args.accept_gap.as_ref() == Some(&saved) => {
            match backlog(Some(&saved)).await {
                Err(Error::Rejected(problem)) if problem.code == EXPIRED => {
                    tracing::warn!("the gap is accepted; going on from the oldest kept event");
                    Ok(backlog(None).await?.start)
                }
                backlog => backlog.map(|_| saved),
            }
        }
        Some(saved) if !saved.is_empty() => Ok(saved),
        _ => Ok(backlog(None).await?.start),
    }
}

/// Reads the topic up to its first gap. It returns only if the cluster rejects the request for another
/// reason, since the events before a gap must still be delivered, and the metrics must show it.
async fn follow(
    client: &Client,
    topic: &str,
    accepted: watch::Receiver<String>,
    read: mpsc::Sender<Event>,
    metrics: &Metrics,
) -> Error {
    let mut events = client.events(topic).after(Some(accepted.borrow().clone()));
    let cause = loop {
        match events.next().await {
            Ok(event) => {
                let event = event.expect("the stream follows its topic");
                // A large event waits for more room, so the queue's bytes are bounded too.
                let share = TUNING.webhook.window_bytes / TUNING.webhook.read_ahead;
                let room = read.max_capacity()
                    - read.max_capacity() / (1 + event.value.get().len() / share)
                    + 1;
                if let Ok(Some(place)) = read.reserve_many(room).await.map(|mut it| it.next()) {
                    place.send(event);
                }
            }
            Err(Error::Rejected(problem)) if problem.code == EXPIRED => break problem.message,
            Err(Error::Unreachable(cause)) => tracing::warn!(cause, "waiting for the cluster"),
            Err(error) => return error,
        }
    };
    metrics.gaps.inc();
    loop {
        tracing::error!(
            topic,
            cause,
            "events expired before they were posted, so no later ones are. To give them up, start \
             this command again with --accept-gap={}",
            *accepted.borrow()
        );
        sleep(TUNING.webhook.warning_interval).await;
    }
}

/// A cursor that cannot be saved only means more repeats after a crash, so it is tried again.
async fn save(file: Arc<CursorFile>, mut accepted: watch::Receiver<String>) -> anyhow::Error {
    loop {
        if let Err(error) = accepted.changed().await {
            return error.into();
        }
        let (file, cursor) = (file.clone(), accepted.borrow_and_update().clone());
        match tokio::task::spawn_blocking(move || file.save(&cursor)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => {
                tracing::warn!("{error:#}");
                accepted.mark_changed();
            }
            Err(panic) => return panic.into(),
        }
        sleep(TUNING.webhook.save_interval).await;
    }
}

async fn watch_backlog(
    client: &Client,
    topic: &str,
    accepted: watch::Receiver<String>,
    metrics: &Metrics,
) {
    let mut ticks = interval(TUNING.webhook.backlog_interval);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let cursor = accepted.borrow().clone();
        if let Ok(backlog) = client.backlog(topic, Some(&cursor)).await {
            metrics.backlog.set(backlog.events as i64);
        }
    }
}

/// An event as a receiver gets it. It has no cursor, so it is the same for every repeat.
fn body(topic: &str, event: &Event) -> String {
    #[derive(Serialize)]
    struct Body<'a> {
        id: &'a str,
        topic: &'a str,
        position: &'a [i64],
        index: u32,
        entity: &'a str,
        key: &'a str,
        value: &'a RawValue,
    }
    let (id, Event { position, index, entity, key, value, .. }) = (&event.id(), event);
    let body = Body { id, topic, position, index: *index, entity, key, value };
    serde_json::to_string(&body).expect("an event is JSON")
}

/// The pauses between the attempts at one delivery.
struct Backoff(Duration);

impl Default for Backoff {
    fn default() -> Self {
        Self(TUNING.webhook.first_backoff)
    }
}

impl Backoff {
    async fn after(&mut self, metrics: &Metrics, failure: &anyhow::Error) {
        metrics.failures.inc();
        if metrics.may_warn() {
            let backlog = metrics.backlog.get();
            tracing::warn!(backlog, "the receiver has not accepted an event: {failure:#}");
        }
        sleep(self.0.mul_f64(rand::random_range(0.5..1.0))).await;
        self.0 = TUNING.webhook.max_backoff.min(self.0 * 2);
    }
}
