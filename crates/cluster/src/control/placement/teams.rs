//! Groups machines into *teams* that hold the same partitions, and places the standbys within them.
//!
//! A team has three machines, from different zones if it can. Any one of them can then own all of the team's
//! partitions, so a [handover](crate::control::handover) can leave the other two out. With standbys that were
//! spread over all machines, some partition would have only slow holders whenever three machines are slow.
//!
//! A worker's standbys are with the workers that have its place on the other machines. So it feeds two
//! others, and not one for each of its partitions.
//!
//! Teams last, since every change means loads. One that has lost a machine waits for the next that joins.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_engine::{PartitionId, WorkerIndex};

use super::standbys::Keep;
use crate::{Member, View};

const TEAM_SIZE: usize = 3;

/// The members of one machine, in the order of their names.
struct Machine<'a> {
    zone: Option<&'a str>,
    workers: Vec<WorkerIndex>,
}

/// Gives `view` its teams and their standbys. Returns false if it has too few machines: a single team would
/// be the whole cluster, over which standbys are better [spread](super::standbys).
pub(super) fn place(previous: Option<&View>, view: &mut View, keep: Keep<'_>) -> bool {
    let teams = form(previous, &view.members);
    if teams.len() < 2 {
        return false;
    }
    let mut seats = vec![(0, 0, 0); view.members.len()];
    for (team, machines) in teams.iter().enumerate() {
        for (machine, Machine { workers, .. }) in machines.iter().enumerate() {
            (0..).zip(workers).for_each(|(at, it)| seats[usize::from(*it)] = (team, machine, at));
        }
    }
    let index = BTreeMap::from_iter((0..).zip(&view.members).map(|(at, it)| (it.incarnation, at)));
    let mut turns = vec![0; view.members.len()];
    let standbys = view.partitions().zip(&view.placement.owners).map(|(id, &owner)| {
        let (team, machine, seat) = seats[usize::from(owner)];
        let (team, turn) = (&teams[team], &mut turns[usize::from(owner)]);
        *turn += 1;
        let held =
            Vec::from_iter(holders(previous, keep, id).filter_map(|it| index.get(&it).copied()));
        let on = |other: &Machine<'_>| {
            // A larger machine has several workers for each of the owner's.
            let size = team[machine].workers.len();
            let seat = seat + size * (*turn / 2 % other.workers.len().div_ceil(size));
            let partner = other.workers[seat % other.workers.len()];
            let holder = held.iter().copied().find(|it| other.workers.contains(it));
            holder.filter(|_| keep != Keep::FairShares).unwrap_or(partner)
        };
        // The others take turns, so that they share a lost machine's partitions.
        let others = (0..team.len() - 1).map(|nth| 1 + (nth + *turn) % (team.len() - 1));
        let mut others =
            Vec::from_iter(others.map(|step| on(&team[(machine + step) % team.len()])));
        let mut zones = vec![team[machine].zone];
        [(); 2].map(|()| {
            let zone = |it: WorkerIndex| view.members[usize::from(it)].zone.as_deref();
            let cost =
                |at: &usize| (zones.contains(&zone(others[*at])), !held.contains(&others[*at]));
            let Some(best) = (0..others.len()).min_by_key(cost) else { return owner };
            zones.push(zone(others[best]));
            others.remove(best)
        })
    });
    (view.standbys, view.second_standbys) = standbys.map(|[first, second]| (first, second)).unzip();
    view.teams = seats.iter().map(|(team, ..)| *team as u16).collect();
    true
}

/// The incarnations that have a copy of the partition already.
fn holders(previous: Option<&View>, keep: Keep<'_>, id: PartitionId) -> impl Iterator<Item = u64> {
    let claim = if let Keep::All(claims) = keep { claims.get(&id).copied() } else { None };
    let of = move |view: &View| {
        Vec::from_iter(
            view.holders(id)
                .filter_map(|it| view.members.get(usize::from(it)))
                .map(|it| it.incarnation),
        )
    };
    claim.into_iter().chain(previous.into_iter().flat_map(of))
}

fn form<'a>(previous: Option<&View>, members: &'a [Member]) -> Vec<Vec<Machine<'a>>> {
    let mut machines = BTreeMap::<_, Machine<'_>>::new();
    let mut by_name = Vec::from_iter((0..).zip(members));
    by_name.sort_by_key(|(_, it)| (it.name.len(), &it.name));
    for (index, member) in by_name {
        let new = Machine { zone: member.zone.as_deref(), workers: Vec::new() };
        machines.entry(member.machine()).or_insert(new).workers.push(index);
    }
    let before = previous.into_iter().flat_map(|it| it.members.iter().zip(&it.teams));
    let before = BTreeMap::from_iter(before.map(|(member, team)| (member.machine(), *team)));
    let zones = |team: &[Machine<'_>]| BTreeSet::from_iter(team.iter().map(|it| it.zone)).len();
    let has_zones = members.iter().any(|it| it.zone != members[0].zone);

    let mut teams = BTreeMap::<_, Vec<_>>::new();
    for (name, machine) in machines {
        teams.entry(before.get(name)).or_default().push(machine);
    }
    let mut free = teams.remove(&None).unwrap_or_default();
    let (mut teams, broken): (Vec<_>, Vec<_>) =
        teams.into_values().partition(|it| it.len() > 1 && (zones(it) > 1 || !has_zones));
    free.extend(broken.into_iter().flatten());

    // The zone with the most free machines gives one first, so that the last teams have a choice too.
    let take = |free: &mut Vec<Machine<'a>>, team: &mut Vec<Machine<'a>>| {
        let rank = |at: &usize| {
            let is_near = |it: &&Machine<'_>| it.zone == free[*at].zone;
            (team.iter().filter(is_near).count(), free.len() - free.iter().filter(is_near).count())
        };
        team.extend((0..free.len()).min_by_key(rank).map(|at| free.remove(at)));
    };
    teams.iter_mut().filter(|it| it.len() < TEAM_SIZE).for_each(|it| take(&mut free, it));
    // The extra machines of large teams help to form a new one.
    let extra: usize = teams.iter().map(|it| it.len().saturating_sub(TEAM_SIZE)).sum();
    if !free.is_empty() && free.len() % TEAM_SIZE + extra >= TEAM_SIZE {
        free.extend(teams.iter_mut().flat_map(|it| it.split_off(it.len().min(TEAM_SIZE))));
    }
    while free.len() >= TEAM_SIZE && (zones(&free) > 1 || !has_zones) {
        let mut team = Vec::new();
        (0..TEAM_SIZE).for_each(|_| take(&mut free, &mut team));
        teams.push(team);
    }
    while let Some(smallest) =
        teams.iter_mut().min_by_key(|it| it.len()).filter(|_| !free.is_empty())
    {
        take(&mut free, smallest);
    }
    teams
}
