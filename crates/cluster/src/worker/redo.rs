//! The short way from the checkpoint towards the end of the log: writes are repeated, and not calls.
//!
//! Each [trail](super::trail) of the checkpoint's view has one *supplier* in the new view: its
//! author, or else its keeper. In one step every member sends every other a *supply*: the writes to
//! that member's partitions, and how far they reach. All redo up to the least reach, and replay from
//! there. If some trail has no supplier, all can tell from the log, and leave the step out.
//!
//! Left out: replies, which gateways ask for again, and digests. Only a replay checks those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, Partition, PartitionId, WorkerIndex};
use serde::{Deserialize, Serialize};

use super::Context;
use super::membership::Membership;
use super::trail::{Author, keeper};
use crate::View;

#[derive(Default)]
pub(super) struct Redo {
    is_conferring: bool,
    /// For each partition that has yet to be redone, its writes in order.
    pending: BTreeMap<PartitionId, Vec<Bytes>>,
    pub(super) epochs: u64,
    /// About how long a replay of them would have taken.
    pub(super) spared: Duration,
}

#[derive(Clone, Serialize, Deserialize)]
struct Supply<'a> {
    reach: Epoch,
    took: Duration,
    #[serde(borrow)]
    writes: Vec<(Epoch, PartitionId, &'a serde_bytes::Bytes)>,
}

impl Redo {
    pub(super) fn begin(cx: &mut Context, membership: &mut Membership) -> Self {
        let Some(authors) = supplied_by(cx, &membership.view, membership.me) else {
            membership.start_after(cx, cx.history.base());
            return Self::default();
        };
        let supplies = supplies(cx, &membership.view, &authors);
        membership.confer(cx, supplies);
        Self { is_conferring: true, ..Self::default() }
    }

    /// Takes the supplies once they are here, and says whether it is known where the replay starts.
    pub(super) fn agree(&mut self, cx: &mut Context, membership: &mut Membership) -> bool {
        if self.is_conferring
            && let Some(parcels) = membership.conferred(cx)
        {
            self.is_conferring = false;
            let reach = self.accept(cx.history.base(), membership, &parcels);
            membership.start_after(cx, reach);
        }
        !self.is_conferring
    }

    fn accept(&mut self, base: Epoch, membership: &Membership, parcels: &[Bytes]) -> Epoch {
        let decode = |parcel| postcard::from_bytes(parcel).expect("bytes from another worker");
        let supplies: Vec<Supply> = parcels.iter().map(|parcel| decode(parcel)).collect();
        let reach = supplies.iter().map(|supply| supply.reach).min().expect("a view has members");
        if reach == base {
            return base;
        }
        self.epochs = reach - base;
        self.pending
            .extend(membership.view.placement.owned_by(membership.me).map(|id| (id, vec![])));
        for (supply, parcel) in supplies.into_iter().zip(parcels) {
            self.spared = self.spared.max(supply.took);
            for (_, id, part) in supply.writes.into_iter().filter(|(epoch, ..)| *epoch <= reach) {
                self.pending.entry(id).or_default().push(parcel.slice_ref(part));
            }
        }
        reach
    }

    /// Redoes the partitions that have come into the engine, which must have rolled back.
    /// Says whether any was pending.
    pub(super) fn apply(&mut self, cx: &mut Context) -> bool {
        if self.pending.is_empty() {
            return false;
        }
        let installed = BTreeSet::from_iter(cx.engine.partitions().map(Partition::id));
        for (id, parts) in self.pending.extract_if(.., |id, _| installed.contains(id)) {
            cx.engine.redo(id, &Vec::from_iter(parts.iter().map(|part| &part[..])));
        }
        true
    }
}

/// The trails that `me` supplies, unless some trail has nobody to supply it.
fn supplied_by(cx: &Context, view: &View, me: WorkerIndex) -> Option<Vec<Author>> {
    let old = &cx.history.checkpoint()?.view;
    let place = |worker: WorkerIndex| view.index_of(&old.members[usize::from(worker)]);
    let mut authors = Vec::new();
    for author in 0..old.placement.workers {
        let supplier = place(author).or_else(|| place(keeper(old, author)))?;
        authors.extend((supplier == me).then_some((old.number, author)));
    }
    Some(authors)
}

/// One for each member.
fn supplies(cx: &Context, view: &View, authors: &[Author]) -> Vec<Bytes> {
    let base = cx.history.base();
    // What another version wrote would not have been vetted.
    let reach = if cx.inherits() { base } else { Epoch::MAX };
    let blank = Supply { reach, took: Duration::ZERO, writes: Vec::new() };
    let trails = Vec::from_iter(authors.iter().map(|it| cx.trails.usable(*it, &cx.history)));
    let common = trails.iter().fold(blank, |supply, legs| Supply {
        reach: supply.reach.min(base + legs.len() as u64),
        took: supply.took.max(legs.iter().map(|leg| leg.took).sum()),
        ..supply
    });
    let mut supplies = vec![common; view.members.len()];
    for leg in trails.into_iter().flatten() {
        for (id, part) in leg.writes.by_partition() {
            let supply = &mut supplies[usize::from(view.placement.owners[id as usize])];
            supply.writes.push((leg.epoch, id, serde_bytes::Bytes::new(part)));
        }
    }
    let encode = |supply| postcard::to_stdvec(supply).expect("a vector takes any write").into();
    supplies.iter().map(encode).collect()
}
