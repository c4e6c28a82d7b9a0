//! A call on its way through an epoch.

use serde::{Deserialize, Serialize};

use crate::model::expiry::Second;
use crate::model::key::{EntityKey, KeyRef};
use crate::model::{action, job};
use crate::{Caller, Client, FunctionId, Invocation, Json, RequestHash};

/// A request's place in its epoch's input: its number within its shard, then the shard.
pub(crate) type Slot = u32;

/// One client's calls of one function.
pub(crate) type Flow = (FunctionId, Client);

/// Where a transaction runs in an epoch. The lanes take effect in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    /// It was deferred, and runs on the serial worker, with copies of all its entities.
    Serial,
    /// It was deferred, and runs at the owner of its root again, with copies of what it touched.
    Retry,
    /// It has just come from the log, and runs at the owner of its root.
    New,
}

/// A transaction's name within an epoch, and its place in the serial order: by lane, then oldest
/// first, then by slot. It follows from the logs alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Order(pub(crate) i64);

impl Order {
    pub(crate) const END: Self = Self(i64::MAX);
    /// Small enough that a position is exact as a JSON number in any language.
    const LANE: i64 = 1 << 52;
    /// No transaction outside the serial lane comes before this.
    pub(crate) const AFTER_SERIAL: Self = Self(-Self::LANE);
    /// A transaction of this age cannot be deferred again.
    pub(crate) const MAX_AGE: u32 = (Self::LANE >> Slot::BITS) as u32 - 1;

    /// The slots from this one on are for timers, which so come after an epoch's new calls.
    pub(crate) const FIRST_TIMER: Slot = 1 << 31;

    pub(crate) fn of_timer(number: u32) -> Self {
        Self::new(Self::FIRST_TIMER.checked_add(number).expect("an epoch's timers are bounded"))
    }

    pub(crate) fn is_timer(self) -> bool {
        self.0 as Slot >= Self::FIRST_TIMER
    }

    pub(crate) fn new(slot: Slot) -> Self {
        Self(slot.into())
    }

    /// Its place in the next epoch, if it is deferred to `lane`.
    pub(crate) fn deferred(self, lane: Lane) -> Self {
        assert!(self.age() < Self::MAX_AGE && lane != Lane::New);
        let age = i64::from(self.age() + 1);
        let ahead = if lane == Lane::Serial { Self::LANE } else { 0 };
        Self(i64::from(self.0 as Slot) - (age << Slot::BITS) - ahead)
    }

    /// How many epochs have deferred it.
    pub(crate) fn age(self) -> u32 {
        (-(self.0 >> Slot::BITS) % (Self::LANE >> Slot::BITS)) as u32
    }

    /// Whether [`deferred`](Self::deferred) can have made it.
    pub(crate) fn is_deferred(self) -> bool {
        (-2 * Self::LANE..0).contains(&self.0) && self.age() > 0
    }

    /// No two transactions of an epoch have the same.
    pub(crate) fn without_lane(self) -> (u32, Slot) {
        (self.age(), self.0 as Slot)
    }

    pub(crate) fn lane(self) -> Lane {
        match self.0 {
            0.. => Lane::New,
            order if order >= -Self::LANE => Lane::Retry,
            _ => Lane::Serial,
        }
    }
}

/// How a deferred transaction has fared so far. It only steers the policy, and may be lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeferralHistory {
    /// The most entities that one of its runs has had.
    pub(crate) reach: u32,
    /// The epochs in which it lacked copies, and got no further than before.
    pub(crate) stalls: u32,
    /// The epochs in which it waited for a time budget, the store or a topic.
    pub(crate) waits: u16,
    /// The sum of its runs' [shares](crate::Monitor::take_time_used) of the limit on time.
    pub(crate) time_used: u16,
    /// Whose time budgets it uses.
    pub(crate) client: Client,
    /// Its gateway wants a span for each function.
    pub(crate) is_traced: bool,
    /// It came while memory was short. It may finish only in the serial lane, where all its writes are
    /// seen before they count, and only if they free memory or the shortage is over.
    pub(crate) must_free: bool,
    /// A [helper](crate::run::slow) has worked for it, so it should stay on that helper's worker.
    pub(crate) is_slow: bool,
    /// It has kept losing that work, and runs in the step.
    pub(crate) insists: bool,
    /// The epochs after which it has waited for a [forecast](crate::commit::Forecast).
    pub(crate) intents: u8,
    /// The last was one, and it then ran to its end. So it has copies of the entities that decide whether it aborts.
    pub(crate) has_copies: bool,
}

#[derive(Debug)]
pub(crate) struct Transaction {
    pub(crate) order: Order,
    pub(crate) request: RequestHash,
    /// For a call, the second in which its ID expires, if it does.
    pub(crate) expires: Option<Second>,
    pub(crate) history: DeferralHistory,
    pub(crate) root: EntityKey,
    pub(crate) function: FunctionId,
    /// They begin with the [`Caller`]. For a timer, an encoded [`DueTimer`](super::timer::DueTimer).
    arguments: Json,
}

impl Transaction {
    /// What names the calls that share its function's time budget.
    pub(crate) fn flow(&self) -> Flow {
        (self.function, self.history.client)
    }

    pub(crate) fn invocation(&self) -> Invocation<'_> {
        let Self { function, root, arguments, .. } = self;
        let arguments = if self.order.is_timer() { arguments } else { Caller::split(arguments).1 };
        Invocation { function: *function, key: root.name(), arguments, result_used: true }
    }

    /// Runners and operators call the runtime's own types, which call the application's continuations.
    pub(crate) fn caller(&self) -> Caller<'_> {
        if self.order.is_timer() || matches!(self.root.tag(), action::TAG | job::TAG) {
            return Caller::System;
        }
        Caller::split(&self.arguments).0
    }

    /// About the memory that it takes while it is deferred.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>() + self.root.counted_bytes() + self.arguments.len()
    }

    pub(crate) fn pack(&self) -> PackedTransaction<'_> {
        let Self { order, request, expires, history, function, .. } = *self;
        let (root, arguments) = (self.root.as_ref(), &self.arguments[..]);
        let packed = PackedTransaction::new((order, request), history, root, function, arguments);
        PackedTransaction { expires, ..packed }
    }
}

/// A transaction on its way to the worker that will run it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PackedTransaction<'a> {
    pub(crate) order: Order,
    pub(crate) request: RequestHash,
    pub(crate) expires: Option<Second>,
    /// The owner of its root has found that it [must not run](crate::epoch::repeats) in this epoch.
    #[serde(skip)]
    pub(crate) may_be_repeat: bool,
    #[serde(with = "unless_default")]
    pub(crate) history: DeferralHistory,
    #[serde(borrow)]
    pub(crate) root: KeyRef<'a>,
    pub(crate) function: FunctionId,
    #[serde(with = "serde_bytes")]
    pub(crate) arguments: &'a [u8],
}

/// Most calls have no history, which then takes one byte.
mod unless_default {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::DeferralHistory;

    pub(super) fn serialize<S: Serializer>(
        history: &DeferralHistory,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        (*history != DeferralHistory::default()).then_some(history).serialize(to)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<DeferralHistory, D::Error> {
        Option::deserialize(from).map(Option::unwrap_or_default)
    }
}

impl<'a> PackedTransaction<'a> {
    pub(crate) fn new(
        (order, request): (Order, RequestHash),
        history: DeferralHistory,
        root: KeyRef<'a>,
        function: FunctionId,
        arguments: &'a [u8],
    ) -> Self {
        let (expires, may_be_repeat) = (None, false);
        Self { order, request, expires, may_be_repeat, history, root, function, arguments }
    }

    pub(crate) fn unpack(&self) -> Transaction {
        let Self { order, request, expires, history, root, function, arguments, .. } = *self;
        let (root, arguments) = (root.to_key(), Json::from_slice(arguments));
        Transaction { order, request, expires, history, root, function, arguments }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_is_by_lane_then_age_then_slot() {
        let (first, last) = (Order::new(0), Order::new(Slot::MAX));
        let orders = [
            (last.deferred(Lane::Retry).deferred(Lane::Serial), Lane::Serial, 2),
            (first.deferred(Lane::Serial), Lane::Serial, 1),
            (last.deferred(Lane::Serial), Lane::Serial, 1),
            (last.deferred(Lane::Serial).deferred(Lane::Retry), Lane::Retry, 2),
            (first.deferred(Lane::Retry), Lane::Retry, 1),
            (last.deferred(Lane::Retry), Lane::Retry, 1),
            (first, Lane::New, 0),
            (last, Lane::New, 0),
        ];
        assert!(orders.is_sorted_by(|a, b| a.0 < b.0));
        for (order, lane, age) in orders {
            assert_eq!((order.lane(), order.age()), (lane, age));
        }
    }
}
