//! Runs an application's workloads on a cluster of engines in one thread, and prints a row for each.
//!
//! The critical path is the sum, over an epoch's steps, of the slowest worker's time in that step:
//! what the epoch would take with a core for each worker and a network that costs nothing. The last
//! column adds [`EXCHANGE`] for each step. The busiest worker's time is given as a multiple of the
//! mean. Times are those of the median epoch.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_engine::testing::SeededRng;
use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, EpochReport, GatewayId, Input, Lockstep,
    Monitor, Placement, Request,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPOCHS: u64 = 200;
/// About what a step costs on one busy machine, beyond the engines' own work.
const EXCHANGE: Duration = Duration::from_micros(500);
/// Entity, key, function and arguments.
pub(crate) type Line = (&'static str, String, &'static str, String);

type MakeCall = dyn FnMut(u64, &mut SeededRng) -> Line;

pub(crate) struct Workload {
    pub(crate) name: &'static str,
    pub(crate) setup: Box<dyn Iterator<Item = Line>>,
    /// Makes the n-th call.
    pub(crate) call: Box<MakeCall>,
}

thread_local! {
    /// When the current step would have begun if the workers ran in parallel, and when this
    /// worker's part began.
    static STEP: Cell<(Duration, Instant)> = Cell::new((Duration::ZERO, Instant::now()));
}

struct Clock;

impl Monitor for Clock {
    fn elapsed(&self) -> Duration {
        let (step, part) = STEP.get();
        step + part.elapsed()
    }
}

fn input(lines: &[Line], ids: &mut impl Iterator<Item = u64>) -> Input {
    let mut writers: Vec<_> = (0..8).map(|_| BatchWriter::new(GatewayId(0))).collect();
    for (n, ((entity, key, function, arguments), ticket)) in lines.iter().zip(ids).enumerate() {
        let action = Action::Run(Call { entity, key, function, arguments: arguments.as_bytes() });
        writers[n % 8].push(&Request { ticket, id: &format!("request-{ticket}"), action });
    }
    let batch = |writer: BatchWriter| vec![Batch::verify(writer.finish().into()).unwrap()];
    Input { shards: writers.into_iter().map(batch).collect(), ..Input::default() }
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
    STEP.set((STEP.get().0, Instant::now()));
    let reports = cluster.run_watched(input, |worker, _| {
        let (mut step, part) = STEP.get();
        let took = part.elapsed();
        (total, slowest) = (total + took, slowest.max(took));
        each[worker] += took;
        if worker == last {
            step += slowest + EXCHANGE;
            critical += std::mem::take(&mut slowest);
        }
        STEP.set((step, Instant::now()));
    });
    Timed { reports, total, critical, by_worker: each }
}

fn measure(application: &Arc<dyn Application>, mut workload: Workload, workers: u16, size: u64) {
    let placement = Placement::even(1024, workers);
    let mut cluster = Lockstep::new(application, &placement, || Box::new(Clock));
    let (ids, rng) = (&mut (0..), &mut SeededRng(1));
    let mut setup = workload.setup.peekable();
    while let Some(function) = setup.peek().map(|line| line.2) {
        let alike = std::iter::from_fn(|| setup.next_if(|line| line.2 == function));
        let lines = Vec::from_iter(alike.take(2_000));
        let mut deferred = run(&mut cluster, &input(&lines, ids)).reports[0].deferred;
        while deferred > 0 {
            deferred = run(&mut cluster, &input(&[], ids)).reports[0].deferred;
        }
    }

    let mut epochs = Vec::new();
    for epoch in 0..EPOCHS {
        let lines: Vec<_> = (0..size).map(|n| (workload.call)(epoch * size + n, rng)).collect();
        if epoch % 10 == 0 {
            for engine in &mut cluster.engines {
                engine.checkpoint(cluster.epoch);
                engine.release(cluster.epoch);
            }
        }
        epochs.push(run(&mut cluster, &input(&lines, ids)));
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
        workload.name,
        100.0 * finished / (EPOCHS * size) as f64,
        reports.iter().map(|epoch| f64::from(epoch[0].stats.steps)).sum::<f64>() / EPOCHS as f64,
        100.0 * reports.iter().filter(|epoch| epoch[0].stats.steps <= 4).count() as f64
            / EPOCHS as f64,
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

/// `workloads` is told how many calls will be made.
pub(crate) fn main(application: impl Application + 'static, workloads: fn(u64) -> Vec<Workload>) {
    let application: Arc<dyn Application> = Arc::new(application);
    let arguments: Vec<_> =
        std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let workers = arguments.first().map_or(8, |n| n.parse().expect("a number of workers"));
    let size = arguments.get(1).map_or(2_500, |n| n.parse().expect("a number of calls"));
    println!(
        "workload              finished  steps  up to 4   runs  checks  serial  epochs   up to 4  most   CPU µs  critical µs  busiest  epoch ms"
    );
    for workload in workloads(EPOCHS * size) {
        if arguments.get(2).is_none_or(|name| name.split(',').any(|name| workload.name == name)) {
            measure(&application, workload, workers, size);
        }
    }
}
