//! How an operator's command reaches a running cluster: through its log and its store, never its nodes.
//!
//! The command follows the control log like any other reader. To ask something of the workers, it
//! appends a [lease](lease). So it works through any failover, and needs no address of a worker.

mod lease;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use epochwright_cluster::{Checkpoint, ControlLog, Purpose};
use epochwright_engine::{Engine, Epoch, Position};
use epochwright_link::{Credentials, Links, TokenArgs};
use epochwright_local::{Manifest, Process, Role};
use epochwright_log::{Log, LogAddress, LogError};
use epochwright_snapshot::{Snapshots, StoreAddress, TokioSpawner};
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub(crate) use self::lease::HeldLease;
use crate::topics::Topic;
use crate::tuning::TUNING;

pub(crate) const EARLIER_RELEASE: &str = "an earlier release of Epochwright ran the cluster's last \
    epoch, and could not read this command's records. Use that release's command, or drain and stop \
    the cluster with that release and then start this one's nodes";

#[derive(clap::Args)]
pub(crate) struct ClusterArgs {
    /// The folder that `up` is running in
    #[arg(long, default_value = "data")]
    dir: PathBuf,
    /// The log of a cluster whose nodes were started separately
    #[arg(long, requires = "store", conflicts_with = "dir")]
    log: Option<LogAddress>,
    /// That cluster's store
    #[arg(long, requires = "log")]
    store: Option<StoreAddress>,
    /// That cluster's credentials, if it has any
    #[arg(long, env = "EPOCHWRIGHT_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    #[arg(skip)]
    has_few_threads: bool,
}

impl ClusterArgs {
    /// For a command that should not take every core.
    pub(crate) fn with_few_threads(self) -> Self {
        Self { has_few_threads: true, ..self }
    }

    /// The folder of `up`, unless the nodes were started separately.
    pub(crate) fn dir(&self) -> Option<PathBuf> {
        self.log.is_none().then(|| self.dir.clone())
    }

    /// The credentials and tokens for a port that the command opens. By default they are those of `up`.
    pub(crate) fn protection(
        &self,
        tokens: TokenArgs,
    ) -> anyhow::Result<(Option<PathBuf>, TokenArgs)> {
        let worker = self.dir().as_deref().map(worker_in).transpose()?;
        let file = |option| worker.as_ref()?.option(option).ok().map(PathBuf::from);
        Ok(match &self.credentials {
            Some(given) => (Some(given.clone()), tokens),
            None => (
                file("--credentials"),
                tokens.or_files(file("--token-file"), file("--admin-token-file")),
            ),
        })
    }

    /// Connects to the cluster, and runs a command on it.
    pub(crate) fn run<T>(
        self,
        command: impl AsyncFnOnce(&Cluster) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_waiting(false, async |cluster| {
            anyhow::ensure!(!cluster.control.borrow().is_legacy(), EARLIER_RELEASE);
            command(cluster).await
        })
    }

    /// With `awaits_start`, it waits without a limit for a cluster that is being deployed. The command
    /// must append nothing while the log [is legacy](ControlLog::is_legacy).
    pub(crate) fn run_waiting<T>(
        self,
        awaits_start: bool,
        command: impl AsyncFnOnce(&Cluster) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.block_on(async { command(&self.connect(awaits_start).await?).await })
    }

    pub(crate) async fn connect(&self, awaits_start: bool) -> anyhow::Result<Cluster> {
        const SILENCE: &str = "the log does not answer, or has no checkpoint yet";
        let addresses = self.addresses()?;
        let mut connecting = std::pin::pin!(Cluster::connect(&addresses));
        loop {
            match timeout(TUNING.remote.connect_timeout, &mut connecting).await {
                Ok(cluster) => return cluster,
                Err(_) if awaits_start => tracing::info!("waiting, because {SILENCE}"),
                Err(_) => anyhow::bail!(SILENCE),
            }
        }
    }

    /// Ends once `up` has restarted with its log on other ports.
    pub(crate) async fn moved(&self) {
        let log = || self.addresses().ok().map(|it| it.log);
        let known = log();
        while log().is_none_or(|now| Some(now) == known) {
            sleep(TUNING.backup.interval).await;
        }
    }

    fn addresses(&self) -> anyhow::Result<Addresses> {
        match self.log.clone().zip(self.store.clone()) {
            Some((log, store)) => {
                Ok(Addresses { log, store, credentials: self.credentials.clone() })
            }
            None => Addresses::of(&worker_in(&self.dir)?),
        }
    }

    /// Runs a command that [connects](Self::connect) by itself.
    pub(crate) fn block_on<T>(
        &self,
        command: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let mut builder = Builder::new_multi_thread();
        if self.has_few_threads {
            builder.worker_threads(TUNING.remote.threads);
            builder.max_blocking_threads(TUNING.remote.blocking_threads);
        }
        let runtime =
            builder.thread_stack_size(Engine::DECODER_STACK_BYTES).enable_all().build()?;
        let outcome = runtime.block_on(command);
        crate::runtimes::end(runtime);
        outcome
    }
}

pub(crate) fn worker_in(dir: &Path) -> anyhow::Result<Process> {
    Manifest::running(dir)?.with_role(Role::Worker).next().cloned().context("it has no workers")
}

pub(crate) struct Addresses {
    pub(crate) log: LogAddress,
    pub(crate) store: StoreAddress,
    pub(crate) credentials: Option<PathBuf>,
}

impl Addresses {
    /// Waits for as long as the log is unavailable.
    pub(crate) async fn connect_log(&self) -> anyhow::Result<Arc<dyn Log>> {
        let links = links(self.credentials.as_deref())?;
        Ok(epochwright_log::connect_over(&links, &self.log).await?)
    }

    /// Those on a worker's command line.
    pub(crate) fn of(worker: &Process) -> anyhow::Result<Self> {
        Ok(Self {
            log: worker.option("--log")?.parse()?,
            store: worker.option("--store")?.parse().map_err(anyhow::Error::msg)?,
            credentials: worker.option("--credentials").ok().map(PathBuf::from),
        })
    }
}

/// The links of a command that has this folder of credentials, if any.
pub(crate) fn links(credentials: Option<&Path>) -> anyhow::Result<Links> {
    Ok(match credentials {
        Some(dir) => Links::mutual(&Credentials::in_folder(dir))?,
        None => Links::default(),
    })
}

pub(crate) struct Cluster {
    pub(crate) log: Arc<dyn Log>,
    pub(crate) control: watch::Receiver<ControlLog>,
    pub(crate) store: StoreAddress,
}

/// A checkpoint that stays in the store until its lease is released or expires, as it does in a long pause.
pub(crate) struct Pinned {
    pub(crate) checkpoint: Checkpoint,
    /// The control log while that checkpoint was the newest, with its schema and a time after it.
    pub(crate) control: ControlLog,
    pub(crate) lease: HeldLease,
}

impl Cluster {
    /// Follows the control log. Returns once the log has a checkpoint.
    pub(crate) async fn connect(addresses: &Addresses) -> anyhow::Result<Self> {
        Self::follow(addresses.connect_log().await?, addresses.store.clone()).await
    }

    /// The same for a process that is connected to the log already.
    pub(crate) async fn follow(log: Arc<dyn Log>, store: StoreAddress) -> anyhow::Result<Self> {
        let (follower, mut control) = watch::channel(ControlLog::default());
        let following = epochwright_gateway::follow_control(Arc::clone(&log), follower.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = following => {}
                () = follower.closed() => {}
            }
        });
        control.wait_for(|control| control.checkpoint().is_some()).await?;
        Ok(Self { log, control, store })
    }

    /// Opens the store, and makes sure that it is this cluster's.
    pub(crate) async fn snapshots(&self) -> anyhow::Result<Snapshots> {
        let store = epochwright_snapshot::open(&self.store)?;
        let snapshots = Snapshots::new(store, Arc::new(TokioSpawner), Default::default());
        let secret = self.checkpoint_from(0).await.view.secret;
        with_retries(|| snapshots.check_claim(secret)).await?;
        Ok(snapshots)
    }

    pub(crate) fn topic<'a>(&'a self, name: &'a str) -> Topic<'a> {
        Topic { log: &*self.log, control: &self.control, name }
    }

    /// Waits until the newest checkpoint is that of `epoch` or a later one, and returns it.
    pub(crate) async fn checkpoint_from(&self, epoch: Epoch) -> Checkpoint {
        let is_late_enough = |it: &ControlLog| it.checkpoint().is_some_and(|it| it.epoch >= epoch);
        self.wait_for(is_late_enough).await.checkpoint().expect("it was waited for").clone()
    }

    /// Has the workers take a checkpoint with every transaction that has been answered so far.
    /// The lease goes on asking for checkpoints.
    pub(crate) async fn fresh_checkpoint(&self) -> anyhow::Result<(Checkpoint, HeldLease)> {
        let lease = HeldLease::new(Arc::clone(&self.log), Purpose::Checkpoints);
        let taking = async {
            // No reply leaves before its epoch's cut is in the log, so a new record follows all those
            // cuts. Asking where the log ends would not do: a deposed leader gives an old answer.
            let ours = lease.repeat().await?;
            let control = self.wait_for(|control| control.next_offset() > ours).await;
            anyhow::Ok(self.checkpoint_from(control.last_cut().map_or(0, |cut| cut.epoch)).await)
        };
        let taken = timeout(TUNING.remote.outage_timeout, self.reporting_stalls(taking)).await;
        let advice = "the workers take no checkpoint; check that they run and can reach the store";
        Ok((taken.context(advice)??, lease))
    }

    /// The control log with every record that was appended before this call.
    pub(crate) async fn current_control(&self) -> Result<ControlLog, LogError> {
        let ours = HeldLease::new(Arc::clone(&self.log), Purpose::Released).repeat().await?;
        Ok(self.wait_for(|control| control.next_offset() > ours).await)
    }

    /// Pins a [fresh checkpoint](Self::fresh_checkpoint).
    pub(crate) async fn pin_checkpoint(&self) -> anyhow::Result<Pinned> {
        let (fresh, asking) = self.fresh_checkpoint().await?;
        // Otherwise the workers would go on taking two checkpoints a second.
        asking.release().await;
        let lease = HeldLease::new(Arc::clone(&self.log), Purpose::Pin(fresh));
        let pinning = async {
            loop {
                let checkpoint = self.checkpoint_from(0).await;
                let offset = lease.change(Purpose::Pin(checkpoint.clone())).await?;
                // The pin is safe only if no later checkpoint was announced before it.
                let control = self.wait_for(|control| control.next_offset() > offset).await;
                if control.checkpoint() == Some(&checkpoint) {
                    return anyhow::Ok((checkpoint, control));
                }
            }
        };
        let pinned = timeout(TUNING.remote.outage_timeout, pinning).await;
        let (checkpoint, control) =
            pinned.context("cannot pin a checkpoint; is the log slow?")??;
        Ok(Pinned { checkpoint, control, lease })
    }

    /// Reads from a [pinned checkpoint](Self::pin_checkpoint), and from a newer one if clean-up overtakes that.
    pub(crate) async fn read_pinned<T>(
        &self,
        read: impl AsyncFn(&Checkpoint, &ControlLog) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        starting_over(async || {
            let Pinned { checkpoint, control, lease } = self.pin_checkpoint().await?;
            let outcome = read(&checkpoint, &control).await;
            lease.release().await;
            outcome
        })
        .await
    }

    /// Runs `work`, and says when it has to wait because the cluster is stopped or drained.
    pub(crate) async fn reporting_stalls<T>(&self, work: impl Future<Output = T>) -> T {
        let last_cut = || self.control.borrow().last_cut().map(|cut| (cut.epoch, cut.draining));
        let report = async {
            let mut reported = None;
            loop {
                let before = last_cut();
                sleep(TUNING.upgrade.stopped_after).await;
                let stall = match (before, last_cut()) {
                    (before, now) if before == now => Some("the workers to run again"),
                    (Some((_, true)), Some((_, true))) => Some("a `drain` or an `upgrade` to end"),
                    _ => None,
                };
                if let Some(awaited) = stall.filter(|_| stall != reported) {
                    eprintln!("Waiting for {awaited}.");
                }
                reported = stall;
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = report => never,
        }
    }

    pub(crate) async fn wait_for(&self, condition: impl Fn(&ControlLog) -> bool) -> ControlLog {
        let mut control = self.control.clone();
        control.wait_for(|it| condition(it)).await.expect("the follower never ends").clone()
    }
}

/// The last line of a command's output. The checkpoint has exactly the transactions up to this position.
pub(crate) fn position_line(checkpoint: &Checkpoint) -> String {
    let Position { epoch, rank } = Position::after(checkpoint.epoch);
    format!(r#"{{"position":[{epoch},{rank}]}}"#)
}

/// Repeats `read`, which takes a new checkpoint each time, if it finds an object missing. A command that
/// was paused, or cut off from the log, has lost its pin. If that keeps happening, the object is really lost.
pub(crate) async fn starting_over<T>(
    read: impl AsyncFn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    for _ in 1..TUNING.backup.attempts {
        let outcome = read().await;
        match outcome.as_ref().err().and_then(|error| error.downcast_ref()) {
            Some(epochwright_snapshot::Error::Missing { object }) => {
                eprintln!("{object} has left the store, so a newer checkpoint is taken.");
            }
            _ => return outcome,
        }
    }
    read().await
}

/// Repeats a request to the log for as long as the log is unavailable.
pub(crate) async fn until_available<T, F>(request: impl Fn() -> F) -> Result<T, LogError>
where
    F: Future<Output = Result<T, LogError>>,
{
    loop {
        match request().await {
            Err(LogError::Unavailable(_)) => sleep(TUNING.remote.retry_pause).await,
            outcome => return outcome,
        }
    }
}

/// The same, unless that lasts too long. The last error then says why.
pub(crate) async fn through_outage<T, F>(request: impl Fn() -> F) -> Result<T, LogError>
where
    F: Future<Output = Result<T, LogError>>,
{
    let began = Instant::now();
    let attempt = || async {
        let outcome = request().await;
        if began.elapsed() < TUNING.remote.outage_timeout { outcome.map(Ok) } else { Ok(outcome) }
    };
    until_available(attempt).await?
}

/// Repeats a request to the store through an outage, unless that lasts too long.
pub(crate) async fn with_retries<T, F>(
    request: impl Fn() -> F,
) -> Result<T, epochwright_snapshot::Error>
where
    F: Future<Output = Result<T, epochwright_snapshot::Error>>,
{
    let mut first_failure = None;
    loop {
        match request().await {
            Err(error)
                if error.is_transient()
                    && first_failure.get_or_insert_with(Instant::now).elapsed()
                        < TUNING.remote.outage_timeout =>
            {
                sleep(TUNING.remote.retry_pause).await;
            }
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use bytes::Bytes;
    use epochwright_cluster::{RestorePoint, View};
    use epochwright_engine::{Placement, Secret};
    use epochwright_log::{Offset, Record, Stream, Topics};
    use futures::future::BoxFuture;
    use futures::stream::BoxStream;
    use futures::{FutureExt, StreamExt};

    use super::*;

    /// A broker that still answers from its own copy, but can no longer commit a record.
    struct Deposed;

    #[async_trait::async_trait]
    impl Log for Deposed {
        fn shards(&self) -> u16 {
            1
        }

        fn append(&self, _: Stream, _: Bytes) -> BoxFuture<'static, Result<Offset, LogError>> {
            std::future::pending().boxed()
        }

        fn read(&self, _: Stream, _: Offset) -> BoxStream<'static, Result<Record, LogError>> {
            futures::stream::pending().boxed()
        }

        async fn bounds(&self, _: Stream) -> Result<Range<Offset>, LogError> {
            Ok(0..1)
        }

        async fn trim(&self, _: Stream, _: Offset) -> Result<(), LogError> {
            unreachable!()
        }

        fn topics(&self) -> Arc<dyn Topics> {
            unreachable!()
        }

        async fn roll(&self, _: Stream) -> Result<std::time::Duration, LogError> {
            unreachable!()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_deposed_leader_cannot_pass_an_old_checkpoint_off_as_fresh() {
        let placement = Placement::even(1, 1);
        let view = View {
            number: 1,
            members: Vec::new(),
            placement,
            secret: Secret::PUBLIC,
            standbys: Vec::new(),
            follows_outage: false,
            teams: Vec::new(),
            second_standbys: Vec::new(),
            first_owners: Vec::new(),
        };
        let point = RestorePoint::new(&Checkpoint { epoch: 5, view }, 0, Default::default());
        let mut control = ControlLog::default();
        assert!(control.accept(0, &point.first_record(1)) && control.checkpoint().is_some());
        let (_follower, control) = watch::channel(control);
        let cluster = Cluster { log: Arc::new(Deposed), control, store: "/store".parse().unwrap() };
        assert!(cluster.fresh_checkpoint().await.is_err());
    }
}
