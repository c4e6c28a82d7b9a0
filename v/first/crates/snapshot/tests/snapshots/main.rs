//! Checkpoints, compaction and clean-up, on one thread with no runtime.

mod bounds;
mod cluster;
mod damage;
mod model;
mod unreliable;
