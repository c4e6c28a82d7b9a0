//! A worker takes one *huge write* in an epoch, and none while any worker has too much unsaved.
//!
//! A small call can write tens of megabytes, so pausing the input does not bound those. Each is then in the
//! state, in an output and in a checkpoint at once, and a recovery reads an output whole.
//!
//! The oldest transaction gets the turn. Only a run shows that a write is huge, so one that has to wait is
//! remembered, and does not run again before its turn. The plan records who waited, so a replay has no such rule.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::transaction::Order;
use crate::run::Footprint;
use crate::{FunctionId, RequestHash};

/// So many calls are hardly all huge, and only so many may wait. The next one runs, and shows that.
const MAX_PRESUMED: u32 = 256;

#[derive(Default)]
pub(crate) struct HugeWrites {
    /// See [`EpochInput::huge_write_bytes`](crate::EpochInput::huge_write_bytes).
    bytes: Option<usize>,
    /// Whose turn it is.
    turn: Option<Order>,
    /// Those that had the turn until an older one came.
    displaced: Vec<Order>,
    /// The requests that have waited in this epoch and in the last, with the entities that each needs.
    waiting: [BTreeMap<RequestHash, Footprint>; 2],
    /// Those whose latest run here made a huge write.
    functions: BTreeSet<FunctionId>,
    /// How many of their calls have been made to wait in this epoch without a run.
    presumed: u32,
}

impl HugeWrites {
    pub(crate) fn begin_epoch(&mut self, bytes: Option<usize>) {
        let last = bytes.map(|_| std::mem::take(&mut self.waiting[0])).unwrap_or_default();
        let functions = bytes.map(|_| std::mem::take(&mut self.functions)).unwrap_or_default();
        *self = Self { bytes, functions, waiting: [BTreeMap::new(), last], ..Self::default() };
    }

    /// Gives nobody a turn in this epoch.
    pub(crate) fn close(&mut self) {
        self.take_turn(Order(i64::MIN));
    }

    #[inline]
    pub(super) fn is_huge(&self, output: usize) -> bool {
        self.bytes.is_some_and(|bytes| output > bytes)
    }

    /// Whether a run or a check with this output may count.
    #[inline]
    pub(super) fn admits(&mut self, order: Order, output: usize) -> bool {
        !self.is_huge(output) || self.take_turn(order)
    }

    #[inline]
    pub(super) fn has_displaced(&self, order: Order) -> bool {
        self.displaced.contains(&order)
    }

    /// Returns whether it was huge.
    #[inline]
    pub(super) fn note_run(&mut self, function: FunctionId, output: usize) -> bool {
        let is_huge = self.is_huge(output);
        if is_huge {
            self.functions.insert(function)
        } else {
            self.functions.remove(&function)
        };
        is_huge
    }

    /// Whether a run would probably take much memory only to find that it must wait.
    #[inline]
    pub(super) fn is_in_vain(&mut self, order: Order, function: FunctionId) -> bool {
        let is_likely =
            self.turn.is_some_and(|other| other < order) && self.functions.contains(&function);
        self.presumed += u32::from(is_likely);
        is_likely && self.presumed <= MAX_PRESUMED
    }

    pub(super) fn note_waiting(&mut self, request: RequestHash, footprint: &Footprint) {
        self.waiting[0].insert(request, footprint.clone());
    }

    /// The footprint of a transaction that has waited, if it must wait again.
    #[inline]
    pub(super) fn keeps_waiting(
        &mut self,
        (order, request): (Order, RequestHash),
    ) -> Option<Footprint> {
        let footprint = self.waiting[1].remove(&request).filter(|_| !self.take_turn(order))?;
        self.note_waiting(request, &footprint);
        Some(footprint)
    }

    fn take_turn(&mut self, order: Order) -> bool {
        self.displaced.extend(self.turn.take_if(|other| order < *other));
        *self.turn.get_or_insert(order) == order
    }
}
