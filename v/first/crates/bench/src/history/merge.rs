//! Reads histories in position order.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::mem;

use anyhow::Context;

use super::{History, Record};

/// Gives every record to `visit`, lowest position first, with the index of its history and with
/// `sent` as a Unix time.
pub(crate) fn merge(
    histories: &[History],
    mut visit: impl FnMut(usize, Record),
) -> anyhow::Result<()> {
    let mut unopened = Vec::new();
    for (part, history) in histories.iter().enumerate() {
        unopened.extend(history.blocks.blocks.iter().map(|block| (part, block)));
    }
    unopened.sort_by(|(_, a), (_, b)| b.lowest.cmp(&a.lowest));

    let mut open = BinaryHeap::<Box<Cursor>>::new();
    loop {
        while let Some((part, block)) = unopened.pop_if(|(_, block)| {
            open.peek().is_none_or(|cursor| block.lowest[..] <= *cursor.next.position())
        }) {
            let bytes = histories[part].blocks.read(block)?;
            let (next, unread) = decode(&bytes)?;
            open.push(Box::new(Cursor { part, bytes, unread, next }));
        }
        let Some(mut cursor) = open.peek_mut() else { return Ok(()) };
        let part = cursor.part;
        let mut record = if cursor.unread == 0 {
            PeekMut::pop(cursor).next
        } else {
            let (next, unread) = decode(&cursor.bytes[cursor.bytes.len() - cursor.unread..])?;
            cursor.unread = unread;
            mem::replace(&mut cursor.next, next)
        };
        record.sent += histories[part].heading.origin;
        visit(part, record);
    }
}

/// Returns the first record, and the number of bytes after it.
fn decode(bytes: &[u8]) -> anyhow::Result<(Record, usize)> {
    let (record, rest) = postcard::take_from_bytes(bytes).context("the history is damaged")?;
    Ok((record, rest.len()))
}

/// An open block. The greatest is the one whose next position is lowest.
struct Cursor<'a> {
    part: usize,
    bytes: Cow<'a, [u8]>,
    unread: usize,
    next: Record,
}

impl Ord for Cursor<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.next.position().cmp(self.next.position())
    }
}

impl PartialOrd for Cursor<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor<'_> {}
