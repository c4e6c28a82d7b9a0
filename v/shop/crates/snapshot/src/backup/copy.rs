//! Reads whole objects, many at a time and within a bound on memory.

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};

use super::{BackupError, Backups};
use crate::manifest::Contents;
use crate::name::ObjectName;
use crate::{Error, ObjectStore, Part};

/// How far the running operation has come, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
}

impl Backups {
    pub fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    pub(super) async fn for_each_object(
        &self,
        objects: impl Iterator<Item = (ObjectName, Contents)> + Clone,
        work: impl AsyncFn(ObjectName, Contents) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let total = objects.clone().map(|(_, contents)| contents.bytes).sum();
        *self.progress.lock() = Progress { done: 0, total };
        let (mut objects, mut running, mut held) = (objects.fuse(), FuturesUnordered::new(), 0);
        loop {
            while running.len() < self.tuning.parallel_requests
                && held < self.tuning.copied_slices * self.tuning.slice_bytes
                && let Some((object, contents)) = objects.next()
            {
                held += contents.bytes;
                let work = work(object, contents);
                running.push(async move { work.await.map(|()| contents.bytes) });
            }
            let Some(bytes) = running.try_next().await? else { return Ok(()) };
            held -= bytes;
            self.progress.lock().done += bytes;
        }
    }

    /// Returns the segments that the object `name` begins with, once they have passed their checksum.
    pub(super) async fn read_object(
        &self,
        store: &dyn ObjectStore,
        name: &str,
        contents: Contents,
    ) -> Result<Bytes, Error> {
        let bytes = self.read_bytes(store, name, contents.bytes).await?;
        let check = move || (Contents::of(&bytes) == contents).then_some(bytes);
        self.spawner.run(check).await.ok_or_else(|| Error::corrupt(name, "it fails its checksum"))
    }

    /// Returns up to `bytes` from the start of an object, unchecked.
    pub(super) async fn read_bytes(
        &self,
        store: &dyn ObjectStore,
        name: &str,
        bytes: u64,
    ) -> Result<Bytes, Error> {
        let step = self.tuning.slice_bytes;
        let part = |start: u64| Part::Range(start..bytes.min(start + step));
        let requests = (0..bytes).step_by(step as usize).map(|at| store.get(name, part(at)));
        let mut parts: Vec<Bytes> =
            stream::iter(requests).buffered(self.tuning.batches_ahead).try_collect().await?;
        Ok(match parts.len() {
            1 => parts.remove(0),
            _ => self.spawner.run(move || parts.concat().into()).await,
        })
    }
}
