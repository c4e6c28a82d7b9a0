//! `backup --follow`, which takes a backup every few seconds.
//!
//! Each is an ordinary backup, so there is nothing to clean up if the command dies, and no lock against a
//! second one. Whatever takes longer with more data or more backups runs on another thread: removing old
//! backups, and reading the files that the backups take on trust.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use epochwright_gateway::{Access, MetricsPort};
use epochwright_link::{Insecure, SecurityArgs, TokenArgs, when_port_is_free};
use epochwright_snapshot::backup::{Backup, BackupError, Backups, Keep, Trust};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, sleep_until};

use super::metrics::Metrics;
use super::place::Place;
use super::{describe, source, take, time_of};
use crate::remote::{Cluster, ClusterArgs, EARLIER_RELEASE};
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(super) struct FollowArgs {
    /// Keep running, and take a backup every few seconds
    #[arg(long)]
    pub(super) follow: bool,
    /// Serve Prometheus metrics here, at /metrics; they need the cluster's token, if it has one
    #[arg(long, value_name = "HOST:PORT", requires = "follow")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    insecure: Insecure,
    #[command(flatten)]
    tokens: TokenArgs,
}

pub(super) struct Follower {
    to: Place,
    keep: Option<Keep>,
    max_rate: Option<u32>,
    metrics: Metrics,
    /// A check has found a damaged file, which the next backup must copy again.
    is_damaged: AtomicBool,
}

impl Follower {
    pub(super) fn new(to: Place, keep: Option<Keep>, max_rate: Option<u32>) -> Arc<Self> {
        Arc::new(Self { to, keep, max_rate, metrics: Metrics::new(), is_damaged: false.into() })
    }

    pub(super) fn run(
        self: Arc<Self>,
        cluster: ClusterArgs,
        args: FollowArgs,
    ) -> anyhow::Result<()> {
        // The lag must show while the log is out of reach, too.
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        runtime.block_on(self.listen(&cluster, args))?;
        cluster
            .block_on(self.follow(&cluster))
            .with_context(|| format!("cannot back up to {}", self.to))
    }

    /// Listens for signals and for scrapers.
    async fn listen(&self, cluster: &ClusterArgs, args: FollowArgs) -> anyhow::Result<()> {
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let mut signals = signal(kind)?;
            tokio::spawn(async move {
                if signals.recv().await.is_some() {
                    std::process::exit(0);
                }
            });
        }
        let Some(address) = &args.metrics_listen else { return Ok(()) };
        let listener = when_port_is_free(address, || TcpListener::bind(address)).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let (credentials, tokens) = cluster.protection(args.tokens)?;
        let security = SecurityArgs { credentials, insecure: args.insecure };
        let tokens = tokens.read(security.credentials().as_ref())?;
        let access = Access::new(listener.local_addr()?, &security, &tokens)?;
        tracing::info!("serving metrics on {}", listener.local_addr()?);
        let (metrics, finished) = (self.metrics.clone(), self.metrics.finished.clone());
        let is_ready = move || finished.get() > 0;
        tokio::spawn(MetricsPort::new(access, move || metrics.render(), is_ready).serve(listener));
        Ok(())
    }

    /// Connects anew after each failure, since the cluster may have moved, or have been restored.
    async fn follow(self: &Arc<Self>, args: &ClusterArgs) -> anyhow::Result<()> {
        let attempt = async || {
            let following = async { self.until_failure(&args.connect(true).await?).await };
            tokio::select! {
                biased;
                () = args.moved() => Ok(anyhow::anyhow!("the cluster has restarted on other ports")),
                failure = following => failure,
            }
        };
        let mut failure = attempt().await?;
        loop {
            if let Some(
                BackupError::OtherCluster(_)
                | BackupError::OtherHistory(_)
                | BackupError::IsStore { .. },
            ) = failure.downcast_ref()
            {
                return Err(failure);
            }
            self.report("a backup has failed, and another follows", &failure);
            sleep(TUNING.backup.interval).await;
            failure = attempt().await.unwrap_or_else(|error| error);
        }
    }

    /// Takes backups until one fails, and returns why. The error is why it could not even begin.
    async fn until_failure(self: &Arc<Self>, cluster: &Cluster) -> anyhow::Result<anyhow::Error> {
        ensure!(!cluster.control.borrow().is_legacy(), EARLIER_RELEASE);
        let (backups, tuning) = (self.to.open()?, &TUNING.backup);
        let mut first_rate = tuning.megabytes_per_second;
        if self.metrics.finished.get() == 0
            && let Ok(newest) = backups.open(None).await
        {
            (*self.metrics.covered.lock(), first_rate) = (time_of(&newest), 0);
        }
        // A full copy is paced. Changes must be copied as fast as the cluster makes them.
        let first = source(cluster, self.max_rate.unwrap_or(first_rate)).await?;
        let later = source(cluster, self.max_rate.unwrap_or(0)).await?;
        let (mut previous, mut next_report) = (None, Instant::now());
        loop {
            let (began, next) = (SystemTime::now(), Instant::now() + tuning.interval);
            let is_first = self.metrics.finished.get() == 0;
            let repairs = self.is_damaged.load(Ordering::Relaxed);
            let trust = match &previous {
                _ if repairs => Trust::Nothing,
                Some(previous) => Trust::Previous(previous),
                None => Trust::Sizes,
            };
            match take(cluster, if is_first { &first } else { &later }, &backups, trust).await {
                Ok((backup, new_bytes)) => {
                    if let Err(loss) = super::ensure_whole(&backup) {
                        self.report("the store is damaged", &loss);
                    }
                    let lag = self.metrics.lag();
                    *self.metrics.covered.lock() = began;
                    self.metrics.finished.inc();
                    self.metrics.copied_bytes.inc_by(new_bytes);
                    self.is_damaged.fetch_and(!repairs, Ordering::Relaxed);
                    if is_first {
                        let (this, own, handle) =
                            (self.clone(), self.to.open()?, Handle::current());
                        std::thread::spawn(move || handle.block_on(this.look_after(&own)));
                    } else if lag > tuning.max_lag {
                        tracing::warn!("the backups had fallen {lag:.1?} behind");
                    }
                    if Instant::now() >= next_report {
                        next_report = Instant::now() + tuning.report_interval;
                        tracing::info!("following; the newest is {}", describe(&backup));
                    }
                    // A gap in the numbers is another command's backup, which the next round must see.
                    let expected = previous.map(|it: Backup| it.name.number + 1);
                    previous = expected.is_none_or(|it| it == backup.name.number).then_some(backup);
                }
                Err(error) => return Ok(error),
            }
            sleep_until(next).await;
        }
    }

    async fn look_after(&self, backups: &Backups) {
        let (mut next_reading, mut pause) = (Instant::now(), TUNING.backup.upkeep_interval);
        match self.keep {
            None => tracing::warn!("without --keep-for, the backups grow without a limit"),
            Some(Keep::For(time)) => pause = pause.min(time / 4),
            Some(Keep::Newest(count)) => {
                pause = pause
                    .min(TUNING.backup.interval * count.get().try_into().unwrap_or(u32::MAX) / 4);
            }
        }
        loop {
            let check = async {
                let newest = backups.open(None).await?;
                if Instant::now() >= next_reading {
                    backups.verify(&newest).await?;
                    next_reading = Instant::now() + TUNING.backup.verify_interval;
                }
                Ok::<_, BackupError>(())
            };
            if let Err(error) = check.await {
                let is_damage = !matches!(error, BackupError::Unavailable(_));
                self.is_damaged.fetch_or(is_damage, Ordering::Relaxed);
                self.report("the newest backup fails its check", &error.into());
            } else if let Some(keep) = self.keep
                && let Err(error) = backups.prune(keep).await
            {
                self.report("old backups cannot be removed", &error.into());
            }
            sleep(pause.max(TUNING.backup.interval)).await;
        }
    }

    fn report(&self, what: &str, error: &anyhow::Error) {
        self.metrics.failures.inc();
        tracing::warn!("{what}: {error:#}");
    }
}
