//! The newest unwritten value of each watch of one response, and their form as server-sent events.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;

use super::Value;
use crate::outcome::{Outcome, write_label};
use crate::tuning::TUNING;

pub(super) struct Mailbox(Mutex<State>);

#[derive(Default)]
struct State {
    slots: Box<[Slot]>,
    is_public: bool,
    /// Those that have a value, oldest first.
    filled: VecDeque<u16>,
    /// How many watches have not ended.
    live: usize,
    /// The rest of an event whose start has been given out.
    large: Option<Bytes>,
    /// It is in its hub's queue, or is resting.
    is_scheduled: bool,
    has_turn: bool,
    /// The connection has yet to write the last part. Any further one could be out of date before it left.
    is_writing: bool,
    waker: Option<Waker>,
}

struct Slot {
    /// Its events up to the end of their ID.
    head: Box<[u8]>,
    value: Option<Arc<Value>>,
}

/// A part of a response, which says when it has been written.
struct Part {
    text: Bytes,
    mailbox: Arc<Mailbox>,
}

impl AsRef<[u8]> for Part {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        let mut state = self.mailbox.0.lock();
        state.is_writing = false;
        if state.has_turn || state.live == 0 {
            state.wake();
        }
    }
}

struct LargeValue(Arc<Value>);

impl AsRef<[u8]> for LargeValue {
    fn as_ref(&self) -> &[u8] {
        self.0.text.rest()
    }
}

impl State {
    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    fn await_turn(&mut self, context: &Context<'_>) -> Poll<()> {
        if !self.is_writing && (self.has_turn || self.live == 0) {
            return Poll::Ready(());
        }
        self.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Events, of which the last may stop before a large value.
    fn take_text(&mut self) -> Vec<u8> {
        let mut text = Vec::with_capacity((self.filled.len() * 256).min(TUNING.http.part_bytes));
        while text.len() < TUNING.http.part_bytes
            && let Some(at) = self.filled.pop_front()
        {
            let Slot { head, value } = &mut self.slots[usize::from(at)];
            let value = value.take().expect("it is filled");
            text.extend_from_slice(head);
            let outcome = Outcome::of(value.text.status);
            self.live -= usize::from(matches!(outcome, Outcome::Rejected | Outcome::Retry));
            if value.text.bytes() > TUNING.http.part_bytes {
                self.large = Some(Bytes::from_owner(LargeValue(value)));
                break;
            }
            text.extend_from_slice(value.text.rest());
        }
        text
    }
}

impl Mailbox {
    pub(super) fn new<'a>(labels: impl Iterator<Item = Option<&'a str>>, is_public: bool) -> Self {
        let slot = |label| {
            let mut head = b"data: ".to_vec();
            write_label(label, &mut head);
            Slot { head: head.into(), value: None }
        };
        let slots: Box<[Slot]> = labels.map(slot).collect();
        Self(State { live: slots.len(), slots, is_public, ..State::default() }.into())
    }

    /// Returns whether it must now join its hub's queue. While memory `is_short`, a client that has not taken
    /// its last large value loses its stream.
    pub(super) fn put(&self, slot: usize, value: &Arc<Value>, is_short: bool) -> bool {
        let state = &mut *self.0.lock();
        let Some(Slot { value: held, .. }) = state.slots.get_mut(slot) else { return false };
        let value = value.for_public.as_ref().filter(|_| state.is_public).unwrap_or(value);
        match held.replace(value.clone()) {
            None => state.filled.push_back(slot as u16),
            Some(old)
                if is_short
                    && state.is_writing
                    && old.text.bytes() > TUNING.backlog.small_result_bytes =>
            {
                (state.slots, state.filled, state.live) = Default::default();
                state.wake();
            }
            Some(_) => {}
        }
        !std::mem::replace(&mut state.is_scheduled, true)
    }

    /// Gives a slot its only value, before the hub knows of this mailbox.
    pub(super) fn refuse(&self, slot: usize, value: Value) {
        let state = &mut *self.0.lock();
        (state.slots[slot].value, state.has_turn) = (Some(value.into()), true);
        state.filled.push_back(slot as u16);
    }

    pub(super) fn give_turn(&self) {
        let state = &mut *self.0.lock();
        if !state.filled.is_empty() {
            state.has_turn = true;
            state.wake();
        }
    }

    /// Returns whether it must join the queue again.
    pub(super) fn end_rest(&self) -> bool {
        let state = &mut *self.0.lock();
        state.is_scheduled = !state.filled.is_empty() && !state.has_turn;
        state.is_scheduled
    }

    /// The first slot's first value, which stays in it.
    pub(super) fn poll_first(&self, context: &Context<'_>) -> Poll<Option<Arc<Value>>> {
        let state = &mut *self.0.lock();
        state.await_turn(context).map(|()| state.slots.first()?.value.clone())
    }

    /// The response's next part, or `None` once all its watches have ended.
    pub(super) fn poll_part(self: &Arc<Self>, context: &Context<'_>) -> Poll<Option<Bytes>> {
        let state = &mut *self.0.lock();
        std::task::ready!(state.await_turn(context));
        let text = state.large.take().unwrap_or_else(|| state.take_text().into());
        state.has_turn = state.large.is_some() || !state.filled.is_empty();
        state.is_writing = !text.is_empty();
        let part = || Bytes::from_owner(Part { text, mailbox: self.clone() });
        Poll::Ready(state.is_writing.then(part))
    }

    /// Whether all of the last event has been given out.
    pub(super) fn is_between_events(&self) -> bool {
        self.0.lock().large.is_none()
    }

    /// Whether it has nothing to write.
    pub(super) fn is_quiet(&self) -> bool {
        let state = self.0.lock();
        !state.is_writing && !state.has_turn
    }
}
