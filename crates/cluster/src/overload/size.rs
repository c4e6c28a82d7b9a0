//! How many calls an epoch should take, from what earlier epochs did.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Client, Flow, HEAVY_SHARE, Tuning, Usage};

/// The busiest worker's time for the calls in progress is at least [`Tuning::min_work`]. It is at most
/// this, plus an epoch's wait for the network.
const MAX_WORK: Duration = Duration::from_millis(40);
/// Between those, it is so many times that wait, if nothing conflicts.
const WORK_PER_WAIT: f64 = 16.0;
/// The seconds of work that a byte of a large value counts as. A purchase runs for about as long
/// for each of its bytes.
const BYTE_COST: f64 = 40e-9;
/// Each machine's network is taken to carry at least this many bytes a second. That bounds how much of an epoch's
/// wait they can explain. The rest has another cause, such as busy hosts, against which smaller epochs do not help.
const MIN_BANDWIDTH: f64 = 100e6;
/// The calls that a worker expects of each second of that time, until it has seen any.
const FIRST_RATE: f64 = 20_000.0;
/// So many calls may be in progress, except in a flood. Time budgets hold them if they are slow.
const MIN_CALLS: f64 = 128.0;
/// How much of a moving average is left after one more epoch.
pub(super) const KEPT: f64 = 0.875;

/// What any call costs beyond its runs, in seconds.
const MIN_COST: f64 = 0.5e-6;
/// A function's calls count as at most this many times dearer than usual, until a second epoch agrees.
/// One stall of a worker would otherwise make a quiet function look like a flood.
const MAX_COST_JUMP: f64 = 4.0;
/// The most runs that are charged to one call.
const MAX_RUNS: f64 = 8.0;
/// Holding a flood back costs it over half of its goodput, which a few calls' latency is not worth.
/// So it takes this many other calls for each that the flood loses.
const MIN_OTHER_CALLS: f64 = 1.0 / 5000.0;

/// Beside other calls, background calls get as much of an epoch as it spends waiting, and at least this.
const MIN_BACKGROUND_WORK: Duration = Duration::from_millis(2);

/// Every worker has one, and all of them hear the same [`Usage`].
#[derive(Default)]
pub struct EpochSizer {
    pub(super) tuning: Tuning,
    pub(super) shards: f64,
    /// Those that run the epochs.
    pub machines: u16,
    pub(super) backlogged_shards: f64,
    /// Calls finished for each second of work: in the last epoch that had any, and as expected.
    last_rate: f64,
    rate: f64,
    /// The mean cost of that epoch's calls. Rates and quotas count calls of this cost.
    unit: f64,
    has_experience: bool,
    deferred: u64,
    pub(super) last_epoch: Duration,
    finished_at: Duration,
    /// Averages for an epoch: the seconds that are not work, and of its slowest function's runs.
    wait: f64,
    longest_run: f64,
    /// The same for its runs of transactions, and for the calls that those finished.
    runs: f64,
    finished: f64,
    /// The runs that a call takes in epochs that are not full, or fewer if full ones have taken fewer.
    least_runs: f64,
    /// Averages for each function: the seconds of its runs, and the calls that those finished.
    costs: BTreeMap<Flow, [f64; 2]>,
    /// The seconds that a call of each function took in the last epoch that had any.
    last_costs: BTreeMap<Flow, f64>,
    /// Over about the last [`Tuning::hold`]: the calls that ran, those that passed a longer queue
    /// instead, and those that were refused or added to the queues.
    served: f64,
    other_calls: f64,
    excess: f64,
    queued: u64,
    is_spreading_burst: bool,
    /// Over the same time: the seconds spent on each function, and the most of those.
    spent: BTreeMap<Flow, f64>,
    most_spent: f64,
    /// The same for [`Usage::chosen`].
    chosen: BTreeMap<Flow, BTreeMap<Client, f64>>,
    /// The part of its time that the cluster has lately worked, or did before a flow was overloaded.
    busy: f64,
    heavy_flows: usize,
    /// When a hold has passed since the last call that was not in the background.
    foreground_until: Duration,
}

impl EpochSizer {
    pub fn new(tuning: Tuning, shards: u16) -> Self {
        Self {
            tuning,
            shards: shards.into(),
            machines: 1,
            last_rate: FIRST_RATE,
            rate: FIRST_RATE,
            unit: MIN_COST,
            runs: 1.0,
            finished: 1.0,
            least_runs: 1.0,
            wait: MAX_WORK.as_secs_f64(),
            ..Self::default()
        }
    }

    /// Takes what an epoch `took` and `deferred`, and the whole cluster's `usage` in the one before.
    pub fn epoch_finished(&mut self, usage: &Usage, took: Duration, deferred: u64, now: Duration) {
        // What goes far beyond the last epoch's time was a pause.
        let usual = MAX_WORK.max(2 * self.last_epoch);
        // Calls that were left over have also waited between the epochs, perhaps for the log.
        let idle = now.saturating_sub(std::mem::replace(&mut self.finished_at, now) + took);
        let gap = if self.deferred + usage.queued > 0 { idle } else { Duration::ZERO };
        self.backlogged_shards = usage.backlogged_shards.max(1).into();
        (self.last_epoch, self.deferred) = (took, deferred);
        if usage.started > usage.background {
            self.foreground_until = now + self.tuning.hold;
        }

        if let Some((rate, wait)) = usage.expected.filter(|_| !self.has_experience) {
            (self.rate, self.last_rate, self.wait) = (rate as f64, rate as f64, wait.as_secs_f64());
            self.has_experience = true;
        }
        if usage.took.is_zero() {
            // The view's first epoch had none before it.
            return;
        }
        // Large values make workers wait for the network. That time grows with the epoch, so it is work.
        let (hold, costs) = (self.tuning.hold, usage.costs.values());
        let wait = (usage.took.saturating_sub(usage.work) + gap).as_secs_f64();
        let bytes: f64 = costs.map(|it| it.bytes as f64).sum();
        let transfer =
            (wait - self.wait).clamp(0.0, bytes / (MIN_BANDWIDTH * f64::from(self.machines)));
        let work = usage.work.min(usage.took).as_secs_f64() + transfer;
        let (mut spent, mut usual_cost, mut ran, mut longest_run) = (0.0, 0.0, 0.0, Duration::ZERO);
        for (function, cost) in &usage.costs {
            // Repeated IDs and shed calls run without finishing, which must not make calls look dear.
            let finished = f64::from(cost.finished).max(f64::from(cost.runs) / MAX_RUNS);
            let seconds =
                cost.time.as_secs_f64() + MIN_COST * finished + BYTE_COST * cost.bytes as f64;
            let last = self.last_costs.insert(*function, seconds / finished.max(1.0));
            let most = last.unwrap_or(f64::INFINITY).max(self.cost(*function)) * MAX_COST_JUMP;
            let believed = seconds.min(most * finished.max(1.0));
            let [time, calls] = self.costs.entry(*function).or_default();
            *self.spent.entry(*function).or_default() += believed;
            average(time, believed);
            average(calls, finished);
            (usual_cost, ran) = (usual_cost + self.cost(*function) * finished, ran + finished);
            (spent, longest_run) = (spent + seconds, longest_run.max(cost.time / cost.runs.max(1)));
        }
        if ran > 0.0 {
            self.last_rate *= std::mem::replace(&mut self.unit, usual_cost / ran) / self.unit;
        }
        let finished = (usage.started + usage.deferred[0]).saturating_sub(usage.deferred[1]) as f64;
        if finished > 0.0 {
            // A small epoch's work is mostly overhead, which says nothing about a larger one's.
            let rate = match usage.costs.is_empty() {
                true => self.rate.max(finished / work),
                false => finished / work.min(4.0 * spent),
            };
            // One epoch may be slow by chance, so the estimate may stay at up to twice its rate.
            (self.rate, self.last_rate) = (self.last_rate.clamp(rate, 2.0 * rate), rate);
            self.has_experience = true;
        }
        average(&mut self.runs, usage.costs.values().map(|cost| f64::from(cost.runs)).sum());
        average(&mut self.finished, ran);
        if ran > 0.0 && (usage.queued == 0 || self.runs < self.least_runs * self.finished) {
            self.least_runs = self.runs / self.finished;
        }
        average(&mut self.longest_run, longest_run.as_secs_f64());
        let kept = (-(took + gap).min(usual).div_duration_f64(hold)).exp();
        // Uneven work also makes workers wait, and grows with the epoch. So this rises only slowly.
        let wait = (wait - transfer).min(usual.as_secs_f64());
        self.wait = wait + (self.wait - wait) * if wait < self.wait { 0.5 } else { kept.sqrt() };
        self.is_spreading_burst =
            usage.queued < self.queued || self.queued == 0 && usage.queued > 0;
        let growth = usage.queued as f64 - std::mem::replace(&mut self.queued, usage.queued) as f64;
        self.served = self.served * kept + (usage.started - usage.other_calls) as f64;
        self.other_calls = self.other_calls * kept + usage.other_calls as f64;
        self.excess = self.excess * kept + usage.refused as f64 + growth;
        self.spent.values_mut().for_each(|seconds| *seconds *= kept);
        self.most_spent = self.spent.values().copied().fold(0.0, f64::max);
        for clients in self.chosen.values_mut() {
            clients.values_mut().for_each(|calls| *calls *= kept);
            clients.retain(|_, calls| *calls > 0.01);
        }
        for ((function, client), calls) in &usage.chosen {
            *self.chosen.entry(*function).or_default().entry(*client).or_default() += *calls as f64;
        }
        self.heavy_flows = usage.heavy_flows;
        if !self.has_excess() {
            let busy = work / (usage.took + idle).as_secs_f64();
            self.busy = busy
                + (self.busy - busy) * (-(took.min(usual) + idle).div_duration_f64(2 * hold)).exp();
        }
    }

    /// The usual time of an epoch that is not work.
    pub fn wait(&self) -> Duration {
        Duration::from_secs_f64(self.wait)
    }

    /// Whether the readers' queues have only just formed, or are shrinking.
    pub fn is_spreading_burst(&self) -> bool {
        self.is_spreading_burst
    }

    /// Completes this worker's part of the last epoch's usage.
    pub fn report(&self, usage: &mut Usage, work: Duration) {
        let expected = (self.rate as u64, self.wait());
        (usage.work, usage.total_work) = (work, work);
        usage.expected = self.has_experience.then_some(expected);
    }

    /// How many calls all shards together may add to those in progress.
    pub(super) fn quota(&self, has_overloaded_flow: bool) -> f64 {
        let [min, max] = [self.tuning.min_work, MAX_WORK].map(|it| it.as_secs_f64());
        // Larger epochs spread the wait over more calls, but their conflicts grow with the square of
        // their size. Most calls finish when those conflicts take as long as the wait.
        let wasted = (1.0 - self.least_runs * self.finished / self.runs).max(1.0 / WORK_PER_WAIT);
        let work = match has_overloaded_flow {
            true => (min / 4.0).max(self.wait / 2.0),
            false => (self.wait / wasted).min(max + self.wait).max(min),
        };
        // No size would make an epoch shorter than one run.
        let work = work.max(2.0 * self.longest_run);
        let in_progress = (self.rate * work).max(if has_overloaded_flow { 1.0 } else { MIN_CALLS });
        // Deferred calls may be waiting for the store, so they do not keep all others out.
        (in_progress - self.deferred as f64).max(in_progress / 4.0).min(1e9)
    }

    /// Whether there have lately been calls that background work would delay.
    pub(crate) fn has_foreground(&self, now: Duration) -> bool {
        now < self.foreground_until
    }

    /// The most of the quota that background calls may use. It has no bound while they delay nobody.
    pub(super) fn background_quota(&self, now: Duration) -> f64 {
        match self.has_foreground(now) {
            true => self.rate * self.wait.max(MIN_BACKGROUND_WORK.as_secs_f64()),
            false => f64::INFINITY,
        }
    }

    /// Whether one flow is offered several times what it gets, and enough other calls gain by holding it back.
    pub fn has_overloaded_flow(&self) -> bool {
        self.heavy_flows <= 1
            && self.has_excess()
            && self.other_calls > self.excess * MIN_OTHER_CALLS
    }

    /// The function's busiest client counts with all of its time, and the others in proportion.
    pub(super) fn has_high_rate(&self, function: Flow, client: Client) -> bool {
        let part = self.chosen.get(&function).map_or(1.0, |clients| {
            let most = clients.values().copied().fold(0.0, f64::max);
            if most > 0.0 { clients.get(&client).unwrap_or(&0.0) / most } else { 1.0 }
        });
        part * self.spent.get(&function).unwrap_or(&0.0) >= self.most_spent * HEAVY_SHARE
    }

    /// The calls that all readers have started over about the last [`Tuning::hold`]. Until that says enough about
    /// their parts, it is more.
    pub(super) fn started(&self) -> f64 {
        (self.served + self.other_calls).max(self.quota(false) * self.shards)
    }

    fn has_excess(&self) -> bool {
        self.excess > self.served * self.tuning.overloaded_flow_refusals
    }

    /// The calls in an epoch with twice the work that epochs had before a flow was overloaded.
    pub(super) fn usual_quota(&self) -> f64 {
        2.0 * self.rate * self.wait * self.busy / (1.0 - self.busy).max(1e-3)
    }

    /// How much of a quota one call of this function uses.
    pub(super) fn weight(&self, function: Flow) -> f64 {
        self.cost(function) / self.unit
    }

    /// The seconds of runs that it takes to finish one call of this function.
    fn cost(&self, function: Flow) -> f64 {
        let known = self.costs.get(&function).filter(|[_, calls]| *calls > 0.0);
        known.map_or(self.unit, |[time, calls]| time / calls)
    }
}

fn average(average: &mut f64, sample: f64) {
    *average = *average * KEPT + sample * (1.0 - KEPT);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_a_burst_only_when_it_forms_and_while_it_shrinks() {
        let verdicts = |queues: [u64; 5]| {
            let (mut sizer, took) = (EpochSizer::new(Tuning::DEFAULT, 1), Duration::from_millis(1));
            queues.map(|queued| {
                sizer.epoch_finished(
                    &Usage { took, work: took, queued, ..Usage::default() },
                    took,
                    0,
                    took,
                );
                sizer.is_spreading_burst()
            })
        };
        assert_eq!(verdicts([900, 600, 300, 0, 0]), [true, true, true, true, false]);
        assert_eq!(verdicts([0, 100, 200, 300, 300]), [false, true, false, false, false]);
    }

    #[test]
    fn short_epochs_that_wait_for_the_log_raise_the_usual_wait_within_seconds() {
        let (mut sizer, mut now) = (EpochSizer::new(Tuning::DEFAULT, 1), Duration::ZERO);
        let took = Duration::from_millis(1);
        let usage = Usage { took, work: took, queued: 1000, ..Usage::default() };
        for gap in [[0; 50], [39; 50]].concat() {
            now += took + Duration::from_millis(gap);
            sizer.epoch_finished(&usage, took, 0, now);
        }
        assert!(sizer.wait() > Duration::from_millis(25), "{:?}", sizer.wait());
    }
}
