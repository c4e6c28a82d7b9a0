//! Writing a step's message batches, and reading them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::encoding::append;
use crate::tuning::TUNING;
use crate::{Outbox, PeerBatch, StepSummary, WorkerIndex};

/// An outbox that is being filled. The type of the messages depends on the phase, which all workers
/// share.
///
/// In a large cluster a worker has one message or none for most others. So all of a step's batches share
/// one allocation, and an empty one is never made.
pub(crate) struct OutboxBuilder {
    workers: u16,
    /// The messages in the order in which they were sent.
    bytes: Vec<u8>,
    /// Each one's place in `batches`, and its length.
    messages: Vec<(u16, usize)>,
    /// Each receiver so far, and the length of its messages.
    batches: Vec<(WorkerIndex, usize)>,
    /// By worker, its place in that list. Empty until the first message.
    places: Vec<u16>,
    pub(crate) summary: StepSummary,
}

const USUAL_MESSAGE_BYTES: usize = 48;
const NO_PLACE: u16 = u16::MAX;

impl OutboxBuilder {
    pub(crate) fn new(workers: u16) -> Self {
        let (bytes, messages, batches, places, summary) = Default::default();
        Self { workers, bytes, messages, batches, places, summary }
    }

    pub(crate) fn send(&mut self, to: WorkerIndex, message: &impl Serialize) {
        let (place, start) = (self.place(to), self.bytes.len());
        append(&mut self.bytes, message);
        let length = self.bytes.len() - start;
        self.batches[usize::from(place)].1 += length;
        self.messages.push((place, length));
    }

    #[inline]
    fn place(&mut self, to: WorkerIndex) -> u16 {
        if self.places.is_empty() {
            self.open();
        }
        let place = &mut self.places[usize::from(to)];
        if *place == NO_PLACE {
            *place = self.batches.len() as u16;
            self.batches.push((to, 0));
        }
        *place
    }

    #[cold]
    fn open(&mut self) {
        let messages = TUNING.commit.usual_step_bytes / USUAL_MESSAGE_BYTES;
        self.places = vec![NO_PLACE; self.workers.into()];
        self.bytes = Vec::with_capacity(TUNING.commit.usual_step_bytes);
        self.messages = Vec::with_capacity(messages);
        self.batches = Vec::with_capacity(messages.min(self.workers.into()));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.summary == StepSummary::default()
    }

    pub(crate) fn finish(mut self) -> Outbox {
        if self.messages.len() > self.batches.len() && self.batches.len() > 1 {
            self.bytes = self.by_receiver();
        }
        let mut rest = Bytes::from(self.bytes);
        let mut message_batches =
            Vec::from_iter(self.batches.iter().map(|&(to, length)| (to, rest.split_to(length))));
        message_batches.sort_unstable_by_key(|(to, _)| *to);
        Outbox { message_batches, summary: self.summary }
    }

    /// The batches, end to end.
    fn by_receiver(&self) -> Vec<u8> {
        let mut sorted = vec![0; self.bytes.len()];
        let (mut free, mut unsorted) = (&mut sorted[..], &self.bytes[..]);
        let mut rooms = Vec::from_iter(
            self.batches
                .iter()
                .map(|&(_, length)| free.split_off_mut(..length).expect("the lengths add up")),
        );
        for &(place, length) in &self.messages {
            let room = rooms[usize::from(place)].split_off_mut(..length);
            let (room, message) =
                room.zip(unsorted.split_off(..length)).expect("the lengths add up");
            room.copy_from_slice(message);
        }
        sorted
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
    bytes.sum::<usize>() / USUAL_MESSAGE_BYTES
}
