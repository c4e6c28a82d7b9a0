//! Running new epochs: their input, their steps, their cuts and their replies.

pub(super) mod agenda;
pub(super) mod clock;
pub(super) mod confirm;
pub(super) mod fetches;
pub(super) mod intake;
pub(super) mod membership;
pub(super) mod meter;
pub(super) mod read_queue;
pub(super) mod running;
pub(super) mod screening;
pub(super) mod scribe;
pub(super) mod shard;
