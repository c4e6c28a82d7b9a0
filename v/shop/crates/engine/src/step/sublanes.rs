//! How the serial lane is divided among workers.
//!
//! Two of its transactions are connected if one may write an entity that the other touches. Each
//! connected component goes to one worker, and all that a worker gets is its *sublane*. Sublanes
//! have no written entity in common, so running them in parallel equals running the whole lane in
//! order. Strife (Prasaad et al., 2020) divides a batch in the same way.
//!
//! Footprints go to every worker in an epoch's last step, as hashes, and each worker finds the same
//! components. So this costs no step. Footprints are only guesses, and the outcome does not depend
//! on them: see [`Lent`](crate::commit::Lent).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::model::encoding::read_all;
use crate::model::transaction::Order;

/// Sublanes are numbered from the largest component on.
pub(crate) type Sublane = u16;

/// What a transaction will need of the next epoch's serial lane.
#[derive(Serialize, Deserialize)]
pub(crate) struct SerialFootprint<'a> {
    /// The transaction's order in that lane.
    pub(crate) order: Order,
    /// It may have to fetch any entity, so no other sublane may hold one.
    pub(crate) needs_whole_lane: bool,
    /// For each entity, four bytes of its hash. The lowest bit is set if it may be written.
    #[serde(with = "serde_bytes")]
    pub(crate) marks: &'a [u8],
}

impl SerialFootprint<'_> {
    /// Each entity, and whether it may be written.
    fn entities(&self) -> impl Iterator<Item = (u32, bool)> {
        let marks = self.marks.as_chunks().0.iter().map(|mark| u32::from_le_bytes(*mark));
        marks.map(|mark| (mark >> 1, mark & 1 == 1))
    }
}

/// The sublane of each transaction, in order. It is empty if one worker runs them all.
#[derive(Default)]
pub(crate) struct Sublanes(Vec<(Order, Sublane)>);

impl Sublanes {
    /// The order of `serial_footprints` does not matter.
    pub(crate) fn divide(serial_footprints: &[Bytes], workers: u16) -> Self {
        let mut serial_footprints: Vec<SerialFootprint> =
            serial_footprints.iter().flat_map(|it| read_all(it)).collect();
        if workers == 1 || serial_footprints.iter().any(|footprint| footprint.needs_whole_lane) {
            return Self::default();
        }
        serial_footprints.sort_unstable_by_key(|footprint| footprint.order);
        let components = components(&serial_footprints);
        let mut sizes = vec![0; serial_footprints.len()];
        components
            .iter()
            .zip(&serial_footprints)
            .for_each(|(first, it)| sizes[*first] += it.marks.len());
        let mut firsts =
            Vec::from_iter((0..serial_footprints.len()).filter(|at| components[*at] == *at));
        if firsts.len() <= 1 {
            return Self::default();
        }
        // Each component, largest first, goes to the sublane with the least work so far.
        firsts.sort_by_key(|first| Reverse(sizes[*first]));
        let mut loads = BinaryHeap::from_iter((0..workers).map(|sublane| Reverse((0, sublane))));
        let mut sublanes = vec![0; serial_footprints.len()];
        for first in firsts {
            let Reverse((load, sublane)) = &mut *loads.peek_mut().expect("there is a worker");
            (*load, sublanes[first]) = (*load + sizes[first], *sublane);
        }
        Self(
            serial_footprints
                .iter()
                .zip(components)
                .map(|(it, first)| (it.order, sublanes[first]))
                .collect(),
        )
    }

    pub(crate) fn is_divided(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn of(&self, order: Order) -> Sublane {
        self.0.binary_search_by_key(&order, |it| it.0).map_or(0, |at| self.0[at].1)
    }
}

/// For each footprint, the index of the first footprint in its component.
fn components(serial_footprints: &[SerialFootprint]) -> Vec<usize> {
    let hash = |entity: u32| u64::from(entity).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut writers =
        HashTable::with_capacity(serial_footprints.iter().map(|it| it.marks.len() / 4).sum());
    for (at, footprint) in (0..).zip(serial_footprints) {
        for (entity, _) in footprint.entities().filter(|(_, may_write)| *may_write) {
            let entry =
                writers.entry(hash(entity), |it: &(u32, u32)| it.0 == entity, |it| hash(it.0));
            entry.or_insert((entity, at));
        }
    }
    // A union-find forest, in which a parent comes before its child.
    let mut parents = Vec::from_iter(0..serial_footprints.len());
    for (at, footprint) in serial_footprints.iter().enumerate() {
        for (entity, _) in footprint.entities() {
            if let Some(&(_, writer)) = writers.find(hash(entity), |it| it.0 == entity) {
                let [a, b] = [at, writer as usize].map(|node| root(&mut parents, node));
                parents[a.max(b)] = a.min(b);
            }
        }
    }
    (0..serial_footprints.len()).map(|at| root(&mut parents, at)).collect()
}

fn root(parents: &mut [usize], mut node: usize) -> usize {
    while parents[node] != node {
        parents[node] = parents[parents[node]];
        node = parents[node];
    }
    node
}
