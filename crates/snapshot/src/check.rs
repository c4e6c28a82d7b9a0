//! Shows every field in a checkpoint to a new version of the application, before it takes over.
//!
//! The entries are streamed, so memory holds only a few slices. They are checked on one thread at a
//! time, which leaves the other cores to the old version, and spares an interpreter's lock.

use std::pin::pin;
use std::sync::Arc;

use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Changes, PartitionId, SchemaCheck, Unreadable};
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};

use crate::detour::Detour;
use crate::manifest::Manifest;
use crate::segment::Segment;
use crate::slice::Slice;
use crate::{Error, Snapshots, Spawner};

/// Takes a live entry's key and value. It is usually [`SchemaCheck::check`].
pub type Check = Arc<dyn Fn(&[u8], &[u8]) -> Result<(), Unreadable> + Send + Sync>;

impl Snapshots {
    /// Checks all that `partitions` hold at `checkpoint`.
    pub async fn check(
        &self,
        checkpoint: &Checkpoint,
        partitions: &[PartitionId],
        check: &Check,
    ) -> Result<(), Error> {
        let manifest = self.inherit(checkpoint, partitions).await?;
        let is_checked = |kind| SchemaCheck::KINDS.contains(&kind);
        self.check_kinds(&checkpoint.view, manifest, is_checked, check).await
    }

    /// After damage, `check` may see an entry again.
    pub(crate) async fn check_kinds(
        &self,
        view: &View,
        manifest: Manifest,
        is_checked: fn(u8) -> bool,
        check: &Check,
    ) -> Result<(), Error> {
        let mut detour = Detour::new(self, view, manifest).for_kinds(is_checked);
        loop {
            let stacks = detour.manifest.stacks().filter(|(id, _)| is_checked(id.kind));
            let stacks = stacks.map(|(_, stack)| stack).collect();
            match detour.snapshots.check_stacks(stacks, check).await {
                Ok(()) => return Ok(()),
                Err(error) => detour.avoid(error, Default::default()).await?,
            }
        }
    }

    /// Checks what a partition's next checkpoint would store. It does not use the store.
    pub async fn check_changes(&self, changes: Changes, check: &Check) -> Result<(), Unreadable> {
        let (check, spawner) = (Arc::clone(check), Arc::clone(&self.spawner));
        let checking = move || {
            let mut checked = Ok(());
            for (_, some) in changes.by_kind().filter(|(kind, _)| SchemaCheck::KINDS.contains(kind))
            {
                some.for_each_sorted(|key, value| {
                    if let (Ok(()), Some(value)) = (&checked, value) {
                        checked = check(key, value);
                        spawner.advanced();
                    }
                });
            }
            checked
        };
        self.spawner.run(checking).await
    }

    async fn check_stacks(&self, stacks: Vec<&[Segment]>, check: &Check) -> Result<(), Error> {
        let batches = stream::iter(self.batches(stacks, self.tuning.slice_bytes).await?);
        let mut batches =
            pin!(batches.map(|batch| self.fill(batch)).buffered(self.tuning.batches_ahead));
        let mut next = batches.try_next().await?;
        while let Some(batch) = next {
            let (check, spawner) = (Arc::clone(check), Arc::clone(&self.spawner));
            let checking = self
                .spawner
                .run(move || batch.iter().try_for_each(|it| check_slice(it, &check, &*spawner)));
            ((), next) = try_join(checking, batches.try_next()).await?;
        }
        Ok(())
    }
}

fn check_slice(slice: &Slice, check: &Check, spawner: &dyn Spawner) -> Result<(), Error> {
    let mut checked = Ok(());
    slice.merge(|(key, value)| {
        if let (Ok(()), Some(value)) = (&checked, value) {
            checked = check(key, value);
            spawner.advanced();
        }
        Ok(())
    })?;
    checked.map_err(Error::Unreadable)
}
