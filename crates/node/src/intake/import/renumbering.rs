//! Notices a committed row that has got a new ID of its own, while another row has taken its old one.
//!
//! No ID has left the file then. That happens when a column of running numbers is filled again.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use epochwright_client::Call;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::history::History;
use super::own_ids::{OwnId, UsedUp};
use super::source::Source;
use crate::intake::Draft;
use crate::intake::cells::essence;
use crate::tuning::TUNING;

/// A committed ID whose call the file no longer has under it, but may have under an ID that has not run.
pub(super) async fn find(
    history: &History,
    source: &Source,
    used_up: &UsedUp,
    malformed: &HashSet<String>,
) -> anyhow::Result<Option<OwnId>> {
    if history.own.is_empty() {
        return Ok(None);
    }
    let ids = drafts(source, used_up)?.map(|row| anyhow::Ok(row?.0));
    let ids: Vec<OwnId> = ids.collect::<Result<_, _>>()?;
    let malformed = Vec::from_iter(malformed.iter().map(|it| used_up.id_of(it)));
    let known = ids.iter().chain(&malformed).filter(|it| history.own.contains_key(it));
    let used = &history.used(known).await?;
    let fresh = ids.iter().filter(|it| !used.contains(it)).count();
    if fresh == 0 {
        return Ok(None);
    }
    let rows = |have_run: bool| {
        let rows = drafts(source, used_up)?;
        anyhow::Ok(
            rows.filter(move |it| !it.as_ref().is_ok_and(|(id, _)| used.contains(id) != have_run)),
        )
    };
    let pairs = rows(true)?.map(|row| row.and_then(|(id, it)| Ok((id, call(&it, &it.arguments)?))));
    let is_same = compare(history, pairs).await?;
    let edited = used.iter().copied().filter(|it| is_same.get(it) != Some(&true));
    let edited: Vec<&OwnId> = history.committed(edited.collect()).try_collect().await?;
    // Each new row is compared with each of those. If that would take too long, one may be such a row.
    if edited.is_empty() || edited.len() * fresh > TUNING.intake.comparisons.max(4 * ids.len()) {
        return Ok(edited.first().copied().cloned());
    }
    let pairs = rows(false)?.flat_map(|row| match row {
        Ok((new, draft)) => Vec::from_iter(edited.iter().flat_map(|&old| {
            calls_under(old, &new, &draft).into_iter().map(|call| Ok((old.clone(), call?)))
        })),
        Err(error) => vec![Err(error)],
    });
    Ok(compare(history, pairs).await?.into_iter().find_map(|(id, is_same)| is_same.then_some(id)))
}

/// The calls that a row may have been while it had the `old` ID, since one of its arguments may be its ID.
fn calls_under(old: &OwnId, new: &OwnId, draft: &Draft) -> Vec<anyhow::Result<Call>> {
    let [old, new] = [old, new].map(|it| json!(it.text).to_string());
    let spellings = BTreeSet::from_iter(essence(&old).into_iter().chain([old]));
    let members: BTreeMap<String, &RawValue> =
        serde_json::from_str(draft.arguments.get()).unwrap_or_default();
    let mut calls = vec![call(draft, &draft.arguments)];
    for (name, _) in members.iter().filter(|(_, value)| essence(value.get()) == essence(&new)) {
        for value in spellings.iter().filter_map(|it| serde_json::from_str(it).ok()) {
            let mut members = members.clone();
            members.insert(name.clone(), value);
            calls.push(call(draft, &members));
        }
    }
    calls
}

fn call(draft: &Draft, arguments: &impl Serialize) -> anyhow::Result<Call> {
    Ok(Call::new(&draft.entity, &draft.key, &draft.function, arguments)?)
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
fn drafts(
    source: &Source,
    used_up: &UsedUp,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<(OwnId, Draft)>>> {
    let mut rows = source.rows()?;
    let with_id = |draft: Draft| Some((used_up.id_of(draft.id.as_ref()?), draft));
    let drafts = std::iter::from_fn(move || rows.next_draft().transpose());
    Ok(drafts.filter_map(move |draft| draft.map(with_id).transpose()))
}
