//! Assigns partitions to workers when the members change.
//!
//! Each member has a quota. It keeps its partitions up to that quota, and the rest go to members
//! that are below theirs. So no partition moves needlessly, and as many survivors as possible load
//! a dead worker's partitions in parallel. Only `quotas` decides what is fair. Each worker gets
//! adjacent partitions, whose snapshots are stored together and so need fewer requests.
//!
//! This module balances partition counts, and `by_load` balances weights.
//!
//! Ownership follows a worker's name, so a restarted worker keeps the partitions that it had. But a
//! worker that still has a partition in memory comes first. `teams` chooses who else should have each,
//! or `standbys` on fewer than six machines.

mod by_load;
mod standbys;
mod swaps;
mod teams;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use epochwright_engine::{PartitionId, Placement, Secret, WorkerIndex};

pub(crate) use self::by_load::Takers;
use self::standbys::Keep;
pub(crate) use self::standbys::farthest;
pub(crate) use self::swaps::even_out;
use crate::{Member, View};

/// Partitions that go to the worker with this incarnation if it is a member, because it holds a replica.
pub(crate) type Claims = BTreeMap<PartitionId, u64>;

/// The view after `previous`, with these members. `partitions` and `secret` matter only for the
/// first view.
///
/// # Panics
/// If there are no members.
pub fn next_view(
    previous: Option<&View>,
    mut members: Vec<Member>,
    partitions: u32,
    secret: Secret,
) -> View {
    match previous {
        Some(previous) => next_view_by_count(previous, members, &Claims::new(), |_| false),
        None => {
            arrange(&mut members, &[]);
            let placement = Placement::even(partitions, members.len() as u16);
            with_standbys(
                None,
                View::without_standbys(1, members, placement, secret),
                Keep::FairShares,
            )
        }
    }
}

/// A partition that has to move goes to its standby, if that is below its quota and `keeps_standbys`.
pub(crate) fn next_view_by_count(
    previous: &View,
    members: Vec<Member>,
    claims: &Claims,
    keeps_standbys: impl Fn(&Member) -> bool,
) -> View {
    build_next(previous, members, claims, |holders, members| {
        let standby = |id| {
            let standby = previous.standby_of(id).filter(|it| keeps_standbys(it))?;
            members.iter().position(|member| member == standby)
        };
        deal(holders, standby, quotas(holders, members.len()))
    })
}

/// `weights` has one positive weight for each partition.
pub(crate) fn next_view_by_load(
    previous: &View,
    members: Vec<Member>,
    claims: &Claims,
    weights: &[f64],
    takers: Takers,
) -> View {
    build_next(previous, members, claims, |holders, members| {
        by_load::deal(holders, members.len(), weights, takers)
    })
}

/// `next`, but with every standby of `previous` that can stay one, unless another member `claims` it.
pub(crate) fn keeping_standbys(previous: &View, next: View, claims: &Claims) -> View {
    with_standbys(Some(previous), next, Keep::All(claims))
}

fn with_standbys(previous: Option<&View>, mut view: View, keep: Keep<'_>) -> View {
    if !teams::place(previous, &mut view, keep) {
        view.standbys = standbys::choose(previous, &view.members, &view.placement, keep);
    }
    view
}

/// `place` is given the member that holds each partition, if any does, and the members in their order.
fn build_next(
    previous: &View,
    mut members: Vec<Member>,
    claims: &Claims,
    place: impl FnOnce(&[Option<usize>], &[Member]) -> Placement,
) -> View {
    let before = &previous.members;
    arrange(&mut members, before);
    let successors: Vec<Option<usize>> =
        before.iter().map(|old| members.iter().position(|new| new.name == old.name)).collect();
    let successor = |old: &WorkerIndex| *successors.get(usize::from(*old))?;
    let claimant = |id| {
        let claim = claims.get(&id)?;
        members.iter().position(|member| member.incarnation == *claim)
    };
    let owners = (0..).zip(&previous.placement.owners);
    let holders =
        Vec::from_iter(owners.map(|(id, owner)| claimant(id).or_else(|| successor(owner))));
    let placement = place(&holders, &members);
    let view = View::without_standbys(previous.number + 1, members, placement, previous.secret);
    let view = with_standbys(Some(previous), view, Keep::FairShares);
    view.assert_places_every_partition();
    assert_eq!(view.placement.owners.len(), holders.len(), "the number of partitions changed");
    view
}

/// Keeps the old order, and puts each newcomer after the others on its machine, so that they
/// can share a hub in the exchange.
fn arrange(members: &mut [Member], before: &[Member]) {
    members.sort_by_cached_key(|member| {
        let place = before.iter().position(|old| old.name == member.name);
        // Shorter names first, so that worker-2 comes before worker-10.
        (place.unwrap_or(usize::MAX), member.name.len(), member.name.clone())
    });
    let machines: Vec<String> = members.iter().map(|member| member.machine().to_owned()).collect();
    members
        .sort_by_cached_key(|member| machines.iter().position(|first| first == member.machine()));
}

/// Equal counts. The remaining partitions stay with the workers that already have most.
fn quotas(holders: &[Option<usize>], workers: usize) -> Vec<usize> {
    let mut held = vec![0_usize; workers];
    holders.iter().flatten().for_each(|holder| held[*holder] += 1);
    let mut richest: Vec<usize> = (0..workers).collect();
    richest.sort_by_key(|worker| Reverse(held[*worker]));
    let mut quotas = vec![holders.len() / workers; workers];
    richest[..holders.len() % workers].iter().for_each(|worker| quotas[*worker] += 1);
    quotas
}

fn deal(
    holders: &[Option<usize>],
    standby: impl Fn(PartitionId) -> Option<usize>,
    mut room: Vec<usize>,
) -> Placement {
    let workers = room.len();
    let mut take = |worker: &usize| {
        let fits = room[*worker] > 0;
        room[*worker] -= usize::from(fits);
        fits
    };
    let mut kept: Vec<Option<usize>> =
        holders.iter().map(|holder| holder.filter(&mut take)).collect();
    for (id, kept_by) in (0..).zip(&mut kept).filter(|(_, kept_by)| kept_by.is_none()) {
        *kept_by = standby(id).filter(&mut take);
    }
    let owners = kept.into_iter().map(|kept_by| {
        let owner = kept_by.or_else(|| (0..workers).find(&mut take));
        owner.expect("the quotas add up to the number of partitions") as WorkerIndex
    });
    Placement { workers: workers as u16, owners: owners.collect() }
}
