//! Finds the rows that have run under IDs of which the notes do not say whose they are.
//! Commit fb3f8a36 left no notes at all.

use std::collections::{HashMap, HashSet};

use epochwright_client::Call;
use futures::{StreamExt, TryStreamExt, stream};

use super::history::History;
use super::plan::Entry;
use super::row_id::{Hash, RowId};
use super::source::Source;
use crate::tuning::TUNING;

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
    let mut counts = HashMap::<Hash, usize>::new();
    let open = entries.iter().filter(|it| it.number.is_none() && unclaimed.contains_key(&it.hash));
    open.for_each(|it| *counts.entry(it.hash).or_default() += 1);
    history.order_for_rows(&mut unclaimed, &counts).await?;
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
