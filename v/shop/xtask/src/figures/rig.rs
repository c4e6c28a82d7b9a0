//! A throwaway cluster, and what its metrics and processes say while a load runs on it.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use epochwright_infra::Cluster;
use epochwright_local::Role;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

const PROGRAM: &str = "target/release/larkspur";
const SAMPLE_GAP: Duration = Duration::from_millis(500);
const IDLE: Duration = Duration::from_secs(10);
const FROZEN: Duration = Duration::from_secs(10);
// The units of /proc/PID/stat.
const TICKS_A_SECOND: f64 = 100.0;
const PAGE_BYTES: f64 = 4096.0;

pub(super) struct Rig {
    cluster: Cluster,
    folder: TempDir,
    results: PathBuf,
}

/// With the name of its victim.
#[derive(Clone, Copy)]
pub(super) enum Fault {
    Kill(&'static str),
    Freeze(&'static str),
}

/// A `bench` process, which ends when this is dropped.
pub(super) struct Load(Child);

/// A checked run: its report, and the cluster at about the start and the end of its load.
pub(super) struct Run {
    report: Value,
    usage: Usage,
}

/// Every metric, summed over the nodes, and each role's CPU time and memory.
#[derive(Clone)]
struct Sample {
    unix_seconds: f64,
    values: BTreeMap<String, f64>,
}

/// At least one sample, oldest first.
pub(super) struct Usage(Vec<Sample>);

impl Rig {
    pub(super) fn start(up: &str, results: &Path) -> anyhow::Result<Self> {
        let folder = tempfile::tempdir()?;
        let options: Vec<_> = up.split_whitespace().collect();
        let cluster = Cluster::start(&fs::canonicalize(PROGRAM)?, folder.path(), &options)?;
        Ok(Self { cluster, folder, results: results.into() })
    }

    pub(super) fn bench(&self, arguments: &str, seconds: u32) -> anyhow::Result<Run> {
        self.bench_with(arguments, seconds, None)
    }

    /// Injects `fault` half way through the load. The usage then covers the time before the fault.
    pub(super) fn bench_with(
        &self,
        arguments: &str,
        seconds: u32,
        fault: Option<Fault>,
    ) -> anyhow::Result<Run> {
        let (mut json, progress) = (tempfile::tempfile()?, NamedTempFile::new()?);
        let mut command = self.command(arguments, seconds);
        let mut load = Load(command.stdout(json.try_clone()?).stderr(progress.reopen()?).spawn()?);
        let mut samples = Vec::new();
        while load.0.try_wait()?.is_none() {
            samples.push(self.sample()?);
            sleep(SAMPLE_GAP);
            if let Some(fault) = fault
                && seconds_of_load(&fs::read_to_string(&progress)?) >= Some(seconds / 2)
            {
                match fault {
                    Fault::Kill(victim) => self.cluster.kill(victim)?,
                    Fault::Freeze(victim) => {
                        self.cluster.freeze(victim)?;
                        sleep(FROZEN);
                        self.cluster.thaw(victim)?;
                    }
                }
                break;
            }
        }
        ensure!(
            load.0.wait()?.success(),
            "`bench {arguments}` failed:\n{}",
            fs::read_to_string(&progress)?
        );
        let json = reread(&mut json)?;
        File::options()
            .create(true)
            .append(true)
            .open(&self.results)?
            .write_all(json.as_bytes())?;

        let report: Value = serde_json::from_str(&json)?;
        let start = number(&report["started_at_unix_ms"]) / 1000.0;
        samples.retain(|sample| (start..start + f64::from(seconds)).contains(&sample.unix_seconds));
        ensure!(!samples.is_empty(), "the run was too short to sample; raise --seconds");
        Ok(Run { report, usage: Usage(samples) })
    }

    /// Starts a load that is not timed. Its check counts only if it is finished.
    pub(super) fn disturb(&self, arguments: &str, seconds: u32) -> anyhow::Result<Load> {
        let mut command = self.command(arguments, seconds);
        Ok(Load(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    pub(super) fn idle(&self) -> anyhow::Result<Usage> {
        let before = self.sample()?;
        sleep(IDLE);
        Ok(Usage(vec![before, self.sample()?]))
    }

    fn command(&self, arguments: &str, seconds: u32) -> Command {
        let mut command = Command::new(PROGRAM);
        command.arg("bench").args(arguments.split_whitespace());
        command.args(["--timeline", "1s", "--duration", &format!("{seconds}s"), "--dir"]);
        command.arg(self.folder.path());
        command
    }

    fn sample(&self) -> anyhow::Result<Sample> {
        let mut values = BTreeMap::new();
        let mut add = |name: &str, value: f64| *values.entry(name.to_owned()).or_default() += value;
        for process in &self.cluster.manifest().processes {
            let stat = fs::read_to_string(format!("/proc/{}/stat", process.pid));
            let stat = stat.with_context(|| format!("{} has died", process.name))?;
            let fields = stat.rsplit(')').next().into_iter().flat_map(str::split_whitespace);
            let fields: Vec<f64> = fields.map(|field| field.parse().unwrap_or(0.0)).collect();
            let role = process.role;
            add(&format!("{role:?} seconds"), (fields[11] + fields[12]) / TICKS_A_SECOND);
            add(&format!("{role:?} bytes"), fields[21] * PAGE_BYTES);

            let Some(url) = &process.metrics else { continue };
            let page = epochwright_infra::get(url, Duration::from_secs(60))?;
            for (name, value) in page.lines().filter_map(|line| line.rsplit_once(' ')) {
                if let (Some(name), Ok(value)) = (name.strip_prefix("epochwright_"), value.parse())
                {
                    add(name, value);
                }
            }
        }
        Ok(Sample { unix_seconds: SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64(), values })
    }
}

impl Load {
    pub(super) fn finish(mut self) -> anyhow::Result<()> {
        ensure!(self.0.wait()?.success(), "the load failed, or its check did");
        Ok(())
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Run {
    pub(super) fn p99_ms(&self) -> f64 {
        number(&self.report["committed"]["p99_ms"])
    }

    /// In Unix seconds.
    pub(super) fn started_at(&self) -> f64 {
        number(&self.report["started_at_unix_ms"]) / 1000.0
    }

    pub(super) fn longest_gap_ms(&self) -> f64 {
        number(&self.report["committed"]["longest_gap_ms"])
    }

    pub(super) fn retried(&self) -> u64 {
        (number(&self.report["refused"]) + number(&self.report["lost"])) as u64
    }

    pub(super) fn reads(&self) -> String {
        let [p50, p99, p999, worst] = ["p50_ms", "p99_ms", "p999_ms", "worst_second_p99_ms"]
            .map(|figure| number(&self.report["reads"][figure]));
        let retried = &self.report["reads_retried"];
        format!(
            "p50 {p50:.1} p99 {p99:.0} p99.9 {p999:.0} worst second {worst:.0} ms, {retried} retried"
        )
    }

    /// From when each hold should have lapsed until a reader had its event.
    pub(super) fn lateness(&self) -> String {
        let holds = &self.report["check"]["holds"];
        let [p50, p99, max] =
            ["p50", "p99", "max"].map(|figure| number(&holds[format!("lateness_{figure}_ms")]));
        format!("{} timers, late by p50 {p50:.0} p99 {p99:.0} at most {max:.0} ms", holds["lapsed"])
    }

    pub(super) fn each_second(&self, figure: &'static str) -> impl Iterator<Item = f64> {
        let seconds = self.report["timeline"].as_array().into_iter().flatten();
        seconds.map(move |second| number(&second[figure]))
    }
}

impl Usage {
    fn growth(&self, name: &str) -> f64 {
        let value = |sample: &Sample| sample.values.get(name).copied().unwrap_or(0.0);
        value(&self.0[self.0.len() - 1]) - value(&self.0[0])
    }

    fn mean(&self, histogram: &str) -> f64 {
        self.growth(&format!("{histogram}_sum")) / self.growth(&format!("{histogram}_count"))
    }

    fn cores(&self, roles: &[Role]) -> f64 {
        let seconds: f64 = roles.iter().map(|role| self.growth(&format!("{role:?} seconds"))).sum();
        seconds / (self.0[self.0.len() - 1].unix_seconds - self.0[0].unix_seconds)
    }

    fn peak_gigabytes(&self, role: Role) -> f64 {
        let bytes = self.0.iter().map(|sample| sample.values[&format!("{role:?} bytes")]);
        bytes.fold(0.0, f64::max) / 1e9
    }

    /// The share of transactions that took more than two epochs.
    fn late_percent(&self) -> f64 {
        let finished = ["1", "2", "3", "4", "5", "6", "7", "8+"]
            .map(|epochs| self.growth(&format!("worker_finished_total{{epochs=\"{epochs}\"}}")));
        100.0 * finished[2..].iter().sum::<f64>() / finished.iter().sum::<f64>()
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { report, usage } = self;
        let [p50, p99, p999, worst] = ["p50_ms", "p99_ms", "p999_ms", "worst_second_p99_ms"]
            .map(|figure| number(&report["committed"][figure]));
        let (rate, retried) = (&report["rate"], self.retried());
        let lag = number(&report["lag"]["p99_ms"]);
        let (steps, late) = (usage.mean("worker_epoch_steps"), usage.late_percent());
        let epoch = 1000.0 * usage.mean("worker_epoch_seconds");
        let append = 1000.0 * usage.mean("gateway_append_duration_seconds");
        write!(
            f,
            "{rate}/s: p50 {p50:.1} p99 {p99:.0} p99.9 {p999:.0} worst second {worst:.0} ms, \
             {retried} retried; lag {lag:.0}, append {append:.1} ms, epoch {epoch:.1} ms of {steps:.1} steps, \
             {late:.3}% over 2 epochs; {usage}"
        )?;
        let Some(stages) = report["breakdown"]["stages"].as_array() else { return Ok(()) };
        let [steps, epochs] = ["share_within_4_steps", "share_within_4_epochs"]
            .map(|share| 100.0 * number(&report["breakdown"]["epochs"][share]));
        write!(
            f,
            "\n  {steps:.1}% of epochs within 4 steps, {epochs:.3}% finished within 4 epochs; mean ms:"
        )?;
        stages.iter().filter(|stage| number(&stage["mean_ms"]) >= 0.05).try_for_each(|stage| {
            let name = stage["name"].as_str().unwrap_or_default();
            write!(f, " {name} {:.1}", number(&stage["mean_ms"]))
        })
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (workers, gateways) = (self.cores(&[Role::Worker]), self.cores(&[Role::Gateway]));
        let (log, store) = (self.cores(&[Role::Log]), self.cores(&[Role::Store, Role::Support]));
        write!(f, "cores/GB: workers {workers:.2}/{:.1}", self.peak_gigabytes(Role::Worker))?;
        write!(f, " gateways {gateways:.2}/{:.1}", self.peak_gigabytes(Role::Gateway))?;
        write!(f, " log {log:.2} store {store:.2}")
    }
}

/// From the last line such as `Calling, 12 s: ...`.
fn seconds_of_load(progress: &str) -> Option<u32> {
    progress.rsplit_once("Calling, ")?.1.split_once(" s:")?.0.parse().ok()
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(f64::NAN)
}

fn reread(file: &mut File) -> std::io::Result<String> {
    let mut text = String::new();
    file.rewind()?;
    file.read_to_string(&mut text).map(|_| text)
}
