//! Takes a backup.

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, RestorePoint};
use epochwright_engine::{PartitionId, kind};
use parking_lot::Mutex;

use super::follow::{FOLLOWED, Trust, mark};
use super::index::stored_name;
use super::remains::Remains;
use super::{Backup, BackupError, BackupName, Backups, backup_names, error};
use crate::detour::Detour;
use crate::manifest::Contents;
use crate::name::ObjectName;
use crate::{Error, Snapshots, claim};

/// What may be wrong with a backup that is taken all the same.
#[derive(Clone, Copy, Default)]
pub struct Flaws {
    /// Lost large values and replies are no error: see [`Backup::lost_objects`].
    pub accepts_loss: bool,
    /// The cluster's time stands still, so no moment finds this backup.
    pub is_undated: bool,
}

impl Backups {
    /// Copies a checkpoint, which must stay pinned meanwhile. `point` is that checkpoint's, and
    /// `nonce` is random. Returns the backup, and how many bytes were new.
    pub async fn take(
        &self,
        source: &Snapshots,
        checkpoint: &Checkpoint,
        point: RestorePoint,
        nonce: u32,
    ) -> Result<(Backup, u64), BackupError> {
        self.take_trusting(Trust::Nothing, source, checkpoint, point, nonce).await
    }

    /// The same for a [follower](super::follow), which cannot read every file each time.
    pub async fn take_trusting(
        &self,
        trust: Trust<'_>,
        source: &Snapshots,
        checkpoint: &Checkpoint,
        point: RestorePoint,
        nonce: u32,
    ) -> Result<(Backup, u64), BackupError> {
        self.take_accepting(Flaws::default(), trust, source, checkpoint, point, nonce).await
    }

    /// The same for a cluster that is in trouble.
    pub async fn take_accepting(
        &self,
        Flaws { accepts_loss, is_undated }: Flaws,
        mut trust: Trust<'_>,
        source: &Snapshots,
        checkpoint: &Checkpoint,
        point: RestorePoint,
        nonce: u32,
    ) -> Result<(Backup, u64), BackupError> {
        assert_eq!(checkpoint.epoch, point.epoch, "the point is the checkpoint's");
        if let Trust::Previous(previous) = trust
            && (previous.point.secret != point.secret || !self.take_mark(previous).await?)
        {
            // The caller has not looked at what another command has added.
            self.newest().await?.map_or(Ok(()), |newest| newest.check_precedes(&point))?;
            trust = Trust::Sizes;
        }
        let mut partial = match trust {
            Trust::Previous(Backup { name, .. }) => {
                BackupName { number: name.number + 1, epoch: point.epoch, nonce, ..name.partial() }
            }
            _ => self.next_name(&point, nonce).await?,
        };
        let partitions = Vec::from_iter(0..point.placement.owners.len() as PartitionId);
        let mut manifest = source.inherit(checkpoint, &partitions).await?;
        // Unfinished calls are dropped. A timer among them still has its entry, and is due again.
        manifest.partitions.values_mut().for_each(|stacks| drop(stacks.remove(&kind::DEFERRED)));
        manifest.forget_unused_objects();
        let mut detour = Detour::new(source, &checkpoint.view, manifest);
        let mut remains = Remains::new();
        loop {
            let (point, manifest) = (point.clone(), detour.manifest.clone());
            let backup = Backup {
                name: partial.completed(),
                point,
                manifest,
                remains: remains.clone(),
                is_undated,
            };
            match self.store_backup(&detour.snapshots, &backup, trust).await {
                Err(BackupError::Store(error)) => {
                    let mut around = detour.clone();
                    match around.avoid(error.clone(), Default::default()).await {
                        Ok(()) => detour = around,
                        Err(loss) if loss.is_transient() || !accepts_loss => {
                            return Err(loss.into());
                        }
                        Err(_) => {
                            self.keep_remains(source, &detour.manifest, error, &mut remains).await?
                        }
                    }
                    remains.retain(|object, _| detour.manifest.objects.contains_key(object));
                }
                stored => return stored.map(|new_bytes| (backup, new_bytes)),
            }
            self.delete(&partial.to_string()).await?;
            partial.nonce = partial.nonce.wrapping_add(1);
        }
    }

    /// Returns how many bytes were new.
    async fn store_backup(
        &self,
        source: &Snapshots,
        backup: &Backup,
        trust: Trust<'_>,
    ) -> Result<u64, BackupError> {
        // From here on, a prune keeps the objects that this backup needs.
        let (partial, index) = (backup.name.partial(), backup.encode());
        self.put(&partial.to_string(), index.clone()).await?;
        let unlisted = match trust {
            Trust::Previous(previous) => self.copy_after(previous, source, backup).await?,
            _ => None,
        };
        let new_bytes = match unlisted {
            Some(new_bytes) => new_bytes,
            None => self.copy_objects(source, backup, trust).await?,
        };
        self.put(&backup.name.to_string(), index).await?;

        // A prune deletes an index before it looks for unused objects. So if the partial index is still
        // there, any prune that deletes it will find the complete one.
        let overtaken = Err(BackupError::Overtaken(partial));
        let outcome = if unlisted.is_some() {
            if self.has(&partial.to_string()).await? { Ok(()) } else { overtaken }
        } else {
            let sizes = self.sizes().await?;
            let is_kept = sizes.contains_key(&partial.to_string());
            if is_kept { backup.check_sizes(&sizes) } else { overtaken }
        };
        self.delete(&if outcome.is_ok() { partial } else { backup.name }.to_string()).await?;
        outcome?;
        self.put(&backup.name.receipt(), Default::default()).await?;
        if !matches!(trust, Trust::Nothing) {
            self.put(&mark(backup.name), Bytes::from_static(b"\n")).await?;
        }
        Ok(new_bytes)
    }

    async fn next_name(&self, point: &RestorePoint, nonce: u32) -> Result<BackupName, BackupError> {
        let (sizes, cluster) =
            (self.sizes_listed_twice().await?, BackupName::cluster_of(point.secret));
        if sizes.contains_key(claim::OBJECT) {
            return Err(BackupError::IsStore { object: claim::OBJECT.into() });
        }
        let earlier = backup_names(&sizes);
        if let Some(foreign) = earlier.iter().find(|name| name.cluster != cluster) {
            return Err(BackupError::OtherCluster(*foreign));
        }
        let is_mark =
            |file: &&String| file.strip_prefix(FOLLOWED).and_then(BackupName::parse).is_some();
        for mark in sizes.keys().filter(is_mark) {
            self.delete(mark).await?;
        }
        let number = earlier.iter().map(|it| it.number + 1).max().unwrap_or(1);
        Ok(BackupName { number, epoch: point.epoch, cluster, nonce, is_complete: false })
    }

    async fn copy_objects(
        &self,
        source: &Snapshots,
        backup: &Backup,
        trust: Trust<'_>,
    ) -> Result<u64, BackupError> {
        let (sizes, new_bytes) = (self.sizes_listed_twice().await?, Mutex::new(0));
        self.check_notices(backup, &sizes).await?;
        let copy = async |object, contents| {
            let name = stored_name(object, contents);
            if sizes.get(&name) == Some(&contents.bytes) {
                if !matches!(trust, Trust::Nothing) {
                    return Ok(());
                }
                match self.read_object(&*self.store, &name, contents).await {
                    Ok(_) => return Ok(()),
                    Err(error) => {
                        let damage = error::damage(error)?;
                        tracing::warn!("{damage}, so it is copied again");
                    }
                }
            }
            *new_bytes.lock() += contents.bytes;
            self.copy_object(source, backup, object, contents).await
        };
        self.for_each_object(backup.objects(), copy).await?;
        Ok(new_bytes.into_inner())
    }

    pub(super) async fn copy_object(
        &self,
        source: &Snapshots,
        backup: &Backup,
        object: ObjectName,
        contents: Contents,
    ) -> Result<(), BackupError> {
        if backup.remains.contains_key(&object) {
            let left = self.read_remains(source, &backup.manifest, object).await?;
            let left = left.filter(|it| Contents::of(it) == contents);
            let left =
                left.ok_or_else(|| Error::corrupt(object, "it has changed during the backup"))?;
            return self.put(&stored_name(object, contents), left).await;
        }
        let bytes = match self.read_object(&*source.store, &object.to_string(), contents).await {
            Err(damage @ Error::Corrupt { .. }) => {
                let data = source.repaired_data(object, contents).await?.ok_or(damage)?;
                Bytes::from(data).split_to(contents.bytes as usize)
            }
            bytes => bytes?,
        };
        self.put(&stored_name(object, contents), bytes).await
    }

    pub(super) async fn put(&self, name: &str, bytes: Bytes) -> Result<(), BackupError> {
        self.store.put(name, bytes).await.map_err(BackupError::unavailable)
    }

    pub(super) async fn delete(&self, name: &str) -> Result<(), BackupError> {
        self.store.delete(name).await.map_err(BackupError::unavailable)
    }
}
