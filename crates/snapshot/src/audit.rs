//! Decodes a whole object without a manifest, so that an audit also sees what no checkpoint uses.

use crate::Error;
use crate::block::{Framing, HEADER_BYTES};
use crate::fetch::Extent;
use crate::mend::decode;
use crate::name::ObjectName;
use crate::segment::{checked_bodies, find_segments};

/// A key with its value, or with `None` for a tombstone.
pub type StoredEntry = (Vec<u8>, Option<Vec<u8>>);

/// Every entry in an object, dead or alive. The rest of an object is indexes of these keys, hashes of
/// request IDs and a manifest. A name that is not a snapshot's has no entries.
pub fn decode_object(name: &str, bytes: &[u8]) -> Result<Vec<StoredEntry>, Error> {
    let Some(mut object) = ObjectName::parse(name) else { return Ok(Vec::new()) };
    object.salt = Framing::new(object).infer_salt(bytes).unwrap_or_default();
    // It ends at the parity, or at the manifest, whose checksum is of another kind.
    let bytes = &bytes[..Framing::new(object).intact_bytes(bytes, 0) as usize];
    let mut entries = Vec::new();
    for (_, segment) in find_segments(object, bytes) {
        let bytes = &bytes[segment.offset as usize..segment.end() as usize];
        let index = checked_bodies(segment, bytes)?.last().map_or(0, |it| HEADER_BYTES + it.len());
        let blocks = Extent { bytes: segment.bytes - index as u64, ..segment };
        entries.extend(decode(blocks, &bytes[..blocks.bytes as usize])?);
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use epochwright_engine::testing::SeededRng;
    use epochwright_engine::{Secret, kind};

    use super::*;
    use crate::Tuning;
    use crate::segment::SegmentWriter;

    #[test]
    fn a_compressed_block_is_never_taken_for_an_index() {
        let object = ObjectName::parse("v000001-w000-e000000000001.checkpoint").unwrap();
        for seed in 0..500 {
            let rng = &mut SeededRng(seed);
            let mut writer = SegmentWriter::new(object, Secret::PUBLIC, &Tuning::TINY, 0, 0);
            let mut written = Vec::new();
            for segment in 0..8 {
                for entry in 0..3 {
                    let mut value = Vec::from_iter((0..rng.below(90)).map(|_| rng.below(99) as u8));
                    value.extend([0; 60]);
                    let key = vec![kind::ENTITY, segment, entry];
                    writer.push((&key, Some(&value)));
                    written.push((key, Some(value)));
                }
                writer.end_segment(());
            }
            let decoded = decode_object(&object.to_string(), &writer.finish().0).unwrap();
            assert!(decoded == written, "seed {seed}: {} of {}", decoded.len(), written.len());
        }
    }
}
