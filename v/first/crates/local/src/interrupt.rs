//! Turning a signal into a chance to clean up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Records SIGTERM, SIGINT or SIGHUP, which then no longer end the process.
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn catch() -> std::io::Result<Self> {
        let received = Arc::new(AtomicBool::new(false));
        for signal in [SIGTERM, SIGINT, SIGHUP] {
            signal_hook::flag::register(signal, received.clone())?;
        }
        Ok(Self(received))
    }

    /// Sleeps for `time`, and says whether a signal has come by then.
    pub fn comes_within(&self, time: Duration) -> bool {
        std::thread::sleep(time);
        self.0.load(Ordering::Relaxed)
    }
}
