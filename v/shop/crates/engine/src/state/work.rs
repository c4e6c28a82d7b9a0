//! How much work each partition causes, so that placement can balance it.
//!
//! Work is counted and not timed. A clock would cost more, and would blame a partition for a
//! crowded machine.

/// The kinds of work, each with its rough relative cost.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// Checking a visit to one of its entities.
    Check = 1,
    /// Admitting a request with one of its IDs, and keeping the reply.
    Request = 2,
    /// Running a transaction that starts at one of its entities.
    Run = 4,
}
