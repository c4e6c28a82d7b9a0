//! The transactions that did not simply run in their epoch.
//!
//! An epoch's outcome is a serial run of its transactions in their [`Order`], but for these. Making
//! such an exception may depend on clocks and on placement, so each is logged, and a replay is told.
//!
//! A plan also has hints, which cannot change the outcome: the entities that long transactions took
//! many epochs to find. A replay that starts in the middle would need a round for each.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::commit::{Share, Shares};
use crate::post::{append, read_all};
use crate::run::{Footprint, Want};
use crate::transaction::{Lane, Order, Transaction};
use crate::{Caution, Opening, RequestHash, Ruling, WorkerIndex};

/// The choices made in an epoch's first run that its input does not dictate. It is logged with the
/// cut, and a replay follows it. Only the engine can read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan(pub Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Exception {
    Deferred,
    DeferredToSerial,
    Shed,
    SetAside,
    /// It was not admitted: its ID was known or may have been, or memory was short. Which IDs a
    /// worker has at hand differs from run to run, so a replay admits exactly the other calls.
    Dropped,
    /// It got [`Abort::out_of_stack`](crate::Abort::out_of_stack).
    OutOfStack,
}

impl Exception {
    const ALL: [Self; 6] = [
        Self::Deferred,
        Self::DeferredToSerial,
        Self::Shed,
        Self::SetAside,
        Self::Dropped,
        Self::OutOfStack,
    ];
}

/// The kind of entry after which the rest of a plan is its hints.
const HINTS: i64 = 7;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Hints(Footprint);

impl Hints {
    /// A cut is one record of the log, and every reply of its epoch waits for it.
    const MAX_BYTES: usize = 1 << 20;

    pub(crate) fn add(&mut self, footprint: &Footprint) {
        for want in footprint.iter() {
            if self.0.bytes() < Self::MAX_BYTES {
                self.0.push(want);
            }
        }
    }
}

impl Plan {
    /// Each entry is a kind in the three lowest bits, and above them the distance from the entry before.
    pub(crate) fn encode(mut exceptions: Vec<(Order, Exception)>, hints: &Hints) -> Self {
        exceptions.sort_unstable();
        assert!(exceptions.is_sorted_by(|a, b| a.0 < b.0), "a transaction has two fates");
        let (mut bytes, mut previous) = (Vec::new(), 0);
        for (Order(order), exception) in exceptions {
            append(&mut bytes, &((order - previous) << 3 | exception as i64));
            previous = order;
        }
        if hints.0.bytes() > 0 {
            append(&mut bytes, &(HINTS, hints));
        }
        Self(bytes.into())
    }

    fn decode(&self) -> (BTreeMap<Order, Exception>, Hints) {
        let (mut rest, mut order, mut exceptions) = (&self.0[..], 0, Vec::new());
        while let Ok((entry, tail)) = postcard::take_from_bytes::<i64>(rest) {
            (rest, order) = (tail, order + (entry >> 3));
            if entry == HINTS {
                break;
            }
            exceptions.push((Order(order), Exception::ALL[(entry & 7) as usize]));
        }
        (exceptions.into_iter().collect(), read_all(rest).next().unwrap_or_default())
    }
}

/// What is to become of a transaction, as far as that is decided before it runs.
pub(crate) enum Direction {
    Run,
    Defer(Lane),
    Shed,
    SetAside,
    OutOfStack,
    Drop,
}

/// The same for a read.
pub(crate) enum ReadDirection {
    Run,
    Trial(WorkerIndex),
    Wait,
    Shed,
    SetAside,
}

/// What is already decided about the running epoch. What decides an outcome in a replay comes
/// from the log, and is the same on every worker.
pub(crate) struct Directions {
    replay: Option<BTreeMap<Order, Exception>>,
    rulings: BTreeMap<RequestHash, Ruling>,
    caution: Caution,
    hints: Hints,
    /// This is a replay that may also run the calls that it defers, to learn what they need. Their
    /// first run may not have run them, so it does not while input is suspected of killing workers.
    pub(crate) looks_ahead: bool,
    /// The worker that runs the serial lane, or its first share. A replay or a trial may have to
    /// fetch any entity, so then the lane is not divided.
    pub(crate) serial_worker: WorkerIndex,
    pub(crate) shares: Shares,
    workers: u16,
}

impl Directions {
    pub(crate) fn new(opening: &mut Opening, shares: Shares, workers: u16) -> Self {
        let trials = opening.rulings.iter().filter_map(|(_, ruling)| match ruling {
            Ruling::Trial(worker) => Some(*worker),
            Ruling::SetAside => None,
        });
        // Trials on different workers take turns.
        let turn = opening.epoch as usize % trials.clone().count().max(1);
        let (replay, hints) = opening.replay.as_ref().map(Plan::decode).unzip();
        let may_divide = replay.is_none() && trials.clone().count() == 0;
        Self {
            shares: if may_divide { shares } else { Shares::default() },
            workers,
            serial_worker: trials.clone().nth(turn).unwrap_or(WorkerIndex::MAX).min(workers - 1),
            looks_ahead: replay.is_some() && !opening.skips_repeats,
            replay,
            hints: hints.unwrap_or_default(),
            rulings: opening.rulings.drain(..).collect(),
            caution: std::mem::take(&mut opening.caution),
        }
    }

    pub(crate) fn worker_of(&self, share: Share) -> WorkerIndex {
        if self.shares.is_divided() { self.workers - 1 - share } else { self.serial_worker }
    }

    pub(crate) fn serial_worker_for(&self, order: Order) -> WorkerIndex {
        self.worker_of(self.shares.of(order))
    }

    pub(crate) fn is_replay(&self) -> bool {
        self.replay.is_some()
    }

    /// Empty but in a replay.
    pub(crate) fn hints(&self) -> impl Iterator<Item = Want<'_>> {
        self.hints.0.iter()
    }

    /// Whether this is a replay, and the first run did not admit that call.
    pub(crate) fn drops(&self, order: Order) -> bool {
        self.replay.as_ref().is_some_and(|plan| plan.get(&order) == Some(&Exception::Dropped))
    }

    pub(crate) fn suspects(&self, request: RequestHash) -> bool {
        self.rulings.contains_key(&request)
    }

    pub(crate) fn direct_read(&self, read: &Transaction, workers: u16) -> ReadDirection {
        match self.rulings.get(&read.request) {
            None if self.caution.sheds(read.request, read.function) => ReadDirection::Shed,
            None => ReadDirection::Run,
            Some(Ruling::Trial(_)) if self.caution.adjourns => ReadDirection::Wait,
            Some(Ruling::Trial(worker)) => ReadDirection::Trial((*worker).min(workers - 1)),
            Some(Ruling::SetAside) => ReadDirection::SetAside,
        }
    }

    pub(crate) fn direct(&self, transaction: &Transaction) -> Direction {
        let Transaction { order, request, function, .. } = *transaction;
        match &self.replay {
            Some(plan) => match plan.get(&order) {
                None => Direction::Run,
                Some(Exception::Deferred) => Direction::Defer(Lane::Retry),
                Some(Exception::DeferredToSerial) => Direction::Defer(Lane::Serial),
                Some(Exception::Shed) => Direction::Shed,
                Some(Exception::SetAside) => Direction::SetAside,
                Some(Exception::OutOfStack) => Direction::OutOfStack,
                Some(Exception::Dropped) => Direction::Drop,
            },
            None => match self.rulings.get(&request) {
                None if self.caution.sheds(request, function) => Direction::Shed,
                None => Direction::Run,
                Some(Ruling::Trial(worker))
                    if order.lane() == Lane::Serial
                        && *worker == self.serial_worker
                        && !self.caution.adjourns =>
                {
                    Direction::Run
                }
                Some(Ruling::Trial(_)) => Direction::Defer(Lane::Serial),
                Some(Ruling::SetAside) => Direction::SetAside,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cluster's bounds on an epoch's calls rely on this.
    #[test]
    fn an_exception_takes_at_most_three_bytes_where_there_are_many() {
        const CALLS: u32 = 100_000;
        for shards in [1, 8, 256] {
            let orders = (0..CALLS).map(|call| Order::new(call / shards * 256 + call % shards));
            let exceptions = Vec::from_iter(orders.zip(Exception::ALL.into_iter().cycle()));
            let plan = Plan::encode(exceptions.clone(), &Hints::default());
            assert!(plan.0.len() <= 3 * CALLS as usize);
            assert!(plan.decode().0.into_iter().eq(exceptions));
        }
    }
}
