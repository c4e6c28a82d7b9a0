//! Every period and bound of a worker.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The least time between the starts of two epochs, so that light load is not all overhead.
    pub epoch_gap: Duration,
    /// An idle cluster runs an empty epoch this often. Its cut shows that the view is alive.
    pub idle_epoch_gap: Duration,
    /// The input of one epoch, shared equally among the shards. Each may give at least one record.
    pub epoch_bytes: usize,
    /// The input that a reader holds for one shard before it stops reading ahead.
    pub read_ahead_bytes: usize,
    /// How far execution may run ahead of the control log.
    pub unconfirmed_epochs: usize,
    /// The time between checkpoints while there are changes. It is about what a recovery replays.
    pub checkpoint_gap: Duration,
    /// The same without changes, so that the empty cuts can be trimmed.
    pub idle_checkpoint_gap: Duration,
    /// How long news of a stored snapshot waits for an epoch to carry it, before it starts one.
    pub news_delay: Duration,
    /// No input is taken while any worker holds more than this for rollback and checkpoints.
    pub unsaved_bytes: usize,
    /// How often the logs and the store are cleaned, each time up to the newest checkpoint of the
    /// time before.
    pub retire_gap: Duration,
    /// The wait before trying the log or the store again.
    pub retry_pause: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            epoch_gap: Duration::from_millis(2),
            idle_epoch_gap: Duration::from_millis(400),
            epoch_bytes: 2 << 20,
            read_ahead_bytes: 16 << 20,
            unconfirmed_epochs: 64,
            checkpoint_gap: Duration::from_millis(500),
            idle_checkpoint_gap: Duration::from_secs(30),
            news_delay: Duration::from_millis(20),
            unsaved_bytes: 1 << 30,
            retire_gap: Duration::from_secs(2),
            retry_pause: Duration::from_millis(50),
        }
    }
}
