//! Compresses a shard's record at its writer, and expands it at its readers. Replicas only store and
//! forward the result, so their links and disks carry fewer bytes at no cost to them.
//!
//! A packed record is [`MARK`] and one zstd frame. Any other record stands for itself.

use std::cell::RefCell;

use bytes::Bytes;
use epochwright_assembly::piece;
use zstd::bulk::{Compressor, Decompressor};

use crate::MAX_RECORD_BYTES;
use crate::tuning::TUNING;

/// No record of an earlier release begins so.
const MARK: &[u8] = b"\xffpacked\x01";

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(TUNING.embedded.compression_level).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// What to store for `record`. A lone log is mostly on its clients' machine, where packing gains nothing.
pub(super) fn pack(record: Bytes, is_replicated: bool) -> Bytes {
    let is_ambiguous = record.starts_with(MARK);
    // A piece of an output is compressed already.
    let may_shrink = record.len() >= TUNING.embedded.min_packed_bytes && record[0] != piece::TAG;
    if !(is_ambiguous || is_replicated && may_shrink) {
        return record;
    }
    let frame = COMPRESSOR.with_borrow_mut(|it| it.compress(&record)).expect("any bytes compress");
    let has_shrunk = MARK.len() + frame.len() < record.len();
    if has_shrunk || is_ambiguous { [MARK, &frame].concat().into() } else { record }
}

/// The reverse of [`pack`]. `None` if `stored` is damaged.
pub(super) fn unpack(stored: Bytes) -> Option<Bytes> {
    let Some(frame) = stored.strip_prefix(MARK) else { return Some(stored) };
    let bytes = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    let bytes = usize::try_from(bytes).ok().filter(|&bytes| bytes <= MAX_RECORD_BYTES)?;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(frame, bytes)).ok().map(Bytes::from)
}

#[test]
fn every_record_comes_back_and_only_those_that_gain_are_changed() {
    let text = Bytes::from("a seat in the stalls, ".repeat(100));
    let noise = Bytes::from_iter((0..4000).map(|_| rand::random::<u8>()));
    let output = Bytes::from([&[piece::TAG], &text[..]].concat());
    assert!(pack(text.clone(), true).len() < text.len() / 10);
    assert_eq!(pack(text.clone(), false), text);
    for same in [&noise, &output, &Bytes::new()] {
        assert_eq!(pack(same.clone(), true), same);
    }
    let packed = pack(text.clone(), true);
    assert_eq!(unpack(packed.slice(..packed.len() - 1)), None);
    for record in [text, noise, output, packed, Bytes::from(MARK), Bytes::new()] {
        for is_replicated in [false, true] {
            assert_eq!(unpack(pack(record.clone(), is_replicated)).unwrap(), record);
        }
    }
}
