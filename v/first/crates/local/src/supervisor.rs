//! Keeping a set of nodes running.

use std::path::PathBuf;
use std::process::Child;
use std::time::{Duration, Instant};

use tracing::{info, warn};

use crate::manifest::Process;
use crate::{census, folder};

const FIRST_DELAY: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_secs(3);

/// A node that ran this long before it died is not failing to start.
const STEADY: Duration = Duration::from_secs(10);

/// After this many early deaths in a row, a node is reported as failing.
const FAILING: u32 = 5;

/// Every node is safe to kill, so none is given long. Kafka, for one, would wait for a quorum
/// that is stopping with it.
const GRACE: Duration = Duration::from_secs(2);

/// Runs nodes, and stops them all when dropped.
pub(crate) struct Supervisor {
    logs: PathBuf,
    nodes: Vec<Node>,
}

struct Node {
    process: Process,
    state: State,
    early_deaths: u32,
}

enum State {
    Child {
        child: Child,
        since: Instant,
    },
    /// Running, but started by someone else.
    Adopted,
    Dead {
        restart_at: Instant,
    },
}

impl Supervisor {
    /// Takes charge of the nodes that write to the folder `logs`, and kills any left there.
    pub(crate) fn new(logs: PathBuf) -> anyhow::Result<Self> {
        let leftovers = census::writers(&logs).len();
        if leftovers > 0 {
            info!("stopping {leftovers} processes left by an earlier run");
            census::kill_all(&logs)?;
        }
        Ok(Self { logs, nodes: Vec::new() })
    }

    pub(crate) fn start(&mut self, mut process: Process) -> anyhow::Result<()> {
        let child = process.spawn()?;
        process.pid = child.id();
        let state = State::Child { child, since: Instant::now() };
        self.nodes.push(Node { process, state, early_deaths: 0 });
        Ok(())
    }

    /// Notices deaths and returns, and with `restart` starts the dead nodes that are due.
    pub(crate) fn tend(&mut self, restart: bool) {
        for node in &mut self.nodes {
            node.tend(restart);
        }
    }

    /// Describes a node that keeps dying, with the end of its log.
    pub(crate) fn failing(&self) -> Option<String> {
        let node = self.nodes.iter().find(|node| node.early_deaths >= FAILING)?;
        Some(format!("{} keeps dying; {}", node.process.name, folder::tail(&node.process.log_file)))
    }

    pub(crate) fn processes(&self) -> Vec<Process> {
        self.nodes.iter().map(|node| node.process.clone()).collect()
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        if let Err(error) = census::terminate(&self.logs, GRACE) {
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

impl Node {
    fn tend(&mut self, restart: bool) {
        let Process { name, log_file, .. } = &self.process;
        match &mut self.state {
            State::Child { child, since } => {
                if let Ok(Some(status)) = child.try_wait() {
                    warn!("{name} died ({status}); its log is {}", log_file.display());
                    let early = since.elapsed() < STEADY;
                    self.bury(early);
                }
            }
            State::Adopted => match census::node_process(log_file) {
                Some(pid) => self.process.pid = pid,
                None => {
                    warn!("{name} died; its log is {}", log_file.display());
                    self.bury(false);
                }
            },
            State::Dead { restart_at } => {
                if let Some(pid) = census::node_process(log_file) {
                    info!("{name} is back, as process {pid}");
                    self.process.pid = pid;
                    self.state = State::Adopted;
                } else if restart && Instant::now() >= *restart_at {
                    self.restart();
                }
            }
        }
    }

    fn bury(&mut self, early: bool) {
        self.early_deaths = if early { self.early_deaths + 1 } else { 0 };
        let delay = FIRST_DELAY.saturating_mul(2u32.saturating_pow(self.early_deaths));
        self.state = State::Dead { restart_at: Instant::now() + delay.min(LONGEST_DELAY) };
    }

    fn restart(&mut self) {
        match self.process.spawn() {
            Ok(child) => {
                info!("restarted {}, as process {}", self.process.name, child.id());
                self.process.pid = child.id();
                self.state = State::Child { child, since: Instant::now() };
            }
            Err(error) => {
                warn!("{error:#}");
                self.bury(true);
            }
        }
    }
}
