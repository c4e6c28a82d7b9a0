//! Which nodes a cluster has, where they listen, and their command lines.

mod replicated;
mod worker_factory;

use std::collections::BTreeMap;
use std::mem::take;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};

pub(crate) use self::worker_factory::WorkerFactory;
use crate::folder::{self, DataLayout};
use crate::launcher::Build;
use crate::manifest::{Process, Role};
use crate::ports::Ports;
use crate::program::Program;
use crate::readiness::Check;
use crate::security::Security;
use crate::up::{DEFAULT_PARTITIONS, UpArgs};

pub(crate) struct Topology<'a> {
    pub layout: DataLayout,
    pub processes: Vec<Process>,
    pub gateways: Vec<String>,
    pub ca: Option<PathBuf>,
    /// These checks pass once calls can commit.
    pub checks: Vec<Check>,
    /// These checks pass once every replica of the log and the store is up too.
    pub replica_checks: Vec<Check>,
    pub worker_factory: WorkerFactory<'a>,
}

/// Where one node runs, if not on the loopback address.
#[derive(Clone)]
pub(crate) struct Host {
    node: String,
    ip: IpAddr,
    namespace: Option<String>,
}

/// The addresses of the log and the store, for the other nodes' command lines.
struct Storage {
    log: String,
    store: String,
    /// How much the store holds, if that is known.
    store_mib: Option<u64>,
}

struct TopologyBuilder<'a> {
    args: &'a UpArgs,
    dir: &'a Path,
    program: Program,
    security: Security,
    ports: Ports,
    /// How many have names. An upgrade needs more, since the old ones finish their attempts meanwhile.
    runners: usize,
    processes: Vec<Process>,
    checks: Vec<Check>,
    replica_checks: Vec<Check>,
}

impl<'a> Topology<'a> {
    /// Builds the topology for a run in `dir`. `known` is the layout of the existing data, if any.
    /// Otherwise the cluster gets `partitions`.
    pub(crate) fn new(
        args: &'a UpArgs,
        build: Build,
        dir: &'a Path,
        program: Program,
        known: Option<DataLayout>,
        partitions: Option<u32>,
    ) -> anyhow::Result<Self> {
        let mut builder = TopologyBuilder::new(args, dir, program)?;
        ensure!(
            builder.ports.reserve(args.port),
            "port {} is in use; stop what listens there, or choose another --port",
            args.port
        );
        if let Some(ports) = known.as_ref().and_then(|layout| layout.replicated) {
            builder.reserve_quorum_ports(ports)?;
        }
        let mut gateway_ports = vec![args.port];
        for _ in 1..args.gateways {
            gateway_ports.push(builder.ports.take(1)?);
        }
        let layout = match known {
            Some(layout) => layout,
            None => DataLayout {
                partitions: partitions.unwrap_or(DEFAULT_PARTITIONS),
                replicated: args.replicated.then(|| builder.choose_quorum_ports()).transpose()?,
            },
        };
        let storage = match layout.replicated {
            Some(ports) => builder.replicated(build, ports)?,
            None => builder.embedded()?,
        };
        let coordinators = builder.coordinators(&layout, &storage)?;
        for index in 0..args.workers.min {
            builder.worker(index, &storage, &coordinators)?;
        }
        let gateways = builder.gateways(&gateway_ports, &layout, &storage);
        if build.has_actions {
            (0..args.runners).try_for_each(|_| builder.runner(&gateways))?;
        }
        let (processes, checks) = (take(&mut builder.processes), take(&mut builder.checks));
        let replica_checks = take(&mut builder.replica_checks);
        let ca = builder.security.ca.clone();
        let worker_factory = WorkerFactory {
            builder,
            storage,
            coordinators,
            planned: args.workers.min,
            places: BTreeMap::new(),
        };
        Ok(Self { layout, processes, gateways, ca, checks, replica_checks, worker_factory })
    }
}

impl<'a> TopologyBuilder<'a> {
    fn new(args: &'a UpArgs, dir: &'a Path, program: Program) -> anyhow::Result<Self> {
        Ok(Self {
            args,
            dir,
            program,
            security: Security::resolve(args, dir)?,
            ports: Ports::from(args.port),
            runners: 0,
            processes: Vec::new(),
            checks: Vec::new(),
            replica_checks: Vec::new(),
        })
    }

    fn embedded(&mut self) -> anyhow::Result<Storage> {
        let name = "log-0";
        let listen = self.free_address(name, 1)?.to_string();
        self.add_log(name, &["--listen", &listen]);
        let store = folder::store(self.dir);
        epochwright_disk::create_folder(&store)?;
        Ok(Storage {
            log: format!("embedded://{listen}"),
            store: store.display().to_string(),
            store_mib: None,
        })
    }

    fn add_log(&mut self, name: &str, options: &[&str]) {
        let retention = self.args.event_retention.map(|time| format!("--event-retention={time}"));
        let mut words = [&["log"], options].concat();
        words.extend(retention.as_deref());
        self.add(name, Role::Log, &words, Some("--dir"));
    }

    fn coordinators(&mut self, layout: &DataLayout, storage: &Storage) -> anyhow::Result<String> {
        let count = if layout.replicated.is_some() { 3 } else { 2 };
        let (partitions, workers) =
            (layout.partitions.to_string(), self.args.workers.min.to_string());
        let mut addresses = Vec::new();
        for index in 0..count {
            let name = format!("coordinator-{index}");
            let listen = self.free_address(&name, 1)?.to_string();
            #[rustfmt::skip]
            let words = [
                "coordinator", "--listen", &listen, "--log", &storage.log,
                "--partitions", &partitions, "--expect-workers", &workers, "--any-version",
            ];
            self.add(&name, Role::Coordinator, &words, None);
            addresses.push(listen);
        }
        Ok(addresses.join(","))
    }

    fn worker(&mut self, index: u16, storage: &Storage, coordinators: &str) -> anyhow::Result<()> {
        let name = format!("worker-{index}");
        let listen = self.free_address(&name, 1)?.to_string();
        let metrics = self.free_address(&name, 1)?.to_string();
        #[rustfmt::skip]
        let mut words = vec![
            "worker", "--name", &name, "--listen", &listen, "--log", &storage.log,
            "--store", &storage.store, "--coordinators", coordinators, "--metrics-listen", &metrics,
        ];
        let step_delay = self.args.step_delay.map(|delay| format!("--step-delay={delay}"));
        words.extend(step_delay.as_deref());
        let store_limit = storage.store_mib.map(|mib| format!("--store-limit={mib}"));
        words.extend(store_limit.as_deref());
        let reserve = self.memory_reserve();
        // One share is for all the other nodes.
        let workers = u32::from(self.args.workers.max).max(u32::from(index) + 1);
        let shares = format!("--cgroup-shares={}", workers + 1);
        words.extend([reserve.as_str(), &shares]);
        let url = self.security.url(&metrics);
        let worker = self.add(&name, Role::Worker, &words, Some("--data-dir"));
        worker.metrics = Some(format!("{url}/metrics"));
        Ok(())
    }

    fn gateways(&mut self, ports: &[u16], layout: &DataLayout, storage: &Storage) -> Vec<String> {
        let mut urls = Vec::new();
        for (index, &port) in ports.iter().enumerate() {
            let name = format!("gateway-{index}");
            let listen = self.address(&name, port).to_string();
            let reserve = self.memory_reserve();
            let words = [
                "gateway",
                "--listen",
                &listen,
                "--log",
                &storage.log,
                "--store",
                &storage.store,
                &reserve,
            ];
            let url = self.security.url(&listen);
            let count = layout.partitions.min(self.args.workers.min.into()) as usize;
            self.add(&name, Role::Gateway, &words, None).metrics = Some(format!("{url}/metrics"));
            self.checks.push(Check::ready(&self.security.status_client, &name, &url));
            self.checks.push(Check::workers(&self.security.status_client, &url, count));
            urls.push(url);
        }
        urls
    }

    fn runner(&mut self, gateways: &[String]) -> anyhow::Result<()> {
        let name = format!("runner-{}", self.runners);
        self.runners += 1;
        let (metrics, gateways) = (self.free_address(&name, 1)?.to_string(), gateways.join(","));
        let words = ["runner", "--gateways", &gateways, "--metrics-listen", &metrics];
        let url = self.security.url(&metrics);
        self.add(&name, Role::Runner, &words, None).metrics = Some(format!("{url}/metrics"));
        Ok(())
    }

    /// With more workers than cores, the workers cannot all be busy, so they get no memory reserve.
    fn memory_reserve(&self) -> String {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let is_oversubscribed = usize::from(self.args.workers.max) > cores;
        format!("--memory-reserve={}", if is_oversubscribed { 0 } else { self.args.memory_reserve })
    }

    /// Adds a node of the application.
    fn add(
        &mut self,
        name: &str,
        role: Role,
        words: &[&str],
        dir_option: Option<&str>,
    ) -> &mut Process {
        self.add_running(&self.program.clone(), name, role, words, dir_option)
    }

    /// Adds a node. If it keeps data, `dir_option` is the option that gives it its folder.
    fn add_running(
        &mut self,
        program: &Program,
        name: &str,
        role: Role,
        words: &[&str],
        dir_option: Option<&str>,
    ) -> &mut Process {
        let log_file = folder::logs(self.dir).join(format!("{name}.log"));
        let mut command = program.words();
        command.extend(words.iter().map(|&word| word.to_owned()));
        command.extend(self.security.options(words[0]));
        command.extend(limits_from_environment(words[0]));
        let data_dir = dir_option.map(|option| {
            let data_dir = self.dir.join(name);
            command.extend([option.to_owned(), data_dir.display().to_string()]);
            data_dir
        });
        command.extend(["--log-file".to_owned(), log_file.display().to_string()]);
        let namespace = self.host(name).and_then(|host| host.namespace.clone());
        let (name, pid, metrics) = (name.to_owned(), 0, None);
        self.processes.push_mut(Process {
            name,
            role,
            pid,
            command,
            data_dir,
            log_file,
            namespace,
            metrics,
        })
    }

    /// An address for a node that needs `ports` consecutive ports.
    fn free_address(&mut self, node: &str, ports: u16) -> anyhow::Result<SocketAddr> {
        let port = self.ports.take(ports)?;
        Ok(self.address(node, port))
    }

    fn address(&self, node: &str, port: u16) -> SocketAddr {
        let ip = self.host(node).map_or(Ipv4Addr::LOCALHOST.into(), |host| host.ip);
        SocketAddr::new(ip, port)
    }

    fn host(&self, node: &str) -> Option<&Host> {
        self.args.hosts.iter().find(|host| host.node == node)
    }
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (node, place) = text.split_once('=').context("expected NODE=IP[@NAMESPACE]")?;
        let (ip, namespace) = match place.split_once('@') {
            Some((ip, namespace)) => (ip, Some(namespace.to_owned())),
            None => (place, None),
        };
        Ok(Self { node: node.to_owned(), ip: ip.parse()?, namespace })
    }
}

/// The limits that a node running `subcommand` would take from this process's environment, as options.
/// Its command must bring it back with the same limits from any shell.
fn limits_from_environment(subcommand: &str) -> impl Iterator<Item = String> {
    let options: &[&str] = match subcommand {
        "worker" => &["memory-limit", "reply-memory", "call-time", "call-memory"],
        _ => &[],
    };
    options.iter().filter_map(|option| {
        let variable = format!("EPOCHWRIGHT_{}", option.to_uppercase().replace('-', "_"));
        Some(format!("--{option}={}", std::env::var(variable).ok()?))
    })
}
