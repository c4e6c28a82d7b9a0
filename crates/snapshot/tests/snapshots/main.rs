//! Checkpoints, compaction and clean-up, on one thread with no runtime.

mod backup;
mod bounds;
mod clean;
mod cluster;
mod cold_reads;
mod damage;
mod empty_listing;
mod expiry;
mod identity;
mod mirror;
mod model;
mod overlap;
mod purge;
mod repair;
mod reply_lookup;
mod save_again;
mod unreliable;
mod values;
