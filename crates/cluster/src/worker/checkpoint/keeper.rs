//! A member's part in the checkpoints of its home view, which go on through [handovers](crate::Handover).
//!
//! It stores the partitions that the home view gives it, whoever owns them. A standby takes the same
//! checkpoints as its owner, so each partition's changes come from the engine or from a replica, wherever that
//! partition was at the checkpoint's epoch. They leave as one snapshot once all are there.
//!
//! Owners say in their epoch status that they have stored their parts. A member that owns nothing is in no
//! epoch, so it tells worker 0, which counts its own part as stored only once all of theirs are.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwright_engine::{Changes, Epoch, Partition, PartitionId, WorkerIndex};
use serde::{Deserialize, Serialize};

use super::history::History;
use super::schedule::CheckpointSchedule;
use crate::tuning::TUNING;
use crate::worker::{Context, Effect, Snapshot, Wake};
use crate::{CheckpointPart, View, ViewNumber};

#[derive(Default)]
pub(crate) struct Keeper {
    /// The home view whose snapshots it has opened.
    view: Option<ViewNumber>,
    /// In ascending order.
    partitions: Vec<PartitionId>,
    flight: Option<Flight>,
    /// That view had first owners, so it has no recovery of its own to complete.
    began_handed_over: bool,
    /// When it read the cuts that took that view's first and last checkpoint.
    taken: Option<[Duration; 2]>,
    pub(crate) is_compaction_behind: bool,
    /// The members of the home view that own nothing.
    idle: Vec<WorkerIndex>,
    /// The last report of each that has come here, and when.
    reports: BTreeMap<WorkerIndex, (KeeperReport, Duration)>,
    /// Its own last report in this view, and when to repeat that.
    sent: Option<(KeeperReport, Duration)>,
}

/// The checkpoint that an accepted cut has taken, and none has announced.
struct Flight {
    part: CheckpointPart,
    /// Until it has all of its partitions.
    snapshot: Option<Snapshot>,
    /// When it last looked in vain for the first member's part, having stored its own.
    missed_first: Option<Duration>,
}

/// What a member that owns nothing would have said in an epoch's status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeeperReport {
    /// The checkpoint in flight, if it has stored its part.
    saved: Option<Epoch>,
    oldest_load: Option<Epoch>,
}

impl Keeper {
    pub(crate) fn open(cx: &mut Context, view: View, me: WorkerIndex) {
        let partitions = view.placement.owned_by(me).collect();
        let began_handed_over = cx.history.log().is_handed_over();
        cx.keeper =
            Self { view: Some(view.number), partitions, began_handed_over, ..Self::default() };
        let from = cx.history.checkpoint().cloned();
        cx.effects.push_back(Effect::OpenSnapshots { view, me, from });
    }

    pub(crate) fn close(cx: &mut Context) {
        cx.engine.forget_lookups();
        cx.effects.extend(std::mem::take(&mut cx.keeper).view.map(|_| Effect::CloseSnapshots));
    }

    pub(crate) fn is_open_in(&self, view: ViewNumber) -> bool {
        self.view == Some(view)
    }

    /// Whether its home view has had a cut, with which it took its first checkpoint, or has needed no recovery.
    pub(crate) fn has_run(&self) -> bool {
        self.taken.is_some() || self.began_handed_over
    }

    pub(crate) fn first_snapshot_unseen(&mut self, now: Duration) {
        self.flight.iter_mut().for_each(|it| it.missed_first = Some(now));
    }

    /// The home view's first member may have another store, or may only be slow.
    pub(crate) fn misses_first_part(&self, now: Duration) -> bool {
        let missed =
            self.flight.as_ref().filter(|it| !it.part.is_saved).and_then(|it| it.missed_first);
        missed.is_some_and(|at| now - at < TUNING.detection.overdue)
    }

    pub(crate) fn partitions(&self) -> &[PartitionId] {
        &self.partitions
    }

    /// Call it for each view that a handover has made.
    pub(crate) fn handed_over(&mut self, home: &View, view: &View) {
        let idle = (0..).zip(&home.members).filter(|(_, it)| view.index_of(it).is_none());
        (self.idle, self.sent) = (idle.map(|(index, _)| index).collect(), None);
    }

    /// Call it for each accepted cut, before any replica applies that.
    pub(crate) fn cut_accepted(cx: &mut Context) {
        let Context { keeper, history, now, .. } = cx;
        let accepted = history.accepted(history.last_epoch()).expect("one was just accepted");
        keeper.flight.take_if(|it| it.part.epoch <= history.base());
        if accepted.cut().takes_checkpoint && keeper.view.is_some() {
            assert!(keeper.flight.is_none(), "two checkpoints in flight");
            let [first, last] = keeper.taken.unwrap_or([now.elapsed; 2]);
            let leeway = cx.settings.unsaved_time.saturating_sub(now.elapsed - last);
            let snapshot = Snapshot::empty(accepted, leeway, history.leases.purge_through());
            let part = CheckpointPart { epoch: snapshot.epoch(), bytes: 0, is_saved: false };
            keeper.flight = Some(Flight { part, snapshot: Some(snapshot), missed_first: None });
            keeper.taken = Some([first, now.elapsed]);
            keeper.save_if_whole(&mut cx.effects);
        }
    }

    /// Takes what the engine has made of a checkpoint, while that still has those partitions.
    pub(crate) fn add_owned(cx: &mut Context, owned: Snapshot) {
        let Context { keeper, engine, effects, .. } = cx;
        if let Some(snapshot) = keeper.flight.as_mut().and_then(|it| it.snapshot.as_mut()) {
            snapshot.taken.leeway = owned.leeway();
        }
        let epoch = owned.epoch();
        for (partition, (id, changes)) in engine.partitions().zip(owned.into_changes()) {
            assert_eq!(partition.id(), id, "the partitions have changed since the checkpoint");
            keeper.add(epoch, partition, &changes, effects);
        }
    }

    /// Takes what a partition has changed up to the checkpoint at `epoch`, if it has to store that.
    pub(crate) fn add(
        &mut self,
        epoch: Epoch,
        partition: &Partition,
        changes: &Changes,
        effects: &mut VecDeque<Effect>,
    ) {
        let id = partition.id();
        let flight = self.flight.as_mut().filter(|it| it.part.epoch == epoch);
        if let Some(Flight { part, snapshot: Some(snapshot), .. }) = flight
            && self.partitions.binary_search(&id).is_ok()
            && let Err(at) = snapshot.taken.changes.binary_search_by_key(&id, |(id, _)| *id)
        {
            part.bytes += changes.bytes() as u64;
            snapshot.taken.live_bytes += partition.live_bytes() as u64;
            snapshot.taken.changes.insert(at, (id, changes.clone()));
            self.save_if_whole(effects);
        }
    }

    fn save_if_whole(&mut self, effects: &mut VecDeque<Effect>) {
        let is_whole = |it: &mut Snapshot| it.taken.changes.len() == self.partitions.len();
        let whole = self.flight.as_mut().and_then(|it| it.snapshot.take_if(is_whole));
        effects.extend(whole.map(Effect::Save));
    }

    pub(crate) fn saved(&mut self, epoch: Epoch) {
        if let Some(flight) = self.flight.as_mut().filter(|it| it.part.epoch == epoch) {
            flight.part.is_saved = true;
        }
    }

    pub(crate) fn part(&self) -> Option<CheckpointPart> {
        self.flight.as_ref().map(|it| it.part)
    }

    /// The checkpoint that this owner may report as stored.
    pub(crate) fn reportable(&self, is_first: bool) -> Option<Epoch> {
        let epoch = self.part().filter(|it| it.is_saved)?.epoch;
        let has_saved = |it| self.reports.get(it).is_some_and(|(it, _)| it.saved == Some(epoch));
        (!is_first || self.idle.iter().all(has_saved)).then_some(epoch)
    }

    /// The oldest checkpoint from which a member that owns nothing has lately been loading.
    pub(crate) fn oldest_load(&self, now: Duration) -> Option<Epoch> {
        let recent = self.reports.values().filter(|(_, at)| now - *at < TUNING.detection.overdue);
        recent.filter_map(|(report, _)| report.oldest_load).min()
    }

    /// The schedule with which an owner goes on after a handover. All owners agree on its flight.
    pub(crate) fn schedule(&self, history: &History, now: Duration) -> CheckpointSchedule {
        let resume = |taken| CheckpointSchedule::resume(self.part(), taken, history, now);
        self.taken.map(resume).unwrap_or_default()
    }

    /// What a member that owns nothing should tell worker 0 now. It is repeated, since a message may be lost.
    pub(crate) fn report(
        cx: &mut Context,
        oldest_load: Option<Epoch>,
    ) -> (Option<KeeperReport>, Wake) {
        let (now, keeper) = (cx.now.elapsed, &mut cx.keeper);
        let saved = keeper.part().filter(|it| it.is_saved).map(|it| it.epoch);
        let report = KeeperReport { saved, oldest_load };
        if report == KeeperReport::default() {
            return (None, None);
        }
        let is_due = keeper.sent.is_none_or(|(last, again)| last != report || again <= now);
        if is_due {
            keeper.sent = Some((report, now + TUNING.detection.pulse));
        }
        (is_due.then_some(report), keeper.sent.map(|(_, again)| again))
    }

    pub(crate) fn hear(&mut self, from: WorkerIndex, report: KeeperReport, now: Duration) {
        self.reports.insert(from, (report, now));
    }
}
