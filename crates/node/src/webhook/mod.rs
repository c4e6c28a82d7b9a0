//! The `webhook` subcommand, which posts a topic's events to a URL.
//!
//! It is an ordinary reader of the HTTP API, in a process of its own. So a receiver that is slow or
//! dead slows no commit and takes no worker's memory: its backlog is just the rest of the topic.
//!
//! Invariants:
//!
//! - An event is posted until the receiver accepts it, and one entity's next event only after that.
//! - The saved cursor is behind every event that has not been accepted. After a crash the events
//!   since then are posted again, under the same IDs.
//! - It always reads from a cursor, which it saves before its first request. So it learns of every gap,
//!   and posts nothing beyond one until an operator has accepted that very gap.
//!
//! Left out: giving up on an event. It would be lost, and a later one of its entity would overtake it.

mod cursor_file;
mod metrics;
mod receiver;
mod window;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use epochwright_client::{Client, Error, Event};
use epochwright_gateway::{Access, serve_metrics};
use epochwright_link::{SecurityArgs, Tokens, when_port_is_free};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use self::cursor_file::CursorFile;
use self::metrics::Metrics;
use self::receiver::Receiver;
use self::window::Window;
use crate::client_commands::Cluster;
use crate::tuning::TUNING;

const EXPIRED: &str = "cursor_expired";

#[derive(clap::Args)]
#[command(
    after_help = "Example: webhook tickets https://example.com/hook --cursor-file tickets.cursor"
)]
pub(crate) struct Args {
    /// The topic whose events to post
    topic: String,
    /// Where to post each event
    url: reqwest::Url,
    /// Where to keep the place in the topic. If this file is missing, every kept event is posted
    #[arg(long, value_name = "FILE")]
    cursor_file: PathBuf,
    /// If there is no cursor file yet, post only the events from now on
    #[arg(long)]
    skip_existing: bool,
    /// Give up the events that expired after this cursor, which the webhook's error names
    #[arg(long, value_name = "CURSOR")]
    accept_gap: Option<String>,
    /// A file with the secret that signs each request [default: $EPOCHWRIGHT_WEBHOOK_SECRET]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// The most requests at a time; one entity's events are always posted one after another
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=1024))]
    concurrency: u16,
    /// Serve Prometheus metrics here, at /metrics; they need the cluster's token, if it has one
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs until the process is ended, which is safe at any moment.
pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    epochwright_engine::check_topic(&args.topic).map_err(anyhow::Error::msg)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let (client, metrics, topic) = (args.cluster.client()?, Metrics::default(), &args.topic);
    let receiver = Arc::new(Receiver::new(&args, metrics.clone())?);
    let file = Arc::new(CursorFile::lock(&args.cursor_file)?);
    if let Some(address) = &args.metrics_listen {
        let listener = when_port_is_free(address, || TcpListener::bind(address)).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let tokens = Tokens { call: args.cluster.gateways.token()?, admin: None };
        let access = Access::new(listener.local_addr()?, &args.security, &tokens)?;
        let metrics = metrics.clone();
        tokio::spawn(serve_metrics(listener, access, move || metrics.render(), || true));
    }
    let cursor = first_cursor(&client, &args, file.load()?).await?;
    file.save(&cursor)?;
    tracing::info!(topic, origin = args.url.origin().ascii_serialization(), "posting events");
    let ((read, events), accepted) = (mpsc::channel(1), watch::Sender::new(cursor));
    tokio::select! {
        error = follow(&client, topic, accepted.subscribe(), read, &metrics) => Err(error.into()),
        error = save(file, accepted.subscribe()) => Err(error),
        () = watch_backlog(&client, topic, accepted.subscribe(), &metrics) => Ok(()),
        () = deliver(events, receiver, &accepted, &metrics) => Ok(()),
    }
}

async fn first_cursor(
    client: &Client,
    args: &Args,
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
/// reason, since the events before a gap must still be posted, and the metrics must show it.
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
            Ok(event) => drop(read.send(event.expect("the stream follows its topic")).await),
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
             the webhook again with --accept-gap={}",
            *accepted.borrow()
        );
        sleep(TUNING.webhook.warning_interval).await;
    }
}

async fn deliver(
    mut events: mpsc::Receiver<Event>,
    receiver: Arc<Receiver>,
    accepted: &watch::Sender<String>,
    metrics: &Metrics,
) {
    let (mut window, mut posts) = (Window::default(), JoinSet::new());
    loop {
        let ready = tokio::select! {
            Some(event) = events.recv(), if window.has_room() => window.add(event),
            Some(posted) = posts.join_next() => window.accept(posted.expect("a post never panics")),
            else => return,
        };
        if let Some(cursor) = window.advance() {
            accepted.send_replace(cursor);
        }
        metrics.waiting_since(window.oldest());
        if let Some((number, event)) = ready {
            let receiver = receiver.clone();
            posts.spawn(async move {
                receiver.deliver(&event).await;
                number
            });
        }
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
