//! How far a job reads ahead of its calls.
//!
//! Too few waiting calls leave workers idle. Too many would be late timers, which take time from clients.
//! So the window holds about what the job has lately done in [`LEAD`].

use crate::limits;
use crate::model::job::Pace;

/// In microseconds.
const LEAD: u64 = 400_000;
const MIN_WINDOW: u64 = 512;
const MAX_WINDOW: u64 = 32_768;
/// So many of the largest entries fit in a range.
const SAFE_PAGE: u32 = (limits::RANGE_BYTES / limits::ENTRY_VALUE_BYTES - 1) as u32;
const MAX_PAGE: usize = 4096;
const PAGE_BYTES: usize = 256 << 10;

impl Pace {
    /// How many keys to read, while so many are waiting.
    pub(super) fn next_page(&self, waiting: u64) -> u32 {
        let room = self.window.max(MIN_WINDOW).saturating_sub(waiting);
        self.page.max(SAFE_PAGE).min(room as u32)
    }

    pub(super) fn note_page(&mut self, entries: usize, bytes: usize) {
        self.page = (entries * PAGE_BYTES / bytes.max(1)).min(MAX_PAGE) as u32;
    }

    /// The entries may have become much larger than the last page's.
    pub(super) fn note_failure(&mut self) {
        self.page = SAFE_PAGE;
    }

    pub(super) fn note_done(&mut self, done: u64, now: u64) {
        let (window, new) = (self.window.max(MIN_WINDOW), done.saturating_sub(self.done_then));
        let elapsed = now.saturating_sub(self.set_at);
        if new >= window / 4 || elapsed >= LEAD {
            self.window = (new * LEAD / elapsed.max(1)).min(MAX_WINDOW);
            (self.set_at, self.done_then) = (now, done);
        }
    }
}
