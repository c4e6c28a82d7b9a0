//! Keeps standbys up to date, in the time that the engine's thread spends waiting for other workers.
//!
//! A *sweep* goes through the replicas in small slices, and takes each as far as it can. At its end the
//! worker replaces those that are stuck, answers its peers, subscribes to the owners, and starts the next copy or load.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwright_engine::{Epoch, Partition, PartitionId};

use super::Replicas;
use super::replica::Role;
use crate::tuning::TUNING;
use crate::worker::epoch::load_meter::LoadMeter;
use crate::worker::{Context, Effect, Wake};
use crate::{FedParts, Member, PartitionSet, Subscription};

/// Writes gather for this long before they are applied, since a batch has fewer cache misses. It is
/// also about what a promotion has left to apply.
pub(super) const SWEEP_GAP: Duration = Duration::from_millis(20);
/// The writes that a worker applies at a time while it waits for a step. They take about 0.2 ms.
const SLICE_BYTES: usize = 32 << 10;
/// A worker that has been too busy for its standbys for this long lets its steps wait for them.
const MAX_DELAY: Duration = SWEEP_GAP.saturating_mul(5);
/// What it then applies at a time, as a recovery does.
pub(super) const URGENT_SLICE_BYTES: usize = 8 * SLICE_BYTES;

#[derive(Default)]
pub(super) struct Sweep {
    due: Option<Duration>,
    next: PartitionId,
    /// This sweep has passed a replica whose rows have yet to come from the disk.
    awaits_disk: bool,
    /// The partitions that it has subscribed to, by the incarnation of their owner.
    subscribed: BTreeMap<u64, Vec<PartitionId>>,
    /// What owners have fed in views that this worker has yet to read, and its size.
    early: Vec<(u64, FedParts)>,
    early_bytes: usize,
    /// The fingerprint of a planned view that needs no more copies.
    pub(super) prepared: Option<u64>,
    pub(super) bytes: usize,
    holds: PartitionSet,
    /// No replica has been unfed for longer. Only the end of a sweep finds one unfed.
    pub(super) unfed_since: Option<Duration>,
}

impl Sweep {
    pub(super) fn wake_by(&mut self, time: Duration) {
        self.due = Some(self.due.map_or(time, |due| due.min(time)));
    }

    pub(super) fn keep_early(&mut self, owner: u64, fed: FedParts, max_bytes: usize) {
        self.early_bytes += fed.parts.iter().map(|it| size_of_val(it) + it.1.len()).sum::<usize>();
        self.early.extend((self.early_bytes <= max_bytes).then_some((owner, fed)));
    }

    pub(super) fn take_early(&mut self) -> Vec<(u64, FedParts)> {
        self.early_bytes = 0;
        std::mem::take(&mut self.early)
    }

    pub(super) fn subscribe_again(&mut self) {
        self.subscribed.values_mut().for_each(Vec::clear);
    }

    pub(super) fn clear(&mut self, effects: &mut VecDeque<Effect>) {
        effects.extend(std::mem::take(self).subscribed.into_keys().map(Effect::Unsubscribe));
    }
}

impl Replicas {
    /// The fingerprint of the current intent, if the replicas are ready for it.
    pub(crate) fn prepared(&self, cx: &Context) -> Option<u64> {
        let planned = self.planned_view.as_ref()?;
        let is_ready = (planned.gains.is_empty() && !self.has_next_standbys)
            || self.sweep.prepared == Some(planned.fingerprint)
            || !cx.history.can_be_followed();
        is_ready.then_some(planned.fingerprint)
    }

    pub(crate) fn holds(&self) -> PartitionSet {
        self.sweep.holds
    }

    /// When [`follow`](Self::follow) next has something to do.
    pub(crate) fn wake(&self, now: Duration) -> Wake {
        self.sweep.due.map(|due| due.max(now))
    }

    /// Does a slice of the sweep, if that is due. Unless the worker is idle, it must be overdue.
    pub(crate) fn follow(&mut self, cx: &mut Context, meter: &mut LoadMeter, is_idle: bool) {
        let Some(delay) = self.sweep.due.and_then(|due| cx.now.elapsed.checked_sub(due)) else {
            return;
        };
        let mut room = match delay >= MAX_DELAY {
            true => URGENT_SLICE_BYTES,
            false if is_idle => SLICE_BYTES,
            false => return,
        };
        meter.is_side_work |= is_idle;
        let doubts_blank_cuts = cx.may_have_diverged();
        let rest = self.all.range_mut(self.sweep.next..);
        for (id, replica) in rest.filter(|(_, replica)| replica.role != Role::Owner) {
            replica.extend_reach(cx);
            while replica.can_apply() {
                if room == 0 {
                    self.sweep.next = *id;
                    return;
                }
                let Some(through) = replica.fetch_rows(room) else {
                    self.sweep.awaits_disk = true;
                    break;
                };
                self.checks.add(replica.apply(cx, &mut room, through, doubts_blank_cuts));
            }
        }
        // The first replicas have not seen what arrived during the sweep.
        let was_divided = std::mem::take(&mut self.sweep.next) > 0;
        let awaits_disk = std::mem::take(&mut self.sweep.awaits_disk);
        self.sweep.due = (was_divided || awaits_disk).then(|| cx.now.elapsed + SWEEP_GAP);
        self.finish_sweep(cx);
    }

    fn finish_sweep(&mut self, cx: &mut Context) {
        let (now, base) = (cx.now.elapsed, cx.history.base());
        for replica in self.all.values_mut().filter(|replica| replica.role != Role::Owner) {
            replica.extend_reach(cx);
            if replica.reach < base {
                replica.stuck_since.get_or_insert(now);
            }
            if replica.reach < cx.history.last_epoch() {
                replica.unfed_since.get_or_insert(now);
            }
        }
        self.sweep.unfed_since = self.all.values().filter_map(|it| it.unfed_since).min();
        self.copy_from_peers(cx);
        self.give_up(cx, |awaits_copy, it| {
            it.stuck_since.is_some_and(|at| now - at >= TUNING.copies.patience)
                && !(awaits_copy || it.is_unfed_heir(now))
        });
        self.lend(cx);
        self.checks.advance(&mut cx.effects);
        self.find_holes(cx);
        self.subscribe(cx);
        self.load_in_background(cx);
        self.sweep.bytes = self.partitions().map(Partition::fixed_bytes).sum();
        self.sweep.holds = self.held(cx);
        let is_ready = |id| {
            self.all.get(id).is_some_and(|it| {
                it.is_held() && (it.at >= base.max(it.wanted_reach) || it.is_unfed_heir(now))
            })
        };
        let next = self.all.iter().filter(|(_, it)| it.role == Role::NextStandby).map(|(id, _)| id);
        let prepared =
            self.planned_view.as_ref().filter(|it| it.gains.iter().chain(next).all(is_ready));
        self.sweep.prepared = prepared.map(|planned| planned.fingerprint);
    }

    /// Of two partitions that the set cannot tell apart, the one that is missing counts.
    fn held(&self, cx: &Context) -> PartitionSet {
        let standbys = cx.history.standbys_of(&cx.identity.member).into_iter();
        let gains = self.planned_view.iter().flat_map(|it| &it.gains);
        let wanted = standbys.chain(gains.chain(self.all.keys()).copied());
        let present = cx.engine.partitions().map(Partition::id).chain(self.all.keys().copied());
        let present = present.fold(PartitionSet::default(), PartitionSet::with);
        wanted.filter(|id| !self.is_ready(*id)).fold(present, PartitionSet::without)
    }

    /// Each replica needs its present owner, and the one that wrote the next epoch that it lacks. In a team, a
    /// worker follows all holders of its partitions, so that a handover changes no subscription.
    fn subscribe(&mut self, cx: &mut Context) {
        let (history, me) = (&cx.history, &cx.identity.member);
        let (mut wanted, fed_after) = (BTreeMap::new(), self.fed_after(cx));
        let mut want = |id: PartitionId, owner, reach: Epoch| {
            let (Member { incarnation, .. }, new): (&Member, _) =
                (owner, Subscription { partitions: Vec::new(), after: reach, next: 0 });
            let (_, Subscription { partitions, after, .. }) =
                wanted.entry(*incarnation).or_insert((owner, new));
            *after = reach.min(*after);
            if let Err(at) = partitions.binary_search(&id) {
                partitions.insert(at, id);
            }
        };
        for (id, replica) in self.all.iter().filter(|(_, replica)| replica.role != Role::Owner) {
            let lacked = history.cuts(replica.reach + 1..=history.last_epoch()).next();
            let views = [history.view(), lacked.and_then(|it| history.view_numbered(it.view))];
            let owners = views.into_iter().filter_map(|view| view?.owner_of(*id));
            owners.for_each(|owner| want(*id, owner, fed_after(replica)));
        }
        if let Some(home) = history.log().home().filter(|it| !it.teams.is_empty()) {
            let in_engine = cx.engine.partitions().map(|it| (it.id(), history.last_epoch()));
            for (id, reach) in self.all.iter().map(|(id, it)| (*id, fed_after(it))).chain(in_engine)
            {
                let holders = || home.holders(id).map(|it| &home.members[usize::from(it)]);
                if holders().any(|it| it == me) {
                    holders().for_each(|holder| want(id, holder, reach));
                }
            }
        }
        wanted.remove(&me.incarnation);
        let ended = self.sweep.subscribed.extract_if(.., |owner, _| !wanted.contains_key(owner));
        cx.effects.extend(ended.map(|(owner, _)| Effect::Unsubscribe(owner)));
        for (incarnation, (owner, subscription)) in wanted {
            if self.sweep.subscribed.get(&incarnation) != Some(&subscription.partitions) {
                self.sweep.subscribed.insert(incarnation, subscription.partitions.clone());
                cx.effects.push_back(Effect::Subscribe(owner.clone(), subscription));
            }
        }
    }
}
