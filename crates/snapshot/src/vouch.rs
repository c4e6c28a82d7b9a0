//! What a worker asks the store in order to know that it agrees with the log.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_cluster::Checkpoint;
use epochwright_cluster::worker::{Loss, LostStack};
use epochwright_engine::{Epoch, Secret, kind};
use futures::{StreamExt, TryStreamExt, stream};

use crate::manifest::Manifest;
use crate::name::{ObjectName, Origin, mirror_of};
use crate::segment::Segment;
use crate::{Error, Part, Snapshots, Writer, claim};

impl Snapshots {
    /// The newest epoch of which any worker has begun to store a snapshot, or 0. The log had that
    /// epoch's cut by then.
    ///
    /// Every new process asks, so a large store is only [skimmed](crate::ObjectStore::skim). That may miss a checkpoint which
    /// some workers have yet to store, but none that was announced.
    pub async fn newest_epoch(&self, ours: Secret) -> Result<Epoch, Error> {
        self.check_claim(ours).await?;
        let listed = self.store.skim().await?;
        let epochs = listed.iter().filter_map(|it| match ObjectName::of_listed(&it.name)?.origin {
            Origin::Checkpoint { epoch } => Some(epoch),
            Origin::Compaction { .. } => None,
        });
        Ok(epochs.max().unwrap_or(0))
    }

    /// Looks for objects of `checkpoint` that are missing or too short. It reads only the manifests.
    /// If those are there, the store is this cluster's, and a claim that has gone is made again.
    /// Every error is transient.
    pub async fn find_loss(&self, checkpoint: &Checkpoint) -> Result<Option<Loss>, Error> {
        match self.find_lost_stacks(checkpoint).await.map_err(Error::believed) {
            Err(error) if !error.is_transient() => {
                Ok(Some(Loss { detail: error.to_string(), stops_recovery: true, stacks: vec![] }))
            }
            found => found,
        }
    }

    async fn find_lost_stacks(&self, checkpoint: &Checkpoint) -> Result<Option<Loss>, Error> {
        let manifests = self.all_manifests(checkpoint).await?;
        let ours = checkpoint.view.secret;
        match self.compare_claim(ours, 0).await.map_err(Error::believed) {
            Err(Error::Missing { .. } | Error::Corrupt { .. }) => self.write_claim(ours).await?,
            Err(Error::Foreign { .. }) => {
                self.check_claim(ours).await?;
                self.write_claim(ours).await?;
            }
            checked => checked?,
        }
        let listed = self.store.list().await?;
        let sizes = BTreeMap::from_iter(listed.into_iter().map(|it| (it.name, it.bytes)));
        if !sizes.contains_key(&mirror_of(claim::OBJECT)) {
            self.write_claim(ours).await?;
        }
        let named = manifests.values().flat_map(|manifest| &manifest.objects);
        let unlisted = BTreeMap::from_iter(
            named
                .map(|(name, contents)| (*name, contents.bytes))
                .filter(|(name, bytes)| sizes.get(&name.to_string()) < Some(bytes)),
        );
        // A listing can be incomplete, so it only says which objects to ask for.
        let asked = stream::iter(unlisted).map(|(name, bytes)| self.if_gone(name, bytes));
        let gone: Vec<_> = asked.buffered(self.tuning.parallel_requests).try_collect().await?;
        let gone = BTreeSet::from_iter(gone.into_iter().flatten());

        let is_gone = |segment: &Segment| gone.contains(&segment.object);
        let stacks = Vec::from_iter(manifests.values().flat_map(|it| it.stacks_with(is_gone)));
        let Some(first) = stacks.iter().min_by_key(|it| !kind::is_essential(it.kind)) else {
            return Ok(None);
        };
        let detail = format!(
            "the snapshot object {} is missing or cut short, and so are {} others",
            first.object,
            gone.len() - 1
        );
        Ok(Some(Loss { detail, stops_recovery: kind::is_essential(first.kind), stacks }))
    }

    async fn if_gone(&self, name: ObjectName, bytes: u64) -> Result<Option<ObjectName>, Error> {
        let last = Part::Range(bytes.saturating_sub(1)..bytes.max(1));
        match self.store.get(&name.to_string(), last).await.map_err(Error::believed) {
            Err(error) if error.is_transient() => Err(error),
            Ok(last) if !last.is_empty() => Ok(None),
            _ => Ok(Some(name)),
        }
    }
}

impl Manifest {
    pub(crate) fn stacks_with(&self, is_lost: impl Fn(&Segment) -> bool) -> Vec<LostStack> {
        Vec::from_iter(self.stacks().filter_map(|(id, stack)| {
            let object = stack.iter().rfind(|it| is_lost(it))?.object.to_string();
            Some(LostStack { partition: id.partition, kind: id.kind, object })
        }))
    }
}

impl Writer {
    /// This worker's stacks that have a segment in the object which `damage` names.
    pub fn stacks_hit_by(&self, damage: &Error) -> Vec<LostStack> {
        let object = damage.object();
        self.state.lock().manifest.stacks_with(|segment| Some(segment.object) == object)
    }

    /// Whether this worker's store has worker 0's snapshot of `epoch`, which shows that they share it.
    pub async fn sees_first_worker(&self, epoch: Epoch) -> Result<bool, Error> {
        let own = self.name(Origin::Checkpoint { epoch });
        if own.worker == 0 {
            return Ok(true);
        }
        let first = ObjectName { worker: 0, ..own };
        match self
            .snapshots
            .store
            .get(&first.to_string(), Part::Last(1))
            .await
            .map_err(Error::believed)
        {
            Err(Error::Missing { .. }) => Ok(false),
            found => found.map(|_| true),
        }
    }
}
