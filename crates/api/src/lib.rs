//! The parts of the HTTP API that need no network: its limits, the canonical form of arguments, and events.
//!
//! The test kit shares them with the gateway and the client. So it treats a call as a cluster would, and
//! builds without either.

pub mod canonical;
pub mod checks;
mod event;
pub mod limits;
pub mod plain;
pub mod sets;
pub mod tokens;

pub use event::Event;

/// The message by which a runner tells a blocked topic from other causes of `unavailable`.
pub const TOPIC_BLOCKED: &str = "this call emits an event, and the log does not take that topic's events now, or too many \
         topics are in use; send it again later, with the same ID";
