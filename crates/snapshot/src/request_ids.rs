//! Lists request IDs. Replies are sorted by them, so the segments' indexes show which blocks to read.

use epochwright_cluster::Checkpoint;
use epochwright_engine::kind;

use crate::fetch::Extent;
use crate::mend::decode;
use crate::segment::Segment;
use crate::slice::pack;
use crate::{Error, Snapshots};

/// What is left of a listing. Each group takes about one slice of memory.
pub struct RequestIds {
    snapshots: Snapshots,
    prefix: Vec<u8>,
    segments: Vec<Vec<Segment>>,
    blocks: Vec<Vec<Extent>>,
}

impl Snapshots {
    /// Lists the IDs that begin with `prefix`, never expire, and have a reply at `checkpoint`.
    /// It passes over the replies that are lost, so the checkpoint must be pinned.
    pub async fn request_ids(
        &self,
        checkpoint: &Checkpoint,
        prefix: &str,
    ) -> Result<RequestIds, Error> {
        let manifests = self.all_manifests(checkpoint).await?;
        let stacks =
            manifests.values().flat_map(|it| it.stacks()).filter(|(id, _)| id.kind == kind::REPLY);
        let mut segments = Vec::from_iter(stacks.flat_map(|it| it.1).copied());
        segments.sort_unstable();
        let gap = self.tuning.small_bytes();
        Ok(RequestIds {
            snapshots: self.clone(),
            prefix: [&[kind::REPLY], prefix.as_bytes()].concat(),
            segments: pack(segments, self.tuning.slice_bytes, |it| it.index_bytes + gap),
            blocks: Vec::new(),
        })
    }
}

impl RequestIds {
    /// Some more IDs without their prefix, or nothing at the end. After an error it can be asked again.
    pub async fn more(&mut self) -> Result<Option<Vec<String>>, Error> {
        let (snapshots, prefix, mut ids) = (&self.snapshots, &self.prefix[..], Vec::new());
        let gap = snapshots.tuning.small_bytes();
        if let Some(blocks) = self.blocks.last() {
            for (block, bytes) in blocks.iter().zip(snapshots.fetch_each(blocks, gap).await?) {
                let entries = unless_lost(bytes.and_then(|it| decode(*block, &it)))?;
                let rests = entries.keys().filter_map(|key| key.strip_prefix(prefix));
                ids.extend(rests.map(|rest| String::from_utf8_lossy(rest).into_owned()));
            }
            self.blocks.pop();
        } else if let Some(segments) = self.segments.last() {
            let (indexes, mut blocks) =
                (Vec::from_iter(segments.iter().map(Segment::index)), Vec::new());
            for (segment, index) in segments.iter().zip(snapshots.fetch_each(&indexes, gap).await?)
            {
                for it in segment.decode_index(&unless_lost(index)?).unwrap_or_default() {
                    if it.last >= prefix && (it.first < prefix || it.first.starts_with(prefix)) {
                        blocks.push(segment.block(&it));
                    }
                }
            }
            self.blocks = pack(blocks, snapshots.tuning.slice_bytes, |it| it.bytes + gap);
            self.segments.pop();
        } else {
            return Ok(None);
        }
        Ok(Some(ids))
    }
}

fn unless_lost<T: Default>(read: Result<T, Error>) -> Result<T, Error> {
    read.or_else(|error| if error.is_transient() { Err(error) } else { Ok(T::default()) })
}
