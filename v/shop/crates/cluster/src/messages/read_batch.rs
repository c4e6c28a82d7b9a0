//! Reads on their way from a gateway to a worker. They never enter the log.

use bytes::Bytes;
use epochwright_engine::{Batch, Malformed};

use crate::ViewNumber;

#[derive(Clone, Debug)]
pub struct ReadBatch {
    /// The newest view that the gateway knew. The gateway sends its reads again when it learns of
    /// the next view, so a worker that is behind must not run them in an earlier one.
    pub view: ViewNumber,
    pub batch: Batch,
}

impl ReadBatch {
    /// A gateway's largest submission, which may end with the largest call.
    pub const MAX_ENCODED_BYTES: usize = 4 << 20;

    /// `record` is from a [`BatchWriter`](epochwright_engine::BatchWriter).
    pub fn encode(view: ViewNumber, mut record: Vec<u8>) -> Bytes {
        record.extend(view.to_le_bytes());
        record.into()
    }

    pub fn decode(frame: Bytes) -> Result<Self, Malformed> {
        let (record, view) = frame.split_last_chunk().ok_or(Malformed("batch of reads"))?;
        Ok(Self { view: u64::from_le_bytes(*view), batch: Batch::verify(frame.slice_ref(record))? })
    }
}
