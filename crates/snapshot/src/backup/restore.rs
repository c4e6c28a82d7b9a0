//! Fills an empty store from a backup.
//!
//! The objects keep their names and bytes, so a restore decodes nothing and runs at the speed of the two
//! stores. Only the manifests are written anew, as those of the [restored checkpoint](RestorePoint).
//!
//! A restore first [bids](crate::claim) for the store, as a new cluster does. So no cluster starts on
//! half a restore, and two restores cannot share a store. The bid names the backup and the log, so the
//! same restore can be run again after a failure, and continues where it stopped. The claim comes last.
//! Runs of the same restore may even overlap. They [agree] on the epoch, so all store the same bytes.

use std::collections::BTreeSet;

use epochwright_cluster::RestorePoint;
use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::agree::{VOTE, agree};
use super::index::{self, stored_name};
use super::{Backup, BackupError, Backups, RESTORE_GAP, Sizes, sizes};
use crate::manifest::{Contents, Manifest};
use crate::mirror::Protected;
use crate::name::{ObjectName, original_of, without_put_number};
use crate::store::SAMPLE;
use crate::{Error, Part, Snapshots, claim};

/// The object that holds the restored cluster's [`RestorePoint`], until its log does.
const POINT: &str = "restore-point";

/// A command may note which backup it has chosen, in an empty object whose name begins with this.
pub const CHOICE: &str = "restore-choice-";

/// Far more than a placement and a schema history take.
const MAX_POINT_BYTES: u64 = 8 << 20;

impl Backups {
    /// Returns the point whose [first record](RestorePoint::first_record) the new log must be given.
    /// `log` is any number that identifies that log.
    pub async fn restore(
        &self,
        backup: &Backup,
        target: &Snapshots,
        log: u64,
        unix_millis: impl FnOnce() -> u64,
    ) -> Result<RestorePoint, BackupError> {
        let bid =
            format!("{}restore-{:016x}", claim::BID, xxh3_64_with_seed(&backup.encode(), log));
        let before = sizes(&*target.store).await?;
        if !before.contains_key(&bid) {
            refuse_all_but(&before, &BTreeSet::from([bid.clone()]))?;
            target.store.put(&bid, Default::default()).await?;
        }
        let present = sizes(&*target.store).await?;
        let earlier = match present.contains_key(POINT) {
            true => Some(target.read_point().await?),
            false => None,
        };
        let manifests = earlier.iter().flat_map(|point| manifests(backup, point)).map(|it| it.0);
        let objects = backup.objects().map(|(object, _)| object).chain(manifests);
        let ours =
            objects.map(|it| it.to_string()).chain([bid, POINT.into(), claim::OBJECT.into()]);
        let votes = present.keys().filter(|name| name.starts_with(VOTE));
        let votes = votes.map(|name| without_put_number(name).to_owned());
        refuse_all_but(&present, &ours.chain(votes).collect())?;

        let is_missing = |(object, contents): &(ObjectName, Contents)| {
            present.get(&object.to_string()) < Some(&contents.bytes)
        };
        let copy = async |object: ObjectName, contents: Contents| {
            let read =
                self.read_object(&*self.store, &stored_name(object, contents), contents).await;
            let bytes = read.map_err(|error| BackupError::reading(backup.name, error))?;
            if backup.remains.contains_key(&object) {
                return Ok(target.store.put(&object.to_string(), bytes).await?);
            }
            let tuning = target.tuning;
            let protect = move || Protected::new(object, bytes.into(), contents, &tuning);
            Ok(self.spawner.run(protect).await.put(&*target.store, object).await?)
        };
        self.for_each_object(backup.objects().filter(is_missing), copy).await?;

        // Whatever the clock says, the restored cluster's backups must become the newest.
        let lowest = self.newest().await?.unwrap_or(backup.name).epoch + RESTORE_GAP;
        let wanted = earlier.map_or_else(|| unix_millis().max(lowest), |point| point.epoch);
        let point = backup.point.restored_at(agree(&*target.store, wanted).await?);
        target.store.put(POINT, index::encode(&point.encode())).await?;
        target.store_manifests(backup, &point).await?;
        target.write_claim(point.secret).await?;
        Ok(point)
    }
}

impl Snapshots {
    /// What a restore that has filled this store returned.
    pub async fn restore_point(&self) -> Result<RestorePoint, Error> {
        let point = self.read_point().await?;
        self.check_claim(point.secret).await?;
        Ok(point)
    }

    async fn read_point(&self) -> Result<RestorePoint, Error> {
        let bytes = self.store.get(POINT, Part::Last(MAX_POINT_BYTES)).await?;
        index::decode_with_point(POINT, &bytes).map(|(point, ())| point)
    }

    async fn store_manifests(&self, backup: &Backup, point: &RestorePoint) -> Result<(), Error> {
        let puts = stream::iter(manifests(backup, point)).map(async |(name, manifest)| {
            let mut bytes = Vec::new();
            manifest.append_to(name, &mut bytes);
            Protected::new(name, bytes, Contents::of(&[]), &self.tuning)
                .put(&*self.store, name)
                .await
        });
        puts.buffer_unordered(self.tuning.parallel_requests).try_collect().await
    }
}

/// The manifests are divided as the original's were, so that no worker has to read all of them.
fn manifests(
    backup: &Backup,
    point: &RestorePoint,
) -> impl Iterator<Item = (ObjectName, Manifest)> {
    let (checkpoint, all) = (point.checkpoint(), &backup.manifest);
    (0..point.placement.workers).map(move |worker| {
        let owned = point.placement.owned_by(worker);
        let partitions = owned.map(|id| (id, all.partitions[&id].clone())).collect();
        let mut manifest = Manifest { partitions, ..Manifest::default() };
        manifest.objects =
            manifest.segments().map(|it| (it.object, all.objects[&it.object])).collect();
        (ObjectName::of(&checkpoint, worker), manifest)
    })
}

fn refuse_all_but(present: &Sizes, ours: &BTreeSet<String>) -> Result<(), BackupError> {
    match present.keys().find(|name| {
        *name != SAMPLE
            && !name.starts_with(CHOICE)
            && !ours.contains(original_of(without_put_number(name)))
    }) {
        Some(object) => Err(BackupError::StoreInUse { object: object.clone() }),
        None => Ok(()),
    }
}
