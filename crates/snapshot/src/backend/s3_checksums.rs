//! Sends a checksum with each upload, once the bucket has asked for one.
//!
//! A bucket with Object Lock refuses an upload without it, and some other services refuse its header. The
//! checksum is the hash that the signature has anyway, so it costs nothing.

use std::sync::OnceLock;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::prefix::PrefixStore;

use super::adapter::Adapter;
use crate::{Error, Listed, ObjectStore, Part};

type Store = Adapter<PrefixStore<AmazonS3>>;

pub(super) struct Checksums {
    usual: Store,
    with_checksums: OnceLock<Result<Store, Error>>,
    builder: AmazonS3Builder,
    prefix: String,
}

impl Checksums {
    /// `builder` has made `service`.
    pub(super) fn new(service: AmazonS3, builder: AmazonS3Builder, prefix: &str) -> Self {
        let usual = Adapter(PrefixStore::new(service, prefix));
        Self { usual, with_checksums: OnceLock::new(), builder, prefix: prefix.into() }
    }

    fn open(&self) -> Result<Store, Error> {
        let service = self.builder.clone().with_checksum_algorithm(Checksum::SHA256).build();
        Ok(Adapter(PrefixStore::new(service.map_err(Error::unavailable)?, &*self.prefix)))
    }
}

/// S3 has no code of its own for that. Each of its wordings names this header.
fn asks_for_checksum(error: &Error) -> bool {
    error.to_string().contains("Content-MD5")
}

#[async_trait]
impl ObjectStore for Checksums {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        if self.with_checksums.get().is_none() {
            let outcome = self.usual.put(name, bytes.clone()).await;
            if !outcome.as_ref().is_err_and(asks_for_checksum) {
                return outcome;
            }
        }
        let store = self.with_checksums.get_or_init(|| self.open());
        store.as_ref().map_err(Error::clone)?.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.usual.get(name, part).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.usual.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.usual.delete(name).await
    }
}
