//! The coordinator's process: heartbeats and the control log in, views out.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use epochwright_cluster::coordinator::{Coordinator, Proposal, Settings};
use epochwright_cluster::{ControlRecord, Heartbeat};
use epochwright_log::{Log, LogAddress, LogError, Stream};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use tracing::{info, warn};

const RETRY: Duration = Duration::from_millis(200);
/// A worker that is alive connects again long before this.
const ABANDONED: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where workers send their heartbeats
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// embedded://HOST:PORT or kafka://HOST:PORT,...
    #[arg(long)]
    log: LogAddress,
    /// For a new cluster. An existing one keeps its count
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..=65_536))]
    partitions: u32,
    /// Wait briefly for this many workers after a start, so that partitions are loaded only once
    #[arg(long, value_name = "N")]
    expect_workers: Option<usize>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let listener = TcpListener::bind(&args.listen).await.with_context(|| {
            format!("cannot listen on {}; choose another --listen", args.listen)
        })?;
        let log = epochwright_log::connect(&args.log).await?;
        let settings =
            Settings { partitions: args.partitions, expected_workers: args.expect_workers };
        serve(listener, log, settings).await
    })
}

struct Shared {
    coordinator: Mutex<Coordinator>,
    started: Instant,
}

/// Returns only if the control log is damaged.
pub(crate) async fn serve(
    listener: TcpListener,
    log: Arc<dyn Log>,
    settings: Settings,
) -> anyhow::Result<()> {
    let coordinator = Mutex::new(Coordinator::new(settings));
    let shared = Arc::new(Shared { coordinator, started: Instant::now() });
    tokio::select! {
        result = follow(&shared, &*log, settings.partitions) => result,
        () = accept(&shared, listener) => Ok(()),
        () = propose(&shared, &*log) => Ok(()),
    }
}

async fn follow(shared: &Shared, log: &dyn Log, partitions: u32) -> anyhow::Result<()> {
    let mut announced = 0;
    loop {
        let Ok(bounds) = log.bounds(Stream::Control).await else {
            sleep(RETRY).await;
            continue;
        };
        shared.coordinator.lock().open(bounds.clone());
        let mut records = log.read(Stream::Control, bounds.start);
        while let Some(record) = records.next().await {
            let record = match record {
                Ok(record) => record,
                Err(LogError::Corrupt(damage)) => bail!("the control log is damaged: {damage}"),
                Err(LogError::Trimmed { .. } | LogError::Unavailable(_)) => break,
            };
            let decoded = ControlRecord::decode(&record.bytes)
                .with_context(|| format!("the control log is damaged at {}", record.offset))?;
            let mut coordinator = shared.coordinator.lock();
            coordinator.record(shared.started.elapsed(), record.offset, &decoded);
            let is_caught_up = record.offset + 1 >= bounds.end;
            if let Some(view) = coordinator.view().filter(|v| is_caught_up && v.number > announced)
            {
                let existing = view.placement.owners.len();
                if announced == 0 && existing != partitions as usize {
                    warn!("ignoring --partitions {partitions}: this cluster has {existing}");
                }
                announced = view.number;
                let members: Vec<&str> = view.members.iter().map(|m| m.name.as_str()).collect();
                info!(view = view.number, members = members.join(" "), "the view is now");
            }
        }
    }
}

async fn accept(shared: &Arc<Shared>, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(listen_to_worker(Arc::clone(shared), socket))),
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(RETRY).await;
            }
        }
    }
}

/// Answers each heartbeat with one byte: whether to sprint.
async fn listen_to_worker(shared: Arc<Shared>, socket: TcpStream) {
    socket.set_nodelay(true).ok();
    let mut frames = Framed::new(socket, LengthDelimitedCodec::new());
    let mut last = None;
    while let Ok(Some(Ok(frame))) = timeout(ABANDONED, frames.next()).await {
        let Ok(heartbeat) = Heartbeat::decode(&frame) else { break };
        last = Some((heartbeat.member.incarnation, heartbeat.beat));
        let sprint = {
            let mut coordinator = shared.coordinator.lock();
            coordinator.heartbeat(shared.started.elapsed(), heartbeat);
            coordinator.wants_sprints()
        };
        if frames.send(Bytes::from(vec![u8::from(sprint)])).await.is_err() {
            break;
        }
    }
    if let Some((incarnation, beat)) = last {
        shared.coordinator.lock().disconnected(incarnation, beat);
    }
}

async fn propose(shared: &Shared, log: &dyn Log) {
    loop {
        sleep(Coordinator::POLL_INTERVAL).await;
        let proposal = shared.coordinator.lock().poll(shared.started.elapsed());
        if let Some(Proposal { view, reason }) = proposal {
            info!(view = view.number, %reason, "proposing");
            let append = log.append(Stream::Control, ControlRecord::View(view).encode().into());
            tokio::spawn(async {
                if let Err(error) = append.await {
                    warn!(%error, "a view may not have been appended");
                }
            });
        }
    }
}
