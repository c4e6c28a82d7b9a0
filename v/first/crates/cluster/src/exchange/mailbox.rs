//! Frames that have arrived and are not used yet.

use std::collections::BTreeMap;

use epochwright_engine::{Epoch, WorkerIndex};

use super::{Frame, Hop, StepId};
use crate::ViewNumber;

/// It outlives views, because a peer may read a new view, and begin, before this worker has.
///
/// It is bounded: peers run at most a step ahead, and of the views not read yet only the newest is
/// kept, since the others are over.
pub(crate) struct Mailbox<F> {
    /// By step, hop, receiver and sender. A frame meant for an earlier process at this address has
    /// another receiver, and is never taken.
    frames: BTreeMap<(StepId, Hop, WorkerIndex, WorkerIndex), Frame<F>>,
    /// Frames up to this hop are late, or repeats.
    done: (StepId, Hop),
    newest_view: ViewNumber,
}

impl<F> Default for Mailbox<F> {
    fn default() -> Self {
        Self { frames: BTreeMap::new(), done: (StepId::default(), Hop::Row), newest_view: 0 }
    }
}

impl<F> Mailbox<F> {
    pub(crate) fn put(&mut self, frame: Frame<F>) {
        let (view, present) = (frame.step.view, self.done.0.view);
        if view > self.newest_view {
            self.newest_view = view;
            self.frames.retain(|(step, ..), _| step.view == present);
        }
        if (frame.step, frame.hop) > self.done && (view == present || view == self.newest_view) {
            self.frames.insert((frame.step, frame.hop, frame.to, frame.from), frame);
        }
    }

    /// Forgets the views before `view`.
    pub(crate) fn enter(&mut self, view: ViewNumber) {
        self.finish(StepId { view, ..StepId::default() }, Hop::Row);
    }

    /// Whether some peer has begun `epoch`.
    pub(crate) fn has_begun(&self, view: ViewNumber, epoch: Epoch) -> bool {
        self.frames.keys().any(|(step, ..)| (step.view, step.epoch) == (view, epoch))
    }

    /// Takes a hop's frames, once all are here.
    pub(super) fn take(
        &mut self,
        step: StepId,
        hop: Hop,
        me: WorkerIndex,
        senders: &[WorkerIndex],
    ) -> Option<Vec<Frame<F>>> {
        let keys = || senders.iter().map(|&from| (step, hop, me, from));
        if !keys().all(|key| self.frames.contains_key(&key)) {
            return None;
        }
        let frames = keys().map(|key| self.frames.remove(&key)).collect();
        self.finish(step, hop);
        frames
    }

    fn finish(&mut self, step: StepId, hop: Hop) {
        self.done = self.done.max((step, hop));
        self.frames.retain(|&(step, hop, ..), _| (step, hop) > self.done);
    }
}
