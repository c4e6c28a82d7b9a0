//! The worker's command line.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::builder::{BoolishValueParser, NonEmptyStringValueParser};
use epochwright_cluster::worker::Settings;
use epochwright_link::{SecurityArgs, TokenArgs};
use epochwright_log::LogAddress;
use epochwright_snapshot::StoreAddress;

use super::guard::Limits;
use super::memory::MemoryArgs;

#[derive(clap::Args)]
pub(crate) struct WorkerArgs {
    /// A name that no other worker has, and that stays the same across restarts
    #[arg(long)]
    pub(super) name: String,
    /// Where to listen for other workers and for gateways
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) listen: String,
    /// The address at which other nodes reach this worker, if it differs from --listen
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The machine that this worker runs on. Give it if workers on one machine have different
    /// addresses, as containers do [default: the host of its address]
    #[arg(long, env = "EPOCHWRIGHT_MACHINE", value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    pub(super) machine: Option<String>,
    /// The availability zone of that machine. Each partition's standby is kept in another zone than its
    /// owner, if there is one
    #[arg(long, env = "EPOCHWRIGHT_ZONE", value_name = "NAME")]
    pub(super) zone: Option<String>,
    /// Keep no standbys of other workers' partitions. That saves their memory and CPU time, but a failover
    /// then waits for the store
    #[arg(long, env = "EPOCHWRIGHT_NO_STANDBYS", value_parser = BoolishValueParser::new())]
    no_standbys: bool,
    /// The log: embedded://HOST:PORT,...
    #[arg(long)]
    pub(super) log: LogAddress,
    /// An absolute folder, or s3://BUCKET[/PREFIX][?endpoint=URL]
    #[arg(long)]
    pub(super) store: StoreAddress,
    /// All that the store can hold. Calls then wait before it is full, so that it can free itself [default: no limit]
    #[arg(long, env = "EPOCHWRIGHT_STORE_LIMIT", value_name = "MIB", value_parser = clap::value_parser!(u32).range(64..))]
    store_limit: Option<u32>,
    /// The addresses of all the coordinators
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    pub(super) coordinators: Vec<String>,
    /// A scratch folder for this worker, which also takes the rows that do not fit in memory. Losing its contents is safe
    #[arg(long, value_name = "DIR")]
    pub(super) data_dir: PathBuf,
    /// Serve /metrics, /healthz and /readyz here, with a gateway's TLS and tokens
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) metrics_listen: Option<String>,
    #[command(flatten)]
    pub(super) memory: MemoryArgs,
    #[command(flatten)]
    pub(super) limits: Limits,
    /// Run as a helper of the worker that has these options
    #[arg(long, hide = true)]
    pub(crate) helper: bool,
    /// A fixed time between checkpoints [default: 500ms to 30s, by the work that a recovery would
    /// repeat]
    #[arg(long, env = "EPOCHWRIGHT_CHECKPOINT_GAP", value_parser = humantime::parse_duration)]
    checkpoint_gap: Option<Duration>,
    /// The most megabytes per second that a compaction may read. 0 turns compaction off, so the
    /// store grows and recovery slows without limit [default: enough to keep up]
    #[arg(long, env = "EPOCHWRIGHT_COMPACTION_RATE", value_name = "MB")]
    compaction_rate: Option<u32>,
    /// In a step, look for other workers' frames for this long before sleeping. Give it only to a
    /// worker with a core of its own
    // It saves the time that a sleeping CPU takes to wake, which is long on virtual machines. It is off
    // because on shared cores it holds up the workers that it waits for: see `journal/shared-memory.md`.
    #[arg(long, env = "EPOCHWRIGHT_SPIN", default_value = "0s", value_parser = humantime::parse_duration, value_name = "TIME")]
    pub(super) spin: Duration,
    /// For benchmarks: make each step take this much longer on average, as a network would
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    pub(super) step_delay: Option<Duration>,
    /// For tests: make each read from the disk of --data-dir take this much longer
    #[arg(long, hide = true, env = "EPOCHWRIGHT_DISK_DELAY", value_parser = humantime::parse_duration)]
    pub(super) disk_delay: Option<Duration>,
    /// Recover another version's epochs, and accept a replay that differs, up to the epoch that the error
    /// names. Replies can change only in epochs whose outputs an earlier release did not record
    #[arg(long, env = "EPOCHWRIGHT_ACCEPT_REPLAY_THROUGH", value_name = "EPOCH")]
    accept_replay_through: Option<u64>,
    /// Go on with an older copy of the log, which lacks calls up to the epoch that the error names. Calls wait
    /// until the epochs have passed that one, so that no position is used twice
    #[arg(long, env = "EPOCHWRIGHT_ACCEPT_LOSS_THROUGH", value_name = "EPOCH")]
    accept_loss_through: Option<u64>,
    #[command(flatten)]
    pub(super) security: SecurityArgs,
    #[command(flatten)]
    pub(super) tokens: TokenArgs,
}

impl WorkerArgs {
    pub(crate) fn memory_limit(&self) -> Option<u64> {
        self.memory.limit()
    }

    pub(super) fn settings(&self) -> Settings {
        let mut settings =
            Settings { accept_replay_through: self.accept_replay_through, ..Settings::default() };
        settings.accept_loss_through = self.accept_loss_through.unwrap_or(0);
        settings.attached_output_bytes = epochwright_log::MAX_RECORD_BYTES / 2;
        settings.shard_record_bytes = epochwright_log::MAX_RECORD_BYTES;
        settings.keeps_standbys = !self.no_standbys;
        settings.store_bytes = self.store_limit.map(|mib| u64::from(mib) << 20);
        self.memory.divide(&mut settings);
        if let Some(gap) = self.checkpoint_gap {
            (settings.checkpoint_gap, settings.max_checkpoint_gap) = (gap, gap);
        }
        settings.compaction_rate =
            self.compaction_rate.map_or(settings.compaction_rate, |mb| f64::from(mb) * 1e6);
        settings
    }

    /// The address at which other nodes reach a worker that listens on `bound`.
    pub(super) fn advertised(&self, bound: SocketAddr) -> anyhow::Result<String> {
        ensure!(
            self.advertise.is_some() || !bound.ip().is_unspecified(),
            "other nodes cannot reach this worker at {bound}; give a reachable address with \
             --advertise"
        );
        Ok(self.advertise.clone().unwrap_or_else(|| bound.to_string()))
    }
}
