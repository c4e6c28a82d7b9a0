//! Ceph as a replicated S3 store, without root and without a system-wide install.
//!
//! A store has three monitors, which agree on the cluster's map, three OSDs, which each hold a
//! copy of every object, and any number of S3 gateways. Each `ceph` subcommand prepares its folder
//! and then execs the daemon. They can be started in any order, and on different machines.
//!
//! Invariants:
//! - A write is acknowledged only once at least two OSDs have synced it.
//! - An OSD whose folder is empty, or older than its last start, returns under a new identity.
//!   Under its old one, Ceph would take its word that writes it once confirmed never happened.
//!
//! Left out: authentication between the daemons, secret keys, and Ceph's manager. This is a store
//! for tests and benchmarks on a network that you trust.

mod gateway;
mod install;
mod monitor;
mod osd;
mod test_store;
mod toolbox;

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;

pub use gateway::store_address;
pub use install::install;
pub(crate) use osd::PORTS as OSD_PORTS;
pub use test_store::TestStore;
pub(crate) use toolbox::Toolbox;

use crate::tools::Tools;

const REPLICAS: usize = 3;

/// Room for 12 GB of live data, twice over while it is compacted.
pub(crate) const DEFAULT_GIB: u32 = 32;

#[derive(Clone, clap::Subcommand)]
pub enum CephNode {
    /// Run one of the monitors
    Mon(Site),
    /// Run one replica of the data; it uses ten ports, from that of --listen up
    Osd {
        #[command(flatten)]
        site: Site,
        /// This replica's name, which must stay the same when its disk is replaced
        #[arg(long)]
        name: String,
        /// The size of a new replica's sparse data file
        #[arg(long, default_value_t = DEFAULT_GIB)]
        gib: u32,
    },
    /// Run an S3 gateway
    Gateway {
        #[command(flatten)]
        site: Site,
        /// Make the user and the bucket if they are missing; give this to exactly one gateway
        #[arg(long)]
        first: bool,
    },
}

/// Where a daemon lives, and which store it belongs to.
#[derive(Clone, clap::Args)]
pub struct Site {
    /// This node's own folder
    #[arg(long)]
    dir: PathBuf,
    /// The address that other nodes reach this one at
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// All the monitors, in the same order for every node
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    monitors: Vec<SocketAddr>,
    #[command(flatten)]
    tools: Tools,
}

/// Becomes the daemon. Returns only if that fails.
pub fn run(node: &CephNode) -> anyhow::Result<()> {
    Err(node.prepare()?.exec()).context("cannot run Ceph")
}

impl CephNode {
    fn site(&self) -> &Site {
        let (Self::Mon(site) | Self::Osd { site, .. } | Self::Gateway { site, .. }) = self;
        site
    }

    /// Gets the folder ready, waiting for the other nodes as needed, and returns the daemon to run.
    fn prepare(&self) -> anyhow::Result<Command> {
        let site = self.site();
        let toolbox = Toolbox::open(&site.tools.dir, &site.dir, &site.monitors)?;
        match self {
            Self::Mon(_) => monitor::prepare(&toolbox, site),
            Self::Osd { name, gib, .. } => osd::prepare(&toolbox, site.listen, name, *gib),
            Self::Gateway { first, .. } => gateway::prepare(&toolbox, site.listen, *first),
        }
    }
}
