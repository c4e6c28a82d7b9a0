//! Where the engine's thread waits.
//!
//! A step ends when the last worker has woken, and a sleeping core is slow to wake, a virtual one
//! most of all. So after sending a step's frames the thread stays awake for a moment. That is waste
//! where peers are far away or short of cores, so it does so only while most steps are quick.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::{Events, Poll};

const SPIN: Duration = Duration::from_millis(1);
/// A step is quick if it takes less than this, the engine's own work included.
const QUICK_STEP: Duration = Duration::from_millis(2);
/// So many slow steps in a row end the spinning, however well it has gone, and the reverse.
const MEMORY: i8 = 16;

pub(super) struct Waiter {
    poll: Poll,
    /// When the frames were sent whose answers are awaited.
    sent: Option<Instant>,
    /// Quick steps less slow ones.
    score: i8,
}

impl Waiter {
    pub(super) fn new(poll: Poll) -> Self {
        Self { poll, sent: None, score: 0 }
    }

    pub(super) fn expect_frames(&mut self) {
        let now = Instant::now();
        if let Some(before) = self.sent.replace(now) {
            let point = if now - before < QUICK_STEP { 1 } else { -1 };
            self.score = (self.score + point).clamp(-MEMORY, MEMORY);
        }
    }

    pub(super) fn expect_nothing(&mut self) {
        self.sent = None;
    }

    /// Returns once something is ready, or by the deadline.
    pub(super) fn wait(&mut self, ready: &mut Events, deadline: Option<Instant>) -> io::Result<()> {
        let awake_until = self.sent.filter(|_| self.score > 0).map(|sent| sent + SPIN);
        let is_crew = *epochwright_cluster::trial::IS_CREW;
        let long = epochwright_cluster::trial::is_on(if is_crew { 'H' } else { 'G' });
        let awake_until = if long { self.sent.map(|sent| sent + 6 * SPIN) } else { awake_until };
        loop {
            let now = Instant::now();
            let left = deadline.map(|deadline| deadline.saturating_duration_since(now));
            let spins = left != Some(Duration::ZERO) && awake_until > Some(now);
            match self.poll.poll(ready, if spins { Some(Duration::ZERO) } else { left }) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ if spins && ready.is_empty() => std::thread::yield_now(),
                _ => return Ok(()),
            }
        }
    }
}
