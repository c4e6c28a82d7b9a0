//! What step summaries say about the entities [in escrow](crate::commit::escrow).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::IntegerField;
use crate::model::key::KeyRef;
use crate::model::row::Row;

/// How far some amounts can move a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub(crate) field: IntegerField,
    /// The sum of the positive ones, and that of the negative ones.
    pub(crate) up: i128,
    pub(crate) down: i128,
}

impl Bounds {
    pub(crate) fn of(field: IntegerField, amount: i64) -> Self {
        Self { field, up: amount.max(0).into(), down: amount.min(0).into() }
    }

    /// Adds these to the bounds of the same field.
    pub(crate) fn add_to(self, all: &mut Vec<Self>) {
        match all.iter_mut().find(|it| it.field == self.field) {
            Some(sum) => (sum.up, sum.down) = (sum.up + self.up, sum.down + self.down),
            None => all.push(self),
        }
    }
}

/// An owner's promise, in an epoch's first step, that additions within these bounds are valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grant {
    /// An encoded [`KeyRef`].
    pub(crate) entity: Bytes,
    /// What each worker may add.
    pub(crate) share: Vec<Bounds>,
    /// The small fields will take no more bytes than this.
    pub(crate) size: u32,
}

impl Grant {
    /// Whether the promise is true of this row, if so many workers use up their shares.
    pub(crate) fn holds(&self, row: &Row, workers: u16) -> bool {
        let fits = |&Bounds { field, up, down }: &Bounds| {
            let reaches =
                |value, share| field.range().contains(&(value + share * i128::from(workers)));
            field.read(row).is_some_and(|value| reaches(value, up) && reaches(value, down))
        };
        let growth = self.share.len() * IntegerField::MAX_BYTES;
        self.share.iter().all(fits) && row.small.len() + growth <= self.size as usize
    }
}

pub(crate) fn key_of(entity: &[u8]) -> KeyRef<'_> {
    postcard::from_bytes(entity).expect("bytes from another engine")
}

/// What some workers have added to one entity, as they say in an epoch's last step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Total {
    pub(crate) visits: u64,
    /// Only for the fields that were added to, since adding zero also writes a field.
    pub(crate) amounts: Vec<Bounds>,
    /// From its owner: its small fields before the epoch, and after all but these amounts.
    pub(crate) rows: Option<[Bytes; 2]>,
}

impl Total {
    pub(crate) fn added_to(&self, mut row: Row) -> Row {
        for Bounds { field, up, down } in &self.amounts {
            assert!(field.add(&mut row, up + down), "amounts within a grant did not fit");
        }
        row
    }
}

/// By encoded [`KeyRef`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals(pub(crate) BTreeMap<Bytes, Total>);

impl Totals {
    pub(crate) fn merge(&mut self, other: &Self) {
        for (entity, Total { visits, amounts, rows }) in &other.0 {
            let total = self.0.entry(entity.clone()).or_default();
            total.visits += visits;
            amounts.iter().for_each(|bounds| bounds.add_to(&mut total.amounts));
            total.rows = total.rows.take().or_else(|| rows.clone());
        }
    }

    /// What the owners would have added to the epoch's digest, had they known the final rows.
    pub(crate) fn digest(&self) -> u64 {
        let digests = self.0.iter().map(|(entity, total)| {
            let [old, new] = total.rows.as_ref().expect("an owner offers its rows");
            total.added_to(Row::of_small(new)).digest(&Row::of_small(old), key_of(entity).hash())
        });
        digests.fold(0, u64::wrapping_add)
    }
}
