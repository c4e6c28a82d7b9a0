//! Repeats single requests, so that work which takes thousands does not start over when one fails.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Error, Listed, ObjectStore, Part};

/// If one request in ten fails, one in 10,000 fails this often. An outage is left to the caller,
/// which pauses.
const ATTEMPTS: usize = 4;

pub(crate) async fn insist<T, F>(request: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    for _ in 1..ATTEMPTS {
        match request().await {
            Err(error) if error.is_transient() => {}
            answer => return answer,
        }
    }
    request().await
}

/// Repeats reads and deletes. A listing is many requests, which its backend repeats.
pub struct Insistent(pub Arc<dyn ObjectStore>);

#[async_trait]
impl ObjectStore for Insistent {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        insist(|| self.0.get(name, part.clone())).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.0.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        insist(|| self.0.delete(name)).await
    }
}
