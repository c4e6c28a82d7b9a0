//! The format of one record, on disk and on the way to a reader: checksum, length, offset, bytes.

use bytes::{Buf, BufMut, Bytes};

use crate::tuning::TUNING;
use crate::{Offset, Record};

pub(super) const HEADER_BYTES: usize = 16;

pub(super) fn encode(offset: Offset, record: &[u8], frames: &mut Vec<u8>) {
    let start = frames.len();
    frames.put_u32(0);
    frames.put_u32(record.len() as u32);
    frames.put_u64(offset);
    frames.put_slice(record);
    let checksum = crc_fast::crc32_iso_hdlc(&frames[start + 4..]);
    frames[start..start + 4].copy_from_slice(&checksum.to_be_bytes());
}

/// Takes the first record off `frames`, unless it is incomplete or damaged.
pub(super) fn decode(frames: &mut Bytes) -> Option<Record> {
    let mut header = frames.get(..HEADER_BYTES)?;
    let (checksum, length, offset) = (header.get_u32(), header.get_u32(), header.get_u64());
    let end = HEADER_BYTES + length as usize;
    (crc_fast::crc32_iso_hdlc(frames.get(4..end)?) == checksum)
        .then(|| Record { offset, bytes: frames.split_to(end).split_off(HEADER_BYTES) })
}

/// The frames of consecutive records.
pub(super) fn encode_all<'a>(
    start: Offset,
    records: impl Iterator<Item = &'a Bytes> + Clone,
) -> Vec<u8> {
    let mut frames = Vec::with_capacity(records.clone().map(|it| HEADER_BYTES + it.len()).sum());
    (start..).zip(records).for_each(|(offset, record)| encode(offset, record, &mut frames));
    frames
}

/// The frames of about one batch of `records`, as far as their offsets count from `start`, and the offset
/// after them.
pub(super) fn encode_batch<'a>(
    start: Offset,
    records: impl Iterator<Item = (Offset, &'a Bytes)>,
) -> (Bytes, Offset) {
    let (mut frames, mut next) = (Vec::new(), start);
    for (offset, record) in records {
        if offset != next || frames.len() >= TUNING.read_batch_bytes {
            break;
        }
        encode(offset, record, &mut frames);
        next += 1;
    }
    (frames.into(), next)
}

/// The records of these frames, if all are whole, and their offsets count from `start`.
pub(super) fn decode_all(mut frames: Bytes, start: Offset) -> Option<Vec<Record>> {
    let next =
        |offset| (!frames.is_empty()).then(|| decode(&mut frames).filter(|it| it.offset == offset));
    (start..).map_while(next).collect()
}
