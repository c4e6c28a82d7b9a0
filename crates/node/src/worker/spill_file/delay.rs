//! Makes a disk seem slow, for tests.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A block that has come stays at hand for this long, as it would in the kernel's cache.
const CACHED_FOR: Duration = Duration::from_secs(1);

pub(super) struct Delay {
    each: Duration,
    /// When each recent read ends, by its first block.
    ends: Mutex<HashMap<u32, Instant>>,
}

impl Delay {
    pub(super) fn new(each: Duration) -> Self {
        Self { each, ends: Mutex::default() }
    }

    /// Begins a read unless one has begun, and returns the time that it still takes.
    pub(super) fn left(&self, block: u32) -> Duration {
        let (now, mut ends) = (Instant::now(), self.ends.lock());
        if ends.len() == ends.capacity() {
            ends.retain(|_, end| now < *end + CACHED_FOR);
            let count = ends.len();
            ends.reserve(count + 1);
        }
        let end = ends.entry(block).or_insert(now + self.each);
        if now >= *end + CACHED_FOR {
            *end = now + self.each;
        }
        *end - now
    }
}
