//! Running the [timers](crate::model::timer) that are due.
//!
//! A timer's transaction has the entity that scheduled it as its root, so it starts where it is kept,
//! in the step that tells the epoch's time, and costs no message and no step of its own. It comes
//! after the epoch's new calls in the order. From there on it is like any call, and may be deferred.
//!
//! It first reads its own entry. If an earlier transaction has cancelled or replaced the timer, or
//! deleted the entity, it does nothing more. The commit rule checks that read as it does any other.
//!
//! Its disposition comes back to the same worker, which removes the entry when the epoch closes, whether the
//! function committed or aborted. The transaction does not remove the entry itself: an abort would undo
//! that, and all the timers of one entity would conflict. A timer that is shed simply stays due.
//!
//! How many timers an epoch starts, and where in each queue it begins, depends on
//! [clocks and on what was shed](super::timer_quota), so both go into the plan. Which timers those are, and
//! their places in the order, follow from the plan and the state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;

use super::dedup::Disposition;
use super::dispatch;
use super::timer_quota::{Quotas, Spent};
use crate::commit::Context;
use crate::model::encoding::append;
use crate::model::job;
use crate::model::key::EntityKey;
use crate::model::row::Row;
use crate::model::timer::{
    CANCELLED, DueTimer, QueueId, TIMERS, Timer, TimerId, TimerRef, TimerRun,
};
use crate::model::transaction::{DeferralHistory, Lane, Order, PackedTransaction};
use crate::run::Runner;
use crate::state::admitted::{Admitted, IdClaim};
use crate::state::{State, Work};
use crate::step::plan::{Started, Stretch};
use crate::tuning::TUNING;
use crate::{Answer, EpochStats, FunctionId, PartitionId, RequestHash};

/// A timer whose transaction is in this epoch.
struct Running {
    order: Order,
    history: DeferralHistory,
    request: RequestHash,
    root: EntityKey,
    queue: QueueId,
    function: FunctionId,
    /// An encoded [`DueTimer`].
    bytes: Vec<u8>,
}

impl Running {
    fn new(
        order: Order,
        history: DeferralHistory,
        root: EntityKey,
        bytes: Vec<u8>,
        runner: &Runner,
    ) -> Self {
        let DueTimer { id, stored } = DueTimer::decode(&bytes);
        let (timer, catalog) = (Timer::decode(stored), &runner.catalog);
        let function = catalog.of_timer(&timer, &root);
        let (request, queue) = (id.request(&catalog.secret, &root), timer.queue(root.bytes()));
        Self { order, history, request, root, queue, function, bytes }
    }

    fn pack(&self) -> PackedTransaction<'_> {
        let Self { order, request, history, function, .. } = *self;
        let (root, arguments) = (self.root.as_ref(), &self.bytes[..]);
        PackedTransaction::new((order, request), history, root, function, arguments)
    }
}

/// The timers of one epoch whose entities this worker owns.
#[derive(Default)]
pub(crate) struct Timers {
    /// In order, so the deferred ones come first.
    running: Vec<Running>,
    deferred: usize,
    /// About how long this worker may spend on new ones.
    budget: Duration,
    /// No call is admitted, so no timer is started either.
    is_paused: bool,
    pub(crate) started: Started,
}

impl Timers {
    /// Takes up the deferred timers, which are in order, and sends them to run again.
    pub(crate) fn resume(deferred: Vec<Admitted>, budget: Duration, cx: &mut Context) -> Self {
        let running = Vec::from_iter(deferred.into_iter().map(|Admitted { claim, bytes }| {
            let (_, entity) = DueTimer::decode(&bytes).id.name_and_entity();
            let root = EntityKey::from_bytes(&cx.state.secret, entity);
            Running::new(claim.order, claim.history, root, bytes, cx.runner)
        }));
        running.iter().for_each(|timer| dispatch::send_transaction(timer.pack(), cx));
        Self { deferred: running.len(), running, budget, ..Self::default() }
    }

    /// Starts timers that are due, as many as the budget allows, or else as the plan says.
    pub(crate) fn start(&mut self, is_paused: bool, quotas: &mut Quotas, cx: &mut Context) {
        self.is_paused = is_paused;
        let (state, time) = (&*cx.state, cx.runner.stamp.time);
        let deferred = self.running.iter().map(|timer| DueTimer::decode(&timer.bytes).id);
        let due = Due { state, time, deferred: deferred.collect() };
        let started = &mut self.started;
        let mut chosen = match cx.directives.started_timers() {
            Some(listed) => due.take_listed(listed, started),
            None if is_paused || self.budget.is_zero() => return,
            None => due.take_oldest(self.budget, cx.policy.late_timer_budget, quotas, started),
        };
        if chosen.is_empty() {
            return;
        }
        chosen.sort_by(|a, b| a.partition.cmp(&b.partition).then_with(|| a.id().cmp(&b.id())));
        let partitions = state.placement.owners.len() as u32;
        for (_, timers) in &chosen.into_iter().chunk_by(|it| it.partition) {
            for (nth, Chosen { partition, root, mut bytes }) in (0..).zip(timers) {
                super::indexes::supply_keys(&root, &mut bytes, state);
                let order = Order::of_timer(nth * partitions + partition);
                let timer = Running::new(order, DeferralHistory::default(), root, bytes, cx.runner);
                self.running.push(timer);
            }
        }
        self.running[self.deferred..].sort_unstable_by_key(|timer| timer.order);
        cx.stats.timers.started = (self.running.len() - self.deferred) as u64;
    }

    /// The transactions of those that were started, in order. They run here.
    pub(crate) fn transactions(&self) -> impl Iterator<Item = PackedTransaction<'_>> {
        self.running[self.deferred..].iter().map(Running::pack)
    }

    /// Removes the timers that have run, and keeps the deferred ones. The epoch's rows have been written.
    pub(crate) fn close(
        self,
        mut dispositions: Vec<(Order, Disposition)>,
        (runner, state, stats): (&Runner, &mut State, &mut EpochStats),
        quotas: &mut Quotas,
        on_reserve: &BTreeSet<FunctionId>,
    ) {
        dispositions.sort_by_key(|(order, _)| *order);
        let expected = self.running.iter().map(|timer| timer.order);
        assert!(
            dispositions.iter().map(|(order, _)| *order).eq(expected),
            "each timer has one disposition"
        );

        let (mut spent, mut finished) = (BTreeMap::new(), Vec::new());
        for (timer, (order, disposition)) in self.running.into_iter().zip(dispositions) {
            state.charge(timer.root.hash(), Work::Request);
            let spent = spent.entry(timer.queue).or_insert_with(|| Spent::on(timer.function));
            // A job's calls tend to share an entity. In the serial lane, one worker then runs those of all
            // workers, and the others wait.
            let is_shared = timer.root.tag() == job::TAG && order.lane() == Lane::Serial;
            spent.attempts += if is_shared { u32::from(state.placement.workers) } else { 1 };
            match disposition {
                Disposition::Parked => unreachable!("no gateway would send a timer again"),
                Disposition::Finished(answer) => {
                    spent.finished += 1;
                    count(&timer, answer, runner, stats);
                    finished.push((timer, answer));
                }
                Disposition::Deferred(lane, history) => {
                    let claim = IdClaim::of_timer(order.deferred(lane), history);
                    let partition = state.partition_mut(timer.root.hash());
                    partition.deferred.push(Admitted { claim, bytes: timer.bytes });
                }
                Disposition::Shed(_) => spent.shed += 1,
                Disposition::TopicBlocked => {
                    spent.shed += 1;
                    stats.timers.topic_blocked += 1;
                }
            }
        }
        remove(finished, state);
        quotas.learn(spent, &stats.costs, on_reserve, runner.stamp.time);
        let (mut next, time) = (None, runner.stamp.time);
        for index in state.partitions().map(|partition| &partition.timers) {
            next = index.queues().map(|(_, first)| first).chain(next).min();
            stats.timers.pending += index.len() as u64;
        }
        let between = |from: u64, to: u64| Duration::from_micros(to.saturating_sub(from));
        stats.timers.overdue = between(next.unwrap_or(time), time);
        stats.timers.next_in = next.filter(|_| !self.is_paused).map(|next| between(time, next));
    }
}

fn count(timer: &Running, answer: &[u8], runner: &Runner, stats: &mut EpochStats) {
    let (position, ending) = Answer::decode_finished(answer);
    if ending == Ok(CANCELLED) {
        return;
    }
    let abort = ending.err();
    let DueTimer { id, stored } = DueTimer::decode(&timer.bytes);
    if timer.root.tag() == job::TAG && Timer::decode(stored).target.is_some() {
        // A job's call has no deadline, so its lateness must not take time from clients.
        stats.timers.job_calls[usize::from(abort.is_some())] += 1;
    } else {
        stats.timers.aborted += u64::from(abort.is_some());
        stats
            .timers
            .lateness
            .push(Duration::from_micros(runner.stamp.time.saturating_sub(id.due())));
    }
    runner.monitor.timer_ran(&|| TimerRun {
        position,
        request: timer.request,
        function: Timer::decode(stored).function.into(),
        abort: abort.map(|(code, message)| (code.into(), message.into())),
        id: id.0.into(),
        supplied: DueTimer::supplied(&timer.bytes).map(Vec::from),
    });
}

/// Removes the entries of these timers, except those that the epoch has replaced. Each comes with its answer.
fn remove(mut timers: Vec<(Running, &[u8])>, state: &mut State) {
    timers.sort_unstable_by_key(|(timer, _)| (timer.root.hash(), timer.order));
    for of_entity in timers.chunk_by(|a, b| a.0.root == b.0.root) {
        let key = &of_entity[0].0.root;
        let old = state.read(key);
        let mut new = old.clone();
        for (timer, answer) in of_entity {
            let DueTimer { id, stored } = DueTimer::decode(&timer.bytes);
            if key.tag() == job::TAG {
                tally(Timer::decode(stored), answer, &mut new);
            }
            let (name, _) = id.name_and_entity();
            if old.timer(name) == Some(stored) {
                new.edit_maps(|maps| maps.put(TIMERS, name, None));
            }
        }
        state.write([(key, &old, &new)].into_iter());
    }
}

/// Counts a timer of a [job](crate::model::job) on its entity's row.
fn tally(timer: Timer, answer: &[u8], row: &mut Row) {
    let (_, ending) = Answer::decode_finished(answer);
    if ending != Ok(CANCELLED) {
        let count = |field| row.small_value(field).map_or(0, job::decode_count);
        let changes = job::tally(timer.target.is_some(), ending.err(), count);
        changes.into_iter().flatten().for_each(|(field, value)| row.set(field, &value));
    }
}

/// A timer that is about to be started.
struct Chosen {
    partition: PartitionId,
    root: EntityKey,
    /// An encoded [`DueTimer`].
    bytes: Vec<u8>,
}

impl Chosen {
    fn id(&self) -> TimerId<'_> {
        DueTimer::decode(&self.bytes).id
    }
}

/// This worker's timers that are due, and are not running yet.
struct Due<'a> {
    state: &'a State,
    time: u64,
    deferred: BTreeSet<TimerId<'a>>,
}

impl<'a> Due<'a> {
    /// Oldest first, with those that are deferred.
    fn of<'b>(
        &'b self,
        queue: QueueId,
        after: TimerRef<'b>,
        id: PartitionId,
    ) -> impl Iterator<Item = (TimerRef<'b>, PartitionId)> {
        let index = self.state.held(id).map(|partition| &partition.timers);
        let timers = index.into_iter().flat_map(move |index| index.due(queue, after, self.time));
        timers.map(move |timer| (timer, id))
    }

    /// Finds the timer that the index refers to, unless it is deferred.
    fn find(
        &self,
        queue: QueueId,
        (timer, partition): (TimerRef, PartitionId),
    ) -> impl Iterator<Item = Chosen> {
        let ((hash, name), due) = (timer.entity_hash_and_name(), timer.due());
        let entities = self.state.held(partition).expect("it has the index").with_hash(hash);
        entities.filter_map(move |(root, row)| {
            let (stored, id) = (row.timer(&name)?, TimerId::encode(due, root.bytes(), &name));
            let (timer, id) = (Timer::decode(stored), TimerId(&id));
            let is_it = (timer.due(&name), timer.queue(root.bytes())) == (due, queue);
            (is_it && !self.deferred.contains(&id)).then(|| {
                let mut bytes = Vec::with_capacity(id.0.len() + stored.len() + 4);
                append(&mut bytes, &DueTimer { id, stored });
                Chosen { partition, root, bytes }
            })
        })
    }

    /// Adds this worker's part of `listed` to `started`.
    fn take_listed(&self, listed: &Started, started: &mut Started) -> Vec<Chosen> {
        let mut chosen = Vec::new();
        for Stretch { queue, after, partition, count } in listed.iter() {
            let timers = self.of(queue, after, partition).flat_map(|timer| self.find(queue, timer));
            for timer in timers.take(count) {
                started.add(Stretch { queue, after, partition, count: 1 });
                chosen.push(timer);
            }
        }
        chosen
    }

    /// Each function gets an equal part of the budget, and what one leaves goes to the others.
    fn take_oldest(
        &self,
        budget: Duration,
        late_budget: Duration,
        quotas: &mut Quotas,
        started: &mut Started,
    ) -> Vec<Chosen> {
        let mut budget = budget + late_budget;
        let late_share = TUNING.timers.max_started_late / usize::from(self.state.placement.workers);
        let max_started =
            TUNING.timers.max_started.max(if late_budget.is_zero() { 0 } else { late_share });
        let mut queues: BTreeMap<QueueId, (u64, Vec<PartitionId>)> = BTreeMap::new();
        for partition in self.state.partitions() {
            for (queue, first) in partition.timers.queues().filter(|it| it.1 <= self.time) {
                let (oldest, partitions) = queues.entry(queue).or_insert((first, Vec::new()));
                *oldest = first.min(*oldest);
                partitions.push(partition.id());
            }
        }
        // Those with a backlog go last, since only they can use what the others leave.
        let queues = queues.into_iter().sorted_by_key(|(_, (oldest, _))| *oldest).enumerate().rev();
        let (mut chosen, mut bytes) = (Vec::new(), 0);
        for (others, (queue, (_, partitions))) in queues {
            let (cost, parts, before) = (quotas.cost(queue), others + 1, chosen.len());
            let quota = budget.div_duration_f64(cost) as usize / parts;
            let quota = quota.max(1).min(max_started.saturating_sub(before).div_ceil(parts));
            let last_byte = bytes + TUNING.timers.max_started_bytes.saturating_sub(bytes) / parts;
            // Starts timers between two places, and returns the last.
            let mut take = |after: TimerRef, end: Option<TimerRef>, quota: usize| {
                let oldest = partitions.iter().map(|id| self.of(queue, after, *id)).kmerge();
                let oldest = oldest.take_while(|(place, _)| end.is_none_or(|end| *place <= end));
                let found =
                    oldest.flat_map(|it| self.find(queue, it).map(move |timer| (it.0, timer)));
                let mut last = None;
                for (place, timer) in found.take(quota) {
                    started.add(Stretch { queue, after, partition: timer.partition, count: 1 });
                    (bytes, last) = (bytes + timer.bytes.len(), Some(place));
                    chosen.push(timer);
                    if bytes > last_byte {
                        break;
                    }
                }
                (last.map(|last| last.0.to_vec()), chosen.len() - before)
            };
            let recent = quotas.recent_after(queue, self.time);
            let (recent, mut left) = (recent.as_deref().map(TimerRef), quota);
            if let Some((Some(last), count)) = recent.map(|it| take(it, None, quota.div_ceil(2))) {
                quotas.advance_recent(queue, last);
                left = (quota - count).max(1);
            }
            if quota > 0 {
                let (last, _) = take(quotas.resume_after(queue), recent, left);
                quotas.advance(queue, last, self.time);
            }
            budget = budget.saturating_sub(cost * (chosen.len() - before) as u32);
        }
        chosen
    }
}
