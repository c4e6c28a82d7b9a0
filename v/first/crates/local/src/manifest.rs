//! `cluster.json`: what a running cluster tells the outside about itself.

use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::folder::{read_json, write_json};

const FILE_NAME: &str = "cluster.json";

/// The gateways and processes of a cluster on one machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Base URLs, such as `http://127.0.0.1:7400`.
    pub gateways: Vec<String>,
    pub processes: Vec<Process>,
}

/// One node, and how to start it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    /// The node's newest known process, which may have died since.
    pub pid: u32,
    pub command: Vec<String>,
    pub data_dir: Option<PathBuf>,
    /// Where the node's output goes, whoever started it.
    pub log_file: PathBuf,
    /// The network namespace that `command` must run in, if not the caller's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Worker,
    Coordinator,
    Gateway,
    Log,
    /// Holds a replica of the store's data.
    Store,
    /// Any other part of the log or the store.
    Support,
}

impl Manifest {
    /// Reads the manifest of the cluster in `dir`, or `None` if calls cannot commit there yet.
    pub fn read(dir: &Path) -> anyhow::Result<Option<Self>> {
        read_json(&dir.join(FILE_NAME))
    }

    pub fn process(&self, name: &str) -> anyhow::Result<&Process> {
        let found = self.processes.iter().find(|process| process.name == name);
        found.with_context(|| format!("the cluster has no node named {name}"))
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.role == role)
    }

    pub(crate) fn publish(&self, dir: &Path) -> anyhow::Result<()> {
        write_json(&dir.join(FILE_NAME), self)
    }

    pub(crate) fn withdraw(dir: &Path) -> io::Result<()> {
        match std::fs::remove_file(dir.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}

impl Process {
    pub(crate) fn spawn(&self) -> anyhow::Result<std::process::Child> {
        // `ip netns exec` execs its argument, so the child is still the node itself.
        let prefix = self.namespace.iter().flat_map(|name| ["ip", "netns", "exec", name]);
        let mut words = prefix.chain(self.command.iter().map(String::as_str));
        let program = words.next().with_context(|| format!("{} has no command", self.name))?;
        // The node opens this file itself, but not before it has parsed its command line.
        let log = std::fs::File::options().create(true).append(true).open(&self.log_file);
        let log = log.with_context(|| format!("cannot open {}", self.log_file.display()))?;
        Command::new(program)
            .args(words)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {program} for {}", self.name))
    }
}
