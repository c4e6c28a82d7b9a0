//! Decides when placement follows measured load instead of partition counts.
//!
//! Equal counts are the default, since hashing spreads most loads and memory use follows the count.
//! Load decides only while some engine is busy, the busiest worker is well above the mean, and a
//! move would help it. Placement returns to equal counts once they would balance the load about as
//! well.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwright_engine::{PartitionId, Placement, WorkerIndex};

use super::heartbeats::ClusterHealth;
use crate::control::placement::{
    Claims, Takers, even_out, keeping_standbys, next_view_by_count, next_view_by_load,
};
use crate::tuning::TUNING;
use crate::{Member, View, next_view};

/// The weight of each sample in the moving averages, so that one spike moves nothing.
const SMOOTHING: f64 = 0.3;
/// A partition's weight for its memory alone, relative to the mean partition's load. It keeps
/// idle partitions spread out.
const IDLE_WEIGHT: f64 = 0.05;
/// Partitions move by load only if the busiest worker has more than this multiple of the mean
/// load.
const TOO_HEAVY: f64 = 1.2;
/// Equal counts return if they would leave the busiest worker at most this multiple of the
/// mean. The gap to `TOO_HEAVY` prevents oscillation.
const TOLERABLE: f64 = 1.1;
/// A move is worth its pause only if it leaves the busiest worker at most this fraction of its
/// load.
const WORTHWHILE: f64 = 0.9;

/// What a new placement with the same members would improve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Imbalance {
    Load,
    Counts,
}

#[derive(Debug, Default)]
pub(super) struct Balance {
    next_sample: Duration,
    /// By partition.
    work: Vec<f64>,
    busiest: f64,
    /// In this view, as of the last sample.
    pub(super) imbalance: Option<Imbalance>,
    /// The incarnation of each partition's owner in this view.
    owners: Vec<u64>,
    /// The owners that have left a view. One that is alive keeps its partitions up to date, and gets them back.
    former_owners: Claims,
    /// The same two for standbys.
    standbys: Vec<u64>,
    former_standbys: Claims,
    /// The partitions that each evicted worker had, in either role, with its incarnation.
    reserves: BTreeSet<(PartitionId, u64)>,
}

impl Balance {
    pub(super) fn view_changed(&mut self, view: &View, is_in_reserve: impl Fn(u64) -> bool) {
        self.imbalance = None;
        let before =
            [&self.owners, &self.standbys].map(|holders| (0..).zip(holders.iter().copied()));
        let held =
            std::mem::take(&mut self.reserves).into_iter().chain(before.into_iter().flatten());
        self.reserves = held.filter(|(_, worker)| is_in_reserve(*worker)).collect();
        let has_left = |worker: &u64| view.members.iter().all(|it| it.incarnation != *worker);
        let note = |holders: &mut Vec<u64>, former: &mut Claims, now: &[WorkerIndex]| {
            let now = now.iter().map_while(|it| view.members.get(usize::from(*it)));
            let before = std::mem::replace(holders, now.map(|it| it.incarnation).collect());
            former.retain(|_, worker| has_left(worker));
            former.extend((0..).zip(before).filter(|(_, worker)| has_left(worker)));
        };
        note(&mut self.owners, &mut self.former_owners, &view.placement.owners);
        note(&mut self.standbys, &mut self.former_standbys, &view.standbys);
    }

    /// The one `among` these workers that could take this partition over without the store: its standby, or else
    /// a former member that still has it. Of those, the farthest from the owner is the least likely to be lost too.
    pub(super) fn heir<'a>(
        &self,
        id: PartitionId,
        among: &'a [Member],
        health: &ClusterHealth<'_>,
    ) -> Option<&'a Member> {
        let holder =
            |worker| among.iter().find(|it| it.incarnation == worker && health.holds(it, id));
        let (owner, standby) = (health.view?.owner_of(id)?, health.view?.standby_of(id));
        let reserves = self.reserves.range((id, 0)..=(id, u64::MAX)).filter_map(|it| holder(it.1));
        let second =
            health.view?.holders(id).nth(2).and_then(|it| health.members.get(usize::from(it)));
        let standby = standby.into_iter().chain(second).find_map(|it| holder(it.incarnation));
        standby.or_else(|| reserves.max_by_key(|it| it.distance_from(owner)))
    }

    /// The view in which standbys take the place of the members that leave. Partitions move only to workers that
    /// have them, so it needs the store only for those of which no copy is left.
    pub(super) fn swap(
        &self,
        view: &View,
        members: Vec<Member>,
        health: &ClusterHealth<'_>,
    ) -> View {
        let claim = |id| {
            if members.contains(view.owner_of(id)?) {
                let holder = self.heir(id, &members, health).filter(|_| health.is_being_loaded(id));
                return Some((id, holder.filter(|it| !view.members.contains(it))?.incarnation));
            }
            let loading =
                view.standby_of(id).filter(|it| members.contains(it) && health.keeps_standbys(it));
            Some((id, self.heir(id, &members, health).or(loading)?.incarnation))
        };
        let mut claims =
            Claims::from_iter((0..view.placement.owners.len() as u32).filter_map(claim));
        if claims.is_empty() {
            return keeping_standbys(view, self.deal(view, members, &claims, health), &claims);
        }
        if has_equal_counts(&view.placement) || !self.is_busy() {
            even_out(view, &members, &mut claims, |member, id| health.holds(member, id));
        }
        let next = next_view_by_load(view, members, &claims, &self.weights(view), Takers::Nobody);
        // A worker that is taken back must keep its other copies too, since the rest of a zone may follow.
        let copy = |id| Some((id, self.heir(id, &next.members, health)?.incarnation));
        let copies = Claims::from_iter((0..view.placement.owners.len() as u32).filter_map(copy));
        keeping_standbys(view, next, &copies)
    }

    pub(super) fn examine(&mut self, now: Duration, view: &View, health: &ClusterHealth<'_>) {
        let loads = || health.heard.iter().map(|member| &member.load);
        let is_whole =
            loads().filter(|load| load.view == view.number).count() == view.members.len();
        if now < self.next_sample || !is_whole {
            return;
        }
        self.next_sample = now + TUNING.worker.load_window;
        let busiest = loads().map(|load| load.busy).fold(0.0, f32::max);
        self.busiest += SMOOTHING * (f64::from(busiest) - self.busiest);
        self.work.resize(view.placement.owners.len(), 0.0);
        self.work.iter_mut().for_each(|work| *work *= 1.0 - SMOOTHING);
        for &(partition, work) in loads().flat_map(|load| &load.work) {
            if let Some(average) = self.work.get_mut(partition as usize) {
                *average += SMOOTHING * f64::from(work);
            }
        }
        self.imbalance = self.diagnose(view);
    }

    /// The view after `view`, for a planned move. A member that returns gets back what it had.
    pub(super) fn plan(
        &self,
        view: &View,
        members: Vec<Member>,
        health: &ClusterHealth<'_>,
    ) -> View {
        let mut claims = self.former_owners.clone();
        even_out(view, &members, &mut claims, |member, id| health.holds(member, id));
        // A swap may have left unequal counts, for which the load gives no reason.
        let next = if self.diagnose(view) == Some(Imbalance::Counts) {
            next_view_by_count(view, members, &claims, |it| health.keeps_standbys(it))
        } else {
            self.deal(view, members, &claims, health)
        };
        let has_been_here = |member: &Member| {
            view.members.contains(member)
                || self.former_owners.values().any(|it| *it == member.incarnation)
        };
        let is_return = next.adds_to(&view.members) && next.members.iter().all(has_been_here);
        if is_return { keeping_standbys(view, next, &self.former_standbys) } else { next }
    }

    /// Only new members take partitions from members that stay, apart from `claims`.
    fn deal(
        &self,
        view: &View,
        members: Vec<Member>,
        claims: &Claims,
        health: &ClusterHealth<'_>,
    ) -> View {
        let weights = self.weights(view);
        let by_count =
            next_view_by_count(view, members.clone(), claims, |it| health.keeps_standbys(it));
        let by_load = next_view_by_load(view, members, &Claims::new(), &weights, Takers::Newcomers);
        let keeps_counts = has_equal_counts(&view.placement)
            && !(self.is_busy() && relieves(&by_load, &by_count, &weights));
        if keeps_counts { by_count } else { by_load }
    }

    pub(super) fn rebalanced(&self, view: &View, imbalance: Imbalance) -> View {
        let members = view.members.clone();
        match imbalance {
            Imbalance::Load => next_view_by_load(
                view,
                members,
                &Claims::new(),
                &self.weights(view),
                Takers::Anyone,
            ),
            Imbalance::Counts => next_view(Some(view), members, 0, view.secret),
        }
    }

    fn diagnose(&self, view: &View) -> Option<Imbalance> {
        let weights = self.weights(view);
        let [by_load, by_count] =
            [Imbalance::Load, Imbalance::Counts].map(|it| self.rebalanced(view, it));
        if !has_equal_counts(&view.placement)
            && heaviest(&by_count, &weights) <= heaviest(&by_load, &weights).max(TOLERABLE)
        {
            return Some(Imbalance::Counts);
        }
        (self.is_busy() && relieves(&by_load, view, &weights)).then_some(Imbalance::Load)
    }

    fn is_busy(&self) -> bool {
        self.busiest >= TUNING.placement.busy && self.work.iter().any(|work| *work > 0.0)
    }

    fn weights(&self, view: &View) -> Vec<f64> {
        if !self.is_busy() {
            return vec![1.0; view.placement.owners.len()];
        }
        let mean = self.work.iter().sum::<f64>() / self.work.len() as f64;
        self.work.iter().map(|work| work / mean + IDLE_WEIGHT).collect()
    }
}

fn relieves(better: &View, worse: &View, weights: &[f64]) -> bool {
    heaviest(worse, weights) > TOO_HEAVY.max(heaviest(better, weights) / WORTHWHILE)
}

/// The load of the busiest worker, as a multiple of the mean.
fn heaviest(view: &View, weights: &[f64]) -> f64 {
    let mut shares = vec![0.0; view.members.len()];
    for (owner, weight) in view.placement.owners.iter().zip(weights) {
        shares[usize::from(*owner)] += weight;
    }
    shares.iter().copied().fold(0.0, f64::max) * shares.len() as f64 / weights.iter().sum::<f64>()
}

fn has_equal_counts(placement: &Placement) -> bool {
    let mut counts = vec![0; placement.workers.into()];
    placement.owners.iter().for_each(|owner| counts[usize::from(*owner)] += 1);
    counts.iter().max().zip(counts.iter().min()).is_none_or(|(most, fewest)| most - fewest <= 1)
}
