//! Compresses the body of a block of entries, if that saves enough space.
//!
//! ```text
//! body = 0, entries | 1, the entries as one zstd frame
//! ```
//!
//! Neighbouring rows and replies share most of their keys and field names. The checksum covers the
//! body as stored, so corrupt data is never decompressed.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, get_frame_content_size};

const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
const LEVEL: i32 = 1;
/// An entry's matches are in the few before it, so a small table finds them, and is quicker to clear.
const HASH_BITS: u32 = 10;

/// A bigger body is stored uncompressed, so that a reader can bound the memory for decompression.
const MAX_PACKED_BYTES: usize = 4 << 20;

thread_local! {
    // Reused, because creating a context costs more than compressing a small block.
    static COMPRESSOR: RefCell<Compressor<'static>> = compressor().into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn compressor() -> Compressor<'static> {
    let mut compressor = Compressor::new(LEVEL).expect("a valid level");
    compressor.set_parameter(CParameter::HashLog(HASH_BITS)).expect("a valid size");
    compressor
}

/// Begins an uncompressed body. It is valid once the entries are appended.
pub(crate) fn begin(bytes: &mut Vec<u8>) {
    bytes.push(PLAIN);
}

/// Compresses the body that runs from `start` to the end, if that saves an eighth.
pub(crate) fn compress(bytes: &mut Vec<u8>, start: usize) {
    let entries = &bytes[start + 1..];
    if entries.len() > MAX_PACKED_BYTES {
        return;
    }
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(entries));
    let compressed = compressed.expect("any bytes can be compressed");
    if compressed.len() <= entries.len() - entries.len() / 8 {
        bytes.truncate(start);
        bytes.push(ZSTD);
        bytes.extend(compressed);
    }
}

/// The entries of a body that is not compressed.
pub(crate) fn uncompressed(body: &[u8]) -> Option<&[u8]> {
    body.strip_prefix(&[PLAIN])
}

pub(crate) fn decode(body: &[u8]) -> Result<Cow<'_, [u8]>, &'static str> {
    match body {
        [PLAIN, entries @ ..] => Ok(entries.into()),
        [ZSTD, frame @ ..] => {
            decompress(frame).map(Cow::Owned).ok_or("a block cannot be decompressed")
        }
        _ => Err("a block has an unknown compression method"),
    }
}

fn decompress(frame: &[u8]) -> Option<Vec<u8>> {
    let length = get_frame_content_size(frame).ok()??.min(MAX_PACKED_BYTES as u64);
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(frame, length as usize))
        .ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_shrinks_is_compressed_and_both_kinds_come_back() {
        for (entries, form) in [(b"seat".repeat(100), ZSTD), (Vec::from_iter(0..=255), PLAIN)] {
            let mut bytes = b"before".to_vec();
            begin(&mut bytes);
            bytes.extend(&entries);
            compress(&mut bytes, 6);
            assert_eq!((&bytes[..6], bytes[6]), (&b"before"[..], form));
            assert_eq!(decode(&bytes[6..]).unwrap(), entries);
        }
    }
}
