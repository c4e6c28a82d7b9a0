//! Finds the last backup before a moment.
//!
//! Only an index has its backup's time, and there may be tens of thousands. Their order is that of their
//! times, except among backups that ran together. So this bisects, and then reads the neighbours.

use super::{Backup, BackupError, BackupName, Backups, Sizes, backup_names};

/// How many backups on each side may be out of order.
const NEIGHBOURS: usize = 8;

impl Backups {
    /// Like [`open`](Self::open), for the newest backup with no transaction after `time`, which is in
    /// microseconds since 1970. It passes over damaged indexes, so the caller must check how old that
    /// backup is. If all are too new, it returns the oldest.
    pub async fn open_near(&self, time: u64) -> Result<Backup, BackupError> {
        let sizes = self.sizes().await?;
        let mut names = backup_names(&sizes);
        names.retain(|name| name.is_complete);
        let (mut low, mut high) = (0, names.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.read_if_intact(names[middle], &sizes).await? {
                Some(backup) if backup.point.time <= time => low = middle + 1,
                Some(_) => high = middle,
                None => {
                    names.remove(middle);
                    high -= 1;
                }
            }
        }
        let mut near = Vec::new();
        for &name in &names[low.saturating_sub(NEIGHBOURS)..names.len().min(low + NEIGHBOURS)] {
            near.extend(self.read_if_intact(name, &sizes).await?);
        }
        let distance = |it: &Backup| (it.point.time > time, it.point.time.abs_diff(time));
        let nearest = near.into_iter().min_by_key(distance);
        let backup = nearest.ok_or(BackupError::NotFound { number: None })?;
        self.if_whole(backup, &sizes).await
    }

    pub(super) async fn read_if_intact(
        &self,
        name: BackupName,
        sizes: &Sizes,
    ) -> Result<Option<Backup>, BackupError> {
        match self.read_index(name, sizes).await {
            Err(damage @ BackupError::Damaged { .. }) => {
                tracing::warn!("{damage}");
                Ok(None)
            }
            backup => backup.map(Some),
        }
    }
}
