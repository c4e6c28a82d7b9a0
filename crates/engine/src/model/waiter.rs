//! The attempts that expect an answer, and what an epoch tells them.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::model::encoding::append;
use crate::model::reply::SAME_ANSWER;
use crate::tuning::TUNING;
use crate::{Answer, GatewayId, Reservation};

/// Tells a repeated call from another call with the same ID.
pub(crate) type Fingerprint = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Waiter {
    pub(crate) gateway: GatewayId,
    pub(crate) ticket: u64,
    /// Of its call, or `None` for a lookup.
    pub(crate) fingerprint: Option<Fingerprint>,
}

/// Room for a few replies, so that a frame does not grow from nothing in each epoch.
const FIRST_BYTES: usize = 512;

/// Frames of encoded [`Reply`](crate::Reply)s.
pub(crate) struct Answers {
    open: BTreeMap<GatewayId, Vec<u8>>,
    full: Vec<(GatewayId, Bytes)>,
    /// By gateway and ID.
    repeats: BTreeMap<(GatewayId, Vec<u8>), Repeats>,
    room: Reservation,
}

/// A frame with one copy of a large reply, and the tickets of all the attempts that asked for it.
struct Repeats {
    frame: Vec<u8>,
    _room: Reservation,
}

impl AsRef<[u8]> for Repeats {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

impl Answers {
    pub(crate) fn new(room: Reservation) -> Self {
        Self { open: BTreeMap::new(), full: Vec::new(), repeats: BTreeMap::new(), room }
    }

    pub(crate) fn send(&mut self, waiter: Waiter, answer: &Answer) {
        append(self.begin(waiter), answer);
    }

    /// Answers from a recorded reply, whatever its size. The epoch's own budget bounds new replies.
    pub(crate) fn first(&mut self, waiter: Waiter, reply: &[u8]) {
        match answer_for(waiter, reply) {
            Some(answer) => self.begin(waiter).extend_from_slice(answer),
            None => self.send(waiter, &Answer::IdReused),
        }
    }

    /// Answers from the recorded reply of `id`, if there is room for it.
    pub(crate) fn repeat(&mut self, waiter: Waiter, id: &[u8], reply: &[u8]) {
        let large = answer_for(waiter, reply).filter(|answer| !self.room.is_small(answer.len()));
        let Some(answer) = large else { return self.first(waiter, reply) };
        let key = (waiter.gateway, id.to_vec());
        if let Some(Repeats { frame, .. }) = self.repeats.get_mut(&key) {
            return append(frame, &(waiter.ticket, SAME_ANSWER));
        }
        let mut room = self.room.clone();
        if !room.resize(answer.len()) {
            return self.send(waiter, &Answer::SendAgain);
        }
        let mut frame = Vec::new();
        append(&mut frame, &waiter.ticket);
        frame.extend_from_slice(answer);
        self.repeats.insert(key, Repeats { frame, _room: room });
    }

    /// Large repeats come first, so that a gateway has them before it is told to send others again.
    pub(crate) fn finish(self) -> Vec<(GatewayId, Bytes)> {
        let repeats = self.repeats.into_iter().map(|(key, it)| (key.0, Bytes::from_owner(it)));
        let open = self.open.into_iter().map(|(gateway, frame)| (gateway, frame.into()));
        repeats.chain(self.full).chain(open).collect()
    }

    fn begin(&mut self, waiter: Waiter) -> &mut Vec<u8> {
        let frame =
            self.open.entry(waiter.gateway).or_insert_with(|| Vec::with_capacity(FIRST_BYTES));
        if frame.len() >= TUNING.replies.frame_bytes {
            self.full.push((waiter.gateway, std::mem::take(frame).into()));
        }
        append(frame, &waiter.ticket);
        frame
    }
}

/// A recorded reply is a fingerprint, then an encoded answer. `None` if it is another call's.
fn answer_for(waiter: Waiter, reply: &[u8]) -> Option<&[u8]> {
    let (fingerprint, answer) = reply.split_first_chunk().expect("a recorded reply");
    waiter.fingerprint.is_none_or(|other| other == *fingerprint).then_some(answer)
}

/// Whether an engine could have recorded this reply.
pub(crate) fn is_reply(reply: &[u8]) -> bool {
    let answer = reply.get(size_of::<Fingerprint>()..).map(postcard::take_from_bytes::<Answer>);
    matches!(answer, Some(Ok((_, []))))
}
