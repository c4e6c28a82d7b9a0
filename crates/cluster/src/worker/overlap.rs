//! Sending the next epoch's input while this one runs.
//!
//! An epoch's first step only takes requests to the owners of their IDs, which depends on no state.
//! So where steps are slow, input rides on whichever step comes next, and waits at those owners.
//! If any did, the next epoch has that input and no other, and starts with its second step.
//!
//! Each request has the place in its epoch that it would have had anyway, so a replay, which
//! overlaps nothing, gives the same. Until an epoch takes it, input is simply still in the log.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochwright_engine::{Facts, Inbox, Slots, Stamp};
use serde::{Deserialize, Serialize};

use super::Context;
use super::intake::Intake;

/// The facts of the next epoch's first step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Foretold {
    engine: Facts,
    /// The shards that gave input in this step, and where they now end.
    ends: Vec<(u16, u64)>,
}

impl Foretold {
    pub(super) fn merge(&mut self, other: &Self) {
        self.engine.merge(&other.engine);
        self.ends.extend(&other.ends);
    }
}

/// What has been sent and received for the next epoch.
#[derive(Default)]
pub(super) struct Overlap {
    /// Worker 0's, for the next epoch.
    pub(super) stamp: Option<Stamp>,
    /// Whether this worker should send input early.
    pub(super) is_wanted: bool,
    slots: Slots,
    parcels: Vec<Bytes>,
    facts: Facts,
    ends: BTreeMap<u16, u64>,
}

impl Overlap {
    /// What to add to a step: a parcel for each worker, and facts.
    pub(super) fn send(&mut self, cx: &mut Context, intake: &mut Intake) -> (Vec<Bytes>, Foretold) {
        let (shards, ends) =
            if self.is_wanted { intake.take_share(cx) } else { Default::default() };
        let outbox = cx.engine.distribute(&shards, self.stamp, &mut self.slots);
        (outbox.parcels, Foretold { engine: outbox.facts, ends })
    }

    pub(super) fn receive(&mut self, parcels: Vec<Bytes>, Foretold { engine, ends }: Foretold) {
        self.parcels.extend(parcels);
        self.facts = engine;
        self.ends.extend(ends);
    }

    /// All workers agree on this when an epoch ends.
    pub(super) fn has_input(&self) -> bool {
        !self.ends.is_empty()
    }

    /// The new epoch's first step, and where the shards end, if it has been taken already.
    pub(super) fn take(&mut self) -> Option<(Inbox, Vec<(u16, u64)>)> {
        let Self { parcels, facts, ends, .. } = std::mem::take(self);
        (!ends.is_empty()).then(|| (Inbox { parcels, facts }, Vec::from_iter(ends)))
    }
}
