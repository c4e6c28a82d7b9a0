//! The `upgrade` command, which is run with the new version, and the `drain` command.
//!
//! The cluster carries an upgrade out by itself, as [`Upgrade`] describes. The command only repeats
//! its request, and reports what the control log shows. With `--dir` it also has `up` start the new
//! workers, and stop the old ones afterwards. So correctness does not depend on the command, and
//! ending it abandons the upgrade.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use epochwright_cluster::TUNING as CLUSTER_TUNING;
use epochwright_cluster::{ControlLog, ControlRecord, Cut, Drain, Upgrade, version_hash};
use epochwright_engine::{Application, Epoch, SchemaCheck, SchemaHistory};
use epochwright_local::drain_command::QUIESCED;
use epochwright_local::{Process, relaunch};
use epochwright_log::Stream;
use epochwright_snapshot::Check;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Runtime;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::remote::{
    Addresses, Cluster, ClusterArgs, EARLIER_RELEASE, starting_over, with_retries,
};
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// With --log, how many workers of this version to wait for [default: as many as the cluster has]
    #[arg(long, requires = "log", value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    workers: Option<u16>,
    /// Only check that this version can read the stored state
    #[arg(long)]
    check: bool,
}

pub(crate) fn run(args: Args, application: &Arc<dyn Application>) -> anyhow::Result<()> {
    let dir = args.cluster.dir();
    args.cluster.run_waiting(dir.is_none() && !args.check, async |cluster| {
        if args.check {
            let checking = starting_over(async || cluster.check_schema(application).await);
            checking.await.context("nothing was changed")?;
            println!("Version {} can read the stored state.", application.version());
            return Ok(());
        }
        if cluster.control.borrow().is_legacy() {
            eprintln!("Waiting, because {EARLIER_RELEASE}.");
            cluster.wait_for(|control| !control.is_legacy()).await;
        }
        cluster.upgrade(application.version(), args.workers, dir).await
    })
}

/// Keeps the cluster quiesced until the process ends, or another version takes over.
pub(crate) fn drain(args: ClusterArgs) -> anyhow::Result<()> {
    args.run(async |cluster| {
        let version = cluster.control.borrow().version();
        let holding = async {
            let quiesced = timeout(TUNING.upgrade.timeout, cluster.next_cut(|it| it.quiesced));
            quiesced.await.context("the workers did not reach a checkpoint; see their logs")?;
            println!(
                "{QUIESCED}, and calls are waiting. They can now be stopped, and any \
                 version started. To let them continue instead, end this command."
            );
            // If it went on, it would drain this version again after the cluster has gone back to it.
            cluster.wait_for(|control| control.version() != version).await;
            eprintln!("Another version has taken over, so the drain has ended.");
            Ok(())
        };
        cluster.while_draining(holding).await
    })
}

/// Drains the cluster of this worker to a checkpoint, so that any version can start it again.
pub(crate) fn drain_for_shutdown(worker: &Process) -> bool {
    let draining = async {
        let cluster = Cluster::connect(&Addresses::of(worker)?).await?;
        cluster.while_draining(cluster.next_cut(|cut| cut.quiesced)).await;
        anyhow::Ok(())
    };
    Runtime::new().is_ok_and(|runtime| {
        let outcome =
            runtime.block_on(async { timeout(TUNING.upgrade.stop_timeout, draining).await });
        crate::runtimes::end(runtime);
        matches!(outcome, Ok(Ok(())))
    })
}

/// See [`relaunch::SurvivingVersion`].
pub(crate) fn surviving_version(worker: &Process, killed: u64) -> anyhow::Result<Option<u64>> {
    let survivor = |control: &ControlLog| {
        let has_view = control.view().is_some_and(|view| view.version() == killed);
        control.version().filter(|version| *version == killed || !has_view)
    };
    let runtime = Runtime::new()?;
    let outcome = runtime.block_on(async {
        let cluster = Cluster::connect(&Addresses::of(worker)?).await?;
        if let Some(version) = survivor(&cluster.current_control().await?) {
            return Ok(Some(version));
        }
        // Their first cut may still be on its way, and counts unless another view comes first.
        let decided = cluster.wait_for(|control| survivor(control).is_some());
        drop(timeout(TUNING.upgrade.timeout, decided).await);
        Ok(survivor(&cluster.current_control().await?))
    });
    crate::runtimes::end(runtime);
    outcome
}

/// The check of `application` against a checkpoint with this schema.
pub(crate) fn check_of(application: &Arc<dyn Application>, schema: &SchemaHistory) -> Check {
    let check = SchemaCheck::new(Arc::clone(application), schema);
    Arc::new(move |key, value| check.check(key, value))
}

impl Cluster {
    async fn check_schema(&self, application: &Arc<dyn Application>) -> anyhow::Result<()> {
        let snapshots = self.snapshots().await?;
        let may_pin = !self.control.borrow().is_legacy();
        let stopped = async {
            if !may_pin {
                let saved =
                    timeout(TUNING.remote.outage_timeout, self.checkpoint_from(self.last_epoch()));
                let is_current = self.is_quiesced() || saved.await.is_ok();
                ensure!(is_current, "no checkpoint has the last calls; drain the cluster first");
            }
            while may_pin
                && (timeout(TUNING.upgrade.stopped_after, self.next_cut(|_| true)).await.is_ok()
                    || !self.is_quiesced())
            {}
            Ok(())
        };
        // Stopped workers take no fresh checkpoint, and delete none either. An earlier release
        // could not read a pin, so the check may lose its checkpoint unless that is drained.
        let (control, lease) = tokio::select! {
            pinned = self.pin_checkpoint(), if may_pin => pinned.map(|it| (it.control, Some(it.lease)))?,
            stopped = stopped => stopped.map(|()| (self.control.borrow().clone(), None))?,
        };
        let checkpoint = control.checkpoint().context("the log was replaced")?;
        let check = check_of(application, control.schema());
        let ids = Vec::from_iter(0..checkpoint.view.placement.owners.len() as u32);
        let parts = stream::iter(ids.chunks(TUNING.upgrade.part_partitions)).map(Ok);
        let checked = parts.try_for_each_concurrent(TUNING.store.parallel_load_parts, |part| {
            with_retries(|| snapshots.check(checkpoint, part, &check))
        });
        let checked = checked.await;
        if let Some(lease) = lease {
            lease.release().await;
        }
        Ok(checked?)
    }

    async fn upgrade(
        &self,
        version: &str,
        workers: Option<u16>,
        dir: Option<PathBuf>,
    ) -> anyhow::Result<()> {
        let from = self.control.borrow().version().context("the log was replaced")?;
        let request = Upgrade { from, to: version_hash(version), workers, is_stopped: false };
        if request.from == request.to {
            println!("The workers already run this version.");
            return Ok(());
        }
        // The new workers check the newest checkpoint, which may have actions or jobs that have finished since.
        if self.control.borrow().schema().has_background_work()
            && let Ok(pinned) = timeout(TUNING.upgrade.stop_timeout, self.pin_checkpoint()).await
        {
            pinned?.lease.release().await;
        }
        println!("Waiting for the workers of version {version}.");
        let Some(dir) = dir else {
            self.hand_over(request).await?;
            println!("Now stop the old workers, and replace the gateways one at a time.");
            return Ok(());
        };
        let relaunched =
            async { spawn_blocking(move || relaunch::request(&dir, request.to)).await? };
        let both = async { tokio::try_join!(self.hand_over(request), relaunched).map(drop) };
        self.reporting_stalls(both).await
    }

    /// Repeats `request` until the new version has made a cut, or has refused.
    async fn hand_over(&self, request: Upgrade) -> anyhow::Result<()> {
        let (began, first_epoch) = (Instant::now(), self.last_epoch());
        // Workers that stop in the middle of the upgrade are expected back, since only they can
        // replay their epochs.
        let is_stopped = || {
            (self.last_epoch() == first_epoch && began.elapsed() > TUNING.upgrade.stopped_after)
                || self.is_quiesced()
        };
        let record = || ControlRecord::Upgrade(Upgrade { is_stopped: is_stopped(), ..request });
        let watching = async {
            let mut control = self.control.clone();
            let mut progress = Progress::new(request, &control.borrow());
            while !progress.is_done(&control.borrow_and_update())? {
                control.changed().await?;
            }
            Ok(())
        };
        self.while_repeating(record, watching).await
    }

    async fn while_draining<T>(&self, work: impl Future<Output = T>) -> T {
        let version = self.control.borrow().version().unwrap_or_default();
        self.while_repeating(|| ControlRecord::Drain(Drain { version }), work).await
    }

    async fn while_repeating<T>(
        &self,
        record: impl Fn() -> ControlRecord,
        work: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            never = self.repeat(record) => match never {},
            done = work => done,
        }
    }

    async fn repeat(&self, record: impl Fn() -> ControlRecord) -> Infallible {
        loop {
            // If this append fails, the next one replaces it.
            drop(self.log.append(Stream::Control, record().encode().into()));
            sleep(CLUSTER_TUNING.views.request_interval).await;
        }
    }

    /// Whether the newest checkpoint has every call that has run.
    fn is_quiesced(&self) -> bool {
        self.control.borrow().last_cut().is_some_and(|cut| cut.quiesced)
    }

    fn last_epoch(&self) -> Epoch {
        self.control.borrow().last_cut().map_or(0, |cut| cut.epoch)
    }

    /// Waits for a new cut, because an older one may be left from an earlier drain that has lapsed.
    pub(crate) async fn next_cut(&self, is_wanted: impl Fn(&Cut) -> bool) -> Cut {
        let (mut control, known) = (self.control.clone(), self.last_epoch());
        let is_next = |cut: &Cut| cut.epoch > known && is_wanted(cut);
        let found = control.wait_for(|control| control.last_cut().is_some_and(is_next)).await;
        found.expect("the follower never ends").last_cut().expect("it was waited for").clone()
    }
}

/// What the control log has shown of an upgrade.
struct Progress {
    request: Upgrade,
    /// Refusals before this offset belong to earlier attempts.
    first_offset: u64,
    epoch: Epoch,
    is_loading: bool,
    draining_since: Option<Instant>,
}

impl Progress {
    fn new(request: Upgrade, control: &ControlLog) -> Self {
        let (first_offset, epoch) =
            (control.next_offset(), control.last_cut().map_or(0, |it| it.epoch));
        Self { request, first_offset, epoch, is_loading: false, draining_since: None }
    }

    /// Takes the log's newest state, and prints what is new.
    fn is_done(&mut self, control: &ControlLog) -> anyhow::Result<bool> {
        let Upgrade { from, to, .. } = self.request;
        let cut = control.last_cut().context("the log was replaced")?;
        if cut.application == to {
            let waited =
                self.draining_since.map(|it| format!(" Calls waited for {:.0?}.", it.elapsed()));
            println!("The new version has taken over.{}", waited.unwrap_or_default());
            return Ok(true);
        }
        ensure!(cut.application == from, "another upgrade has come first");
        if let Some(refusal) = control.refusal_from(self.first_offset).filter(|it| it.version == to)
        {
            bail!("nothing was changed: {}", refusal.reason);
        }
        let is_loading = control.intent().is_some_and(|intent| intent.view.version() == to);
        if is_loading && !self.is_loading {
            println!("They are loading and checking the state, while the old workers serve.");
        }
        self.is_loading = is_loading;
        if std::mem::replace(&mut self.epoch, cut.epoch) < cut.epoch {
            self.draining_since =
                cut.draining.then(|| self.draining_since.unwrap_or_else(Instant::now));
            ensure!(
                cut.quiesced
                    || self.draining_since.is_none_or(|it| it.elapsed() < TUNING.upgrade.timeout),
                "the workers did not reach a checkpoint, and will continue with the old version; \
                 see their logs"
            );
        }
        Ok(false)
    }
}
