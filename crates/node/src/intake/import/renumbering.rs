//! Notices a committed row that has got a new ID of its own, while another row has taken its old one.
//!
//! No ID has left the file then. That happens when a column of running numbers is filled again.

use std::collections::{HashMap, HashSet};

use epochwright_client::Call;
use futures::{StreamExt, TryStreamExt, stream};

use super::history::History;
use super::own_ids::{OwnId, UsedUp};
use super::source::Source;
use crate::tuning::TUNING;

/// A committed ID whose call the file no longer has under it, but may have under an ID that has not run.
pub(super) async fn find(
    history: &History,
    source: &Source,
    used_up: &UsedUp,
) -> anyhow::Result<Option<OwnId>> {
    if history.own.is_empty() {
        return Ok(None);
    }
    let ids: Vec<OwnId> =
        calls(source, used_up)?.map(|row| anyhow::Ok(row?.0)).collect::<Result<_, _>>()?;
    let used = &history.used(ids.iter().filter(|it| history.own.contains_key(it))).await?;
    let fresh = ids.iter().filter(|it| !used.contains(it)).count();
    if fresh == 0 {
        return Ok(None);
    }
    let rows = |have_run: bool| {
        let rows = calls(source, used_up)?;
        anyhow::Ok(
            rows.filter(move |it| !it.as_ref().is_ok_and(|(id, _)| used.contains(id) != have_run)),
        )
    };
    let compared = compare(history, rows(true)?).await?;
    let edited = compared.into_iter().filter_map(|(id, is_same)| (!is_same).then_some(id));
    let edited: HashSet<OwnId> = history.committed(edited.collect()).try_collect().await?;
    // Each new row is compared with each of those. If that would take too long, one may be such a row.
    if edited.is_empty() || edited.len() * fresh > TUNING.intake.comparisons.max(4 * ids.len()) {
        return Ok(edited.into_iter().next());
    }
    let pairs = rows(false)?.flat_map(|row| match row {
        Ok((_, call)) => edited.iter().map(|id| Ok((id.clone(), call.clone()))).collect(),
        Err(error) => vec![Err(error)],
    });
    Ok(compare(history, pairs).await?.into_iter().find_map(|(id, is_same)| is_same.then_some(id)))
}

/// For each of these used IDs, whether it was used for one of the calls that come with it.
async fn compare(
    history: &History,
    pairs: impl Iterator<Item = anyhow::Result<(OwnId, Call)>>,
) -> anyhow::Result<HashMap<OwnId, bool>> {
    let ask = async |pair: anyhow::Result<(OwnId, Call)>| {
        let (id, call) = pair?;
        anyhow::Ok((history.was_for(&id, &call).await?, id))
    };
    let mut answers = stream::iter(pairs).map(ask).buffer_unordered(TUNING.intake.chunk_records);
    let mut found = HashMap::new();
    while let Some((is_same, id)) = answers.try_next().await? {
        *found.entry(id).or_default() |= is_same;
    }
    Ok(found)
}

/// The rows that have IDs of their own.
fn calls(
    source: &Source,
    used_up: &UsedUp,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<(OwnId, Call)>>> {
    let mut rows = source.rows()?;
    let mut next = move || {
        while let Some(it) = rows.next_draft()? {
            if let Some(id) = &it.id {
                let call = Call::new(&it.entity, &it.key, &it.function, &it.arguments)?;
                return Ok(Some((used_up.id_of(id), call)));
            }
        }
        Ok(None)
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}
