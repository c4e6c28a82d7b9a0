//! Runs the benchmark, and gathers the recording.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_cluster::Trace;
use epochwright_local::{Manifest, Role, http_client};
use reqwest::blocking::Client;

use crate::analysis::Timeline;
use crate::limit::{self, Node, Route};
use crate::recording::{Machine, Recording};

/// How often each worker is asked for its records. It stops tracing after ten seconds without a request.
const TRACE_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Run {
    /// The folder of a cluster on this machine
    #[arg(long, conflicts_with_all = ["log", "gateways", "workers"], required_unless_present = "workers")]
    dir: Option<PathBuf>,
    /// The machines of the log. Each of these hosts, and of the next, must run `node`
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    log: Vec<String>,
    /// The machines of the gateways
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    gateways: Vec<String>,
    /// The machines of the workers, as they advertise them
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', requires_all = ["log", "gateways"])]
    workers: Vec<String>,
    /// The port on which `node` listens
    #[arg(long, default_value_t = 7700)]
    node_port: u16,
    /// The port of each machine's first worker's `--metrics-listen`. Its other workers have the next ones
    #[arg(long, default_value_t = 7600)]
    metrics_port: u16,
    /// The number of workers on each machine
    #[arg(long, default_value_t = 8)]
    workers_each: u16,
    /// Calls a second, for the limit, and for the benchmark unless it has `--waves`
    #[arg(long, default_value_t = 250_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long the benchmark's load lasts
    #[arg(long, default_value = "30s")]
    duration: humantime::Duration,
    /// How long each measurement of the limit lasts, and the rest between the set-up and the load
    #[arg(long, default_value = "5s")]
    limit_for: humantime::Duration,
    /// Trace only this part of the load, such as 140s-170s. A minute's trace takes about 80 MB
    #[arg(long, value_name = "FROM-TO", value_parser = part_of_load)]
    trace: Option<Range<Duration>>,
    /// Leave the workers untraced, as a build from before the trace needs
    #[arg(long, conflicts_with = "trace")]
    no_trace: bool,
    /// Keep the recording in this file, for `report`, and the benchmark's own report in FILE.json
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Such as `larkspur bench sale --dir DIR`, without a rate or a duration
    #[arg(last = true, required = true, value_name = "BENCHMARK")]
    bench: Vec<String>,
}

fn part_of_load(text: &str) -> anyhow::Result<Range<Duration>> {
    let (from, to) = text.split_once('-').context("write it like 140s-170s")?;
    Ok(humantime::parse_duration(from)?..humantime::parse_duration(to)?)
}

/// Where to find each thing that is measured.
struct Addresses {
    route: Route,
    /// Each machine's name, role and node.
    machines: Vec<(String, &'static str, String)>,
    traces: Vec<String>,
}

/// Ends the benchmark if the measurement fails first.
struct Benchmark(Child);

impl Drop for Benchmark {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

impl Run {
    pub(crate) fn record(&self) -> anyhow::Result<Recording> {
        let mut addresses = self.addresses()?;
        if self.no_trace {
            addresses.traces.clear();
        }
        let limit = |route| limit::measure(route, self.rate.into(), *self.limit_for);
        let client = http_client(TRACE_EVERY * 5);
        // A set-up can take many minutes, so a wrong address must fail before it.
        addresses.traces.iter().try_for_each(|url| take_trace(&client, url).map(drop))?;
        // Right after the set-up, the cluster is still storing it, which would make the limit too high.
        let before = limit(&addresses.route)?;
        let mut bench = self.set_up()?;
        thread::sleep(*self.limit_for);

        let traced = self.trace.clone().unwrap_or(Duration::ZERO..*self.duration);
        let start_load = || drop(bench.0.stdin.take());
        let mut recording = watch(&client, &addresses, start_load, *self.duration, traced);
        recording.bench = std::io::read_to_string(bench.0.stdout.take().expect("it is piped"))?;
        let status = bench.0.wait()?;
        ensure!(!recording.bench.is_empty(), "the benchmark ended with {status}");
        if let Some(file) = self.save.as_ref().map(|it| it.with_added_extension("json")) {
            std::fs::write(&file, &recording.bench)
                .with_context(|| format!("cannot write {}", file.display()))?;
        }

        recording.limits.push(("before".into(), before));
        // A run with faults may have cost a machine, and its other figures are still of use.
        let mut after = |name: String, route| match limit(route) {
            Ok(latency) => recording.limits.push((name, latency)),
            Err(error) => eprintln!("{error:#}"),
        };
        after("after".into(), &addresses.route);
        let owners =
            Timeline::new(&recording.traces).map(|it| it.last_owners()).unwrap_or_default();
        let workers = self.workers.iter().filter(|host| owners.contains(host));
        let workers = Vec::from_iter(workers.map(|host| format!("{host}:{}", self.node_port)));
        let narrow = Route { workers, ..addresses.route.clone() };
        if (1..self.workers.len()).contains(&narrow.workers.len()) {
            after(format!("then on the last {} owners alone", narrow.workers.len()), &narrow);
        }
        self.save.iter().try_for_each(|file| recording.write(file))?;
        Ok(recording)
    }

    fn addresses(&self) -> anyhow::Result<Addresses> {
        if let Some(dir) = &self.dir {
            let manifest = Manifest::running(dir)?;
            let nodes =
                |count| (0..count).map(|_| Node::on_loopback(dir)).collect::<Result<_, _>>();
            let gateways = nodes(manifest.gateways.len())?;
            let route = Route { gateways, workers: nodes(1)?, replicas: nodes(3)? };
            let workers = manifest.processes.iter().filter(|it| it.role == Role::Worker);
            let traces =
                workers.filter_map(|it| Some(it.metrics.as_ref()?.replace("/metrics", "/trace")));
            let machines = vec![("this machine".into(), "all", route.workers[0].clone())];
            return Ok(Addresses { route, machines, traces: traces.collect() });
        }
        let node = |host: &String| format!("{host}:{}", self.node_port);
        let roles = [("log", &self.log), ("gateway", &self.gateways), ("worker", &self.workers)];
        let [replicas, gateways, workers] =
            roles.map(|(_, hosts)| hosts.iter().map(node).collect());
        let machines = roles
            .iter()
            .flat_map(|(role, hosts)| hosts.iter().map(|it| (it.clone(), *role, node(it))));
        // If its host takes time from this machine, every call seems slower.
        let own = ("this machine".into(), "load", Node::on_loopback(&std::env::temp_dir())?);
        let ports = self.metrics_port..self.metrics_port.saturating_add(self.workers_each);
        let traces = self
            .workers
            .iter()
            .flat_map(|host| ports.clone().map(move |port| format!("http://{host}:{port}/trace")));
        Ok(Addresses {
            route: Route { gateways, workers, replicas },
            machines: machines.chain([own]).collect(),
            traces: traces.collect(),
        })
    }

    /// Returns once the benchmark has made its entities. Closing its input starts the load.
    fn set_up(&self) -> anyhow::Result<Benchmark> {
        let mut command = Command::new(&self.bench[0]);
        command.args(&self.bench[1..]).arg("--start-on-input");
        command.arg(format!("--duration={}", self.duration));
        let has = |flag| self.bench.iter().any(|it| it.starts_with(flag));
        if !has("--waves") {
            command.arg(format!("--rate={}", self.rate));
        }
        if !has("--timeline") {
            command.arg("--timeline=100ms");
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let spawned = command.spawn().with_context(|| format!("cannot run {}", self.bench[0]));
        let mut bench = Benchmark(spawned?);
        let lines = BufReader::new(bench.0.stderr.take().expect("it is piped")).lines();
        let mut lines = lines.map_while(Result::ok).inspect(|line| eprintln!("{line}"));
        ensure!(lines.any(|line| line == "Ready."), "the benchmark ended before its load began");
        thread::spawn(|| lines.for_each(drop));
        Ok(bench)
    }
}

fn take_trace(client: &Client, url: &str) -> anyhow::Result<Trace> {
    let take =
        || anyhow::Ok(Trace::decode(&client.post(url).send()?.error_for_status()?.bytes()?)?);
    take().with_context(|| format!("cannot trace {url}; --no-trace does without"))
}

/// Starts the load, and gathers counters for its `length` and traces for the part of it that is `traced`.
/// A machine that does not answer leaves a gap.
fn watch(
    client: &Client,
    addresses: &Addresses,
    start_load: impl FnOnce(),
    length: Duration,
    traced: Range<Duration>,
) -> Recording {
    let take = |url: &str| take_trace(client, url).inspect_err(|it| eprintln!("{it:#}")).ok();
    // Clocks that no frame ties together are aligned by the starts of their traces.
    let start_traces = || drop(each_at_once(&addresses.traces, |_, url| take(url)));
    if traced.start.is_zero() {
        start_traces();
    }
    start_load();
    let start = Instant::now();
    let follow = |place: usize, url: &String| {
        // The workers take turns, so that their traces make no burst on the network.
        let mut pause = TRACE_EVERY * place as u32 / addresses.traces.len() as u32;
        let mut whole = Trace::default();
        while let Some(left) = traced.end.min(length).checked_sub(start.elapsed()) {
            thread::sleep(pause.min(left));
            pause = TRACE_EVERY;
            if let Some(mut more) = take(url) {
                whole.records.append(&mut more.records);
                (whole.worker, whole.machine) = (more.worker, more.machine);
            }
        }
        whole
    };
    let count = |_, (name, role, node): &(String, &str, String)| {
        let (mut counters, is_done) = (Vec::new(), || start.elapsed() >= length);
        while !is_done() {
            match limit::watch_counters(node, is_done) {
                Ok(more) => counters.extend(more),
                Err(_) => thread::sleep(TRACE_EVERY),
            }
        }
        (name.clone(), Machine { role: (*role).into(), counters })
    };
    thread::scope(|scope| {
        let machines = scope.spawn(|| each_at_once(&addresses.machines, count));
        if !traced.start.is_zero() {
            thread::sleep(traced.start.min(length));
            start_traces();
        }
        Recording {
            traces: each_at_once(&addresses.traces, follow),
            machines: BTreeMap::from_iter(machines.join().expect("a watcher does not panic")),
            ..Recording::default()
        }
    })
}

/// Does the work for each item and its place, on a thread of its own.
fn each_at_once<T: Sync, R: Send>(items: &[T], work: impl Fn(usize, &T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let (items, work) = (items.iter().enumerate(), &work);
        let threads = Vec::from_iter(items.map(|(place, it)| scope.spawn(move || work(place, it))));
        threads.into_iter().map(|it| it.join().expect("a watcher does not panic")).collect()
    })
}
