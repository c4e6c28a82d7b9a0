//! How much work each partition makes, so that placement can follow it.
//!
//! Work is counted, not timed: a clock would cost more, and would blame a partition for a crowded
//! machine.

/// Each with its rough cost, next to the others.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// Checking a visit to one of its entities.
    Check = 1,
    /// Admitting a request with one of its IDs, and keeping the reply.
    Request = 2,
    /// Running a transaction that starts at one of its entities.
    Run = 4,
}
