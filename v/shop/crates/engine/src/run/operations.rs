//! What a visit did to its entity, in a form that the entity's owner can apply without the function.
//!
//! A function is deterministic. So on any row that gives its reads the same values, it makes the same
//! writes, calls and events. That holds whichever row it first ran on, even one that never existed.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::entity::WorkingCopy;
use super::{limits, maps};
use crate::model::encoding::read_all;
use crate::model::key::EntityKey;
use crate::model::large::{Large, ValueId};
use crate::model::row::Row;
use crate::{FieldId, IntegerField, Span};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Operation<'a> {
    Read(FieldId, #[serde(borrow)] Seen<'a>),
    /// With the packed entries that it found.
    Scan(Span<'a>, &'a Bytes),
    Count(FieldId, usize),
    Add(IntegerField, i64),
    Write(FieldId, &'a Bytes),
    Erase(FieldId),
    Put(FieldId, &'a Bytes, Option<&'a Bytes>),
}

/// The value that a field had.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Seen<'a> {
    Unwritten,
    Small(#[serde(borrow)] &'a Bytes),
    Large(ValueId),
}

impl<'a> Seen<'a> {
    /// `None` if the row is a copy that lacks the value.
    pub(super) fn of(field: FieldId, row: &'a Row) -> Option<Self> {
        match (row.small_value(field), row.large(field)) {
            (Some(value), _) => Some(Self::Small(Bytes::new(value))),
            (None, None) => Some(Self::Unwritten),
            (None, Some(Large::Elsewhere(_))) => None,
            (None, Some(large)) => Some(Self::Large(large.value_id())),
        }
    }
}

impl Operation<'_> {
    /// False if it is a read that would find something else in this row, or that the row cannot answer.
    pub(crate) fn holds(self, row: &Row) -> bool {
        match self {
            Self::Read(field, seen) => Seen::of(field, row) == Some(seen),
            Self::Scan(span, found) => {
                let scan = row.maps().scan(span, found.len());
                scan.missing.is_none() && scan.entries.packed() == &found[..]
            }
            Self::Count(field, count) => row.maps().len(field) == count,
            Self::Add(..) | Self::Write(..) | Self::Erase(_) | Self::Put(..) => true,
        }
    }
}

/// Encoded [`Operation`]s, in program order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Operations<'a>(#[serde(with = "serde_bytes")] pub(crate) &'a [u8]);

impl<'a> Operations<'a> {
    pub(crate) fn iter(self) -> impl Iterator<Item = Operation<'a>> {
        read_all(self.0)
    }

    /// Whether the row has all the values that were read.
    pub(crate) fn hold(self, row: &Row) -> bool {
        self.iter().all(|operation| operation.holds(row))
    }

    /// The row that the visit leaves, and its size as a [check](super::check) counts it. `None` if only
    /// running its functions can tell.
    pub(crate) fn apply(self, entity: &EntityKey, row: &Row) -> Option<(Row, usize)> {
        let (mut copy, mut size) = (WorkingCopy::of(row.clone()), row.small.len());
        for operation in self.iter() {
            size += match operation {
                _ if !operation.holds(&copy.row) => return None,
                Operation::Read(field, _) => copy.weigh(field),
                Operation::Scan(span, found) => maps::weigh(span, found),
                Operation::Count(..) => limits::MAP_OPERATION_BYTES,
                Operation::Add(field, amount) => {
                    field.add(&mut copy.row, amount.into()).then_some(0)?
                }
                Operation::Write(field, value) => {
                    copy.write(field, value).ok()?;
                    copy.weigh(field)
                }
                Operation::Erase(field) => {
                    copy.row.remove(field);
                    0
                }
                Operation::Put(field, key, value) => {
                    copy.put_entry((entity, field), key, value.map(|it| &it[..])).ok()?
                }
            };
        }
        Some((copy.row, size))
    }
}
