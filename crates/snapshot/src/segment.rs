//! A segment: entries of one kind of one partition, sorted by key, stored contiguously in one
//! object.
//!
//! ```text
//! segment = block of entries, ..., block with the index
//! entry   = key, value or a mark that the key was deleted      (postcard)
//! index   = for each block: first key, last key, length        (postcard)
//! hashes  = for each entry: five bytes of its request ID's hash, or eight if that expires
//! ```
//!
//! A segment of replies also has a block of hashes. An object's hash blocks are stored together,
//! after all its segments, because a load reads them without the replies.
//!
//! Any sequence of blocks can be read without the index. Blocks of entries are
//! [compressed](compression).

use std::borrow::Cow;

use epochwright_engine::expiry::{self, Second};
use epochwright_engine::{Epoch, Secret, append, expiring_hash, id_hash, kind};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::block::{Framing, HEADER_BYTES, length_of_block};
use crate::expiry::Expiry;
use crate::fetch::Extent;
use crate::name::ObjectName;
use crate::{Error, Tuning, compression};

/// Blocks of removed entries hold as many longer keys as they would hold keys of this length.
const SHORT_KEY_BYTES: usize = 64;

/// A key and its value, or `None` where it was deleted.
pub(crate) type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub object: ObjectName,
    pub offset: u64,
    pub block_bytes: u64,
    pub index_bytes: u64,
    pub hash_offset: u64,
    pub hash_bytes: u64,
    /// Whether all its keys come after those of the previous segment in the stack. Segments that
    /// are joined in this way form one *run*. A merge produces a run when its output is too big for
    /// one object.
    pub continues: bool,
    /// When its entries expire, if it holds replies that expire.
    pub expiry: Option<Expiry>,
    /// Its number of entries, and how many of those are tombstones.
    pub entries: u64,
    pub tombstones: u64,
    /// Its object holds nothing that had been overwritten, deleted or expired at the checkpoint of
    /// this epoch: see [`purge`](crate::purge).
    pub clean_through: Epoch,
}

impl Segment {
    pub(crate) fn bytes(&self) -> u64 {
        self.block_bytes + self.hash_bytes + self.index_bytes
    }

    /// Whether it has blocks and an index, and ends within `object_bytes`.
    pub(crate) fn lies_within(&self, object_bytes: u64) -> bool {
        let fits = |parts: &[u64]| {
            parts.iter().try_fold(object_bytes, |left, part| left.checked_sub(*part)).is_some()
        };
        self.block_bytes > 0
            && self.index_bytes > 0
            && fits(&[self.offset, self.block_bytes, self.index_bytes])
            && fits(&[self.hash_offset, self.hash_bytes])
    }

    /// Its blocks of entries and its index.
    pub(crate) fn whole(&self) -> Extent {
        let bytes = self.block_bytes + self.index_bytes;
        Extent { object: self.object, offset: self.offset, bytes }
    }

    pub(crate) fn blocks(&self) -> Extent {
        Extent { bytes: self.block_bytes, ..self.whole() }
    }

    pub(crate) fn block(&self, block: &IndexedBlock) -> Extent {
        Extent { object: self.object, offset: block.offset, bytes: block.bytes }
    }

    pub(crate) fn hashes(&self) -> Extent {
        Extent { offset: self.hash_offset, bytes: self.hash_bytes, ..self.whole() }
    }

    pub(crate) fn index(&self) -> Extent {
        Extent { offset: self.blocks().end(), bytes: self.index_bytes, ..self.whole() }
    }

    /// Decodes the bytes at [`hashes`](Self::hashes).
    pub(crate) fn decode_hashes<'a, const N: usize>(
        &self,
        bytes: &'a [u8],
    ) -> Result<&'a [[u8; N]], Error> {
        Ok(Framing::new(self.object).open(bytes, self.hashes().offset)?.0.as_chunks().0)
    }

    /// Decodes the bytes at [`index`](Self::index).
    pub(crate) fn decode_index<'a>(&self, bytes: &'a [u8]) -> Result<Vec<IndexedBlock<'a>>, Error> {
        let (body, _) = Framing::new(self.object).open(bytes, self.index().offset)?;
        let index: Vec<(&[u8], &[u8], u64)> =
            postcard::from_bytes(body).map_err(|error| Error::corrupt(self.object, error))?;
        let (mut end, mut previous, mut blocks) = (self.offset, &[][..], Vec::new());
        for (first, last, bytes) in index {
            if first <= previous || last < first || bytes > self.blocks().end() - end {
                return Err(Error::corrupt(self.object, "an index does not fit its segment"));
            }
            blocks.push(IndexedBlock { first, last, offset: end, bytes });
            (end, previous) = (end + bytes, last);
        }
        if end < self.blocks().end() {
            return Err(Error::corrupt(self.object, "an index leaves blocks out"));
        }
        Ok(blocks)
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

/// Writes consecutive segments into one object. `L` is the caller's label for each.
pub(crate) struct SegmentWriter<L> {
    framing: Framing,
    secret: Secret,
    block_bytes: u64,
    clean_through: Epoch,
    entries: u64,
    tombstones: u64,
    bytes: Vec<u8>,
    segment_start: usize,
    block_start: usize,
    /// Where the open block's body begins, after its header.
    body_start: usize,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    hashes: Vec<u8>,
    /// The expiry second and the size of each reply that expires.
    expiries: Vec<(Second, usize)>,
    index: Vec<(ByteBuf, ByteBuf, u64)>,
    ended: Vec<(L, Segment, Vec<u8>)>,
}

impl<L> SegmentWriter<L> {
    pub(crate) fn new(
        object: ObjectName,
        secret: Secret,
        tuning: &Tuning,
        entry_bytes: usize,
        clean_through: Epoch,
    ) -> Self {
        Self {
            framing: Framing::new(object),
            secret,
            block_bytes: tuning.block_bytes,
            clean_through,
            entries: 0,
            tombstones: 0,
            bytes: Vec::with_capacity(entry_bytes + entry_bytes / 8),
            segment_start: 0,
            block_start: 0,
            body_start: 0,
            first_key: Vec::new(),
            last_key: Vec::new(),
            hashes: Vec::new(),
            expiries: Vec::new(),
            index: Vec::new(),
            ended: Vec::new(),
        }
    }

    pub(crate) fn push(&mut self, (key, value): Entry) {
        assert!(*key > *self.last_key, "a segment's keys ascend, and none is empty");
        if self.bytes.len() == self.block_start {
            Framing::begin(&mut self.bytes);
            self.body_start = self.bytes.len();
            compression::begin(&mut self.bytes);
            key.clone_into(&mut self.first_key);
        }
        key.clone_into(&mut self.last_key);
        self.entries += 1;
        if self.entries % 64 == 1 {
            crate::flips::give_way();
        }
        self.tombstones += u64::from(value.is_none());
        append(&mut self.bytes, &(Bytes::new(key), value.map(Bytes::new)));
        match key {
            [kind::REPLY, id @ ..] => self.hashes.extend(id_hash(&self.secret, id)),
            [kind::EXPIRING, id @ ..] => {
                self.hashes.extend(expiring_hash(&self.secret, id).unwrap_or_default());
            }
            _ => {}
        }
        if kind::expires(key[0]) {
            let bytes = key.len() + value.map_or(0, <[u8]>::len);
            self.expiries.push((expiry::of_entry(key).unwrap_or(Second::MAX), bytes));
        }
        // A block and its index entry hold three whole keys. One deletion can remove a million entries
        // whose keys differ only at the end, so their blocks grow with the key.
        let is_removal = key[0] == kind::ENTRY && value.is_none();
        let factor = if is_removal { key.len().div_ceil(SHORT_KEY_BYTES) } else { 1 };
        let is_full =
            (self.bytes.len() - self.block_start) as u64 >= self.block_bytes * factor as u64;
        if key[0] == kind::FIELD || is_full {
            self.end_block();
        }
    }

    /// Ends the current segment, unless no entry was added since the last call.
    pub(crate) fn end_segment(&mut self, label: L) {
        if self.bytes.len() == self.segment_start {
            return;
        }
        if self.bytes.len() > self.block_start {
            self.end_block();
        }
        let block_bytes = (self.bytes.len() - self.segment_start) as u64;
        Framing::begin(&mut self.bytes);
        postcard::to_io(&self.index, &mut self.bytes).expect("a vector takes any write");
        let index_bytes = self.finish_block();

        let offset = self.segment_start as u64;
        self.segment_start = self.bytes.len();
        self.index.clear();
        self.last_key.clear();
        let object = self.framing.object;
        let (hash_offset, hash_bytes, continues) = Default::default();
        let segment = Segment {
            object,
            offset,
            block_bytes,
            index_bytes,
            hash_offset,
            hash_bytes,
            continues,
            expiry: Expiry::of(std::mem::take(&mut self.expiries)),
            entries: std::mem::take(&mut self.entries),
            tombstones: std::mem::take(&mut self.tombstones),
            clean_through: self.clean_through,
        };
        self.ended.push((label, segment, std::mem::take(&mut self.hashes)));
    }

    pub(crate) fn finish(mut self) -> (Vec<u8>, Vec<(L, Segment)>) {
        assert_eq!(self.bytes.len(), self.segment_start, "the last segment was ended");
        let mut segments = Vec::with_capacity(self.ended.len());
        for (label, mut segment, hashes) in std::mem::take(&mut self.ended) {
            if !hashes.is_empty() {
                segment.hash_offset = self.bytes.len() as u64;
                Framing::begin(&mut self.bytes);
                self.bytes.extend_from_slice(&hashes);
                segment.hash_bytes = self.finish_block();
            }
            segments.push((label, segment));
        }
        (self.bytes, segments)
    }

    fn end_block(&mut self) {
        // Large values are not compressed: they are most of the bytes, rarely shrink, and are
        // fastest to read in place.
        if self.first_key[0] != kind::FIELD {
            compression::compress(&mut self.bytes, self.body_start);
        }
        let bytes = self.finish_block();
        self.index.push((self.first_key.clone().into(), self.last_key.clone().into(), bytes));
    }

    fn finish_block(&mut self) -> u64 {
        let start = std::mem::replace(&mut self.block_start, self.bytes.len());
        self.framing.close(&mut self.bytes[start..], start as u64);
        (self.block_start - start) as u64
    }
}

/// The kind and the extent of each segment that `bytes` begin with, found without a manifest. It checks no checksum.
pub(crate) fn find_segments(
    object: ObjectName,
    bytes: &[u8],
) -> impl Iterator<Item = (u8, Extent)> {
    let body_at = move |at: u64| {
        let rest = bytes.get(at as usize..)?;
        rest.get(HEADER_BYTES..length_of_block(rest)? as usize)
    };
    let mut end = 0;
    std::iter::from_fn(move || {
        let offset = end;
        let first_block = compression::decode(body_at(offset)?).ok()?;
        let ((first_key, _), _) = take_entry(object, &first_block).ok()?;
        loop {
            let (body, before) = (body_at(end)?, end - offset);
            end += (HEADER_BYTES + body.len()) as u64;
            // A segment ends with its index, which has the first key and the length of each of its blocks.
            // A compressed block can look like an index by chance, but not with the right key.
            if let Ok((index, [])) = postcard::take_from_bytes::<Vec<(&[u8], &[u8], u64)>>(body)
                && index.first().is_some_and(|(first, ..)| *first == first_key)
                && index.iter().map(|(.., length)| *length).fold(0, u64::saturating_add) == before
            {
                return Some((first_key[0], Extent { object, offset, bytes: end - offset }));
            }
        }
    })
}

/// The bodies of a sequence of whole blocks, verified but as they are stored.
pub(crate) fn checked_bodies(extent: Extent, mut bytes: &[u8]) -> Result<Vec<&[u8]>, Error> {
    let (framing, mut bodies) = (Framing::new(extent.object), Vec::new());
    while !bytes.is_empty() {
        let (body, rest) = framing.open(bytes, extent.end() - bytes.len() as u64)?;
        bodies.push(body);
        bytes = rest;
    }
    Ok(bodies)
}

/// The first of a block's entries, and the rest.
#[inline]
pub(crate) fn take_entry(object: ObjectName, entries: &[u8]) -> Result<(Entry<'_>, &[u8]), Error> {
    let (entry, rest): (Entry, _) =
        postcard::take_from_bytes(entries).map_err(|error| Error::corrupt(object, error))?;
    if entry.0.is_empty() {
        return Err(Error::corrupt(object, "an entry has no key"));
    }
    Ok((entry, rest))
}

/// A sequence of whole blocks of entries, verified and decompressed.
pub(crate) struct Blocks<'a> {
    object: ObjectName,
    bodies: Vec<Cow<'a, [u8]>>,
}

impl<'a> Blocks<'a> {
    pub(crate) fn open(extent: Extent, bytes: &'a [u8]) -> Result<Self, Error> {
        let bodies = checked_bodies(extent, bytes)?.into_iter().inspect(|_| crate::flips::give_way()).map(compression::decode);
        let bodies =
            bodies.collect::<Result<_, _>>().map_err(|why| Error::corrupt(extent.object, why))?;
        Ok(Self { object: extent.object, bodies })
    }

    pub(crate) fn entries(&self) -> SegmentReader<'_> {
        SegmentReader { object: self.object, entries: &[], bodies: self.bodies.iter() }
    }
}

pub(crate) struct SegmentReader<'a> {
    object: ObjectName,
    entries: &'a [u8],
    bodies: std::slice::Iter<'a, Cow<'a, [u8]>>,
}

impl<'a> SegmentReader<'a> {
    pub(crate) fn object(&self) -> ObjectName {
        self.object
    }

    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<Entry<'a>>, Error> {
        if self.entries.is_empty() {
            let Some(body) = self.bodies.next() else { return Ok(None) };
            self.entries = body;
        }
        let (entry, rest) = take_entry(self.object(), self.entries)?;
        self.entries = rest;
        Ok(Some(entry))
    }
}
