//! The attempts that expect an answer, and what an epoch tells them.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::post::append;
use crate::{Answer, GatewayId};

/// Attempts with one ID beyond this many do not wait past their epoch. Their gateways ask again.
pub(crate) const MOST_WAITERS: usize = 64;

/// Tells a repeated call from another call with the same ID.
pub(crate) type Fingerprint = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Waiter {
    pub(crate) gateway: GatewayId,
    pub(crate) ticket: u64,
    /// Of its call, or `None` for a lookup.
    pub(crate) fingerprint: Option<Fingerprint>,
}

/// Encoded [`Reply`](crate::Reply)s, by gateway.
#[derive(Default)]
pub(crate) struct Answers(BTreeMap<GatewayId, Vec<u8>>);

impl Answers {
    pub(crate) fn send(&mut self, waiter: Waiter, answer: &Answer) {
        append(self.begin(waiter), answer);
    }

    /// Answers from a recorded reply: a fingerprint, then an encoded answer.
    pub(crate) fn repeat(&mut self, waiter: Waiter, reply: &[u8]) {
        let (fingerprint, answer) = reply.split_first_chunk().expect("a recorded reply");
        match waiter.fingerprint {
            Some(other) if other != *fingerprint => self.send(waiter, &Answer::IdReused),
            _ => self.begin(waiter).extend_from_slice(answer),
        }
    }

    pub(crate) fn finish(self) -> Vec<(GatewayId, Bytes)> {
        self.0.into_iter().map(|(gateway, bytes)| (gateway, bytes.into())).collect()
    }

    fn begin(&mut self, waiter: Waiter) -> &mut Vec<u8> {
        let buffer = self.0.entry(waiter.gateway).or_default();
        append(buffer, &waiter.ticket);
        buffer
    }
}
