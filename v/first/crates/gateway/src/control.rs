//! Follows the control log, to learn who the workers are and how far they have come.

use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::{ControlLog, ControlRecord, Member};
use epochwright_engine::Epoch;
use epochwright_log::{Log, LogError, Stream};
use futures::TryStreamExt;
use serde::Serialize;
use tokio::sync::watch;

const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(250);

/// `members` changes with each view, and `control` with each record that counts.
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
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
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

    // History is read in private, so that nobody dials the workers of the past or reports them.
    let mut history = ControlLog::default();
    for _ in bounds {
        let Some((offset, record)) = next().await? else { return Ok(()) };
        history.accept(offset, &record);
    }
    control.send_replace(history);

    let mut announced = 0;
    loop {
        if let Some(view) = control.borrow().view().filter(|view| view.number != announced) {
            tracing::info!(view = view.number, workers = view.members.len(), "following a view");
            announced = view.number;
            members.send_replace(view.members.clone());
        }
        let Some((offset, record)) = next().await? else { return Ok(()) };
        control.send_if_modified(|control| control.accept(offset, &record));
    }
}

/// The body of `/v1/status`.
#[derive(Serialize)]
pub(crate) struct Status {
    pub(crate) epoch: Epoch,
    pub(crate) checkpoint_epoch: Epoch,
    pub(crate) view: u64,
    partitions: usize,
    max_epochs_to_finish: u32,
    pub(crate) workers: Vec<WorkerStatus>,
}

#[derive(Serialize)]
pub(crate) struct WorkerStatus {
    name: String,
    partitions: usize,
}

impl Status {
    pub(crate) fn of(control: &ControlLog) -> Self {
        let (view, cut) = (control.view(), control.last_cut());
        let workers = view.into_iter().flat_map(|view| {
            (0..).zip(&view.members).map(|(index, member)| WorkerStatus {
                name: member.name.clone(),
                partitions: view.placement.owned_by(index).count(),
            })
        });
        Self {
            epoch: cut.map_or(0, |cut| cut.epoch),
            checkpoint_epoch: control.checkpoint().map_or(0, |checkpoint| checkpoint.epoch),
            view: control.view_number(),
            partitions: view.map_or(0, |view| view.placement.owners.len()),
            max_epochs_to_finish: cut.map_or(0, |cut| cut.most_epochs),
            workers: workers.filter(|worker| worker.partitions > 0).collect(),
        }
    }
}
