//! Finds the best owners among the members that have copies, and says whether they are worth a handover.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{PartitionId, WorkerIndex};

use super::Reason;
use super::debts::Debts;
use super::demand::Demand;
use super::echoes::Lateness;
use super::heartbeats::ClusterHealth;
use crate::{Activity, Member, View};

/// One round trip is clearly longer than another if it exceeds this many times that, and `MARGIN` seconds more.
pub(super) const FACTOR: f32 = 2.0;
pub(super) const MARGIN: f32 = 0.000_5;
/// More owners are worth a pause only if the largest share is this many times what it would be.
const WORTHWHILE: f32 = 1.2;

pub(super) fn is_ready(health: &ClusterHealth<'_>, member: &Member) -> bool {
    health.heard_from(member).is_some_and(|it| {
        it.condition.view == health.number
            && matches!(it.condition.activity, Activity::Running | Activity::Replaying)
    })
}

pub(super) fn is_clearly_later(one: f32, other: f32) -> bool {
    one > FACTOR * other + MARGIN
}

/// A longer round trip than this is *later* than `other`. That counts only if epochs overrun too. Most of a prompt round
/// trip is the wire's, so a machine that doubles the epochs may not double its pings.
pub(super) fn tolerated(other: f32) -> f32 {
    1.25 * other + MARGIN
}

/// Lists the members that could own a partition now, given the one that does. The one that stores it is first.
pub(super) fn holders<'a>(
    health: &'a ClusterHealth<'_>,
    home: &'a View,
) -> impl Fn(PartitionId, Option<WorkerIndex>) -> Vec<WorkerIndex> {
    // An heir needs the store for cold values, and each turn as an owner would put off its eviction.
    let is_store_away = !health.any_worker(|it| it.self_check.reaches_store);
    let heirs = Vec::from_iter(home.members.iter().map(|member| {
        let heard = health.heard_from(member).filter(|_| is_ready(health, member));
        heard.filter(|it| it.self_check.reaches_store || is_store_away)
    }));
    move |id, owner| {
        let holds = |at: usize| heirs[at].is_some_and(|it| it.condition.holds.contains(id));
        let all = home.holders(id).filter(|it| Some(*it) == owner || holds(usize::from(*it)));
        Some(Vec::from_iter(all)).filter(|it| !it.is_empty()).unwrap_or(Vec::from_iter(owner))
    }
}

/// What a choice of owners is made from. Members are named by their places in the home view.
pub(super) struct Choice<'a> {
    members: &'a [Member],
    lateness: &'a [Lateness],
    /// Those of the laggards.
    slowdowns: &'a [Option<f32>],
    has_teams: bool,
    /// By partition.
    present: Vec<WorkerIndex>,
    holders: Vec<Vec<WorkerIndex>>,
}

impl<'a> Choice<'a> {
    pub(super) fn new(
        health: &ClusterHealth<'_>,
        home: &'a View,
        newest: &View,
        lateness: &'a [Lateness],
        slowdowns: &'a [Option<f32>],
    ) -> Self {
        let places = Vec::from_iter(newest.members.iter().filter_map(|it| home.index_of(it)));
        let present =
            Vec::from_iter(newest.placement.owners.iter().map(|it| places[usize::from(*it)]));
        let holders = holders(health, home);
        let holders = home.partitions().zip(&present).map(|(id, it)| holders(id, Some(*it)));
        let (members, has_teams) = (&home.members, !home.teams.is_empty());
        Self { members, lateness, slowdowns, holders: holders.collect(), present, has_teams }
    }

    /// `usual` is the median lateness.
    pub(super) fn improvement(
        &self,
        now: Duration,
        debts: &mut Debts,
        demand: &Demand,
        usual: f32,
        may_narrow: bool,
    ) -> Option<(Vec<WorkerIndex>, Reason)> {
        let best = self.best(demand, usual, |_| false);
        let of = |owner: &WorkerIndex| self.lateness[usize::from(*owner)].worst();
        // Each machine is compared with its own heirs. The delays of two late ones add up, so one may go without the other.
        let mut heirs = BTreeMap::new();
        for (owner, heir) in BTreeSet::from_iter(self.present.iter().zip(&best)) {
            let latest = heirs.entry(self.members[usize::from(*owner)].machine()).or_insert(usual);
            *latest = of(heir).max(*latest);
        }
        let heirs_of = |it: &Member| heirs.get(it.machine()).copied().unwrap_or(usual);
        let all = self.members.iter().zip(self.lateness).map(|(it, own)| (it, own, heirs_of(it)));
        debts.charge(now, all, usual, demand);
        let mut late = BTreeSet::from_iter(&self.present);
        late.retain(|it| {
            let member = &self.members[usize::from(**it)];
            let (own, heirs) = (of(it), heirs_of(member));
            is_clearly_later(own, heirs) || (debts.is_due(member) && own > tolerated(heirs))
        });
        // A standby has less to do, so its pings flatter it. It replaces only an owner that is late.
        let stays = |it| self.has_teams && self.present.contains(&it) && !late.contains(&it);
        let next = || self.best(demand, usual, stays);
        let is_wider =
            |owners: &Vec<_>| WORTHWHILE * largest_share(owners) < largest_share(&self.present);
        if let Some(wider) = demand.is_too_much().then(next).filter(is_wider) {
            return Some((wider, Reason::Load));
        }
        let is_due = |it: &&WorkerIndex| {
            self.slowdowns[usize::from(**it)].is_some()
                || debts.is_due(&self.members[usize::from(**it)])
        };
        let returns = |it: &WorkerIndex| {
            self.slowdowns[usize::from(*it)].is_none() && !self.present.contains(it)
        };
        if late.is_empty() && !self.has_teams && best.iter().any(returns) {
            return Some((best, Reason::Recovery));
        }
        let count = |owners: &[WorkerIndex]| BTreeSet::from_iter(owners).len();
        if may_narrow && !late.iter().any(is_due) && 3 * count(&best) <= 2 * count(&self.present) {
            let fewer = next();
            return (count(&fewer) < count(&self.present)).then_some((fewer, Reason::Ebb));
        }
        let names = late.iter().map(|it| {
            let name = &self.members[usize::from(**it)].name;
            match self.slowdowns[usize::from(**it)] {
                Some(_) => format!("{name} (slow)"),
                None => format!("{name} ({:.1} ms)", of(it) * 1e3),
            }
        });
        late.iter().any(is_due).then(|| (next(), Reason::Lateness(names.collect())))
    }

    /// An owner that `stays` is left out only after all others.
    fn best(
        &self,
        demand: &Demand,
        usual: f32,
        stays: impl Fn(WorkerIndex) -> bool,
    ) -> Vec<WorkerIndex> {
        let all = Vec::from_iter(0..self.members.len());
        let machine = |at: &usize| self.members[*at].machine();
        let machines = all.chunk_by(|one, other| machine(one) == machine(other));
        let machines = machines.filter(|it| self.has_teams && it.len() < all.len());
        let machines = machines.map(|it| (self.lateness[it[0]].machine, it));
        let workers = all.chunks(1).map(|it| (self.lateness[it[0]].worst(), it));
        let workers = workers.filter(|(lateness, _)| is_clearly_later(*lateness, usual));
        // A machine stays before a single worker of it does.
        let mut groups = Vec::from_iter(machines.chain(workers));
        groups.sort_by(|one, other| other.0.total_cmp(&one.0));
        groups.sort_by_cached_key(|(_, group)| group.iter().any(|at| stays(*at as WorkerIndex)));

        let mut is_in = vec![true; all.len()];
        let mut best = self.deal(&is_in).expect("every partition has a holder");
        let equal_share = largest_share(&best);
        // A late owner makes the load look larger, so replacing it is no reason to widen.
        let is_settled = self.has_teams && !demand.is_too_much();
        let carried = if is_settled { WORTHWHILE * largest_share(&self.present) } else { 0.0 };
        for (lateness, group) in groups {
            let mut without = is_in.clone();
            group.iter().for_each(|at| without[*at] = false);
            let is_late = is_clearly_later(lateness, usual);
            // However busy the others get, they do a laggard's work sooner than it would.
            let bearable = self.slowdowns[group[0]].filter(|_| group.len() == 1).unwrap_or(0.0);
            // It would need over twice the others' time for an equal share, so it must save them as much to join.
            let stands_by = group.iter().all(|at| !self.present.contains(&(*at as WorkerIndex)));
            let fits = |owners: &Vec<_>| {
                let share = largest_share(owners);
                let is_needed =
                    self.has_teams && share > FACTOR * equal_share && demand.needs_even(lateness);
                (is_late && demand.can_carry(share) && !is_needed)
                    || (is_late && self.has_teams && stands_by && share <= FACTOR * equal_share)
                    || demand.has_headroom(share)
                    || (share <= carried && (lateness > tolerated(usual) || stands_by))
                    || share <= bearable * equal_share
            };
            if let Some(owners) = self.deal(&without).filter(fits) {
                (is_in, best) = (without, owners);
            }
        }
        best
    }

    /// Gives each partition to the member that stores it, or else to its holder that has the fewest.
    fn deal(&self, is_in: &[bool]) -> Option<Vec<WorkerIndex>> {
        let mut counts = vec![0; is_in.len()];
        self.holders.iter().for_each(|it| counts[usize::from(it[0])] += 1);
        let owners = self.holders.iter().map(|holders| {
            if is_in[usize::from(holders[0])] {
                return Some(holders[0]);
            }
            let others = holders.iter().map(|it| usize::from(*it)).filter(|it| is_in[*it]);
            let owner = others.min_by_key(|it| counts[*it])?;
            counts[owner] += 1;
            Some(owner as WorkerIndex)
        });
        owners.collect()
    }
}

pub(super) fn largest_share(owners: &[WorkerIndex]) -> f32 {
    let mut counts = vec![0_u32; owners.iter().max().map_or(0, |it| usize::from(*it) + 1)];
    owners.iter().for_each(|it| counts[usize::from(*it)] += 1);
    counts.into_iter().max().unwrap_or(0) as f32 / owners.len() as f32
}
