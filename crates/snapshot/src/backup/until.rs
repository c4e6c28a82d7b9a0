//! Finds the last backup before a moment.
//!
//! Only an index has its backup's time, and there may be tens of thousands. Their order is that of their
//! times, except among backups that ran together, and across a restore, which can set the time back.
//! So this divides them wherever a restore may have been. It bisects each part, and reads the neighbours.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};

use super::{Backup, BackupError, BackupName, Backups, RESTORE_GAP, Sizes, backup_names};

/// How many backups on each side may be out of order.
const NEIGHBOURS: usize = 8;

impl Backups {
    /// Like [`open`](Self::open), for the last backup with no transaction after `time`, which is in
    /// microseconds since 1970. If a cluster and its restored copy both have one from the `slack` before
    /// that, it takes the copy's. It passes over damaged indexes, so the caller must check how old the
    /// backup is. If all are too new, it returns the oldest.
    pub async fn open_near(&self, time: u64, slack: Duration) -> Result<Backup, BackupError> {
        let sizes = self.sizes().await?;
        let mut names = backup_names(&sizes);
        names.retain(|name| name.is_complete);
        let parts = names.chunk_by(|earlier, later| later.epoch - earlier.epoch < RESTORE_GAP);
        let searches = stream::iter(parts.rev()).map(|part| self.around(time, part.into(), &sizes));
        let (mut searches, mut nearest) =
            (pin!(searches.buffered(self.tuning.batches_ahead)), None);
        let distance = |it: &Backup| {
            (it.point.time > time, Duration::from_micros(it.point.time.abs_diff(time)))
        };
        let (mut dates, mut undated) = (Vec::new(), None);
        while nearest.as_ref().is_none_or(|it| distance(it) > (false, slack))
            && let Some(mut near) = searches.try_next().await?
        {
            let passed_over = near.extract_if(.., |it| it.is_undated && it.point.time <= time);
            undated = undated.or(passed_over.last().map(|it| it.name));
            dates.extend(near.iter().map(|it| (it.point.time, it.name.epoch)));
            nearest = nearest.into_iter().chain(near.into_iter().rev()).min_by_key(distance);
        }
        if let Some(name) = undated
            && nearest.as_ref().is_none_or(|it| distance(it) > (false, slack))
        {
            return Err(BackupError::Undated(name));
        }
        let backup: Backup = nearest.ok_or(BackupError::NotFound { number: None })?;
        // Earlier releases did not mark the backups of a standstill.
        let is_twin = |(date, epoch)| date == backup.point.time && epoch != backup.name.epoch;
        if backup.point.time <= time && dates.into_iter().any(is_twin) {
            return Err(BackupError::Undated(backup.name));
        }
        self.if_whole(backup, &sizes).await
    }

    /// The backups on both sides of `time`, among some that are nearly in the order of their times.
    async fn around(
        &self,
        time: u64,
        mut names: Vec<BackupName>,
        sizes: &Sizes,
    ) -> Result<Vec<Backup>, BackupError> {
        let (mut low, mut high) = (0, names.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.read_if_intact(names[middle], sizes).await? {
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
            near.extend(self.read_if_intact(name, sizes).await?);
        }
        Ok(near)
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
