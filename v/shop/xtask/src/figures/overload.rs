//! Goodput and latency beyond capacity.
//!
//! Refused calls are sent again after the load, so that every answer is checked. A run at ten times
//! the capacity therefore takes ten times as long as its load.

use super::TRANSFER;
use super::rig::{Rig, Run};

pub(super) const WORKLOADS: [&str; 6] =
    ["sale", "all-buy", "floor", TRANSFER, "best-available", "mixed"];
const PROBE_SECONDS: u32 = 3;
const CALM_SECONDS: u32 = 3;

/// Offers at `most` so many calls a second. Each run has a fresh cluster.
pub(super) fn measure(
    fresh: &dyn Fn() -> anyhow::Result<Rig>,
    workload: &str,
    most: u64,
    seconds: u32,
) -> anyhow::Result<()> {
    let run = |waves: &str, seconds| {
        fresh()?.bench(&format!("{workload} --defer-refused --waves {waves}"), seconds)
    };
    let mut rate = most / 8;
    let capacity = loop {
        let probe = run(&format!("{rate}:{PROBE_SECONDS}s"), PROBE_SECONDS)?;
        let goodput = goodput(&probe, 1, PROBE_SECONDS - 1);
        if goodput < 0.8 * rate as f64 || rate >= most {
            break goodput;
        }
        rate *= 2;
    };

    let (calm, mut runs) = ((capacity / 2.0) as u64, Vec::new());
    for times in [1.0, 1.2, 2.0, 10.0] {
        let rate = most.min((capacity * times) as u64);
        let waves = format!("{calm}:1s,{rate}:{seconds}s,{calm}:{CALM_SECONDS}s");
        runs.push((rate, run(&waves, 1 + seconds + CALM_SECONDS)?));
    }
    // Beyond that, cheap functions are favoured, so that goodput may be higher still.
    let best = runs[..2].iter().map(|(_, run)| goodput(run, 1, seconds)).fold(0.0, f64::max);
    for (rate, run) in runs {
        let p99 = Vec::from_iter(run.each_second("p99_ms"));
        let (goodput, end) = (goodput(&run, 1, seconds), 1 + seconds as usize);
        let worst = p99[2..end].iter().copied().fold(0.0, f64::max);
        let refused_late: f64 = run.each_second("refused").skip(end + 2).sum();
        println!(
            "{workload} at {rate}/s ({:.1}x): goodput {goodput:.0}/s, {:.0}% of the best; p99 in ms: \
             before {:.0}, first second {:.0}, worst other {worst:.0}, 2 s after {:.0} with \
             {refused_late} refused",
            rate as f64 / best,
            100.0 * goodput / best,
            p99[0],
            p99[1],
            p99[end + 2],
        );
    }
    Ok(())
}

/// Calls a second that were due in these seconds, and got a final reply without being refused.
fn goodput(run: &Run, first: usize, seconds: u32) -> f64 {
    let sum = |figure| run.each_second(figure).skip(first).take(seconds as usize).sum::<f64>();
    (sum("committed") + sum("aborted")) / f64::from(seconds)
}
