//! Backs up a store that has lost large values or replies for good.
//!
//! Such a backup has what is left of the lost objects, and of their mirrors, in one file each. So a cluster that is
//! restored from it has all that the original has, and refuses the same requests until the objects are put back.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochwright_engine::kind;

use super::{Backup, Backups, sizes};
use crate::fetch::Extent;
use crate::manifest::{Contents, Manifest};
use crate::mirror::is_mirrored;
use crate::name::ObjectName;
use crate::{Error, Snapshots};

/// The lost objects, each with all that is left of it, parity included.
pub(super) type Remains = BTreeMap<ObjectName, Contents>;

impl Backup {
    /// The objects that the store had lost when this was taken, wholly or in part.
    pub fn lost_objects(&self) -> Vec<String> {
        self.remains.keys().map(ObjectName::to_string).collect()
    }
}

impl Backups {
    /// Adds the object that `damage` names to `remains`, unless a partition cannot be loaded without it.
    pub(super) async fn keep_remains(
        &self,
        source: &Snapshots,
        manifest: &Manifest,
        damage: Error,
        remains: &mut Remains,
    ) -> Result<(), Error> {
        let Some(object) = damage.object().filter(|it| !remains.contains_key(it)) else {
            return Err(damage);
        };
        let left = self.read_remains(source, manifest, object).await?.ok_or(damage)?;
        remains.insert(object, Contents::of(&left));
        Ok(())
    }

    /// What is left of an object, with all that a load needs put back from its mirror. Returns `None` if that fails.
    pub(super) async fn read_remains(
        &self,
        source: &Snapshots,
        manifest: &Manifest,
        object: ObjectName,
    ) -> Result<Option<Bytes>, Error> {
        let (store, name) = (&*source.store, object.to_string());
        let bytes = sizes(store).await?.get(&name).copied().unwrap_or(0);
        let mut left = Vec::from(self.read_bytes(store, &name, bytes).await?);
        for (id, stack) in Vec::from_iter(manifest.stacks()) {
            for segment in Vec::from_iter(stack.iter().filter(|it| it.object == object)) {
                let extent = if is_mirrored(id.kind) { segment.whole() } else { segment.hashes() };
                match source.get_if_intact(extent).await? {
                    Some(bytes) if !bytes.is_empty() => {
                        // An object without a salt that ends neatly, but early, counts as another cluster's.
                        if left.len() < extent.end() as usize {
                            left.resize(extent.end() as usize + 1, 0);
                        }
                        left[extent.offset as usize..extent.end() as usize].copy_from_slice(&bytes);
                    }
                    None if kind::is_essential(id.kind) => return Ok(None),
                    _ => {}
                }
            }
        }
        Ok(Some(left.into()))
    }
}

impl Snapshots {
    /// Every error is transient.
    async fn get_if_intact(&self, extent: Extent) -> Result<Option<Bytes>, Error> {
        let read = if extent.bytes == 0 { Ok(Bytes::new()) } else { self.get(extent).await };
        match read {
            Err(error) if error.is_transient() => Err(error),
            read => Ok(read.ok().filter(|bytes| extent.is_intact(bytes))),
        }
    }
}
