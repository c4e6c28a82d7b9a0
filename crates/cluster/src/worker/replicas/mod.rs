//! The partitions that a worker holds outside its engine.
//!
//! Each is a *replica* at some accepted epoch, which moves on by applying the writes of later ones. Those
//! come from the cut itself, from the owner's [feed](crate::Feed), or in a recovery from the log.
//!
//! - When a view ends, the engine takes back its unconfirmed epochs, and its partitions become replicas.
//! - `roles` decides which replicas the worker should have, for the newest view and for a planned one.
//! - `copies` gets those that it lacks from peers, whose `lending` gives them.
//! - `loads` fetches them from the newest checkpoint if no peer has them, or if a recovery needs them.
//! - `sweep` keeps them up to date while the engine has nothing to do, and `holes` fetches what a silent owner has not fed.
//! - A recovery brings those that the worker owns to the last cut, and promotes them into the engine.
//! - `save_ahead` stores their writes meanwhile, if those are too many to hold.
//!
//! So a failover, a move and a restart differ only in how much the new owner already has. The invariants:
//!
//! - A replica applies only accepted epochs, each with the writes of the view that its cut names.
//! - It takes every checkpoint that its owner takes, so it knows what the store has.
//! - [`History`] keeps every cut that a replica has yet to apply.
//! - Whatever another version wrote has passed this version's check before it is promoted.
//! - No step and no cut waits for a standby, and any standby can be dropped at any time, unless this
//!   worker [stores](super::checkpoint::keeper) that partition.

mod checks;
mod copies;
mod holes;
mod lending;
mod loads;
mod replica;
mod roles;
mod save_ahead;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Disk, DiskError, Epoch, Partition, PartitionId, Standby, Urgency};

use self::checks::Checks;
use self::copies::Copies;
pub(super) use self::holes::FOR_STANDBYS;
use self::holes::Holes;
use self::lending::Lending;
use self::loads::Loads;
use self::replica::{Contents, Replica, Role};
pub(super) use self::roles::Allowance;
use self::save_ahead::SavedAhead;
use self::sweep::{SWEEP_GAP, Sweep, URGENT_SLICE_BYTES};
use super::checkpoint::history::History;
use super::recovery::planned_view::PlannedView;
use super::{Context, Effect, StandbyCount};
use crate::control::output;
use crate::tuning::TUNING;
use crate::{Cut, FedParts, Output, ViewNumber};

#[derive(Default)]
pub(super) struct Replicas {
    all: BTreeMap<PartitionId, Replica>,
    /// The next view, whose partitions it holds in advance.
    pub(super) planned_view: Option<PlannedView>,
    allowance: Allowance,
    /// It holds all the standbys that the view gives it, or will. Third copies do not count.
    has_room: bool,
    /// The standbys that it has dropped for lack of room, each with its bytes and until when those count.
    too_large: BTreeMap<PartitionId, (usize, Duration)>,
    /// The planned view gives it standbys for which it has room.
    has_next_standbys: bool,
    /// How many of its partitions in the newest view were standbys.
    promoted: usize,
    /// The newest view may have accepted a replay that differed, and has announced no checkpoint yet.
    may_have_diverged: bool,
    /// The partitions of which the last home view with this worker gave it a copy.
    assigned: BTreeSet<PartitionId>,
    copies: Copies,
    lending: Lending,
    loads: Loads,
    holes: Holes,
    ahead: SavedAhead,
    checks: Checks,
    sweep: Sweep,
}

impl Replicas {
    /// Takes the engine's partitions, as of the last accepted cut that it has run.
    pub(super) fn take_from_engine(&mut self, cx: &mut Context) {
        let history = &cx.history;
        let (standbys, epoch) = cx.engine.step_down(history.base(), history.last_epoch());
        let has_any = !standbys.is_empty();
        for standby in standbys {
            let id = standby.id();
            let mut replica = Replica::new(id, Role::Owner, epoch, history);
            replica.contents = Contents::Held(Box::new(standby));
            assert!(self.all.insert(id, replica).is_none(), "partition {id} is held twice");
        }
        if has_any {
            self.read_cuts_after(history, epoch);
        }
    }

    /// Call it for each view, once the control log has been read up to that.
    pub(super) fn view_changed(&mut self, cx: &mut Context) {
        self.take_from_engine(cx);
        self.drop_unannounced(cx);
        self.sweep.prepared = None;
        let base = cx.history.base();
        // A replay needs all partitions at the same epoch.
        if !cx.can_redo_all() {
            self.all.values_mut().for_each(|replica| replica.roll_back(base));
            self.read_cuts_after(&cx.history, base);
        }
        (self.promoted, self.may_have_diverged) = (0, cx.may_have_diverged());
        self.assign_roles(cx);
    }

    /// Call it for each accepted cut.
    pub(super) fn cut_accepted(&mut self, cx: &Context) {
        // From its first cut on, this version reads what it has written itself.
        self.checks.schema.take_if(|_| cx.is_clusters_version());
        if !self.all.is_empty() {
            self.read_cut(cx.history.last_cut().expect("one was just accepted"));
            self.sweep.wake_by(cx.now.elapsed + SWEEP_GAP);
        }
    }

    /// Call it after that, if the cut announced a checkpoint.
    pub(super) fn announced(&mut self, cx: &mut Context) {
        let base = cx.history.base();
        for (id, replica) in &mut self.all {
            if replica.is_absent() && !self.copies.awaits(*id) {
                replica.start_over(&cx.history);
            }
        }
        cx.history.forget_before(self.oldest());
        let parts: usize = self.all.values().map(|it| it.bytes_through(base)).sum();
        // After a replay that differed, the cuts before this checkpoint need not lead to it.
        if std::mem::take(&mut self.may_have_diverged)
            || parts + cx.history.bytes_before(base) > cx.settings.load_bytes
        {
            self.give_up(cx, |_, replica| replica.at < base);
        }
        self.assign_roles(cx);
    }

    /// Takes what the worker with this incarnation has fed. It says nothing of others' partitions.
    pub(super) fn fed(&mut self, cx: &Context, owner: u64, fed: FedParts) {
        if fed.view > cx.history.view_number() {
            return self.sweep.keep_early(owner, fed, cx.settings.unconfirmed_bytes);
        }
        let Some(view) = cx.history.view_numbered(fed.view) else { return };
        for (id, part) in fed.parts {
            if view.owner_of(id).is_some_and(|member| member.incarnation == owner) {
                self.add(id, fed.epoch, fed.view, part);
                self.all.entry(id).and_modify(|replica| replica.unfed_since = None);
            }
        }
        self.sweep.wake_by(cx.now.elapsed + SWEEP_GAP);
    }

    pub(super) fn add(&mut self, id: PartitionId, epoch: Epoch, view: ViewNumber, part: Bytes) {
        if let Some(replica) = self.all.get_mut(&id) {
            replica.add(epoch, view, part);
        }
    }

    /// Drops every partition, the engine's too.
    pub(super) fn clear(&mut self, cx: &mut Context) {
        let owned = cx.engine.leave();
        discard(cx, owned);
        self.drop_all(cx);
    }

    /// The owned partitions that cannot get to the last cut by themselves, and the epochs that they may lack. A
    /// standby that has missed a dead owner's last output has usually been fed all later ones.
    pub(super) fn gaps(&mut self, cx: &Context) -> Vec<(PartitionId, RangeInclusive<Epoch>)> {
        self.owned_mut().for_each(|replica| replica.extend_reach(cx));
        let owned = self.all.iter().filter(|(_, replica)| replica.role == Role::Owner);
        let behind = owned.filter(|(_, replica)| replica.reach < cx.history.last_epoch());
        // A replay takes the partitions into the engine, and so drops what they have been fed.
        let keeps_parts = cx.can_redo_all();
        let last =
            |it: &Replica| it.last_lacked(&cx.history).filter(|_| keeps_parts && it.is_held());
        behind.map(|(id, it)| (*id, it.reach + 1..=last(it).unwrap_or(Epoch::MAX))).collect()
    }

    /// The owned partitions have been given all their writes up to `epoch`, and some perhaps the next.
    pub(super) fn filled_through(&mut self, cx: &Context, epoch: Epoch) {
        for replica in self.owned_mut() {
            replica.reach = replica.reach.max(epoch);
            replica.extend_reach(cx);
        }
    }

    /// Whether a partition that it stores has long lacked some writes. As its owner, it would get them from the log.
    pub(super) fn is_keeper_unfed(&self, cx: &Context) -> bool {
        let is_long = |since: Option<Duration>| {
            since.is_some_and(|at| cx.now.elapsed - at >= TUNING.detection.overdue)
        };
        let mut kept = cx.keeper.partitions().iter().filter_map(|id| self.all.get(id));
        // The worker asks whenever it wakes, so the usual answer must need no search.
        is_long(self.sweep.unfed_since)
            && kept.any(|it| it.reach < cx.history.last_epoch() && is_long(it.unfed_since))
    }

    /// Whether it has every partition that it should store, and the log still has all writes that those lack.
    pub(super) fn can_store_all(&self, cx: &Context) -> bool {
        let is_ready = |it: &Replica| it.is_held() && it.reach >= cx.history.base();
        cx.keeper.partitions().iter().all(|id| self.all.get(id).is_some_and(is_ready))
    }

    /// How many owned partitions have yet to be loaded.
    pub(super) fn lacking(&self) -> usize {
        self.owned().filter(|replica| !replica.is_held()).count()
    }

    pub(super) fn promoted(&self) -> usize {
        self.promoted
    }

    /// Whether the owned partitions have applied every epoch up to this one, or need not.
    pub(super) fn has_applied(&self, epoch: Epoch) -> bool {
        self.owned().all(|replica| replica.at >= epoch)
    }

    /// Whether the owned partitions have applied all that they can.
    pub(super) fn has_applied_all(&self) -> bool {
        self.owned().all(|replica| replica.at >= replica.reach)
    }

    /// Applies some writes to the owned partitions, and returns whether there were any.
    pub(super) fn catch_up(&mut self, cx: &mut Context, doubts_blank_cuts: bool) -> bool {
        let (mut room, mut has_applied) = (URGENT_SLICE_BYTES, false);
        for replica in self.all.values_mut().filter(|replica| replica.role == Role::Owner) {
            while room > 0 && replica.can_apply() {
                self.checks.add(replica.apply(cx, &mut room, Epoch::MAX, doubts_blank_cuts));
                has_applied = true;
            }
        }
        self.checks.advance(&mut cx.effects);
        has_applied
    }

    /// Moves the owned partitions into the engine if they are all at `epoch`, and returns whether they were.
    pub(super) fn promote(&mut self, cx: &mut Context, epoch: Epoch) -> bool {
        let is_whole = self.lacking() == 0 && !self.owned().any(Replica::is_lent);
        if !is_whole || self.is_saving_ahead() || !self.has_applied(epoch) {
            return false;
        }
        self.check_unsaved(cx, epoch);
        if !self.checks.has_passed_all() {
            return false;
        }
        let base = cx.history.base();
        assert!((base..=cx.history.last_epoch()).contains(&epoch), "a promotion outside the log");
        for (id, mut replica) in self.all.extract_if(.., |_, it| it.role == Role::Owner) {
            assert_eq!(replica.at, epoch, "partition {id} is ahead of its view");
            let standby = replica.take_standby().expect("none is lacking");
            cx.engine.promote(standby, base, cx.keeper.part().map(|it| it.epoch), epoch);
        }
        true
    }

    pub(super) fn checked(&mut self, cx: &mut Context) {
        self.checks.passed(&mut cx.effects);
    }

    /// Whether it keeps every standby that the view gives it.
    pub(super) fn has_room(&self) -> bool {
        self.has_room
    }

    pub(super) fn count(&self, cx: &Context) -> StandbyCount {
        let assigned = cx.history.standbys_of(&cx.identity.member);
        let ready = assigned.iter().filter(|id| self.is_ready(**id)).count();
        StandbyCount { assigned: assigned.len(), ready, bytes: self.bytes() }
    }

    /// An estimate of the memory that they take, as of the last sweep.
    pub(super) fn bytes(&self) -> usize {
        self.sweep.bytes
    }

    pub(super) fn partitions(&self) -> impl Iterator<Item = &Partition> {
        self.all.values().filter_map(Replica::standby).map(Standby::partition)
    }

    /// As [`Partition::spill`], for one that it holds.
    pub(super) fn spill(
        &mut self,
        id: PartitionId,
        disk: &Arc<Disk>,
        urgency: Urgency,
    ) -> Result<(), DiskError> {
        match self.all.get_mut(&id).map(|replica| &mut replica.contents) {
            Some(Contents::Held(standby)) => standby.spill(disk, urgency),
            Some(Contents::Lent(_)) => Err(DiskError::Busy),
            _ => panic!("partition {id} is not held"),
        }
    }

    /// Whether it could promote this partition without the store.
    fn is_ready(&self, id: PartitionId) -> bool {
        self.all.get(&id).is_some_and(|it| it.is_held() && it.stuck_since.is_none())
    }

    fn owned(&self) -> impl Iterator<Item = &Replica> {
        self.all.values().filter(|replica| replica.role == Role::Owner)
    }

    fn owned_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.all.values_mut().filter(|replica| replica.role == Role::Owner)
    }

    fn oldest(&self) -> Epoch {
        self.all.values().map(|replica| replica.at).min().unwrap_or(Epoch::MAX)
    }

    fn read_cuts_after(&mut self, history: &History, epoch: Epoch) {
        history.cuts(epoch + 1..=Epoch::MAX).for_each(|cut| self.read_cut(cut));
    }

    /// Hands out the outputs that are in the cut.
    fn read_cut(&mut self, cut: &Cut) {
        for output in cut.outputs.iter().flatten() {
            let Output::Inline(encoded) = output else { continue };
            for (id, part) in output::decode(encoded.clone()).by_partition() {
                if let Some(replica) = self.all.get_mut(&id) {
                    replica.add(cut.epoch, cut.view, encoded.slice_ref(part));
                }
            }
        }
    }

    /// Drops the contents of the replicas that are too far behind. `is_behind` is told whether a copy is on its way.
    fn give_up(&mut self, cx: &mut Context, is_behind: impl Fn(bool, &Replica) -> bool) {
        let behind = (self.all.iter_mut())
            .filter(|(id, it)| it.role != Role::Owner && is_behind(self.copies.awaits(**id), it));
        let given_up = Vec::from_iter(behind.map(|(_, replica)| replica.start_over(&cx.history)));
        if !given_up.is_empty() {
            tracing::info!(partitions = given_up.len(), "standbys are too far behind to catch up");
            discard(cx, given_up.into_iter().flatten());
            self.assign_roles(cx);
        }
    }

    fn drop_all(&mut self, cx: &mut Context) {
        let all = std::mem::take(&mut self.all);
        discard(cx, all.into_values().filter_map(|mut replica| replica.take_standby()));
        self.cancel_unwanted_load(cx);
        self.cancel_unwanted_copies(cx);
        self.checks.clear();
        self.sweep.clear(&mut cx.effects);
        self.decline_all(cx);
    }
}

fn discard(cx: &mut Context, partitions: impl IntoIterator<Item: Into<Partition>>) {
    let partitions = Vec::from_iter(partitions.into_iter().map(Into::into));
    if !partitions.is_empty() {
        cx.effects.push_back(Effect::Discard(partitions));
    }
}
