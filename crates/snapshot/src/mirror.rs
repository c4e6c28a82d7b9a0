//! A copy, in memory, of what the successors of one worker would read from the store.
//!
//! The worker that would [read for them](crate::sharing) brings it up to date after each checkpoint.
//! Objects never change, so a mirror can be incomplete but never out of date. Whatever it lacks is
//! read from the store when it is needed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use epochwright_cluster::Checkpoint;
use epochwright_engine::WorkerIndex;

use crate::fetch::Extent;
use crate::name::ObjectName;
use crate::sharing::spans;
use crate::{Error, Part, SharedRead, Snapshots};

#[derive(Clone, Default)]
pub struct Mirror {
    /// The newest manifest with its footer, and the object that ends with them.
    manifest: Option<(ObjectName, Bytes)>,
    spans: BTreeMap<Extent, Bytes>,
}

impl Mirror {
    pub fn answer(&self, read: &SharedRead) -> Option<Bytes> {
        let object = ObjectName::parse(&read.object)?;
        let Part::Range(span) = &read.span else {
            let (name, tail) = self.manifest.as_ref()?;
            return (*name == object).then(|| tail.clone());
        };
        let wanted = read.wanted.within(span.end.checked_sub(span.start)?);
        let (offset, bytes) = (span.start + wanted.start, wanted.end.checked_sub(wanted.start)?);
        let wanted = Extent { object, offset, bytes };
        self.holder(wanted).map(|(held, bytes)| held.cut(bytes, wanted))
    }

    fn holder(&self, wanted: Extent) -> Option<(&Extent, &Bytes)> {
        let last = self.spans.range(..=Extent { bytes: u64::MAX, ..wanted }).next_back();
        last.filter(|(held, _)| held.contains(wanted))
    }
}

impl Snapshots {
    /// The mirror of `owner`'s part of `checkpoint`, with at most `max_bytes` of segments. It reuses
    /// what `previous` has, and reads only a few more spans, one at a time.
    pub async fn mirror(
        &self,
        checkpoint: &Checkpoint,
        owner: WorkerIndex,
        previous: &Mirror,
        max_bytes: u64,
    ) -> Result<Mirror, Error> {
        // The request for the manifest usually brings the checkpoint's own segments too.
        let (object, small_bytes) = (ObjectName::of(checkpoint, owner), self.tuning.small_bytes());
        let (manifest, tail) = self.manifest(checkpoint, owner, small_bytes).await?;
        let bytes = tail.segments.len() as u64;
        let offset = manifest.objects.get(&object).and_then(|it| it.bytes.checked_sub(bytes));
        let in_tail = offset.map(|offset| Extent { object, offset, bytes });

        let mut mirror = Mirror {
            manifest: Some((object, Bytes::copy_from_slice(&tail.manifest))),
            spans: BTreeMap::new(),
        };
        let (mut room, mut requests) = (max_bytes, self.tuning.mirror_requests);
        // The newest view comes first, since compaction soon rewrites what the owner has inherited.
        // Among the rest, a small span saves as many requests as a large one.
        let mut wanted = spans(&manifest, small_bytes);
        wanted.sort_by_key(|span| (Reverse(span.object.view), span.bytes));
        for span in wanted {
            let held = previous.holder(span);
            let span = held.map_or(span, |(held, _)| *held);
            if span.bytes > room || mirror.spans.contains_key(&span) {
                continue;
            }
            let bytes = match (held, in_tail.filter(|it| it.contains(span))) {
                (Some((_, bytes)), _) => bytes.clone(),
                (_, Some(in_tail)) => Bytes::copy_from_slice(&in_tail.cut(&tail.segments, span)),
                _ if requests == 0 => continue,
                _ => {
                    requests -= 1;
                    // The answer may be part of a much larger buffer.
                    Bytes::copy_from_slice(&self.get(span).await?)
                }
            };
            room -= span.bytes;
            mirror.spans.insert(span, bytes);
        }
        Ok(mirror)
    }
}
