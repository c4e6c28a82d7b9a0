//! Compresses the body of a block of entries, where that pays.
//!
//! ```text
//! body = 0, entries | 1, length of the entries: u32, the entries in LZ4
//! ```
//!
//! Neighbouring rows and replies share most of their keys and field names. The checksum is of the
//! body as stored, so nothing damaged is ever decompressed.

use std::borrow::Cow;

const PLAIN: u8 = 0;
const LZ4: u8 = 1;

/// Begins a body, which is valid as it stands once the entries follow.
pub(crate) fn begin(bytes: &mut Vec<u8>) {
    bytes.push(PLAIN);
}

/// Compresses the body that runs from `start` to the end, if that saves an eighth.
pub(crate) fn compress(bytes: &mut Vec<u8>, start: usize) {
    let entries = &bytes[start + 1..];
    let compressed = lz4_flex::block::compress_prepend_size(entries);
    if compressed.len() <= entries.len() - entries.len() / 8 {
        bytes.truncate(start);
        bytes.push(LZ4);
        bytes.extend(compressed);
    }
}

pub(crate) fn unpack(body: &[u8]) -> Result<Cow<'_, [u8]>, &'static str> {
    match body {
        [PLAIN, entries @ ..] => Ok(entries.into()),
        [LZ4, compressed @ ..] => lz4_flex::block::decompress_size_prepended(compressed)
            .map(Cow::Owned)
            .map_err(|_| "a block cannot be decompressed"),
        _ => Err("a block is packed in an unknown way"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_shrinks_is_compressed_and_both_kinds_come_back() {
        for (entries, form) in [(b"seat".repeat(100), LZ4), (Vec::from_iter(0..=255), PLAIN)] {
            let mut bytes = b"before".to_vec();
            begin(&mut bytes);
            bytes.extend(&entries);
            compress(&mut bytes, 6);
            assert_eq!((&bytes[..6], bytes[6]), (&b"before"[..], form));
            assert_eq!(unpack(&bytes[6..]).unwrap(), entries);
        }
    }
}
