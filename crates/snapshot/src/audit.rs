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
    let Some(object) = ObjectName::parse(name) else { return Ok(Vec::new()) };
    let (mut entries, mut start, mut end) = (Vec::new(), 0, 0);
    // It ends at the manifest, whose checksum is of another kind.
    while let Ok((body, rest)) = Framing::new(object).open(&bytes[end..], end as u64) {
        let (blocks, next) = (&bytes[start..end], bytes.len() - rest.len());
        end = next;
        // A segment ends with its index, which has the length of each of its blocks.
        let index = postcard::from_bytes::<Vec<(&[u8], &[u8], u64)>>(body).unwrap_or_default();
        let indexed = index.iter().map(|(.., length)| *length).fold(0, u64::saturating_add);
        if indexed > 0 && indexed == blocks.len() as u64 {
            let blocks =
                Blocks::open(Extent { object, offset: start as u64, bytes: indexed }, blocks)?;
            let mut reader = blocks.entries();
            while let Some((key, value)) = reader.next()? {
                entries.push((key.to_vec(), value.map(<[u8]>::to_vec)));
            }
            start = end;
        }
    }
    Ok(entries)
}
