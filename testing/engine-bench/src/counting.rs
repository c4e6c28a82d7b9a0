//! Counts the instructions of a call, by running this program again under Callgrind.
//!
//! That is about fifty times slower, so the workloads have fewer entities. The engines' clocks stand
//! still, so no time budget runs out. A count sees neither cache misses nor the kernel.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use epochwright_engine::{Input, Lockstep, Monitor};

use crate::Options;
use crate::cluster::{Workload, save};

pub(crate) struct StoppedClock;

impl Monitor for StoppedClock {
    fn elapsed(&self) -> Duration {
        Duration::ZERO
    }
}

pub(crate) fn print(workloads: &[Workload], options: &Options) -> anyhow::Result<()> {
    let program = std::env::current_exe()?;
    println!(
        "workload             instructions  message bytes  for callgrind_annotate --threshold=100"
    );
    for Workload { name, suite, .. } in workloads {
        let profile = program.with_file_name(format!("{name}.callgrind"));
        let output = Command::new("valgrind")
            .args(["--quiet", "--tool=callgrind", "--zero-before=*counting::counted_epochs*"])
            .arg(format!("--callgrind-out-file={}", profile.display()))
            .arg(&program)
            .args(["counted", name])
            .arg(format!("--workers={}", options.workers))
            .arg(format!("--partitions={}", options.partitions))
            .arg(format!("--shards={}", options.shards))
            .args(options.always_open.then_some("--always-open"))
            .arg(format!("--calls={}", suite.calls))
            .arg(format!("--epochs={}", options.epochs()))
            .output()
            .context("cannot run valgrind")?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let printed = String::from_utf8(output.stdout)?;
        let finished = figure(&printed, "finished:")?;
        let counts = std::fs::read_to_string(&profile)?;
        ensure!(
            counts.contains("counted_epochs"),
            "valgrind found no symbols, so it counted the setup"
        );
        let instructions = figure(&counts, "totals:")? / finished;
        let bytes = figure(&printed, "bytes:")? / finished;
        println!("{name:20} {instructions:12.0} {bytes:14.0}  {}", profile.display());
    }
    Ok(())
}

fn figure(text: &str, label: &str) -> anyhow::Result<f64> {
    let rest = text.lines().find_map(|line| line.strip_prefix(label));
    Ok(rest.with_context(|| format!("no line begins with `{label}`"))?.trim().parse()?)
}

pub(crate) fn run(workload: Workload, options: &Options) -> ! {
    let (mut cluster, inputs) = workload.prepare(options, || Box::new(StoppedClock), Lockstep::run);
    counted_epochs(&mut cluster, &Vec::from_iter(inputs))
}

/// The count begins here. It ends with the process, which therefore frees nothing.
#[inline(never)]
fn counted_epochs(cluster: &mut Lockstep, inputs: &[Input]) -> ! {
    let (mut finished, sent_before) = (0, cluster.sent_bytes);
    for input in inputs {
        finished += cluster.run(input)[0].finished;
        save(cluster);
    }
    println!("finished: {finished}\nbytes: {}", cluster.sent_bytes - sent_before);
    std::process::exit(0)
}
