//! Which functions run in helpers.
//!
//! That costs a *trip* to the helper for each question, where running in the step may cost everybody a stall.
//! So a slow run earns its function about as much time in trips as it would have stalled, and quick runs use
//! that up. A function that is sometimes slow stays in helpers for as long as that pays, and a quick one that once
//! seemed slow soon leaves them. A new function has a few trips, since nothing is known about it.
//! It spends those on one request in each epoch, since on virtual machines all of them would stall a step for 30 ms.
//! Its other runs of that epoch are in the step. They show as much, so each uses up a trip too.

use std::time::Duration;

use crate::tuning::TUNING;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Standing {
    pub(super) trips: u32,
    /// Its calls wait for a helper if none is idle, and the step hardly waits for them.
    pub(super) is_slow: bool,
    /// A transaction that began with it was slow, and no single function has been found to be the cause. So
    /// all the functions of its transactions run in helpers, on its trips.
    pub(super) takes_callees: bool,
    /// So many more of its transactions are not interrupted, since one was too talkative for a helper.
    pub(super) unwatched: u8,
}

pub(super) fn trips_for(time: Duration) -> u32 {
    time.div_duration_f32(TUNING.slow.trip) as u32
}

impl Standing {
    pub(super) fn unproven() -> Self {
        Self { trips: TUNING.slow.first_trips, ..Self::default() }
    }

    /// Whether it has trips for another reason than being new.
    pub(super) fn is_suspect(&self) -> bool {
        self.is_slow || self.takes_callees
    }

    pub(super) fn earn(&mut self, trips: u32) {
        self.trips = self.trips.saturating_add(trips).min(TUNING.slow.max_trips);
        self.is_slow = true;
    }

    /// For a function whose time is not known yet.
    pub(super) fn top_up(&mut self, trips: u32) {
        self.earn(trips.saturating_sub(self.trips));
    }

    /// Returns whether it had that many.
    pub(super) fn spend(&mut self, trips: u32) -> bool {
        let left = self.trips.checked_sub(trips);
        match left {
            Some(trips @ 1..) => self.trips = trips,
            _ => *self = Self { unwatched: self.unwatched, ..Self::default() },
        }
        left.is_some()
    }

    /// One interruption may have been the machine's doing, so calls wait for a helper only after a second.
    pub(super) fn note_interruption(&mut self) {
        self.is_slow |= std::mem::replace(&mut self.takes_callees, true);
        self.trips = self.trips.max(TUNING.slow.first_trips);
    }
}
