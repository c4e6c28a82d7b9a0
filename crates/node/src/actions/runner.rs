//! The runner: a process that makes the attempts of an application's actions, as a client of its cluster.
//!
//! No function runs here and no action runs anywhere else. So an action that hangs, computes or crashes
//! delays no call, and only this process needs the providers' secrets. It keeps nothing, and any number of
//! runners may run at once.
//!
//! Actions get threads of their own. The main thread claims and reports, also while those are blocked.

use std::sync::Arc;

use anyhow::{Context, bail};
use epochwright_client::Client;
use epochwright_engine::Application;
use epochwright_engine::actions::{Listing, QUEUES};
use epochwright_gateway::{Access, serve_metrics};
use epochwright_link::{SecurityArgs, Tokens, when_port_is_free};
use epochwright_local::GatewayArgs;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::metrics::Metrics;
use super::queue::Queue;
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
    pub(super) metrics: Metrics,
    pub(super) action_threads: Handle,
    /// Every claim, attempt and report in progress.
    pub(super) tasks: TaskTracker,
    /// Once this is cancelled, nothing more is claimed.
    pub(super) stopping: CancellationToken,
}

/// Returns after a SIGTERM, once its attempts have ended. Killing it is safe too.
pub(crate) fn run(args: Args, application: Arc<dyn Application>) -> anyhow::Result<()> {
    let actions = Builder::new_multi_thread().thread_name("actions").enable_all().build()?;
    let main = Builder::new_current_thread().enable_all().build()?;
    let stopped = main.block_on(serve(args, application, actions.handle().clone()));
    actions.shutdown_background();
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
    if let Some(address) = &args.metrics_listen {
        let listener = when_port_is_free(address, || TcpListener::bind(address)).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let tokens = Tokens { call: args.gateways.token()?, admin: None };
        let access = Access::new(listener.local_addr()?, &args.security, &tokens)?;
        let metrics = metrics.clone();
        tokio::spawn(serve_metrics(listener, access, move || metrics.render(), || true));
    }
    let names = Vec::from_iter(application.actions().iter().map(|it| &*it.name));
    tracing::info!(version = application.version(), "running the actions [{}]", names.join(", "));
    let (tasks, stopping) = Default::default();
    let runner = Arc::new(Runner { application, client, metrics, action_threads, tasks, stopping });
    for action in 0..runner.application.actions().len() {
        for number in 0..QUEUES {
            runner.tasks.spawn(Queue::new(runner.clone(), action, number).serve());
        }
    }
    let is_blocked = tokio::select! {
        _ = terminations.recv() => false,
        () = runner.stopping.cancelled() => true,
        never = watch_counts(&runner) => match never {},
    };
    tracing::info!("stopping once the running attempts have ended; SIGINT stops at once");
    runner.stopping.cancel();
    runner.tasks.close();
    let longest = runner.application.actions().iter().map(|it| it.policy.timeout).max();
    let _ = timeout(longest.unwrap_or_default() + TUNING.actions.grace, runner.tasks.wait()).await;
    if is_blocked {
        bail!(
            "an attempt could not be stopped after its timeout, so this runner must be restarted"
        );
    }
    Ok(())
}

async fn watch_counts(runner: &Runner) -> std::convert::Infallible {
    let listing = Listing { limit: Some(0), ..Listing::default() };
    loop {
        if !runner.application.actions().is_empty()
            && let Ok(page) = super::list(&runner.client, &listing).await
        {
            page.counts
                .iter()
                .for_each(|(action, counts)| runner.metrics.set_counts(action, counts));
        }
        sleep(TUNING.actions.counts_interval).await;
    }
}
