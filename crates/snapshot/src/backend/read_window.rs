//! How many reads a process has in flight.
//!
//! A store that is far away needs many, and one that is busy needs few, since more would only queue there and look late.
//! So the window widens while small reads wait for it and take no longer than they did in the narrowest, and narrows
//! once they do.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::tuning::BACKEND;

const MAX_WIDTH: usize = 8 * BACKEND.parallel_reads;
/// The time of a larger read says more about its size than about the store.
const SMALL_BYTES: u64 = 256 << 10;

pub(super) struct ReadWindow {
    permits: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    width: usize,
    /// The permits that are to be removed as they come back.
    surplus: usize,
    /// The mean time of a read in the narrowest window.
    usual: Duration,
    /// Of this round, which has one read for each place.
    reads: u32,
    time: Duration,
    has_waited: bool,
}

impl ReadWindow {
    pub(super) fn new() -> Self {
        let state = State { width: BACKEND.parallel_reads, ..State::default() };
        Self { permits: Semaphore::new(state.width), state: state.into() }
    }

    pub(super) async fn admit<T, E>(
        &self,
        bytes: u64,
        read: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let has_waited = self.permits.available_permits() == 0;
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let began = Instant::now();
        let read = read.await;
        let mut state = self.state.lock();
        if bytes <= SMALL_BYTES {
            // A store that refuses is quick, but wants no more.
            self.permits.add_permits(state.note(began.elapsed(), has_waited && read.is_ok()));
        }
        if state.surplus > 0 {
            state.surplus -= 1;
            permit.forget();
        }
        read
    }
}

impl State {
    /// Returns how many permits to add.
    fn note(&mut self, took: Duration, has_waited: bool) -> usize {
        (self.reads, self.time) = (self.reads + 1, self.time + took);
        self.has_waited |= has_waited;
        if (self.reads as usize) < self.width {
            return 0;
        }
        let mean = std::mem::take(&mut self.time) / std::mem::take(&mut self.reads);
        if self.width == BACKEND.parallel_reads {
            self.usual = mean;
        }
        let (old, has_waited) = (self.width, std::mem::take(&mut self.has_waited));
        let new = match () {
            () if mean > self.usual * 3 / 2 => old * 3 / 4,
            () if !has_waited => old * 15 / 16,
            () if mean < self.usual * 6 / 5 => old * 5 / 4,
            () => old,
        };
        self.width = new.clamp(BACKEND.parallel_reads, MAX_WIDTH);
        self.surplus += old.saturating_sub(self.width);
        self.width.saturating_sub(old)
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    /// The width after many reads from a store that serves so many at a time.
    async fn width_for(window: &ReadWindow, places: usize) -> usize {
        let store = Semaphore::new(places);
        let read = async || {
            let _place = store.acquire().await?;
            tokio::time::sleep(Duration::from_millis(30)).await;
            Ok::<_, tokio::sync::AcquireError>(())
        };
        let reads = stream::iter(0..20_000).map(|_| window.admit(1000, read()));
        reads.buffer_unordered(1000).count().await;
        window.state.lock().width
    }

    #[tokio::test(start_paused = true)]
    async fn it_widens_for_a_distant_store_and_narrows_for_a_busy_one() {
        let window = ReadWindow::new();
        assert_eq!(width_for(&window, 10_000).await, MAX_WIDTH);
        assert!(width_for(&window, 10).await < 2 * BACKEND.parallel_reads);
    }
}
