//! Each worker's metrics, read a few times a second.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use epochwright_local::{Manifest, Process, Role};

pub(super) const COMMITTED: &str = r#"requests_total{outcome="committed"}"#;
pub(super) const SNAPSHOTS: &str = "snapshot_seconds_count";
pub(super) const SNAPSHOT_BYTES: &str = "snapshot_bytes_total";
pub(super) const COMPACTED_BYTES: &str = "compacted_bytes_total";
pub(super) const MEMORY_BYTES: &str = "memory_bytes";
pub(super) const LIVE_BYTES: &str = "live_bytes";
pub(super) const REPLY_BYTES: &str = "reply_bytes";
pub(super) const OLD_IDS: &str = "old_ids";
pub(super) const FETCHES: &str = "value_fetch_seconds_count";
pub(super) const STORE_BYTES: &str = "store_bytes";
/// Not a metric, but the kernel's count for the worker's first process.
pub(super) const CPU_SECONDS: &str = "cpu_seconds";

const PERIOD: Duration = Duration::from_millis(250);
const TICKS_IN_A_SECOND: f64 = 100.0;

/// One worker's figures by name. It is empty if the worker did not answer.
pub(super) type Figures = BTreeMap<String, f64>;

/// The samples in order of time, each with the figures of every worker.
pub(super) struct Samples(Vec<(SystemTime, Vec<Figures>)>);

pub(super) struct Sampler {
    running: mpsc::Sender<()>,
    thread: JoinHandle<Samples>,
}

impl Sampler {
    pub(super) fn start(manifest: &Manifest) -> Self {
        let workers = Vec::from_iter(manifest.with_role(Role::Worker).cloned());
        let (running, stop) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let mut samples = Vec::new();
            while stop.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                let figures = workers.iter().map(|worker| read(worker).unwrap_or_default());
                samples.push((SystemTime::now(), figures.collect()));
            }
            Samples(samples)
        });
        Self { running, thread }
    }

    pub(super) fn finish(self) -> Samples {
        drop(self.running);
        self.thread.join().expect("the sampler panicked")
    }
}

impl Samples {
    /// How much a counter grew on each worker.
    pub(super) fn growths(
        &self,
        counter: &str,
        from: SystemTime,
        to: SystemTime,
    ) -> impl Iterator<Item = f64> {
        let value = move |figures: &Figures| figures.get(counter).copied().unwrap_or(0.0);
        self.at(from)
            .iter()
            .zip(self.at(to))
            .map(move |(old, new)| (value(new) - value(old)).max(0.0))
    }

    pub(super) fn sum(&self, gauge: &str, time: SystemTime) -> f64 {
        self.at(time).iter().filter_map(|figures| figures.get(gauge)).sum()
    }

    fn at(&self, time: SystemTime) -> &[Figures] {
        &self.0[self.0.partition_point(|(at, _)| *at <= time).saturating_sub(1)].1
    }
}

pub(super) fn get(url: &str) -> Option<String> {
    epochwright_infra::get(url, Duration::from_secs(2)).ok()
}

pub(super) fn read(worker: &Process) -> Option<Figures> {
    let page = get(worker.metrics.as_ref()?)?;
    let figures = page.lines().filter(|line| !line.contains("_bucket")).filter_map(|line| {
        let (name, value) = line.strip_prefix("epochwright_worker_")?.rsplit_once(' ')?;
        Some((name.to_owned(), value.parse().ok()?))
    });
    let cpu = cpu_seconds(worker.pid).map(|time| (CPU_SECONDS.into(), time));
    Some(figures.chain(cpu).collect())
}

fn cpu_seconds(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: Option<f64> = user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks? / TICKS_IN_A_SECOND)
}
