//! The fixed limits of a worker. Those that an operator or a test may change are in
//! [`Settings`](super::Settings).

use std::time::Duration;

pub(crate) struct Worker {
    /// How many previews may wait for their records, and by how many records a preview may be late.
    /// Both lists are searched linearly.
    pub(crate) max_previews: usize,
    /// The window over which a worker measures its load, and so the time between a coordinator's samples.
    /// It spans many epochs.
    pub(crate) load_window: Duration,
    /// The most topics whose ends and records are kept. Every checkpoint repeats them in a cut, which
    /// must fit in one record.
    pub(crate) max_topics: usize,
}

pub(super) const WORKER: Worker =
    Worker { max_topics: 4096, max_previews: 64, load_window: Duration::from_secs(1) };
