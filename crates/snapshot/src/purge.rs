//! Removes from the store every byte that was overwritten, deleted or expired up to some checkpoint.
//!
//! Ordinary compaction bounds the amount of garbage, but not its age. An old value can stay under a
//! newer one for ever, a tombstone keeps its entity's key, and an object stays whole for as long as
//! one of its segments is live.
//!
//! So each segment records an epoch through which its whole object is *clean*. A checkpoint's object is
//! clean through the checkpoint before it. A merge's output is as clean as its least clean input,
//! unless the merge reaches the bottom of the stack. Then the output is exactly one earlier state of the
//! stack, and is clean through that state's epoch.
//!
//! A purge through an epoch only asks the [policy](crate::policy) to merge what is less clean than
//! that. It has no state of its own: its progress is in the manifests, where it survives failures and
//! where anyone can read it. It is finished once every segment of an announced checkpoint is clean
//! enough, and clean-up has deleted the objects that were replaced.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwright_cluster::Checkpoint;
use epochwright_engine::Epoch;

use crate::name::{ObjectName, Origin, original_of};
use crate::{Check, Error, Snapshots, Writer};

impl Writer {
    /// Makes compactions due until every segment is clean through `epoch`, or until the view ends.
    pub fn purge(&self, epoch: Epoch) {
        let policy = &mut self.state.lock().policy;
        policy.purge_through = policy.purge_through.max(epoch);
    }
}

/// The last stage of a purge, which waits for clean-up.
#[derive(Default)]
pub struct ReplacedObjects(Option<BTreeSet<String>>);

impl ReplacedObjects {
    /// Takes the [unused objects](Snapshots::unused_objects) of one clean checkpoint after another,
    /// and returns how many of the first one's are among them. An object that was gone counts again
    /// if a delayed write has brought it back.
    pub fn count_left(&mut self, unused: &BTreeSet<String>) -> usize {
        self.0.get_or_insert_with(|| unused.clone()).intersection(unused).count()
    }
}

impl Snapshots {
    /// The bytes of `checkpoint` that a purge through `epoch` has yet to rewrite. Once this is 0, it
    /// is 0 for every later checkpoint too.
    pub async fn unpurged_bytes(
        &self,
        checkpoint: &Checkpoint,
        epoch: Epoch,
    ) -> Result<u64, Error> {
        let manifests = self.all_manifests(checkpoint).await?;
        let segments = manifests.values().flat_map(|manifest| manifest.segments());
        Ok(segments.filter(|it| it.clean_through < epoch).map(|it| it.bytes()).sum())
    }

    /// Reads the segments of each worker that has yet to finish a purge through `epoch`, and fails if one
    /// has lost something that is still needed.
    pub async fn check_unpurged(&self, checkpoint: &Checkpoint, epoch: Epoch) -> Result<(), Error> {
        let accept_all: Check = Arc::new(|_, _| Ok(()));
        for manifest in self.all_manifests(checkpoint).await?.into_values() {
            if manifest.segments().any(|it| it.clean_through < epoch) {
                self.check_kinds(&checkpoint.view, manifest, |_| true, &accept_all).await?;
            }
        }
        Ok(())
    }

    /// The stored objects in which `checkpoint` has no segment. If it is clean, only these can hold what
    /// a purge must remove. Each is harmless once it is deleted, or a later checkpoint uses it.
    pub async fn unused_objects(&self, checkpoint: &Checkpoint) -> Result<BTreeSet<String>, Error> {
        let manifests = self.all_manifests(checkpoint).await?;
        let used = manifests.values().flat_map(|manifest| manifest.objects.keys());
        let used = BTreeSet::from_iter(used.map(ObjectName::to_string));
        let names = Vec::from_iter(self.store.list().await?.into_iter().map(|object| object.name));
        // Clean-up removes a checkpoint only for a later one, so a listing that has neither is wrong.
        let is_recent = |name: ObjectName| match name.origin {
            Origin::Checkpoint { epoch } => epoch >= checkpoint.epoch,
            Origin::Compaction { .. } => false,
        };
        if !names.iter().filter_map(|it| ObjectName::of_listed(it)).any(is_recent) {
            return Err(Error::unavailable("its listing lacks the newest checkpoint"));
        }
        Ok(names
            .into_iter()
            .filter(|name| {
                ObjectName::of_listed(name).is_some() && !used.contains(original_of(name))
            })
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_waits_for_an_object_that_has_come_back_but_not_for_a_new_one() {
        let mut replaced = ReplacedObjects::default();
        let listings = ["ab", "b", "ac", "cd"].map(|it| it.chars().map(String::from).collect());
        assert_eq!(listings.map(|unused| replaced.count_left(&unused)), [2, 1, 1, 0]);
    }
}
