//! Where the engine's thread waits.
//!
//! Waking a thread is expensive, in a virtual machine most of all, and a step cannot end before every
//! peer's frame is here. So while several are missing, the thread first waits for just one of them.
//! The others that come meanwhile do not wake it. Anything else is held up by at most [`FOCUS`].

use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use nix::poll::{PollFd, PollFlags, ppoll};

/// For so long after sending a step's frames.
const FOCUS: Duration = Duration::from_millis(1);

pub(super) struct Waiter {
    poll: Poll,
    focus_until: Instant,
}

impl Waiter {
    pub(super) fn new(poll: Poll) -> Self {
        Self { poll, focus_until: Instant::now() }
    }

    pub(super) fn expect_frames(&mut self) {
        self.focus_until = Instant::now() + FOCUS;
    }

    /// Returns once something is ready, or by the deadline. `awaited` is a link whose frame is missing.
    pub(super) fn wait(
        &mut self,
        ready: &mut Events,
        awaited: Option<BorrowedFd>,
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        let left = |until: Instant| until.saturating_duration_since(Instant::now());
        let focus = left(deadline.map_or(self.focus_until, |at| at.min(self.focus_until)));
        if let Some(link) = awaited.filter(|_| !focus.is_zero()) {
            // Whatever it finds, or fails at, the poll below sees too.
            ppoll(&mut [PollFd::new(link, PollFlags::POLLIN)], Some(focus.into()), None).ok();
        }
        match self.poll.poll(ready, deadline.map(left)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }
}
