//! Reads many extents in few requests.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::block::Framing;
use crate::name::ObjectName;
use crate::{Error, Part, Snapshots};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub object: ObjectName,
    pub offset: u64,
    pub bytes: u64,
}

impl Extent {
    pub(crate) fn end(&self) -> u64 {
        self.offset + self.bytes
    }

    pub(crate) fn contains(&self, inner: Extent) -> bool {
        self.object == inner.object && self.offset <= inner.offset && inner.end() <= self.end()
    }

    /// Whether `bytes`, which were read from this extent, are all its blocks and pass their checksums.
    pub(crate) fn is_intact(&self, bytes: &[u8]) -> bool {
        Framing::new(self.object).intact_bytes(bytes, self.offset) == self.bytes
    }

    fn refuse_fewer(&self, bytes: Bytes) -> Result<Bytes, Error> {
        let is_all = bytes.len() as u64 == self.bytes;
        is_all.then_some(bytes).ok_or_else(|| Error::corrupt(self.object, "it is truncated"))
    }

    /// Returns the part of `bytes` that `inner` covers. `bytes` must have been read from this
    /// extent.
    pub(crate) fn cut(&self, bytes: &Bytes, inner: Extent) -> Bytes {
        bytes.slice((inner.offset - self.offset) as usize..(inner.end() - self.offset) as usize)
    }
}

impl Snapshots {
    /// Returns the bytes of each extent. Those that lie close together share a request.
    pub(crate) async fn fetch(&self, extents: &[Extent]) -> Result<Vec<Bytes>, Error> {
        self.fetch_across(extents, self.tuning.small_bytes()).await
    }

    pub(crate) async fn fetch_across(
        &self,
        extents: &[Extent],
        widest_gap: u64,
    ) -> Result<Vec<Bytes>, Error> {
        let spans = cover(extents, widest_gap, self.tuning.slice_bytes / 4);
        let requests = stream::iter(spans.clone()).map(|span| self.get_span(span, extents));
        let bodies: Vec<Bytes> =
            requests.buffered(self.tuning.parallel_requests).try_collect().await?;
        let cut = |extent: &Extent| {
            let place = (extent.object, extent.offset);
            let span = spans.partition_point(|span| (span.object, span.offset) <= place) - 1;
            spans[span].cut(&bodies[span], *extent)
        };
        Ok(extents.iter().map(cut).collect())
    }

    /// Like [`fetch_across`](Self::fetch_across), but damage fails only the extents that it touches.
    /// The outer error is transient.
    pub(crate) async fn fetch_each(
        &self,
        extents: &[Extent],
        widest_gap: u64,
    ) -> Result<Vec<Result<Bytes, Error>>, Error> {
        match self.fetch_across(extents, widest_gap).await {
            Err(error) if !error.is_outage() => {}
            fetched => return Ok(fetched?.into_iter().map(Ok).collect()),
        }
        let requests = stream::iter(extents.to_vec()).map(|extent| async move {
            match self.get(extent).await {
                Err(error) if error.is_outage() => Err(error),
                read => Ok(read),
            }
        });
        requests.buffered(self.tuning.parallel_requests).try_collect().await
    }

    /// Reads whole blocks, and repairs them if need be. What is beyond repair is returned as it is,
    /// because the caller may not need that block.
    pub(crate) async fn get(&self, extent: Extent) -> Result<Bytes, Error> {
        self.get_span(extent, &[extent]).await
    }

    /// Reads `span` for the sake of those of `extents` that lie in it. The bytes between them may be wrong.
    async fn get_span(&self, span: Extent, extents: &[Extent]) -> Result<Bytes, Error> {
        let own = match self.read(span).await {
            Ok((bytes, true)) => return Ok(bytes),
            Err(error) if error.is_outage() => return Err(error),
            read => read.and_then(|(bytes, _)| span.refuse_fewer(bytes)),
        };
        let is_in = |bytes: &Bytes, it: Extent| it.is_intact(&span.cut(bytes, it));
        let wanted = extents.iter().copied().filter(|it| span.contains(*it));
        let lost = Vec::from_iter(wanted.filter(|it| !own.iter().any(|own| is_in(own, *it))));
        if lost.is_empty() {
            return own;
        }
        let mirror = self.mirror(span.object).await?;
        let Some(mirror) = mirror.filter(|mirror| lost.iter().any(|it| mirror.has(*it))) else {
            return own;
        };
        let mirrored = self.read_mirrored(&mirror, span).await?;
        let (found, lost): (Vec<_>, Vec<_>) =
            lost.into_iter().partition(|it| is_in(&mirrored, *it));
        if own.is_err() && lost.is_empty() {
            return Ok(mirrored);
        }
        let mut bytes = Vec::from(own?);
        for extent in found {
            let place =
                &mut bytes[(extent.offset - span.offset) as usize..][..extent.bytes as usize];
            place.copy_from_slice(&span.cut(&mirrored, extent));
        }
        Ok(bytes.into())
    }

    /// Like [`get`](Self::get), but only the object's own parity may repair it.
    pub(crate) async fn get_without_mirror(&self, extent: Extent) -> Result<Bytes, Error> {
        extent.refuse_fewer(self.get_what_is_left(extent).await?)
    }

    /// The same, but a truncated object gives fewer bytes.
    pub(crate) async fn get_what_is_left(&self, extent: Extent) -> Result<Bytes, Error> {
        Ok(self.read(extent).await?.0)
    }

    /// Also returns whether the bytes were intact as they came.
    async fn read(&self, extent: Extent) -> Result<(Bytes, bool), Error> {
        let part = Part::Range(extent.offset..extent.end());
        let read = match self.check_origin(extent.object).await {
            Ok(()) => self.store.get(&extent.object.to_string(), part).await,
            Err(error) => Err(error),
        };
        if read.as_ref().map_or_else(Error::is_transient, |bytes| extent.is_intact(bytes)) {
            return Ok((read?, true));
        }
        self.suspects.lock().insert(extent.object);
        let mut bytes = read?;
        if let Some(parity) = self.parity(extent.object).await? {
            bytes = self.read_repaired(&parity, extent.offset..extent.end()).await?.into();
        }
        Ok((bytes, false))
    }
}

/// Returns sorted, disjoint spans such that each extent lies inside one. A span stops growing at
/// `enough` bytes, so that a big read uses several connections.
pub(crate) fn cover(extents: &[Extent], widest_gap: u64, enough: u64) -> Vec<Extent> {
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
