//! Lists request IDs. Replies are sorted by them, so the segments' indexes show which blocks to read.

use epochwright_cluster::Checkpoint;
use epochwright_engine::kind;

use crate::mend::decode;
use crate::slice::pack;
use crate::{Error, Snapshots};

impl Snapshots {
    /// The rest of each ID that begins with `prefix`, never expires, and has a reply at `checkpoint`.
    /// It passes over the replies that are lost.
    pub async fn request_ids(
        &self,
        checkpoint: &Checkpoint,
        prefix: &str,
    ) -> Result<Vec<String>, Error> {
        let (prefix, limit) =
            (&[&[kind::REPLY], prefix.as_bytes()].concat()[..], self.tuning.slice_bytes);
        let manifests = self.all_manifests(checkpoint).await?;
        let stacks =
            manifests.values().flat_map(|it| it.stacks()).filter(|(id, _)| id.kind == kind::REPLY);
        let (mut blocks, mut ids, gap) = (Vec::new(), Vec::new(), self.tuning.small_bytes());
        for segments in pack(stacks.flat_map(|it| it.1).collect(), limit, |it| it.index_bytes) {
            let indexes =
                self.fetch_each(&Vec::from_iter(segments.iter().map(|it| it.index())), gap).await?;
            for (segment, index) in segments.into_iter().zip(indexes) {
                let index = index.unwrap_or_default();
                for it in segment.decode_index(&index).unwrap_or_default() {
                    if it.last >= prefix && (it.first < prefix || it.first.starts_with(prefix)) {
                        blocks.push(segment.block(&it));
                    }
                }
            }
        }
        for blocks in pack(blocks, limit, |it| it.bytes) {
            for (block, bytes) in blocks.iter().zip(self.fetch_each(&blocks, gap).await?) {
                let entries = bytes.and_then(|it| decode(*block, &it)).unwrap_or_default();
                let rests = entries.keys().filter_map(|key| key.strip_prefix(prefix));
                ids.extend(rests.map(|rest| String::from_utf8_lossy(rest).into_owned()));
            }
        }
        Ok(ids)
    }
}
