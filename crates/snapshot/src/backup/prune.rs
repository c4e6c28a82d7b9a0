//! Removes old backups, and the objects that only they needed.
//!
//! Indexes go first, so a prune that dies leaves unused objects, but never a damaged backup. It takes no
//! lock, which could outlive its holder. A backup that is running has a partial index, which keeps its
//! objects. That index is removed only once a later backup is complete, and the earlier one then fails.
//!
//! A backup that begins during a prune may need an object that no other backup does, as the first one of
//! a restored cluster can. So the prune stores a *notice* of what it will delete, and then reads the
//! indexes again. A backup stores its partial index, and then reads the notices. At least one of the two
//! sees the other: either the prune spares the object, or the backup fails.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use super::index::{self, is_stored_name, stored_name};
use super::{Backup, BackupError, BackupName, Backups, Sizes, backup_names};
use crate::name::without_put_number;
use crate::{Error, Part};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pruned {
    /// Complete or partial.
    pub backups: usize,
    pub bytes: u64,
}

/// Which complete backups a prune keeps.
#[derive(Clone, Copy, Debug)]
pub enum Keep {
    Newest(NonZeroUsize),
    /// Those that a restore needs, to any moment up to this long before the newest.
    For(Duration),
}

impl From<NonZeroUsize> for Keep {
    fn from(count: NonZeroUsize) -> Self {
        Self::Newest(count)
    }
}

/// What earlier prunes have read, so that a follower reads each index only once.
#[derive(Default)]
pub(super) struct Uses {
    read: BTreeSet<BackupName>,
    /// For each file, the last of those backups that names it.
    last_user: BTreeMap<String, BackupName>,
}

impl Backups {
    /// Keeps the complete backups that `keep` names, and any that began after the last of them.
    pub async fn prune(&self, keep: impl Into<Keep>) -> Result<Pruned, BackupError> {
        let before = self.sizes().await?;
        let names = backup_names(&before);
        let has_index = |name: &&BackupName| before.contains_key(&name.completed().to_string());
        let complete = Vec::from_iter(names.iter().filter(has_index));
        let Some(&newest) = complete.last() else { return Ok(Pruned::default()) };
        // An index is there for a moment even if its backup fails, so it is not proof enough.
        let last = self.read_index(*newest, &before).await?;
        last.check_sizes(&self.sizes().await?)?;
        let mut oldest_kept = complete[0];
        match keep.into() {
            Keep::Newest(count) => {
                oldest_kept = complete[complete.len().saturating_sub(count.get())]
            }
            Keep::For(time) => {
                let age = |it: &Backup| last.point.time.saturating_sub(it.point.time);
                let mut previous_time = None;
                for &name in &complete {
                    let Some(backup) = self.read_if_intact(*name, &before).await? else { continue };
                    // Earlier releases did not mark the backups of a standstill, which all have one time.
                    let is_twin = previous_time.is_some_and(|(time, _)| time == backup.point.time);
                    match previous_time {
                        // A restore has set the time back since. It goes when a later backup is old.
                        _ if backup.point.time > last.point.time => {}
                        _ if Duration::from_micros(age(&backup)) < time => break,
                        // These may be far newer than their time, so they too go when a later one is old.
                        Some((_, kept_before)) if is_twin => oldest_kept = kept_before,
                        _ if backup.is_undated => {}
                        _ => {
                            previous_time = Some((backup.point.time, oldest_kept));
                            oldest_kept = name;
                        }
                    }
                }
            }
        }
        let is_old = |name: &BackupName| name < if name.is_complete { oldest_kept } else { newest };
        let mut old = Vec::from_iter(names.iter().filter(|name| is_old(name)));
        let whole = match last.remains.is_empty() {
            true => None,
            false => self.last_without_loss(&old, &before).await?,
        };
        old.retain(|name| whole.as_ref().is_none_or(|it| it.name != **name));
        for name in &old {
            self.delete(&name.partial().to_string()).await?;
            if name.is_complete {
                self.delete(&name.receipt()).await?;
                self.delete(&name.to_string()).await?;
            }
        }

        // Objects that arrive from now on are not in the first listing, and so are safe.
        let mut unused = before.clone();
        unused.retain(|file, _| {
            let name = without_put_number(file);
            match (BackupName::parse(name), author_of_notice(name)) {
                (Some(index), _) => name != *file && index < *oldest_kept,
                (_, Some(author)) => author < *newest,
                _ => is_stored_name(name),
            }
        });
        self.spare_what_is_used(&mut unused, *newest).await?;
        if !unused.is_empty() {
            let files = index::encode(&BTreeSet::from_iter(unused.keys()));
            let notice = format!("{newest}{NOTICE}{:016x}", xxh3_64(&files));
            self.put(&notice, files).await?;
            self.spare_what_is_used(&mut unused, *newest).await?;
            let deletes = stream::iter(unused.keys()).map(|file| self.delete(file));
            deletes.buffer_unordered(self.tuning.parallel_requests).try_collect::<()>().await?;
            self.delete(&notice).await?;
        }
        Ok(Pruned { backups: old.len(), bytes: unused.values().sum() })
    }

    /// It may have what the store has lost since, so it stays until a newer backup lacks nothing.
    async fn last_without_loss(
        &self,
        names: &[&BackupName],
        sizes: &Sizes,
    ) -> Result<Option<Backup>, BackupError> {
        for name in names.iter().rev().filter(|name| name.is_complete) {
            let backup = self.read_if_intact(**name, sizes).await?;
            if backup.as_ref().is_some_and(|it| it.remains.is_empty()) {
                return Ok(backup);
            }
        }
        Ok(None)
    }

    /// A prune removes a backup only for a later one, so a listing that has neither is wrong.
    async fn sizes_with(&self, newest: BackupName) -> Result<Sizes, BackupError> {
        let sizes = self.sizes_listed_twice().await?;
        if backup_names(&sizes).iter().any(|it| it.is_complete && *it >= newest) {
            return Ok(sizes);
        }
        Err(BackupError::Unavailable(format!("its listing lacks {newest}, which it had just now")))
    }

    /// Takes the objects of every backup, complete or not, out of `files`.
    async fn spare_what_is_used(
        &self,
        files: &mut Sizes,
        newest: BackupName,
    ) -> Result<(), BackupError> {
        let sizes = self.sizes_with(newest).await?;
        let (names, mut used) = (backup_names(&sizes), BTreeSet::new());
        let mut uses = std::mem::take(&mut *self.uses.lock());
        // If backups are removed oldest first, a file has no user left once its last one has gone.
        let remains = |name: &BackupName| names.first().is_some_and(|oldest| name >= oldest);
        if uses.read.iter().any(|name| remains(name) && names.binary_search(name).is_err()) {
            uses = Uses::default();
        }
        uses.read.retain(remains);
        uses.last_user.retain(|_, name| remains(name));
        for &name in &names {
            if uses.read.contains(&name) {
                continue;
            }
            let backup = match self.read_index(name, &sizes).await {
                Ok(backup) => backup,
                // It may have been completed or removed since the listing.
                Err(_) => {
                    let sizes = self.sizes_with(newest).await?;
                    let is_same = |now: &BackupName| now.completed() == name.completed();
                    match backup_names(&sizes).into_iter().find(is_same) {
                        // Only its receipt is left.
                        Some(now) if !sizes.contains_key(&now.to_string()) => continue,
                        Some(now) => self.read_index(now, &sizes).await?,
                        None => continue,
                    }
                }
            };
            let files = backup.objects().map(|(object, contents)| stored_name(object, contents));
            if name.is_complete {
                uses.read.insert(name);
                for file in files {
                    let user = uses.last_user.entry(file).or_insert(name);
                    *user = name.max(*user);
                }
            } else {
                used.extend(files);
            }
        }
        let is_used = |file: &str| used.contains(file) || uses.last_user.contains_key(file);
        files.retain(|file, _| !is_used(without_put_number(file)));
        *self.uses.lock() = uses;
        Ok(())
    }

    /// Fails if a prune may still delete one of `backup`'s objects. `sizes` must have been listed after
    /// its partial index was stored.
    pub(super) async fn check_notices(
        &self,
        backup: &Backup,
        sizes: &Sizes,
    ) -> Result<(), BackupError> {
        for (notice, &bytes) in sizes.iter().filter(|(name, _)| author_of_notice(name).is_some()) {
            let read = self.store.get(notice, Part::Last(bytes.max(1))).await;
            let files: BTreeSet<String> = match read.and_then(|it| index::decode(notice, &it)) {
                // That prune has ended, so the backup's last listing shows what it deleted.
                Err(Error::Missing { .. }) => continue,
                files => files.map_err(BackupError::unavailable)?,
            };
            if backup.objects().any(|(name, contents)| files.contains(&stored_name(name, contents)))
            {
                return Err(BackupError::BeingPruned { notice: notice.clone() });
            }
        }
        Ok(())
    }
}

/// A notice's name is that of the newest backup that its prune kept, this, and a hash of its contents.
const NOTICE: &str = ".removing-";

fn author_of_notice(name: &str) -> Option<BackupName> {
    let (backup, hash) = name.split_once(NOTICE)?;
    u64::from_str_radix(hash, 16).ok().and(BackupName::parse(backup))
}
