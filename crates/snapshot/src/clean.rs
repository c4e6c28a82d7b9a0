//! Deletes the objects that neither a given checkpoint nor any later one can need.
//!
//! Announced checkpoints form one chain, in which each names only objects that its predecessor
//! named and new objects. So an object is garbage if an announced checkpoint does not name it, and
//! it is too old to appear as new in a later one. An object's name shows whether it is too old.
//! These objects are:
//!
//! - all objects from an earlier view, because a view starts only from announced checkpoints;
//! - in the same view, the objects of earlier checkpoints;
//! - in the same view, the objects of compactions that had ended when their worker wrote its
//!   manifest.
//!
//! None of this depends on the time, on the current members, or on the checkpoint being recent. An
//! evicted worker that resumes minutes later still deletes only garbage.
//!
//! But the store may since have been emptied, and given to a restored cluster, whose names follow another
//! chain. So clean-up believes only a listing that has the manifests by which it judges.
//!
//! A command that reads one checkpoint for a long time *pins* it with a
//! [`Lease`](epochwright_cluster::Lease). Clean-up then keeps that checkpoint's objects, and nothing
//! else on its account.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_cluster::{Checkpoint, ViewNumber};
use epochwright_engine::{Epoch, WorkerIndex};
use futures::future::join_all;

use crate::manifest::Manifest;
use crate::name::{ObjectName, Origin};
use crate::{Error, Snapshots};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cleaned {
    pub objects: usize,
    pub bytes: u64,
    pub kept_bytes: u64,
}

/// What clean-up must keep. A clean-up can be repeated without reading it again.
pub struct Kept {
    view: ViewNumber,
    epoch: Epoch,
    /// The objects that have the manifests.
    sources: Vec<String>,
    manifests: BTreeMap<WorkerIndex, Manifest>,
    named: BTreeSet<ObjectName>,
}

impl Snapshots {
    /// Deletes garbage. `oldest`, which must have been announced, and every later checkpoint stay
    /// restorable.
    pub async fn clean(&self, oldest: &Checkpoint) -> Result<Cleaned, Error> {
        self.clean_except(oldest, &[]).await
    }

    /// The same, but the `pinned` checkpoints also stay restorable, however old they are.
    pub async fn clean_except(
        &self,
        oldest: &Checkpoint,
        pinned: &[Checkpoint],
    ) -> Result<Cleaned, Error> {
        self.clean_all_but(&self.kept(oldest, pinned).await?).await
    }

    pub async fn kept(&self, oldest: &Checkpoint, pinned: &[Checkpoint]) -> Result<Kept, Error> {
        let mut manifests = self.all_manifests(oldest).await?;
        let mut named =
            BTreeSet::from_iter(manifests.values().flat_map(|m| m.objects.keys().copied()));
        for checkpoint in pinned.iter().filter(|checkpoint| checkpoint.epoch < oldest.epoch) {
            let manifests = match self.all_manifests(checkpoint).await {
                // The pin came too late, and must not stop clean-up.
                Err(Error::Missing { .. }) => continue,
                manifests => manifests?,
            };
            for (worker, manifest) in manifests {
                named.insert(ObjectName::of(checkpoint, worker));
                named.extend(manifest.objects.into_keys());
            }
        }
        manifests.values_mut().for_each(|it| (it.partitions, it.objects) = Default::default());
        let sources = manifests.keys().map(|it| ObjectName::of(oldest, *it).to_string()).collect();
        Ok(Kept { view: oldest.view.number, epoch: oldest.epoch, sources, manifests, named })
    }

    pub async fn clean_all_but(&self, oldest: &Kept) -> Result<Cleaned, Error> {
        let Kept { manifests, named, .. } = oldest;
        let too_old = |name: ObjectName| match name.origin {
            _ if name.view != oldest.view => name.view < oldest.view,
            Origin::Checkpoint { epoch } => epoch < oldest.epoch,
            Origin::Compaction { job, .. } => manifests.get(&name.worker).is_some_and(|manifest| {
                job < manifest.jobs_begun && !manifest.jobs_open.contains(&job)
            }),
        };

        let listed = self.store.list().await?;
        let names = BTreeSet::from_iter(listed.iter().map(|it| &it.name));
        if let Some(object) = oldest.sources.iter().find(|it| !names.contains(it)) {
            return Err(Error::Missing { object: object.clone() });
        }
        let (mut dead, kept): (Vec<_>, Vec<_>) = listed.into_iter().partition(|o| {
            ObjectName::of_listed(&o.name)
                .is_some_and(|name| too_old(name) && !named.contains(&name))
        });
        dead.sort_unstable();
        let cleaned = Cleaned {
            objects: dead.len(),
            bytes: dead.iter().map(|object| object.bytes).sum(),
            kept_bytes: kept.iter().map(|object| object.bytes).sum(),
        };
        // If each answer let the next delete go, all open ones would soon wait at the store's slowest machine, ahead of
        // the checkpoints. A delete that fails does not keep the others from being tried.
        let mut outcome = Ok(cleaned);
        for batch in dead.chunks(self.tuning.parallel_requests) {
            let answers = join_all(batch.iter().map(|it| self.store.delete(&it.name))).await;
            outcome = outcome.and(answers.into_iter().collect::<Result<(), _>>().map(|()| cleaned));
        }
        outcome
    }
}
