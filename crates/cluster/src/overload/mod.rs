//! Decides which of a shard's waiting calls an epoch runs, and which it sheds.
//!
//! Calls queue at their shard's reader. A long queue is not overload, because the queue that a burst
//! or a pause leaves will drain. Only a queue that keeps growing is, and it takes time to tell the
//! two apart. So the reader first changes the order of calls, which refuses nothing.
//!
//! **Size.** The [`EpochSizer`] limits the calls in progress to what the cluster has recently
//! finished in a short time of its busiest worker. That is a bandwidth-delay product, as in BBR
//! (Cardwell et al., 2016). The time is the one that finishes most calls, within bounds.
//! Large values count as work too, because every step waits for the network that carries them.
//!
//! **Fair queueing.** If not all calls fit, [flows](flows) get equal parts of the epoch's time
//! (Demers et al., 1989). A small flow therefore never waits behind a large one. Nor do small calls wait for the
//! bytes that an epoch may take, since a flow of large calls leaves them up to half.
//!
//! **Priorities** are weights. A critical flow gets the part of many normal ones, and its queue counts
//! as that much shorter. A background flow is the reverse. Beside other calls it also gets no more than
//! keeps epochs short.
//!
//! **Growth.** Each record reports its gateway's [`Trend`]. While a long backlog is growing, calls that
//! are already late give way to the others, so the calls that do run are quick. This is close to
//! adaptive LIFO (Maurer, 2015). When the growth stops, the oldest calls go first again. The oldest
//! record never gives way for long. None does while workers keep failing, or just after a handover, since each
//! new view reads on from the oldest record that has not run, and so repeats all that went ahead of it.
//!
//! **Shedding.** Once a gateway reports overload, the late calls of the flows with the longest
//! queues are shed. Each reply names its flow, and the gateway then throttles that flow. A flow's
//! queue does not count while the cluster spends far more on another function or on another
//! [client](Client), since it may be one batch.
//!
//! **One overloaded flow.** If a flow is offered several times what it gets while others get all
//! that they ask for, it has little to lose. Its part of each epoch is then kept small, unless those
//! others are very few. It is never less than the cluster did before, because retries make any flow
//! look that large.
//!
//! The cut names the calls that an epoch took, and its plan names those that were shed. So a replay
//! needs none of this.

mod flows;
mod size;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{Batch, Trend};
pub use epochwright_engine::{Client, Priority};
pub use flows::{Flow, Flows, Waiting, priority_of};
use flows::{HotEntities, NO_FLOW};
pub use size::EpochSizer;
pub use usage::Usage;

pub use crate::tuning::overload::Tuning;

/// An epoch may use the quota of up to this many before it that could take no input.
const SAVED_EPOCHS: u32 = 3;
/// A flow's late calls are shed only if its rate is at least this part of the highest one, and its
/// queue this part of the longest.
const HEAVY_SHARE: f64 = 0.25;

/// A call of more than this costs the network as much as a hundred small ones.
pub const LARGE_CALL_BYTES: usize = 8 << 10;

/// A queue is long if it has this much work, or its oldest call has waited for this time. A shorter one is
/// served in order: its late calls are few and will hardly be shed, but would wait for as long as it grows.
const LONG_QUEUE: Duration = Duration::from_millis(450);

/// What a shard gives to one epoch.
#[derive(Default)]
pub struct Selection {
    /// For each record in the queue, the parts that the epoch takes.
    pub parts: Vec<Vec<Batch>>,
    /// The calls that are shed, in order, by their index among the requests of all parts.
    pub shed: Vec<(usize, Flow)>,
}

/// Schedules one shard's queue.
#[derive(Default)]
pub struct Scheduler {
    /// The view may soon end, so late records do not give way.
    pub(crate) keeps_order: bool,
    growing_until: Duration,
    shedding_until: Duration,
    /// The calls that gateways have reported as throttled since the last epoch.
    throttled: u64,
    hot_entities: HotEntities,
    /// A moving average of the work that each flow with a high rate left in the queue, divided by its weight.
    backlogs: BTreeMap<Flow, f64>,
    /// The flows that left the most.
    heavy: Vec<Flow>,
    /// Each flow's part of the quota. The last call may overdraw it, and the next epoch repays that.
    shares: BTreeMap<Flow, f64>,
    /// How many epochs in a row have left calls in the queue.
    backlogged_epochs: u32,
    /// How many epochs in a row took no input although calls were waiting.
    missed_epochs: u32,
    /// The last epoch began with the oldest record, though that was late.
    has_served_oldest: bool,
    /// The calls that it has started over about the last [`Tuning::hold`], and when it last started any.
    started: (f64, Duration),
}

impl Scheduler {
    /// Call this once for each record that comes from the log.
    pub fn note_record(&mut self, record: &Batch) {
        self.throttled += u64::from(record.backlog().throttled);
    }

    /// Notes an epoch that takes no input, as while a checkpoint is late. The next may take more.
    pub(crate) fn skip<'a>(&mut self, queue: impl Iterator<Item = &'a Waiting>, usage: &mut Usage) {
        self.missed_epochs += u32::from(usage.add_queue(queue));
    }

    /// Takes the next epoch's calls out of `queue`, oldest record first, and counts them in `usage`.
    pub fn take(
        &mut self,
        queue: &mut [&mut Waiting],
        max_bytes: usize,
        sizer: &EpochSizer,
        now: Duration,
        usage: &mut Usage,
    ) -> Selection {
        let Tuning { queue_wait, hopeless_wait, .. } = sizer.tuning;
        let horizon = 2 * (queue_wait + sizer.last_epoch);
        for record in queue.iter() {
            let (backlog, until) = (record.batch.backlog(), record.read_at + horizon);
            usage.longest_wait = usage.longest_wait.max(Some(backlog.age));
            usage.is_overloaded |= backlog.trend == Trend::Overloaded;
            if backlog.age.max(now - record.read_at) > hopeless_wait {
                self.shedding_until = self.shedding_until.max(now + queue_wait);
            } else if backlog.trend == Trend::Overloaded {
                self.shedding_until = self.shedding_until.max(until);
            } else if backlog.trend == Trend::Growing {
                self.growing_until = self.growing_until.max(until);
            }
        }
        // The count of backlogged shards is two epochs old, so only then does it include this one.
        // Before that it gets at least its recent part of all calls, since a hot root's all come to one machine.
        let age = now.saturating_sub(self.started.1).div_duration_f64(sizer.tuning.hold);
        let (recent, before) = (self.started.0 * (-age).exp(), usage.started);
        let shards = match self.backlogged_epochs > 2 {
            true => sizer.backlogged_shards,
            false => (sizer.started() / recent.max(1.0)).clamp(1.0, sizer.shards),
        };
        let missed = std::mem::take(&mut self.missed_epochs).min(SAVED_EPOCHS);
        let part = f64::from(1 + missed) / shards;
        let quota = sizer.quota(false) * part;
        let background = queue.iter().map(|record| u64::from(record.background)).sum::<u64>();
        let background_quota = sizer.background_quota(now) * part;
        let waiting = queue.iter().map(|record| f64::from(record.requests)).sum::<f64>();
        let fits = waiting <= quota
            && (background == 0 || background_quota.is_infinite())
            && queue.iter().map(|record| record.batch.bytes()).sum::<usize>() <= max_bytes
            && !queue.iter().any(|record| record.is_sorted());

        let mut selection = Selection::default();
        if fits && !sizer.has_overloaded_flow() {
            (self.backlogs, self.heavy) = Default::default();
            usage.started += queue.iter().map(|record| u64::from(record.requests)).sum::<u64>();
            usage.background += background;
            selection.parts.extend(queue.iter_mut().map(|record| vec![record.take_all()]));
        } else {
            queue.iter_mut().for_each(|record| record.sort(&mut self.hot_entities));
            let limit = sizer.quota(sizer.has_overloaded_flow()) * part;
            let max_wait = if now < self.shedding_until { queue_wait } else { 2 * queue_wait };
            // A record is late if the next epoch would find that it has waited too long.
            let is_late = |record: &Waiting| now - record.read_at + sizer.last_epoch > max_wait;
            let is_long = waiting > recent * LONG_QUEUE.div_duration_f64(sizer.tuning.hold)
                || queue.first().is_some_and(|oldest| now - oldest.read_at > LONG_QUEUE);
            let gives_way = now < self.shedding_until || now < self.growing_until && is_long;
            let late = queue.iter().take_while(|record| gives_way && is_late(record)).count();
            let quotas = [quota, limit, sizer.usual_quota() * part, background_quota];
            self.share_out(queue, late, quotas, max_bytes, sizer, now);
            self.choose(queue, late, max_bytes, sizer, now, usage);
            let mut first = 0;
            for record in queue.iter_mut() {
                selection.parts.push(record.take_chosen(&mut first, &mut selection.shed));
            }
        }

        self.started = (recent + (usage.started - before) as f64, now);
        let is_backlogged = usage.add_queue(queue.iter().map(|record| &**record));
        usage.refused += selection.shed.len() as u64 + std::mem::take(&mut self.throttled);
        self.backlogged_epochs = if is_backlogged { self.backlogged_epochs + 1 } else { 0 };
        selection
    }

    /// Divides `quota` among the flows by weighted max-min fairness. The longest queue gets at most `limit`,
    /// or what the others leave of `usual` if that is more. Background flows together get at most `background`.
    /// The heavy flows' calls in the first `late` records get only what all others leave.
    fn share_out(
        &mut self,
        queue: &[&mut Waiting],
        late: usize,
        [quota, limit, usual, background]: [f64; 4],
        max_bytes: usize,
        sizer: &EpochSizer,
        now: Duration,
    ) {
        let (longest, max_debt) = (self.longest().0, quota * sizer.shards);
        // For each flow: what it asks for at once, what it asks for in all, and its share.
        let mut flows = BTreeMap::<Flow, [f64; 3]>::new();
        // Whose queues count. The longest may have a low rate only because of `limit`.
        let mut counted = BTreeSet::from([longest]);
        for (index, record) in queue.iter().enumerate() {
            // Rates leave out calls that never run, and those too can fill a queue.
            let is_stuck = now - record.read_at > sizer.tuning.hopeless_wait / 2;
            for group in &record.groups {
                let counts = sizer.has_high_rate(group.function, group.client)
                    || is_stuck && !group.calls.is_empty();
                if counts && group.function != NO_FLOW {
                    counted.insert(group.flow);
                }
                let work = group.calls.len() as f64 * sizer.weight(group.function);
                let [first, all, _] = flows.entry(group.flow).or_default();
                *first += if index < late && self.heavy.contains(&group.flow) { 0.0 } else { work };
                *all += work;
            }
        }
        let others: f64 = flows.iter().filter(|it| *it.0 != longest).map(|it| it.1[1]).sum();
        let limit = limit.max(usual - others);
        let in_background = flows.keys().filter(|it| priority_of(**it) == Priority::Background);
        let background = background / in_background.count().max(1) as f64;
        let most = |flow: Flow| match priority_of(flow) {
            Priority::Background if flow == longest => background.min(limit),
            Priority::Background => background,
            Priority::Normal if flow == longest => limit,
            Priority::Normal | Priority::Critical => f64::MAX,
        };
        let bulkiest = bulkiest(queue, max_bytes);
        let mut left = quota;
        for round in 0..2 {
            let mut wants = Vec::from_iter(flows.iter_mut().map(|(flow, it)| {
                let fitting = bulkiest.filter(|it| it.0 == *flow).map_or(1.0, |it| it.1) * it[1];
                (
                    it[round].min(most(*flow)).min(fitting) - it[2],
                    priority_of(*flow).weight(),
                    &mut it[2],
                )
            }));
            wants.sort_by(|a, b| (b.0 / b.1).total_cmp(&(a.0 / a.1)));
            let mut weights: f64 = wants.iter().map(|it| it.1).sum();
            while let Some((wanted, weight, share)) = wants.pop() {
                let more = wanted.min(left * weight / weights);
                (*share, left, weights) = (*share + more, left - more, weights - weight);
            }
        }
        // A flow that has to give way has a low rate for that reason alone.
        let critical = flows.iter().filter(|it| priority_of(*it.0) == Priority::Critical);
        let gives_way = match critical.map(|it| it.1[2]).sum::<f64>() > quota / 2.0 {
            true => Priority::Normal,
            false => Priority::Background,
        };

        let earlier = std::mem::take(&mut self.shares);
        self.backlogs.values_mut().for_each(|backlog| *backlog *= size::KEPT);
        for (flow, [_, all, share]) in flows {
            let debt = earlier.get(&flow).map_or(0.0, |left| (-left).clamp(0.0, max_debt));
            self.shares.insert(flow, if share < all - 1e-6 { share - debt } else { f64::MAX });
            let priority = priority_of(flow);
            if counted.contains(&flow) || priority <= gives_way {
                *self.backlogs.entry(flow).or_default() += (all - share) / priority.weight();
            }
        }
        self.backlogs.retain(|flow, backlog| *flow != NO_FLOW && *backlog > 1e-6);
        let min = self.longest().1 * HEAVY_SHARE;
        self.heavy = self.backlogs.iter().filter(|it| *it.1 >= min).map(|it| *it.0).collect();
    }

    /// Chooses each flow's share of calls to run, and in an overload the calls to shed.
    fn choose(
        &mut self,
        queue: &mut [&mut Waiting],
        late: usize,
        max_bytes: usize,
        sizer: &EpochSizer,
        now: Duration,
        usage: &mut Usage,
    ) {
        let longest = self.longest().0;
        usage.heavy_flows = usage.heavy_flows.max(self.heavy.len());
        let mut bytes = 0;
        // A new view reads on from the oldest record that has not run. If that one could give way for ever,
        // every view would first have to run all the later ones again. The calls of heavy flows need no
        // such help: their growing age shows the overload, and gets them shed.
        let is_starved = late > 0
            && now - queue[0].read_at > sizer.tuning.hopeless_wait / 4
            && queue[0]
                .groups
                .iter()
                .any(|it| !it.calls.is_empty() && !self.heavy.contains(&it.flow));
        self.has_served_oldest = is_starved && !self.has_served_oldest;
        let first = if self.keeps_order { late } else { usize::from(self.has_served_oldest) };
        for index in (0..first).chain(late..queue.len()).chain((first..late).rev()) {
            let (record, is_full) = (&mut *queue[index], bytes > max_bytes);
            bytes += record.choose(false, |group| {
                let share = self.shares.get_mut(&group.flow).expect("every flow has a share");
                if is_full || *share <= 0.0 {
                    return 0;
                }
                let weight = sizer.weight(group.function);
                let calls = group.calls.len().min((*share / weight).ceil() as usize);
                *share -= calls as f64 * weight;
                usage.started += calls as u64;
                if priority_of(group.flow) == Priority::Background {
                    usage.background += calls as u64;
                }
                *usage.chosen.entry((group.function, group.client)).or_default() += calls as u64;
                if longest != NO_FLOW && group.flow != longest && group.function != NO_FLOW {
                    usage.other_calls += calls as u64;
                }
                calls
            });
        }
        let mut bytes = 0;
        for record in queue[..late].iter_mut().filter(|_| now < self.shedding_until) {
            let is_full = bytes > max_bytes / 4;
            bytes += record.choose(true, |group| {
                group.calls.len() * usize::from(self.heavy.contains(&group.flow) && !is_full)
            });
        }
    }

    /// The flow that has recently left the most work in the queue, and how much.
    fn longest(&self) -> (Flow, f64) {
        let backlogs = self.backlogs.iter().map(|(flow, backlog)| (*flow, *backlog));
        backlogs.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or((NO_FLOW, 0.0))
    }
}

/// The flow whose large calls would keep others out of an epoch's `max_bytes`, and the part of its calls that it may
/// run. It leaves the others up to half.
fn bulkiest(queue: &[&mut Waiting], max_bytes: usize) -> Option<(Flow, f64)> {
    let (mut large, mut all) = (BTreeMap::<Flow, usize>::new(), 0);
    for group in queue.iter().flat_map(|record| &record.groups) {
        let each = group.calls.front().map_or(0, |bytes| bytes.len().max(flows::PART_BYTES));
        all += each * group.calls.len();
        if each > LARGE_CALL_BYTES {
            *large.entry(group.flow).or_default() += each * group.calls.len();
        }
    }
    let (flow, bytes) = large.into_iter().max_by_key(|(_, bytes)| *bytes)?;
    let room = max_bytes - (all - bytes).min(max_bytes / 2);
    (bytes < all && bytes > room).then(|| (flow, room as f64 / bytes as f64))
}

#[test]
fn a_reader_that_gets_all_calls_does_not_keep_falling_behind() {
    use epochwright_engine::{Action, BatchWriter, Call, GatewayId, Request};

    let call = Call { entity: "floor", key: "one", function: "buy", arguments: b"{}" };
    let mut record = BatchWriter::new(GatewayId(0));
    (0..1000)
        .for_each(|ticket| record.push(&Request { ticket, id: "", action: Action::Run(call) }));
    let record = Batch::verify(record.finish().into()).unwrap();
    let (mut sizer, mut scheduler) = (EpochSizer::new(Tuning::DEFAULT, 8), Scheduler::default());
    let (mut queue, mut now) = (Vec::new(), Duration::ZERO);
    // A record is a fifth of what an epoch may take, which is more than one shard's equal part.
    for epoch in 0..200 {
        queue.push(Waiting::new(record.clone(), now));
        let mut usage = Usage::default();
        scheduler.take(&mut Vec::from_iter(&mut queue), usize::MAX, &sizer, now, &mut usage);
        queue.retain(|record| !record.is_empty());
        assert!(epoch < 100 || queue.is_empty(), "epoch {epoch} left calls waiting");
        usage.work = Duration::from_micros(10 * usage.started);
        usage.took = usage.work + Duration::from_millis(6);
        now += usage.took;
        sizer.epoch_finished(&usage, usage.took, 0, now);
    }
}
