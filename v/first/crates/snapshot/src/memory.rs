//! A store in memory, for tests and simulation.

use std::collections::BTreeMap;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Error, Listed, ObjectStore, Part};

/// Never fails and never waits.
#[derive(Debug, Default)]
pub struct MemoryStore {
    objects: Mutex<BTreeMap<String, Bytes>>,
}

#[async_trait]
impl ObjectStore for MemoryStore {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.objects.lock().insert(name.to_owned(), bytes);
        Ok(())
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let objects = self.objects.lock();
        let object = objects.get(name).ok_or_else(|| Error::Missing { object: name.to_owned() })?;
        let range = part.within(object.len() as u64);
        Ok(object.slice(range.start as usize..range.end as usize))
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        let objects = self.objects.lock();
        Ok(objects
            .iter()
            .map(|(name, o)| Listed { name: name.clone(), bytes: o.len() as u64 })
            .collect())
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.objects.lock().remove(name);
        Ok(())
    }
}
