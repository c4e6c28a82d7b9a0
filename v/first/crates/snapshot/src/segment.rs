//! A segment: entries of one kind of one partition, sorted by key, at one place in one object.
//!
//! ```text
//! segment = block of entries, ..., block with the index
//! entry   = key, value or a mark that the key was deleted      (postcard)
//! index   = for each block: first key, last key, length        (postcard)
//! ```
//!
//! Any sequence of blocks can be read without the index. Readers ignore what follows the index
//! inside its extent, which leaves room for a filter.

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::block::Seal;
use crate::fetch::Extent;
use crate::name::ObjectName;
use crate::{Error, Settings};

/// The kinds that are treated specially. Any other holds small rows that may be overwritten.
pub(crate) mod kind {
    /// Large values. Each has a block to itself, so the index lists every key.
    pub(crate) const FIELDS: u8 = b'f';
    /// One entry, which each write replaces.
    pub(crate) const PENDING: u8 = b'p';
    /// Written once, and never deleted.
    pub(crate) const REPLIES: u8 = b'r';
}

/// A key and its value, or `None` where it was deleted.
pub(crate) type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub object: ObjectName,
    pub offset: u64,
    pub block_bytes: u64,
    pub index_bytes: u64,
    /// Its keys all come after those of the segment before it in the stack. Segments so joined are
    /// one *run*: what a merge makes when its output is too big for one object.
    pub continues: bool,
}

impl Segment {
    pub(crate) fn bytes(&self) -> u64 {
        self.block_bytes + self.index_bytes
    }

    pub(crate) fn whole(&self) -> Extent {
        Extent { object: self.object, offset: self.offset, bytes: self.bytes() }
    }

    pub(crate) fn blocks(&self) -> Extent {
        Extent { bytes: self.block_bytes, ..self.whole() }
    }

    pub(crate) fn index(&self) -> Extent {
        Extent { offset: self.offset + self.block_bytes, bytes: self.index_bytes, ..self.whole() }
    }

    /// Decodes the bytes at [`index`](Self::index).
    pub(crate) fn decode_index<'a>(&self, bytes: &'a [u8]) -> Result<Vec<IndexedBlock<'a>>, Error> {
        let (body, _) = Seal::new(self.object).open(bytes, self.index().offset)?;
        let index: Vec<(&[u8], &[u8], u64)> =
            postcard::from_bytes(body).map_err(|error| Error::corrupt(self.object, error))?;
        let mut end = self.offset;
        let blocks = index.into_iter().map(|(first, last, bytes)| {
            end += bytes;
            IndexedBlock { first, last, offset: end - bytes, bytes }
        });
        Ok(blocks.collect())
    }
}

pub(crate) fn block_bytes(segments: &[Segment]) -> u64 {
    segments.iter().map(|segment| segment.block_bytes).sum()
}

pub(crate) struct IndexedBlock<'a> {
    pub first: &'a [u8],
    pub last: &'a [u8],
    pub offset: u64,
    pub bytes: u64,
}

/// Lays segments end to end, to make one object.
pub(crate) struct SegmentWriter {
    seal: Seal,
    block_bytes: u64,
    bytes: Vec<u8>,
    segment_start: usize,
    block_start: usize,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    index: Vec<(ByteBuf, ByteBuf, u64)>,
}

impl SegmentWriter {
    pub(crate) fn new(object: ObjectName, settings: &Settings, entry_bytes: usize) -> Self {
        Self {
            seal: Seal::new(object),
            block_bytes: settings.block_bytes,
            bytes: Vec::with_capacity(entry_bytes + entry_bytes / 8),
            segment_start: 0,
            block_start: 0,
            first_key: Vec::new(),
            last_key: Vec::new(),
            index: Vec::new(),
        }
    }

    pub(crate) fn push(&mut self, (key, value): Entry) {
        assert!(*key > *self.last_key, "a segment's keys ascend, and none is empty");
        if self.bytes.len() == self.block_start {
            Seal::begin(&mut self.bytes);
            key.clone_into(&mut self.first_key);
        }
        key.clone_into(&mut self.last_key);
        postcard::to_io(&(Bytes::new(key), value.map(Bytes::new)), &mut self.bytes)
            .expect("a vector takes any write");
        if key[0] == kind::FIELDS
            || (self.bytes.len() - self.block_start) as u64 >= self.block_bytes
        {
            self.end_block();
        }
    }

    /// Ends the segment that the entries since the last call make, if there were any.
    pub(crate) fn end_segment(&mut self) -> Option<Segment> {
        if self.bytes.len() == self.segment_start {
            return None;
        }
        if self.bytes.len() > self.block_start {
            self.end_block();
        }
        let block_bytes = (self.bytes.len() - self.segment_start) as u64;
        Seal::begin(&mut self.bytes);
        postcard::to_io(&self.index, &mut self.bytes).expect("a vector takes any write");
        let index_bytes = self.seal_block();

        let offset = self.segment_start as u64;
        self.segment_start = self.bytes.len();
        self.index.clear();
        self.last_key.clear();
        Some(Segment {
            object: self.seal.object,
            offset,
            block_bytes,
            index_bytes,
            continues: false,
        })
    }

    pub(crate) fn finish(self) -> Vec<u8> {
        assert_eq!(self.bytes.len(), self.segment_start, "the last segment was ended");
        self.bytes
    }

    fn end_block(&mut self) {
        let bytes = self.seal_block();
        self.index.push((self.first_key.clone().into(), self.last_key.clone().into(), bytes));
    }

    fn seal_block(&mut self) -> u64 {
        let start = std::mem::replace(&mut self.block_start, self.bytes.len());
        self.seal.close(&mut self.bytes[start..], start as u64);
        (self.block_start - start) as u64
    }
}

/// Reads the entries in a sequence of whole blocks.
pub(crate) struct SegmentReader<'a> {
    seal: Seal,
    entries: &'a [u8],
    blocks: &'a [u8],
    end: u64,
}

impl<'a> SegmentReader<'a> {
    pub(crate) fn new(extent: Extent, blocks: &'a [u8]) -> Self {
        Self { seal: Seal::new(extent.object), entries: &[], blocks, end: extent.end() }
    }

    pub(crate) fn object(&self) -> ObjectName {
        self.seal.object
    }

    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<Entry<'a>>, Error> {
        if self.entries.is_empty() {
            if self.blocks.is_empty() {
                return Ok(None);
            }
            let offset = self.end - self.blocks.len() as u64;
            (self.entries, self.blocks) = self.seal.open(self.blocks, offset)?;
        }
        let (entry, rest) = postcard::take_from_bytes(self.entries)
            .map_err(|error| Error::corrupt(self.object(), error))?;
        self.entries = rest;
        Ok(Some(entry))
    }
}
