//! For readers that stop a worker if an object is missing.
//!
//! One endpoint that wrongly denies an object looks just like the last endpoint of a store that has lost it. Such
//! a reader cannot go on in either case. So it loses nothing by waiting until a second endpoint answers.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Error, Listed, ObjectStore, Part, Writer};

/// Makes every read [confirmed](ObjectStore::get_confirmed). It must be the innermost wrapper.
pub struct Sceptical(pub Arc<dyn ObjectStore>);

#[async_trait]
impl ObjectStore for Sceptical {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.0.get_confirmed(name, part).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.0.list().await
    }

    async fn skim(&self) -> Result<Vec<Listed>, Error> {
        self.0.skim().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.0.delete(name).await
    }
}

impl Writer {
    /// The same writer, whose reads are [`Sceptical`].
    #[must_use]
    pub fn sceptical(&self) -> Self {
        let mut writer = self.clone();
        writer.snapshots = self.snapshots.through(Sceptical);
        writer
    }
}
