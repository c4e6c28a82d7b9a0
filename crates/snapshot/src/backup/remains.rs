//! Backs up a store that has lost large values or replies for good.
//!
//! Such a backup has the lost objects just as the store has them: damaged, or not at all. So a cluster that is
//! restored from it has all that the original has, and refuses the same requests until the objects are put back.

use std::collections::BTreeMap;

use epochwright_engine::kind;

use super::{Backup, Backups, sizes};
use crate::manifest::{Contents, Manifest};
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
        let essential = manifest.stacks().filter(|(id, _)| kind::is_essential(id.kind));
        for segment in
            Vec::from_iter(essential.flat_map(|it| it.1).filter(|it| it.object == object))
        {
            if !segment.whole().is_intact(&source.get_without_mirror(segment.whole()).await?) {
                return Err(damage);
            }
        }
        let (store, name) = (&*source.store, object.to_string());
        let bytes = sizes(store).await?.get(&name).copied().unwrap_or(0);
        remains.insert(object, Contents::of(&self.read_bytes(store, &name, bytes).await?));
        Ok(())
    }
}
