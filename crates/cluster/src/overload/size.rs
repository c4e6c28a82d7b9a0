//! How many calls an epoch should take, from what earlier epochs did.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Flow, KEPT, Tuning, Usage};

/// What any call costs beyond its runs, in seconds.
pub(super) const MIN_COST: f64 = 0.5e-6;

/// Every worker has one, and all receive the same [`Usage`].
pub struct EpochSizer {
    pub(super) tuning: Tuning,
    pub(super) shards: f64,
    /// Metered calls finished for each second of work: in the last epoch that had any, and expected.
    last_rate: f64,
    rate: f64,
    has_experience: bool,
    deferred: u64,
    pub(super) epochs: u64,
    /// The time of all epochs, less pauses, and that of the last.
    pub(super) working_time: Duration,
    pub(super) last_epoch: Duration,
    /// Averages for an epoch: the seconds that are not work, and of its slowest function's runs.
    wait: f64,
    longest_run: f64,
    /// The same for its runs of transactions, and the calls that those finished.
    runs: f64,
    finished: f64,
    /// The calls of about the last [`Tuning::hold`].
    metered: f64,
    refused: f64,
    shed_flows: usize,
    other_calls_until: Duration,
    /// The seconds that an epoch's calls cost, at their recent peak.
    pub(super) spent: f64,
    /// By function, the same, how many calls that finished, and how often those had been deferred.
    costs: BTreeMap<Flow, [f64; 3]>,
}

impl EpochSizer {
    pub fn new(tuning: Tuning, shards: u16) -> Self {
        let (deferred, working_time, last_epoch, other_calls_until, costs) = Default::default();
        let (longest_run, metered, refused, shed_flows, spent) = Default::default();
        Self {
            tuning,
            shards: shards.into(),
            last_rate: tuning.first_rate,
            rate: tuning.first_rate,
            has_experience: false,
            runs: 1.0,
            finished: 1.0,
            deferred,
            epochs: 0,
            working_time,
            last_epoch,
            wait: tuning.max_work.as_secs_f64(),
            longest_run,
            metered,
            refused,
            shed_flows,
            other_calls_until,
            spent,
            costs,
        }
    }

    /// Takes what an epoch `took` and `deferred`, and the whole cluster's `usage` in the one before.
    pub fn epoch_finished(&mut self, usage: &Usage, took: Duration, deferred: u64, now: Duration) {
        // What goes far beyond the last epoch's time was a pause.
        let usual = self.tuning.max_work.max(2 * self.last_epoch);
        self.epochs += 1;
        self.working_time += took.min(usual);
        (self.last_epoch, self.deferred) = (took, deferred);

        if let Some((rate, wait)) = usage.expected.filter(|_| !self.has_experience) {
            (self.rate, self.last_rate, self.wait) = (rate as f64, rate as f64, wait.as_secs_f64());
            self.has_experience = true;
        }
        if usage.took.is_zero() {
            // The view's first epoch had none before it.
            return;
        }
        let (mut spent, mut longest_run) = (0.0, Duration::ZERO);
        for (function, cost) in &usage.costs {
            let [time, calls, deferrals] = self.costs.entry(*function).or_default();
            let seconds = cost.time.as_secs_f64() + MIN_COST * f64::from(cost.finished);
            average(time, seconds);
            average(deferrals, cost.deferrals.into());
            average(calls, cost.finished.into());
            (spent, longest_run) = (spent + seconds, longest_run.max(cost.time / cost.runs.max(1)));
        }
        let finished = (usage.metered + usage.deferred[0]).saturating_sub(usage.deferred[1]) as f64;
        if finished > 0.0 {
            // A small epoch's work is mostly overhead, which says nothing about a larger one's.
            let work = usage.work.min(usage.took).as_secs_f64();
            let rate = match usage.costs.is_empty() {
                true => self.rate.max(finished / work),
                false => finished / work.min(4.0 * spent),
            };
            // One epoch may be slow by chance, so the estimate may stay at up to twice its rate.
            (self.rate, self.last_rate) = (self.last_rate.clamp(rate, 2.0 * rate), rate);
            self.has_experience = true;
        }
        average(&mut self.runs, usage.costs.values().map(|cost| f64::from(cost.runs)).sum());
        average(&mut self.finished, usage.costs.values().map(|it| f64::from(it.finished)).sum());
        self.spent = spent.max(self.spent * KEPT);
        average(&mut self.longest_run, longest_run.as_secs_f64());
        let kept = (-took.min(usual).div_duration_f64(self.tuning.hold)).exp();
        // Uneven work also makes workers wait, and grows with the epoch. So this rises only slowly.
        let wait = usage.took.saturating_sub(usage.work).min(usual).as_secs_f64();
        self.wait = wait + (self.wait - wait) * if wait < self.wait { 0.5 } else { kept.sqrt() };
        self.metered = self.metered * kept + usage.metered as f64;
        self.refused = self.refused * kept + usage.refused as f64;
        self.shed_flows = usage.shed_flows;
        if usage.other_calls > 0 {
            self.other_calls_until = now + self.hold();
        }
    }

    /// Completes this worker's part of the last epoch's usage.
    pub fn report(&self, usage: &mut Usage, work: Duration) {
        let expected = (self.rate as u64, Duration::from_secs_f64(self.wait));
        (usage.work, usage.expected) = (work, self.has_experience.then_some(expected));
    }

    /// How many metered calls one shard may add to those in progress.
    pub(super) fn quota(&self, has_overloaded_flow: bool) -> usize {
        let Tuning { min_work, max_work, work_per_wait, overloaded_flow_work, .. } = self.tuning;
        // Larger epochs spread the wait over more calls, but lengthen every chain of conflicts.
        let efficiency = (self.finished / self.runs).min(1.0).powi(2);
        let best = (self.wait * work_per_wait).min(max_work.as_secs_f64() + self.wait) * efficiency;
        let work = match has_overloaded_flow {
            true => overloaded_flow_work.as_secs_f64().max(self.wait / 2.0),
            false => min_work.as_secs_f64().max(self.wait).max(best),
        };
        // No size would make an epoch shorter than one run.
        let work = work.max(2.0 * self.longest_run);
        let in_progress =
            (self.rate * work).max(if has_overloaded_flow { 1.0 } else { self.tuning.min_calls });
        // Deferred calls may be waiting for the store, so they do not keep all others out.
        let new = (in_progress - self.deferred as f64).max(in_progress / 4.0);
        (new / self.shards).ceil().min(1e9) as usize
    }

    /// For how long a decision applies. It must outlast the epochs, however slow they are.
    pub(super) fn hold(&self) -> Duration {
        self.tuning.hold + 2 * self.last_epoch
    }

    /// Whether one flow has most of its calls refused, while others have none.
    pub fn has_overloaded_flow(&self, now: Duration) -> bool {
        self.shed_flows <= 1
            && self.refused > self.metered * self.tuning.overloaded_flow_refusals
            && now < self.other_calls_until
    }

    /// Whether this function's calls pile up in the engine, however little time they take.
    pub(super) fn is_backed_up(&self, function: Flow) -> bool {
        let cost = self.costs.get(&function);
        cost.is_some_and(|[_, calls, deferrals]| *deferrals > calls * self.tuning.light_deferrals)
    }

    /// The seconds of runs that it takes to finish one call of this function.
    pub(super) fn cost(&self, function: Flow) -> f64 {
        self.costs.get(&function).map_or(MIN_COST, |[time, calls, _]| time / calls.max(1.0 - KEPT))
    }
}

fn average(average: &mut f64, sample: f64) {
    *average = *average * KEPT + sample * (1.0 - KEPT);
}
