//! Cuts stacks into slices of bounded size, which loading and compaction then merge one by one.
//!
//! A slice is a range of keys, with the blocks of each segment that may hold them. A small stack
//! is one slice, and needs no index. A big one is cut where its segments' indexes suggest.

use bytes::Bytes;
use futures::future::try_join_all;

use crate::fetch::Extent;
use crate::segment::{IndexedBlock, Segment, block_bytes};
use crate::{Error, Snapshots};

#[derive(Clone)]
pub(crate) struct Slice {
    /// Which of the stacks given to [`Snapshots::batches`] it is from.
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
    pub extent: Extent,
    /// Empty until fetched.
    pub bytes: Bytes,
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
    /// The slices of `stacks`, in order, in batches that are each worth one [`fill`](Self::fill).
    pub(crate) async fn batches(&self, stacks: Vec<&[Segment]>) -> Result<Vec<Vec<Slice>>, Error> {
        let sliced = try_join_all((0..stacks.len()).map(|i| self.slices(i, stacks[i]))).await?;
        let slices = sliced.into_iter().flatten().collect();
        Ok(pack(slices, self.settings.slice_bytes, Slice::bytes))
    }

    /// Fetches the pieces that are not yet in memory.
    pub(crate) async fn fill(&self, mut batch: Vec<Slice>) -> Result<Vec<Slice>, Error> {
        let pieces = batch.iter_mut().flat_map(|slice| &mut slice.pieces);
        let empty: Vec<_> = pieces.filter(|piece| piece.bytes.is_empty()).collect();
        let extents: Vec<_> = empty.iter().map(|piece| piece.extent).collect();
        for (piece, bytes) in empty.into_iter().zip(self.fetch(&extents).await?) {
            piece.bytes = bytes;
        }
        Ok(batch)
    }

    async fn slices(&self, stack: usize, segments: &[Segment]) -> Result<Vec<Slice>, Error> {
        let limit = self.settings.slice_bytes;
        if block_bytes(segments) <= limit {
            let pieces = segments.iter().map(|s| Piece { extent: s.blocks(), bytes: Bytes::new() });
            return Ok(vec![Slice {
                stack,
                from: Vec::new(),
                until: None,
                pieces: pieces.collect(),
            }]);
        }
        // A small segment is read once, along with its index, instead of a sliver for each slice.
        let extent = |s: &Segment| if s.bytes() < limit / 8 { s.whole() } else { s.index() };
        let extents: Vec<_> = segments.iter().map(extent).collect();
        let fetched = self.fetch(&extents).await?;
        let held = extents.into_iter().zip(fetched).map(|(extent, bytes)| Piece { extent, bytes });
        let held: Vec<_> = segments.iter().copied().zip(held).collect();
        self.spawner.run(move || cut(stack, &held, limit)).await
    }
}

/// Each segment comes with what has been read of it, which includes its index.
fn cut(stack: usize, segments: &[(Segment, Piece)], limit: u64) -> Result<Vec<Slice>, Error> {
    let mut indexes = Vec::new();
    for (segment, held) in segments {
        let start = held.bytes.len() - segment.index_bytes as usize;
        indexes.push(segment.decode_index(&held.bytes[start..])?);
    }
    let mut blocks: Vec<_> = indexes.iter().flatten().collect();
    blocks.sort_by_key(|block| block.first);
    let mut starts: Vec<_> = pack(blocks, limit, |b| b.bytes).iter().map(|g| g[0].first).collect();
    starts.dedup();

    let slice = |(i, &from): (usize, &&[u8])| {
        let until = starts.get(i + 1).copied();
        let held = segments.iter().map(|(_, held)| held);
        let pieces = held.zip(&indexes).filter_map(|(held, index)| piece(held, index, from, until));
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
    Some(Piece { extent, bytes })
}
