//! The beginning and the end of an epoch: calls go to their owners, IDs are checked, and outcomes
//! go back to the IDs. [`commit`](crate::commit) does everything in between.

pub(crate) mod closing;
pub(crate) mod dedup;
pub(crate) mod dispatch;
pub(crate) mod events;
mod failed_timers;
pub(crate) mod indexes;
pub(crate) mod opening;
pub(crate) mod repeats;
pub(crate) mod reply_lookup;
pub(crate) mod reports;
pub(crate) mod timer_quota;
pub(crate) mod timers;
