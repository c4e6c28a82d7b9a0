//! A run: rows that were written to the disk together, in order of hash.
//!
//! Memory keeps a *tag* of two bytes for each row, and 16 bytes for each block. So a row costs one read, and a
//! key that the run lacks costs one only if its tag is among the few dozen of one block. A row is removed by
//! clearing its tag, and the blocks never change.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::model::disk::{BLOCK_BYTES, Disk, DiskError, Extent};
use crate::model::encoding::{append_bytes, read_all};
use crate::state::records::Record;

/// What a record's two lengths take at most.
const LENGTH_BYTES: usize = 4;
/// The longest key and fields that a block holds.
pub(in crate::state) const MAX_ROW_BYTES: usize = BLOCK_BYTES - LENGTH_BYTES;
const REMOVED: u16 = 0;

struct Block {
    /// The [`order`] of its first row, and that row's number in the run.
    first_order: u32,
    first_row: u32,
    checksum: u64,
}

pub(super) struct Run {
    extent: Extent,
    blocks: Box<[Block]>,
    tags: Box<[u16]>,
    /// The rows that have not been removed.
    live: usize,
}

impl Run {
    /// Takes at least one row, with its hash.
    pub(super) fn write(disk: &Arc<Disk>, rows: &mut [(u64, Record)]) -> Result<Self, DiskError> {
        rows.sort_unstable_by_key(|(hash, _)| order(*hash));
        let (mut bytes, mut blocks) = (Vec::new(), Vec::new());
        for (first_row, (hash, record)) in (0..).zip(&*rows) {
            assert!(record.len() <= MAX_ROW_BYTES, "a row is longer than a block");
            if bytes.len() + LENGTH_BYTES + record.len() > blocks.len() * BLOCK_BYTES {
                bytes.resize(blocks.len() * BLOCK_BYTES, 0);
                blocks.push(Block { first_order: order(*hash), first_row, checksum: 0 });
            }
            append_bytes(&mut bytes, record.key);
            append_bytes(&mut bytes, record.small);
        }
        bytes.resize(blocks.len() * BLOCK_BYTES, 0);
        for (block, bytes) in blocks.iter_mut().zip(bytes.chunks(BLOCK_BYTES)) {
            block.checksum = xxh3_64(bytes);
        }
        let tags = rows.iter().map(|(hash, _)| tag(*hash)).collect();
        let extent = disk.write(bytes.into())?;
        Ok(Self { extent, blocks: blocks.into(), tags, live: rows.len() })
    }

    pub(super) fn live(&self) -> usize {
        self.live
    }

    pub(super) fn removed(&self) -> usize {
        self.tags.len() - self.live
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.blocks) + size_of_val(&*self.tags)
    }

    /// The numbers of all rows with this hash, and seldom of another.
    pub(super) fn candidates(&self, hash: u64) -> impl Iterator<Item = usize> {
        let end = self.blocks.partition_point(|block| block.first_order <= order(hash));
        // Rows of equal order may begin in an earlier block.
        let start = self.blocks[..end].iter().rposition(|block| block.first_order < order(hash));
        let (rows, tag) = (self.rows_in(start.unwrap_or(0)..end), tag(hash));
        rows.clone().zip(&self.tags[rows]).filter(move |(_, it)| **it == tag).map(|(row, _)| row)
    }

    pub(super) fn remove(&mut self, row: usize) {
        assert_ne!(std::mem::replace(&mut self.tags[row], REMOVED), REMOVED, "removed twice");
        self.live -= 1;
    }

    pub(super) fn prefetch(&self, row: usize) {
        let at = self.block_of(row);
        self.extent.prefetch(at..at + 1);
    }

    pub(super) fn prefetch_all(&self) {
        self.extent.prefetch(0..self.blocks.len());
    }

    /// Here and below, only a read with a `patience` can come back with nothing.
    pub(super) fn read_row<T>(
        &self,
        row: usize,
        patience: Option<&mut Duration>,
        take: impl FnOnce(Record) -> T,
    ) -> Option<T> {
        let (at, mut bytes) = (self.block_of(row), [0; BLOCK_BYTES]);
        self.read(at, &mut bytes, patience)?;
        let record = records(&bytes).nth(row - self.blocks[at].first_row as usize);
        Some(take(record.expect("the block has its checksum")))
    }

    /// All its blocks, for [`live_rows`](Self::live_rows).
    pub(super) fn read_all(&self, patience: Option<&mut Duration>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.blocks.len() * BLOCK_BYTES];
        self.read(0, &mut bytes, patience).map(|()| bytes)
    }

    pub(super) fn live_rows<'a>(&self, all: &'a [u8]) -> impl Iterator<Item = Record<'a>> {
        let blocks = all.chunks(BLOCK_BYTES).enumerate();
        let rows =
            blocks.flat_map(|(at, it)| self.tags[self.rows_in(at..at + 1)].iter().zip(records(it)));
        rows.filter(|(tag, _)| **tag != REMOVED).map(|(_, record)| record)
    }

    /// It tries twice, since the fault may have been on the way and not on the disk.
    fn read(
        &self,
        first: usize,
        bytes: &mut [u8],
        mut patience: Option<&mut Duration>,
    ) -> Option<()> {
        let is_intact = |bytes: &[u8]| {
            let mut blocks = bytes.chunks(BLOCK_BYTES).zip(&self.blocks[first..]);
            blocks.all(|(bytes, block)| xxh3_64(bytes) == block.checksum)
        };
        for _ in 0..2 {
            match self.extent.read(first, bytes, patience.as_deref_mut()) {
                Ok(()) if is_intact(bytes) => return Some(()),
                Err(DiskError::Busy) => return None,
                _ => {}
            }
        }
        self.extent.give_up(first)
    }

    fn block_of(&self, row: usize) -> usize {
        self.blocks.partition_point(|block| block.first_row as usize <= row) - 1
    }

    fn rows_in(&self, blocks: Range<usize>) -> Range<usize> {
        let first =
            |at| self.blocks.get(at).map_or(self.tags.len(), |it: &Block| it.first_row as usize);
        first(blocks.start)..first(blocks.end)
    }
}

/// It goes on into the block's padding, so the caller must know how many there are.
fn records(block: &[u8]) -> impl Iterator<Item = Record<'_>> {
    read_all(block).map(|(key, small)| Record { key, small })
}

/// The bits above those that select a shard, and below those that entities with one prefix share.
fn order(hash: u64) -> u32 {
    (hash >> 8) as u32
}

/// It depends on all bits, since the rows of a block agree in many.
fn tag(hash: u64) -> u16 {
    ((hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16).max(REMOVED + 1)
}
