//! Plans the rows that have IDs of their own, by the same rule as the others.
//!
//! Such an ID can be edited too, and a spreadsheet does that unasked: `007` becomes `7`. No comparison of
//! two IDs shows whether they are one row's, so none is made. It only counts whether an ID has left the file,
//! or has other calls now.

use std::collections::{HashMap, HashSet};
use std::fmt;

use futures::TryStreamExt;

use super::history::{History, Note, State};
use crate::intake::{Draft, OWN_ID};

/// The part of such a row's request ID that follows the import's name. It is stored data.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct OwnId {
    pub(super) text: String,
    /// It is 1, unless the row left the file, or was edited, before it had run. That used up its ID, so it returns with the next.
    number: u32,
}

impl fmt::Display for OwnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.number > 1 {
            write!(f, "{}", self.number)?;
        }
        write!(f, "{OWN_ID}{}", self.text)
    }
}

impl OwnId {
    pub(super) fn parse(id: &str) -> Option<Self> {
        let (number, text) = id.split_once(OWN_ID)?;
        let number = if number.is_empty() { 1 } else { number.parse().ok()? };
        Some(Self { text: text.into(), number })
    }
}

/// The IDs that were used up before their rows had run.
pub(super) struct UsedUp(HashSet<OwnId>);

impl UsedUp {
    pub(super) fn id_of(&self, text: &str) -> OwnId {
        let mut id = OwnId { text: text.into(), number: 1 };
        while self.0.contains(&id) {
            id.number += 1;
        }
        id
    }
}

/// A file's own IDs, each with a hash of its calls if one of them may start.
#[derive(Default)]
pub(super) struct InFile(HashMap<String, Option<u64>>);

impl InFile {
    pub(super) fn add(&mut self, Draft { entity, key, function, arguments, id, flaw }: Draft) {
        let Some(calls) = id.map(|it| self.0.entry(it).or_default()) else { return };
        if flaw.is_none() {
            let call = serde_json::to_vec(&(entity, key, function, arguments)).expect("it is JSON");
            *calls = Some(calls.unwrap_or(0).wrapping_add(xxhash_rust::xxh3::xxh3_64(&call)));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// How a file's own IDs differ from those of the earlier runs.
pub(super) struct OwnIds {
    pub(super) used_up: UsedUp,
    /// One that has committed, and is not in the file.
    pub(super) missing: Option<OwnId>,
    /// For those that another run may yet send, with a call that the file does not have under them.
    pub(super) withdrawals: Vec<Note>,
    /// For those that are new.
    pub(super) notes: Vec<Note>,
}

impl OwnIds {
    /// A file that `is_partial` need not have the earlier rows. A `malformed` row is not sent, but has not left the file.
    pub(super) async fn compare(
        history: &History,
        InFile(texts): InFile,
        malformed: &HashSet<String>,
        is_partial: bool,
    ) -> anyhow::Result<Self> {
        let withdrawn =
            || history.own.iter().filter(|(_, state)| **state == State::Withdrawn).map(|it| it.0);
        let have_run = history.use_up(withdrawn()).await?;
        let used_up = UsedUp(withdrawn().filter(|it| !have_run.contains(it)).cloned().collect());
        let present = texts.into_iter().map(|(text, calls)| (used_up.id_of(&text), calls));
        let present = HashMap::<OwnId, Option<u64>>::from_iter(present);
        let is_unchanged = |id: &OwnId, state: State| match present.get(id) {
            Some(&calls) => calls.is_some() && state == State::Given(calls),
            None => used_up.0.contains(id),
        };
        let changed = || {
            let all = history.own.iter().filter(|_| !is_partial);
            all.filter(|(id, state)| !is_unchanged(id, **state)).map(|it| it.0)
        };
        let used = history.used(changed()).await?;
        let unused = changed().filter(|it| !used.contains(it));
        let withdrawals = unused.map(|it| Note::Own(it.clone(), State::Withdrawn)).collect();
        // `renumbering` compares the calls of the others.
        let absent = used
            .into_iter()
            .filter(|id| !present.contains_key(id) && !malformed.contains(&id.text));
        let missing = history.committed(absent.collect()).try_next().await?.cloned();
        let new = present.into_iter().filter(|(id, calls)| {
            calls.is_some() && !history.own.contains_key(id) && history.fits(id)
        });
        let notes = new.map(|(id, calls)| Note::Own(id, State::Given(calls))).collect();
        Ok(Self { used_up, missing, withdrawals, notes })
    }
}
