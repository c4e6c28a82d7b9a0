//! The exchange: one step's all-to-all delivery, which is also its barrier.
//!
//! A step takes two hops. In the first a worker sends, to one relay in each column of the grid, its
//! parcels for that whole column. In the second each relay passes them up and down its column. A
//! small cluster is one row, so that the second hop has nobody to talk to. Facts ride on every
//! frame and are merged along the way.
//!
//! - Every parcel reaches its worker, and every worker's facts are merged, exactly once.
//! - A step completes only after every worker has begun it, so no two are more than a step apart.
//! - Hence a peer can only lack frames of the last two steps. Those are kept, and sent again when a
//!   link comes back; the [`Mailbox`] ignores what it has had.
//!
//! Nothing here times out. A peer that stays silent is for the coordinators to remove.

mod frame;
mod mailbox;
mod routes;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use epochwright_engine::WorkerIndex;

pub use frame::{Frame, Hop, Parcel, StepId};
pub(crate) use mailbox::Mailbox;
pub use routes::Routes;

/// Facts that can be combined in any order and grouping.
pub(crate) trait Merge: Clone {
    fn merge(&mut self, other: &Self);
}

/// What a completed step brought.
pub(crate) struct Delivery<F> {
    /// By sender.
    pub(crate) parcels: Vec<Bytes>,
    pub(crate) facts: F,
}

/// One worker's end of the exchange, in one view.
pub(crate) struct Exchange<F> {
    routes: Routes,
    waiting: Option<Waiting<F>>,
    /// Oldest first, from the last two steps.
    sent: Vec<Frame<F>>,
}

/// A hop that lacks frames, with what this worker holds so far.
struct Waiting<F> {
    step: StepId,
    hop: Hop,
    parcels: Vec<Parcel>,
    facts: F,
}

impl<F: Merge> Exchange<F> {
    pub(crate) fn new(routes: Routes) -> Self {
        Self { routes, waiting: None, sent: Vec::new() }
    }

    /// Begins a step, with one parcel for each worker.
    pub(crate) fn post(
        &mut self,
        step: StepId,
        parcels: Vec<Bytes>,
        facts: F,
        send: impl FnMut(Frame<F>),
    ) {
        assert!(self.waiting.is_none(), "a step began before the last one completed");
        assert_eq!(parcels.len(), usize::from(self.routes.workers()));
        let previous = self.sent.last().map(|frame| frame.step);
        self.sent.retain(|frame| Some(frame.step) == previous);

        let from = self.routes.me();
        let parcels = (0..).zip(parcels).filter(|(_, bytes)| !bytes.is_empty());
        let parcels = parcels.map(|(to, bytes)| Parcel { from, to, bytes }).collect();
        self.forward(Waiting { step, hop: Hop::Row, parcels, facts }, send);
    }

    /// Passes on the first hop's parcels, once they are all here.
    pub(crate) fn relay(&mut self, mailbox: &mut Mailbox<F>, send: impl FnMut(Frame<F>)) {
        if let Some(held) = self.gather(Hop::Row, mailbox) {
            self.forward(Waiting { hop: Hop::Column, ..held }, send);
        }
    }

    /// Completes the step, once the second hop's parcels are all here.
    pub(crate) fn deliver(&mut self, mailbox: &mut Mailbox<F>) -> Option<Delivery<F>> {
        let held = self.gather(Hop::Column, mailbox)?;
        let mut parcels = vec![Bytes::new(); self.routes.workers().into()];
        for parcel in held.parcels {
            parcels[usize::from(parcel.from)] = parcel.bytes;
        }
        Some(Delivery { parcels, facts: held.facts })
    }

    /// The frames that `peer` may still lack.
    pub(crate) fn sent_to(&self, peer: WorkerIndex) -> impl Iterator<Item = &Frame<F>> {
        self.sent.iter().filter(move |frame| frame.to == peer)
    }

    fn gather(&mut self, hop: Hop, mailbox: &mut Mailbox<F>) -> Option<Waiting<F>> {
        let step = self.waiting.as_ref().filter(|held| held.hop == hop)?.step;
        let frames = mailbox.take(step, hop, self.routes.me(), self.routes.senders(hop))?;
        let mut held = self.waiting.take()?;
        for frame in frames {
            held.facts.merge(&frame.facts);
            held.parcels.extend(frame.parcels);
        }
        Some(held)
    }

    /// Sends one hop's frames, and keeps the parcels that need not move in it.
    fn forward(&mut self, mut held: Waiting<F>, mut send: impl FnMut(Frame<F>)) {
        let (step, hop, from) = (held.step, held.hop, self.routes.me());
        let receivers = self.routes.receivers(hop);
        let mut loads = vec![Vec::new(); receivers.len()];
        for parcel in std::mem::take(&mut held.parcels) {
            match receivers.binary_search(&self.routes.next(hop, parcel.to)) {
                Ok(receiver) => loads[receiver].push(parcel),
                Err(_) => held.parcels.push(parcel),
            }
        }
        for (&to, parcels) in receivers.iter().zip(loads) {
            let frame = Frame { step, hop, from, to, facts: held.facts.clone(), parcels };
            self.sent.push(frame.clone());
            send(frame);
        }
        self.waiting = Some(held);
    }
}
