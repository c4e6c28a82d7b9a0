//! Estimates how long uploads may take, so that this time is not taken for a gateway's silence.
//!
//! Buffers hide an upload's progress. But each answered upload shows a speed that the link has at least,
//! and all open uploads share the link.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::tuning::TUNING;

#[derive(Default)]
pub(crate) struct Uplink {
    /// Of the requests whose responses have not begun.
    open_bytes: AtomicU64,
    /// The highest speed since an upload was last overdue, in bytes a second.
    speed: AtomicU64,
}

pub(crate) struct Upload<'a> {
    link: &'a Uplink,
    bytes: u64,
    began: Instant,
    /// The most bytes that were seen open together with these.
    shared_bytes: AtomicU64,
}

impl Uplink {
    pub(crate) fn begin(&self, bytes: usize) -> Upload<'_> {
        let bytes = bytes as u64;
        let shared_bytes = (self.open_bytes.fetch_add(bytes, Relaxed) + bytes).into();
        Upload { link: self, bytes, began: Instant::now(), shared_bytes }
    }
}

impl Upload<'_> {
    /// How long the link may be busy with this upload and those beside it.
    pub(crate) fn allowance(&self) -> Duration {
        let open = self.link.open_bytes.load(Relaxed);
        let shared = self.shared_bytes.fetch_max(open, Relaxed).max(open);
        // Connections share a link about evenly, so a small upload does not wait for all of the large ones.
        let ahead = shared.min(self.bytes * TUNING.batches_in_flight as u64);
        let speed = self.link.speed.load(Relaxed).max(TUNING.slowest_link);
        Duration::from_secs_f64(ahead.saturating_sub(TUNING.prompt_bytes) as f64 / speed as f64)
    }

    /// Returns once the gateway has had `silence` beyond the allowance.
    pub(crate) async fn overdue(&self, silence: Duration) {
        while let Some(left) = (silence + self.allowance()).checked_sub(self.began.elapsed())
            && !left.is_zero()
        {
            sleep(left.min(TUNING.probe_interval)).await;
        }
        // The link may have become slower.
        self.link.speed.store(0, Relaxed);
    }

    pub(crate) fn answered(&self) {
        let speed = self.bytes as f64 / self.began.elapsed().as_secs_f64();
        self.link.speed.fetch_max(speed as u64, Relaxed);
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.link.open_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
