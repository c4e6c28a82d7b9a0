//! Stores one view's snapshots, compacts them and scrubs them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::worker::{Event, Snapshot};
use epochwright_cluster::{View, ViewNumber};
use epochwright_engine::{Changes, Epoch, PartitionId};
use epochwright_snapshot::{Compaction, Error, Writer};
use futures::FutureExt;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout_at};

use super::backlog::{Backlog, watch_step};
use super::pacer::Pacer;
use super::retry::Retry;
use super::room::Room;
use super::slow_name::SlowNames;
use crate::tuning::TUNING;
use crate::worker::inbox::Inbox;
use crate::worker::metrics::Metrics;
use crate::worker::view_check::ViewCheck;

pub(super) enum Save {
    Checkpoint(Snapshot),
    Ahead(Vec<(PartitionId, Changes)>),
}

pub(super) struct Saver {
    pub(super) view: View,
    pub(super) pacer: Pacer,
    pub(super) room: watch::Sender<Room>,
    pub(super) retry: Retry,
    pub(super) metrics: Metrics,
    pub(super) inbox: Inbox,
    pub(super) slow_names: SlowNames,
    pub(super) view_check: Arc<ViewCheck>,
}

impl Saver {
    /// Checks this worker's segments round after round, at its share of the cluster's pace.
    pub(super) async fn scrub(&self, writer: &Writer) {
        let (tuning, workers) = (&TUNING.store, u32::from(self.view.placement.workers));
        let (mut scrub, mut told) = (writer.scrub(rand::random::<u32>() as usize), None);
        let (mut next_step, mut round_began, mut is_resting) =
            (Instant::now(), Instant::now(), false);
        loop {
            if is_resting {
                let usual = self.pacer.by_age(tuning.scrub_round_gap);
                let gap = if scrub.has_suspects() { tuning.scrub_round_gap[0] } else { usual };
                if round_began.elapsed() >= gap {
                    (round_began, is_resting) = (Instant::now(), false);
                } else {
                    next_step = next_step.max(Instant::now() + tuning.scrub_round_gap[0] / 8);
                }
            }
            if next_step <= Instant::now() && !is_resting {
                scrub.set_room(self.room.borrow().spare());
                let step = scrub.step().await.unwrap_or_default();
                self.room.send_modify(|it| it.wrote(step.added));
                let bytes = step.bytes + scrub.mend().await.unwrap_or_default();
                let reading = Duration::from_secs_f64(bytes as f64 / tuning.scrub_rate);
                next_step = Instant::now() + reading.max(tuning.scrub_request_gap) * workers;
                is_resting = step.ends_round;
                if step.met_damage {
                    if self.view_check.is_over(self.view.number).await {
                        return;
                    }
                    self.metrics.found_damage();
                }
            }
            let loss = scrub.loss();
            let stacks = loss.iter().flat_map(|loss| &loss.stacks);
            let stacks =
                Vec::from_iter(stacks.map(|it| (it.partition, it.kind, it.object.clone())));
            let news = loss.as_ref().map(|loss| (loss.stops_recovery, stacks));
            if news != told {
                told = news;
                let (view, stored) = (self.view.number, writer.stored_epoch());
                self.inbox.tell(Event::Scrubbed { view, stored, loss }).await;
            }
            // Calls may be waiting to hear that a checkpoint has ended the loss.
            let pause = next_step.saturating_duration_since(Instant::now());
            sleep(if told.is_some() { pause.min(self.retry.0) } else { pause }).await;
        }
    }

    /// Reads them before any call needs them, for its own sake and for its partitions' standbys.
    pub(super) async fn learn_value_indexes(&self, writer: &Writer) {
        let began = Instant::now();
        drop(self.retry.until_available(|| writer.learn_value_indexes()).await);
        if began.elapsed() > Duration::from_secs(1) {
            tracing::info!(took = ?began.elapsed(), "read the indexes of its large values");
        }
    }

    pub(super) async fn run(
        &self,
        writer: &Writer,
        mut queued: mpsc::Receiver<Save>,
    ) -> Result<(), Error> {
        let mut compactions = JoinSet::new();
        let (backlog, mut changes) = watch::channel(Backlog::default());
        let (mut is_first, mut has_stopped_input) = (true, false);
        let (mut room, mut lacks_room) = (self.room.subscribe(), None);
        loop {
            let is_compacting = !compactions.is_empty();
            tokio::select! {
                save = queued.recv() => {
                    let snapshot = match save {
                        Some(Save::Checkpoint(snapshot)) => snapshot,
                        Some(Save::Ahead(changes)) => {
                            self.save_ahead(writer, changes).await?;
                            continue;
                        }
                        None => return Ok(()),
                    };
                    let (epoch, began) = (snapshot.epoch(), Instant::now());
                    writer.purge(snapshot.purge_through());
                    let live_bytes = snapshot.live_bytes();
                    let (leeway, changes) = (snapshot.leeway(), snapshot.into_changes());
                    let bytes = changes.iter().map(|(_, changes)| changes.bytes()).sum();
                    sleep(self.pacer.before_encoding(bytes, leeway)).await;
                    let staged = writer.stage(epoch, changes).await;
                    sleep(self.pacer.before_checkpoint(staged.bytes())).await;
                    let sent = Instant::now();
                    let storing = self.retry.until_available(|| staged.store());
                    self.slow_names.watch(staged.bytes(), storing).await?;
                    self.pacer.after_checkpoint(sent.elapsed());
                    self.room.send_modify(|it| it.saved(staged.bytes() as u64, live_bytes));
                    if !self.pacer.is_limited() {
                        let (bytes, stored) = (staged.bytes() as u64, writer.state_bytes());
                        backlog.send_modify(|it| it.add(bytes, stored, live_bytes));
                    }
                    if began.elapsed() > TUNING.store.late_checkpoint {
                        let (bytes, encoding, storing) = (staged.bytes(), sent - began, sent.elapsed());
                        tracing::info!(epoch, bytes, ?encoding, ?storing, "stored a checkpoint late");
                    }
                    self.metrics.saved(staged.bytes() as u64, began.elapsed());
                    if std::mem::take(&mut is_first) {
                        self.await_first_worker(writer, epoch).await?;
                    }
                    self.inbox.tell(Event::Saved { view: self.view.number, epoch }).await;
                }
                Some(compacted) = compactions.join_next() => compacted.expect("a compaction panicked"),
                _ = changes.wait_for(|it| it.stops_input() != has_stopped_input).map(drop) => {}
                _ = room.wait_for(|it| Some(it.stops_input(is_compacting)) != lacks_room).map(drop) => {}
            }
            while self.pacer.allows_merging()
                && let Some(compaction) = writer.compaction()
            {
                let (pacer, metrics) = (self.pacer.for_job(&compaction), self.metrics.clone());
                let told = (writer.clone(), self.view.number, self.inbox.clone());
                let limits = (backlog.clone(), self.room.clone());
                compactions.spawn(compact(compaction, pacer, limits, self.retry, metrics, told));
            }
            if compactions.is_empty() {
                backlog.send_modify(Backlog::clear);
            }
            let (view, is_behind) = (self.view.number, backlog.borrow().stops_input());
            if is_behind != std::mem::replace(&mut has_stopped_input, is_behind) {
                self.inbox.tell(Event::CompactionBehind { view, is_behind }).await;
            }
            let is_short = self.room.borrow().stops_input(!compactions.is_empty());
            if lacks_room.replace(is_short) != Some(is_short) {
                self.room.send_modify(|it| it.note_verdict(is_short));
                self.inbox.tell(Event::StoreShort(is_short)).await;
            }
        }
    }

    /// It is not paced, since a recovery waits for it.
    async fn save_ahead(
        &self,
        writer: &Writer,
        changes: Vec<(PartitionId, Changes)>,
    ) -> Result<(), Error> {
        let staged = writer.stage_ahead(changes).await;
        self.retry.until_available(|| staged.store()).await?;
        self.room.send_modify(|it| it.wrote(staged.bytes() as u64));
        tracing::info!(
            bytes = staged.bytes(),
            "stored some recovered writes, to make room for more"
        );
        self.inbox.tell(Event::SavedAhead { view: self.view.number }).await;
        Ok(())
    }

    /// Keeps a checkpoint from being announced if its parts are in different stores.
    async fn await_first_worker(&self, writer: &Writer, epoch: Epoch) -> Result<(), Error> {
        let began = Instant::now();
        let look = || self.retry.until_available(|| writer.sees_first_worker(epoch));
        while !self.slow_names.watch(0, look()).await? {
            let (waited, limit) = (began.elapsed(), TUNING.store.first_worker_wait);
            if waited > limit {
                self.inbox.tell(Event::FirstSnapshotUnseen { view: self.view.number }).await;
            }
            // All workers look, and each look that fails has asked every gateway of the store.
            sleep((waited / 4).min(limit)).await;
        }
        Ok(())
    }
}

/// Damage does not stop the worker. Its memory may hold the only good copy, and its heir would meet
/// the same object. The worker is told, and saves that copy again.
async fn compact(
    mut job: Compaction,
    pacer: Pacer,
    (backlog, room): (watch::Sender<Backlog>, watch::Sender<Room>),
    retry: Retry,
    metrics: Metrics,
    (writer, view, inbox): (Writer, ViewNumber, Inbox),
) {
    let is_limited = pacer.is_limited();
    let may_rest = || is_limited || !room.borrow().is_crowded();
    let pacer =
        |job: &Compaction| if job.delays_purge() { pacer.for_purge() } else { pacer.clone() };
    if may_rest() {
        rest(&backlog, || pacer(&job).before_merging(job.step_bytes())).await;
    }
    let mut is_failing = false;
    loop {
        drop(room.subscribe().wait_for(|it| !it.stops_compaction()).await);
        match watch_step(&backlog, &mut is_failing, job.step()).await {
            Ok(None) => return,
            Ok(Some(bytes)) => {
                metrics.compacted(bytes);
                let stored = writer.state_bytes();
                backlog.send_modify(|it| it.remove(bytes, stored));
                room.send_modify(|it| it.wrote(job.stored_bytes()));
                if may_rest() {
                    rest(&backlog, || pacer(&job).after_merging(bytes, job.dead_bytes())).await;
                }
            }
            Err(error) if error.is_transient() => sleep(retry.0).await,
            Err(damage) => {
                tracing::error!("compaction is skipping an object until it is put back: {damage}");
                metrics.found_damage();
                inbox
                    .tell(Event::StacksDamaged { view, stacks: writer.stacks_hit_by(&damage) })
                    .await;
                job.skip();
                sleep(TUNING.store.damage_pause).await;
                backlog.send_modify(Backlog::clear);
            }
        }
    }
}

/// Waits for a compaction's next slot, unless there is a backlog. A slot that is asked for is taken.
async fn rest(backlog: &watch::Sender<Backlog>, slot: impl FnOnce() -> tokio::time::Instant) {
    if backlog.borrow().is_empty() {
        let _ = timeout_at(slot(), backlog.subscribe().wait_for(|it| !it.is_empty())).await;
    }
}
