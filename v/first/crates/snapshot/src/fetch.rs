//! Reads many extents in few requests.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::name::ObjectName;
use crate::{Error, Part, Snapshots};

/// How many requests one operation has in flight.
pub(crate) const PARALLEL_REQUESTS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub object: ObjectName,
    pub offset: u64,
    pub bytes: u64,
}

impl Extent {
    pub(crate) fn end(&self) -> u64 {
        self.offset + self.bytes
    }

    /// Cuts `inner` out of `bytes`, which were read from this extent.
    pub(crate) fn cut(&self, bytes: &Bytes, inner: Extent) -> Bytes {
        bytes.slice((inner.offset - self.offset) as usize..(inner.end() - self.offset) as usize)
    }
}

impl Snapshots {
    /// Returns the bytes of each extent. Those that lie close together share a request.
    pub(crate) async fn fetch(&self, extents: &[Extent]) -> Result<Vec<Bytes>, Error> {
        let spans = cover(extents, self.settings.small_bytes(), self.settings.slice_bytes / 4);
        let requests = stream::iter(spans.clone()).map(|span| self.get(span));
        let bodies: Vec<Bytes> = requests.buffered(PARALLEL_REQUESTS).try_collect().await?;
        let cut = |extent: &Extent| {
            let place = (extent.object, extent.offset);
            let span = spans.partition_point(|span| (span.object, span.offset) <= place) - 1;
            spans[span].cut(&bodies[span], *extent)
        };
        Ok(extents.iter().map(cut).collect())
    }

    async fn get(&self, extent: Extent) -> Result<Bytes, Error> {
        let part = Part::Range(extent.offset..extent.end());
        let bytes = self.store.get(&extent.object.to_string(), part).await?;
        if bytes.len() as u64 != extent.bytes {
            return Err(Error::corrupt(extent.object, "it has been cut short"));
        }
        Ok(bytes)
    }
}

/// Sorted, disjoint spans with each extent inside one. A span stops growing at `enough` bytes, so
/// that a big read uses several connections.
fn cover(extents: &[Extent], widest_gap: u64, enough: u64) -> Vec<Extent> {
    let mut spans = extents.to_vec();
    spans.sort_unstable();
    spans.dedup_by(|next, span| {
        let overlaps = next.offset < span.end();
        let near = next.offset <= span.end() + widest_gap && span.bytes < enough;
        let joins = next.object == span.object && (overlaps || near);
        if joins {
            span.bytes = span.bytes.max(next.end() - span.offset);
        }
        joins
    });
    spans
}
