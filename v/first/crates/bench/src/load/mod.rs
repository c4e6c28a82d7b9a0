//! Sends calls until each has a final reply.
//!
//! Each thread drives one *lane*, with its own connections, and shares nothing with the others but
//! a tally for display. Every millisecond a lane sends what has come due, whether or not earlier
//! calls were answered: the loop is open. Whatever holds a call up (the lane itself, a refusal, a
//! dead gateway) counts in its latency, which runs from the time at which it was due.
//!
//! Set-up uses the same lanes, with everything due at once and a small limit on open calls.

mod exchange;
mod gateways;
mod lane;
mod tally;

use std::time::{Instant, SystemTime};

pub(crate) use lane::{Keep, Pace, Task, drive};
pub(crate) use tally::Tally;

use crate::history::Micros;
use crate::options::Options;
use crate::wire::Wire;

/// What all the lanes of a run have in common.
pub(crate) struct Sender {
    pub options: Options,
    pub gateways: Vec<String>,
    pub wire: Wire,
    pub clock: Clock,
    pub tally: Tally,
}

/// A monotonic clock, so that a jump of the system's cannot fake a violation.
pub(crate) struct Clock {
    start: Instant,
    /// The Unix time at which it read zero.
    pub origin: Micros,
}

impl Clock {
    pub(crate) fn start() -> Self {
        Self { start: Instant::now(), origin: unix_micros(SystemTime::now()) }
    }

    pub(crate) fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }
}

pub(crate) fn unix_micros(time: SystemTime) -> Micros {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}
