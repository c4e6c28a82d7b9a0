//! Takes one backup after another, each at a cost that depends only on what is new.
//!
//! A day of such backups leaves far too many files to list every few seconds. A backup needs a listing
//! for its number, to learn what is there, and to see a prune. The previous backup answers all that,
//! unless another command has been at work:
//!
//! - Another backup replaces or removes the file [`FOLLOWED`], which names the previous backup.
//! - A prune removes an index before that index's objects. So if the previous index is still there once
//!   the new partial index is, the objects that they share are safe.
//! - A prune deletes only files that it has listed. So it cannot delete an object that is not there yet.
//!
//! If any of these checks fails, the backup is taken with listings, like a single one.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::index::stored_name;
use super::{Backup, BackupError, Backups};
use crate::{Error, Part, Snapshots};

/// The file that names a follower's last backup, until another backup begins.
pub(super) const FOLLOWED: &str = "followed";

/// More than any backup's name takes.
const NAME_BYTES: u64 = 256;

/// What a backup takes on trust of the files that earlier backups have left.
#[derive(Clone, Copy)]
pub enum Trust<'a> {
    /// It reads those that it shares, and copies damaged ones again.
    Nothing,
    /// A file with the right name and size is intact.
    Sizes,
    /// The same, and this backup, which the caller has just taken, still has all its files.
    Previous(&'a Backup),
}

impl Backups {
    /// Whether no backup has begun since `previous` ended.
    pub(super) async fn is_last(&self, previous: &Backup) -> Result<bool, BackupError> {
        let index = previous.name.to_string();
        Ok(self.tail(FOLLOWED).await?.is_some_and(|name| name == index) && self.has(&index).await?)
    }

    /// Copies what `previous` lacks, and returns its size, or `None` if that is not safe without a
    /// listing. The partial index of `backup` must be stored.
    pub(super) async fn copy_after(
        &self,
        previous: &Backup,
        source: &Snapshots,
        backup: &Backup,
    ) -> Result<Option<u64>, BackupError> {
        let new =
            backup.objects().filter(|(name, it)| previous.manifest.objects.get(name) != Some(it));
        let is_any_there = stream::iter(new.clone())
            .map(async |(object, contents)| self.has(&stored_name(object, contents)).await)
            .buffer_unordered(self.tuning.parallel_requests)
            .try_any(std::future::ready);
        if is_any_there.await? || !self.has(&previous.name.to_string()).await? {
            return Ok(None);
        }
        let copy = async |object, contents| self.copy_object(source, object, contents).await;
        self.for_each_object(new.clone(), copy).await?;
        Ok(Some(new.map(|(_, contents)| contents.bytes).sum()))
    }

    pub(super) async fn has(&self, file: &str) -> Result<bool, BackupError> {
        Ok(self.tail(file).await?.is_some())
    }

    async fn tail(&self, file: &str) -> Result<Option<Bytes>, BackupError> {
        match self.store.get(file, Part::Last(NAME_BYTES)).await {
            Err(Error::Missing { .. }) => Ok(None),
            bytes => bytes.map(Some).map_err(BackupError::unavailable),
        }
    }
}
