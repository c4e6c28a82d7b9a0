//! Integer fields, the only ones whose encoding the engine knows: see [`Scope::add`](crate::Scope::add).

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::FieldId;
use crate::model::row::{Row, Value};

/// A field that holds an integer of at most 64 bits, in the shortest form that MessagePack has for
/// it. It is zero if it was never written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntegerField {
    #[serde(with = "postcard::fixint::le")]
    id: u32,
    bits: u8,
    is_signed: bool,
}

impl IntegerField {
    /// The most that writing one adds to a row.
    pub(crate) const MAX_BYTES: usize = 14;

    pub const fn new(field: FieldId, bits: u32, is_signed: bool) -> Self {
        assert!(bits > 0 && bits <= 64);
        Self { id: field.0, bits: bits as u8, is_signed }
    }

    pub(crate) fn id(self) -> FieldId {
        FieldId(self.id)
    }

    pub(crate) fn range(self) -> RangeInclusive<i128> {
        let min = if self.is_signed { -1 << (self.bits - 1) } else { 0 };
        min..=min + (1 << self.bits) - 1
    }

    /// `None` if what is stored is not of this type.
    pub(crate) fn read(self, row: &Row) -> Option<i128> {
        match row.get(self.id()) {
            Value::Unwritten => Some(0),
            Value::Small(mut bytes) => {
                rmp::decode::read_int(&mut bytes).ok().filter(|value| self.range().contains(value))
            }
            _ => None,
        }
    }

    /// Returns false, having done nothing, unless both the old value and the sum are of this type.
    pub(crate) fn add(self, row: &mut Row, amount: i128) -> bool {
        let sum = self.read(row).map(|value| value + amount);
        let Some(sum) = sum.filter(|sum| self.range().contains(sum)) else { return false };
        let mut bytes = [0; 9];
        let mut rest = &mut bytes[..];
        match u64::try_from(sum) {
            Ok(sum) => rmp::encode::write_uint(&mut rest, sum),
            Err(_) => rmp::encode::write_sint(&mut rest, sum as i64),
        }
        .expect("nine bytes hold any integer");
        let unused = rest.len();
        row.set(self.id(), &bytes[..bytes.len() - unused]);
        true
    }
}
