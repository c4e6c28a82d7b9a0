//! Finds what sets an epoch's critical path, which is the sum of each step's slowest worker.
//!
//! Among a thousand workers, the machine disturbs one in nearly every step. So the same epochs run
//! several times, with stopped clocks, and each worker's step counts with its shortest time. What the
//! engine itself does now and then, such as growing a table, comes in every run and so stays.

use std::time::Duration;

use epochwright_engine::Lockstep;

use crate::Options;
use crate::cluster::{Workload, save};
use crate::counting::StoppedClock;
use crate::timing::{CPU_BEFORE, cpu_time};

const RUNS: usize = 3;

/// For each epoch, every worker's time in the first step, then in the second, and so on.
fn run(workload: Workload, options: &Options) -> Vec<Vec<Duration>> {
    let (mut cluster, inputs) = workload.prepare(options, || Box::new(StoppedClock), Lockstep::run);
    cluster.before_step = || CPU_BEFORE.set(cpu_time());
    Vec::from_iter(inputs.map(|input| {
        let mut times = Vec::new();
        cluster.run_watched(&input, |_, _| times.push(cpu_time() - CPU_BEFORE.get()));
        save(&mut cluster);
        times
    }))
}

pub(crate) fn print(workload: impl Fn() -> Workload, options: &Options) {
    let (first, workers) = (workload(), usize::from(options.workers));
    let (name, calls) = (first.name, first.suite.calls as f64);
    let mut epochs = run(first, options);
    for _ in 1..RUNS {
        for (shortest, times) in epochs.iter_mut().zip(run(workload(), options)) {
            assert_eq!(shortest.len(), times.len(), "two runs took different steps");
            shortest.iter_mut().zip(times).for_each(|(least, time)| *least = time.min(*least));
        }
    }
    let micros = |time: Duration| time.as_secs_f64() * 1e6 / epochs.len() as f64;
    let (mut means, mut path) = (0.0, 0.0);
    println!("{name:20}    mean µs  slowest µs");
    for step in 0..epochs.iter().map(|times| times.len() / workers).max().unwrap_or(0) {
        let each = || epochs.iter().filter_map(|times| times.chunks(workers).nth(step));
        let mean = micros(each().flatten().sum()) / workers as f64;
        let slowest = micros(each().filter_map(|times| times.iter().max()).sum());
        println!("step {:<15} {mean:10.1} {slowest:11.1}", step + 1);
        (means, path) = (means + mean, path + slowest);
    }
    println!("{:20} {means:10.1} {path:11.1}", "an epoch");
    println!("{:20} {:10.4} {:11.4}", "a call", means / calls, path / calls);
}
