//! A sale on many workers while the store misbehaves for minutes, and then a crash of all workers.
//!
//!     cargo bench -p larkspur --bench slow_store -- --dir /tmp/slow-store
//!
//! It takes about twelve minutes, and needs eight idle cores. It fails unless commits go on throughout, no worker is evicted
//! for the store, commits resume within 30 s of the crash, and the sale passes its check. The nodes' logs stay in the folder.

#[allow(dead_code)]
#[path = "../tests/cluster/slow_s3.rs"]
mod slow_s3;

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use clap::{Parser, ValueEnum};
use epochwright_local::{Interrupt, wait_until};
use humantime::{format_rfc3339_millis, parse_duration};
use larkspur_bench::{Options, Phase, Workload};

use crate::slow_s3::SlowS3;

const PROMISED: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Args {
    /// A new folder for the cluster
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_larkspur"))]
    program: PathBuf,
    /// The first of the nodes' ports
    #[arg(long, default_value_t = 7400)]
    port: u16,
    #[arg(long, default_value_t = 24)]
    workers: u16,
    /// Calls a second
    #[arg(long, default_value_t = 5000)]
    rate: u64,
    #[arg(long, default_value = "slow-names")]
    fault: Fault,
    /// How long the fault lasts before the crash
    #[arg(long, default_value = "10m", value_parser = parse_duration)]
    duration: Duration,
    /// How long it lasts after the crash. The 30 s count from its end
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    after_crash: Duration,
    /// How long the cluster stays up after a failed check of the sale, so that its calls can be looked up
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    keep: Duration,
    /// Cargo passes it.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    /// A tenth of the names, and all listings, take 10 to 40 s
    SlowNames,
    /// The same, but a listing takes half an hour, as one of many pages would
    SlowListings,
    /// Each worker gets no answers for half of the time, in stretches of seconds, and nor does any listing
    Starved,
}

fn slow_names(_: usize, name: &str) -> Duration {
    let mut hash = DefaultHasher::new();
    name.hash(&mut hash);
    let is_slow = name.is_empty() || hash.finish().is_multiple_of(10);
    Duration::from_millis(if is_slow { rand::random_range(10_000..=40_000) } else { 0 })
}

fn slow_listings(endpoint: usize, name: &str) -> Duration {
    if name.is_empty() { Duration::from_secs(1800) } else { slow_names(endpoint, name) }
}

fn starved(endpoint: usize, name: &str) -> Duration {
    let (mut hash, now) =
        (DefaultHasher::new(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    (endpoint, (now.as_secs() + endpoint as u64) / 4).hash(&mut hash);
    Duration::from_secs(if name.is_empty() || hash.finish().is_multiple_of(2) { 600 } else { 0 })
}

/// Three replicas of the log, three coordinators, two gateways and the workers. `up` cannot use another store.
struct Nodes<'a> {
    args: &'a Args,
    /// Each worker has an endpoint of its own.
    s3: &'a SlowS3,
    services: Vec<Child>,
    workers: Vec<Child>,
}

impl<'a> Nodes<'a> {
    const LOGS: [u16; 3] = [2, 3, 4];
    const COORDINATORS: [u16; 3] = [5, 6, 7];
    const GATEWAYS: [u16; 2] = [0, 1];

    fn start(args: &'a Args, s3: &'a SlowS3) -> anyhow::Result<Self> {
        let mut nodes = Self { args, s3, services: Vec::new(), workers: Vec::new() };
        let (replicas, workers) = (nodes.addresses(&Self::LOGS), args.workers.to_string());
        for place in Self::LOGS {
            let options = ["--replicas", &replicas, "--dir", &format!("log-{place}")];
            nodes.services.push(nodes.spawn("log", place, &options)?);
        }
        for place in Self::COORDINATORS {
            let options = ["--log", &nodes.log(), "--expect-workers", &workers];
            nodes.services.push(nodes.spawn("coordinator", place, &options)?);
        }
        for place in Self::GATEWAYS {
            let options = ["--log", &nodes.log(), "--store", &s3.address(0)];
            nodes.services.push(nodes.spawn("gateway", place, &options)?);
        }
        nodes.start_workers()?;
        Ok(nodes)
    }

    /// Each gets an empty folder.
    fn start_workers(&mut self) -> anyhow::Result<()> {
        for (endpoint, place) in (0..self.args.workers.into()).zip((8..).step_by(2)) {
            let name = format!("worker-{place}");
            _ = fs::remove_dir_all(self.args.dir.join(&name));
            #[rustfmt::skip]
            let options = [
                "--name", &name, "--data-dir", &name, "--log", &self.log(),
                "--store", &self.s3.address(endpoint),
                "--coordinators", &self.addresses(&Self::COORDINATORS),
                "--metrics-listen", &self.addresses(&[place + 1]),
            ];
            self.workers.push(self.spawn("worker", place, &options)?);
        }
        Ok(())
    }

    fn spawn(&self, role: &str, place: u16, options: &[&str]) -> std::io::Result<Child> {
        Command::new(&self.args.program)
            .args([role, "--listen", &self.addresses(&[place]), "--memory-reserve=0"])
            .args(["--log-file", &format!("{role}-{place}.log")])
            .args(options)
            .envs(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name, "test")))
            .current_dir(&self.args.dir)
            .spawn()
    }

    fn addresses(&self, places: &[u16]) -> String {
        Vec::from_iter(places.iter().map(|it| format!("127.0.0.1:{}", self.args.port + it)))
            .join(",")
    }

    fn log(&self) -> String {
        format!("embedded://{}", self.addresses(&Self::LOGS))
    }

    /// The coordinators' lines about evictions for the store.
    fn evictions(&self) -> anyhow::Result<Vec<String>> {
        let mut lines = Vec::new();
        for place in Self::COORDINATORS {
            let log = fs::read_to_string(self.args.dir.join(format!("coordinator-{place}.log")))?;
            lines
                .extend(log.lines().filter(|it| it.contains("(BlockingOnStore")).map(String::from));
        }
        lines.sort();
        Ok(lines)
    }
}

impl Drop for Nodes<'_> {
    fn drop(&mut self) {
        kill(&mut self.workers);
        kill(&mut self.services);
    }
}

fn kill(nodes: &mut Vec<Child>) {
    nodes.iter_mut().for_each(|node| _ = node.kill());
    nodes.drain(..).for_each(|mut node| _ = node.wait());
}

fn announce(news: &str) -> SystemTime {
    let now = SystemTime::now();
    println!("{} {news}", format_rfc3339_millis(now));
    now
}

fn main() -> anyhow::Result<()> {
    static IS_SELLING: AtomicBool = AtomicBool::new(false);
    let (args, interrupt) = (Args::parse(), Interrupt::catch()?);
    let sleep = |time| {
        ensure!(!interrupt.comes_within(time), "interrupted");
        Ok(())
    };
    fs::create_dir(&args.dir)?;
    let s3 = SlowS3::start(args.workers.into());
    let mut nodes = Nodes::start(&args, &s3)?;

    let gateways = Nodes::GATEWAYS.map(|place| format!("http://{}", nodes.addresses(&[place])));
    let mut options = Options::new(gateways.to_vec());
    (options.rate, options.duration) = (args.rate, args.duration + args.after_crash + 2 * PROMISED);
    options.give_up_after += args.after_crash;
    let sale = thread::spawn(move || {
        larkspur_bench::run(Workload::Sale, &options, |progress| {
            IS_SELLING.fetch_or(progress.phase == Phase::Load, Relaxed);
            ControlFlow::Continue(())
        })
    });
    wait_until(20 * PROMISED, || IS_SELLING.load(Relaxed) || sale.is_finished());
    ensure!(IS_SELLING.load(Relaxed), "the sale did not begin");
    sleep(PROMISED / 3)?;

    let began = announce("the fault begins");
    s3.delay(Some(match args.fault {
        Fault::SlowNames => slow_names,
        Fault::SlowListings => slow_listings,
        Fault::Starved => starved,
    }));
    sleep(args.duration)?;
    let crashed = announce("all workers crash, and lose their folders");
    kill(&mut nodes.workers);
    if !args.after_crash.is_zero() {
        nodes.start_workers()?;
        sleep(args.after_crash)?;
    }
    s3.delay(None);
    let ended = announce("the fault ends");
    if nodes.workers.is_empty() {
        nodes.start_workers()?;
    }

    let report = sale.join().expect("the sale does not panic")?;
    // A gap counts in full, so the span must end before the last commits.
    let pause = report.longest_gap_between(began, crashed - Duration::from_secs(3));
    let resumed = report.resumed_after(ended);
    let evictions = nodes.evictions()?;
    println!("{report}\nlongest pause before the crash: {pause:.1?}");
    println!("commits resumed after: {resumed:.1?}\nevictions for the store: {evictions:#?}");
    if !report.passed() {
        announce(&format!("the cluster stays at {} until Ctrl-C", gateways[0]));
        interrupt.comes_within(args.keep);
    }
    let is_prompt = pause < PROMISED && resumed.is_some_and(|it| it < PROMISED);
    ensure!(report.passed() && is_prompt && evictions.is_empty(), "a promise was broken");
    Ok(())
}
