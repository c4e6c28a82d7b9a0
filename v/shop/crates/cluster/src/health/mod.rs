//! Evidence of failures: what a worker reports about itself and its peers, and the calls that are
//! suspected of killing workers. The [`coordinator`](crate::coordinator) acts on it.

pub(crate) mod awake;
pub(crate) mod heartbeat;
pub(crate) mod liveness;
pub(crate) mod quarantine;
pub(crate) mod reports;
pub(crate) mod store_tests;
pub(crate) mod streak;
pub(crate) mod suspect;
pub(crate) mod wait;
pub(crate) mod watchlist;
