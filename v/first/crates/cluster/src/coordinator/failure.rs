//! Which members must go so that the rest can all reach each other.
//!
//! The evidence is the links that witnesses report broken. A ping needs both directions, so a
//! one-way cut is just a broken link. Where the coordinator cannot hear one end either, that end
//! goes. Of the links that remain, the member on most of them goes, until none is left.

use std::time::Duration;

use super::Fault;
use super::roll::Standing;
use crate::{Member, Testimony};

/// A link that has been silent for this long is broken.
const SILENCE: Duration = Duration::from_millis(900);
/// One cut silences many links, and their timers run out one by one. Once the first has, those
/// that have been silent for this long count too, or the wrong end of the first might be blamed.
pub(super) const SUSPICION: Duration = Duration::from_millis(500);

pub(super) fn find<'a>(standing: &Standing<'a>) -> Vec<(&'a Member, Fault)> {
    let doubts: Vec<Link> = doubtful_links(standing).collect();
    let is_cut = doubts.iter().any(|link| link.testimony.silence >= SILENCE);
    let is_broken = |link: &&Link| is_cut && link.testimony.silence >= SUSPICION;

    let mut faults = Vec::new();
    for (index, member) in standing.members.iter().enumerate() {
        if standing.is_heard(member) {
            continue;
        }
        let about = || doubts.iter().filter(|link| link.peer == index);
        if about().any(|link| link.testimony.refused) {
            faults.push((index, Fault::Dead));
        } else if about().any(|link| is_broken(&link)) {
            faults.push((index, Fault::Silent));
        }
    }
    if !faults.is_empty() {
        faults.extend(dead_without_witness(standing).map(|index| (index, Fault::Dead)));
    }

    let mut broken: Vec<[usize; 2]> =
        doubts.iter().filter(is_broken).map(|link| [link.witness, link.peer]).collect();
    loop {
        broken.retain(|ends| !faults.iter().any(|(evicted, _)| ends.contains(evicted)));
        let Some(worst) = most_broken(&broken, standing.members.len()) else { break };
        faults.push((worst, Fault::CutFromPeers));
    }
    faults.into_iter().map(|(index, fault)| (&standing.members[index], fault)).collect()
}

/// Whether a failure may be about to be found.
pub(super) fn is_suspected(standing: &Standing<'_>) -> bool {
    doubtful_links(standing).next().is_some()
}

/// One member's testimony on another, by their places in the view.
struct Link {
    witness: usize,
    peer: usize,
    testimony: Testimony,
}

fn doubtful_links(standing: &Standing<'_>) -> impl Iterator<Item = Link> {
    let is_doubtful = |testimony: &Testimony| testimony.refused || testimony.silence >= SUSPICION;
    let index = |incarnation| standing.members.iter().position(|m| m.incarnation == incarnation);
    standing.heard.iter().flat_map(move |witness| {
        witness.peers.iter().copied().filter(is_doubtful).filter_map(move |testimony| {
            let (witness, peer) = (witness.member.incarnation, testimony.incarnation);
            Some(Link { witness: index(witness)?, peer: index(peer)?, testimony })
        })
    })
}

/// In a large view, all of a member's neighbours may have died with it.
fn dead_without_witness(standing: &Standing<'_>) -> impl Iterator<Item = usize> {
    (0..standing.members.len()).filter(|index| {
        let member = &standing.members[*index];
        standing.hung_up.contains(&member)
            && standing.heard.iter().all(|witness| witness.testimony_on(member).is_none())
    })
}

/// A tie goes against the later member, so that every coordinator picks the same one.
fn most_broken(broken: &[[usize; 2]], members: usize) -> Option<usize> {
    let mut counts = vec![0; members];
    broken.iter().flatten().for_each(|end| counts[*end] += 1);
    (0..members).filter(|member| counts[*member] > 0).max_by_key(|member| counts[*member])
}
