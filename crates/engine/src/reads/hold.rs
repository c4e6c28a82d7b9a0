//! Lets a read that has lost its state take its steps while nothing is written.
//!
//! Such a read may hold up the start of an epoch, as a call holds up the serial lane. But a client that
//! may only read must not slow the calls for long. So every worker times every hold, whoever asked for
//! it, and asks for none until the calls have had many times as long.

use std::time::Duration;

use super::messages::ReadId;
use crate::tuning::TUNING;

#[derive(Default)]
pub(super) struct Hold {
    /// The read for which this worker holds the running epoch.
    pub(super) read: Option<ReadId>,
    /// Since when the epoch has waited, for any worker's read.
    began: Option<Duration>,
    /// No hold begins before this.
    next: Duration,
}

impl Hold {
    pub(super) fn is_allowed(&self, now: Duration) -> bool {
        now >= self.next && self.began.is_none_or(|began| now - began < TUNING.reads.max_hold)
    }

    /// Follows each step, and reads the clock only around a hold.
    pub(super) fn note_step(&mut self, waits: bool, now: impl Fn() -> Duration) {
        if waits {
            self.began.get_or_insert_with(now);
            return;
        }
        self.read = None;
        if let Some(began) = self.began.take() {
            let now = now();
            self.next = now + ((now - began) * TUNING.reads.rest_factor).min(TUNING.reads.max_rest);
        }
    }
}
