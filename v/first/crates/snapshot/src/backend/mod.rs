//! The real stores: a folder, and any S3 service. Only this module has clocks and threads.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod adapter;
mod address;
mod failover;
mod folder;
mod s3;

use std::sync::Arc;

pub use address::StoreAddress;

use crate::{ObjectStore, Spawner};

#[derive(Debug, thiserror::Error)]
#[error("cannot open the snapshot store {address}: {reason}")]
pub struct OpenError {
    address: StoreAddress,
    reason: String,
}

/// Does not use the network, so it succeeds while the service is away.
pub fn open(address: &StoreAddress) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let opened = match &address.0 {
        address::Place::Folder(path) => folder::open(path).map_err(|error| error.to_string()),
        address::Place::Bucket(bucket) => s3::open(bucket).map_err(|error| error.to_string()),
    };
    opened.map_err(|reason| OpenError { address: address.clone(), reason })
}

/// Runs the work on the blocking pool of the tokio runtime that asks for it.
#[derive(Clone, Copy, Debug)]
pub struct TokioSpawner;

impl Spawner for TokioSpawner {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }
}
