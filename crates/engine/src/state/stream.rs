//! The change stream: what epochs write, encoded once.
//!
//! An epoch's stretch of it is that epoch's [`Writes`], which go to the log, and from which a partition
//! gets to the same state without running anything. The stretch between two checkpoints stays with its
//! partition. The snapshot is made from those same bytes, and a rollback reads them backwards.
//!
//! ```text
//! writes = format: u8, (partition, part with its length), ...     or nothing at all
//! part   = replies with their length, record, ...
//! reply  = request ID, fingerprint and answer, as the partition stores them
//! ```
//!
//! All of it is postcard. It is stored data: a later release must read it, so [`Record`] may only grow.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{EntryKey, Mark, Unmarked};
use crate::model::encoding::{append, append_bytes, read_all};
use crate::model::prefetch::prefetch_end;
use crate::tuning::TUNING;
use crate::{FieldId, Malformed, Partition, PartitionId, SourceId};

const FORMAT: u8 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Record<'a> {
    /// An entity's key, and the [patch](super::patch) to its small fields.
    Row(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    /// The sorted map of the entries that follow, as the start of their keys in a snapshot.
    Map(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A key of that map, and its value unless it was removed. A timer is an entry too.
    Entry(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] Option<&'a [u8]>),
    /// A large field's key in a snapshot, and its value unless it was removed.
    Large(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] Option<&'a [u8]>),
    /// A chunk of events, after its key in a snapshot.
    Events(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    /// All the calls that are deferred now.
    Deferred(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Hashes of requests, which only the outputs of earlier releases have. They are no state.
    Seen(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A mark that the partition did not have.
    Mark(Mark),
    /// Until when the partition has IDs whose calls have no marks. It comes once.
    Unmarked(Unmarked),
}

/// What one epoch wrote on one worker. Clones share the bytes.
#[derive(Clone, Debug, Default)]
pub struct Writes(Bytes);

impl Writes {
    pub(crate) fn take<'a>(partitions: impl Iterator<Item = &'a mut Partition>) -> Self {
        let parts = Vec::from_iter(partitions.filter_map(Partition::take_part));
        if parts.is_empty() {
            return Self::default();
        }
        let room = parts.iter().map(|part| Part::HEADER_BYTES + part.bytes()).sum();
        let mut encoded = Vec::with_capacity(room);
        encoded.push(FORMAT);
        for part in parts {
            let header = postcard::experimental::serialized_size(&part.reply_bytes);
            let length = header.expect("a number has a size") + part.bytes();
            append(&mut encoded, &(part.partition, length, part.reply_bytes));
            part.replies.for_each(|replies| encoded.extend_from_slice(replies));
            encoded.extend_from_slice(part.kept);
            encoded.extend_from_slice(&part.passing);
        }
        Self(encoded.into())
    }

    /// Takes bytes that have passed a checksum.
    pub fn decode(encoded: Bytes) -> Result<Self, Malformed> {
        let is_known = encoded.first().is_none_or(|format| *format == FORMAT);
        is_known.then_some(Self(encoded)).ok_or(Malformed("output: unknown format"))
    }

    pub fn encoded(&self) -> &Bytes {
        &self.0
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Each partition's part, as [`Engine::redo`](crate::Engine::redo) takes it. It reads no record.
    pub fn by_partition(&self) -> impl Iterator<Item = (PartitionId, &[u8])> {
        read_all(self.0.get(1..).unwrap_or_default())
    }

    /// Adds each entity that they change, perhaps more than once. Fails on a record of a later release.
    pub fn list_changed(&self, changed: &mut Vec<SourceId>) -> Result<(), Malformed> {
        let unknown = |_| Malformed("output: unknown record");
        for (_, part) in self.by_partition() {
            let (_, mut records): (&[u8], _) = postcard::take_from_bytes(part).map_err(unknown)?;
            while !records.is_empty() {
                let record;
                (record, records) = postcard::take_from_bytes(records).map_err(unknown)?;
                changed.push(SourceId::of(match record {
                    Record::Row(key, _) => key,
                    Record::Map(map) => EntryKey::in_map(map, &[]).entity,
                    Record::Large(field, _) => &field[1..field.len() - size_of::<FieldId>()],
                    Record::Entry(..)
                    | Record::Events(..)
                    | Record::Deferred(_)
                    | Record::Seen(_)
                    | Record::Mark(_)
                    | Record::Unmarked(_) => continue,
                }));
            }
        }
        Ok(())
    }
}

/// One partition's share of an epoch's writes, where it lies.
pub(super) struct Part<'a, R> {
    pub(super) partition: PartitionId,
    pub(super) replies: R,
    pub(super) reply_bytes: usize,
    /// The records that stay in the [`Stretch`].
    pub(super) kept: &'a [u8],
    /// Those of large values, events and deferred calls. Few of these last until the next checkpoint,
    /// so that takes them from the state.
    pub(super) passing: Vec<u8>,
}

impl Part<'_, ()> {
    /// More than the numbers before a part's replies, or before a record's bytes, usually take.
    const HEADER_BYTES: usize = 16;
}

impl<R> Part<'_, R> {
    fn bytes(&self) -> usize {
        self.reply_bytes + self.kept.len() + self.passing.len()
    }
}

/// A part's request IDs with their replies, and its records.
pub(super) fn read_part(
    part: &[u8],
) -> (impl Iterator<Item = (&[u8], &[u8])>, impl Iterator<Item = Record<'_>>) {
    let (replies, records) = postcard::take_from_bytes(part).expect("bytes from an engine");
    (read_all(replies), read_all(records))
}

/// One partition's writes of rows, entries and marks between two checkpoints.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Stretch {
    #[serde(with = "serde_bytes")]
    records: Vec<u8>,
    /// The before-image of each [`Record::Row`]. A rollback restores it, and a snapshot patches it.
    #[serde(with = "serde_bytes")]
    old_rows: Vec<u8>,
    /// What the names of maps would take if each entry had its own.
    omitted_bytes: usize,
    /// The records before this are in some epoch's [`Writes`].
    taken: usize,
}

/// The lengths of a stretch's records, before-images and omitted names.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct StretchLength([usize; 3]);

impl std::ops::Add for StretchLength {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] + other.0[at]))
    }
}

pub(super) enum Write<'a> {
    Row { key: &'a [u8], old: &'a [u8], patch: &'a [u8] },
    Entry { map: &'a [u8], key: &'a [u8], value: Option<&'a [u8]> },
    Mark(Mark),
    Unmarked(Unmarked),
}

impl Stretch {
    pub(super) fn push_row(&mut self, key: &[u8], old: &[u8], patch: &[u8]) {
        append(&mut self.records, &Record::Row(key, patch));
        append_bytes(&mut self.old_rows, old);
    }

    /// Adds a record that needs no before-image.
    pub(super) fn push(&mut self, record: Record) {
        append(&mut self.records, &record);
    }

    /// Returns the function that adds the entries of this map.
    pub(super) fn push_map(&mut self, map: &[u8]) -> impl FnMut(&[u8], Option<&[u8]>) {
        append(&mut self.records, &Record::Map(map));
        |key, value| {
            append(&mut self.records, &Record::Entry(key, value));
            self.omitted_bytes += map.len();
        }
    }

    /// The records since the last call.
    pub(super) fn take_recent(&mut self) -> &[u8] {
        &self.records[std::mem::replace(&mut self.taken, self.records.len())..]
    }

    pub(super) fn length(&self) -> StretchLength {
        StretchLength([self.records.len(), self.old_rows.len(), self.omitted_bytes])
    }

    /// Removes and returns what has been added since it had this length.
    pub(super) fn split_off(&mut self, length: StretchLength) -> Self {
        let StretchLength([records, old_rows, omitted_bytes]) = length;
        self.taken = self.taken.min(records);
        Self {
            records: self.records.split_off(records),
            old_rows: self.old_rows.split_off(old_rows),
            omitted_bytes: std::mem::replace(&mut self.omitted_bytes, omitted_bytes)
                - omitted_bytes,
            taken: 0,
        }
    }

    pub(super) fn append(&mut self, later: &Self) {
        self.records.extend_from_slice(&later.records);
        self.old_rows.extend_from_slice(&later.old_rows);
        self.omitted_bytes += later.omitted_bytes;
    }

    /// Oldest first.
    pub(super) fn writes(&self) -> impl Iterator<Item = Write<'_>> {
        let (mut old_rows, mut map) = (read_all(&self.old_rows), &[][..]);
        read_all(&self.records).filter_map(move |record| match record {
            Record::Row(key, patch) => {
                Some(Write::Row { key, old: old_rows.next().expect("each row has one"), patch })
            }
            Record::Map(named) => {
                map = named;
                None
            }
            Record::Entry(key, value) => Some(Write::Entry { map, key, value }),
            Record::Mark(mark) => Some(Write::Mark(mark)),
            Record::Unmarked(unmarked) => Some(Write::Unmarked(unmarked)),
            _ => unreachable!("no other record is kept"),
        })
    }

    /// About the memory that it takes, now or while its snapshot is made.
    pub(super) fn bytes(&self) -> usize {
        let omitted = self.omitted_bytes / TUNING.state.omitted_prefix_divisor;
        self.records.len() + self.old_rows.len() + omitted
    }

    /// Prefetches the memory in which the next row will be noted.
    pub(super) fn prefetch_end(&self) {
        prefetch_end(&self.records);
        prefetch_end(&self.old_rows);
    }
}
