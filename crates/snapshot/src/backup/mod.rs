//! Backups: copies of checkpoints in a second store, and new clusters that are made from them.
//!
//! A backup is the objects of one checkpoint, unchanged, and one [index](Backup) with that checkpoint's
//! manifests and what the control log knew of it. Objects are immutable, so a copy is consistent however
//! long it takes, provided that the checkpoint is pinned.
//!
//! ```text
//! backup-000006-e812-CLUSTER-NONCE.index          the index of a complete backup
//! finished-backup-000006-e812-CLUSTER-NONCE       its receipt, without which a lost index would go unnoticed
//! backup-000007-e9050-CLUSTER-NONCE.partial       that of a backup that is running, or has died
//! v000003-w001-j00000031-0004.merged.CHECKSUM     an object, which any number of them may name
//! followed-backup-000006-e812-CLUSTER-NONCE.index marks a follower's last backup, which spares it listings
//! ```
//!
//! Invariants:
//!
//! - An object's name in a backup includes its checksum. A restored cluster and its original give the
//!   same names to different objects, and this tells them apart. So a backup only checks what is already
//!   there, and yet depends on no other backup.
//! - That checksum comes from the worker that wrote the object, and every copy is checked against it.
//! - An index gets its final name last. Until then the backup cannot be restored.
//! - Nothing is deleted except by [`Backups::prune`].
//!
//! Left out: the logs, and so all that happened after the checkpoint and every published event.

mod agree;
mod copy;
mod error;
mod follow;
mod index;
mod prune;
mod remains;
mod restore;
mod take;
mod until;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright_engine::Epoch;
use parking_lot::Mutex;

pub use self::copy::Progress;
pub use self::error::BackupError;
pub use self::follow::Trust;
use self::index::stored_name;
pub use self::index::{Backup, BackupName};
use self::prune::Uses;
pub use self::prune::{Keep, Pruned};
pub use self::restore::CHOICE;
pub use self::take::Flaws;
use crate::{Error, ObjectStore, Spawner, Tuning};

/// The backups of one cluster, in one folder or under one prefix of a bucket.
pub struct Backups {
    store: Arc<dyn ObjectStore>,
    spawner: Arc<dyn Spawner>,
    tuning: Tuning,
    progress: Mutex<Progress>,
    uses: Mutex<Uses>,
}

/// A restore skips at least this many epochs after the newest backup. A follower's backups are closer.
const RESTORE_GAP: Epoch = 5000;

/// The size of each object in a store, by name.
type Sizes = BTreeMap<String, u64>;

async fn sizes(store: &dyn ObjectStore) -> Result<Sizes, Error> {
    Ok(store.list().await?.into_iter().map(|object| (object.name, object.bytes)).collect())
}

/// Oldest first. A backup that ended just before it could delete its partial index is named once.
fn backup_names(sizes: &Sizes) -> Vec<BackupName> {
    let parse = |file: &String| BackupName::parse(file).or_else(|| BackupName::of_receipt(file));
    let names = BTreeSet::from_iter(sizes.keys().filter_map(parse));
    let is_superseded = |name: &BackupName| !name.is_complete && names.contains(&name.completed());
    names.iter().copied().filter(|name| !is_superseded(name)).collect()
}

impl Backups {
    pub fn new(store: Arc<dyn ObjectStore>, spawner: Arc<dyn Spawner>, tuning: Tuning) -> Self {
        Self { store, spawner, tuning, progress: Mutex::default(), uses: Mutex::default() }
    }

    /// Reads the index of the backup with this number, or else of the newest complete one, and checks
    /// that each of its objects is there with the right size. A damaged backup is an error: an older one
    /// is never taken in its place.
    pub async fn open(&self, number: Option<u64>) -> Result<Backup, BackupError> {
        let sizes = self.sizes().await?;
        let names = backup_names(&sizes).into_iter();
        let chosen = names
            .filter(|name| number.is_none_or(|number| name.number == number))
            .max_by_key(|name| name.is_complete);
        let name = chosen.ok_or(BackupError::NotFound { number })?;
        if !name.is_complete {
            return Err(BackupError::Partial(name));
        }
        let backup = self.read_index(name, &sizes).await?;
        if number.is_none() {
            self.check_newest(&backup, &sizes).await?;
        }
        self.if_whole(backup, &sizes).await
    }

    /// Earlier releases let a cluster go on backing up after its restored copy had. The backup that was
    /// taken last then has a lower epoch and a later time, and only the operator knows which one counts.
    async fn check_newest(&self, newest: &Backup, sizes: &Sizes) -> Result<(), BackupError> {
        let complete = backup_names(sizes).into_iter().filter(|name| name.is_complete);
        if let Some(name) = complete.max_by_key(|name| name.number)
            && name.epoch + RESTORE_GAP <= newest.name.epoch
            && let Some(last) = self.read_if_intact(name, sizes).await?
            && last.point.time > newest.point.time
        {
            return Err(BackupError::TwoHistories { ahead: newest.name, last: name });
        }
        Ok(())
    }

    /// The complete backup with the highest position, intact or not.
    pub async fn newest(&self) -> Result<Option<BackupName>, BackupError> {
        Ok(backup_names(&self.sizes().await?).into_iter().rfind(|name| name.is_complete))
    }

    /// A listing may show a backup that ended meanwhile, and yet miss some of its objects.
    async fn if_whole(&self, backup: Backup, sizes: &Sizes) -> Result<Backup, BackupError> {
        if backup.check_sizes(sizes).is_err() {
            backup.check_sizes(&self.sizes().await?)?;
        }
        Ok(backup)
    }

    /// Every backup, oldest first, or else the reason why it cannot be restored. It
    /// reads no object.
    pub async fn list(&self) -> Result<Vec<Result<Backup, BackupError>>, BackupError> {
        let (sizes, mut listed) = (self.sizes().await?, Vec::new());
        for name in backup_names(&sizes) {
            let backup = match name.is_complete {
                true => self.read_index(name, &sizes).await,
                false => Err(BackupError::Partial(name)),
            };
            listed.push(backup.and_then(|it| it.check_sizes(&sizes).map(|()| it)));
        }
        Ok(listed)
    }

    /// Reads every byte of a backup, and checks it. The error names each damaged object.
    pub async fn verify(&self, backup: &Backup) -> Result<(), BackupError> {
        let problems = Mutex::new(Vec::new());
        let check = async |object, contents| {
            match self.read_object(&*self.store, &stored_name(object, contents), contents).await {
                Ok(_) => {}
                Err(error) => problems.lock().push(error::damage(error)?),
            }
            Ok(())
        };
        self.for_each_object(backup.objects(), check).await?;
        BackupError::unless_intact(backup.name, problems.into_inner())
    }

    async fn sizes(&self) -> Result<Sizes, BackupError> {
        sizes(&*self.store).await.map_err(BackupError::unavailable)
    }

    /// A listing takes time, so a backup that ends during it may appear neither as partial nor as
    /// complete. That can happen in only one of two listings, so this returns the files of both.
    async fn sizes_listed_twice(&self) -> Result<Sizes, BackupError> {
        let mut sizes = self.sizes().await?;
        sizes.extend(self.sizes().await?);
        Ok(sizes)
    }
}
