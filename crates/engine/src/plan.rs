//! The exceptions to an epoch's natural order.
//!
//! An epoch's outcome is a serial run of its transactions in their [`Order`], with these exceptions.
//! Making one may depend on clocks and on placement, so each is logged, and a replay is told them.
//!
//! A plan also has hints, which cannot change the outcome: the entities that long transactions took
//! several epochs to find. A replay would have to find them again in one, a round for each.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::closing::Ending;
use crate::key::{EntityKey, KeyRef};
use crate::post::{append, read_all};
use crate::run::{Footprint, Need};
use crate::transaction::{AFTER_ALL, Identity, Order, Route};
use crate::{Caution, FunctionId, Opening, RequestHash, Ruling, WorkerIndex};

/// The choices made in an epoch's first run that its input does not dictate. It is logged with the
/// cut, and a replay follows it. Only the engine can read it. Most are empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan(pub Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Exception {
    /// It ran after all the ordinary ones, with this rank.
    Serial(i64),
    Carried,
    Shed,
    SetAside,
    /// It was not admitted: its ID had a reply or may have had one, or memory was short. Which IDs
    /// a worker has at hand differs from run to run, so a replay admits exactly the other calls.
    Dropped,
}

/// The kind of entry after which the rest of a plan is its hints.
const HINTS: i64 = 7;

/// Entities that the serial phase will need.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Hints(#[serde(with = "serde_bytes")] Vec<u8>);

impl Hints {
    /// A cut is one record of the log, and every reply of its epoch waits for it.
    const MOST_BYTES: usize = 1 << 20;

    pub(crate) fn add(&mut self, footprint: &Footprint) {
        for (key, need) in footprint.uses() {
            if self.0.len() < Self::MOST_BYTES {
                append(&mut self.0, &(key.as_ref(), need));
            }
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn uses(&self) -> impl Iterator<Item = (EntityKey, Need)> {
        read_all(&self.0).map(|(key, need): (KeyRef, _)| (key.to_key(), need))
    }
}

impl Plan {
    /// Each entry is a kind in the three lowest bits, and above them the distance from the entry before.
    pub(crate) fn encode(mut exceptions: Vec<(Exception, Order)>, hints: &Hints) -> Self {
        exceptions.sort_unstable();
        let (mut bytes, mut previous) = (Vec::new(), 0);
        for (index, (exception, order)) in (0..).zip(exceptions) {
            let kind = match exception {
                Exception::Serial(rank) => {
                    assert_eq!(rank, AFTER_ALL + index, "serial ranks have no gaps");
                    0
                }
                Exception::Carried => 1,
                Exception::Shed => 2,
                Exception::SetAside => 3,
                Exception::Dropped => 4,
            };
            append(&mut bytes, &((order - previous) << 3 | kind));
            previous = order;
        }
        if !hints.is_empty() {
            append(&mut bytes, &(HINTS, hints));
        }
        Self(bytes.into())
    }

    fn decode(&self) -> (BTreeMap<Order, Exception>, Hints) {
        let (mut rest, mut order, mut exceptions) = (&self.0[..], 0, Vec::new());
        while let Ok((entry, tail)) = postcard::take_from_bytes::<i64>(rest) {
            rest = tail;
            order += entry >> 3;
            let exception = match entry & 7 {
                0 => Exception::Serial(AFTER_ALL + exceptions.len() as i64),
                1 => Exception::Carried,
                2 => Exception::Shed,
                3 => Exception::SetAside,
                4 => Exception::Dropped,
                HINTS => break,
                kind => panic!("a plan has an entry of the unknown kind {kind}"),
            };
            exceptions.push((order, exception));
        }
        (exceptions.into_iter().collect(), read_all(rest).next().unwrap_or_default())
    }
}

/// What is already decided about the running epoch. All but the caution comes from the log, and is
/// the same on every worker.
pub(crate) struct Directions {
    replay: Option<BTreeMap<Order, Exception>>,
    rulings: BTreeMap<RequestHash, Ruling>,
    caution: Caution,
    /// Empty but in a replay.
    pub(crate) hints: Hints,
    /// The worker that runs the serial phase.
    pub(crate) serial_worker: WorkerIndex,
}

impl Directions {
    pub(crate) fn new(opening: Opening, workers: u16) -> Self {
        let trials = opening.rulings.iter().filter_map(|(_, ruling)| match ruling {
            Ruling::Trial(worker) => Some(*worker),
            Ruling::SetAside => None,
        });
        // Trials on different workers take turns.
        let turn = opening.epoch as usize % trials.clone().count().max(1);
        let (replay, hints) = opening.replay.as_ref().map(Plan::decode).unzip();
        Self {
            serial_worker: trials.clone().nth(turn).unwrap_or(WorkerIndex::MAX).min(workers - 1),
            replay,
            hints: hints.unwrap_or_default(),
            rulings: opening.rulings.into_iter().collect(),
            caution: opening.caution,
        }
    }

    pub(crate) fn is_replay(&self) -> bool {
        self.replay.is_some()
    }

    /// Whether this is a replay, and the first run did not admit that call.
    pub(crate) fn drops(&self, order: Order) -> bool {
        self.replay.as_ref().is_some_and(|plan| plan.get(&order) == Some(&Exception::Dropped))
    }

    pub(crate) fn suspects(&self, request: RequestHash) -> bool {
        self.rulings.contains_key(&request)
    }

    /// A transaction's route, with its rank if that is fixed; or its ending, if it is not to run.
    pub(crate) fn direct(
        &self,
        identity: &Identity,
        function: FunctionId,
        hint: Route,
    ) -> Result<(Route, Option<i64>), Ending> {
        match &self.replay {
            Some(plan) => match plan.get(&identity.order) {
                None => Ok((Route::Ordinary, Some(identity.order))),
                Some(Exception::Serial(rank)) => Ok((Route::Serial, Some(*rank))),
                Some(Exception::Carried) => Err(Ending::Carried(hint)),
                Some(Exception::Shed) => Err(Ending::Shed),
                Some(Exception::SetAside) => Err(Ending::SetAside),
                Some(Exception::Dropped) => unreachable!("a replay does not admit it"),
            },
            None => match self.rulings.get(&identity.request) {
                None if self.caution.sheds(identity.request, function) => Err(Ending::Shed),
                None => Ok((hint, None)),
                Some(Ruling::Trial(worker))
                    if *worker == self.serial_worker && !self.caution.adjourns =>
                {
                    Ok((Route::Serial, None))
                }
                Some(Ruling::Trial(_)) => Err(Ending::Carried(hint)),
                Some(Ruling::SetAside) => Err(Ending::SetAside),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cluster's bounds on an epoch's calls rely on this.
    #[test]
    fn an_exception_takes_about_three_bytes_though_the_serial_phase_has_many_rounds() {
        const CALLS: i64 = 100_000;
        const ROUNDS: i64 = 32;
        for shards in [1, 8, 256] {
            let calls = (0..ROUNDS).flat_map(|round| (round..CALLS).step_by(ROUNDS as usize));
            let orders = calls.map(|call| call / shards * 256 + call % shards);
            let exceptions = (AFTER_ALL..).map(Exception::Serial).zip(orders).collect();
            let Plan(bytes) = Plan::encode(exceptions, &Hints::default());
            assert!(bytes.len() as i64 <= 3 * CALLS + 10 * ROUNDS);
        }
    }
}
