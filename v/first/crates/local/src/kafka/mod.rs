//! One node of a three-node Kafka cluster: broker and controller in one JVM.
//!
//! The launcher installs Kafka, waits until its peers show that the node can safely start
//! (`admission`), formats its folder if that is empty, and becomes the JVM.
//!
//! Invariants:
//! - An empty node founds a cluster only together with both others. Otherwise it is formatted as a
//!   stranger, and Kafka makes it a voter, in place of its old self, once it has caught up.
//! - A node with an empty or old disk is not there when Kafka looks for a leader of last resort.
//!
//! Left out: changing the nodes' number or addresses, TLS and authentication.

mod admission;
mod broker;
mod install;
mod peer;
mod replicas;
mod roll_call;

use std::convert::Infallible;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, bail, ensure};
use tracing::info;

use crate::folder::{read_json, write_json};
use crate::tools::Tools;
use admission::Admission;
pub use install::{Installation, install};
pub use peer::Peer;
use replicas::Replicas;
use roll_call::{Disk, RollCall};

/// Sixteen bytes in base64. It is fixed because a node that lost its disk must still know it.
const CLUSTER_ID: &str = "epochwright-kafka-logA";

const ADMISSION: &str = "admission.json";

const JVM_OPTIONS: [&str; 5] =
    ["-Xms512m", "-Xmx1g", "-XX:+UseZGC", "-XX:-UsePerfData", "-XX:+ExitOnOutOfMemoryError"];

#[derive(Clone, clap::Args)]
pub struct KafkaArgs {
    /// The node's folder
    #[arg(long)]
    pub dir: PathBuf,
    /// This node's place in --peers, from 0
    #[arg(long)]
    pub node_id: usize,
    /// Every node's address for clients; each also uses the port after it
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    pub peers: Vec<Peer>,
    #[command(flatten)]
    pub tools: Tools,
}

/// Prepares the node's folder and replaces this process with Kafka.
pub fn run(args: KafkaArgs) -> anyhow::Result<Infallible> {
    Err(prepare(&args)?.exec()).context("cannot start Java")
}

/// Prepares the node's folder, which may have to wait for its peers, and returns Kafka's command.
pub fn prepare(args: &KafkaArgs) -> anyhow::Result<Command> {
    ensure!(args.peers.len() == 3, "--peers must list three nodes");
    ensure!(args.node_id < 3, "--node-id must be 0, 1 or 2: the node's place in --peers");
    let kafka = install(&args.tools.dir)?;
    fs::create_dir_all(&args.dir)?;
    let dir = args.dir.canonicalize()?;
    let lock = File::open(&dir)?;
    lock.try_lock().with_context(|| format!("another node is using {}", dir.display()))?;

    let founded_with: Option<String> = read_json(&dir.join("peers.json"))?;
    if let Some(peers) = founded_with.filter(|peers| *peers != args.controllers()) {
        bail!("Kafka's controllers cannot move: {} needs them at {peers}", dir.display());
    }

    let (data, draft) = (dir.join("data"), dir.join("draft"));
    let is_used = data.try_exists()?;
    if !is_used && let Some(founder @ Admission::Found(_)) = read_json(&draft.join(ADMISSION))? {
        // The peers count on this founder, so it carries on where it was interrupted.
        format(args, &kafka, &dir, founder)?;
    } else {
        let replicas = Replicas::read(&data)?;
        let disk =
            if is_used { Disk::Used { progress: replicas.progress() } } else { Disk::empty() };
        // Announcements go on during the format, for a founder that has yet to hear this one.
        RollCall::hold(args, &disk, |roll_call| {
            let admission = admission::wait(args, &disk, &replicas, roll_call);
            if is_used { Ok(()) } else { format(args, &kafka, &dir, admission) }
        })?;
    }
    if draft.try_exists()? {
        fs::remove_dir_all(draft)?;
    }

    let logging = dir.join("log4j2.properties");
    fs::write(&logging, include_str!("log4j2.properties"))?;
    let mut java = kafka.java();
    java.args(JVM_OPTIONS).arg(format!("-Dlog4j2.configurationFile={}", logging.display()));
    java.arg("kafka.Kafka").arg(args.write_properties(&dir)?);
    Ok(java)
}

/// Creates `dir/data`, whole or not at all.
fn format(
    args: &KafkaArgs,
    kafka: &Installation,
    dir: &Path,
    admission: Admission,
) -> anyhow::Result<()> {
    let draft = dir.join("draft");
    fs::create_dir_all(&draft)?;
    write_json(&draft.join(ADMISSION), &admission)?;
    write_json(&dir.join("peers.json"), &args.controllers())?;
    if draft.join("data").try_exists()? {
        fs::remove_dir_all(draft.join("data"))?;
    }
    let mut tool = kafka.java();
    tool.args(["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]);
    tool.args(["kafka.tools.StorageTool", "format", "--cluster-id", CLUSTER_ID, "--config"]);
    tool.arg(args.write_properties(&draft)?);
    match admission {
        Admission::Found(directories) => {
            info!("all nodes are empty; founding a new cluster");
            let voters = (args.peers.iter().zip(directories).enumerate())
                .map(|(id, (peer, directory))| format!("{id}@{}:{directory}", peer.controller()));
            tool.arg("--initial-controllers").arg(voters.collect::<Vec<_>>().join(","));
        }
        Admission::Join => {
            info!("the cluster exists; joining it with a new disk");
            tool.arg("--no-initial-controllers");
        }
    }
    let output = tool.output().context("cannot start Java")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cannot format {}: {complaint}", dir.display());
    sync_tree(&draft.join("data"))?;
    fs::rename(draft.join("data"), dir.join("data"))?;
    Ok(File::open(dir)?.sync_all()?)
}

fn sync_tree(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

impl KafkaArgs {
    fn me(&self) -> &Peer {
        &self.peers[self.node_id]
    }

    fn others(&self) -> impl Iterator<Item = (usize, &Peer)> {
        self.peers.iter().enumerate().filter(|(id, _)| *id != self.node_id)
    }

    fn controllers(&self) -> String {
        self.peers.iter().map(|peer| peer.controller().to_string()).collect::<Vec<_>>().join(",")
    }

    /// Writes the settings of a node whose data is in `dir/data`, and returns their path.
    fn write_properties(&self, dir: &Path) -> std::io::Result<PathBuf> {
        let listeners = format!("CLIENT://{},CONTROLLER://{}", self.me(), self.me().controller());
        let properties = format!(
            "node.id={}\nlog.dirs={}\nlisteners={listeners}\nadvertised.listeners={listeners}\n\
             controller.quorum.bootstrap.servers={}\n\n{}",
            self.node_id,
            dir.join("data").display(),
            self.controllers(),
            include_str!("node.properties"),
        );
        let path = dir.join("node.properties");
        fs::write(&path, properties)?;
        Ok(path)
    }
}
