//! Ceph as a replicated S3 store, without root and without a system-wide install.
//!
//! A store has three monitors, which agree on the cluster's map. It has three or more OSDs, of
//! which three hold each object, and any number of S3 gateways. Each `ceph` subcommand prepares its
//! folder and then execs the daemon. The nodes can be started in any order, and on different
//! machines.
//!
//! Invariants:
//! - A write is acknowledged only once at least two OSDs have synced it.
//! - A monitor or an OSD whose disk may be stale starts only when the rules in `disk` allow it. A
//!   disk with `damage` counts as such a one, or as empty.
//! - An emptied OSD returns under a new identity. Under its old one, Ceph would conclude that the
//!   writes it once acknowledged never happened.
//!
//! Its ports need authentication only if it has `keys`. Data always travels in the clear, and there is no
//! Ceph manager. This store is for tests and benchmarks on a trusted network.

mod cli;
mod crash;
mod damage;
mod full_quorum;
mod garbage;
mod gateway;
mod health;
mod install;
mod keys;
mod monitor;
mod monitor_files;
mod osd;
mod paxos;
mod roster;
mod test_store;
mod watchdog;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use epochwright_link::Insecure;
use epochwright_local::launcher::DEFAULT_STORE_GIB;

pub(crate) use cli::CephCli;
pub(crate) use crash::log_summary;
pub(crate) use gateway::store_address;
pub(crate) use health::all_caught_up;
pub use install::install;
pub(crate) use keys::Keys;
pub use test_store::TestStore;

use crate::daemon::Daemon;
use crate::disk::NodeDir;
use crate::tools::Tools;

/// The number of copies of each object, and so the minimum number of OSDs.
const REPLICAS: usize = 3;

#[derive(Clone, clap::Subcommand)]
pub enum CephNode {
    /// Run one of the monitors
    Mon(NodeArgs),
    /// Run one replica of the data; it uses ten ports, from that of --listen up
    Osd {
        #[command(flatten)]
        site: NodeArgs,
        /// This replica's name, which must stay the same when its disk is replaced
        #[arg(long)]
        name: String,
        /// How much a new replica holds; its sparse data file is twice as long
        #[arg(long, default_value_t = DEFAULT_STORE_GIB)]
        gib: u32,
    },
    /// Run an S3 gateway
    Gateway {
        #[command(flatten)]
        site: NodeArgs,
        /// Make the user and the bucket if they are missing; give this to exactly one gateway
        #[arg(long)]
        first: bool,
        /// With --first: wait for this many OSDs, and divide the store finely enough to fill them evenly
        #[arg(long, default_value_t = REPLICAS, requires = "first")]
        osds: usize,
    },
}

/// A daemon's folder and address, and the store that it belongs to.
#[derive(Clone, clap::Args)]
pub struct NodeArgs {
    /// This node's own folder
    #[arg(long)]
    dir: PathBuf,
    /// The address that other nodes reach this one at
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// All the monitors, in the same order for every node
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    monitors: Vec<SocketAddr>,
    /// This node's zone. If a new store's monitors have one, each copy goes to an OSD in another zone
    #[arg(long, env = "EPOCHWRIGHT_ZONE")]
    zone: Option<String>,
    /// Require authentication, with keys from this file of 64 hexadecimal digits; the same for every node
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    tools: Tools,
    #[command(flatten)]
    insecure: Insecure,
}

/// Execs the daemon. Returns only if that fails.
pub fn run(node: &CephNode) -> anyhow::Result<()> {
    Err(node.prepare()?.exec()).context("cannot run Ceph")
}

impl CephNode {
    fn site(&self) -> &NodeArgs {
        let (Self::Mon(site) | Self::Osd { site, .. } | Self::Gateway { site, .. }) = self;
        site
    }

    /// Gets the folder ready, waiting for the other nodes as needed, and returns the daemon to run.
    fn prepare(&self) -> anyhow::Result<Daemon> {
        let site = self.site();
        site.insecure.permit(&site.listen.to_string(), "use an S3 service that has secret keys")?;
        let node_dir = NodeDir::inspect(&std::path::absolute(&site.dir)?)?;
        let cli =
            CephCli::open(&site.tools.dir, &site.dir, &site.monitors, site.key_file.as_deref())?;
        if !matches!(self, Self::Mon(_)) {
            cli.register(&[])?;
        }
        match self {
            Self::Mon(_) => monitor::prepare(&cli, node_dir, site),
            Self::Osd { name, gib, .. } => osd::prepare(cli, node_dir, site, name, *gib),
            Self::Gateway { first, osds, .. } => {
                gateway::prepare(&cli, site.listen, first.then_some(*osds)).map(Daemon::new)
            }
        }
    }
}
