//! Injects faults into real processes under load, and checks each promise.
//!
//! ```text
//! catalogue ─▶ round ─▶ testbed ─▶ processes, disks, network
//!                │                        ▲
//!                ▼                        │
//!             promises ◀── history ◀── load
//! ```
//!
//! A run is a series of *rounds*. Each round injects some faults, keeps them in place, heals them,
//! and waits for the cluster to recover. `random_run` draws rounds from a seed, with several faults
//! at once. `trial` injects one named fault alone, and times it. In both, the verdict comes from
//! what the clients sent and received.
//!
//! Invariants:
//! - A fault that the cluster should survive stays in place until commits resume or the promised
//!   time is up, so healing never does the cluster's work for it.
//! - At most one log replica and one store replica are without their data at a time.
//! - The machine's own network is never touched, and nothing outlives the run.
//!
//! Power cuts, which lose unsynced writes, are not covered. A seed fixes the faults and the calls,
//! but not the timing. For an exact replay, use the simulator.

mod catalogue;
mod command;
mod delay;
mod injection;
mod load;
mod network;
mod observer;
mod promises;
mod purger;
mod random_run;
mod round;
mod testbed;
mod throttle;
mod trial;

pub use command::ChaosArgs;
pub use promises::Promise;
