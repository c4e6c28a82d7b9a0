//! Keeps a store of a known size from filling up.
//!
//! Only writes free space: a merge, and then the checkpoint that records it. So a store that is full stays
//! full, and input must stop well before that. Each worker judges by its last listing of the store, and by
//! what it has written since, as if all others had written as much. From the emptiest to the fullest:
//!
//! 1. In a *crowded* store, input waits for as long as this worker's compaction or clean-up has work to do.
//!    A checkpoint's object is free only once all its partitions are merged, so a copy of the live state must still fit.
//! 2. In a *tight* one, compaction also waits until its earlier inputs are deleted.
//! 3. In a *full* one, input waits in any case. Compaction never stops for good, since nothing else can end that.
//!
//! All of this outlasts a view. No worker knows what the last view has left to clean-up, so waits last until that has had its time.

use std::collections::VecDeque;

use epochwright_snapshot::{Usage, Writer};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::tuning::TUNING;

pub(super) struct Room {
    size: u64,
    workers: u64,
    usage: Usage,
    /// This worker's live state at its last checkpoint.
    live: u64,
    /// What this worker has written since that listing began.
    written: u64,
    /// [`Usage::inherited`] in the recent listings and the one before those, each with its time.
    inherited: VecDeque<(Instant, u64)>,
    /// Clean-up has had its time since this view's first listing.
    is_settled: bool,
    /// Whether input waits, and whether it did as the last view ended.
    is_short: bool,
    was_short: bool,
}

impl Room {
    pub(super) fn new(size: Option<u64>, workers: u16) -> Self {
        let (size, workers) = (size.unwrap_or(u64::MAX), workers.into());
        Self {
            size,
            workers,
            usage: Usage::default(),
            live: 0,
            written: 0,
            inherited: VecDeque::new(),
            is_settled: true,
            is_short: false,
            was_short: false,
        }
    }

    pub(super) fn for_view(&self, workers: u16) -> Self {
        let total = self.usage.total + self.written * self.workers;
        Self {
            usage: Usage { total, mirrors: self.usage.mirrors, ..Usage::default() },
            live: self.live * self.workers / u64::from(workers),
            is_settled: false,
            is_short: self.is_short,
            was_short: self.is_short,
            ..Self::new(Some(self.size), workers)
        }
    }

    /// Takes the store's size from before this worker's first view.
    pub(super) fn found(&mut self, total: u64) {
        self.usage.total = total;
    }

    pub(super) fn note_verdict(&mut self, is_short: bool) {
        self.is_short = is_short;
    }

    pub(super) fn saved(&mut self, bytes: u64, live: u64) {
        (self.written, self.live) = (self.written + bytes, live);
    }

    pub(super) fn wrote(&mut self, bytes: u64) {
        self.written += bytes;
    }

    /// `written` is what had been written when the listing began.
    fn listed(&mut self, usage: Usage, written: u64) {
        (self.usage, self.written) = (usage, self.written - written);
        self.inherited.push_back((Instant::now(), usage.inherited));
        while self.inherited.get(1).is_some_and(|it| it.0.elapsed() > TUNING.room.cleaning_time) {
            self.inherited.pop_front();
        }
        self.is_settled |= self.inherited[0].0.elapsed() > TUNING.room.cleaning_time;
    }

    fn share(&self, percent: u64) -> u64 {
        self.size / 100 * percent
    }

    fn is_above(&self, percent: u64) -> bool {
        self.usage.total + self.written * self.workers > self.share(percent)
    }

    /// What this worker may add that frees nothing, and that no call waits for.
    pub(super) fn spare(&self) -> u64 {
        let free = self.share(TUNING.room.crowded_percent).saturating_sub(self.usage.total);
        (free / self.workers).saturating_sub(self.written)
    }

    fn is_much(&self, bytes: u64) -> bool {
        bytes * self.workers > self.share(TUNING.room.slack_percent)
    }

    /// About how much of this worker's is waiting for clean-up.
    fn dropped(&self) -> u64 {
        let earlier = self.inherited.front().map_or(0, |it| it.1);
        self.usage.dropped + earlier.saturating_sub(self.usage.inherited)
    }

    /// Whether half of the way to a crowded store may have been gone since the last one.
    fn needs_listing(&self) -> bool {
        self.is_crowded_after(2 * self.written)
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.is_crowded_after(self.written)
    }

    fn is_crowded_after(&self, written: u64) -> bool {
        let total = self.usage.total + written * self.workers;
        let live = self.live * self.workers;
        let copy = (live + self.usage.mirrors.min(live)).min(total);
        total > self.share(TUNING.room.crowded_percent)
            || total + copy > self.share(TUNING.room.tight_percent)
    }

    pub(super) fn stops_compaction(&self) -> bool {
        self.is_above(TUNING.room.tight_percent) && self.is_much(self.dropped() + self.written)
            || self.is_above(TUNING.room.full_percent) && !self.is_settled
    }

    pub(super) fn stops_input(&self, is_compacting: bool) -> bool {
        let awaits_cleaning = self.is_much(self.dropped()) || (self.was_short && !self.is_settled);
        self.is_crowded() && (is_compacting || awaits_cleaning)
            || self.is_above(TUNING.room.full_percent)
    }
}

/// Lists the store whenever that is needed.
pub(super) async fn watch(room: &watch::Sender<Room>, writer: &Writer) {
    let mut warned_at = Instant::now();
    // All workers begin a view at once.
    sleep(TUNING.room.listing_gap.mul_f64(rand::random())).await;
    loop {
        let (began, written) = (Instant::now(), room.borrow().written);
        let usage = writer.usage().await;
        if let Ok(usage) = usage {
            room.send_modify(|it| it.listed(usage, written));
            let room = room.borrow();
            if room.stops_input(false) && warned_at.elapsed() > TUNING.store.warning_interval {
                warned_at = Instant::now();
                let [total, size] = [usage.total, room.size].map(|it| it >> 20);
                tracing::warn!(
                    "calls wait for room in the store, which holds {total} of {size} MiB"
                );
            }
        }
        sleep(TUNING.room.listing_gap.max(began.elapsed())).await;
        if usage.is_ok() {
            drop(room.subscribe().wait_for(Room::needs_listing).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether input stops without a compaction and with one, and whether that stops too.
    fn waits(room: &Room) -> [bool; 3] {
        [room.stops_input(false), room.stops_input(true), room.stops_compaction()]
    }

    #[tokio::test]
    async fn input_and_compaction_wait_only_for_what_frees_space() {
        for (total, dropped, expected) in [
            (500, 400, [false, false, false]),
            (650, 0, [false, true, false]),
            (650, 100, [true, true, false]),
            (780, 0, [false, true, false]),
            (780, 100, [true, true, true]),
            (900, 0, [true, true, false]),
            (1200, 0, [true, true, false]),
        ] {
            let mut room = Room::new(Some(1000), 2);
            room.listed(Usage { total, dropped, ..Usage::default() }, 0);
            assert_eq!(waits(&room), expected, "{total}, {dropped}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_view_waits_for_the_last_ones_garbage() {
        for (total, was_short) in [(780, false), (780, true), (900, true)] {
            let mut room = Room::new(Some(1000), 2);
            room.wrote(total / 2);
            room.note_verdict(was_short);
            room = room.for_view(3);
            for _ in 0..2 {
                assert_eq!(waits(&room), [was_short, true, total == 900]);
                room.listed(Usage { total, ..Usage::default() }, 0);
                sleep(2 * TUNING.room.cleaning_time).await;
            }
            assert_eq!(waits(&room), [total == 900, true, false]);
        }
    }

    #[test]
    fn a_copy_of_the_live_state_must_fit() {
        for (live, is_crowded) in [(100, false), (200, true)] {
            let mut room = Room::new(Some(1000), 2);
            room.saved(220, live);
            assert_eq!(room.is_crowded(), is_crowded);
        }
    }

    #[test]
    fn writes_count_before_any_listing_unless_the_size_is_unknown() {
        for size in [Some(1000), None] {
            let mut room = Room::new(size, 4);
            room.wrote(250);
            assert_eq!((waits(&room), room.needs_listing()), ([size.is_some(); 3], size.is_some()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_waits_long_for_an_object_that_another_worker_may_need() {
        let mut room = Room::new(Some(1000), 2);
        for (inherited, is_waiting) in [(300, false), (100, true), (100, false)] {
            sleep(2 * TUNING.room.cleaning_time).await;
            room.listed(Usage { total: 780, inherited, ..Usage::default() }, 0);
            assert_eq!(room.stops_compaction(), is_waiting);
        }
    }
}
