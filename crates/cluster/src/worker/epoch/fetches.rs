//! Fetches the large values that transactions are waiting for.
//!
//! Nothing is fetched in the background, so the network and the store transfer only what is read. A
//! transaction that waits is parked or deferred. The queue is
//! replaced after every epoch, so it never holds values whose callers have gone.
//!
//! Each value is a separate request, and a window limits the bytes in flight. A few long values can
//! fill that window, so a slow request gives up its place. Otherwise all others would wait behind
//! it.
//!
//! A value that is missing or damaged in the store stops nothing. It is asked for again after a
//! pause, in case the object has been put back, and its transactions get `retry` once they have
//! waited too long.
//!
//! Only the partitions record which values are absent, so a new home view simply starts again. Requests outlast
//! handovers, which may come more often than the store answers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{Absent, Found};

use crate::worker::memory_guard::{MIN_VALUE_DIVISOR, MemoryGuard};
use crate::worker::{Context, Effect, Pressure, Wake};

/// The most requests for large values in flight. The store's client sends as many of them as the store takes.
const MAX_FETCHES: usize = 512;
/// While memory is plentiful, the window has room for so many epochs' requests, since the store takes that long.
const EPOCHS_IN_FLIGHT: usize = 4;
/// A request gives up its place in the window after this long, so that others do not wait
/// behind it.
const SLOW_FETCH: Duration = Duration::from_millis(50);
/// The engine counts a call's wait for the store in epochs, but at most one in this time.
/// Otherwise quick epochs would shed calls before a healthy store can answer.
const MIN_STORE_WAIT: Duration = Duration::from_millis(2);
/// A value that is missing or damaged is asked for again after this long. Each try is logged,
/// and only an operator can repair it, so there is no hurry.
const UNREADABLE_VALUE_PAUSE: Duration = Duration::from_secs(2);
/// Slow requests give up at most this much of the window, since a stalled store may answer them
/// all at once.
const MAX_SLOW_FETCH_BYTES: usize = epochwright_engine::limits::FIELD_BYTES;
/// If the store answers no request for this long, the calls that wait for it get `retry`.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Fetches {
    queue: VecDeque<Absent>,
    /// By key, each with the time at which it becomes slow.
    asked: BTreeMap<Arc<[u8]>, (Absent, Duration)>,
    /// By key, the values that could not be read, each with the time at which to try again.
    unreadable: BTreeMap<Arc<[u8]>, Duration>,
    /// When the store last answered, or was asked after a time with nothing to answer.
    last_heard: Duration,
    /// From when the next epoch counts as a wait for the store.
    next_wait: Duration,
}

impl Fetches {
    /// Replaces the values that have yet to be asked for.
    pub(crate) fn want(&mut self, values: Vec<Absent>) {
        self.queue = values.into();
    }

    /// Queues one window of the values that deferred transactions wait for. A fetched value stays
    /// for several epochs, so fetching faster than epochs run would take unbounded memory. So would
    /// the replies made from those values, which is why a worker whose memory is full fetches none.
    pub(crate) fn epoch_finished(&mut self, cx: &Context, pressure: Pressure) {
        let mut bytes = 0;
        let fits = |wanted: &Absent| {
            let had_room = bytes < cx.settings.fetch_bytes && pressure < Pressure::Full;
            bytes += wanted.bytes();
            had_room
        };
        self.unreadable.retain(|_, retry_at| *retry_at > cx.now.elapsed);
        let new = cx.engine.wanted_values().filter(|Absent { key, .. }| {
            !self.asked.contains_key(key) && !self.unreadable.contains_key(key)
        });
        self.queue = new.take_while(fits).collect();
    }

    /// Whether the cache may have less room than the window.
    pub(crate) fn are_dropped_soon(cx: &Context, pressure: Pressure) -> bool {
        let least_room = cx.settings.state_bytes / MIN_VALUE_DIVISOR;
        pressure > Pressure::Low || least_room / EPOCHS_IN_FLIGHT < cx.settings.fetch_bytes
    }

    /// Whether requests are out, and none has been answered for a long time.
    pub(crate) fn is_store_late(&self, cx: &Context) -> bool {
        self.late_at().is_some_and(|late_at| late_at <= cx.now.elapsed)
    }

    fn late_at(&self) -> Wake {
        (!self.asked.is_empty()).then(|| self.last_heard + FETCH_TIMEOUT)
    }

    /// Whether a step that can do without this value should wait for it.
    pub(crate) fn is_worth_waiting_for(
        &self,
        cx: &Context,
        pressure: Pressure,
        wanted: &Absent,
    ) -> bool {
        !self.is_store_late(cx)
            && pressure < Pressure::Full
            && !self.unreadable.contains_key(&wanted.key)
    }

    /// Returns whether the epoch that begins now counts as a wait for the store.
    pub(crate) fn count_wait(&mut self, now: Duration) -> bool {
        let counts = now >= self.next_wait;
        if counts {
            self.next_wait = now + MIN_STORE_WAIT;
        }
        counts
    }

    /// Ends a request, and returns what it was for.
    pub(crate) fn answered(&mut self, cx: &Context, key: &[u8]) -> Absent {
        let (wanted, _) = self.asked.remove(key).expect("each request is answered once");
        self.last_heard = cx.now.elapsed;
        wanted
    }

    /// Pauses the requests for a value that is missing or damaged.
    pub(crate) fn retry_later(&mut self, cx: &Context, wanted: Absent) {
        self.unreadable.insert(wanted.key, cx.now.elapsed + UNREADABLE_VALUE_PAUSE);
    }

    /// Gives the engine the value that was wanted, and its neighbours if they displace nothing.
    pub(crate) fn deliver(
        cx: &mut Context,
        memory: &MemoryGuard,
        wanted: &Absent,
        found: &[Found],
    ) {
        let has_room = memory.has_room_for_values(cx);
        for found in found.iter().filter(|found| has_room || wanted.matches(found)) {
            cx.engine.fill(found);
        }
    }

    /// Also wakes the worker when the store becomes late, since a step may be waiting.
    pub(crate) fn advance(&mut self, cx: &mut Context, memory: &MemoryGuard) -> Wake {
        let next_request = self.request(cx, memory);
        let late_at = self.late_at().filter(|late_at| *late_at > cx.now.elapsed);
        next_request.into_iter().chain(late_at).min()
    }

    fn request(&mut self, cx: &mut Context, memory: &MemoryGuard) -> Wake {
        self.queue.front()?;
        let now = cx.now.elapsed;
        let mut bytes = self.bytes_in_window(now);
        let epochs = if Self::are_dropped_soon(cx, memory.pressure) { 1 } else { EPOCHS_IN_FLIGHT };
        while self.asked.len() < MAX_FETCHES
            && bytes < cx.settings.fetch_bytes.saturating_mul(epochs)
            && let Some(wanted) = self.queue.pop_front()
        {
            if !cx.engine.still_lacks(&wanted) || self.asked.contains_key(&wanted.key) {
                continue;
            }
            if self.asked.is_empty() {
                self.last_heard = now;
            }
            bytes += wanted.bytes();
            self.asked.insert(wanted.key.clone(), (wanted.clone(), now + SLOW_FETCH));
            let with_neighbours = memory.has_room_for_values(cx);
            cx.effects.push_back(Effect::Fetch { wanted, with_neighbours });
        }
        self.queue.front()?;
        self.asked.values().map(|(_, slow_at)| *slow_at).filter(|slow_at| *slow_at > now).min()
    }

    fn bytes_in_window(&self, now: Duration) -> usize {
        let bytes = |(wanted, _): &(Absent, _)| wanted.bytes();
        let slow = self.asked.values().filter(|(_, slow_at)| *slow_at <= now);
        self.asked.values().map(bytes).sum::<usize>()
            - MAX_SLOW_FETCH_BYTES.min(slow.map(bytes).sum())
    }
}
