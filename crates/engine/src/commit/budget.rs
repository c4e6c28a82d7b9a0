//! Time budgets, which bound the time and the memory that one step takes on one worker.
//!
//! Every run and every check is charged to two accounts: that of its entity, and that of its
//! function in its lane. Work for an exhausted account waits for a later epoch, or is shed if too
//! much is waiting. So a slow entity delays no other entity, a slow function delays no other
//! function, and a function's backlog does not even delay its own new calls. However many keys
//! there are, the functions' budgets bound a step. A function that has used little of an entity's account
//! passes those that have exhausted it.
//!
//! Each [`Client`] has accounts of its own, so none waits or is shed for another's calls. The second that
//! is charged for an entity or a function in a step gets half of the budget, the third a third, and so on.
//!
//! A backlog is kept short, since later calls wait behind it. But a *burst*, which came within a few epochs,
//! may keep a long one, or each time that its client sent it again would finish only a few more calls.
//! Later calls then have a backlog of their own, and half of the budget. If they fill that backlog too, this
//! is no burst but an overload, and all that is beyond the short backlog is shed. The epochs over which
//! a reader spreads one large batch count as one.
//!
//! The oldest transaction always finds its accounts unused. If its own visits then exhaust one,
//! waiting cannot help, so it moves to the serial lane, where it needs only one run.
//!
//! A function is never interrupted, so one call can overdraw an account by far. Budgets are renewed
//! at each step, but not after such an *overdraft*: for the rest of the epoch, that worker starts no
//! younger call of that function in that lane. The slow call itself moves to the serial lane.
//! Once it has finished there, its function rests for a few epochs, in which others get their replies.
//!
//! A call may need many runs. Once those have taken [`RUNS_OF_TIME`] times the limit on one run, it is
//! set aside. [No run is free](Monitor::meter), so every call ends within a bounded time. Long runs count
//! [several times](LONG_RUN_WEIGHT). Runs that a wait has wasted are not counted, since the
//! wait is not the call's fault, and has a limit of its own after which the call is only shed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::model::transaction::{Flow, Lane, Order, Transaction};
use crate::step::failure::Cause;
use crate::tuning::TUNING;
use crate::{Client, FunctionId, Monitor};

/// All the runs of one call together may take this many times the limit on one run.
const RUNS_OF_TIME: u16 = 8;
/// A run that takes over an eighth of its limit is a stop that every client notices.
const LONG_RUN: u16 = 125;
/// So long runs get twice the limit in all. With any less, a legal call could not be sure of three runs.
const LONG_RUN_WEIGHT: u16 = 4;

impl Transaction {
    /// Counts a run's [share](Monitor::take_time_used) against the limit on all of its runs.
    pub(crate) fn use_time(&mut self, used: u16, monitor: &dyn Monitor) {
        let before = self.history.time_used;
        let weight = if used > LONG_RUN { LONG_RUN_WEIGHT } else { 1 };
        self.history.time_used = before.saturating_add(used.saturating_mul(weight));
        if (before.saturating_add(1)..=self.history.time_used)
            .contains(&TUNING.budget.slow_time_used)
        {
            monitor.found_slow(self.request, self.function, self.root.name());
        }
    }

    /// Takes back the time since `before`. The request stays known as slow.
    pub(crate) fn refund_time(&mut self, before: u16) {
        let (used, slow) = (&mut self.history.time_used, TUNING.budget.slow_time_used);
        *used = if *used < slow { before } else { before.max(slow) };
    }

    pub(crate) fn is_out_of_time(&self) -> bool {
        self.history.time_used > RUNS_OF_TIME * 1000
    }
}

/// Identifies the accounts that a run or a check is charged to.
#[derive(Clone, Copy)]
pub(crate) struct BudgetKey {
    /// The hash of the entity's key.
    pub(crate) entity: u64,
    pub(crate) flow: Flow,
    pub(crate) order: Order,
}

type Name = (Subject, Client);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Entity(u64),
    Function(FunctionId, Lane),
}

#[derive(Clone, Copy)]
struct Limits {
    per_entity: Duration,
    /// What timers may spend in any account, if that is more than usual.
    for_timers: Duration,
}

impl BudgetKey {
    fn accounts(self, limits: Limits) -> [(Name, Duration); 2] {
        let (function, client) = (Subject::Function(self.flow.0, self.order.lane()), self.flow.1);
        let least = if self.order.is_timer() { limits.for_timers } else { Duration::ZERO };
        [(Subject::Entity(self.entity), limits.per_entity), (function, TUNING.budget.per_function)]
            .map(|(subject, budget)| ((subject, client), budget.max(least)))
    }
}

/// An account starts with its first charge.
#[derive(Default)]
struct Account {
    /// The first transaction that was charged. Charges come in order, so while it runs, no other
    /// has been charged.
    first: Option<Order>,
    /// How many other clients had an account for the same subject when this one started.
    rank: u32,
    spent: Duration,
    spent_by: BTreeMap<FunctionId, Duration>,
    /// Unlike time, these are never due to a thread that was preempted.
    bytes: usize,
    /// The two largest charges, largest first.
    longest: [Duration; 2],
    charged: u32,
    free: u32,
    waiting: u32,
    /// The last of those that came within a few epochs: the [arrival](Backlogs::arrival) of the first, and their number.
    together: Option<(u32, u32)>,
    burst: Option<Burst>,
}

/// The calls that wait for one account beyond its usual backlog.
#[derive(Default)]
struct Burst {
    /// That of the first.
    arrival: u32,
    flows: BTreeSet<Flow>,
    /// Some of them have not been shed.
    is_kept: bool,
    /// The account now serves later calls.
    is_overtaken: bool,
}

/// What the accounts have lately shown about long backlogs.
#[derive(Default)]
pub(crate) struct Backlogs {
    /// Each entry of these three has the number of epochs until it is forgotten.
    overloads: BTreeMap<Flow, u32>,
    /// Each also has the least that its calls have cost in one step.
    bursts: BTreeMap<Flow, (u32, Duration)>,
    /// The accounts that a burst shares with later calls.
    shared: BTreeMap<Name, u32>,
    /// By age.
    arrivals: VecDeque<u32>,
}

fn came_together(a: u32, b: u32) -> bool {
    a.abs_diff(b) < TUNING.budget.burst_epochs
}

impl Backlogs {
    pub(super) fn count_epoch(&mut self, continues_burst: bool) {
        let last = self.arrivals.front().copied().unwrap_or(0);
        self.arrivals.truncate(2 * usize::from(TUNING.max_store_waits));
        self.arrivals.push_front(last.wrapping_add(u32::from(!continues_burst)));
        let lasts = |left: &mut u32| std::mem::replace(left, *left - 1) > 1;
        self.overloads.retain(|_, left| lasts(left));
        self.bursts.retain(|_, (left, _)| lasts(left));
        self.shared.retain(|_, left| lasts(left));
    }

    /// How many epochs ago it came, without those that only continued a burst.
    fn arrival(&self, order: Order) -> u32 {
        let both = self.arrivals.front().zip(self.arrivals.get(order.age() as usize));
        both.map_or(order.age(), |(now, then)| now.wrapping_sub(*then))
    }

    pub(super) fn has_burst(&self, flow: Flow) -> bool {
        self.bursts.contains_key(&flow)
    }
}

impl Account {
    /// Adds a call to the backlog. Returns false if it is to be shed instead.
    fn queue(&mut self, call: BudgetKey, backlogs: Option<&mut Backlogs>) -> bool {
        let arrival = backlogs.as_ref().map_or(0, |it| it.arrival(call.order));
        let together = self.together.filter(|(first, _)| came_together(*first, arrival));
        let (first, others) = together.unwrap_or((arrival, 0));
        (self.waiting, self.together) = (self.waiting + 1, Some((first, others + 1)));
        // The longest calls may have been preempted, and must not get all others shed.
        let rest = self.spent - self.longest.iter().sum::<Duration>();
        let cost = rest / self.charged.saturating_sub(2).max(1);
        if !self.is_expensive() || cost * self.waiting <= TUNING.budget.max_backlog {
            return true;
        }
        let Some(Backlogs { overloads, bursts, .. }) = backlogs else { return false };
        let burst = self.burst.get_or_insert(Burst { arrival, ..Burst::default() });
        burst.flows.insert(call.flow);
        let has_piled_up = !burst.is_kept && 2 * (others + 1) < self.waiting;
        if has_piled_up || burst.is_overtaken || overloads.contains_key(&call.flow) {
            overloads.extend(burst.flows.iter().map(|it| (*it, TUNING.budget.burst_epochs)));
            return false;
        }
        // A burst lasts for hundreds of steps, and in some of those the machine is busy.
        let cost = bursts.get(&call.flow).map_or(cost, |(_, least)| cost.min(*least));
        if cost * self.waiting > TUNING.budget.max_burst {
            return false;
        }
        burst.is_kept = true;
        bursts.insert(call.flow, (TUNING.budget.burst_epochs, cost));
        true
    }

    /// Starts another backlog, if this is the first call that is no part of a waiting burst.
    fn lets_overtake(&mut self, arrival: u32) -> bool {
        let burst = self
            .burst
            .as_mut()
            .filter(|it| it.is_kept && !it.is_overtaken && !came_together(it.arrival, arrival));
        burst.map(|it| (it.is_overtaken, self.waiting) = (true, 0)).is_some()
    }

    /// Any one call may be slow because its thread was preempted.
    fn is_expensive(&self) -> bool {
        self.charged >= 3 && self.charged * 4 > self.free
    }

    fn is_spent(&self, budget: Duration) -> bool {
        let parts = self.rank + 1;
        self.spent
            > if self.is_expensive() {
                budget / parts
            } else {
                budget.max(TUNING.budget.max_backlog)
            }
            || self.bytes > TUNING.budget.max_bytes
    }
}

pub(crate) struct Budget {
    /// Few accounts are ever charged, so a map is cheap.
    accounts: BTreeMap<Name, Account>,
    /// A charge has exhausted the least budget that any account can have. One preempted run does not.
    may_be_spent: bool,
    /// Those of the epoch's earlier steps.
    overdrafts: Vec<BudgetKey>,
    /// These have half of their budget for a burst, and half for later calls.
    shared: Vec<Name>,
    /// When the last run or check ended. Timing from there halves the reads of the clock.
    pub(crate) since: Duration,
    /// False in a replay, which has no choice of what to run.
    is_enforced: bool,
    limits: Limits,
}

impl Budget {
    /// `epoch_wait` is the time of each epoch in which nothing runs. A longer wait allows an entity
    /// more time, or a slow entity would run for only a small part of each second.
    pub(crate) fn new(now: Duration, is_enforced: bool, epoch_wait: Duration) -> Self {
        let per_entity =
            (epoch_wait / 2).clamp(TUNING.budget.per_entity, TUNING.budget.per_function);
        let limits = Limits { per_entity, for_timers: Duration::ZERO };
        let (accounts, overdrafts, shared) = Default::default();
        Self { accounts, may_be_spent: false, overdrafts, shared, since: now, is_enforced, limits }
    }

    /// Carries over the overdrafts of the epoch's earlier steps.
    pub(crate) fn after(self, overdrafts: &[BudgetKey]) -> Self {
        Self { overdrafts: overdrafts.to_vec(), ..self }
    }

    pub(super) fn beside(self, backlogs: &Backlogs) -> Self {
        Self { shared: backlogs.shared.keys().copied().collect(), ..self }
    }

    fn shares(&self, budget_key: BudgetKey) -> [(Name, Duration); 2] {
        let share = |(name, all)| (name, if self.shared.contains(&name) { all / 2 } else { all });
        budget_key.accounts(self.limits).map(share)
    }

    /// The oldest transaction whose overdraft holds this one up, which may be itself.
    fn overdrawn_by(&self, BudgetKey { flow, order, .. }: BudgetKey) -> Option<Order> {
        let same = self.overdrafts.iter().filter(|it| it.flow == flow);
        same.map(|it| it.order).filter(|it| it.lane() == order.lane() && *it <= order).min()
    }

    /// Lets timers use the time that they were given because they are late.
    pub(crate) fn with_time_for_timers(self, for_timers: Duration) -> Self {
        Self { limits: Limits { for_timers, ..self.limits }, ..self }
    }

    /// Leaves out the time since the last charge.
    pub(crate) fn resume(&mut self, now: Duration) {
        self.since = now;
    }

    /// Charges the time since the last call, and the bytes produced in that time. Returns whether
    /// that alone exceeded a function's whole budget.
    pub(crate) fn charge(&mut self, budget_key: BudgetKey, now: Duration, bytes: usize) -> bool {
        let time = now - std::mem::replace(&mut self.since, now);
        if time <= TUNING.budget.free_time
            && bytes <= TUNING.budget.free_bytes
            && self.accounts.is_empty()
        {
            return false;
        }
        let bytes =
            u32::try_from(bytes.saturating_sub(TUNING.budget.free_bytes)).unwrap_or(u32::MAX);
        let cost =
            time.saturating_sub(TUNING.budget.free_time) + TUNING.budget.time_per_byte * bytes;
        let least = self.limits.per_entity / 2;
        for (name, _) in budget_key.accounts(self.limits) {
            if !cost.is_zero() {
                let account = match self.accounts.get_mut(&name) {
                    Some(account) => account,
                    None => self.open(name),
                };
                account.first.get_or_insert(budget_key.order);
                account.spent += cost;
                *account.spent_by.entry(budget_key.flow.0).or_default() += cost;
                account.bytes += bytes as usize;
                let [first, second] = account.longest;
                account.longest = [first.max(cost), second.max(first.min(cost))];
                account.charged += 1;
                self.may_be_spent |= account.is_spent(least);
            } else if let Some(account) = self.accounts.get_mut(&name) {
                account.free += 1;
            }
        }
        cost > TUNING.budget.per_function
    }

    fn open(&mut self, name @ (subject, _): Name) -> &mut Account {
        let others = self.accounts.range((subject, Client(0))..=(subject, Client(u16::MAX)));
        let account = Account { rank: others.count() as u32, ..Account::default() };
        self.accounts.entry(name).or_insert(account)
    }

    /// Whether the budget allows optional work.
    pub(crate) fn has_room(&self, budget_key: BudgetKey) -> bool {
        self.overdrawn_by(budget_key).is_none() && self.is_unspent(budget_key)
    }

    fn is_unspent(&self, budget_key: BudgetKey) -> bool {
        let is_spent =
            |(name, budget)| self.accounts.get(&name).is_some_and(|it| it.is_spent(budget));
        let is_any_spent = || self.shares(budget_key).into_iter().any(is_spent);
        debug_assert!(self.may_be_spent || !is_any_spent(), "only a charge exhausts an account");
        !self.may_be_spent || !is_any_spent()
    }

    /// Whether a transaction that has a [forecast](super::forecasts) may run.
    pub(super) fn has_room_for_forecast(&self, budget_key: BudgetKey) -> bool {
        let is_spent = |(name, budget): (Name, Duration)| {
            let budget = budget * TUNING.forecasts.budget_factor;
            self.accounts.get(&name).is_some_and(|it| it.is_spent(budget))
        };
        self.overdrawn_by(budget_key).is_none()
            && !self.shares(budget_key).into_iter().any(is_spent)
    }

    /// Refuses a transaction if one of its accounts is exhausted. Without `backlogs`, no burst is kept.
    pub(crate) fn admit(
        &mut self,
        budget_key: BudgetKey,
        mut backlogs: Option<&mut Backlogs>,
    ) -> Result<(), Cause> {
        if !self.is_enforced {
            return Ok(());
        }
        match self.overdrawn_by(budget_key) {
            Some(first) if first != budget_key.order => return Err(Cause::Busy),
            Some(itself) if itself.lane() != Lane::Serial => return Err(Cause::TooLong),
            // The serial lane gives further rounds only to a transaction that gets nowhere without them.
            _ if self.is_unspent(budget_key) => return Ok(()),
            _ => {}
        }
        let mut verdict = Ok(());
        for (name, budget) in self.shares(budget_key) {
            let Some(account) = self.accounts.get_mut(&name) else { continue };
            if account.spent_by.get(&budget_key.flow.0) < Some(&TUNING.budget.passing) {
                continue;
            }
            if let Some(backlogs) = backlogs.as_deref_mut()
                && account.lets_overtake(backlogs.arrival(budget_key.order))
            {
                backlogs.shared.insert(name, TUNING.budget.burst_epochs);
                if self.shared.contains(&name) {
                    let (burst, bytes) = (account.burst.take(), account.bytes);
                    *account = Account { burst, bytes, rank: account.rank, ..Account::default() };
                }
            }
            if !account.is_spent(budget) {
                continue;
            }
            if account.first == Some(budget_key.order) {
                return Err(Cause::TooLong);
            }
            verdict = match account.queue(budget_key, backlogs.as_deref_mut()) {
                true => verdict.and(Err(Cause::Busy)),
                false => Err(Cause::Overloaded),
            };
        }
        verdict
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of sixty calls are shed, if the first three take so many milliseconds.
    fn shed_after(millis: [u64; 3]) -> usize {
        let mut budget = Budget::new(Duration::ZERO, true, Duration::ZERO);
        let key = |n: u8| BudgetKey {
            entity: n.into(),
            flow: (FunctionId(0), Client(0)),
            order: Order(n.into()),
        };
        for (n, millis) in (0..).zip(millis) {
            budget.charge(key(n), budget.since + Duration::from_millis(millis), 0);
        }
        (3..60).filter(|n| budget.admit(key(*n), None) == Err(Cause::Overloaded)).count()
    }

    #[test]
    fn one_step_on_a_busy_machine_sheds_nothing_of_a_burst() {
        let shed = |millis, backlogs: &mut Backlogs| {
            let mut budget = Budget::new(Duration::ZERO, true, Duration::ZERO);
            let key =
                |n| BudgetKey { entity: 0, flow: (FunctionId(0), Client(0)), order: Order(n) };
            for n in 0..4 {
                budget.charge(key(n), budget.since + Duration::from_millis(millis), 0);
            }
            (4..1000)
                .filter(|n| budget.admit(key(*n), Some(backlogs)) == Err(Cause::Overloaded))
                .count()
        };
        let backlogs = &mut Backlogs::default();
        assert_eq!([2, 8].map(|millis| shed(millis, backlogs)), [0, 0]);
        assert!(shed(8, &mut Backlogs::default()) > 400);
    }

    #[test]
    fn two_stalls_do_not_make_a_function_look_slow() {
        assert_eq!([[80, 1, 80], [1, 80, 90], [90, 80, 1]].map(shed_after), [0; 3]);
        assert!(shed_after([80; 3]) > 50);
    }
}
