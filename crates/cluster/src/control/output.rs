//! An *output* is all that one worker wrote in one epoch: fields, replies, events, timers and
//! deferred calls. A cut that has its epoch's outputs is *recorded*, and no recovery runs that epoch.
//!
//! Outputs are stored data. A later release must read these formats, and that of the engine's [`Writes`].

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use epochwright_assembly::piece;
use epochwright_engine::{WorkerIndex, Writes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::{Compressor, Decompressor};

use crate::Cut;

const COMPRESSION_LEVEL: i32 = 1;

// Making either runs `cpuid`, for which a virtual machine must stop and ask its host.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A shard, and an offset in it.
pub(crate) type Place = (u16, u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// Only earlier releases wrote this.
    #[serde(rename = "_0")]
    Inline(Bytes),
    /// It is compressed, and divided into records of the input log.
    #[serde(rename = "_1")]
    Pieces(Vec<Place>, Seal),
    /// It is compressed to this length, and comes next in the *attachment* of the cut's record. The log
    /// stores that with the record, and gives it only to readers that ask.
    #[serde(rename = "_2")]
    Attached(usize, Seal),
}

/// Where an output is that is not in its cut.
pub(crate) enum Location<'a> {
    Pieces(&'a [Place]),
    /// These bytes of the cut's attachment.
    Attached(Range<usize>),
}

/// Shows whether the records at an output's places are the ones that were put there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Before compression.
    #[serde(rename = "_0")]
    pub(crate) bytes: usize,
    #[serde(rename = "_1")]
    checksum: u64,
    /// The member that wrote it.
    #[serde(rename = "_2")]
    pub(crate) author: WorkerIndex,
}

/// Takes bytes that have passed a checksum. Only the version that wrote an output reads it.
pub(crate) fn decode(encoded: Bytes) -> Writes {
    Writes::decode(encoded).expect("this version encoded it")
}

pub(crate) fn compress(encoded: &[u8], author: WorkerIndex) -> (Bytes, Seal) {
    let whole = COMPRESSOR.with_borrow_mut(|it| it.compress(encoded)).expect("any bytes compress");
    let seal = Seal { bytes: encoded.len(), checksum: xxh3_64(&whole), author };
    (whole.into(), seal)
}

/// The reverse of [`compress`]. `None` if the seal is that of other bytes.
pub(crate) fn decompress(whole: &[u8], seal: Seal) -> Option<Vec<u8>> {
    let is_sound = xxh3_64(whole) == seal.checksum;
    let decompress = || DECOMPRESSOR.with_borrow_mut(|it| it.decompress(whole, seal.bytes));
    is_sound.then(|| decompress().expect("a worker compressed it"))
}

/// Makes records of at most `record_bytes` from a compressed output.
pub(crate) fn divide(whole: &[u8], record_bytes: usize) -> Vec<Bytes> {
    whole.chunks(record_bytes - piece::HEADER_BYTES).map(piece::encode).collect()
}

/// The reverse of [`divide`] and [`compress`]. `None` if these are not its records.
pub(crate) fn join(records: impl Iterator<Item: AsRef<[u8]>>, seal: Seal) -> Option<Vec<u8>> {
    let records = Vec::from_iter(records);
    let bodies = records.iter().map(|it| piece::body(it.as_ref()));
    let whole = bodies.collect::<Option<Vec<_>>>()?.concat();
    // An output can be a large part of a worker's memory.
    drop(records);
    decompress(&whole, seal)
}

impl Cut {
    /// Whether only the version that made this epoch can recover it. Another version may run its calls
    /// differently, and would take its outputs without checking that it can read them.
    pub fn binds_version(&self) -> bool {
        match &self.outputs {
            Some(outputs) => !outputs.is_empty(),
            None => self.inputs.iter().any(|(_, records)| !records.is_empty()),
        }
    }

    /// Its outputs that are not in the cut itself.
    pub(crate) fn logged_outputs(&self) -> impl Iterator<Item = (Location<'_>, Seal)> {
        let mut end = 0;
        self.outputs.iter().flatten().filter_map(move |output| match output {
            Output::Inline(_) => None,
            Output::Pieces(places, seal) => Some((Location::Pieces(places), *seal)),
            Output::Attached(length, seal) => {
                end += length;
                Some((Location::Attached(end - length..end), *seal))
            }
        })
    }
}

#[test]
fn only_an_outputs_own_pieces_in_their_order_are_joined() {
    let encoded = Vec::from_iter((0..40u64).flat_map(|n| xxh3_64(&n.to_le_bytes()).to_le_bytes()));
    let (whole, seal) = compress(&encoded, 0);
    let pieces = divide(&whole, 100);
    assert!(pieces.len() > 2 && pieces.iter().all(|piece| piece.len() <= 100));
    assert_eq!(join(pieces.iter(), seal), Some(encoded.clone()));
    assert_eq!(join(pieces.iter().rev(), seal), None);
    assert_eq!(join(pieces.iter().skip(1), seal), None);
    assert_eq!(join(divide(&compress(&encoded[1..], 0).0, 100).iter(), seal), None);
}
