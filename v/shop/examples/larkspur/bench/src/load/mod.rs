//! Sends calls until each has a final reply.
//!
//! Each thread runs one send loop with its own connections, and shares only the running totals with
//! the others. Every millisecond a send loop sends the calls that have come due, whether or not
//! earlier calls were answered, so the load is open-loop. A call's latency runs from the time at
//! which it was due, so it includes any delay from the sender itself, a refusal or a dead gateway.
//!
//! The set-up uses the same send loops, with all calls due at once and a small limit on open calls.

mod exchange;
mod gateways;
mod pool;
mod send_loop;
mod tally;

use std::time::{Instant, SystemTime};

pub(crate) use send_loop::{CLOCK_TOLERANCE, Keep, Pace, Task, drive};
pub(crate) use tally::Tally;

use crate::history::Micros;
use crate::options::Options;
use crate::target::Target;
use crate::wire::Wire;

/// The state that all send loops of a run share.
pub(crate) struct Sender {
    pub options: Options,
    pub target: Target,
    /// The most HTTP requests in flight, over all send loops.
    pub connections: usize,
    pub wire: Wire,
    pub clock: Clock,
    pub tally: Tally,
}

/// A monotonic clock, so that a jump of the system clock cannot fake a violation.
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
