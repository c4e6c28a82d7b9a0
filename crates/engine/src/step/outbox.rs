//! Writing a step's message batches, and reading them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::encoding::{append, read_all};
use crate::tuning::TUNING;
use crate::{Outbox, StepSummary, WorkerIndex};

/// An outbox that is being filled. The type of the messages depends on the phase, which all workers
/// share.
pub(crate) struct OutboxBuilder {
    message_batches: Vec<Vec<u8>>,
    pub(crate) summary: StepSummary,
}

impl OutboxBuilder {
    pub(crate) fn new(workers: u16) -> Self {
        Self { message_batches: vec![Vec::new(); workers.into()], summary: StepSummary::default() }
    }

    pub(crate) fn send(&mut self, to: WorkerIndex, message: &impl Serialize) {
        let (workers, message_batch) =
            (self.message_batches.len(), &mut self.message_batches[usize::from(to)]);
        if message_batch.is_empty() {
            message_batch.reserve(TUNING.commit.usual_step_bytes / workers);
        }
        append(message_batch, message);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.message_batches.iter().all(Vec::is_empty) && self.summary == StepSummary::default()
    }

    pub(crate) fn finish(self) -> Outbox {
        Outbox {
            message_batches: self.message_batches.into_iter().map(Bytes::from).collect(),
            summary: self.summary,
        }
    }
}

/// Every message of a step, with its sender.
pub(crate) fn messages<'a, M: Deserialize<'a>>(
    message_batches: &'a [Bytes],
) -> impl Iterator<Item = (WorkerIndex, M)> {
    (0..)
        .zip(message_batches)
        .flat_map(|(from, message_batch)| read_all(message_batch).map(move |item| (from, item)))
}

/// An estimate of the number of messages, for reserving capacity.
pub(crate) fn likely_messages(message_batches: &[Bytes]) -> usize {
    message_batches.iter().map(|message_batch| message_batch.len().min(1 << 20) / 48).sum()
}
