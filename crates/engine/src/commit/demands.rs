//! What this worker's deferred transactions ask of the next [division](crate::step::shares) of the serial lane.

use bytes::Bytes;

use super::{Attempt, policy};
use crate::model::encoding::append;
use crate::model::transaction::Lane;
use crate::step::shares::Demand;

/// One worker's demands, encoded.
#[derive(Default)]
pub(crate) struct Demands {
    encoded: Vec<u8>,
    marks: Vec<u8>,
}

impl Demands {
    pub(crate) fn push(&mut self, attempt: &Attempt) {
        self.marks.clear();
        for want in attempt.wants() {
            let mark = (want.key.hash() as u32) << 1 | u32::from(want.may_write);
            self.marks.extend(mark.to_le_bytes());
        }
        let order = attempt.transaction.order.deferred(Lane::Serial);
        let needs_whole_lane = policy::needs_whole_lane(&attempt.transaction);
        append(&mut self.encoded, &Demand { order, needs_whole_lane, marks: &self.marks });
    }

    pub(crate) fn finish(self) -> Option<Bytes> {
        (!self.encoded.is_empty()).then(|| self.encoded.into())
    }
}
