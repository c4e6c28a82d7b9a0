//! Cuts stacks into slices of bounded size, which loading and compaction then merge one by one.
//!
//! A slice is a range of keys, with the blocks of each segment that may hold them. A small stack
//! is one slice, and needs no index. A big one is cut where its segments' indexes suggest.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;

use crate::fetch::Extent;
use crate::segment::{IndexedBlock, Segment, block_bytes};
use crate::{Error, Snapshots};

#[derive(Clone)]
pub(crate) struct Slice {
    /// The index of its stack, among those given to [`Snapshots::batches`].
    pub stack: usize,
    pub from: Vec<u8>,
    /// The first key after the slice, unless it is the stack's last.
    pub until: Option<Vec<u8>>,
    /// Oldest first.
    pub pieces: Vec<Piece>,
}

/// Consecutive blocks of one segment.
#[derive(Clone)]
pub(crate) struct Piece {
    pub segment: Segment,
    pub extent: Extent,
    /// Empty until fetched.
    pub bytes: Bytes,
}

impl Piece {
    fn is_intact(&self) -> bool {
        self.extent.is_intact(&self.bytes)
    }
}

impl Slice {
    pub(crate) fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.extent.bytes).sum()
    }
}

/// Groups neighbours, up to `limit` bytes a group. A bigger item is a group by itself.
pub(crate) fn pack<T>(items: Vec<T>, limit: u64, bytes: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let mut groups: Vec<Vec<T>> = Vec::new();
    let mut filled = 0;
    for item in items {
        let size = bytes(&item);
        filled += size;
        match groups.last_mut() {
            Some(group) if filled <= limit => group.push(item),
            _ => {
                filled = size;
                groups.push(vec![item]);
            }
        }
    }
    groups
}

impl Snapshots {
    /// The slices of `stacks`, in order, in batches that are each sized for one
    /// [`fill`](Self::fill).
    pub(crate) async fn batches(
        &self,
        stacks: Vec<&[Segment]>,
        limit: u64,
    ) -> Result<Vec<Vec<Slice>>, Error> {
        let sliced =
            try_join_all((0..stacks.len()).map(|i| self.slices(i, stacks[i], limit))).await?;
        let slices = sliced.into_iter().flatten().collect();
        Ok(pack(slices, limit, Slice::bytes))
    }

    /// Fetches the pieces that are not yet in memory.
    pub(crate) async fn fill(&self, mut batch: Vec<Slice>) -> Result<Vec<Slice>, Error> {
        let pieces = batch.iter_mut().flat_map(|slice| &mut slice.pieces);
        let empty: Vec<_> = pieces.filter(|piece| piece.bytes.is_empty()).collect();
        let extents: Vec<_> = empty.iter().map(|piece| piece.extent).collect();
        for (piece, bytes) in empty.into_iter().zip(self.fetch(&extents).await?) {
            piece.bytes = bytes;
        }
        for slice in &mut batch {
            if !slice.pieces.iter().all(Piece::is_intact) {
                self.leave_out_overwritten(slice).await?;
            }
        }
        Ok(batch)
    }

    /// Leaves out each block whose only key is also in a newer piece, so that damage to a value ends
    /// when it is overwritten or deleted. Every large value has a block of its own.
    async fn leave_out_overwritten(&self, slice: &mut Slice) -> Result<(), Error> {
        let indexes = Vec::from_iter(slice.pieces.iter().map(|piece| piece.segment.index()));
        let indexes = self.fetch(&indexes).await?;
        let (mut newer_keys, mut kept) = (BTreeSet::new(), Vec::new());
        for (piece, index) in slice.pieces.iter().zip(&indexes).rev() {
            for block in piece.segment.decode_index(index)?.iter().rev() {
                let extent = Extent { offset: block.offset, bytes: block.bytes, ..piece.extent };
                let is_overwritten = block.first == block.last && newer_keys.contains(block.first);
                if piece.extent.contains(extent) && !is_overwritten {
                    newer_keys.extend([block.first, block.last]);
                    kept.push(Piece {
                        extent,
                        bytes: piece.extent.cut(&piece.bytes, extent),
                        ..*piece
                    });
                }
            }
        }
        slice.pieces = kept.into_iter().rev().collect();
        Ok(())
    }

    async fn slices(
        &self,
        stack: usize,
        segments: &[Segment],
        limit: u64,
    ) -> Result<Vec<Slice>, Error> {
        if block_bytes(segments) <= limit {
            let pieces = segments.iter().map(|s| Piece {
                segment: *s,
                extent: s.blocks(),
                bytes: Bytes::new(),
            });
            return Ok(vec![Slice {
                stack,
                from: Vec::new(),
                until: None,
                pieces: pieces.collect(),
            }]);
        }
        // A small segment is read once, along with its index, instead of in a tiny piece for each
        // slice. But if compaction has fallen behind, a stack can have more small segments than fit
        // in memory.
        let mut budget = self.tuning.held_slices * limit;
        let extent = |s: &Segment| {
            let is_held = s.bytes() < (limit / 8).min(budget);
            budget -= if is_held { s.bytes() } else { 0 };
            if is_held { s.whole() } else { s.index() }
        };
        let extents: Vec<_> = segments.iter().map(extent).collect();
        let fetched = self.fetch(&extents).await?;
        let held = segments.iter().zip(extents).zip(fetched);
        let held = Vec::from_iter(held.map(|((&segment, extent), bytes)| Piece {
            segment,
            extent,
            bytes,
        }));
        self.spawner.run(move || cut(stack, &held, limit)).await
    }
}

/// Cuts a stack into slices. Each segment comes with the bytes already read from it, which include
/// its index.
fn cut(stack: usize, segments: &[Piece], limit: u64) -> Result<Vec<Slice>, Error> {
    let mut indexes = Vec::new();
    for held @ Piece { segment, .. } in segments {
        let start = held.bytes.len() - segment.index_bytes as usize;
        indexes.push(segment.decode_index(&held.bytes[start..])?);
    }
    let mut blocks: Vec<_> = indexes.iter().flatten().collect();
    blocks.sort_by_key(|block| block.first);
    let mut starts: Vec<_> = pack(blocks, limit, |b| b.bytes).iter().map(|g| g[0].first).collect();
    starts.dedup();

    let slice = |(i, &from): (usize, &&[u8])| {
        let until = starts.get(i + 1).copied();
        let pieces = segments
            .iter()
            .zip(&indexes)
            .filter_map(|(held, index)| piece(held, index, from, until));
        Slice { stack, from: from.to_vec(), until: until.map(Vec::from), pieces: pieces.collect() }
    };
    Ok(starts.iter().enumerate().map(slice).collect())
}

fn piece(held: &Piece, index: &[IndexedBlock], from: &[u8], until: Option<&[u8]>) -> Option<Piece> {
    let start = index.partition_point(|block| block.last < from);
    let end = index.partition_point(|block| until.is_none_or(|until| block.first < until));
    let blocks = &index[start..end];
    let extent = Extent {
        object: held.extent.object,
        offset: blocks.first()?.offset,
        bytes: blocks.iter().map(|block| block.bytes).sum(),
    };
    let in_memory = held.extent.offset <= extent.offset;
    let bytes = if in_memory { held.extent.cut(&held.bytes, extent) } else { Bytes::new() };
    Some(Piece { extent, bytes, ..*held })
}
