//! The parts of the HTTP API that need no network: its limits, the canonical form of arguments, and events.
//!
//! The test kit shares them with the gateway and the client. So it treats a call as a cluster would, and
//! builds without either.

pub mod canonical;
pub mod checks;
mod event;
pub mod limits;
pub mod plain;
pub mod tokens;

pub use event::Event;
