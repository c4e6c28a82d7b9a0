//! The footprints of this worker's deferred transactions, from which the next epoch's serial lane
//! is [divided](crate::step::sublanes).

use bytes::Bytes;

use super::{Attempt, policy};
use crate::model::encoding::append;
use crate::model::transaction::Lane;
use crate::step::sublanes::SerialFootprint;

/// One worker's serial footprints, encoded.
#[derive(Default)]
pub(crate) struct SerialFootprints {
    encoded: Vec<u8>,
    marks: Vec<u8>,
}

impl SerialFootprints {
    pub(crate) fn push(&mut self, attempt: &Attempt) {
        self.marks.clear();
        for copy_request in attempt.copy_requests() {
            let mark = (copy_request.key.hash() as u32) << 1 | u32::from(copy_request.may_write);
            self.marks.extend(mark.to_le_bytes());
        }
        let order = attempt.transaction.order.deferred(Lane::Serial);
        let needs_whole_lane = policy::needs_whole_lane(&attempt.transaction);
        append(&mut self.encoded, &SerialFootprint { order, needs_whole_lane, marks: &self.marks });
    }

    pub(crate) fn finish(self) -> Option<Bytes> {
        (!self.encoded.is_empty()).then(|| self.encoded.into())
    }
}
