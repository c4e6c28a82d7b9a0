//! Faults on real processes under load, and a check of each promise.
//!
//! ```text
//! catalogue ─▶ round ─▶ testbed ─▶ processes, disks, network
//!                │                        ▲
//!                ▼                        │
//!             promises ◀── history ◀── load
//! ```
//!
//! A run is a series of *rounds*. Each does some harm, holds it, heals it and waits for the cluster
//! to be whole. `random_run` draws rounds from a seed, several faults at once; `trial` runs one named
//! fault alone, and times it. Either way the verdict comes from what the clients sent and got back.
//!
//! Invariants:
//! - Harm that the cluster should survive is held until commits resume or the promised time is up,
//!   so healing never does the cluster's work for it.
//! - At most one log replica and one store replica are without their data at a time.
//! - The machine's own network is never touched, and nothing outlives the run.
//!
//! Left out: power cuts, which lose unsynced writes. A seed fixes the faults and the calls, but not
//! the timing; for an exact replay there is the simulator.

mod catalogue;
mod command;
mod delay;
mod injection;
mod load;
mod network;
mod observer;
mod promises;
mod random_run;
mod round;
mod testbed;
mod throttle;
mod trial;

pub use command::ChaosArgs;
