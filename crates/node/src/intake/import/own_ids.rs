//! Plans the rows that have IDs of their own, by the same rule as the others.
//!
//! Such an ID can be edited too, and a spreadsheet does that unasked: `007` becomes `7`. No comparison of
//! two IDs shows whether they are one row's, so none is made. It only counts whether an ID has left the file.

use std::collections::HashSet;
use std::fmt;

use futures::TryStreamExt;

use super::history::{History, Note, State};
use crate::intake::OWN_ID;

/// The part of such a row's request ID that follows the import's name. It is stored data.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct OwnId {
    pub(super) text: String,
    /// It is 1, unless the row left the file before it had run. That used up its ID, so it returns with the next.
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

/// How a file's own IDs differ from those of the earlier runs.
pub(super) struct OwnIds {
    pub(super) used_up: UsedUp,
    /// One that has committed, and is not in the file.
    pub(super) missing: Option<OwnId>,
    /// For those that are not in the file, and that another run may yet send.
    pub(super) withdrawals: Vec<Note>,
    /// For those that are new.
    pub(super) notes: Vec<Note>,
}

impl OwnIds {
    /// A file that `is_partial` need not have the earlier rows. A `malformed` row is not sent, but has not left the file.
    pub(super) async fn compare(
        history: &History,
        texts: Vec<String>,
        malformed: &HashSet<String>,
        is_partial: bool,
    ) -> anyhow::Result<Self> {
        let withdrawn =
            || history.own.iter().filter(|(_, state)| **state == State::Withdrawn).map(|it| it.0);
        let have_run = history.use_up(withdrawn()).await?;
        let used_up = UsedUp(withdrawn().filter(|it| !have_run.contains(it)).cloned().collect());
        let present = HashSet::<OwnId>::from_iter(texts.into_iter().map(|it| used_up.id_of(&it)));
        let is_absent = |id: &&OwnId| {
            !is_partial
                && !present.contains(id)
                && !malformed.contains(&id.text)
                && !used_up.0.contains(id)
        };
        let absent = || history.own.keys().filter(is_absent);
        let used = history.used(absent()).await?;
        let unused = absent().filter(|it| !used.contains(it));
        let withdrawals = unused.map(|it| Note::Own(it.clone(), State::Withdrawn)).collect();
        let missing = history.committed(Vec::from_iter(used)).try_next().await?.cloned();
        let new =
            present.into_iter().filter(|it| !history.own.contains_key(it) && history.fits(it));
        let notes = new.map(|it| Note::Own(it, State::Given)).collect();
        Ok(Self { used_up, missing, withdrawals, notes })
    }
}
