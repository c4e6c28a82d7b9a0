//! Finds the rows that have run under IDs of which the notes do not say whose they are.
//! Commit fb3f8a36 left no notes at all.

use std::collections::{HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;
use epochwright_client::Call;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};

use super::history::History;
use super::plan::Entry;
use super::row_id::{Hash, RowId};
use super::source::Source;
use crate::remote::{Addresses, Cluster, with_retries, worker_in};
use crate::tuning::TUNING;

/// How many numbers past a hash's rows are tried, for a small file or once any unnoted ID has turned up.
/// A row that was refused took a number too, and may have been fixed since.
const REACH: u32 = 16;
const SMALL_FILE_ROWS: usize = 1000;

/// Whether this user may read the log and the store of the cluster in `dir`. Any other is only a client.
pub(super) fn is_own(dir: &Path) -> bool {
    let owner = |path: &Path| path.metadata().ok().map(|it| it.uid());
    [Some(0), owner(&dir.join("up.lock"))].contains(&owner(Path::new("/proc/self")))
}

/// The rest of each answered ID that begins with `prefix`. Like all of an import, it waits while the cluster is down.
pub(super) async fn stored_ids(dir: &Path, prefix: &str) -> anyhow::Result<Vec<String>> {
    loop {
        let listing = async {
            let addresses = Addresses::of(&worker_in(dir)?)?;
            let cluster =
                timeout(TUNING.remote.connect_timeout, Cluster::connect(&addresses)).await??;
            let (snapshots, pinned) = (cluster.snapshots().await?, cluster.pin_checkpoint().await?);
            let ids = with_retries(|| snapshots.request_ids(&pinned.checkpoint, prefix)).await;
            pinned.lease.release().await;
            anyhow::Ok(ids)
        };
        match listing.await {
            Ok(ids) => return ids.context("cannot find out which rows have run"),
            Err(error) => eprintln!("Still trying: {error:#}."),
        }
        sleep(TUNING.remote.progress_interval).await;
    }
}

/// The unnoted IDs that are used, among those that the rows without a number could have had.
pub(super) async fn used_ids(history: &History, rows: &[Entry]) -> anyhow::Result<HashSet<RowId>> {
    let unnumbered = rows.iter().filter(|it| it.number.is_none());
    let mut counts = HashMap::<Hash, u32>::from_iter(unnumbered.map(|it| (it.hash, 0)));
    for row in rows {
        counts.entry(row.hash).and_modify(|it| *it += 1);
    }
    let within = |reach: u32| {
        let ids = counts.iter().flat_map(move |(&hash, count)| {
            (1..=count + reach).map(move |number| RowId { hash, number })
        });
        history.used(ids.filter(|it| !history.noted.contains_key(it)))
    };
    if counts.len() > SMALL_FILE_ROWS && within(0).await?.is_empty() {
        return Ok(HashSet::new());
    }
    within(REACH).await
}

/// Moves each of the `used` IDs to a row that is the very call for which it was used, if there is one.
pub(super) async fn adopt(
    history: &History,
    source: &Source,
    used: &mut HashSet<RowId>,
    entries: &mut [Entry],
    may_start: bool,
) -> anyhow::Result<()> {
    let mut unclaimed = HashMap::<Hash, Vec<RowId>>::new();
    used.drain().for_each(|id| unclaimed.entry(id.hash).or_default().push(id));
    unclaimed.values_mut().for_each(|ids| ids.sort_unstable_by(|a, b| b.cmp(a)));
    let (mut rows, mut entries) = (source.rows()?, entries.iter_mut());
    while !unclaimed.is_empty() {
        let (mut groups, mut bytes) = (HashMap::<Hash, Vec<(&mut Entry, Call)>>::new(), 0);
        while bytes < TUNING.intake.chunk_bytes
            && let Some(draft) = rows.next_draft()?
        {
            let entry = draft.id.is_none().then(|| entries.next()).flatten();
            if let Some(entry) = entry.filter(|it| it.number.is_none() && it.may_start == may_start)
                && unclaimed.contains_key(&entry.hash)
            {
                bytes += draft.key.len() + draft.arguments.get().len();
                let call = Call::new(&draft.entity, &draft.key, &draft.function, &draft.arguments)?;
                groups.entry(entry.hash).or_default().push((entry, call));
            }
        }
        if groups.is_empty() {
            break;
        }
        let matching = stream::iter(groups).map(|(hash, rows)| {
            let mut free = unclaimed.remove(&hash).unwrap_or_default();
            async move {
                for (entry, call) in rows {
                    for at in (0..free.len()).rev() {
                        if history.was_for(free[at], &call).await? {
                            entry.number = Some(free.remove(at).number);
                            break;
                        }
                    }
                }
                anyhow::Ok((hash, free))
            }
        });
        let left: Vec<_> =
            matching.buffer_unordered(TUNING.intake.window_records).try_collect().await?;
        unclaimed.extend(left.into_iter().filter(|(_, free)| !free.is_empty()));
    }
    used.extend(unclaimed.into_values().flatten());
    Ok(())
}
