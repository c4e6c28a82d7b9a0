//! The coordinator process: it receives heartbeats, follows the control log, and proposes views.

use std::sync::Arc;

use anyhow::{Context, bail};
use bytes::Bytes;
use epochwright_cluster::coordinator::{Coordinator, Settings};
use epochwright_cluster::time::{CarriedTime, LastSends};
use epochwright_cluster::{ControlRecord, Heartbeat, HeartbeatAnswer};
use epochwright_engine::Secret;
use epochwright_link::{Links, SecurityArgs};
use epochwright_local::up::{DEFAULT_PARTITIONS, partitions_parser};
use epochwright_log::{Log, LogAddress, LogError, Stream};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use tracing::{info, warn};

use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where workers send their heartbeats
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The log: embedded://HOST:PORT,...
    #[arg(long)]
    log: LogAddress,
    /// The number of partitions of a new cluster. An existing cluster keeps its own
    #[arg(long, default_value_t = DEFAULT_PARTITIONS, value_parser = partitions_parser())]
    partitions: u32,
    /// Wait briefly for this many workers after a start, so that partitions are loaded only once
    #[arg(long, value_name = "N")]
    expect_workers: Option<usize>,
    /// For `up`: start a stopped cluster with whichever version its workers run
    #[arg(long, hide = true)]
    any_version: bool,
    #[command(flatten)]
    security: SecurityArgs,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let links = args.security.links_listening_on(&args.listen)?;
    epochwright_link::grow_file_table(TUNING.network.expected_files);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let bound =
            epochwright_link::when_port_is_free(&args.listen, || TcpListener::bind(&args.listen));
        let listener = bound.await.with_context(|| {
            format!("cannot listen on {}; choose another --listen", args.listen)
        })?;
        let log = epochwright_log::connect_over(&links, &args.log).await?;
        let secret = Secret::new(rand::random());
        let settings = Settings {
            partitions: args.partitions,
            secret,
            expected_workers: args.expect_workers,
            starts_any_version: args.any_version,
        };
        serve(listener, links, log, settings).await
    })
}

struct Shared {
    coordinator: Mutex<Coordinator>,
    time: Mutex<CarriedTime>,
    started: Instant,
    links: Links,
    /// Notified when a worker reports that a peer is dead, or has fallen silent.
    urgent: Notify,
}

/// Returns only if the control log is damaged.
pub(crate) async fn serve(
    listener: TcpListener,
    links: Links,
    log: Arc<dyn Log>,
    settings: Settings,
) -> anyhow::Result<()> {
    // For the first proposal to each leader.
    log.open_ahead(1);
    let coordinator = Mutex::new(Coordinator::new(settings));
    let shared = Arc::new(Shared {
        coordinator,
        time: Mutex::default(),
        started: Instant::now(),
        links,
        urgent: Notify::new(),
    });
    tokio::select! {
        result = follow(&shared, &*log, settings.partitions) => result,
        () = accept(&shared, listener) => Ok(()),
        () = propose(&shared, &log) => Ok(()),
    }
}

async fn follow(shared: &Shared, log: &dyn Log, partitions: u32) -> anyhow::Result<()> {
    let mut announced = 0;
    loop {
        let Ok(bounds) = log.bounds(Stream::Control).await else {
            sleep(TUNING.network.coordinator_retry_pause).await;
            continue;
        };
        shared.coordinator.lock().open(bounds.clone());
        let mut records = log.read(Stream::Control, bounds.start);
        while let Some(record) = records.next().await {
            let record = match record {
                Ok(record) => record,
                Err(LogError::Corrupt(damage)) => bail!("the control log is damaged: {damage}"),
                Err(_) => break,
            };
            let decoded = ControlRecord::decode(&record.bytes)
                .with_context(|| format!("cannot read the control log at {}", record.offset))?;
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
                info!(view = view.number, members = members.join(" "), "new view");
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
                sleep(TUNING.network.coordinator_retry_pause).await;
            }
        }
    }
}

async fn listen_to_worker(shared: Arc<Shared>, socket: TcpStream) {
    let Ok(link) = shared.links.accept(socket).await else { return };
    let mut frames = Framed::new(link, LengthDelimitedCodec::new());
    let (mut last, mut answers) = (None, LastSends::default());
    while let Ok(Some(Ok(frame))) =
        timeout(TUNING.network.heartbeat_idle_timeout, frames.next()).await
    {
        let Ok(heartbeat) = Heartbeat::decode(&frame) else { break };
        let incarnation = heartbeat.member.incarnation;
        last = Some((incarnation, heartbeat.beat));
        let now = crate::now(shared.started.into_std());
        let time = shared.time.lock().answer(heartbeat.time, &mut answers, now);
        let answer = {
            let mut coordinator = shared.coordinator.lock();
            if coordinator.heartbeat(shared.started.elapsed(), heartbeat) {
                shared.urgent.notify_one();
            }
            HeartbeatAnswer {
                wants_cpu_probe: coordinator.wants_cpu_probes(),
                wants_store_probes: coordinator.wants_store_probes(),
                wants_large_test: coordinator.wants_large_test(incarnation),
                time,
            }
        };
        if frames.send(Bytes::from(answer.encode())).await.is_err() {
            break;
        }
    }
    if let Some((incarnation, beat)) = last {
        shared.coordinator.lock().disconnected(incarnation, beat);
    }
}

async fn propose(shared: &Shared, log: &Arc<dyn Log>) {
    let mut irreplaceable = Vec::new();
    loop {
        let interval = shared.coordinator.lock().poll_interval();
        timeout(interval, shared.urgent.notified()).await.ok();
        let proposal = shared.coordinator.lock().poll(shared.started.elapsed());
        let known = std::mem::replace(
            &mut irreplaceable,
            shared.coordinator.lock().irreplaceable().to_vec(),
        );
        for (name, fault) in irreplaceable.iter().filter(|it| !known.contains(it)) {
            warn!(
                "keeping {name} ({fault}), since the others could not hold the state; add workers"
            );
        }
        if let Some(proposal) = proposal {
            let noise_ms = shared.coordinator.lock().noise().as_millis();
            info!(noise_ms, "proposing {proposal}");
            proposal.evidence.iter().for_each(|line| info!("evidence against {line}"));
            let (log, record) = (Arc::clone(log), Bytes::from(proposal.record.encode()));
            let (append, sent) = (log.append(Stream::Control, record.clone()), Instant::now());
            tokio::spawn(async move {
                let mut outcome = append.await;
                if outcome.is_err() && proposal.is_worth_repeating(sent.elapsed()) {
                    outcome = log.append(Stream::Control, record).await;
                }
                if let Err(error) = outcome {
                    warn!(%error, "a proposal may not have been appended");
                }
            });
        }
    }
}
