//! What a replica's parts have found out about its disk.

use std::fmt::Display;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::LogError;

#[derive(Default)]
pub(super) struct Health {
    pub(super) stopping: CancellationToken,
    pub(super) damaged: CancellationToken,
    is_failing: AtomicBool,
    /// Why the last copy from the leader has failed.
    fetch_failure: Mutex<Option<LogError>>,
}

impl Health {
    pub(super) fn report_damage(&self, error: impl Display) {
        if !self.damaged.is_cancelled() {
            tracing::error!(%error, "this replica is damaged, and will copy the log from the others");
            self.damaged.cancel();
        }
    }

    /// Damage to one replica is only an outage to a client, since the others have the records.
    pub(super) fn absorb(&self, error: LogError) -> LogError {
        let LogError::Corrupt(damage) = error else { return error };
        self.report_damage(&damage);
        LogError::Unavailable(damage)
    }

    pub(super) fn note_write(&self, error: Option<&io::Error>) {
        match (self.is_failing.swap(error.is_some(), Ordering::Relaxed), error) {
            (false, Some(error)) => tracing::error!(%error, "cannot write to the disk"),
            (true, None) => tracing::info!("the disk accepts writes again"),
            _ => {}
        }
    }

    pub(super) fn note_fetch(&self, error: Option<&LogError>) {
        let last = std::mem::replace(&mut *self.fetch_failure.lock(), error.cloned());
        if let Some(error) = error.filter(|it| last.as_ref() != Some(it)) {
            tracing::warn!(%error, "cannot copy the log from the leader; trying again");
        }
    }

    pub(super) fn is_failing(&self) -> bool {
        self.is_failing.load(Ordering::Relaxed)
    }

    pub(super) fn is_sound(&self) -> bool {
        !self.is_failing() && !self.damaged.is_cancelled()
    }
}
