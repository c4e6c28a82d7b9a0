//! What workers tell each other outside the steps.

use bytes::Bytes;
use epochwright_engine::{Epoch, Facts, GatewayId, WorkerIndex};
use serde::{Deserialize, Serialize};

use super::membership::Membership;
use super::{Context, Effect, StepFacts};
use crate::{Frame, Hop, Parcel, StepId};

#[derive(Serialize, Deserialize)]
pub(super) enum Aside {
    Control(u64, Bytes),
    Replies(Epoch, Vec<(GatewayId, Bytes)>),
    /// This shard's early records are in the log, up to this epoch's.
    Logged(u16, Epoch),
}

impl Membership {
    pub(super) fn tell(&self, cx: &mut Context, to: WorkerIndex, aside: &Aside) {
        let (from, step) = (self.me, StepId { view: self.view.number, epoch: 0, step: 0 });
        let bytes = postcard::to_stdvec(aside).expect("a vector takes any write").into();
        let facts = StepFacts { engine: Facts::default(), agenda: Default::default() };
        let parcels = vec![Parcel { from, to, bytes }];
        cx.effects.push_back(Effect::Send(Frame { step, hop: Hop::Aside, from, to, facts, parcels }));
    }

    pub(super) fn pass_down(&self, cx: &mut Context, offset: u64, bytes: &Bytes) {
        let hubs = if self.me == 0 && crate::trial::is_on('A') { self.routes.receivers(Hop::Row) } else { &[] };
        for &to in hubs.iter().chain(self.routes.receivers(Hop::FromHub)) {
            self.tell(cx, to, &Aside::Control(offset, bytes.clone()));
        }
    }
}
