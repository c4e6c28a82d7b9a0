//! Encoding items one after another, and reading them back.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

/// Encodes an item with postcard, more quickly than through `io::Write`.
#[inline]
pub fn append(buffer: &mut Vec<u8>, item: &impl Serialize) {
    try_append(buffer, item).expect("memory takes any write");
}

/// The same for an item that may refuse to be written.
#[inline]
pub fn try_append(buffer: &mut Vec<u8>, item: &impl Serialize) -> postcard::Result<()> {
    postcard::serialize_with_flavor(item, Appending(buffer))
}

/// The same as [`append`] for bytes, for which postcard is not inlined.
#[inline]
pub(crate) fn append_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    match bytes.len() {
        length @ ..0x80 => buffer.push(length as u8),
        length => append(buffer, &length),
    }
    buffer.extend_from_slice(bytes);
}

struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most writes are short numbers, for which a call to copy memory costs more than the copying.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [] => {}
            [a] => self.0.push(a),
            [a, b] => self.0.extend([a, b]),
            [a, b, c] => self.0.extend([a, b, c]),
            // Hashes.
            _ if bytes.len() == 8 => self.0.extend_from_slice(&bytes[..8]),
            _ if bytes.len() == 16 => self.0.extend_from_slice(&bytes[..16]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Reads what an engine wrote with [`append`].
pub(crate) fn read_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let item;
            (item, bytes) = postcard::take_from_bytes(bytes).expect("bytes from another engine");
            item
        })
    })
}

/// Lays fields end to end. A header that every call has is so encoded in one piece.
#[inline(always)]
pub(crate) fn join<const FIELDS: usize, const BYTES: usize>(
    fields: [&[u8]; FIELDS],
) -> ByteArray<BYTES> {
    let (mut bytes, mut end) = ([0; BYTES], 0);
    for field in fields {
        bytes[end..end + field.len()].copy_from_slice(field);
        end += field.len();
    }
    assert_eq!(end, BYTES, "the fields do not fill their header");
    ByteArray::new(bytes)
}

/// Takes the next field of what [`join`] has made.
#[inline(always)]
pub(crate) fn take<const BYTES: usize>(rest: &mut &[u8]) -> [u8; BYTES] {
    let field;
    (field, *rest) = rest.split_first_chunk().expect("a header has all its fields");
    *field
}
