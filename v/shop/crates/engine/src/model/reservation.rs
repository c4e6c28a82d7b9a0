//! A limit on the memory for copies of stored replies.
//!
//! A request of a few bytes can ask for a reply of megabytes, so the size of the input bounds
//! nothing. Each copy therefore owns a [`Reservation`], which it releases when it is dropped. That
//! covers every place where the copy may wait: an unconfirmed epoch, a queue or another thread. A
//! request that gets no reservation is told to retry, so no outcome depends on the limit.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::tuning::TUNING;

/// A share of a limit. A clone shares the limit, and starts with nothing.
#[derive(Debug)]
pub struct Reservation {
    limit: usize,
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Reservation {
    pub fn with_limit(limit: usize) -> Self {
        Self { limit, total: Arc::default(), bytes: 0 }
    }

    /// Holds `bytes` in place of what it held, or nothing if the others have reached the limit. So
    /// the total can pass the limit by one reply, and no reply is too large to get its turn.
    pub fn resize(&mut self, bytes: usize) -> bool {
        self.total.fetch_sub(std::mem::take(&mut self.bytes), Relaxed);
        if self.is_small(bytes) {
            return true;
        }
        let add = |total| (total < self.limit).then_some(total + bytes);
        let has_room = self.total.fetch_update(Relaxed, Relaxed, add).is_ok();
        self.bytes = if has_room { bytes } else { 0 };
        has_room
    }

    pub(crate) fn is_small(&self, bytes: usize) -> bool {
        bytes <= TUNING.replies.small_bytes.min(self.limit)
    }
}

/// Without a limit.
impl Default for Reservation {
    fn default() -> Self {
        Self::with_limit(usize::MAX)
    }
}

impl Clone for Reservation {
    fn clone(&self) -> Self {
        Self { limit: self.limit, total: Arc::clone(&self.total), bytes: 0 }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}
