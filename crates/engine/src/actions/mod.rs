//! Actions, as functions of a built-in entity type. The engine runs them as it runs any other.
//!
//! 1. [`start`] calls one of the action's *queues*, an entity that stores it. So an action exists if and
//!    only if its transaction commits, and is saved, moved and restored like all state.
//! 2. A *runner*, which is a client, [claims](Claim) what is due and gets a lease on each. No reply leaves
//!    before its cut is accepted, so no attempt begins before that either.
//! 3. The runner makes the attempt, and [reports](Report) its ending. If that is the last, the same
//!    transaction removes the action and calls its continuation. So just one continuation ever commits.
//! 4. If the continuation aborts, so does the report. The runner repeats it with that abort, which stores
//!    the outcome. The action then waits for a claim that calls its `undo`, or is stuck.
//!
//! A lease that runs out counts as an attempt that may have had its effect. So a runner keeps nothing, and
//! may die at any point.
//!
//! [`install`] adds these functions to an application.

pub(crate) mod continuation;
pub(crate) mod layer;
mod operator;
mod protocol;
mod queue;
pub(crate) mod store;

pub use self::layer::{Continuations, install, start};
pub use self::protocol::{
    Claim, Counts, LEASE_MARGIN, Lease, Listed, Listing, OPERATOR, Page, QUEUES, REPLY_LIFETIME,
    Report, Reported, expiring_id, queue_key, queues_in_use,
};
pub use crate::model::action::{
    ActionType, Attempt, Ending, Failure, Given, Policy, Problem, TYPE, Task, is_reserved,
};
