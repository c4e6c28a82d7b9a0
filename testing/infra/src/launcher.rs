//! The subcommands that make a program a launcher for `up --replicated`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use epochwright_local::launcher::{LauncherRequest, Prepared, SUBCOMMAND};
use epochwright_local::leave_kafka;

use crate::{ceph, kafka, tools};

#[derive(clap::Subcommand)]
pub enum Launcher {
    /// Run one node of a Ceph store for tests and benchmarks, installing Ceph if needed
    #[command(subcommand)]
    Ceph(ceph::CephNode),
    /// Move the log of an earlier release's replicated folder from Kafka to three replicas
    #[command(name = leave_kafka::SUBCOMMAND)]
    LeaveKafka {
        /// The cluster's folder
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        tools: tools::Tools,
    },
    /// Answer a request from `up`
    #[command(name = SUBCOMMAND, hide = true)]
    Answer { question: String },
}

impl Launcher {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::LeaveKafka { dir, tools } => kafka::leave(&dir, &tools.dir),
            Self::Ceph(node) => ceph::run(&node),
            Self::Answer { question } => answer(
                serde_json::from_str(&question)
                    .context("`up` and its launcher must be of the same version")?,
            ),
        }
    }
}

fn answer(question: LauncherRequest) -> anyhow::Result<()> {
    match question {
        LauncherRequest::Prepare { tools, dir, gateways, key_file } => {
            let tools = std::path::absolute(tools.map_or_else(tools::default_dir, PathBuf::from))?;
            ceph::install(&tools)?;
            let keys = ceph::Keys::read(key_file.as_deref())?;
            let (tools, store) =
                (tools.display().to_string(), ceph::store_address(&gateways, &dir, keys.as_ref())?);
            println!("{}", serde_json::to_string(&Prepared { tools, store })?);
        }
        LauncherRequest::IsStoreComplete { tools, dir, monitors, key_file } => {
            let cli = ceph::CephCli::open(&tools, &dir, &monitors, key_file.as_deref())?;
            ensure!(cli.has_all_replicas(), "a store replica is missing");
        }
    }
    Ok(())
}
