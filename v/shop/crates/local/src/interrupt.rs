//! Catches termination signals, so that the process can clean up.

use std::io::IsTerminal;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

pub(crate) fn is_interactive() -> bool {
    std::io::stdin().is_terminal()
}

/// Records SIGTERM, SIGINT and the loss of the terminal, instead of letting them end the process.
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn catch() -> std::io::Result<Self> {
        let received = Arc::new(AtomicBool::new(false));
        for signal in [SIGTERM, SIGINT].into_iter().chain(is_interactive().then_some(SIGHUP)) {
            signal_hook::flag::register(signal, received.clone())?;
        }
        Ok(Self(received))
    }

    /// Sleeps for `time`, and returns whether a signal has arrived.
    pub fn comes_within(&self, time: Duration) -> bool {
        std::thread::sleep(time);
        self.0.load(Ordering::Relaxed)
    }
}
