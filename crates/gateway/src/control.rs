//! Follows the control log, to learn the current workers and the newest epoch.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use epochwright_cluster::time::Date;
use epochwright_cluster::{ControlLog, ControlRecord, Member, View};
use epochwright_engine::Epoch;
use epochwright_log::{Log, LogError, ReplicaStatus, Stream};
use futures::TryStreamExt;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::refusals::Overload;
use crate::tuning::TUNING;

/// Keeps `control` up to date with the log. Never returns.
pub async fn follow_control(log: Arc<dyn Log>, control: watch::Sender<ControlLog>) {
    follow(log, control, watch::Sender::default()).await;
}

/// Updates `members` with each view, and `control` with each record that the control log accepts.
pub(crate) async fn follow(
    log: Arc<dyn Log>,
    control: watch::Sender<ControlLog>,
    members: watch::Sender<Vec<Member>>,
) {
    loop {
        match read_from_start(&*log, &control, &members).await {
            Ok(()) | Err(LogError::Trimmed { .. }) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot read the control log; trying again");
                tokio::time::sleep(TUNING.links.control_retry_pause).await;
            }
        }
    }
}

async fn read_from_start(
    log: &dyn Log,
    control: &watch::Sender<ControlLog>,
    members: &watch::Sender<Vec<Member>>,
) -> Result<(), LogError> {
    let bounds = log.bounds(Stream::Control).await?;
    let mut records = log.read(Stream::Control, bounds.start);
    let mut next = async || {
        let Some(record) = records.try_next().await? else { return Ok(None) };
        let decoded = ControlRecord::decode(&record.bytes);
        let decoded = decoded.map_err(|error| LogError::Corrupt(error.to_string()))?;
        Ok::<_, LogError>(Some((record.offset, decoded)))
    };

    // Read the history into a private copy, so that former workers are neither dialled nor
    // reported.
    let mut history = ControlLog::default();
    for _ in bounds {
        let Some((offset, record)) = next().await? else { return Ok(()) };
        history.accept(offset, &record);
    }
    control.send_replace(history);

    let mut announced = 0;
    loop {
        if let Some(view) = control.borrow().view().filter(|view| view.number != announced) {
            tracing::debug!(view = view.number, workers = view.members.len(), "following a view");
            announced = view.number;
            members.send_replace(view.members.clone());
        }
        let Some((offset, record)) = next().await? else { return Ok(()) };
        control.send_if_modified(|control| control.accept(offset, &record));
    }
}

/// Sets `seen` once the workers run this version of the application. Until then they would abort a
/// call to a function that only this version has, and so use up its ID.
pub(crate) async fn await_version(
    mut control: watch::Receiver<ControlLog>,
    version: u64,
    seen: Arc<AtomicBool>,
) {
    let has_come = |control: &ControlLog| control.version() == Some(version);
    while timeout(TUNING.http.other_version_reminder, control.wait_for(has_come)).await.is_err() {
        if let Some(theirs) = control.borrow().version() {
            tracing::warn!(
                "this gateway is not ready, because its version of the application (build \
                 {version:016x}) is not the cluster's (build {theirs:016x}). Run this version's \
                 `upgrade`, or give every node a copy of one build"
            );
        }
    }
    seen.store(true, Ordering::Relaxed);
    std::future::pending().await
}

/// The body of `/v1/status`.
#[derive(Serialize)]
pub(crate) struct Status {
    pub(crate) epoch: Epoch,
    pub(crate) checkpoint_epoch: Epoch,
    /// The epoch at which a restore began this cluster, which is that time in milliseconds since 1970.
    #[serde(skip_serializing_if = "Option::is_none")]
    restored_epoch: Option<Epoch>,
    /// The cluster's time in the backup that it was restored from.
    #[serde(skip_serializing_if = "Option::is_none")]
    restored_time_millis: Option<u64>,
    pub(crate) view: u64,
    /// The number of the newest view that no handover has made.
    #[serde(skip)]
    pub(crate) home_view: u64,
    /// A hash of the application's version that ran the last epoch.
    version: Option<String>,
    partitions: usize,
    max_epochs_to_finish: u32,
    pub(crate) busy_workers: f64,
    pub(crate) workers: Vec<WorkerStatus>,
    pub(crate) members: Vec<MemberStatus>,
    /// Why the owners are not the usual ones.
    #[serde(skip_serializing_if = "Option::is_none")]
    handover: Option<String>,
    /// The cluster's time, as in RFC 3339.
    time: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) time_standstill: Option<Standstill>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) overload: Option<Overload>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) log_replicas: Vec<ReplicaStatus>,
}

#[derive(Serialize)]
pub(crate) struct Standstill {
    code: &'static str,
    message: String,
}

#[derive(Serialize)]
pub(crate) struct WorkerStatus {
    name: String,
    partitions: usize,
}

/// A worker of the home view, whether or not it owns anything.
#[derive(Serialize)]
pub(crate) struct MemberStatus {
    name: String,
    machine: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    team: Option<u16>,
    /// How many it owns, and of how many others it should have a copy.
    partitions: usize,
    standbys: usize,
}

impl MemberStatus {
    fn all(view: &View, home: &View) -> Vec<Self> {
        let all = home.members.iter().enumerate().map(|(index, member)| Self {
            name: member.name.clone(),
            machine: member.machine().into(),
            zone: member.zone.clone(),
            team: home.teams.get(index).copied(),
            partitions: view.index_of(member).map_or(0, |it| view.placement.owned_by(it).count()),
            standbys: 0,
        });
        let mut all = Vec::from_iter(all);
        for id in home.partitions() {
            for holder in home.holders(id).map(usize::from) {
                if let Some(status) = all.get_mut(holder) {
                    status.standbys += usize::from(view.owner_of(id) != home.members.get(holder));
                }
            }
        }
        all
    }
}

impl Status {
    pub(crate) fn with_log(self, log_replicas: Vec<ReplicaStatus>) -> Self {
        Self { log_replicas, ..self }
    }

    pub(crate) fn with_overload(self, overload: Option<Overload>) -> Self {
        Self { overload, ..self }
    }

    pub(crate) fn of(control: &ControlLog) -> Self {
        let (view, cut) = (control.view(), control.last_cut());
        let workers = view.into_iter().flat_map(|view| {
            (0..).zip(&view.members).map(|(index, member)| WorkerStatus {
                name: member.name.clone(),
                partitions: view.placement.owned_by(index).count(),
            })
        });
        let (time, record) = (cut.map_or(0, |cut| cut.stamp.time), control.time());
        let standstill = record.standstill.zip(record.advice(time));
        Self {
            log_replicas: Vec::new(),
            overload: None,
            time: Date(time).to_string(),
            time_standstill: standstill
                .map(|(it, message)| Standstill { code: it.code(), message }),
            epoch: cut.map_or(0, |cut| cut.epoch),
            checkpoint_epoch: control.checkpoint().map_or(0, |checkpoint| checkpoint.epoch),
            restored_epoch: control.restored_epoch().filter(|epoch| *epoch > 0),
            restored_time_millis: control.restored_time_millis(),
            view: control.view_number(),
            home_view: control.home().map_or(0, |home| home.number),
            version: control.version().map(|version| format!("{version:016x}")),
            partitions: view.map_or(0, |view| view.placement.owners.len()),
            max_epochs_to_finish: cut.map_or(0, |cut| cut.max_epochs),
            busy_workers: cut.map_or(0.0, |cut| f64::from(cut.busy_permille) / 1000.0),
            workers: workers.filter(|worker| worker.partitions > 0).collect(),
            handover: control.handover_reason().map(Into::into),
            members: view
                .zip(control.home())
                .map_or_else(Vec::new, |(view, home)| MemberStatus::all(view, home)),
        }
    }
}
