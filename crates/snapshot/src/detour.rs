//! Lets a reader of a checkpoint get past objects that have lost nothing that it needs.
//!
//! When a read fails for damage, the reader [mends](crate::mend) its own copy of the manifest, and
//! reads again. The replacements stay in its memory, where they look like objects of the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::{View, ViewNumber};
use epochwright_engine::{Secret, kind};

use crate::manifest::Manifest;
use crate::mend::{Patch, Salvage, Wanted};
use crate::name::{JobNumber, ObjectName, Origin};
use crate::{Error, Listed, ObjectStore, Part, Snapshots};

/// No worker begins so many jobs in one view.
const READERS_JOB: JobNumber = JobNumber::MAX;

#[derive(Clone)]
pub(crate) struct Detour {
    pub snapshots: Snapshots,
    pub manifest: Manifest,
    view: ViewNumber,
    secret: Secret,
    next_part: u32,
    avoided: BTreeSet<ObjectName>,
}

impl Detour {
    /// `view` is that of the checkpoint which `manifest` comes from.
    pub(crate) fn new(snapshots: &Snapshots, view: &View, manifest: Manifest) -> Self {
        let (snapshots, avoided) = (snapshots.clone(), BTreeSet::new());
        Self { snapshots, manifest, view: view.number, secret: view.secret, next_part: 0, avoided }
    }

    /// Forgets the other kinds, whose loss then does not count. The IDs stay, to tell which values are live.
    pub(crate) fn for_kinds(mut self, is_read: impl Fn(u8) -> bool) -> Self {
        for stacks in self.manifest.partitions.values_mut() {
            stacks.retain(|kind, _| is_read(*kind) || *kind == kind::VALUE_ID);
        }
        self
    }

    /// Takes the object that `error` names out of the manifest, or fails if something that is `wanted`
    /// is lost. Entries that are not wanted may be wrong afterwards.
    pub(crate) async fn avoid(&mut self, error: Error, wanted: Wanted<'_>) -> Result<(), Error> {
        let is_stored = |it: &ObjectName| {
            it.view != self.view
                || !matches!(it.origin, Origin::Compaction { job: READERS_JOB, .. })
        };
        if !error.object().filter(is_stored).is_some_and(|object| self.avoided.insert(object)) {
            return Err(error);
        }
        let (salvage, mut patches) =
            (Salvage::new(&self.snapshots, &self.avoided, wanted), BTreeMap::new());
        for id in self.manifest.stacks_in(&self.avoided) {
            let stacks = &self.manifest.partitions[&id.partition];
            let replacements = salvage.stack(stacks, id.kind).await?;
            let origin = Origin::Compaction { job: READERS_JOB, part: self.next_part };
            self.next_part += 1;
            let name = ObjectName { view: self.view, origin, ..stacks[&id.kind][0].object };
            let (secret, tuning) = (self.secret, self.snapshots.tuning);
            let encode = move || Patch::new(name, secret, &tuning, replacements);
            let patch = self.snapshots.spawner.run(encode).await;
            patch.apply(&mut self.manifest, id);
            patches.insert(patch.name.to_string(), patch.stored.object);
        }
        self.snapshots = self.snapshots.through(|store| Patched { store, patches });
        Ok(())
    }
}

struct Patched {
    store: Arc<dyn ObjectStore>,
    patches: BTreeMap<String, Bytes>,
}

#[async_trait]
impl ObjectStore for Patched {
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let Some(bytes) = self.patches.get(name) else { return self.store.get(name, part).await };
        let range = part.within(bytes.len() as u64);
        Ok(bytes.slice(range.start as usize..range.end as usize))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.store.put(name, bytes).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.store.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.store.delete(name).await
    }
}
