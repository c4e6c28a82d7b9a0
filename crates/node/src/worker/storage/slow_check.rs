//! Tells an upgrade's slow check from a stalled worker.
//!
//! The check of one entry runs the application's conversions, which may take any time. They would take as long
//! on every other worker, so that time counts as progress.

use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::ProgressCounter;
use epochwright_snapshot::Check;

const TICK: Duration = Duration::from_millis(250);
const TICKS_BEFORE_WARNING: u32 = 120;

pub(super) fn with_progress(check: Check, progress: &ProgressCounter) -> Check {
    // Each entry that is being checked holds one more reference.
    let (running, progress) = (Arc::new(()), progress.clone());
    let watched = Arc::downgrade(&running);
    let watch = move || {
        let mut ticks = 0u32;
        while let references @ 1.. = watched.strong_count() {
            if references > 1 {
                progress.advance();
                ticks += 1;
                if ticks.is_multiple_of(TICKS_BEFORE_WARNING) {
                    tracing::warn!("the check of stored data is slow. Does each conversion end?");
                }
            }
            std::thread::sleep(TICK);
        }
    };
    if let Err(error) = std::thread::Builder::new().name("check".into()).spawn(watch) {
        tracing::warn!(%error, "a slow check of stored data will look like a stall");
    }
    Arc::new(move |key, value| {
        let _entry = Arc::clone(&running);
        check(key, value)
    })
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn one_slow_entry_shows_progress_and_a_wait_for_the_store_does_not() {
        let (progress, began) = (ProgressCounter::default(), Instant::now());
        let seen = progress.clone();
        let slow: Check = Arc::new(move |_, _| {
            while seen.read() < 2 {
                assert!(began.elapsed() < Duration::from_secs(60), "it looks stalled");
                std::thread::sleep(TICK / 10);
            }
            Ok(())
        });
        let check = with_progress(slow, &progress);
        std::thread::sleep(2 * TICK);
        assert_eq!(progress.read(), 0);
        check(&[], &[]).unwrap();
    }
}
