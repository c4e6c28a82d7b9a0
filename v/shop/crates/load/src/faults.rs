//! Kills and freezes the nodes of a cluster on this machine, one at a time, and brings each back.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_local::processes::{kill_all, node_process, signal};
use epochwright_local::{Manifest, Process, Role, wait_until};
use nix::sys::signal::Signal;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::tuning::TUNING;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum Target {
    Worker,
    Gateway,
    Coordinator,
    Log,
    Store,
}

impl Target {
    fn role(self) -> Role {
        match self {
            Self::Worker => Role::Worker,
            Self::Gateway => Role::Gateway,
            Self::Coordinator => Role::Coordinator,
            Self::Log => Role::Log,
            Self::Store => Role::Store,
        }
    }
}

/// A fault that was injected.
#[derive(Debug, Serialize)]
pub struct Fault {
    pub(crate) at_s: f64,
    pub(crate) action: &'static str,
    pub(crate) node: String,
}

pub(crate) struct Faults {
    dir: PathBuf,
    roles: Vec<Role>,
    random: SmallRng,
}

impl Faults {
    pub(crate) fn new(dir: &Path, targets: &[Target], seed: u64) -> anyhow::Result<Self> {
        let manifest = Manifest::running(dir)?;
        for target in targets {
            let exists = manifest.with_role(target.role()).next().is_some();
            ensure!(exists, "this cluster has no {target:?} process; see `up --replicated`");
        }
        let roles = targets.iter().map(|target| target.role()).collect();
        Ok(Self { dir: dir.into(), roles, random: SmallRng::seed_from_u64(seed) })
    }

    /// Takes the roles in turn, and kills in one round and freezes in the next, until the sender of
    /// `sending` is dropped.
    pub(crate) fn inject(
        mut self,
        start: Instant,
        gap: Duration,
        sending: &Receiver<()>,
    ) -> anyhow::Result<Vec<Fault>> {
        let mut faults = Vec::new();
        while !self.roles.is_empty() && sending.recv_timeout(gap) == Err(RecvTimeoutError::Timeout)
        {
            let (round, turn) = (faults.len() / self.roles.len(), faults.len() % self.roles.len());
            let manifest = Manifest::running(&self.dir)?;
            let nodes = Vec::from_iter(manifest.with_role(self.roles[turn]));
            let node = *nodes.choose(&mut self.random).context("no node has that role any more")?;
            let at_s = start.elapsed().as_secs_f64();
            let action = match round % 2 {
                0 => kill(node).map(|()| "kill"),
                _ => freeze(node).map(|()| "freeze"),
            }?;
            eprintln!("{at_s:.1} s: {action} {}", node.name);
            faults.push(Fault { at_s, action, node: node.name.clone() });
        }
        Ok(faults)
    }
}

fn kill(node: &Process) -> anyhow::Result<()> {
    kill_all(&node.log_file)?;
    if !wait_until(TUNING.restart_timeout, || node_process(&node.log_file).is_some()) {
        // The node outlives this program, and `up` finds it by its log file.
        let mut child = node.spawn()?;
        std::thread::spawn(move || child.wait());
    }
    Ok(())
}

fn freeze(node: &Process) -> anyhow::Result<()> {
    let pid = node_process(&node.log_file).with_context(|| format!("{} is dead", node.name))?;
    signal(pid, Signal::SIGSTOP);
    std::thread::sleep(TUNING.freeze);
    signal(pid, Signal::SIGCONT);
    Ok(())
}
