//! What workers and gateways send each other, apart from the logs and the steps.

pub(crate) mod feed;
pub(crate) mod handshake;
pub(crate) mod preview;
pub(crate) mod read_batch;
pub(crate) mod timing;
pub(crate) mod trace;
pub(crate) mod worker_frame;
pub(crate) mod worker_stats;
