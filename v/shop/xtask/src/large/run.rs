//! One run of `bench` on a cluster of its own, with the workers' counters sampled throughout.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use epochwright_infra::Cluster;
use serde_json::Value;
use tempfile::TempDir;

use super::Large;
use super::samples::{Sampler, Samples};

/// Each replica is a sparse file, which takes only what it holds.
const STORE_GIB: u64 = 64;

pub(super) struct Run {
    pub cluster: Cluster,
    /// When the load began, to within a second.
    pub began: Instant,
    bench: Child,
    sampler: Sampler,
    set_up: Duration,
    results: PathBuf,
    /// Declared after the cluster, so that it is dropped later.
    _folder: TempDir,
}

pub(super) struct Finished {
    /// What `bench` printed.
    pub report: Value,
    pub samples: Samples,
    pub set_up: Duration,
    /// When the load began and ended.
    pub span: [SystemTime; 2],
}

/// `settings` go to the nodes' environment.
pub(super) fn start_cluster(
    large: &Large,
    settings: &[(&str, &str)],
) -> anyhow::Result<(Cluster, TempDir)> {
    let (workers, partitions) = (large.workers, large.partitions());
    let mut up = format!("--no-restart --workers {workers} --partitions {partitions}");
    if !large.unreplicated {
        let gib = STORE_GIB.max(3 * partitions * large.partition_mb / 1000);
        up += &format!(" --replicated --store-gib {gib}");
    }
    let (program, folder) = (large.program.as_ref().expect("it was built"), TempDir::new()?);
    let up = Vec::from_iter(up.split(' '));
    Ok((Cluster::start_with(program, folder.path(), &up, settings)?, folder))
}

impl Run {
    /// Returns within a few seconds of the load's start. `settings` go to the nodes' environment.
    pub(super) fn start(
        large: &Large,
        bench: &str,
        settings: &[(&str, &str)],
    ) -> anyhow::Result<Self> {
        let (cluster, folder) = start_cluster(large, settings)?;
        let program = large.program.as_ref().expect("it was built");
        let sampler = Sampler::start(cluster.manifest());

        eprintln!("\n$ larkspur bench {bench}");
        let (mut command, launched) = (Command::new(program), Instant::now());
        command.arg("bench").args(bench.split(' ')).args(["--timeline", "50ms", "--dir"]);
        command.arg(folder.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut bench = command.spawn()?;
        let progress = BufReader::new(bench.stderr.take().expect("it is piped"));
        let mut lines = progress.lines().map_while(Result::ok).inspect(|line| eprintln!("{line}"));
        let seconds =
            |line: String| line.strip_prefix("Calling, ")?.split(' ').next()?.parse().ok();
        let under_way = lines.find_map(seconds).context("the load did not begin")?;
        let began = Instant::now() - Duration::from_secs(under_way);
        std::thread::spawn(move || lines.count());
        let (set_up, results) = (began - launched, large.results.clone());
        Ok(Self { cluster, began, bench, sampler, set_up, results, _folder: folder })
    }

    pub(super) fn finish(self, name: &str) -> anyhow::Result<Finished> {
        let output = self.bench.wait_with_output()?;
        let report = keep_report(&self.results, name, &output)?;
        let figure = |name| report[name].as_f64().with_context(|| format!("no {name} in a report"));
        let began =
            SystemTime::UNIX_EPOCH + Duration::from_secs_f64(figure("started_at_unix_ms")? / 1e3);
        let span = [began, began + Duration::from_secs_f64(figure("duration_s")?)];
        Ok(Finished { report, samples: self.sampler.finish(), set_up: self.set_up, span })
    }
}

/// Appends what `bench` printed to a file, and fails if its check did.
pub(super) fn keep_report(results: &Path, name: &str, output: &Output) -> anyhow::Result<Value> {
    let path = results.join(format!("{name}.jsonl"));
    File::options().create(true).append(true).open(path)?.write_all(&output.stdout)?;
    ensure!(output.status.success(), "`bench` failed");
    Ok(serde_json::from_slice(&output.stdout)?)
}

impl Finished {
    /// How much a counter grew over all workers, in all but the first second of the load, which
    /// still stores the end of the set-up.
    pub(super) fn growth(&self, counter: &str) -> f64 {
        let [began, ended] = self.span;
        self.samples.growths(counter, began + Duration::from_secs(1), ended).sum()
    }
}
