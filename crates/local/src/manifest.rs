//! `cluster.json`, which describes a running cluster to other programs.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::folder::{is_in_use, read_json, write_json};
use crate::interrupt;

const FILE_NAME: &str = "cluster.json";

/// The gateways and processes of a cluster on one machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Base URLs, such as `http://127.0.0.1:7400`.
    pub gateways: Vec<String>,
    /// The certificate to trust, if the gateways speak TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    pub processes: Vec<Process>,
}

/// One node, and how to start it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    /// The node's most recent known process, which may have died since.
    pub pid: u32,
    pub command: Vec<String>,
    pub data_dir: Option<PathBuf>,
    /// Where the node's output goes, whoever started it.
    pub log_file: PathBuf,
    /// The network namespace that `command` must run in, if not the caller's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<String>,
    /// The URL of the node's Prometheus metrics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Worker,
    Coordinator,
    Gateway,
    /// Runs actions. Only an application that has some gets these.
    Runner,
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

    /// Like [`read`](Self::read), but fails if no cluster runs in `dir`. A manifest outlives a
    /// crash and is copied with its folder, and its ports may then be another cluster's.
    pub fn running(dir: &Path) -> anyhow::Result<Self> {
        Self::read(dir)?.filter(|_| is_in_use(dir)).with_context(|| not_running(dir))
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

    /// Removes the manifest from `dir`, if there is one.
    pub fn withdraw(dir: &Path) -> io::Result<()> {
        match std::fs::remove_file(dir.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}

pub(crate) fn not_running(dir: &Path) -> String {
    format!("no cluster is running in {}; start one with `up`", dir.display())
}

impl Process {
    /// The value of an option, such as `--log`, in the node's command.
    pub fn option(&self, name: &str) -> anyhow::Result<&str> {
        let value = self.command.iter().skip_while(|word| *word != name).nth(1);
        value.map(String::as_str).with_context(|| format!("{} has no {name}", self.name))
    }

    /// Runs the node's command, with its output in its log file.
    pub fn spawn(&self) -> anyhow::Result<std::process::Child> {
        // `ip netns exec` execs its argument, so the child is still the node itself.
        let prefix = self.namespace.iter().flat_map(|name| ["ip", "netns", "exec", name]);
        let mut words = prefix.chain(self.command.iter().map(String::as_str));
        let program = words.next().with_context(|| format!("{} has no command", self.name))?;
        // The node opens this file itself, but only after it has parsed its command line.
        let log = std::fs::File::options().create(true).append(true).open(&self.log_file);
        let log = log.with_context(|| format!("cannot open {}", self.log_file.display()))?;
        let mut command = Command::new(program);
        // No copy of the folder has this number, and nodes with two different ones refuse each other.
        let folder = std::fs::metadata(self.log_file.with_file_name("."))?;
        let number = folder.dev().rotate_left(32) ^ folder.ino();
        command.env(epochwright_link::FOLDER_VARIABLE, number.to_string());
        if interrupt::is_interactive() {
            // Only `up` should get Ctrl-C. It then stops the nodes in order.
            command.process_group(0);
        }
        command
            .args(words)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {program} for {}", self.name))
    }
}
