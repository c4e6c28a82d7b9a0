//! A running cluster, with the means to inject and heal faults.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use epochwright_infra::Cluster;
use epochwright_local::{Interrupt, Manifest};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::injection::{Action, Direction, Disk, Injection};
use crate::network::{Network, Ports};
use crate::observer::Observer;
use crate::throttle::Throttle;

const TICK: Duration = Duration::from_millis(20);

/// The fields are dropped in this order, so processes end before their network does.
pub(crate) struct Testbed {
    pub observer: Observer,
    /// The nodes that were found dead although nothing had killed them.
    pub deaths: Vec<String>,
    throttles: BTreeMap<String, Throttle>,
    cuts: Vec<Injection>,
    cluster: Cluster,
    network: Option<Network>,
    interrupt: Interrupt,
    started: Instant,
}

/// A fault takes effect at some point between these two times.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub before: SystemTime,
    pub after: SystemTime,
}

impl Testbed {
    pub(crate) fn new(cluster: Cluster, network: Option<Network>, interrupt: Interrupt) -> Self {
        Self {
            observer: Observer::start(cluster.manifest()),
            deaths: Vec::new(),
            throttles: BTreeMap::new(),
            cuts: Vec::new(),
            cluster,
            network,
            interrupt,
            started: Instant::now(),
        }
    }

    pub(crate) fn manifest(&self) -> &Manifest {
        self.cluster.manifest()
    }

    pub(crate) fn has_network(&self) -> bool {
        self.network.is_some()
    }

    pub(crate) fn replicas_caught_up(&self) -> bool {
        self.cluster.replicas_caught_up()
    }

    pub(crate) fn say(&self, news: impl std::fmt::Display) {
        let now = time_of_day(SystemTime::now());
        eprintln!("{now} {:>7.1} s  {news}", self.started.elapsed().as_secs_f64());
    }

    /// Returns whether `condition` came to hold in time. Ctrl-C is an error.
    pub(crate) fn wait_until(
        &self,
        timeout: Duration,
        mut condition: impl FnMut() -> bool,
    ) -> anyhow::Result<bool> {
        let start = Instant::now();
        while !condition() {
            let left = timeout.saturating_sub(start.elapsed());
            if left.is_zero() {
                return Ok(false);
            }
            ensure!(!self.interrupt.comes_within(left.min(TICK)), "interrupted");
        }
        Ok(true)
    }

    pub(crate) fn sleep(&self, time: Duration) -> anyhow::Result<()> {
        self.wait_until(time, || false).map(drop)
    }

    /// Copies each node's disk as a crash would leave it, for the node to return with later.
    pub(crate) fn copy_disks(&self) -> anyhow::Result<()> {
        for node in &self.manifest().processes {
            let Some(data_dir) = node.data_dir.as_ref().filter(|dir| dir.exists()) else {
                continue;
            };
            self.cluster.freeze(&node.name)?;
            copy(data_dir, &self.old_disk(&node.name))?;
            self.cluster.thaw(&node.name)?;
        }
        Ok(())
    }

    pub(crate) fn inject(&mut self, injection: &Injection) -> anyhow::Result<Moment> {
        let pids = self.pids(&injection.nodes)?;
        let signal_all = |signal| pids.iter().for_each(|&pid| _ = kill(pid, signal));
        let before = SystemTime::now();
        match injection.action {
            Action::Kill(_) => signal_all(Signal::SIGKILL),
            Action::Freeze => signal_all(Signal::SIGSTOP),
            Action::Throttle => {
                let throttles = pids.into_iter().map(Throttle::start);
                self.throttles.extend(injection.nodes.iter().cloned().zip(throttles));
            }
            Action::Delay => self.set_delayed(injection, true)?,
            Action::Cut { .. } => {
                self.cuts.push(injection.clone());
                self.apply_cuts()?;
            }
        }
        let after = SystemTime::now();
        self.say(injection);
        Ok(Moment { before, after })
    }

    pub(crate) fn heal(&mut self, injection: &Injection) -> anyhow::Result<()> {
        match injection.action {
            Action::Kill(disk) => {
                injection.nodes.iter().try_for_each(|node| self.revive(node, disk))?
            }
            Action::Freeze => {
                injection.nodes.iter().try_for_each(|node| self.cluster.thaw(node))?
            }
            Action::Throttle => self.throttles.retain(|node, _| !injection.nodes.contains(node)),
            Action::Delay => self.set_delayed(injection, false)?,
            Action::Cut { .. } => {
                self.cuts.retain(|cut| cut.nodes != injection.nodes);
                self.apply_cuts()?;
            }
        }
        Ok(())
    }

    /// Records and restarts dead nodes. There should be none once all faults are healed.
    pub(crate) fn revive_the_dead(&mut self) -> anyhow::Result<()> {
        let names: Vec<_> = self.manifest().processes.iter().map(|n| n.name.clone()).collect();
        self.pids(&names).map(drop)
    }

    fn pids(&mut self, nodes: &[String]) -> anyhow::Result<Vec<Pid>> {
        let pid = |node: &String| {
            if self.cluster.pid(node).is_err() {
                self.say(format_args!("{node} has died by itself; starting it again"));
                self.deaths.push(node.clone());
                self.revive(node, Disk::Own)?;
            }
            Ok(Pid::from_raw(self.cluster.pid(node)?.cast_signed()))
        };
        nodes.iter().map(pid).collect()
    }

    fn revive(&mut self, node: &str, disk: Disk) -> anyhow::Result<()> {
        // Kill any tool that the node was running.
        self.cluster.kill(node)?;
        if disk != Disk::Own {
            self.cluster.wipe(node)?;
        }
        if let Some(data_dir) = &self.manifest().process(node)?.data_dir
            && disk == Disk::Old
            && self.old_disk(node).exists()
        {
            copy(&self.old_disk(node), data_dir)?;
        }
        self.cluster.revive(node)
    }

    fn old_disk(&self, node: &str) -> PathBuf {
        self.cluster.dir().join(format!("{node}.old"))
    }

    fn set_delayed(&self, injection: &Injection, delayed: bool) -> anyhow::Result<()> {
        injection.nodes.iter().try_for_each(|node| self.network()?.set_delayed(node, delayed))
    }

    fn apply_cuts(&self) -> anyhow::Result<()> {
        let mut paths = BTreeSet::new();
        for cut in &self.cuts {
            let Action::Cut { peers, loses } = &cut.action else { continue };
            for (node, peer) in cut.nodes.iter().flat_map(|n| peers.iter().map(move |p| (n, p))) {
                let (out, back) = ((&**node, &**peer, Ports::All), (&**peer, &**node, Ports::All));
                match loses {
                    Direction::Both => paths.extend([out, back]),
                    Direction::Outgoing => paths.extend([out]),
                    Direction::Incoming => paths.extend([back]),
                    Direction::Callers => paths.extend([(&**peer, &**node, Ports::Listening)]),
                }
            }
        }
        self.network()?.drop_only(&paths)
    }

    fn network(&self) -> anyhow::Result<&Network> {
        self.network.as_ref().context("this cluster has no network of its own")
    }
}

/// Formats a time as the nodes' logs do.
pub(crate) fn time_of_day(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string()[11..23].to_owned()
}

/// Uses `cp`, which keeps the holes in Ceph's very large sparse files.
fn copy(from: &Path, to: &Path) -> anyhow::Result<()> {
    let status =
        Command::new("cp").args(["-a", "--sparse=always", "-T"]).args([from, to]).status()?;
    ensure!(status.success(), "cannot copy {} to {}", from.display(), to.display());
    Ok(())
}
