//! Which nodes a cluster has, where they listen, and their command lines.

mod replicated;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, ensure};

use crate::folder::{self, Shape};
use crate::manifest::{Process, Role};
use crate::ports::Ports;
use crate::readiness::Check;
use crate::up::UpArgs;

const DEFAULT_PARTITIONS: u32 = 1024;

pub(crate) struct Plan {
    pub shape: Shape,
    pub processes: Vec<Process>,
    pub gateways: Vec<String>,
    pub checks: Vec<Check>,
}

/// Where one node runs, if not on the loopback address with the rest.
#[derive(Clone)]
pub(crate) struct Host {
    node: String,
    ip: IpAddr,
    namespace: Option<String>,
}

/// The addresses of the log and the store, as the other nodes are told them.
struct Storage {
    log: String,
    store: String,
}

struct Planner<'a> {
    args: &'a UpArgs,
    dir: &'a Path,
    program: String,
    ports: Ports,
    processes: Vec<Process>,
    checks: Vec<Check>,
}

impl Plan {
    /// Plans a run in `dir`, whose data has the `known` shape unless this is the first.
    pub(crate) fn new(args: &UpArgs, dir: &Path, known: Option<Shape>) -> anyhow::Result<Self> {
        let mut planner = Planner {
            args,
            dir,
            program: std::env::current_exe()?.display().to_string(),
            ports: Ports::from(args.port),
            processes: Vec::new(),
            checks: Vec::new(),
        };
        ensure!(
            planner.ports.reserve(args.port),
            "port {} is in use; stop what listens there, or choose another --port",
            args.port
        );
        if let Some(ports) = known.as_ref().and_then(|shape| shape.replicated) {
            planner.reserve_quorum_ports(ports)?;
        }
        let mut gateway_ports = vec![args.port];
        for _ in 1..args.gateways {
            gateway_ports.push(planner.ports.take(1)?);
        }
        let shape = match known {
            Some(shape) => shape,
            None => Shape {
                partitions: args.partitions.unwrap_or(DEFAULT_PARTITIONS),
                replicated: args.replicated.then(|| planner.choose_quorum_ports()).transpose()?,
            },
        };
        let storage = match shape.replicated {
            Some(ports) => planner.replicated(ports)?,
            None => planner.embedded()?,
        };
        let coordinators = planner.coordinators(&shape, &storage)?;
        for index in 0..args.workers {
            planner.worker(index, &storage, &coordinators)?;
        }
        let gateways = planner.gateways(&gateway_ports, &shape, &storage);
        Ok(Self { shape, processes: planner.processes, gateways, checks: planner.checks })
    }
}

impl Planner<'_> {
    fn embedded(&mut self) -> anyhow::Result<Storage> {
        let name = "log-0";
        let listen = self.free_address(name, 1)?.to_string();
        self.add(name, Role::Log, &["log", "--listen", &listen], Some("--dir"));
        let store = self.dir.join("store");
        std::fs::create_dir_all(&store)?;
        Ok(Storage { log: format!("embedded://{listen}"), store: store.display().to_string() })
    }

    fn coordinators(&mut self, shape: &Shape, storage: &Storage) -> anyhow::Result<String> {
        let count = if shape.replicated.is_some() { 3 } else { 2 };
        let (partitions, workers) = (shape.partitions.to_string(), self.args.workers.to_string());
        let mut addresses = Vec::new();
        for index in 0..count {
            let name = format!("coordinator-{index}");
            let listen = self.free_address(&name, 1)?.to_string();
            #[rustfmt::skip]
            let words = [
                "coordinator", "--listen", &listen, "--log", &storage.log,
                "--partitions", &partitions, "--expect-workers", &workers,
            ];
            self.add(&name, Role::Coordinator, &words, None);
            addresses.push(listen);
        }
        Ok(addresses.join(","))
    }

    fn worker(&mut self, index: u16, storage: &Storage, coordinators: &str) -> anyhow::Result<()> {
        let name = format!("worker-{index}");
        let listen = self.free_address(&name, 1)?.to_string();
        #[rustfmt::skip]
        let words = [
            "worker", "--name", &name, "--listen", &listen, "--log", &storage.log,
            "--store", &storage.store, "--coordinators", coordinators,
        ];
        self.add(&name, Role::Worker, &words, Some("--data-dir"));
        Ok(())
    }

    fn gateways(&mut self, ports: &[u16], shape: &Shape, storage: &Storage) -> Vec<String> {
        let mut urls = Vec::new();
        for (index, &port) in ports.iter().enumerate() {
            let name = format!("gateway-{index}");
            let listen = self.address(&name, port).to_string();
            let words = ["gateway", "--listen", &listen, "--log", &storage.log];
            self.add(&name, Role::Gateway, &words, None);
            let url = format!("http://{listen}");
            let count = shape.partitions.min(self.args.workers.into()) as usize;
            self.checks.push(Check::answers(&name, format!("{url}/readyz")));
            self.checks.push(Check::workers(&url, count));
            urls.push(url);
        }
        urls
    }

    /// Adds a node. One that keeps data is told its folder with the option `dir_option`.
    fn add(&mut self, name: &str, role: Role, words: &[&str], dir_option: Option<&str>) {
        let log_file = folder::logs(self.dir).join(format!("{name}.log"));
        let mut command = vec![self.program.clone()];
        command.extend(words.iter().map(|&word| word.to_owned()));
        let data_dir = dir_option.map(|option| {
            let data_dir = self.dir.join(name);
            command.extend([option.to_owned(), data_dir.display().to_string()]);
            data_dir
        });
        command.extend(["--log-file".to_owned(), log_file.display().to_string()]);
        let namespace = self.host(name).and_then(|host| host.namespace.clone());
        let name = name.to_owned();
        self.processes.push(Process { name, role, pid: 0, command, data_dir, log_file, namespace });
    }

    /// An address for a node that needs `ports` ports in a row.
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
