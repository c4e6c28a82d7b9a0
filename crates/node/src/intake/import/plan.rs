//! Decides which ID each row gets, and whether rows may start at all.
//!
//! Nothing in a file tells an edited row from a new one. But an edit also takes a row away. So the one rule
//! is that no row starts while a row that is missing from the file has committed under this name, or still can.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use epochwright_client::{Call, Problem};
use futures::TryStreamExt;

use super::history::{History, Note};
use super::own_ids::{InFile, OwnId, OwnIds, UsedUp};
use super::row_id::{self, Hash, RowId};
use super::source::Source;
use super::{renumbering, unnoted};
use crate::intake::Draft;
use crate::intake::sender::REUSED;

pub(super) struct Plan {
    rows: std::vec::IntoIter<Entry>,
    /// Why no row may start. Only the rows that have their replies then have numbers.
    halt: Option<String>,
    /// The own IDs that have their replies, among those of the rows that may not start.
    finished: HashSet<OwnId>,
    used_up: UsedUp,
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
    pub(super) async fn make(
        history: &mut History,
        source: &Source,
        is_partial: bool,
    ) -> anyhow::Result<Self> {
        loop {
            history.catch_up().await?;
            if let Some(plan) = Self::attempt(history, source, is_partial).await? {
                return Ok(plan);
            }
        }
    }

    /// Returns nothing if the notes have changed meanwhile.
    async fn attempt(
        history: &mut History,
        source: &Source,
        is_partial: bool,
    ) -> anyhow::Result<Option<Self>> {
        let (mut rows, own_ids, malformed) = entries(source)?;
        ensure!(!is_partial || rows.is_empty(), "with --partial, every row needs an ID; give --id");
        let has_own_ids = !own_ids.is_empty();
        let own = OwnIds::compare(history, own_ids, &malformed, is_partial).await?;
        let absent = number_from_notes(history, &mut rows).await?;
        let withdrawn = history.noted.iter().filter(|(_, spelling)| spelling.is_none());
        let mut unclaimed = history.use_up(withdrawn.map(|(id, _)| *id)).await?;
        unclaimed.extend(history.listed.iter().filter(|it| !history.noted.contains_key(it)));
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
        let withdrawals = Vec::from_iter(unused.map(Note::Withdrawn).chain(own.withdrawals));
        unclaimed.extend(used);
        let halt = match (missing(history, unclaimed, &mut rows).await?, own.missing) {
            (Some(id), _) => Some(lacks(&format!("its request ID ends in {id}"), "")),
            (None, Some(id)) => {
                let advice = if rows.is_empty() {
                    ". If this is another file, whose IDs are written as before, give --partial"
                } else {
                    ". If an earlier run had --id, give it again"
                };
                Some(lacks(&format!("its ID is `{}`", id.text), advice))
            }
            (None, None) if is_partial => None,
            (None, None) => {
                let (used_up, has_others) = (&own.used_up, !rows.is_empty());
                let id =
                    renumbering::find(history, source, used_up, &malformed, has_others).await?;
                let advice =
                    ". If that row was only edited, and no row's ID has changed, give --partial";
                id.map(|id| {
                    lacks(&format!("the row with the ID `{}` differs now", id.text), advice)
                })
            }
        };
        let (mut drafts, mut own_ids, used_up) = (source.rows()?, Vec::new(), own.used_up);
        while has_own_ids && let Some(draft) = drafts.next_draft()? {
            let text = draft.id.filter(|_| halt.is_some() || draft.flaw.is_some());
            own_ids.extend(text.map(|it| used_up.id_of(&it)));
        }
        let finished = history.used(own_ids).await?;
        if halt.is_some() {
            // An ID that another run has meanwhile withdrawn and used up looks like a row that ran.
            if history.catch_up().await? {
                return Ok(None);
            }
            let used = history.used(rows.iter().filter_map(Entry::id)).await?;
            for row in &mut rows {
                row.number = row.id().filter(|it| used.contains(it)).map(|it| it.number);
            }
            return Ok(Some(Self { rows: rows.into_iter(), halt, finished, used_up }));
        }
        if !withdrawals.is_empty() {
            history.note(&withdrawals).await?;
            return Ok(None);
        }
        number_new_rows(history, &mut rows, &mut notes);
        notes.extend(own.notes);
        let plan = Self { rows: rows.into_iter(), halt, finished, used_up };
        Ok(history.note(&notes).await?.then_some(plan))
    }

    /// It must be given each well-formed row, in order.
    pub(super) fn call(&mut self, job: &str, mut draft: Draft) -> Result<Call, Problem> {
        let own = draft.id.take().map(|it| self.used_up.id_of(&it));
        let row = own.is_none().then(|| self.rows.next().expect("the copy does not change"));
        let id = row.and_then(|it| it.id());
        if id.is_some() || own.as_ref().is_some_and(|it| self.finished.contains(it)) {
            draft.flaw = None;
        } else if let (Some(reason), None) = (&self.halt, &draft.flaw) {
            return Err(Problem { code: REUSED.into(), message: reason.clone() });
        }
        draft.into_call(job, |_| match own {
            Some(own) => own.to_string(),
            None => id.expect("only a halt leaves rows unnumbered").to_string(),
        })
    }
}

fn lacks(which: &str, advice: &str) -> String {
    format!(
        "this file lacks a row that has run under this name ({which}), and this row may be that \
         one in another form. Put that row back as it was, or import only rows that have not run, \
         under a new --name{advice}"
    )
}

/// Also returns the IDs of the rows that have their own, and apart from those, the IDs of malformed rows.
fn entries(source: &Source) -> anyhow::Result<(Vec<Entry>, InFile, HashSet<String>)> {
    let (mut rows, mut entries, mut own_ids) = (source.rows()?, Vec::new(), InFile::default());
    let mut malformed = HashSet::new();
    while let Some(row) = rows.next_draft_or_id()? {
        let Ok(draft) = row.map_err(|id| malformed.extend(id)) else { continue };
        if draft.id.is_none() {
            let (hash, spelling) = (row_id::hash(&draft), row_id::spelling(&draft));
            entries.push(Entry { hash, spelling, may_start: draft.flaw.is_none(), number: None });
        }
        own_ids.add(draft);
    }
    Ok((entries, own_ids, malformed))
}

/// Returns the IDs that were given to rows which the file no longer has.
async fn number_from_notes(history: &History, rows: &mut [Entry]) -> anyhow::Result<Vec<RowId>> {
    let mut given = HashMap::<(Hash, u64), Vec<RowId>>::new();
    for (id, spelling) in history.noted.iter().filter_map(|(id, it)| Some((*id, (*it)?))) {
        given.entry((id.hash, spelling)).or_default().push(id);
    }
    let mut counts = HashMap::<(Hash, u64), usize>::new();
    rows.iter().for_each(|it| *counts.entry((it.hash, it.spelling)).or_default() += 1);
    history.order_for_rows(&mut given, &counts).await?;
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
        Note::Aborted(_) | Note::Own(..) => None,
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
