//! The runner: a process that makes the attempts of an application's actions, as a client of its cluster.
//!
//! No function runs here and no action runs anywhere else. So an action that hangs, computes or crashes
//! delays no call, and only this process needs the providers' secrets. It keeps nothing, and any number of
//! runners may run at once.
//!
//! Actions get threads of their own. The main thread claims and reports, also while those are blocked.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use epochwright_client::Client;
use epochwright_engine::actions::{Listing, QUEUES};
use epochwright_engine::{Application, version_hash};
use epochwright_gateway::{Access, MetricsPort};
use epochwright_link::{SecurityArgs, Tokens, when_port_is_free};
use epochwright_local::GatewayArgs;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinError, JoinHandle};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::metrics::Metrics;
use super::queue::Queue;
use crate::expiring::ExpiringCalls;
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Serve Prometheus metrics here, at /metrics; they need the cluster's token, if it has one
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    gateways: GatewayArgs,
}

/// What all the tasks of a runner share.
pub(super) struct Runner {
    pub(super) application: Arc<dyn Application>,
    pub(super) client: Client,
    pub(super) calls: ExpiringCalls,
    pub(super) metrics: Metrics,
    pub(super) action_threads: Handle,
    /// Every claim, attempt and report in progress.
    pub(super) tasks: TaskTracker,
    /// Once this is cancelled, nothing more is claimed.
    pub(super) stopping: CancellationToken,
}

impl Runner {
    pub(super) fn longest_timeout(&self) -> Duration {
        self.application.actions().iter().map(|it| it.policy.timeout).max().unwrap_or_default()
    }

    /// Waits for work of the actions' threads, and stops this runner if it outlasts `limit` and the grace.
    ///
    /// The grace begins when this thread sees the limit pass. So if the whole process was frozen, those
    /// threads still get their time.
    pub(super) async fn unless_blocked<T>(
        &self,
        limit: Duration,
        mut work: JoinHandle<T>,
    ) -> Option<Result<T, JoinError>> {
        for wait in [limit, TUNING.actions.grace] {
            if let Ok(ended) = timeout(wait, &mut work).await {
                return Some(ended);
            }
        }
        self.stopping.cancel();
        None
    }
}

/// Returns after a SIGTERM, once its attempts have ended. Killing it is safe too.
pub(crate) fn run(args: Args, application: Arc<dyn Application>) -> anyhow::Result<()> {
    let actions = Builder::new_multi_thread().thread_name("actions").enable_all().build()?;
    let main = Builder::new_current_thread().enable_all().build()?;
    let stopped = main.block_on(serve(args, application, actions.handle().clone()));
    crate::runtimes::end(actions);
    stopped
}

async fn serve(
    args: Args,
    application: Arc<dyn Application>,
    action_threads: Handle,
) -> anyhow::Result<()> {
    let mut terminations = signal(SignalKind::terminate())?;
    let client = args.gateways.client(TUNING.actions.request_timeout)?;
    let metrics = Metrics::default();
    let is_ready = Arc::new(AtomicBool::new(application.actions().is_empty()));
    if let Some(address) = &args.metrics_listen {
        let listener = when_port_is_free(address, || TcpListener::bind(address)).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let tokens = Tokens { call: args.gateways.token()?, admin: None };
        let access = Access::new(listener.local_addr()?, &args.security, &tokens)?;
        let (metrics, is_ready) = (metrics.clone(), is_ready.clone());
        let is_ready = move || is_ready.load(Ordering::Relaxed);
        tokio::spawn(MetricsPort::new(access, move || metrics.render(), is_ready).serve(listener));
    }
    let names = Vec::from_iter(application.actions().iter().map(|it| &*it.name));
    tracing::info!(version = application.version(), "running the actions [{}]", names.join(", "));
    let (calls, tasks, stopping) = Default::default();
    let runner =
        Arc::new(Runner { application, client, calls, metrics, action_threads, tasks, stopping });
    for action in 0..runner.application.actions().len() {
        for number in 0..QUEUES {
            runner.tasks.spawn(Queue::new(runner.clone(), action, number).serve());
        }
    }
    let is_blocked = tokio::select! {
        _ = terminations.recv() => false,
        () = runner.stopping.cancelled() => true,
        never = watch(&runner, &is_ready) => match never {},
    };
    tracing::info!("stopping once the running attempts have ended; SIGINT stops at once");
    runner.stopping.cancel();
    runner.tasks.close();
    let _ = timeout(runner.longest_timeout() + TUNING.actions.grace, runner.tasks.wait()).await;
    if is_blocked {
        bail!(
            "an action has blocked a thread beyond its timeout, so this runner must be restarted"
        );
    }
    Ok(())
}

/// A runner is ready while it could get work. A rollout must not replace the old ones before that.
async fn watch(runner: &Runner, is_ready: &AtomicBool) -> std::convert::Infallible {
    if runner.application.actions().is_empty() {
        return std::future::pending().await;
    }
    loop {
        let looked = timeout(TUNING.actions.counts_interval * 2, look(runner)).await;
        let looked = looked.context("the cluster does not answer").flatten();
        is_ready.store(looked.is_ok(), Ordering::Relaxed);
        let pause = match looked {
            Ok(()) => TUNING.actions.counts_interval,
            Err(error) => {
                runner.metrics.warn(format_args!("this runner gets no work: {error:#}"));
                TUNING.actions.error_pause
            }
        };
        sleep(pause).await;
    }
}

/// Checks the cluster's version, and counts its actions.
async fn look(Runner { application, client, metrics, .. }: &Runner) -> anyhow::Result<()> {
    let ours = format!("{:016x}", version_hash(application.version()));
    let theirs = client.status().await?["version"].take();
    ensure!(theirs == ours, "it has the build \"{ours}\", and the cluster has {theirs}");
    let page = super::list(client, &Listing { limit: Some(0), ..Listing::default() }).await?;
    page.counts.iter().for_each(|(action, counts)| metrics.set_counts(action, counts));
    Ok(())
}
