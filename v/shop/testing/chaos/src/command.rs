//! The `chaos` command.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use epochwright_infra::tools::Tools;
use epochwright_infra::{Cluster, ceph};
use epochwright_local::{Interrupt, Program};
use larkspur_bench::Workload;
use serde_json::{Value, json};

use crate::catalogue::{CATALOGUE, Fault, LONG_FAULTS};
use crate::load::Traffic;
use crate::network::Network;
use crate::promises::{Evidence, Promise};
use crate::purger::Purger;
use crate::testbed::Testbed;
use crate::{random_run, trial};

#[derive(clap::Args)]
pub struct ChaosArgs {
    /// Time these faults one by one, instead of drawing faults at random
    #[arg(long = "fault", value_name = "FAULT", value_delimiter = ',', value_parser = fault_parser())]
    faults: Vec<&'static Fault>,
    /// How often to run each --fault, with another victim each time
    #[arg(long, default_value_t = 1, requires = "faults")]
    repeat: usize,
    /// How long to keep each --fault in place [default: depends on the fault]
    #[arg(long, value_parser = humantime::parse_duration, requires = "faults")]
    hold: Option<Duration>,
    /// How long to inject random faults
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration, conflicts_with = "faults")]
    duration: Duration,
    /// Never draw these faults; this lets a seed from before a fault was added repeat its run
    #[arg(long, value_name = "FAULT", value_delimiter = ',', value_parser = fault_parser(), hide_possible_values = true, conflicts_with = "faults")]
    except: Vec<&'static Fault>,
    /// The seed that determines the faults and the calls [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Workloads to run side by side; a --fault is timed on the first [default: mixed,sale; with --fault, sale]
    #[arg(long = "workload", value_name = "WORKLOAD", value_delimiter = ',')]
    workloads: Vec<Workload>,
    /// Calls a second, over all workloads
    #[arg(long, default_value = "4k", value_parser = larkspur_bench::count::<u64>)]
    rate: u64,
    /// Additional reads per second
    #[arg(long, default_value = "0", value_parser = larkspur_bench::count::<u64>)]
    read_rate: u64,
    /// Wallets in each workload; fewer make each --fault's set-up shorter [default: by the workload]
    #[arg(long, value_parser = larkspur_bench::count::<u32>)]
    fans: Option<u32>,
    /// Run `export` and `purge` in turns all the while
    #[arg(long)]
    purge: bool,
    /// How many workers to run
    #[arg(long, default_value_t = 4)]
    workers: u16,
    /// How many gateways to run
    #[arg(long, default_value_t = 2)]
    gateways: u16,
    /// Replicate the log and the store, and inject faults into their replicas too
    #[arg(long)]
    replicated: bool,
    /// Another version of Larkspur to run, such as python/examples/larkspur.py [default: this one]
    #[arg(long)]
    program: Option<String>,
    /// Keep the cluster's data and logs in this new folder [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    tools: Tools,
    /// Further options for `up`
    #[arg(last = true)]
    up: Vec<String>,
}

impl ChaosArgs {
    /// Fails if a promise was broken. A missed target is only reported.
    pub fn run(&self) -> anyhow::Result<()> {
        self.run_beside(|_, _| Ok(|| None))
    }

    /// Like [`run`](Self::run), with further clients. `start` gets the gateways and the seed. What
    /// it returns is called after the last fault, to stop those clients and to check their replies.
    pub fn run_beside<Finish: FnOnce() -> Option<Promise>>(
        &self,
        start: impl FnOnce(&[String], u64) -> anyhow::Result<Finish>,
    ) -> anyhow::Result<()> {
        let interrupt = Interrupt::catch()?;
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let mut scratch = tempfile::tempdir()?;
        let dir = self.dir.clone().unwrap_or_else(|| scratch.path().to_owned());
        let is_new = dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_new, "{} is not empty, and chaos wipes disks; name a new folder", dir.display());

        eprintln!("Starting a cluster in {}. The seed is {seed}.", dir.display());
        let mut testbed = self.start(&dir, interrupt)?;
        testbed.copy_disks()?;
        let mut evidence = Evidence::default();
        let program = self.program()?;
        let purger = self.purge.then(|| Purger::start(program, dir.clone()));
        let finish = start(&testbed.manifest().gateways, seed)?;
        let figures = self.play(&mut testbed, seed, &mut evidence)?;
        let mut promises = evidence.judge(&testbed.deaths);
        promises.extend(finish().into_iter().chain(purger.map(Purger::finish)));
        let had_network = testbed.has_network();
        drop(testbed);

        promises.iter().for_each(|promise| eprintln!("{promise}"));
        evidence.examples.iter().for_each(|example| eprintln!("  {example}"));
        let passed = promises.iter().all(|promise| promise.kept);
        let line = json!({
            "seed": seed, "workers": self.workers, "replicated": self.replicated, "rate": self.rate,
            "network_faults": had_network, "figures": figures, "promises": promises, "passed": passed,
        });
        println!("{line}");
        scratch.disable_cleanup(!passed && self.dir.is_none());
        ensure!(passed, "a promise was broken; the nodes' logs are in {}/logs", dir.display());
        Ok(())
    }

    fn start(&self, dir: &Path, interrupt: Interrupt) -> anyhow::Result<Testbed> {
        let (workers, gateways) = (self.workers.to_string(), self.gateways.to_string());
        let tools = self.tools.dir.to_str().context("--tools must be UTF-8")?;
        let own = Program::own()?;
        let mut options = vec!["--no-restart", "--workers", &workers, "--gateways", &gateways];
        if self.replicated {
            // Install now, because the cluster's own network cannot reach the package registries.
            ceph::install(&self.tools.dir)?;
            options.extend(["--replicated", "--launcher", &own.path, "--tools", tools]);
        }
        let mut network = None;
        if self.faults.is_empty() || self.faults.iter().any(|fault| fault.needs_network()) {
            let entered = Network::enter();
            network =
                entered.inspect_err(|why| eprintln!("Skipping network faults: {why:#}.")).ok();
        }
        let hosts = network.as_mut().map(|network| network.build(self.node_names())).transpose()?;
        options.extend(hosts.iter().flatten().chain(&self.up).map(String::as_str));
        let cluster = Cluster::start(self.program()?, dir, &options)?;
        Ok(Testbed::new(cluster, network, interrupt))
    }

    fn program(&self) -> anyhow::Result<Program> {
        Ok(self.program.as_ref().map_or(Program::own()?, Program::from))
    }

    fn play(
        &self,
        testbed: &mut Testbed,
        seed: u64,
        evidence: &mut Evidence,
    ) -> anyhow::Result<Value> {
        let workloads = match (&self.workloads[..], &self.faults[..]) {
            ([], []) => vec![Workload::Mixed, Workload::Sale],
            ([], _) => vec![Workload::Sale],
            (chosen, _) => chosen.to_vec(),
        };
        let traffic = Traffic {
            workloads,
            rate: self.rate,
            read_rate: self.read_rate,
            fans: self.fans,
            seed,
        };
        if self.faults.is_empty() {
            let is_wanted = |fault: &&Fault| self.except.iter().all(|it| it.name != fault.name);
            let faults = Vec::from_iter(CATALOGUE.iter().filter(is_wanted));
            return random_run::run(testbed, &traffic, &faults, self.duration, evidence);
        }
        let mut trials = Vec::new();
        for fault in &self.faults {
            if fault.needs_network() && !testbed.has_network() {
                testbed.say(format_args!("{}: skipped", fault.name));
                continue;
            }
            let hold = self.hold.unwrap_or(Duration::from_secs(fault.seconds));
            for turn in 0..self.repeat {
                let trial = trial::run(testbed, &traffic, fault, turn, hold, evidence)?;
                testbed.say(&trial);
                trials.push(trial);
            }
        }
        eprintln!("{}", trial::table(&trials));
        Ok(json!({ "trials": trials }))
    }

    /// Every name that `up` may give a node.
    fn node_names(&self) -> Vec<String> {
        let mut kinds = vec![("worker", self.workers), ("gateway", self.gateways)];
        kinds.extend([("coordinator", 3), ("log", 3)]);
        if self.replicated {
            kinds.extend([("store", 3), ("store-monitor", 3), ("store-gateway", 3)]);
        }
        let names = |(kind, count)| (0..count).map(move |index| format!("{kind}-{index}"));
        kinds.into_iter().flat_map(names).collect()
    }
}

fn fault_parser() -> impl TypedValueParser<Value = &'static Fault> {
    PossibleValuesParser::new(CATALOGUE.iter().chain(LONG_FAULTS).map(|fault| fault.name))
        .map(|name| Fault::named(&name).expect("it is one of the names"))
}
