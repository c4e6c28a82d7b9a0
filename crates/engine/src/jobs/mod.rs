//! Jobs, as functions of a built-in entity type. Timers run all of them, so no other process takes part.
//!
//! 1. [`start`] stores the job on an entity of its own. So it exists if and only if its transaction commits.
//! 2. Each *step* reads a page of keys from the source, moves on past them, and hands each key to the *lane*
//!    that its hash chooses. That is one transaction, so no key is lost or handed twice.
//! 3. A lane is an entity too. It sets one timer for each key that it has not seen before. Timers run exactly
//!    once, each as a transaction of its own, and in the part of an epoch that clients' calls leave to them.
//! 4. The engine counts their outcomes on the lane, and steps add those up. When every key is done, one
//!    transaction removes the job and calls its continuation.
//!
//! A step can abort, for example because it was set aside. A second timer *watches* for that, and sets it again.

mod functions;
mod job;
mod lane;
mod operator;
mod pace;
mod source;

pub(crate) use self::functions::{FUNCTIONS, JobFunction, check, run};
pub use self::functions::{NewJob, cancel, start};
pub(crate) use self::lane::{found_keys, seen_key};
pub use self::operator::{ListedJob, Listing, OPERATOR, Page};
pub(crate) use self::source::{READ_KEYS, read_map};
pub use crate::model::job::{JobResult, Source, TYPE};
