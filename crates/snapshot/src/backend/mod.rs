//! The real stores: a folder, and with the Cargo feature `s3` any S3 service.
//! Only this module has clocks and threads.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod adapter;
mod address;
#[cfg(feature = "s3")]
mod advance;
#[cfg(feature = "s3")]
mod failover;
mod folder;
#[cfg(feature = "s3")]
mod read_window;
#[cfg(feature = "s3")]
mod s3;
#[cfg(feature = "s3")]
mod s3_answers;
#[cfg(feature = "s3")]
mod s3_checksums;
#[cfg(feature = "s3")]
mod s3_keys;
#[cfg(feature = "s3")]
mod s3_pace;
#[cfg(feature = "s3")]
mod s3_versions;
mod threads;
mod yielding;

use std::sync::Arc;
use std::time::Duration;

pub use address::StoreAddress;
pub use threads::TokioSpawner;

use crate::{Error, ObjectStore};

#[derive(Debug, thiserror::Error)]
#[error("cannot open the snapshot store {address}: {reason}")]
pub struct OpenError {
    address: StoreAddress,
    reason: String,
}

/// Opens a store. This does not use the network, so it succeeds while the service is down.
pub fn open(address: &StoreAddress) -> Result<Arc<dyn ObjectStore>, OpenError> {
    open_with_patience(address, Duration::ZERO)
}

/// The same, but each request waits for its answer for at least this long.
#[cfg_attr(not(feature = "s3"), allow(unused_variables))]
pub fn open_with_patience(
    address: &StoreAddress,
    patience: Duration,
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let opened = match &address.0 {
        address::Place::Folder(path) => folder::open(path).map_err(|error| error.to_string()),
        #[cfg(feature = "s3")]
        address::Place::Bucket(bucket) => s3::open(bucket, patience),
        #[cfg(not(feature = "s3"))]
        address::Place::Bucket(_) => Err("this program was built without the feature `s3`; \
            add it to the features of `epochwright` in Cargo.toml"
            .to_owned()),
    };
    opened.map_err(|reason| OpenError { address: address.clone(), reason })
}

/// Removes what a bucket with versioning keeps of deleted objects. Returns the number of versions.
#[cfg_attr(not(feature = "s3"), allow(clippy::unused_async))]
pub async fn remove_old_versions(address: &StoreAddress) -> Result<usize, Error> {
    match &address.0 {
        address::Place::Folder(_) => Ok(0),
        #[cfg(feature = "s3")]
        address::Place::Bucket(bucket) => s3::remove_old_versions(bucket).await,
        #[cfg(not(feature = "s3"))]
        address::Place::Bucket(_) => Err(Error::unavailable("the feature `s3` is missing")),
    }
}
