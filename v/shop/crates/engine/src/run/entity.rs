//! The part of a [`Scope`](crate::Scope) that concerns only the running entity.

use super::decoded::{Decoded, DecodedFields};
use super::{limits, too_large};
use crate::model::row::{Row, Value};
use crate::{FieldId, Stop, Stored};

/// One transaction's working copy of one entity.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct WorkingCopy {
    pub(crate) row: Row,
    /// Counts the writes.
    pub(crate) revision: u32,
    /// It has been deleted, or entries of it have been removed.
    pub(super) has_removed: bool,
    /// What the entries that a clearing or a deletion has removed count for.
    pub(crate) removed_bytes: usize,
    /// Counts the random numbers.
    pub(super) draws: u32,
    /// The large fields that were read or written, each with its greatest length.
    used: Vec<(FieldId, usize)>,
}

impl WorkingCopy {
    pub(super) fn of(row: Row) -> Self {
        Self { row, ..Self::default() }
    }

    /// Notes that a field is about to be read, or has been written. Returns the bytes that this
    /// adds to the transaction's size, which do not depend on whether the value is here.
    pub(super) fn weigh(&mut self, field: FieldId) -> usize {
        let Some(large) = self.row.large(field) else { return 0 };
        let at = self.used.iter().position(|(other, _)| *other == field).unwrap_or_else(|| {
            self.used.push((field, 0));
            self.used.len() - 1
        });
        let added = large.bytes().saturating_sub(self.used[at].1);
        self.used[at].1 += added;
        added
    }

    /// What [`weigh`](Self::weigh) has returned in all.
    pub(crate) fn weight(&self) -> usize {
        self.used.iter().map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn read<'a>(
        &'a self,
        field: FieldId,
        cache: &'a mut DecodedFields,
    ) -> Result<Option<Stored<'a>>, Stop> {
        match self.row.get(field) {
            Value::Unwritten => Ok(None),
            Value::Small(bytes) => Ok(Some(Stored::Small(bytes))),
            Value::Large(bytes) => Ok(Some(cache.lend(bytes))),
            Value::Elsewhere => Err(Stop::Pending),
        }
    }

    pub(super) fn remember(&self, field: FieldId, decoded: Decoded, cache: &mut DecodedFields) {
        if let Value::Large(bytes) = self.row.get(field) {
            cache.insert(&bytes, decoded);
        }
    }

    pub(super) fn write(&mut self, field: FieldId, value: &[u8]) -> Result<(), Stop> {
        if value.len() > limits::FIELD_BYTES {
            return Err(too_large("state", value.len()));
        }
        self.row.set(field, value);
        self.revision += 1;
        Ok(())
    }

    /// Counts as a write even if the entity does not exist, so a read may never do it.
    pub(super) fn delete(&mut self) {
        self.row = Row::default();
        self.revision += 1;
    }

    pub(super) fn draw(&mut self) -> u64 {
        self.draws += 1;
        self.draws.into()
    }
}
