//! Writing a step's message batches, and reading them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::encoding::append;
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

/// Every message of a step, with its sender. They borrow their bytes from the batches.
pub(crate) fn messages<'a, M: Deserialize<'a>>(
    message_batches: &'a [Bytes],
) -> impl Iterator<Item = (WorkerIndex, M)> {
    // `flat_map` would move each message through several `Option`s, which costs more than decoding it.
    let (mut batches, mut from, mut rest) = ((0..).zip(message_batches), 0, &[][..]);
    std::iter::from_fn(move || {
        while rest.is_empty() {
            (from, rest) = batches.next().map(|(from, batch)| (from, &batch[..]))?;
        }
        let mut decoder = postcard::Deserializer::from_bytes(rest);
        let message = M::deserialize(&mut decoder).expect("bytes from another engine");
        rest = decoder.finalize().expect("a slice has a rest");
        Some((from, message))
    })
}

/// An estimate of the number of messages, for reserving capacity.
pub(crate) fn likely_messages(message_batches: &[Bytes]) -> usize {
    message_batches.iter().map(|message_batch| message_batch.len().min(1 << 20) / 48).sum()
}
