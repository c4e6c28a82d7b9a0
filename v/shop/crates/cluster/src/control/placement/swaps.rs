//! Evens out partition counts by swaps alone, which need no load.
//!
//! The standbys of a lost worker are all in other zones or on other machines, so the survivors there get
//! more than those beside it. They pass the excess on: each gives some of its own partitions to their
//! standbys. A partition may have to make room for another, so this searches for chains of such swaps.

use std::collections::VecDeque;

use epochwright_engine::PartitionId;

use super::Claims;
use crate::{Member, View};

/// A member's partitions that could go to their standbys, each with that standby's place in the members.
type Offers = Vec<(PartitionId, usize)>;

/// Adds claims for standbys that are ready, until no chain of swaps would bring the counts closer.
pub(crate) fn even_out(
    view: &View,
    members: &[Member],
    claims: &mut Claims,
    holds: impl Fn(&Member, PartitionId) -> bool,
) {
    let place = |incarnation: u64| members.iter().position(|it| it.incarnation == incarnation);
    let (mut counts, mut offers) = (vec![0; members.len()], vec![Offers::new(); members.len()]);
    for id in 0..view.placement.owners.len() as PartitionId {
        let claimant = claims.get(&id).and_then(|claim| place(*claim));
        let Some(holder) = claimant.or_else(|| place(view.owner_of(id)?.incarnation)) else {
            continue;
        };
        counts[holder] += 1;
        let standby = view.standby_of(id).and_then(|standby| place(standby.incarnation));
        let taker = standby.filter(|it| claimant.is_none() && holds(&members[*it], id));
        offers[holder].extend(taker.map(|it| (id, it)));
    }
    let most = counts.iter().copied().max().unwrap_or(0);
    let fewest = counts.iter().copied().min().unwrap_or(0);
    for level in (fewest + 2..=most).rev() {
        while let Some(chain) = find_chain(&counts, &offers, level) {
            for (giver, id, taker) in chain {
                offers[giver].retain(|(other, _)| *other != id);
                (counts[giver], counts[taker]) = (counts[giver] - 1, counts[taker] + 1);
                claims.insert(id, members[taker].incarnation);
            }
        }
    }
}

/// The shortest chain of swaps from a member with at least `level` partitions to one with two fewer. Each
/// is a giver, a partition and its taker.
fn find_chain(
    counts: &[usize],
    offers: &[Offers],
    level: usize,
) -> Option<Vec<(usize, PartitionId, usize)>> {
    let mut queue = VecDeque::from_iter((0..counts.len()).filter(|it| counts[*it] >= level));
    let mut reached_by = vec![None; counts.len()];
    while let Some(giver) = queue.pop_front() {
        for &(id, taker) in &offers[giver] {
            if counts[taker] < level && reached_by[taker].is_none() {
                reached_by[taker] = Some((giver, id, taker));
                queue.push_back(taker);
            }
            if counts[taker] + 2 <= level {
                return Some(
                    std::iter::successors(reached_by[taker], |it| reached_by[it.0]).collect(),
                );
            }
        }
    }
    None
}
