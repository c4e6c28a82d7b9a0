//! Keeps a set of nodes running.

mod node;

use std::path::PathBuf;
use std::time::Instant;

use nix::sys::signal::Signal;
use tracing::{info, warn};

use self::node::{Lifecycle, Node, State};
use crate::manifest::{Process, Role};
use crate::tuning::TUNING;
use crate::{Program, folder, processes};

/// Parts of the last words of a worker that cannot recover what another version ran. The first is
/// followed by that version's hash.
const REPLAY_REFUSALS: [&str; 2] =
    ["it ran with another version of the application (build ", "crashed under an earlier release"];

#[derive(Debug, thiserror::Error)]
#[error("a worker cannot recover the cluster: {reason}")]
pub(crate) struct ReplayRefused {
    reason: String,
}

impl ReplayRefused {
    /// The hash of the version that can recover the cluster.
    pub(crate) fn needed_version(&self) -> Option<u64> {
        let (_, rest) = self.reason.split_once(REPLAY_REFUSALS[0])?;
        u64::from_str_radix(rest.split_once(')')?.0, 16).ok()
    }
}

/// Runs nodes, and stops them all when dropped.
pub(crate) struct Supervisor {
    logs: PathBuf,
    nodes: Vec<Node>,
    /// During an upgrade, the new workers. Each has the name and the log file of an old one.
    successors: Vec<Node>,
}

impl Supervisor {
    /// Creates a supervisor for the nodes that log to the folder `logs`, and kills any left from an
    /// earlier run.
    pub(crate) fn new(logs: PathBuf) -> anyhow::Result<Self> {
        let leftovers = processes::writers(&logs).len();
        if leftovers > 0 {
            info!("stopping {leftovers} processes left by an earlier run");
            processes::kill_all(&logs)?;
        }
        Ok(Self { logs, nodes: Vec::new(), successors: Vec::new() })
    }

    pub(crate) fn start(&mut self, process: Process) -> anyhow::Result<()> {
        self.nodes.push(Node::start(process)?);
        Ok(())
    }

    /// Detects nodes that have died or come back. With `restart`, also restarts the dead nodes that
    /// are due. Successors are always restarted, since nobody else knows their commands.
    pub(crate) fn poll(&mut self, restart: bool) {
        let pids = |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|node| node.process.pid));
        let successors = pids(&self.successors);
        self.nodes.iter_mut().for_each(|node| node.poll(restart, &successors));
        let others = pids(&self.nodes);
        self.successors.iter_mut().for_each(|node| node.poll(true, &others));
    }

    /// Describes a node that keeps dying, with the end of its log.
    pub(crate) fn failing(&self) -> Option<String> {
        let node = self
            .nodes
            .iter()
            .find(|node| node.early_deaths >= TUNING.supervisor.max_early_deaths)?;
        Some(format!("{} keeps dying; {}", node.process.name, folder::tail(&node.process.log_file)))
    }

    /// Whether a worker has stopped for that reason, which no restart changes.
    pub(crate) fn replay_refused(&self) -> Option<ReplayRefused> {
        let stopped =
            |node: &&Node| node.is_serving_worker() && node.is_dead() && node.has_failed();
        let logs = self.nodes.iter().filter(stopped).map(|it| folder::tail(&it.process.log_file));
        logs.filter_map(|log| Some(log.lines().last()?.trim().strip_prefix("error: ")?.to_owned()))
            .find(|reason| REPLAY_REFUSALS.iter().any(|words| reason.contains(words)))
            .map(|reason| ReplayRefused { reason })
    }

    pub(crate) fn processes(&self) -> Vec<Process> {
        let listed =
            |node: &&Node| matches!(node.lifecycle, Lifecycle::Serving | Lifecycle::Leaving);
        self.nodes.iter().filter(listed).map(|node| node.process.clone()).collect()
    }

    /// How many workers are meant to stay, or are still leaving.
    pub(crate) fn listed_workers(&self) -> usize {
        self.processes().iter().filter(|process| process.role == Role::Worker).count()
    }

    /// The names of the workers that are meant to stay, oldest first.
    pub(crate) fn workers(&self, dead_too: bool) -> Vec<String> {
        let counts = |node: &&Node| node.is_serving_worker() && (dead_too || !node.is_dead());
        self.nodes.iter().filter(counts).map(|node| node.process.name.clone()).collect()
    }

    /// Tells a worker to hand its partitions over and stop, even if it is frozen.
    pub(crate) fn stop_worker(&mut self, name: &str) {
        for node in self.nodes.iter_mut().filter(|node| node.process.name == name) {
            node.poll_now(false);
            node.lifecycle = Lifecycle::Leaving;
            node.signal(Signal::SIGTERM);
            node.signal(Signal::SIGCONT);
        }
    }

    /// Lets the runners finish their attempts, while the cluster can still take their reports.
    pub(crate) fn stop_runners(&mut self) {
        for name in self.serving(Role::Runner) {
            self.stop_worker(&name);
        }
        let deadline = Instant::now() + TUNING.supervisor.runner_grace;
        while self.processes().iter().any(|process| process.role == Role::Runner) {
            if Instant::now() > deadline {
                return warn!("not waiting any longer for attempts, which will count as unknown");
            }
            std::thread::sleep(TUNING.supervisor.tick);
            self.poll(false);
        }
    }

    pub(crate) fn serving(&self, role: Role) -> Vec<String> {
        let counts =
            |node: &&Node| node.process.role == role && node.lifecycle == Lifecycle::Serving;
        self.nodes.iter().filter(counts).map(|node| node.process.name.clone()).collect()
    }

    /// Changes the nodes' commands. The change takes effect when each node next starts.
    pub(crate) fn change_program(&mut self, from: &Program, to: &Program) {
        let from = from.words();
        // Nodes that a separate launcher runs keep their command.
        for node in self.nodes.iter_mut().filter(|node| node.process.command.starts_with(&from)) {
            node.process.command.splice(..from.len(), to.words());
        }
    }

    /// Kills a node, and starts it again.
    pub(crate) fn relaunch(&mut self, name: &str) {
        for node in self.nodes.iter_mut().filter(|node| node.process.name == name) {
            node.kill();
            node.early_deaths = 0;
            node.restart();
        }
    }

    pub(crate) fn failed(&self, name: &str) -> Option<&Process> {
        let failed = self.nodes.iter().find(|node| node.process.name == name && node.has_failed());
        failed.map(|node| &node.process)
    }

    pub(crate) fn start_successor(&mut self, process: Process) -> anyhow::Result<()> {
        self.successors.push(Node::start(process)?);
        Ok(())
    }

    pub(crate) fn failed_successor(&self) -> Option<&Process> {
        self.successors.iter().find(|node| node.has_failed()).map(|node| &node.process)
    }

    /// They stay dead, unless they are promoted.
    pub(crate) fn kill_successors(&mut self) {
        for successor in &mut self.successors {
            successor.kill();
            successor.lifecycle = Lifecycle::Gone;
        }
    }

    pub(crate) fn forget_successors(&mut self) {
        self.successors.clear();
    }

    /// Kills the workers that have successors, which take their places.
    pub(crate) fn promote_successors(&mut self) {
        for mut successor in std::mem::take(&mut self.successors) {
            let name = &successor.process.name;
            if let Some(node) = self.nodes.iter_mut().find(|node| node.process.name == *name) {
                node.kill();
                successor.lifecycle = Lifecycle::Serving;
                successor.poll_now(true);
                *node = successor;
            }
        }
    }

    pub(crate) fn is_anyone_leaving(&self) -> bool {
        self.nodes.iter().any(|node| node.is_worker_that_is(Lifecycle::Leaving))
    }

    pub(crate) fn has_anyone_failed_to_leave(&self) -> bool {
        self.nodes.iter().any(|node| node.failed_to_leave && node.process.role == Role::Worker)
    }

    pub(crate) fn forget_failures_to_leave(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.failed_to_leave = false);
    }

    /// Restarts a node that was stopped by scaling down or by an upgrade. Returns false if there is none.
    pub(crate) fn restart_stopped(&mut self, role: Role) -> bool {
        let mut nodes = self.nodes.iter_mut().filter(|node| node.process.role == role);
        let Some(node) = nodes.find(|node| node.lifecycle == Lifecycle::Gone) else {
            return false;
        };
        node.lifecycle = Lifecycle::Serving;
        node.poll_now(true);
        true
    }

    pub(crate) fn mark_dead_workers_replaced(&mut self) {
        for node in &mut self.nodes {
            node.poll_now(false);
            if node.is_serving_worker() && node.is_dead() {
                node.lifecycle = Lifecycle::Replaced;
            }
        }
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let all = processes::writers(&self.logs);
        // Kill the workers, because on SIGTERM they would wait for others to take their partitions.
        // The gateways would then wait for replies.
        self.kill_successors();
        let would_wait =
            |node: &&mut Node| matches!(node.process.role, Role::Worker | Role::Gateway);
        for node in self.nodes.iter_mut().filter(would_wait) {
            node.signal(Signal::SIGKILL);
        }
        if let Err(error) = processes::terminate(&self.logs, all, TUNING.supervisor.stop_grace) {
            warn!("{error:#}");
            return;
        }
        for node in &mut self.nodes {
            if let State::Child { child, .. } = &mut node.state {
                let _ = child.kill().and_then(|()| child.wait());
            }
        }
    }
}
