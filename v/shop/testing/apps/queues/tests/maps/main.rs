//! What sorted maps cost, and that they agree with a plain model on a cluster that is being killed.

mod allocations;
mod cluster;
mod costs;
