//! What the process does about application code: it gives the engine a clock, and keeps the
//! application's panics from flooding the log.

use std::cell::Cell;
use std::time::{Duration, Instant};

use epochwright_engine::{Monitor, Running};

const PANIC_REPORT_GAP: Duration = Duration::from_secs(1);

thread_local! {
    static IN_APPLICATION: Cell<bool> = const { Cell::new(false) };
    static LAST_REPORT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) struct Watch {
    started: Instant,
}

impl Watch {
    /// Also installs the panic hook. Panics of the runtime itself are reported as usual.
    pub(super) fn install() -> Self {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if !IN_APPLICATION.get() {
                usual(panic);
            } else if LAST_REPORT.get().is_none_or(|last| last.elapsed() > PANIC_REPORT_GAP) {
                LAST_REPORT.set(Some(Instant::now()));
                tracing::warn!(
                    "a function {panic}\n(its call aborts, unless this run was speculative)"
                );
            }
        }));
        Self { started: Instant::now() }
    }
}

impl Monitor for Watch {
    fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    fn enter(&self, _: Running) {
        IN_APPLICATION.set(true);
    }

    fn leave(&self) {
        IN_APPLICATION.set(false);
    }
}
