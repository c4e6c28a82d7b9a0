//! Decodes a whole object without a manifest, so that an audit also sees what no checkpoint uses.

use crate::Error;
use crate::block::Framing;
use crate::fetch::Extent;
use crate::name::ObjectName;
use crate::segment::Blocks;

/// A key with its value, or with `None` for a tombstone.
pub type StoredEntry = (Vec<u8>, Option<Vec<u8>>);

/// Every entry in an object, dead or alive. The rest of an object is indexes of these keys, hashes of
/// request IDs and a manifest. A name that is not a snapshot's has no entries.
pub fn decode_object(name: &str, bytes: &[u8]) -> Result<Vec<StoredEntry>, Error> {
    let Some(mut object) = ObjectName::parse(name) else { return Ok(Vec::new()) };
    object.salt = Framing::new(object).infer_salt(bytes).unwrap_or_default();
    let (mut entries, mut start, mut end) = (Vec::new(), 0, 0);
    // It ends at the parity, or at the manifest, whose checksum is of another kind.
    while let Ok((body, rest)) = Framing::new(object).open(&bytes[end..], end as u64) {
        let (blocks, next) = (&bytes[start..end], bytes.len() - rest.len());
        end = next;
        // A segment ends with its index, which has the first key and the length of each of its blocks.
        let Ok((index, [])) = postcard::take_from_bytes::<Vec<(&[u8], &[u8], u64)>>(body) else {
            continue;
        };
        let indexed = index.iter().map(|(.., length)| *length).fold(0, u64::saturating_add);
        if indexed > 0 && indexed == blocks.len() as u64 {
            let segment = decode(Extent { object, offset: start as u64, bytes: indexed }, blocks)?;
            // A compressed block can look like an index by chance, but not with the right key.
            if segment.first().is_some_and(|(key, _)| key == index[0].0) {
                entries.extend(segment);
                start = end;
            }
        }
    }
    Ok(entries)
}

fn decode(extent: Extent, blocks: &[u8]) -> Result<Vec<StoredEntry>, Error> {
    let blocks = Blocks::open(extent, blocks)?;
    let (mut reader, mut entries) = (blocks.entries(), Vec::new());
    while let Some((key, value)) = reader.next()? {
        entries.push((key.to_vec(), value.map(<[u8]>::to_vec)));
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
