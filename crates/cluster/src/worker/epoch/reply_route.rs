//! How an epoch's replies reach the gateways: in one message from each machine to each gateway.
//!
//! A message between machines costs about the same whatever its size, and one thread of a gateway
//! reads them all. So spokes give their replies to their hub, which sends them once it has those of
//! every spoke. That hop costs no time, since the epoch's cut has much further to go.
//!
//! Nothing waits for a spoke whose message is lost: the hub sends what it has when it reads the cut,
//! and passes on at once whatever comes later. A gateway asks again for replies that never come.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use bytes::Bytes;
use epochwright_engine::{CallReport, GatewayId, WorkerIndex};

use super::read_queue::ReadQueue;
use crate::worker::peer_message::{Payload, PeerMessage};
use crate::worker::{Context, Effect};
use crate::{EpochAttempt, Routes, TakenRecord, View};

/// A longer frame is worth a message of its own, and would keep the hub busy with copying.
const MAX_GATHERED_BYTES: usize = 64 << 10;

pub(crate) type ReplyFrames = Vec<(GatewayId, Bytes)>;

/// Replies that gateways must [hold](crate::HeldReplies) until the attempt's cut is accepted.
pub struct Replies {
    pub attempt: EpochAttempt,
    pub frames: ReplyFrames,
    /// The calls that gateways trace. Their spans must be sent before the replies.
    pub traced: Vec<CallReport>,
    /// Their gateways need these before they release the epoch's replies, whichever machine sends those.
    pub taken: Vec<TakenRecord>,
}

pub(crate) struct ReplyRoute {
    /// This worker's hub and its incarnation, unless it is a hub itself.
    hub: Option<(WorkerIndex, u64)>,
    spokes: usize,
    unconfirmed: BTreeMap<EpochAttempt, Gathered>,
}

#[derive(Default)]
struct Gathered {
    /// How many workers' replies have been added.
    workers: usize,
    unsent: BTreeMap<GatewayId, Vec<u8>>,
    taken: Vec<TakenRecord>,
    /// The gateways to which this worker sends replies of the epoch.
    gateways: BTreeSet<GatewayId>,
}

impl Gathered {
    fn send(&mut self, cx: &mut Context, attempt: EpochAttempt) {
        let frames = take(&mut self.unsent).into_iter().map(|(to, it)| (to, it.into())).collect();
        reply(cx, Replies { attempt, frames, traced: Vec::new(), taken: take(&mut self.taken) });
    }
}

impl ReplyRoute {
    pub(crate) fn new(view: &View, me: WorkerIndex) -> Self {
        let routes = Routes::of(view, me);
        let hub = Some(routes.hub()).filter(|hub| *hub != me);
        Self {
            hub: hub.map(|hub| (hub, view.members[usize::from(hub)].incarnation)),
            spokes: routes.spokes().len(),
            unconfirmed: BTreeMap::new(),
        }
    }

    /// Takes this worker's replies when an epoch ends.
    pub(crate) fn send(
        &mut self,
        cx: &mut Context,
        attempt: EpochAttempt,
        frames: ReplyFrames,
        calls: &[CallReport],
        reads: &ReadQueue,
    ) {
        let traced = Vec::from_iter(calls.iter().filter(|it| !it.tracers.is_empty()).cloned());
        let is_alone = self.hub.is_none() && self.spokes == 0;
        // A gateway may have sent its reads here because it cannot reach the hub.
        let (direct, gathered): (ReplyFrames, _) = frames.into_iter().partition(|(to, frame)| {
            is_alone
                || !traced.is_empty()
                || frame.len() > MAX_GATHERED_BYTES
                || reads.came_from(*to)
        });
        let gateways = direct.iter().map(|(gateway, _)| *gateway);
        self.unconfirmed.entry(attempt).or_default().gateways.extend(gateways);
        let taken = if is_alone { take(&mut cx.taken) } else { Vec::new() };
        reply(cx, Replies { attempt, frames: direct, traced, taken });
        let taken = take(&mut cx.taken);
        match self.hub {
            Some((to, incarnation)) => {
                let payload = Payload::Replies { attempt, frames: gathered, taken };
                cx.effects.push_back(Effect::SendMessage(PeerMessage { to, incarnation, payload, can_wait: true }));
            }
            None => self.gather(cx, attempt, gathered, taken),
        }
    }

    /// Takes the replies of this hub or one of its spokes, for an epoch that it has yet to confirm.
    pub(crate) fn gather(
        &mut self,
        cx: &mut Context,
        attempt: EpochAttempt,
        frames: ReplyFrames,
        taken: Vec<TakenRecord>,
    ) {
        let gathered = self.unconfirmed.entry(attempt).or_default();
        gathered.taken.extend(taken);
        for (gateway, frame) in frames {
            gathered.gateways.insert(gateway);
            gathered.unsent.entry(gateway).or_default().extend_from_slice(&frame);
        }
        gathered.workers += 1;
        if gathered.workers > self.spokes {
            gathered.send(cx, attempt);
        }
    }

    /// Call it once the attempt's cut is accepted.
    pub(crate) fn confirm(&mut self, cx: &mut Context, attempt: EpochAttempt) {
        let mut gathered = self.unconfirmed.remove(&attempt).expect("this worker ran the epoch");
        gathered.send(cx, attempt);
        confirm(cx, attempt, gathered.gateways);
    }
}

/// Sends replies that are not gathered: those of a replay, and those of a spoke that was late.
pub(crate) fn pass_on(
    cx: &mut Context,
    attempt: EpochAttempt,
    frames: ReplyFrames,
    is_accepted: bool,
) {
    let gateways = frames.iter().map(|(gateway, _)| *gateway).filter(|_| is_accepted).collect();
    reply(cx, Replies { attempt, frames, traced: Vec::new(), taken: Vec::new() });
    confirm(cx, attempt, gateways);
}

fn reply(cx: &mut Context, replies: Replies) {
    if !(replies.frames.is_empty() && replies.taken.is_empty()) {
        cx.effects.push_back(Effect::Reply(replies));
    }
}

fn confirm(cx: &mut Context, attempt: EpochAttempt, gateways: BTreeSet<GatewayId>) {
    if !gateways.is_empty() {
        cx.effects.push_back(Effect::Confirm { attempt, gateways: Vec::from_iter(gateways) });
    }
}
