//! Running `up` from another program, and doing harm to its nodes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nix::sys::signal::Signal;

use crate::manifest::{Manifest, Process};
use crate::ports::Lease;
use crate::readiness::wait_until;
use crate::{census, folder};

/// Enough for a first replicated start, which installs Kafka and Ceph, on a small machine.
const START_PATIENCE: Duration = Duration::from_secs(600);

/// A cluster under a child `up` process, on free ports. Dropping it kills everything.
///
/// Nodes are named as in the [`Manifest`]. To keep one dead, pass `--no-restart`.
pub struct Cluster {
    program: PathBuf,
    dir: PathBuf,
    ports: Lease,
    up: Option<Child>,
    manifest: Manifest,
    revived: Vec<Child>,
}

impl Cluster {
    /// Runs `program up --dir DIR --port PORT options...`, and waits until calls can commit.
    pub fn start(program: impl AsRef<Path>, dir: &Path, options: &[&str]) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)?;
        let mut cluster = Self {
            program: program.as_ref().to_owned(),
            dir: dir.canonicalize()?,
            ports: Lease::acquire()?,
            up: None,
            manifest: Manifest { gateways: Vec::new(), processes: Vec::new() },
            revived: Vec::new(),
        };
        cluster.start_again(options)?;
        Ok(cluster)
    }

    /// Runs `up` on the same folder and ports, after the last one was stopped or killed.
    pub fn start_again(&mut self, options: &[&str]) -> anyhow::Result<()> {
        ensure!(self.up.is_none(), "the cluster is still running");
        Manifest::withdraw(&self.dir)?;
        let output = self.dir.join("up.log");
        let log = File::options().create(true).append(true).open(&output)?;
        let up = Command::new(&self.program)
            .args(["up", "--port", &self.ports.first.to_string(), "--dir"])
            .arg(&self.dir)
            .args(options)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {}", self.program.display()))?;
        let up = self.up.insert(up);
        let mut manifest = None;
        wait_until(START_PATIENCE, || {
            manifest = Manifest::read(&self.dir).ok().flatten();
            manifest.is_some() || !matches!(up.try_wait(), Ok(None))
        });
        let Some(manifest) = manifest else {
            bail!("the cluster did not start; {}", folder::tail(&output));
        };
        self.manifest = manifest;
        Ok(())
    }

    /// The manifest as it was when the cluster last started. [`Manifest::read`] has newer pids.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Kills a node with SIGKILL, and waits until it is gone.
    pub fn kill(&self, name: &str) -> anyhow::Result<()> {
        census::kill_all(&self.node(name)?.log_file)
    }

    pub fn freeze(&self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGSTOP)
    }

    pub fn thaw(&self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGCONT)
    }

    /// Empties the data folder of a dead node, if it has one.
    pub fn wipe(&self, name: &str) -> anyhow::Result<()> {
        if let Some(data_dir) = self.node(name)?.data_dir.as_ref().filter(|dir| dir.exists()) {
            fs::remove_dir_all(data_dir)?;
            fs::create_dir(data_dir)?;
        }
        Ok(())
    }

    /// Runs a dead node's command, as an operator would.
    pub fn revive(&mut self, name: &str) -> anyhow::Result<()> {
        self.revived.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        let child = self.node(name)?.spawn()?;
        self.revived.push(child);
        Ok(())
    }

    /// Kills `up` and leaves its nodes running.
    pub fn kill_supervisor(&mut self) -> anyhow::Result<()> {
        if let Some(mut up) = self.up.take() {
            up.kill()?;
            up.wait()?;
        }
        Ok(())
    }

    /// Kills `up` and every node at once, with SIGKILL.
    pub fn kill_everything(&mut self) -> anyhow::Result<()> {
        self.kill_supervisor()?;
        census::kill_all(&folder::logs(&self.dir))?;
        for mut child in self.revived.drain(..) {
            child.wait()?;
        }
        Ok(())
    }

    /// Sends `up` SIGTERM, and checks that it stops every node and then itself.
    pub fn stop(&mut self) -> anyhow::Result<()> {
        let mut up = self.up.take().context("the cluster is not running")?;
        census::signal(up.id(), Signal::SIGTERM);
        let status = up.wait()?;
        ensure!(status.success(), "`up` failed; {}", folder::tail(&self.dir.join("up.log")));
        let survivors = census::writers(&folder::logs(&self.dir));
        ensure!(survivors.is_empty(), "`up` left processes {survivors:?} running");
        Ok(())
    }

    fn node(&self, name: &str) -> anyhow::Result<&Process> {
        self.manifest.process(name)
    }

    fn signal(&self, name: &str, signal: Signal) -> anyhow::Result<()> {
        let pid = census::node_process(&self.node(name)?.log_file);
        census::signal(pid.with_context(|| format!("{name} is not running"))?, signal);
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.kill_everything();
        // The folder is about to go too, and with it the only account of what went wrong.
        if std::thread::panicking() {
            let logs = self.manifest.processes.iter().map(|process| process.log_file.clone());
            for log in logs.chain([self.dir.join("up.log")]) {
                eprintln!("{}", folder::tail(&log));
            }
        }
    }
}
