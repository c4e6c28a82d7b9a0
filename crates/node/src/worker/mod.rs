//! The worker process: it carries out the effects of [`Worker`], and decides nothing.
//!
//! - The *engine thread* runs the state machine and serves the peers' sockets itself, without
//!   blocking, so that a step costs no hand-off between threads. It waits in one place only.
//! - The *main thread* does the rest of the quick IO: the logs, the listener, replies, metrics.
//! - The *store threads* load, save and compact, so that none of that delays a reply.
//! - The [`Pulse`] has a thread of its own, and so has the [`Guard`]'s watchdog.

mod bulletin;
mod detour;
mod driver;
mod gateways;
mod guard;
mod inbox;
mod listener;
mod logs;
mod memory;
mod metrics;
mod pace;
mod peers;
mod storage;
mod trickle;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use epochwright_cluster::Member;
use epochwright_cluster::worker::{Event, Identity, Settings, Worker};
use epochwright_engine::{Application, Engine};
use epochwright_gateway::{Access, serve_metrics};
use epochwright_link::{SecurityArgs, TokenArgs};
use epochwright_log::LogAddress;
use epochwright_snapshot::StoreAddress;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};

use self::bulletin::Noticeboard;
use self::driver::Driver;
use self::gateways::Gateways;
use self::guard::{Guard, Limits};
use self::listener::Handlers;
use self::logs::Logs;
use self::memory::MemoryArgs;
use self::metrics::Metrics;
use self::peers::Peers;
use self::storage::Storage;
use crate::pulse::Pulse;

const STORE_THREADS: usize = 2;
/// For merging, and for a folder's files. Each costs megabytes of memory.
const BLOCKING_STORE_THREADS: usize = 24;
/// An idle thread keeps its allocator's pages from the others, until it ends.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct WorkerArgs {
    /// A name that no other worker has, and that stays the same across restarts
    #[arg(long)]
    name: String,
    /// Where to listen for other workers and for gateways
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Where the others reach this worker, if that differs from --listen
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// embedded://HOST:PORT, or kafka://HOST:PORT,HOST:PORT[/PREFIX]
    #[arg(long)]
    log: LogAddress,
    /// An absolute folder, or s3://BUCKET[/PREFIX][?endpoint=URL]
    #[arg(long)]
    store: StoreAddress,
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    coordinators: Vec<String>,
    /// A folder of this worker's own. Nothing in it has to survive
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Serve Prometheus metrics here, at /metrics, with a gateway's TLS and tokens
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    memory: MemoryArgs,
    #[command(flatten)]
    limits: Limits,
    /// The time between checkpoints, which is about what a recovery replays [default: 500ms]
    #[arg(long, env = "EPOCHWRIGHT_CHECKPOINT_GAP", value_parser = humantime::parse_duration)]
    checkpoint_gap: Option<Duration>,
    /// The most megabytes that a compaction may read in a second. At 0 none runs, and the store
    /// grows and recovery slows without limit [default: enough to keep up]
    #[arg(long, env = "EPOCHWRIGHT_COMPACTION_RATE", value_name = "MB")]
    compaction_rate: Option<u32>,
    /// Go on from a replay that differs from the first run, up to the epoch that its error names.
    /// Replies already given for the replayed epochs may no longer hold
    #[arg(long, env = "EPOCHWRIGHT_ACCEPT_REPLAY_THROUGH", value_name = "EPOCH")]
    accept_replay_through: Option<u64>,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    tokens: TokenArgs,
}

/// Returns if the worker has to stop, or has handed its partitions over after a SIGTERM.
pub(crate) fn run(args: WorkerArgs, application: Arc<dyn Application>) -> anyhow::Result<()> {
    let quick = Builder::new_current_thread().enable_all().build()?;
    let store = Builder::new_multi_thread()
        .worker_threads(STORE_THREADS)
        .max_blocking_threads(BLOCKING_STORE_THREADS)
        .thread_keep_alive(IDLE_THREAD_LIFE)
        .thread_name("store")
        .enable_all()
        .build()?;
    let stopped = quick.block_on(serve(args, application, store.handle()));
    store.shutdown_background();
    quick.shutdown_background();
    stopped
}

async fn serve(
    args: WorkerArgs,
    application: Arc<dyn Application>,
    store_threads: &Handle,
) -> anyhow::Result<()> {
    let links = args.security.links_listening_on(&args.listen)?;
    let store = epochwright_snapshot::open(&args.store)?;
    let listener = bind(&args.listen).await?;
    let address = advertised(args.advertise, listener.local_addr()?)?;
    let me = Member { name: args.name, incarnation: rand::random(), address };
    tracing::info!(name = me.name, address = me.address, "listening");

    let metrics = Metrics::default();
    if let Some(address) = &args.metrics_listen {
        let (listener, metrics) = (bind(address).await?, metrics.clone());
        let tokens = args.tokens.read(args.security.credentials().as_ref())?;
        let access = Access::new(listener.local_addr()?, &args.security, &tokens)?;
        tokio::spawn(serve_metrics(listener, access, move || metrics.render()));
    }
    let poll = mio::Poll::new()?;
    let (inbox, arrivals) = inbox::open(poll.registry())?;
    let pulse = Pulse::start(me.clone(), links.clone(), args.coordinators)?;
    let gateways = Gateways::start();
    let noticeboard = Noticeboard::new(application.clone());
    let handlers = Handlers {
        links: links.clone(),
        inbox: inbox.clone(),
        gateways: gateways.clone(),
        pulse: pulse.clone(),
        noticeboard: noticeboard.clone(),
    };
    tokio::spawn(listener::accept(listener, handlers));

    let log = epochwright_log::connect_over(&links, &args.log).await?;
    let guard = Guard::new(me.name.clone(), args.limits, &args.data_dir, Arc::clone(&log)).await;
    let mut settings =
        Settings { accept_replay_through: args.accept_replay_through, ..Settings::default() };
    settings.retention.reply_bytes = args.memory.reply_bytes();
    settings.checkpoint_gap = args.checkpoint_gap.unwrap_or(settings.checkpoint_gap);
    settings.compaction_rate =
        args.compaction_rate.map_or(settings.compaction_rate, |mb| f64::from(mb) * 1e6);
    store_threads.spawn(memory::watch(args.memory.limit(), inbox.clone(), metrics.clone()));
    tokio::spawn(memory::tell_gateways(pulse.clone(), gateways.clone()));
    let storage = Storage::new(store, inbox.on(store_threads), &settings, metrics.clone());
    pulse.watch_log(Arc::clone(&log));
    pulse.watch_store(storage.probe(epochwright_snapshot::open(&args.store)?));

    let mut terminations = signal(SignalKind::terminate())?;
    inbox.detach(|inbox| async move {
        terminations.recv().await;
        tracing::info!("stopping, once others have taken over; SIGINT stops at once");
        inbox.tell(Event::Dismissed).await;
    });

    let identity = Identity {
        member: me.clone(),
        application_version: application.version().into(),
        shards: log.shards(),
        seed: rand::random(),
    };
    let engine = Engine::new(application, guard.monitor(metrics.clone()));
    let driver = Driver {
        peers: Peers::new(me, links, poll.registry().try_clone()?, inbox.clone()),
        logs: Logs::new(log, inbox, &settings),
        worker: Worker::new(identity, settings, engine),
        storage,
        gateways,
        metrics,
        noticeboard,
        pulse,
        guard,
    };
    let (stop, stopped) = tokio::sync::oneshot::channel();
    std::thread::Builder::new()
        .name("engine".into())
        .stack_size(Engine::STACK_BYTES)
        .spawn(move || stop.send(driver.run(poll, arrivals)))?;
    stopped.await.context("the engine's thread panicked")?
}

async fn bind(address: &str) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

fn advertised(given: Option<String>, bound: SocketAddr) -> anyhow::Result<String> {
    ensure!(
        given.is_some() || !bound.ip().is_unspecified(),
        "the others cannot reach this worker at {bound}: say where they can with --advertise"
    );
    Ok(given.unwrap_or_else(|| bound.to_string()))
}
