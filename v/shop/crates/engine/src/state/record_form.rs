//! A row as the fields of a [record](super::records).
//!
//! Most rows are just their small fields. One with a few short entries, such as a timer, fits in a
//! record too. That spares it four allocations, which would be several times its own size.
//!
//! Such a record begins with [`MARK`]. Then come the small fields and each map, after their lengths.

use std::borrow::Cow;

use serde_bytes::Bytes;

use crate::FieldId;
use crate::model::encoding::{append, read_all};
use crate::model::map::Tree;
use crate::model::row::Row;

/// The last possible ID of a field. A row that begins with that field gets no record.
const MARK: [u8; 4] = [u8::MAX; 4];

pub(super) fn has_entries(fields: &[u8]) -> bool {
    fields.starts_with(&MARK)
}

/// `None` if the row is empty, or certainly fits in no record.
#[inline]
pub(super) fn encode(row: &Row) -> Option<Cow<'_, [u8]>> {
    match &row.large {
        None if row.small.is_empty() || has_entries(&row.small) => None,
        None => Some(Cow::Borrowed(&row.small)),
        Some(large) if !large.values.is_empty() => None,
        Some(large) if row.small.len() + large.maps.bytes() > u8::MAX.into() => None,
        Some(_) => Some(Cow::Owned(encode_with_entries(row))),
    }
}

#[inline]
pub(super) fn decode(fields: &[u8]) -> Row {
    fields.strip_prefix(&MARK).map_or_else(|| Row::of_small(fields), decode_with_entries)
}

fn encode_with_entries(row: &Row) -> Vec<u8> {
    let (mut fields, mut entries) = (Vec::with_capacity(u8::MAX.into()), Vec::new());
    append(&mut fields, &(MARK, Bytes::new(&row.small)));
    for (field, tree) in row.maps().trees() {
        entries.clear();
        tree.pack(&mut entries);
        append(&mut fields, &(field.0.to_le_bytes(), Bytes::new(&entries)));
    }
    fields
}

fn decode_with_entries(fields: &[u8]) -> Row {
    let (small, maps) = postcard::take_from_bytes(fields).expect("it was encoded here");
    let mut row = Row::of_small(small);
    for (field, entries) in read_all::<([u8; 4], &[u8])>(maps) {
        let field = FieldId(u32::from_le_bytes(field));
        row.edit_maps(|maps| maps.replace(field, Tree::from_packed(entries)));
    }
    row
}
