//! Runs `up` from another program, and injects faults into its nodes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use epochwright_local::{Manifest, Process, Program, folder, processes, wait_until};
use nix::sys::signal::Signal;

use crate::Lease;
use crate::{ceph, replicas};

/// Enough for a first replicated start, which installs Ceph, on a small machine.
const START_TIMEOUT: Duration = Duration::from_secs(600);

/// A cluster under a child `up` process, on free ports. Dropping it kills everything.
///
/// Nodes are named as in the [`Manifest`]. To keep one dead, pass `--no-restart`.
pub struct Cluster {
    program: Program,
    dir: PathBuf,
    environment: Vec<(String, String)>,
    ports: Lease,
    up: Option<Child>,
    manifest: Manifest,
    revived: Vec<Child>,
}

impl Cluster {
    /// Runs `program up --dir DIR --port PORT options...`, and waits until calls can commit.
    pub fn start(
        program: impl Into<Program>,
        dir: &Path,
        options: &[&str],
    ) -> anyhow::Result<Self> {
        Self::start_with(program, dir, options, &[])
    }

    /// Like [`start`](Self::start), with these variables added to the environment of `up` and its
    /// nodes.
    pub fn start_with(
        program: impl Into<Program>,
        dir: &Path,
        options: &[&str],
        environment: &[(&str, &str)],
    ) -> anyhow::Result<Self> {
        Self::start_on(Lease::acquire()?, program, dir, options, environment)
    }

    /// Like [`start_with`](Self::start_with), on these ports.
    pub fn start_on(
        ports: Lease,
        program: impl Into<Program>,
        dir: &Path,
        options: &[&str],
        environment: &[(&str, &str)],
    ) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)?;
        let mut cluster = Self {
            program: program.into(),
            dir: dir.canonicalize()?,
            environment: environment
                .iter()
                .map(|&(name, value)| (name.into(), value.into()))
                .collect(),
            ports,
            up: None,
            manifest: Manifest::default(),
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
        let up = self
            .program
            .command()
            .args(["up", "--port", &self.ports.first.to_string(), "--dir"])
            .arg(&self.dir)
            .args(options)
            .envs(self.environment.iter().cloned())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {}", self.program.path))?;
        let up = self.up.insert(up);
        let mut manifest = None;
        wait_until(START_TIMEOUT, || {
            manifest = Manifest::read(&self.dir).ok().flatten();
            manifest.is_some() || !matches!(up.try_wait(), Ok(None))
        });
        let Some(manifest) = manifest else {
            self.up.take_if(|up| matches!(up.try_wait(), Ok(Some(_))));
            bail!("the cluster did not start; {}", folder::tail(&output));
        };
        self.manifest = manifest;
        Ok(())
    }

    /// The manifest as it was when the cluster last started, or was [`reread`](Self::reread).
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The current process ID of a node. Fails if the node is not running.
    pub fn pid(&self, name: &str) -> anyhow::Result<u32> {
        let pid = processes::node_process(&self.node(name)?.log_file);
        pid.with_context(|| format!("{name} is not running"))
    }

    /// Whether every replica of the log and the store is up, and has all the data.
    pub fn replicas_caught_up(&self) -> bool {
        replicas::caught_up(&self.manifest, &self.dir)
    }

    /// Starts `scale`. Once it has ended, [`reread`](Self::reread) learns of the new nodes.
    pub fn scale(&self, workers: u16) -> anyhow::Result<Child> {
        let mut command = self.program.command();
        command.args(["scale", "--workers", &workers.to_string(), "--dir"]).arg(&self.dir);
        Ok(command.spawn()?)
    }

    /// Sets the program for later runs of `up` and `scale`.
    pub fn set_program(&mut self, program: impl Into<Program>) {
        self.program = program.into();
    }

    pub fn reread(&mut self) -> anyhow::Result<&Manifest> {
        self.manifest = Manifest::read(&self.dir)?.context("the cluster is not running")?;
        Ok(&self.manifest)
    }

    /// Sends a node SIGTERM.
    pub fn terminate(&self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGTERM)
    }

    /// Kills a node with SIGKILL, and waits until it is gone.
    pub fn kill(&self, name: &str) -> anyhow::Result<()> {
        processes::kill_all(&self.node(name)?.log_file)
    }

    /// Kills all of a node's processes except its daemon, with SIGKILL.
    pub fn kill_sidecar(&self, name: &str) -> anyhow::Result<()> {
        let (daemon, all) = (self.pid(name)?, processes::writers(&self.node(name)?.log_file));
        let others = all.into_iter().filter(|pid| *pid != daemon);
        others.for_each(|pid| processes::signal(pid, Signal::SIGKILL));
        Ok(())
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
        processes::kill_all(&folder::logs(&self.dir))?;
        for mut child in self.revived.drain(..) {
            child.wait()?;
        }
        Ok(())
    }

    /// Sends `up` SIGTERM, and checks that it stops every node and then itself.
    pub fn stop(&mut self) -> anyhow::Result<()> {
        let mut up = self.up.take().context("the cluster is not running")?;
        processes::signal(up.id(), Signal::SIGTERM);
        let status = up.wait()?;
        ensure!(status.success(), "`up` failed; {}", folder::tail(&self.dir.join("up.log")));
        let survivors = processes::writers(&folder::logs(&self.dir));
        ensure!(survivors.is_empty(), "`up` left processes {survivors:?} running");
        Ok(())
    }

    fn node(&self, name: &str) -> anyhow::Result<&Process> {
        self.manifest.process(name)
    }

    fn signal(&self, name: &str, signal: Signal) -> anyhow::Result<()> {
        processes::signal(self.pid(name)?, signal);
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.kill_everything();
        // Print the logs now, because the folder is about to be deleted.
        if std::thread::panicking() {
            let logs = self.manifest.processes.iter().map(|process| process.log_file.clone());
            for log in logs.chain([self.dir.join("up.log")]) {
                crate::keep_log(&log);
                eprintln!("{}", ceph::log_summary(&log));
            }
        }
    }
}
