//! Running new epochs: their input, their steps, their cuts and their replies.

pub(super) mod admission;
pub(super) mod carryover;
mod clock;
pub(super) mod confirm;
pub(super) mod cut_writer;
mod event_tally;
pub(super) mod fetches;
pub(super) mod input_reader;
pub(super) mod load_meter;
pub(super) mod membership;
mod opening;
mod part_writer;
pub(super) mod publisher;
pub(super) mod read_queue;
pub(super) mod recorder;
pub(super) mod reply_route;
pub(super) mod running;
pub(super) mod screening;
pub(super) mod shard;
pub(super) mod status;
mod timer_budget;
