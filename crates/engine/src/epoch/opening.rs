//! The opening: a first step that an epoch takes only if something needs it.
//!
//! The opening takes calls to their roots and to the owners of their IDs, brings copies, and gives all workers
//! the same [`Terms`]. An epoch can do without it if its calls are on their roots' machines already:
//!
//! - Its first exchange is then a *hand-out*, which stays within each machine. It has only transactions.
//! - It runs on the terms that the workers announced in the epoch before.
//! - The requests reach the owners of their IDs beside the visits, and so do the next epoch's terms. A
//!   cancellation then comes with the first pass's announcements.
//! - A deferred call stays with its root, and runs again without copies.
//!
//! Each worker says in an epoch's last step whether the next needs an opening.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::commit::{Context, Message};
use crate::model::expiry;
use crate::step::escrow::Grant;
use crate::step::outbox::OutboxBuilder;
use crate::{Crowded, Epoch, Outbox, PeerBatch, Stamp, StepSummary, WorkerIndex};

/// What all workers have heard before they run an epoch's transactions.
pub(crate) struct Terms {
    pub(crate) stamp: Stamp,
    pub(crate) time_stands_still: bool,
    pub(crate) short_of_memory: bool,
    pub(crate) crowded: Vec<(WorkerIndex, Crowded)>,
    pub(crate) store_is_late: bool,
    /// Some IDs that have no marks have yet to expire.
    pub(crate) has_unmarked: bool,
    pub(crate) grants: Vec<Grant>,
}

impl Terms {
    /// Takes the summary of an epoch's first step across machines.
    pub(crate) fn of(summary: &StepSummary) -> Self {
        let stamp = summary.stamp.expect("worker 0 stamps every epoch");
        Self {
            stamp,
            time_stands_still: summary.time_stands_still,
            short_of_memory: summary.short_of_memory,
            crowded: summary.crowded.clone(),
            store_is_late: summary.store_is_late,
            has_unmarked: summary.unmarked.is_some_and(|it| !expiry::has_passed(it, stamp.time)),
            grants: summary.grants.clone(),
        }
    }

    pub(crate) fn impose(&self, cx: &mut Context) {
        (cx.runner.stamp, cx.runner.time_stands_still) = (self.stamp, self.time_stands_still);
        cx.policy.note_store(self.store_is_late);
        cx.policy.is_short_of_memory = self.short_of_memory;
        cx.policy.all_crowded.clone_from(&self.crowded);
    }

    /// Whether the next epoch may run on them. A grant that is no longer true is revoked, as in any epoch.
    pub(crate) fn may_carry_over(&self) -> bool {
        !(self.time_stands_still || self.short_of_memory || self.store_is_late || self.has_unmarked)
    }

    /// The terms of `epoch`, which has no opening. `last` stamped the epoch before, and `own` is what this worker
    /// is about to announce, which already holds for itself.
    pub(crate) fn carry_over(self, epoch: Epoch, last: Stamp, own: &StepSummary) -> Self {
        assert!(self.may_carry_over(), "an epoch has skipped an opening that it needs");
        let seed = xxh3_64_with_seed(&epoch.to_le_bytes(), self.stamp.seed);
        let stamp = Stamp { time: self.stamp.time.max(last.time), seed };
        Self {
            stamp,
            short_of_memory: own.short_of_memory,
            store_is_late: own.store_is_late,
            ..self
        }
    }
}

/// Sends what an opening would have taken to the owners of IDs. It must come first in the step.
pub(crate) fn send_requests(postponed: &Outbox, cx: &mut Context) {
    assert!(cx.outbox.is_empty(), "the requests do not come first");
    for (to, requests) in &postponed.message_batches {
        cx.outbox.send(*to, &Message::Requests(requests));
    }
}

/// Takes those out of the step's message batches again.
pub(crate) fn take_requests(message_batches: &mut Vec<PeerBatch>) -> Vec<PeerBatch> {
    let mut requests = Vec::new();
    message_batches.retain_mut(|(from, batch)| {
        if let Ok((Message::Requests(some), rest)) = postcard::take_from_bytes(batch) {
            requests.push((*from, batch.slice_ref(some)));
            *batch = batch.slice_ref(rest);
        }
        !batch.is_empty()
    });
    requests
}

/// Ends an epoch's beginning without an opening. `outbox` has its transactions and all that the worker
/// announces, and `requests` has the rest. Returns the hand-out, and what waits for the next step.
pub(crate) fn split(outbox: &mut OutboxBuilder, requests: &mut OutboxBuilder) -> (Outbox, Outbox) {
    requests.summary = std::mem::take(&mut outbox.summary);
    (outbox.finish(), requests.finish())
}
