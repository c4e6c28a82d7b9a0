//! Merges a slice's pieces into one ascending sequence.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use epochwright_engine::Malformed;

use crate::Error;
use crate::segment::{Entry, SegmentReader};
use crate::slice::Slice;

impl Slice {
    /// Gives `take` the newest entry for each key in the slice, which must have been filled.
    pub(crate) fn merge(
        &self,
        mut take: impl FnMut(Entry) -> Result<(), Malformed>,
    ) -> Result<(), Error> {
        // Newest first, so that among equal keys the heap yields the one that counts.
        let pieces = self.pieces.iter().rev();
        let mut readers: Vec<_> = pieces.map(|p| SegmentReader::new(p.extent, &p.bytes)).collect();
        let mut heads = BinaryHeap::with_capacity(readers.len());
        for (age, reader) in readers.iter_mut().enumerate() {
            heads.extend(reader.next()?.map(|(key, value)| Reverse((key, age, value))));
        }

        let mut previous: &[u8] = &[];
        while let Some(mut head) = heads.peek_mut() {
            let Reverse((key, age, value)) = *head;
            if self.until.as_deref().is_some_and(|until| key >= until) {
                break;
            }
            let reader = &mut readers[age];
            match key.cmp(previous) {
                Ordering::Greater if *key >= *self.from => {
                    take((key, value)).map_err(|error| Error::corrupt(reader.object(), error))?;
                }
                Ordering::Less => return Err(Error::corrupt(reader.object(), "keys out of order")),
                _ => {}
            }
            previous = key;
            match reader.next()? {
                Some((key, value)) => *head = Reverse((key, age, value)),
                None => drop(PeekMut::pop(head)),
            }
        }
        Ok(())
    }
}
