//! One record as it lies in a file and travels to a reader: checksum, length, offset, bytes.

use bytes::{Buf, BufMut, Bytes};

use crate::{Offset, Record};

pub(super) const HEADER_BYTES: usize = 16;

pub(super) fn encode(offset: Offset, record: &[u8], frames: &mut Vec<u8>) {
    let start = frames.len();
    frames.put_u32(0);
    frames.put_u32(record.len() as u32);
    frames.put_u64(offset);
    frames.put_slice(record);
    let checksum = crc32fast::hash(&frames[start + 4..]);
    frames[start..start + 4].copy_from_slice(&checksum.to_be_bytes());
}

/// Takes the first record off `frames`, unless it is incomplete or damaged.
pub(super) fn decode(frames: &mut Bytes) -> Option<Record> {
    let mut header = frames.get(..HEADER_BYTES)?;
    let (checksum, length, offset) = (header.get_u32(), header.get_u32(), header.get_u64());
    let end = HEADER_BYTES + length as usize;
    (crc32fast::hash(frames.get(4..end)?) == checksum)
        .then(|| Record { offset, bytes: frames.split_to(end).split_off(HEADER_BYTES) })
}
