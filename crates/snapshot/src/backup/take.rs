//! Takes a backup.

use epochwright_cluster::{Checkpoint, RestorePoint};
use epochwright_engine::{PartitionId, kind};
use parking_lot::Mutex;

use super::index::stored_name;
use super::{Backup, BackupError, BackupName, Backups, backup_names, error};
use crate::manifest::Contents;
use crate::{Snapshots, claim};

/// Which objects a backup takes over from earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reuse {
    /// Those that have the right name and size.
    Listed,
    /// Only those that also pass their checksum. The others are replaced, for the earlier backups too.
    Verified,
}

impl Backups {
    /// Copies a checkpoint, which must stay pinned meanwhile. `point` is that checkpoint's, and
    /// `nonce` is random. Returns the backup, and how many bytes were new.
    pub async fn take(
        &self,
        source: &Snapshots,
        checkpoint: &Checkpoint,
        point: RestorePoint,
        reuse: Reuse,
        nonce: u32,
    ) -> Result<(Backup, u64), BackupError> {
        assert_eq!(checkpoint.epoch, point.epoch, "the point is the checkpoint's");
        let partial = self.next_name(&point, nonce).await?;
        let partitions = Vec::from_iter(0..point.placement.owners.len() as PartitionId);
        let mut manifest = source.inherit(checkpoint, &partitions).await?;
        // Unfinished calls are dropped. A timer among them still has its entry, and is due again.
        manifest.partitions.values_mut().for_each(|stacks| drop(stacks.remove(&kind::DEFERRED)));
        manifest.forget_unused_objects();
        let backup = Backup { name: partial.completed(), point, manifest };

        // From here on, a prune keeps the objects that this backup needs.
        let index = backup.encode();
        self.put(&partial.to_string(), index.clone()).await?;
        let new_bytes = self.copy_objects(source, &backup, reuse).await?;
        self.put(&backup.name.to_string(), index).await?;

        // A prune deletes an index before it looks for unused objects. So if the partial index is still
        // there, any prune that deletes it will find the complete one.
        let sizes = self.sizes().await?;
        let is_kept = sizes.contains_key(&partial.to_string());
        let outcome =
            if is_kept { backup.check_sizes(&sizes) } else { Err(BackupError::Overtaken(partial)) };
        self.delete(&if outcome.is_ok() { partial } else { backup.name }.to_string()).await?;
        outcome.map(|()| (backup, new_bytes))
    }

    async fn next_name(&self, point: &RestorePoint, nonce: u32) -> Result<BackupName, BackupError> {
        let (sizes, cluster) = (self.sizes().await?, BackupName::cluster_of(point.secret));
        if sizes.contains_key(claim::OBJECT) {
            return Err(BackupError::IsStore { object: claim::OBJECT.into() });
        }
        let earlier = backup_names(&sizes);
        if let Some(foreign) = earlier.iter().find(|name| name.cluster != cluster) {
            return Err(BackupError::OtherCluster(*foreign));
        }
        let number = earlier.last().map_or(1, |last| last.number + 1);
        Ok(BackupName { number, epoch: point.epoch, cluster, nonce, is_complete: false })
    }

    async fn copy_objects(
        &self,
        source: &Snapshots,
        backup: &Backup,
        reuse: Reuse,
    ) -> Result<u64, BackupError> {
        let (sizes, new_bytes) = (self.sizes().await?, Mutex::new(0));
        let is_listed = |object, contents: Contents| {
            sizes.get(&stored_name(object, contents)) == Some(&contents.bytes)
        };
        let needs_work =
            |&(object, contents): &_| reuse == Reuse::Verified || !is_listed(object, contents);
        let copy = async |object, contents| {
            let name = stored_name(object, contents);
            if is_listed(object, contents) {
                match self.read_object(&*self.store, &name, contents).await {
                    Ok(_) => return Ok(()),
                    Err(error) => {
                        let damage = error::damage(error)?;
                        tracing::warn!("{damage}, so it is copied again");
                    }
                }
            }
            let bytes = self.read_object(&*source.store, &object.to_string(), contents).await?;
            *new_bytes.lock() += contents.bytes;
            self.put(&name, bytes).await
        };
        self.for_each_object(backup.objects().filter(needs_work), copy).await?;
        Ok(new_bytes.into_inner())
    }

    async fn put(&self, name: &str, bytes: bytes::Bytes) -> Result<(), BackupError> {
        self.store.put(name, bytes).await.map_err(BackupError::unavailable)
    }

    pub(super) async fn delete(&self, name: &str) -> Result<(), BackupError> {
        self.store.delete(name).await.map_err(BackupError::unavailable)
    }
}
