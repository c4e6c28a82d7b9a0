//! Who gets which partitions when the members change.
//!
//! Each member has a quota. It keeps what it had, up to that quota, and whatever is left over is
//! dealt to those below theirs. So nothing moves that need not, and a dead worker's partitions are
//! loaded by as many survivors as possible at once. Only `quotas` knows what a fair share is.
//!
//! Ownership follows a worker's name, so a restarted worker keeps its predecessor's partitions.

use std::cmp::Reverse;

use epochwright_engine::{Placement, WorkerIndex};

use crate::{Member, View};

/// The view after `previous`, with these members. `partitions` matters only for the first view.
///
/// # Panics
/// If there are no members.
pub fn next_view(previous: Option<&View>, mut members: Vec<Member>, partitions: u32) -> View {
    let before = previous.map_or(&[][..], |view| &view.members);
    arrange(&mut members, before);
    let heirs: Vec<Option<usize>> =
        before.iter().map(|old| members.iter().position(|new| new.name == old.name)).collect();
    let holders: Vec<Option<usize>> = match previous {
        Some(view) => view.placement.owners.iter().map(|old| heirs[usize::from(*old)]).collect(),
        None => vec![None; partitions as usize],
    };
    let placement = deal(&holders, quotas(&holders, members.len()));
    View { number: previous.map_or(0, |view| view.number) + 1, members, placement }
}

/// Keeps the old order, and puts each newcomer after the others on its host, so that a row of the
/// exchange's grid tends to share a machine.
fn arrange(members: &mut [Member], before: &[Member]) {
    members.sort_by_cached_key(|member| {
        let place = before.iter().position(|old| old.name == member.name);
        // Shorter names first, so that worker-2 comes before worker-10.
        (place.unwrap_or(usize::MAX), member.name.len(), member.name.clone())
    });
    let hosts: Vec<String> = members.iter().map(|member| host(member).to_owned()).collect();
    members.sort_by_cached_key(|member| hosts.iter().position(|first| first == host(member)));
}

fn host(member: &Member) -> &str {
    member.address.rsplit_once(':').map_or(&member.address, |(host, _)| host)
}

/// Equal counts. The odd partitions stay with those who hold most.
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
    let mut turns = (0..workers).cycle();
    let owners = kept.into_iter().map(|keeper| {
        let owner = keeper.or_else(|| turns.find(&mut take));
        owner.expect("the quotas add up to the number of partitions") as WorkerIndex
    });
    Placement { workers: workers as u16, owners: owners.collect() }
}
