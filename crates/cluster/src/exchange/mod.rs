//! The exchange: one step's all-to-all delivery, which is also its barrier.
//!
//! A step takes up to four hops ([`Routes`]). Each machine's hub collects the message batches of
//! its spokes. The hubs form a grid, and each hub sends all batches for a column to one relay in
//! that column. Each relay distributes them within its column, and each hub passes them to its
//! spokes. Up to 24 or 32 machines form one row, so a step then crosses the network once. Every
//! frame also has a step summary, and summaries are merged along the way.
//!
//! - Every message batch reaches its worker, and every worker's summary is merged, exactly once.
//! - A step completes only after every worker has begun it, so no two are more than a step apart.
//! - A peer can therefore lack only frames of the last two steps. Those are kept, and sent again
//!   when a link comes back. The [`Mailbox`] ignores duplicates.
//!
//! A *hand-out* is one hop within each machine, from the workers that read input straight to the others. It is no
//! barrier, has no summary, and does not count among those two steps.
//!
//! Nothing here times out. Each worker reports its [`Wait`], and the coordinators remove a peer that
//! holds up the others.

mod frame;
mod mailbox;
mod routes;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use epochwright_engine::{PeerBatch, WorkerIndex};

pub use frame::{Frame, Hop, MessageBatch, StepId};
pub(crate) use mailbox::Mailbox;
pub(crate) use routes::Gathering;
pub use routes::Routes;

use crate::{Position, Wait};

/// A summary that can be merged in any order and grouping.
pub(crate) trait Merge: Clone {
    fn merge(&mut self, other: &Self);
}

/// What a completed step brought.
pub(crate) struct Delivery<F> {
    /// In order of sender.
    pub(crate) message_batches: Vec<PeerBatch>,
    pub(crate) summary: F,
}

/// One worker's end of the exchange, in one view.
pub(crate) struct Exchange<F> {
    routes: Routes,
    waiting: Option<Waiting<F>>,
    /// Oldest first, from the last two steps.
    sent: Vec<Frame<F>>,
    /// The last step that it has begun, apart from hand-outs.
    last_barrier: StepId,
    /// The last hop whose frames were sent.
    position: Option<Position>,
}

/// A hop that is waiting for frames, with what this worker has received so far.
struct Waiting<F> {
    step: StepId,
    hop: Hop,
    message_batches: Vec<MessageBatch>,
    summary: Arc<F>,
}

impl<F: Merge> Exchange<F> {
    pub(crate) fn new(routes: Routes) -> Self {
        Self {
            routes,
            waiting: None,
            sent: Vec::new(),
            last_barrier: StepId::default(),
            position: None,
        }
    }

    /// Begins a step, with at most one message batch for each worker.
    pub(crate) fn begin_step(
        &mut self,
        step: StepId,
        message_batches: Vec<PeerBatch>,
        summary: F,
        mut send: impl FnMut(Frame<F>),
    ) {
        assert!(self.waiting.is_none(), "a step began before the last one completed");
        self.sent.retain(|frame| frame.step >= self.last_barrier);
        let follows_hand_out = self.position.is_some_and(|(last, _)| last.is_hand_out());
        if step.is_hand_out() {
            let is_near = |(to, _): &PeerBatch| self.routes.hands_out_to(*to);
            assert!(message_batches.iter().all(is_near), "a hand-out would not reach a call's root");
        } else {
            self.last_barrier = step;
        }

        let (from, summary) = (self.routes.me(), Arc::new(summary));
        let message_batches = message_batches.into_iter().filter(|(_, bytes)| !bytes.is_empty());
        let message_batches =
            message_batches.map(|(to, bytes)| MessageBatch { from, to, bytes }).collect();
        let direct = crate::flip::at(step.epoch, crate::flip::DIRECT);
        if step.step == 1 && !follows_hand_out || step.step == 0 && !direct {
            // Spokes hear only from their hub, so this frame tells them that an epoch has begun.
            for &to in self.routes.senders(Hop::ToHub) {
                let (hop, summary) = (Hop::ToHub, summary.clone());
                let wake_up = Frame { step, hop, from, to, summary, message_batches: Vec::new() };
                self.sent.push(wake_up.clone());
                send(wake_up);
            }
        }
        let hop = if step.is_hand_out() && direct { Hop::HandOut } else { Hop::ToHub };
        self.forward(Waiting { step, hop, message_batches, summary }, &mut send);
    }

    /// Completes every hop but the last whose frames have all arrived, and forwards their batches.
    pub(crate) fn relay(&mut self, mailbox: &mut Mailbox<F>, mut send: impl FnMut(Frame<F>)) {
        while let Some(&Waiting { hop, step, .. }) = self.waiting.as_ref()
            && let Some(next) = hop.next().map(|it| if step.is_hand_out() { Hop::FromHub } else { it })
            && let Some(held) = self.receive(hop, mailbox)
        {
            self.forward(Waiting { hop: next, ..held }, &mut send);
        }
    }

    /// Completes the step, once the last hop's frames have arrived.
    pub(crate) fn deliver(&mut self, mailbox: &mut Mailbox<F>) -> Option<Delivery<F>> {
        let last = self.waiting.as_ref().map(|it| it.hop).filter(|hop| hop.next().is_none())?;
        let held = self.receive(last, mailbox)?;
        let mut message_batches =
            Vec::from_iter(held.message_batches.into_iter().map(|it| (it.from, it.bytes)));
        message_batches.sort_unstable_by_key(|(from, _)| *from);
        Some(Delivery { message_batches, summary: Arc::unwrap_or_clone(held.summary) })
    }

    /// The frames that `peer` may still lack.
    pub(crate) fn sent_to(&self, peer: WorkerIndex) -> impl Iterator<Item = &Frame<F>> {
        self.sent.iter().filter(move |frame| frame.to == peer)
    }

    pub(crate) fn routes(&self) -> &Routes {
        &self.routes
    }

    pub(crate) fn position(&self) -> Option<Position> {
        self.position
    }

    /// The frames that keep the step from going on, if any.
    pub(crate) fn wait(&self, mailbox: &Mailbox<F>) -> Option<Wait> {
        let (at, mut missing) = self.missing(mailbox)?;
        let first = missing.next()?;
        Some(Wait::Frames { at, from: [first, missing.next_back().unwrap_or(first)] })
    }

    /// The hop that is waiting, and the peers whose frames it lacks, in ascending order.
    pub(crate) fn missing(
        &self,
        mailbox: &Mailbox<F>,
    ) -> Option<(Position, impl DoubleEndedIterator<Item = WorkerIndex>)> {
        let Waiting { step, hop, .. } = *self.waiting.as_ref()?;
        let is_missing = move |from: &WorkerIndex| !mailbox.has(step, hop, self.routes.me(), *from);
        Some(((step, hop), self.routes.senders(hop).iter().copied().filter(is_missing)))
    }

    fn receive(&mut self, hop: Hop, mailbox: &mut Mailbox<F>) -> Option<Waiting<F>> {
        let step = self.waiting.as_ref().filter(|held| held.hop == hop)?.step;
        let frames = mailbox.take(step, hop, self.routes.me(), self.routes.senders(hop))?;
        let mut held = self.waiting.take()?;
        for frame in frames {
            match hop {
                // The hub has already merged this worker's summary.
                Hop::FromHub => held.summary = frame.summary,
                Hop::HandOut => {}
                _ => Arc::make_mut(&mut held.summary).merge(&frame.summary),
            }
            held.message_batches.extend(frame.message_batches);
        }
        Some(held)
    }

    /// Sends one hop's frames, and keeps the batches that do not move in that hop.
    fn forward(&mut self, mut held: Waiting<F>, mut send: impl FnMut(Frame<F>)) {
        let (step, hop, from) = (held.step, held.hop, self.routes.me());
        let receivers = self.routes.receivers(hop);
        let mut loads = vec![Vec::new(); receivers.len()];
        for message_batch in std::mem::take(&mut held.message_batches) {
            match receivers.binary_search(&self.routes.next(hop, message_batch.to)) {
                Ok(receiver) => loads[receiver].push(message_batch),
                Err(_) => held.message_batches.push(message_batch),
            }
        }
        for (&to, message_batches) in receivers.iter().zip(loads) {
            let frame =
                Frame { step, hop, from, to, summary: held.summary.clone(), message_batches };
            self.sent.push(frame.clone());
            send(frame);
        }
        (self.waiting, self.position) = (Some(held), Some((step, hop)));
    }
}
