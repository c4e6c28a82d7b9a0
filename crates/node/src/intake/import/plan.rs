//! Decides which ID each row gets, and whether rows may start at all.
//!
//! Nothing in a file tells an edited row from a new one. But an edit also takes a row away. So the one rule
//! is that no row starts while a row that is missing from the file has committed under this name, or still can.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use epochwright_client::{Call, Problem};
use futures::TryStreamExt;

use super::history::{History, Note};
use super::row_id::{self, Hash, RowId};
use super::source::Source;
use super::{rewritten, unnoted};
use crate::intake::Draft;
use crate::intake::sender::REUSED;

pub(super) struct Plan {
    rows: std::vec::IntoIter<Entry>,
    /// Why no row may start. Only the rows that have their replies then have numbers.
    halt: Option<String>,
    /// The own IDs that have their replies, among those of the rows that may not start.
    finished: HashSet<String>,
    /// The rows' own IDs that may be earlier ones in another form, each with that one.
    suspects: HashMap<String, String>,
}

/// A well-formed row that has no ID of its own.
pub(super) struct Entry {
    pub(super) hash: Hash,
    spelling: u64,
    /// A flawed row only keeps an ID under which it has run.
    pub(super) may_start: bool,
    pub(super) number: Option<u32>,
}

impl Entry {
    fn id(&self) -> Option<RowId> {
        Some(RowId { hash: self.hash, number: self.number? })
    }
}

impl Plan {
    /// Runs no row. When it returns, the cluster has a note of every ID that the plan may send.
    pub(super) async fn make(history: &mut History, source: &Source) -> anyhow::Result<Self> {
        loop {
            history.catch_up().await?;
            if let Some(plan) = Self::attempt(history, source).await? {
                return Ok(plan);
            }
        }
    }

    /// Returns nothing if the notes have changed meanwhile.
    async fn attempt(history: &mut History, source: &Source) -> anyhow::Result<Option<Self>> {
        let (mut rows, has_own_ids, short_ids) = entries(source)?;
        let mut suspects = rewritten::suspects(&short_ids, &history.numeric_ids);
        let answered = history.used_own(suspects.keys().cloned()).await?;
        suspects.retain(|id, _| !answered.contains(id));
        let absent = number_from_notes(history, &mut rows).await?;
        let mut unclaimed = unnoted::used_ids(history, &rows).await?;
        unclaimed.extend(history.listed.iter().filter(|it| !history.noted.contains_key(it)));
        unclaimed.extend(history.close_withdrawn().await?);
        for may_start in [true, false] {
            unnoted::adopt(history, source, &mut unclaimed, &mut rows, may_start).await?;
        }
        let mut notes = Vec::from_iter(rows.iter().filter_map(|row| {
            let id = row.id().filter(|id| history.noted.get(id).is_none_or(Option::is_none))?;
            Some(Note::Given(id, row.spelling))
        }));
        let found = unclaimed.iter().filter(|id| !history.noted.contains_key(id));
        notes.extend(found.copied().map(Note::Withdrawn));

        let used = history.used(absent.iter().copied()).await?;
        let unused = absent.into_iter().filter(|it| !used.contains(it));
        let withdrawals = Vec::from_iter(unused.map(Note::Withdrawn));
        unclaimed.extend(used);
        let halt = match missing(history, unclaimed, &mut rows).await? {
            Some(id) => Some(format!(
                "this file lacks a row that has run under this name (its request ID ends in {id}), \
                 and this row may be that one in another form. Put that row back as it was, or \
                 import only rows that have not run, under a new --name"
            )),
            None if history.has_own_ids && !has_own_ids => {
                Some("an earlier run under this name had --id; give it again".into())
            }
            // Commit fb3f8a36 accepted an empty ID, which no row would keep if it were fixed.
            None if !short_ids.contains_key("")
                && !history.used_own([String::new()].into_iter()).await?.is_empty() =>
            {
                Some(
                    "this file lacks a row that has run with an empty `id`; put it back as it was"
                        .into(),
                )
            }
            None => None,
        };
        let (mut drafts, mut own_ids) = (source.rows()?, Vec::new());
        while has_own_ids && let Some(draft) = drafts.next_draft()? {
            own_ids.extend(draft.own_id().filter(|_| halt.is_some() || draft.flaw.is_some()));
        }
        let finished = history.used(own_ids).await?;
        if halt.is_some() {
            let used = history.used(rows.iter().filter_map(Entry::id)).await?;
            for row in &mut rows {
                row.number = row.id().filter(|it| used.contains(it)).map(|it| it.number);
            }
            return Ok(Some(Self { rows: rows.into_iter(), halt, finished, suspects }));
        }
        if !withdrawals.is_empty() {
            history.note(&withdrawals).await?;
            return Ok(None);
        }
        number_new_rows(history, &mut rows, &mut notes);
        notes.extend((has_own_ids && !history.has_own_ids).then_some(Note::OwnIds));
        let is_new =
            |id: &String| !history.numeric_ids.contains_key(id) && !suspects.contains_key(id);
        let numeric =
            short_ids.into_iter().filter(|(id, _)| rewritten::is_numeric(id) && is_new(id));
        notes.extend(numeric.map(|(id, call)| Note::Numeric(id, call)));
        Ok(history.note(&notes).await?.then(|| Self {
            rows: rows.into_iter(),
            halt,
            finished,
            suspects,
        }))
    }

    /// It must be given each well-formed row, in order.
    pub(super) fn call(&mut self, job: &str, mut draft: Draft) -> Result<Call, Problem> {
        let row = draft.id.is_none().then(|| self.rows.next().expect("the copy does not change"));
        let id = row.and_then(|it| it.id());
        if id.is_some() || draft.own_id().is_some_and(|it| self.finished.contains(&it)) {
            draft.flaw = None;
        } else if let (Some(reason), None) = (&self.halt, &draft.flaw) {
            return Err(Problem { code: REUSED.into(), message: reason.clone() });
        }
        if let Some(earlier) = draft.id.as_ref().and_then(|it| self.suspects.get(it)) {
            let message = format!(
                "its ID may be `{earlier}` of an earlier run, which a spreadsheet has rewritten. Put \
                 that ID back, or if this is another row, import it under a new --name"
            );
            return Err(Problem { code: REUSED.into(), message });
        }
        draft.into_call(job, |_| id.expect("only a halt leaves rows unnumbered").to_string())
    }
}

/// Also returns whether any row has an ID of its own, and those that may be numbers or dates.
fn entries(source: &Source) -> anyhow::Result<(Vec<Entry>, bool, rewritten::Calls)> {
    let mut short_ids = HashMap::new();
    let (mut rows, mut entries, mut has_own_ids) = (source.rows()?, Vec::new(), false);
    while let Some(draft) = rows.next_draft()? {
        has_own_ids |= draft.id.is_some();
        if draft.id.is_none() {
            let (hash, spelling) = (row_id::hash(&draft), row_id::spelling(&draft));
            entries.push(Entry { hash, spelling, may_start: draft.flaw.is_none(), number: None });
        }
        if let Some(id) = draft.id.as_ref().filter(|it| it.len() <= rewritten::MAX_BYTES) {
            short_ids.insert(id.clone(), Some(u128::from_le_bytes(row_id::hash(&draft)) as u64));
        }
    }
    Ok((entries, has_own_ids, short_ids))
}

/// Returns the IDs that were given to rows which the file no longer has.
async fn number_from_notes(history: &History, rows: &mut [Entry]) -> anyhow::Result<Vec<RowId>> {
    let mut given = HashMap::<(Hash, u64), Vec<RowId>>::new();
    for (id, spelling) in history.noted.iter().filter_map(|(id, it)| Some((*id, (*it)?))) {
        given.entry((id.hash, spelling)).or_default().push(id);
    }
    // If only some of several equal rows are left, they stand for those that committed.
    let mut counts = HashMap::<(Hash, u64), usize>::new();
    rows.iter().for_each(|it| *counts.entry((it.hash, it.spelling)).or_default() += 1);
    let fewer = given.iter().filter(|(row, ids)| counts.get(row).is_some_and(|it| *it < ids.len()));
    let used = history.used(fewer.flat_map(|(_, ids)| ids).copied()).await?;
    let committed: HashSet<RowId> = history.committed(Vec::from_iter(used)).try_collect().await?;
    for ids in given.values_mut() {
        ids.sort_unstable_by_key(|id| (committed.contains(id), Reverse(id.number)));
    }
    for row in rows.iter_mut().filter(|it| it.may_start) {
        row.number =
            given.get_mut(&(row.hash, row.spelling)).and_then(Vec::pop).map(|it| it.number);
    }
    // A flawed row gets only what its well-formed equals have left, and only an ID that is used.
    for row in rows.iter_mut().filter(|it| !it.may_start) {
        let Some(ids) = given.get_mut(&(row.hash, row.spelling)) else { continue };
        let used = history.used(ids.last().copied()).await?;
        row.number = ids.pop_if(|it| used.contains(it)).map(|it| it.number);
    }
    Ok(given.into_values().flatten().collect())
}

/// One of the `unclaimed` IDs that committed, and that no row accounts for. A row that differs only in
/// spelling does: it gets that ID, under which the cluster refuses it. It gets an aborted row's ID too, since
/// an abort is final.
async fn missing(
    history: &History,
    mut unclaimed: HashSet<RowId>,
    rows: &mut [Entry],
) -> anyhow::Result<Option<RowId>> {
    let hashes = HashSet::<Hash>::from_iter(unclaimed.iter().map(|it| it.hash));
    let mut alike = HashMap::<Hash, Vec<&mut Entry>>::new();
    for row in rows.iter_mut().rev().filter(|it| it.number.is_none() && hashes.contains(&it.hash)) {
        alike.entry(row.hash).or_default().push(row);
    }
    alike.values_mut().for_each(|rows| rows.sort_by_key(|it| it.may_start));
    let mut committed = history.committed(unclaimed.iter().copied().collect());
    while let Some(id) = committed.try_next().await? {
        let Some(row) = alike.get_mut(&id.hash).and_then(Vec::pop) else { return Ok(Some(id)) };
        row.number = Some(id.number);
        unclaimed.remove(&id);
    }
    for aborted in unclaimed {
        if let Some(row) = alike.get_mut(&aborted.hash).and_then(Vec::pop) {
            row.number = Some(aborted.number);
        }
    }
    Ok(None)
}

/// Each takes the lowest number that is free. In a first run that counts the rows as commit fb3f8a36 does,
/// so an `import` of that release may still be sending the same file.
fn number_new_rows(history: &History, rows: &mut [Entry], notes: &mut Vec<Note>) {
    let taken = HashSet::<RowId>::from_iter(notes.iter().filter_map(|note| match note {
        Note::Given(id, _) | Note::Withdrawn(id) => Some(*id),
        Note::Aborted(_) | Note::OwnIds | Note::Numeric(..) => None,
    }));
    let mut last = HashMap::<Hash, u32>::new();
    for row in rows.iter_mut().filter(|it| it.number.is_none() && it.may_start) {
        let last = last.entry(row.hash).or_default();
        let mut ids = (*last + 1..).map(|number| RowId { hash: row.hash, number });
        let id = ids.find(|it| !taken.contains(it) && !history.noted.contains_key(it));
        let id = id.expect("the numbers do not end");
        (*last, row.number) = (id.number, Some(id.number));
        notes.push(Note::Given(id, row.spelling));
    }
}
