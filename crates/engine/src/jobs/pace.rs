//! How far a job reads ahead of its calls.
//!
//! Too few waiting calls leave workers idle. Too many would be late timers, which take time from clients.
//! So the window holds about what the job has lately done in [`LEAD`], or in [`LEAD_STEPS`] if those take longer.
//!
//! A job with a rate reads no faster than that, and a paused one reads nothing.

use crate::limits;
use crate::model::job::Pace;

/// In microseconds.
const LEAD: u64 = 400_000;
/// A key takes about five steps from being read to being counted. A shorter lead would shrink the window
/// with each round, however much room the epochs had.
const LEAD_STEPS: u64 = 16;
/// The rate is an average over this part of the lead.
const AVERAGE_DIVISOR: u64 = 4;
const MIN_WINDOW: u64 = 512;
const MAX_WINDOW: u64 = 32_768;
/// So many of the largest entries fit in a range.
const SAFE_PAGE: u32 = (limits::RANGE_BYTES / limits::ENTRY_VALUE_BYTES - 1) as u32;
const MAX_PAGE: usize = 4096;
const PAGE_BYTES: usize = 256 << 10;
/// A job with a rate reads this much of it at a time, and saves up no more than the second figure.
const RATED_STEP: (u64, u64) = (50_000, 200_000);
/// A paused job only adds up its counts, this often.
const PAUSED_STEP: u64 = 1_000_000;

impl Pace {
    /// How many keys to read, while so many are waiting. Each page costs a transaction in every lane, so
    /// it waits until there is room for many.
    pub(super) fn next_page(&self, waiting: u64) -> u32 {
        let window = self.window.max(MIN_WINDOW);
        let room = window.saturating_sub(waiting);
        if room < window / 4 { 0 } else { self.page.max(SAFE_PAGE).min(room as u32) }
    }

    /// How many keys its rate allows now.
    pub(super) fn allowance(&self, now: u64) -> u32 {
        let Some(interval) = self.interval() else {
            return if self.is_paused { 0 } else { u32::MAX };
        };
        let saved = (now * 1000).checked_sub(self.earliest_read(now));
        saved.filter(|_| !self.is_paused).map_or(0, |saved| (saved / interval + 1) as u32)
    }

    pub(super) fn spend(&mut self, keys: usize, now: u64) {
        self.next_read = self.interval().map(|it| self.earliest_read(now) + it * keys as u64);
    }

    /// The least time until the next step, while there is more to read.
    pub(super) fn rest(&self, now: u64) -> u64 {
        match self.per_second {
            _ if self.is_paused => PAUSED_STEP,
            Some(_) if self.allowance(now) == 0 => RATED_STEP.0,
            _ => 0,
        }
    }

    /// In nanoseconds, as is the next.
    fn interval(&self) -> Option<u64> {
        self.per_second.map(|rate| 1_000_000_000u64.div_ceil(rate.get().into()))
    }

    fn earliest_read(&self, now: u64) -> u64 {
        self.next_read.unwrap_or(now * 1000).max(now.saturating_sub(RATED_STEP.1) * 1000)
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
        let elapsed = now.saturating_sub(self.set_at).min(LEAD / LEAD_STEPS);
        let kept = window - window * AVERAGE_DIVISOR * elapsed / LEAD;
        self.window = (kept + AVERAGE_DIVISOR * new).min(MAX_WINDOW);
        (self.set_at, self.done_then) = (now, done);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The steps that 50,000 keys take, and the most that wait. A key is done five steps after it was read,
    /// at the earliest.
    fn run(step_micros: u64, calls_per_step: u64) -> (u64, u64) {
        let mut pace = Pace { page: MAX_PAGE as u32, ..Pace::default() };
        let (mut found, mut done, mut steps, mut most) = (0, 0, 0, 0);
        let mut earlier = VecDeque::from([0; 4]);
        while done < 50_000 {
            found += u64::from(pace.next_page(found - done));
            (steps, most) = (steps + 1, most.max(found - done));
            earlier.push_back(found);
            done = earlier.pop_front().unwrap().min(done + calls_per_step);
            pace.note_done(done, steps * step_micros);
        }
        (steps, most)
    }

    #[test]
    fn the_window_grows_however_long_an_epoch_takes() {
        for step_micros in [5_000, 100_000, 1_000_000] {
            let (steps, _) = run(step_micros, 10_000);
            assert!(steps <= 40, "{steps} steps of {step_micros} µs");
        }
    }

    #[test]
    fn few_keys_wait_for_a_slow_function() {
        assert!(run(20_000, 10).1 <= MIN_WINDOW);
    }
}
