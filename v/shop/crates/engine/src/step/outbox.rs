//! Writing a step's message batches, and reading them.

use bytes::BytesMut;
use serde::{Deserialize, Serialize};

use crate::model::encoding::append;
use crate::tuning::TUNING;
use crate::{Outbox, PeerBatch, StepSummary, WorkerIndex};

/// An outbox that is being filled. The type of the messages depends on the phase, which all workers
/// share.
///
/// In a large cluster a worker has one message or none for most others. So an engine keeps its builder
/// and the buffers in it, a step's short batches share one allocation, and an empty one is never made.
#[derive(Default)]
pub(crate) struct OutboxBuilder {
    /// By worker.
    buffers: Vec<Vec<u8>>,
    /// The workers whose buffers are not empty.
    receivers: Vec<WorkerIndex>,
    pub(crate) summary: StepSummary,
}

impl OutboxBuilder {
    pub(crate) fn new(workers: u16) -> Self {
        Self { buffers: vec![Vec::new(); workers.into()], ..Self::default() }
    }

    pub(crate) fn send(&mut self, to: WorkerIndex, message: &impl Serialize) {
        let (workers, buffer) = (self.buffers.len(), &mut self.buffers[usize::from(to)]);
        if buffer.is_empty() {
            buffer.reserve(TUNING.commit.usual_step_bytes / workers);
            self.receivers.push(to);
        }
        append(buffer, message);
    }

    /// Replaces each batch so far with what `write` makes of it.
    pub(crate) fn wrap(&mut self, write: impl Fn(&mut Vec<u8>, &[u8])) {
        let mut plain = Vec::new();
        for &to in &self.receivers {
            let buffer = &mut self.buffers[usize::from(to)];
            plain.clear();
            plain.append(buffer);
            write(buffer, &plain);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.receivers.is_empty() && self.summary == StepSummary::default()
    }

    /// Leaves it empty, for the next step.
    pub(crate) fn finish(&mut self) -> Outbox {
        let Self { buffers, receivers, summary } = self;
        receivers.sort_unstable();
        let is_short = |length: &usize| *length <= TUNING.commit.max_reused_bytes;
        let lengths = receivers.iter().map(|to| buffers[usize::from(*to)].len());
        let mut short = BytesMut::with_capacity(lengths.filter(is_short).sum());
        let message_batches = Vec::from_iter(receivers.drain(..).map(|to| {
            let buffer = &mut buffers[usize::from(to)];
            if !is_short(&buffer.len()) {
                return (to, std::mem::take(buffer).into());
            }
            short.extend_from_slice(buffer);
            buffer.clear();
            (to, short.split().freeze())
        }));
        Outbox { message_batches, summary: std::mem::take(summary) }
    }
}

/// Every message of a step, with its sender. They borrow their bytes from the batches.
pub(crate) fn messages<'a, M: Deserialize<'a>>(
    message_batches: &'a [PeerBatch],
) -> impl Iterator<Item = (WorkerIndex, M)> {
    // `flat_map` would move each message through several `Option`s, which costs more than decoding it.
    let (mut batches, mut from, mut rest) = (message_batches.iter(), 0, &[][..]);
    std::iter::from_fn(move || {
        while rest.is_empty() {
            (from, rest) = batches.next().map(|(from, batch)| (*from, &batch[..]))?;
        }
        let mut decoder = postcard::Deserializer::from_bytes(rest);
        let message = M::deserialize(&mut decoder).expect("bytes from another engine");
        rest = decoder.finalize().expect("a slice has a rest");
        Some((from, message))
    })
}

/// An estimate of the number of messages, for reserving capacity.
pub(crate) fn likely_messages(message_batches: &[PeerBatch]) -> usize {
    let bytes = message_batches.iter().map(|(_, message_batch)| message_batch.len().min(1 << 20));
    bytes.sum::<usize>() / 48
}
