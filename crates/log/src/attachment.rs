//! An *attachment* is stored inside a control record, so one append makes both durable. Only the readers
//! that ask for it get it.
//!
//! ```text
//! MARK, the record's length: u32, the record, the attachment
//! ```
//!
//! The embedded server keeps each such record in memory without its attachment. So the many readers of the
//! control log cost no more than before, even those that start far back.

use bytes::{BufMut, Bytes};

/// No control record begins like this.
const MARK: &[u8; 8] = b"\xffattach1";

/// What [`attach`] adds to the length of a record and its attachment.
pub const ATTACHMENT_HEADER_BYTES: usize = MARK.len() + size_of::<u32>();

/// What to append to the control log of a [`Log`](crate::Log). The attachment is the concatenation of `parts`.
pub fn attach(record: Bytes, parts: &[Bytes]) -> Bytes {
    if parts.is_empty() {
        return record;
    }
    let attached: usize = parts.iter().map(Bytes::len).sum();
    let mut whole = Vec::with_capacity(ATTACHMENT_HEADER_BYTES + record.len() + attached);
    whole.put_slice(MARK);
    whole.put_u32_le(record.len() as u32);
    whole.put_slice(&record);
    parts.iter().for_each(|part| whole.put_slice(part));
    whole.into()
}

/// The record and its attachment, if it has one.
fn split(whole: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = whole.strip_prefix(MARK)?.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*length) as usize)
}

pub(crate) fn has_attachment(whole: &[u8]) -> bool {
    split(whole).is_some()
}

/// A copy of the record alone, if it has an attachment.
pub(crate) fn bare_copy(whole: &[u8]) -> Option<Bytes> {
    split(whole).map(|(record, _)| Bytes::copy_from_slice(record))
}

/// The reverse of [`attach`]: the record, and its attachment, which may be empty.
pub fn detach(whole: &Bytes) -> (Bytes, Bytes) {
    let (record, attachment) = split(whole).unwrap_or((whole, &[]));
    (whole.slice_ref(record), whole.slice_ref(attachment))
}
