//! Where backups are kept, and a store that waits through outages.

use std::fmt;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;
use async_trait::async_trait;
use bytes::Bytes;
use epochwright_snapshot::backup::Backups;
use epochwright_snapshot::{Error, Listed, ObjectStore, Part, StoreAddress, TokioSpawner};

use crate::remote::with_retries;

/// A store's address, in which a folder may be relative.
#[derive(Clone)]
pub(super) struct Place(pub(super) StoreAddress);

impl FromStr for Place {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.contains("://") { text.parse().map(Self) } else { Self::folder(text.as_ref()) }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Place {
    pub(super) fn folder(path: &Path) -> Result<Self, String> {
        let path = std::path::absolute(path).map_err(|error| error.to_string())?;
        path.to_str().ok_or("the folder's path must be valid UTF-8")?.parse().map(Self)
    }

    /// Creates the folder if there is none.
    pub(super) fn open(&self) -> anyhow::Result<Backups> {
        Ok(Backups::new(open_with_retries(&self.0)?, Arc::new(TokioSpawner), Default::default()))
    }

    pub(super) fn open_existing(&self) -> anyhow::Result<Backups> {
        ensure!(self.0.folder().is_none_or(Path::is_dir), "there is no folder {self}");
        self.open()
    }
}

/// Opens a store whose requests are repeated one by one, so that an outage costs no work that was done.
pub(super) fn open_with_retries(address: &StoreAddress) -> anyhow::Result<Arc<dyn ObjectStore>> {
    let store = epochwright_snapshot::open(address)?;
    Ok(Arc::new(RetryingStore { store, address: address.clone(), is_failing: false.into() }))
}

struct RetryingStore {
    store: Arc<dyn ObjectStore>,
    address: StoreAddress,
    is_failing: AtomicBool,
}

impl RetryingStore {
    async fn retry<T, F>(&self, request: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let attempt = || {
            let request = request();
            async {
                let answer = request.await;
                let was_failing = self.is_failing.swap(answer.is_err(), Ordering::Relaxed);
                if let (Err(Error::Unavailable { reason }), false) = (&answer, was_failing) {
                    eprintln!("Waiting for {}: {reason}", self.address);
                }
                answer
            }
        };
        with_retries(attempt).await
    }
}

#[async_trait]
impl ObjectStore for RetryingStore {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.retry(|| self.store.put(name, bytes.clone())).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.retry(|| self.store.get(name, part.clone())).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.retry(|| self.store.list()).await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.retry(|| self.store.delete(name)).await
    }
}
