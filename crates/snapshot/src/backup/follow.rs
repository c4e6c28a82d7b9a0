//! Takes one backup after another, each at a cost that depends only on what is new.
//!
//! A day of such backups leaves far too many files to list every few seconds. A backup needs a listing
//! for its number, to learn what is there, and to see a prune. The previous backup answers all that,
//! unless another command has been at work:
//!
//! - A follower's backup leaves a [mark], which the next backup removes, whoever takes it.
//! - A prune removes an index before that index's objects. So if the previous index is still there once
//!   the new partial index is, the objects that they share are safe.
//! - A prune deletes only files that it has listed. So it cannot delete an object that is not there yet.
//!
//! If any of these checks fails, the backup is taken with listings, like a single one.

use futures::{StreamExt, TryStreamExt, stream};

use super::index::stored_name;
use super::{Backup, BackupError, BackupName, Backups};
use crate::{Error, Part, Snapshots};

pub(super) const FOLLOWED: &str = "followed-";

/// A file that shows that no backup has begun since this one ended.
pub(super) fn mark(backup: BackupName) -> String {
    format!("{FOLLOWED}{backup}")
}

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
    /// Whether no backup has begun since `previous` ended. It says so only once.
    pub(super) async fn take_mark(&self, previous: &Backup) -> Result<bool, BackupError> {
        let mark = mark(previous.name);
        let is_last = self.has(&mark).await? && self.has(&previous.name.to_string()).await?;
        self.delete(&mark).await.map(|()| is_last)
    }

    /// Copies what `previous` lacks, and returns its size, or `None` if that is not safe without a
    /// listing. The partial index of `backup` must be stored.
    pub(super) async fn copy_after(
        &self,
        previous: &Backup,
        source: &Snapshots,
        backup: &Backup,
    ) -> Result<Option<u64>, BackupError> {
        let new = backup.objects().filter(|(name, it)| previous.contents(name) != Some(*it));
        let is_any_there = stream::iter(new.clone())
            .map(async |(object, contents)| self.has(&stored_name(object, contents)).await)
            .buffer_unordered(self.tuning.parallel_requests)
            .try_any(std::future::ready);
        if is_any_there.await? || !self.has(&previous.name.to_string()).await? {
            return Ok(None);
        }
        let copy =
            async |object, contents| self.copy_object(source, backup, object, contents).await;
        self.for_each_object(new.clone(), copy).await?;
        Ok(Some(new.map(|(_, contents)| contents.bytes).sum()))
    }

    /// For a file that is not empty.
    pub(super) async fn has(&self, file: &str) -> Result<bool, BackupError> {
        match self.store.get(file, Part::Last(1)).await {
            Err(Error::Missing { .. }) => Ok(false),
            bytes => bytes.map(|_| true).map_err(BackupError::unavailable),
        }
    }
}
