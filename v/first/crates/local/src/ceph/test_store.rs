//! A three-replica store on its own, for tests.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sys::signal::Signal;
use tempfile::TempDir;

use super::{CephNode, DEFAULT_GIB, REPLICAS, Site, Toolbox, osd};
use crate::ports::{Lease, Ports};
use crate::readiness::{Check, wait_until};
use crate::tools::{self, Tools};
use crate::{census, folder};

const PATIENCE: Duration = Duration::from_secs(180);

/// A store in a temporary folder, on free ports. Dropping it kills and deletes everything.
///
/// Its nodes are `mon-N`, `osd-N` and `s3-N`, for N from 0 to 2.
pub struct TestStore {
    nodes: Vec<Node>,
    gateways: Vec<SocketAddr>,
    toolbox: Toolbox,
    dir: TempDir,
    _ports: Lease,
}

struct Node {
    name: String,
    spec: CephNode,
    daemon: Option<Child>,
}

impl TestStore {
    /// Installs Ceph if needed, starts it, and waits until its bucket can be used.
    pub fn start() -> anyhow::Result<Self> {
        let (dir, lease) = (tempfile::tempdir()?, Lease::acquire()?);
        let tools = Tools { dir: tools::default_dir() };
        let mut ports = Ports::from(lease.first);
        let mut addresses = |width| -> anyhow::Result<Vec<SocketAddr>> {
            (0..REPLICAS).map(|_| Ok((Ipv4Addr::LOCALHOST, ports.take(width)?).into())).collect()
        };
        let (monitors, osds, gateways) = (addresses(1)?, addresses(osd::PORTS)?, addresses(1)?);

        let mut nodes = Vec::new();
        for index in 0..REPLICAS {
            let mut add = |kind, listen, spec: &dyn Fn(Site) -> CephNode| {
                let name = format!("{kind}-{index}");
                let (monitors, tools) = (monitors.clone(), tools.clone());
                let site = Site { dir: dir.path().join(&name), listen, monitors, tools };
                nodes.push(Node { name, spec: spec(site), daemon: None });
            };
            add("mon", monitors[index], &CephNode::Mon);
            add("osd", osds[index], &|site| CephNode::Osd {
                site,
                name: index.to_string(),
                gib: DEFAULT_GIB,
            });
            add("s3", gateways[index], &|site| CephNode::Gateway { site, first: index == 0 });
        }
        let toolbox = Toolbox::open(&tools.dir, dir.path(), &monitors)?;
        let mut store = Self { nodes, gateways, toolbox, dir, _ports: lease };
        store.revive()?;
        for gateway in &store.gateways {
            let check = Check::answers("s3", format!("http://{gateway}"));
            ensure!(
                wait_until(PATIENCE, || check.holds()),
                "{gateway} is silent\n{}",
                store.logs()
            );
        }
        Ok(store)
    }

    /// The store's `s3://` address, with its keys.
    pub fn address(&self) -> String {
        super::store_address(&self.gateways)
    }

    pub fn data_dir(&mut self, name: &str) -> anyhow::Result<&Path> {
        Ok(&self.node(name)?.spec.site().dir)
    }

    pub fn kill(&mut self, name: &str) -> anyhow::Result<()> {
        Ok(self.node(name)?.kill()?)
    }

    pub fn freeze(&mut self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGSTOP)
    }

    pub fn thaw(&mut self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGCONT)
    }

    /// Starts every node that is dead. They take a moment more to be of use.
    pub fn revive(&mut self) -> anyhow::Result<()> {
        // Nodes wait for each other as they prepare, so each needs a thread.
        let (done, prepared) = mpsc::sync_channel(self.nodes.len());
        let dead = self.nodes.iter().enumerate().filter(|(_, node)| node.daemon.is_none());
        let threads = dead.map(|(index, node)| {
            let (spec, done) = (node.spec.clone(), done.clone());
            std::thread::spawn(move || done.send((index, spec.prepare())).is_ok())
        });
        for _ in threads.collect::<Vec<_>>() {
            let (index, command) = prepared.recv_timeout(PATIENCE).with_context(|| self.logs())?;
            let log = self.log_file(&self.nodes[index]);
            let log = File::options().create(true).append(true).open(log)?;
            self.nodes[index].daemon = Some(command?.stdout(log.try_clone()?).stderr(log).spawn()?);
        }
        Ok(())
    }

    /// Waits until each of the three replicas has every object.
    pub fn await_caught_up(&self) -> anyhow::Result<()> {
        let caught_up = wait_until(PATIENCE, || osd::all_caught_up(&self.toolbox));
        ensure!(caught_up, "the replicas did not catch up\n{}", self.logs());
        Ok(())
    }

    fn node(&mut self, name: &str) -> anyhow::Result<&mut Node> {
        let found = self.nodes.iter_mut().find(|node| node.name == name);
        found.with_context(|| format!("the store has no node named {name}"))
    }

    fn signal(&mut self, name: &str, signal: Signal) -> anyhow::Result<()> {
        let daemon = self.node(name)?.daemon.as_ref();
        census::signal(daemon.with_context(|| format!("{name} is not running"))?.id(), signal);
        Ok(())
    }

    fn log_file(&self, node: &Node) -> PathBuf {
        self.dir.path().join(format!("{}.log", node.name))
    }

    fn logs(&self) -> String {
        self.nodes.iter().map(|node| folder::tail(&self.log_file(node)) + "\n").collect()
    }
}

impl Node {
    fn kill(&mut self) -> std::io::Result<()> {
        if let Some(mut daemon) = self.daemon.take() {
            daemon.kill()?;
            daemon.wait()?;
        }
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
