//! The worker process: it carries out the effects of [`Worker`], and decides nothing.
//!
//! - The *engine thread* runs the state machine and serves the peers' sockets itself, without
//!   blocking, so that a step costs no hand-off between threads. It waits in one place only.
//! - The *main thread* does the rest of the quick IO: the logs, the listener, replies, metrics.
//! - The *store threads* load, save and compact, so that none of that delays a reply.
//! - The [`Pulse`] has a thread of its own.

mod driver;
mod gateways;
mod inbox;
mod listener;
mod logs;
mod metrics;
mod monitor;
mod peers;
mod storage;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use epochwright_cluster::Member;
use epochwright_cluster::worker::{Identity, Settings, Worker};
use epochwright_engine::{Application, Engine};
use epochwright_log::LogAddress;
use epochwright_snapshot::StoreAddress;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};

use self::driver::Driver;
use self::gateways::Gateways;
use self::logs::Logs;
use self::metrics::Metrics;
use self::monitor::Watch;
use self::peers::Peers;
use self::storage::Storage;
use crate::pulse::Pulse;

const STORE_THREADS: usize = 2;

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
    /// Serve Prometheus metrics here, at /metrics
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
}

/// Returns only if the worker has to stop.
pub(crate) fn run(args: WorkerArgs, application: Arc<dyn Application>) -> anyhow::Result<()> {
    let quick = Builder::new_current_thread().enable_all().build()?;
    let store = Builder::new_multi_thread()
        .worker_threads(STORE_THREADS)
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
    std::fs::create_dir_all(&args.data_dir)
        .with_context(|| format!("cannot create --data-dir {}", args.data_dir.display()))?;
    let store = epochwright_snapshot::open(&args.store)?;
    let listener = bind(&args.listen).await?;
    let address = advertised(args.advertise, listener.local_addr()?)?;
    let me = Member { name: args.name, incarnation: rand::random(), address };
    tracing::info!(name = me.name, address = me.address, "listening");

    let metrics = Metrics::default();
    if let Some(address) = &args.metrics_listen {
        tokio::spawn(metrics.serve(bind(address).await?));
    }
    let poll = mio::Poll::new()?;
    let (inbox, arrivals) = inbox::open(poll.registry())?;
    let pulse = Pulse::start(me.clone(), args.coordinators)?;
    let gateways = Gateways::start();
    tokio::spawn(listener::accept(listener, inbox.clone(), gateways.clone(), pulse.clone()));

    let log = epochwright_log::connect(&args.log).await?;
    let settings = Settings::default();
    let storage = Storage::new(store, inbox.on(store_threads), &settings, metrics.clone());
    pulse.watch_log(Arc::clone(&log));
    pulse.watch_store(storage.probe());

    let identity = Identity {
        member: me.clone(),
        application_version: application.version().into(),
        shards: log.shards(),
        seed: rand::random(),
    };
    let engine = Engine::new(application, Box::new(Watch::install()));
    let driver = Driver {
        peers: Peers::new(me, poll.registry().try_clone()?, inbox.clone()),
        logs: Logs::new(log, inbox, &settings),
        worker: Worker::new(identity, settings, engine),
        storage,
        gateways,
        metrics,
        pulse,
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
