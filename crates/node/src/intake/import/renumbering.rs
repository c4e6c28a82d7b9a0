//! Notices that a committed row may have got a new ID of its own, while another row has taken its old one.
//!
//! No ID has left the file then. That happens when a column of running numbers is filled again. Any part of
//! a call may be made from its ID, so a committed ID that has another call now counts as a missing row.

use std::collections::HashSet;

use epochwright_client::Call;
use futures::{StreamExt, TryStreamExt, stream};

use super::history::History;
use super::own_ids::{OwnId, UsedUp};
use super::source::Source;
use crate::intake::Draft;
use crate::tuning::TUNING;

/// A committed ID whose call the file no longer has under it, unless every row is known to have run.
pub(super) async fn find(
    history: &History,
    source: &Source,
    used_up: &UsedUp,
    malformed: &HashSet<String>,
    has_rows_without_ids: bool,
) -> anyhow::Result<Option<OwnId>> {
    if history.own.is_empty() {
        return Ok(None);
    }
    let ids = drafts(source, used_up)?.map(|row| anyhow::Ok(row?.0));
    let ids: Vec<OwnId> = ids.collect::<Result<_, _>>()?;
    let malformed = Vec::from_iter(malformed.iter().map(|it| used_up.id_of(it)));
    let known = ids.iter().chain(&malformed).filter(|it| history.own.contains_key(it));
    let used = &history.used(known).await?;
    if !has_rows_without_ids && ids.iter().all(|it| used.contains(it)) {
        return Ok(None);
    }
    let ask = async |row: anyhow::Result<(OwnId, Draft)>| {
        let (id, Draft { entity, key, function, arguments, .. }) = row?;
        let is_same = used.contains(&id)
            && history.was_for(&id, &Call::new(&entity, &key, &function, &arguments)?).await?;
        anyhow::Ok(is_same.then_some(id))
    };
    let answers = stream::iter(drafts(source, used_up)?).map(ask);
    let answers = answers.buffer_unordered(TUNING.intake.chunk_records);
    let same: HashSet<OwnId> = answers.try_filter_map(async |id| Ok(id)).try_collect().await?;
    let edited = used.iter().copied().filter(|it| !same.contains(it));
    Ok(history.committed(edited.collect()).try_next().await?.cloned())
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
