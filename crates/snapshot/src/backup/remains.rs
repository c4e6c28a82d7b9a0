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
        let mut lacking = Vec::new();
        for (id, stack) in manifest.stacks() {
            for segment in stack.iter().filter(|it| it.object == object) {
                let extent = if is_mirrored(id.kind) { segment.whole() } else { segment.hashes() };
                lacking.extend((extent.bytes > 0).then_some((extent, id.kind)));
            }
        }
        // There may be thousands of segments, so each copy is read once for all of them.
        let end = lacking.iter().map(|(extent, _)| extent.end()).max().unwrap_or(0);
        let step = self.tuning.slice_bytes;
        let slices = (0..end).step_by(step as usize);
        let slices = slices.map(|offset| Extent { object, offset, bytes: step.min(end - offset) });
        let (mut copy, mut doubt) = (Vec::new(), None);
        for slice in slices.clone() {
            match source.get_what_is_left(slice).await {
                Ok(bytes) => copy.extend_from_slice(&bytes),
                Err(error) if error.is_outage() => return Err(error),
                Err(error) => doubt = doubt.or(Some(error).filter(Error::is_transient)),
            }
            copy.resize(slice.end() as usize, 0);
        }
        put_back(&mut lacking, &copy, &mut left);
        if !lacking.is_empty()
            && let Some(mirror) = source.mirror(object).await?
        {
            copy.clear();
            for slice in slices {
                copy.extend_from_slice(&source.read_mirrored(&mirror, slice).await?);
            }
            put_back(&mut lacking, &copy, &mut left);
        }
        match doubt.filter(|_| !lacking.is_empty()) {
            Some(error) => Err(error),
            None if lacking.iter().any(|(_, it)| kind::is_essential(*it)) => Ok(None),
            None => Ok(Some(left.into())),
        }
    }
}

/// Moves to `left` the extents that are intact in `copy`, which reaches to the end of the last.
fn put_back(lacking: &mut Vec<(Extent, u8)>, copy: &[u8], left: &mut Vec<u8>) {
    lacking.retain(|(extent, _)| {
        let place = extent.offset as usize..extent.end() as usize;
        let is_intact = extent.is_intact(&copy[place.clone()]);
        if is_intact {
            // An object without a salt that ends neatly, but early, counts as another cluster's.
            if left.len() < place.end {
                left.resize(place.end + 1, 0);
            }
            left[place.clone()].copy_from_slice(&copy[place]);
        }
        !is_intact
    });
}
