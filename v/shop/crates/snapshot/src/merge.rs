//! Merges a slice's pieces into one ascending sequence.
//!
//! A slice's size is bounded as it is stored, and may be a hundred times that when it is decompressed.
//! So only one block of each piece is decompressed at a time.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use epochwright_engine::Malformed;

use crate::name::ObjectName;
use crate::segment::{Entry, checked_bodies, take_entry};
use crate::slice::Slice;
use crate::{Error, compression};

impl Slice {
    /// Gives `take` the newest entry for each key in the slice, which must have been filled.
    pub(crate) fn merge(
        &self,
        mut take: impl FnMut(Entry) -> Result<(), Malformed>,
    ) -> Result<(), Error> {
        // Newest first, so that among equal keys the heap yields the newest entry.
        let mut heads = BinaryHeap::with_capacity(self.pieces.len());
        for (age, piece) in self.pieces.iter().rev().enumerate() {
            let mut head = Box::new(Head {
                age,
                object: piece.extent.object,
                bodies: checked_bodies(piece.extent, &piece.bytes)?.into_iter(),
                block: Cow::default(),
                key: 0..0,
                value: None,
                end: 0,
            });
            if head.advance()? {
                heads.push(head);
            }
        }

        let (mut previous, mut has_begun) = (Vec::new(), false);
        while let Some(mut head) = heads.peek_mut() {
            let (key, value) = (head.key(), head.value.clone().map(|value| &head.block[value]));
            if self.until.as_deref().is_some_and(|until| key >= until) {
                break;
            }
            match key.cmp(&previous) {
                Ordering::Greater if has_begun || *key >= *self.from => {
                    has_begun = true;
                    take((key, value)).map_err(|error| Error::corrupt(head.object, error))?;
                }
                Ordering::Less => return Err(Error::corrupt(head.object, "keys out of order")),
                _ => {}
            }
            key.clone_into(&mut previous);
            if !head.advance()? {
                PeekMut::pop(head);
            }
        }
        Ok(())
    }
}

/// One piece's next entry. The greatest has the least key, and is the newest with that key.
struct Head<'a> {
    age: usize,
    object: ObjectName,
    /// The blocks that follow, as they are stored.
    bodies: std::vec::IntoIter<&'a [u8]>,
    /// The block that has the entry, and the entry's places in it.
    block: Cow<'a, [u8]>,
    key: Range<usize>,
    value: Option<Range<usize>>,
    end: usize,
}

impl Head<'_> {
    fn key(&self) -> &[u8] {
        &self.block[self.key.clone()]
    }

    /// Returns whether there is another entry.
    #[inline]
    fn advance(&mut self) -> Result<bool, Error> {
        if self.end == self.block.len() {
            let Some(body) = self.bodies.next() else { return Ok(false) };
            let block =
                compression::decode(body).map_err(|why| Error::corrupt(self.object, why))?;
            // The heap still compares this head if the block turns out to be damaged.
            (self.block, self.key, self.end) = (block, 0..0, 0);
        }
        let ((key, value), rest) = take_entry(self.object, &self.block[self.end..])?;
        let place = |part: &[u8]| {
            let start = part.as_ptr().addr() - self.block.as_ptr().addr();
            start..start + part.len()
        };
        (self.key, self.value, self.end) = (place(key), value.map(place), place(rest).start);
        Ok(true)
    }
}

impl Ord for Head<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.key(), other.age).cmp(&(self.key(), self.age))
    }
}

impl PartialOrd for Head<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head<'_> {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::Framing;
    use crate::fetch::Extent;
    use crate::segment::Segment;
    use crate::slice::Piece;

    /// The body of a block that deletes the key 7.
    const SEVEN: &[u8] = &[0, 1, 7, 0];

    fn piece(bodies: &[&[u8]]) -> Piece {
        let object = ObjectName::parse("v000001-w000-e000000000001.checkpoint").unwrap();
        let mut bytes = Vec::new();
        for body in bodies {
            let start = bytes.len();
            Framing::begin(&mut bytes);
            bytes.extend(*body);
            Framing::new(object).close(&mut bytes[start..], start as u64);
        }
        let extent = Extent { object, offset: 0, bytes: bytes.len() as u64 };
        let segment = Segment {
            object,
            offset: 0,
            block_bytes: extent.bytes,
            index_bytes: 0,
            hash_offset: 0,
            hash_bytes: 0,
            continues: false,
            expiry: None,
            entries: 2,
            tombstones: 1,
            clean_through: 0,
        };
        Piece { segment, extent, bytes: bytes.into() }
    }

    #[test]
    fn a_damaged_entry_at_the_start_of_a_short_block_is_an_error() {
        let pieces = vec![piece(&[SEVEN]), piece(&[SEVEN, &[0, 9]])];
        assert!(Slice { stack: 0, from: vec![], until: None, pieces }.merge(|_| Ok(())).is_err());
    }

    #[test]
    fn a_block_is_decompressed_only_when_its_entries_are_needed() {
        // The second body cannot be decompressed.
        let pieces = vec![piece(&[SEVEN, &[1, 0]])];
        let (slice, mut keys) = (Slice { stack: 0, from: vec![], until: None, pieces }, Vec::new());
        let merged = slice.merge(|(key, _)| {
            keys.push(key.to_vec());
            Ok(())
        });
        assert!(merged.is_err());
        assert_eq!(keys, [[7]]);
    }
}
