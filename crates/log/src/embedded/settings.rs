//! The server's command line.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use epochwright_link::{Links, SecurityArgs};

use super::replica::REPLICAS;
use crate::address::host_and_port;
use crate::{DEFAULT_RETENTION, DEFAULT_SHARDS};

#[derive(clap::Args)]
pub struct ServerArgs {
    /// The address to listen on
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The folder that holds the log
    #[arg(long)]
    dir: PathBuf,
    /// Be one of three replicas: the addresses at which all nodes reach them, in the same order on each
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    replicas: Vec<String>,
    /// This replica's place in --replicas, from 0 [default: that of --listen]
    #[arg(long, value_name = "N", requires = "replicas", value_parser = clap::value_parser!(u8).range(..REPLICAS as i64))]
    replica: Option<u8>,
    /// The address of the replica that this one replaces; needed only if this address had that place before
    #[arg(long, value_name = "HOST:PORT", requires = "replicas")]
    replaces: Option<String>,
    /// How many shards a new log's input gets; an existing log keeps its own
    #[arg(long, default_value_t = DEFAULT_SHARDS, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: u16,
    /// How long a topic keeps an event
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_RETENTION.into())]
    event_retention: humantime::Duration,
    #[command(flatten)]
    security: SecurityArgs,
}

#[derive(Clone)]
pub(super) struct Settings {
    pub(super) links: Links,
    pub(super) listen: String,
    pub(super) dir: PathBuf,
    pub(super) shards: u16,
    pub(super) event_retention: Duration,
    pub(super) replication: Option<Replication>,
}

#[derive(Clone)]
pub(super) struct Replication {
    pub(super) number: usize,
    pub(super) addresses: [String; REPLICAS],
    pub(super) replaces: Option<String>,
}

impl Settings {
    /// Those of a server without replicas and without TLS.
    pub(super) fn lone(listen: &str, dir: &Path, shards: u16) -> Settings {
        Settings {
            links: Links::default(),
            listen: listen.into(),
            dir: dir.into(),
            shards,
            event_retention: DEFAULT_RETENTION,
            replication: None,
        }
    }
}

impl ServerArgs {
    pub(super) fn settings(self) -> anyhow::Result<Settings> {
        Ok(Settings {
            replication: (!self.replicas.is_empty()).then(|| self.replication()).transpose()?,
            links: self.security.links_listening_on(&self.listen)?,
            listen: self.listen,
            dir: self.dir,
            shards: self.shards,
            event_retention: *self.event_retention,
        })
    }

    fn replication(&self) -> anyhow::Result<Replication> {
        let addresses = <[String; REPLICAS]>::try_from(self.replicas.clone())
            .map_err(|given| anyhow!("--replicas needs three addresses, not {}", given.len()))?;
        for (number, address) in addresses.iter().enumerate() {
            ensure!(host_and_port(address).is_ok(), "`{address}` in --replicas is not HOST:PORT");
            ensure!(!addresses[..number].contains(address), "--replicas has {address} twice");
        }
        let listening = addresses.iter().position(|address| *address == self.listen);
        let number = self.replica.map(usize::from).or(listening).with_context(|| {
            format!(
                "{} is not in --replicas; say which of them this is with --replica",
                self.listen
            )
        })?;
        Ok(Replication { number, addresses, replaces: self.replaces.clone() })
    }
}
