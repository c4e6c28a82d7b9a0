//! Removes old backups, and the objects that only they needed.
//!
//! Indexes go first, so a prune that dies leaves unused objects, but never a damaged backup. It takes no
//! lock, which could outlive its holder. A backup that is running has a partial index, which keeps its
//! objects. That index is removed only once a later backup is complete, and the earlier one then fails.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use futures::{StreamExt, TryStreamExt, stream};

use super::index::{is_stored_name, stored_name};
use super::{BackupError, BackupName, Backups, backup_names};
use crate::name::without_put_number;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pruned {
    /// Complete or partial.
    pub backups: usize,
    pub bytes: u64,
}

impl Backups {
    /// Keeps the newest `keep` complete backups, and any that began after the last of them.
    pub async fn prune(&self, keep: NonZeroUsize) -> Result<Pruned, BackupError> {
        let before = self.sizes().await?;
        let names = backup_names(&before);
        let complete = Vec::from_iter(names.iter().filter(|name| name.is_complete));
        let Some(newest) = complete.last() else { return Ok(Pruned::default()) };
        let oldest_kept = complete[complete.len().saturating_sub(keep.get())];
        let is_old = |name: &BackupName| name < if name.is_complete { oldest_kept } else { newest };
        let old = Vec::from_iter(names.iter().filter(|name| is_old(name)));
        for name in &old {
            self.delete(&name.partial().to_string()).await?;
            if name.is_complete {
                self.delete(&name.to_string()).await?;
            }
        }

        // Objects that arrive from now on are not in the first listing, and so are safe.
        let (sizes, mut used) = (self.sizes().await?, BTreeSet::new());
        for name in backup_names(&sizes) {
            let backup = match self.read_index(name, &sizes).await {
                // It may have been completed since the listing.
                Err(error) if !name.is_complete => {
                    let sizes = self.sizes().await?;
                    if !sizes.contains_key(&name.completed().to_string()) {
                        return Err(error);
                    }
                    self.read_index(name.completed(), &sizes).await?
                }
                backup => backup?,
            };
            used.extend(backup.objects().map(|(object, contents)| stored_name(object, contents)));
        }
        let unused = Vec::from_iter(before.iter().filter(|(file, _)| {
            let name = without_put_number(file);
            match BackupName::parse(name) {
                Some(index) => name != *file && index < *oldest_kept,
                None => is_stored_name(name) && !used.contains(name),
            }
        }));
        let deletes = stream::iter(&unused).map(|(file, _)| self.delete(file));
        deletes.buffer_unordered(self.tuning.parallel_requests).try_collect::<()>().await?;
        Ok(Pruned { backups: old.len(), bytes: unused.iter().map(|(_, bytes)| **bytes).sum() })
    }
}
