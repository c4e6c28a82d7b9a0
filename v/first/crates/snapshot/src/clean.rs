//! Deletes the objects that no checkpoint from a given one on can need.
//!
//! Announced checkpoints form one chain, in which each names only what the one before it named,
//! and objects that are new. So an object is dead for good if an announced checkpoint does not name
//! it and it is too old to be new after that. Names tell which are too old:
//!
//! - everything from an earlier view, since a view starts from announced checkpoints alone;
//! - in the same view, the objects of earlier checkpoints;
//! - in the same view, those of compactions that had ended when their worker wrote its manifest.
//!
//! None of this depends on the time, on who is a member, or on the checkpoint being recent. An
//! evicted worker that carries on minutes later deletes only what is still dead.

use std::collections::BTreeSet;

use epochwright_cluster::Checkpoint;
use futures::{StreamExt, TryStreamExt, stream};

use crate::fetch::PARALLEL_REQUESTS;
use crate::name::{ObjectName, Origin};
use crate::{Error, Snapshots};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cleaned {
    pub objects: usize,
    pub bytes: u64,
    pub kept_bytes: u64,
}

impl Snapshots {
    /// Keeps `oldest`, which must have been announced, and every later checkpoint restorable.
    pub async fn clean(&self, oldest: &Checkpoint) -> Result<Cleaned, Error> {
        let manifests =
            self.manifests(oldest, (0..oldest.view.placement.workers).collect()).await?;
        let named: BTreeSet<_> = manifests.values().flat_map(|m| m.objects.keys()).collect();
        let too_old = |name: ObjectName| match name.origin {
            _ if name.view != oldest.view.number => name.view < oldest.view.number,
            Origin::Checkpoint { epoch } => epoch < oldest.epoch,
            Origin::Compaction { job, .. } => manifests.get(&name.worker).is_some_and(|manifest| {
                job < manifest.jobs_begun && !manifest.jobs_open.contains(&job)
            }),
        };

        let (mut dead, kept): (Vec<_>, Vec<_>) =
            self.store.list().await?.into_iter().partition(|o| {
                ObjectName::parse(&o.name)
                    .is_some_and(|name| too_old(name) && !named.contains(&name))
            });
        dead.sort_unstable();
        let cleaned = Cleaned {
            objects: dead.len(),
            bytes: dead.iter().map(|object| object.bytes).sum(),
            kept_bytes: kept.iter().map(|object| object.bytes).sum(),
        };
        let deletes =
            stream::iter(dead).map(|object| async move { self.store.delete(&object.name).await });
        deletes.buffer_unordered(PARALLEL_REQUESTS).try_collect::<()>().await?;
        Ok(cleaned)
    }
}
