//! Assigns partitions to workers when the members change.
//!
//! Each member has a quota. It keeps its partitions up to that quota, and the rest go to members
//! that are below theirs. So no partition moves needlessly, and as many survivors as possible load
//! a dead worker's partitions in parallel. Only `quotas` decides what is fair. Each worker gets
//! adjacent partitions, whose snapshots are stored together and so need fewer requests.
//!
//! This module balances partition counts, and `by_load` balances weights.
//!
//! Ownership follows a worker's name, so a restarted worker keeps the partitions that it had.

mod by_load;

use std::cmp::Reverse;

use epochwright_engine::{Placement, Secret, WorkerIndex};

pub(crate) use self::by_load::Takers;
use crate::{Member, View};

/// The view after `previous`, with these members. `partitions` and `secret` matter only for the
/// first view.
///
/// # Panics
/// If there are no members.
pub fn next_view(
    previous: Option<&View>,
    members: Vec<Member>,
    partitions: u32,
    secret: Secret,
) -> View {
    build_next(previous, members, partitions, secret, |holders, workers| match previous {
        Some(_) => deal(holders, quotas(holders, workers)),
        None => Placement::even(partitions, workers as u16),
    })
}

/// `weights` has one positive weight for each partition.
pub(crate) fn next_view_by_load(
    previous: &View,
    members: Vec<Member>,
    weights: &[f64],
    takers: Takers,
) -> View {
    let place = |holders: &[_], workers| by_load::deal(holders, workers, weights, takers);
    build_next(Some(previous), members, 0, previous.secret, place)
}

/// `place` is given the member that holds each partition, if any does, and the number of members.
fn build_next(
    previous: Option<&View>,
    mut members: Vec<Member>,
    partitions: u32,
    secret: Secret,
    place: impl FnOnce(&[Option<usize>], usize) -> Placement,
) -> View {
    let before = previous.map_or(&[][..], |view| &view.members);
    arrange(&mut members, before);
    let successors: Vec<Option<usize>> =
        before.iter().map(|old| members.iter().position(|new| new.name == old.name)).collect();
    let successor = |old: &WorkerIndex| *successors.get(usize::from(*old))?;
    let holders: Vec<Option<usize>> = match previous {
        Some(view) => view.placement.owners.iter().map(successor).collect(),
        None => vec![None; partitions as usize],
    };
    let placement = place(&holders, members.len());
    let (number, secret) = previous.map_or((1, secret), |view| (view.number + 1, view.secret));
    View { number, members, placement, secret }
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

fn deal(holders: &[Option<usize>], mut room: Vec<usize>) -> Placement {
    let workers = room.len();
    let mut take = |worker: &usize| {
        let fits = room[*worker] > 0;
        room[*worker] -= usize::from(fits);
        fits
    };
    let kept: Vec<Option<usize>> = holders.iter().map(|holder| holder.filter(&mut take)).collect();
    let owners = kept.into_iter().map(|kept_by| {
        let owner = kept_by.or_else(|| (0..workers).find(&mut take));
        owner.expect("the quotas add up to the number of partitions") as WorkerIndex
    });
    Placement { workers: workers as u16, owners: owners.collect() }
}
