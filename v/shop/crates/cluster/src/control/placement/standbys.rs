//! Chooses the member that keeps a standby of each partition.
//!
//! A standby should survive its owner, so it goes to another zone if there is one, else to another machine,
//! else to another worker. The standbys of one owner, one machine and one zone are each spread evenly over those
//! members, so the survivors of a failure share the load. No member gets more than twice its share, which
//! matters only where zones or machines differ much in size.
//!
//! A new standby has to be loaded from the store. So a member that already holds a partition keeps it,
//! as far as those rules allow. After a swap, that is the former owner. A failover keeps every such holder that
//! is far enough, however uneven that is, since more may be about to fail and the store may be in trouble too.
//! So does a return, which then needs no load.

use std::cmp::Reverse;

use epochwright_engine::{PartitionId, Placement, WorkerIndex};

use super::Claims;
use crate::{Member, View};

/// Which holders keep their partitions as standbys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keep<'a> {
    FairShares,
    /// These come first. They are members that return with the standbys that they had.
    All(&'a Claims),
}

pub(super) fn choose(
    previous: Option<&View>,
    members: &[Member],
    placement: &Placement,
    keep: Keep<'_>,
) -> Vec<WorkerIndex> {
    if members.len() < 2 {
        return Vec::new();
    }
    let before = previous.map_or(&[][..], |view| &view.members);
    let successors =
        Vec::from_iter(before.iter().map(|old| members.iter().position(|it| it == old)));
    let holders = |partition: usize| {
        let lists = previous.into_iter().flat_map(|view| match keep {
            Keep::FairShares => [&view.standbys, &view.placement.owners],
            Keep::All(_) => [&view.placement.owners, &view.standbys],
        });
        let claim = if let Keep::All(claims) = keep {
            claims.get(&(partition as PartitionId))
        } else {
            None
        };
        let claimant =
            claim.and_then(|claim| members.iter().position(|it| it.incarnation == *claim));
        let old = lists.filter_map(move |list| list.get(partition));
        claimant.into_iter().chain(old.filter_map(|old| *successors.get(usize::from(*old))?))
    };
    let owners = || placement.owners.iter().map(|owner| usize::from(*owner)).enumerate();
    let mut tally = Tally::new(members, placement);
    let kept = Vec::from_iter(owners().map(|(partition, owner)| {
        let holder = holders(partition).find(|holder| {
            tally.is_allowed(owner, *holder)
                && (keep != Keep::FairShares || tally.is_fair(owner, *holder))
        })?;
        Some(tally.add(owner, holder))
    }));
    let mut to_load = vec![Vec::new(); members.len()];
    let chosen = owners().zip(kept).map(|((partition, owner), kept)| {
        kept.unwrap_or_else(|| {
            let held = Vec::from_iter(holders(partition));
            let others = (0..members.len()).filter(|other| *other != owner);
            let best = others.min_by_key(|other| tally.cost(owner, *other, held.contains(other)));
            let best = best.expect("there are two members");
            to_load[owner].extend((!held.contains(&best)).then_some(partition));
            tally.add(owner, best)
        })
    });
    let mut standbys = Vec::from_iter(chosen);
    // An owner's adjacent partitions are stored together, and so load in fewer requests.
    for partitions in to_load {
        let mut loaders = Vec::from_iter(partitions.iter().map(|it| standbys[*it]));
        loaders.sort_unstable();
        partitions.into_iter().zip(loaders).for_each(|(it, loader)| standbys[it] = loader);
    }
    standbys
}

/// One of those `among` the members that are farthest from `owner`, in turns by partition. If there is no other,
/// it is the owner, which means no standby.
pub(crate) fn farthest(
    members: &[Member],
    owner: WorkerIndex,
    among: &[WorkerIndex],
    partition: PartitionId,
) -> WorkerIndex {
    let from = &members[usize::from(owner)];
    let distance = |other: &WorkerIndex| members[usize::from(*other)].distance_from(from);
    let most = among.iter().map(distance).max();
    let far = Vec::from_iter(among.iter().filter(|it| Some(distance(it)) == most));
    *far[partition as usize % far.len()]
}

/// How many standbys each member has so far, and how many it should have.
struct Tally {
    /// By member: the first member in its zone, and the first on its machine.
    sites: Vec<(usize, usize)>,
    /// By owner: its greatest distance from any member.
    farthest: Vec<u8>,
    of_owner: Vec<Counts>,
    /// By the first member on the machine, or in the zone.
    of_machine: Vec<Counts>,
    of_zone: Vec<Counts>,
    totals: Vec<u32>,
    fair_totals: Vec<f64>,
    max_total: u32,
}

/// Where the standbys of some partitions are.
#[derive(Clone)]
struct Counts {
    by_member: Vec<u32>,
    /// What each of the farthest members would have if they were spread evenly.
    fair: f64,
}

impl Tally {
    fn new(members: &[Member], placement: &Placement) -> Self {
        let site = |member: &Member| {
            let zone = members.iter().position(|it| it.zone == member.zone);
            zone.zip(members.iter().position(|it| it.machine() == member.machine()))
        };
        let (workers, partitions) = (members.len(), placement.owners.len());
        let none = Counts { by_member: vec![0; workers], fair: 0.0 };
        let mut tally = Self {
            sites: members.iter().flat_map(site).collect(),
            farthest: Vec::new(),
            of_owner: vec![none.clone(); workers],
            of_machine: vec![none.clone(); workers],
            of_zone: vec![none; workers],
            totals: vec![0; workers],
            fair_totals: vec![0.0; workers],
            max_total: 2 * partitions.div_ceil(workers) as u32,
        };
        let mut owned = vec![0.0; workers];
        placement.owners.iter().for_each(|owner| owned[usize::from(*owner)] += 1.0);
        for (owner, owned) in owned.into_iter().enumerate() {
            let farthest = (0..workers).map(|it| tally.distance(owner, it)).max().unwrap_or(0);
            let far =
                Vec::from_iter((0..workers).filter(|it| tally.distance(owner, *it) == farthest));
            let share = owned / far.len() as f64;
            far.into_iter().for_each(|member| tally.fair_totals[member] += share);
            tally.farthest.push(farthest);
            tally.counts_mut(owner).into_iter().for_each(|counts| counts.fair += share);
        }
        tally
    }

    fn distance(&self, one: usize, other: usize) -> u8 {
        let ((zone, machine), (other_zone, other_machine)) = (self.sites[one], self.sites[other]);
        u8::from(one != other)
            + u8::from(machine != other_machine)
            + 2 * u8::from(zone != other_zone)
    }

    fn counts(&self, owner: usize) -> [&Counts; 3] {
        let (zone, machine) = self.sites[owner];
        [&self.of_owner[owner], &self.of_machine[machine], &self.of_zone[zone]]
    }

    fn counts_mut(&mut self, owner: usize) -> [&mut Counts; 3] {
        let (zone, machine) = self.sites[owner];
        [&mut self.of_owner[owner], &mut self.of_machine[machine], &mut self.of_zone[zone]]
    }

    fn is_allowed(&self, owner: usize, member: usize) -> bool {
        self.distance(owner, member) == self.farthest[owner] && self.totals[member] < self.max_total
    }

    /// Whether `member` may have one more standby of this owner, however the rest are placed.
    fn is_fair(&self, owner: usize, member: usize) -> bool {
        // Sums of fractions are not exact.
        let is_below = |count: u32, fair: f64| f64::from(count) + 1e-6 < fair;
        is_below(self.totals[member], self.fair_totals[member])
            && self.counts(owner).iter().all(|it| is_below(it.by_member[member], it.fair))
    }

    fn cost(&self, owner: usize, member: usize, holds_it: bool) -> impl Ord + use<> {
        let counts = self.counts(owner).map(|it| it.by_member[member]);
        let (total, distance) = (self.totals[member], self.distance(owner, member));
        (total >= self.max_total, Reverse(distance), counts, !holds_it, total)
    }

    fn add(&mut self, owner: usize, member: usize) -> WorkerIndex {
        self.counts_mut(owner).into_iter().for_each(|counts| counts.by_member[member] += 1);
        self.totals[member] += 1;
        member as WorkerIndex
    }
}
