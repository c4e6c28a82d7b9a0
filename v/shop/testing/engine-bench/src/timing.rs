//! Times each workload, and prints a row for it.
//!
//! The critical path is the sum, over an epoch's steps, of the slowest worker's time in that step:
//! what the epoch would take with a core for each worker and a network that costs nothing. The last
//! column adds [`EXCHANGE`] for each step. The busiest worker's time is given as a multiple of the
//! mean. Times are those of the median epoch. They are CPU times, since on a busy machine the slowest of
//! many workers would always be one that was preempted.

use std::cell::Cell;
use std::time::{Duration, Instant};

use epochwright_engine::{EpochReport, Input, Lockstep, Monitor};
use nix::time::ClockId;

use crate::Options;
use crate::cluster::{Workload, save};

/// About what a step costs on one busy machine, beyond the engines' own work.
const EXCHANGE: Duration = Duration::from_micros(500);

thread_local! {
    /// When the current step would have begun if the workers ran in parallel, and when this
    /// worker's part began.
    static STEP: Cell<(Duration, Instant)> = Cell::new((Duration::ZERO, Instant::now()));
    /// The thread's CPU time when this worker's part began.
    pub(crate) static CPU_BEFORE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub(crate) fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Linux has this clock").into()
}

struct Clock;

impl Monitor for Clock {
    fn elapsed(&self) -> Duration {
        let (step, part) = STEP.get();
        step + part.elapsed()
    }
}

struct Timed {
    reports: Vec<EpochReport>,
    total: Duration,
    critical: Duration,
    by_worker: Vec<Duration>,
}

fn run(cluster: &mut Lockstep, input: &Input) -> Timed {
    let (mut total, mut critical, mut slowest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let mut each = vec![Duration::ZERO; cluster.engines.len()];
    let last = cluster.engines.len() - 1;
    cluster.before_step = || {
        STEP.set((STEP.get().0, Instant::now()));
        CPU_BEFORE.set(cpu_time());
    };
    let reports = cluster.run_watched(input, |worker, _| {
        let (mut step, part) = STEP.get();
        let took = cpu_time() - CPU_BEFORE.get();
        (total, slowest) = (total + took, slowest.max(took));
        each[worker] += took;
        if worker == last {
            step += slowest + EXCHANGE;
            critical += std::mem::take(&mut slowest);
        }
        STEP.set((step, part));
    });
    Timed { reports, total, critical, by_worker: each }
}

fn measure(workload: Workload, options: &Options) {
    let (name, size, workers) = (workload.name, workload.suite.calls, options.workers);
    let (mut cluster, inputs) =
        workload.prepare(options, || Box::new(Clock), |cluster, input| run(cluster, input).reports);
    let mut epochs = Vec::new();
    for input in inputs {
        epochs.push(run(&mut cluster, &input));
        save(&mut cluster);
    }
    let median = |time: &dyn Fn(&Timed) -> Duration| {
        let mut times = Vec::from_iter(epochs.iter().map(time));
        times.select_nth_unstable(epochs.len() / 2).1.as_secs_f64()
    };
    let by_worker = || (0..workers.into()).map(|at: usize| median(&|epoch| epoch.by_worker[at]));
    let reports = Vec::from_iter(epochs.iter().map(|epoch| &epoch.reports));
    let all_stats = || reports.iter().copied().flatten().map(|report| &report.stats);
    let finished = all_stats().map(|stats| stats.committed + stats.aborted).sum::<u64>() as f64;
    let epochs_to_finish: [u64; 8] =
        std::array::from_fn(|at| all_stats().map(|stats| stats.epochs_to_finish[at]).sum());
    println!(
        "{:20} {:8.1}% {:6.2} {:7.1}% {:6.2} {:7.2} {:6.1}% {:7.2} {:8.2}% {:5} {:8.2} {:12.2} {:8.2} {:9.1}",
        name,
        100.0 * finished / (options.epochs() * size) as f64,
        reports.iter().map(|epoch| f64::from(epoch[0].stats.steps)).sum::<f64>()
            / options.epochs() as f64,
        100.0 * reports.iter().filter(|epoch| epoch[0].stats.steps <= 4).count() as f64
            / options.epochs() as f64,
        all_stats().map(|stats| stats.runs).sum::<u64>() as f64 / finished,
        all_stats().map(|stats| stats.checks).sum::<u64>() as f64 / finished,
        100.0 * all_stats().map(|stats| stats.serial).sum::<u64>() as f64 / finished,
        (1..).zip(epochs_to_finish).map(|(epochs, calls)| epochs * calls).sum::<u64>() as f64
            / finished,
        100.0 * epochs_to_finish[..4].iter().sum::<u64>() as f64 / finished,
        reports.iter().map(|epoch| epoch[0].max_epochs).max().unwrap_or(0),
        median(&|epoch| epoch.total) * 1e6 / size as f64,
        median(&|epoch| epoch.critical) * 1e6 / size as f64,
        by_worker().fold(0.0, f64::max) / by_worker().sum::<f64>() * f64::from(workers),
        median(&|epoch| epoch.critical + EXCHANGE * epoch.reports[0].stats.steps) * 1e3,
    );
}

pub(crate) fn print(workloads: Vec<Workload>, options: &Options) {
    println!(
        "workload              finished  steps  up to 4   runs  checks  serial  epochs   up to 4  most   CPU µs  critical µs  busiest  epoch ms"
    );
    workloads.into_iter().for_each(|workload| measure(workload, options));
}
