//! Every setting of a run. Results are compared across commits, so flags and defaults stay as
//! they are.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, FromArgMatches, ValueEnum};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};

#[derive(Args, Clone)]
pub struct Options {
    /// The gateways to call, such as http://127.0.0.1:7400
    #[arg(long, value_delimiter = ',', value_name = "URL")]
    pub gateways: Vec<String>,
    /// Take the gateways from the cluster.json in this folder
    #[arg(long, conflicts_with = "gateways")]
    pub dir: Option<PathBuf>,
    /// The bearer token, if the cluster wants one
    #[arg(long, env = "EPOCHWRIGHT_TOKEN", hide_env_values = true)]
    pub token: Option<String>,

    /// Calls a second, over all parts. Any count may end in k or M
    #[arg(long, default_value = "10k", value_parser = count::<u64>)]
    pub rate: u64,
    /// How long the load lasts
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Rates that take turns until the duration is over, such as 250k:10s,50k:50s
    #[arg(long, value_delimiter = ',', value_name = "RATE:TIME", conflicts_with = "rate")]
    pub waves: Vec<Wave>,
    /// Decides every call [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How the load is sent; set-up always uses batches
    #[arg(long, default_value = "batch")]
    pub transport: Transport,
    /// Send refused calls again only after the load, and leave them out of the latencies
    #[arg(long)]
    pub defer_refused: bool,
    /// Add figures for each interval of this length to the JSON
    #[arg(long, value_parser = parse_duration, value_name = "INTERVAL")]
    pub timeline: Option<Duration>,
    /// The most entities of each kind to read back at the end
    #[arg(long, default_value = "200k", value_parser = count::<u64>)]
    pub closing_reads: u64,

    /// Sending threads [default: by the rate and the cores]
    #[arg(long)]
    pub threads: Option<usize>,
    /// Send a call again if its HTTP request takes this long
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Give up after this long without any final reply
    #[arg(long, default_value = "120s", value_parser = parse_duration)]
    pub patience: Duration,
    /// Bytes of history to keep in memory; the rest goes to a file in TMPDIR
    #[arg(long, default_value = "2000M", value_parser = count::<usize>)]
    pub history_memory: usize,

    /// The prefix of all keys and request IDs; never use one twice on a cluster [default: random]
    #[arg(long, value_name = "NAME")]
    pub run: Option<String>,
    /// Send one share of the run, counted from 0. The parts wait for each other before the load
    #[arg(long, default_value = "0/1", value_name = "I/N")]
    pub part: Part,
    /// Save the history, for `bench check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// After the set-up, hold the load until this time
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: Option<u64>,

    #[command(flatten)]
    pub scale: Scale,
}

/// The shape of a workload. Each uses the settings that apply to it.
#[derive(Args, Clone)]
#[command(next_help_heading = "Workload")]
pub struct Scale {
    /// Wallets [default: 9M; 10k for transfer; 200 for mixed]
    #[arg(long, value_parser = count::<u32>)]
    pub fans: Option<u32>,
    /// Fund every fan, not only those whom the run will use
    #[arg(long)]
    pub all_fans: bool,
    /// Give every funded wallet a random profile of this size
    #[arg(long, default_value = "0", value_parser = count::<u32>)]
    pub profile_bytes: u32,
    /// Promoters that the seats are spread over
    #[arg(long, default_value = "1", value_parser = count::<u32>)]
    pub promoters: u32,
    /// sale: seats in each show
    #[arg(long, default_value = "1.4M", value_parser = count::<u32>)]
    pub seats: u32,
    /// best-available: sections on sale at a time
    #[arg(long, default_value = "50", value_parser = count::<u32>)]
    pub sections: u32,
    /// transfer: skew of the choice of wallets; 0 is uniform
    #[arg(long, default_value = "0", value_name = "EXPONENT")]
    pub zipf: f64,
    /// transfer: start each wallet with about two transfers' worth
    #[arg(long)]
    pub tight_funds: bool,
    /// reports: wallets in each report
    #[arg(long, default_value = "5k", value_parser = count::<u16>)]
    pub report_wallets: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Transport {
    /// /v1/batch, about once a millisecond from each thread
    Batch,
    /// One /v1/call each, over a pool of HTTP/1.1 connections
    Http1,
    /// One /v1/call each, over a few HTTP/2 connections
    Http2,
}

#[derive(Clone, Copy, Debug)]
pub struct Wave {
    pub rate: u64,
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    pub index: usize,
    pub count: usize,
}

impl Options {
    /// The command line's defaults.
    pub fn new(gateways: Vec<String>) -> Self {
        let no_flags = Self::augment_args(clap::Command::new("bench")).get_matches_from(["bench"]);
        Self { gateways, ..Self::from_arg_matches(&no_flags).expect("no flag is required") }
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let Scale { fans, promoters, seats, sections, zipf, profile_bytes, .. } = self.scale;
        ensure!(
            fans != Some(0) && promoters > 0 && sections > 0 && self.threads != Some(0),
            "--fans, --promoters, --sections and --threads must be at least 1"
        );
        ensure!(seats >= 100, "--seats must be at least 100");
        ensure!(zipf >= 0.0, "--zipf must not be negative");
        ensure!(profile_bytes <= 256 * 1024, "--profile-bytes must be at most 262144");
        ensure!(
            self.timeline.is_none_or(|interval| interval.as_millis() >= 10),
            "--timeline must be at least 10ms"
        );
        ensure!(
            self.run.iter().flat_map(|run| run.chars()).all(|c| c.is_ascii_alphanumeric()),
            "--run must consist of letters and digits"
        );
        ensure!(
            self.part.count == 1
                || (self.run.is_some() && self.seed.is_some() && self.history.is_some()),
            "give every part the same --run and --seed, and a --history file of its own"
        );
        Ok(())
    }

    pub(crate) fn gateway_urls(&self) -> anyhow::Result<Vec<String>> {
        #[derive(Deserialize)]
        struct Cluster {
            gateways: Vec<String>,
        }
        let urls = match &self.dir {
            None => self.gateways.clone(),
            Some(dir) => {
                let path = dir.join("cluster.json");
                let json = std::fs::read(&path).with_context(|| {
                    format!("cannot read {}; `up` writes it once it is ready", path.display())
                })?;
                serde_json::from_slice::<Cluster>(&json)?.gateways
            }
        };
        ensure!(!urls.is_empty(), "name the cluster with --dir or --gateways");
        for url in &urls {
            let valid = url.starts_with("http://") && url.parse::<hyper::Uri>().is_ok();
            ensure!(valid, "`{url}` is not a gateway's address, such as http://127.0.0.1:7400");
        }
        Ok(urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect())
    }
}

impl FromStr for Wave {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (rate, duration) = text.split_once(':').context("write a wave like 250k:10s")?;
        Ok(Self { rate: count(rate)?, duration: parse_duration(duration)? })
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text.split_once('/').context("write a part like 0/3")?;
        let part = Self { index: index.parse()?, count: count.parse()? };
        ensure!(part.index < part.count, "parts are counted from 0, so I must be less than N");
        Ok(part)
    }
}

fn count<N: TryFrom<u64>>(text: &str) -> anyhow::Result<N> {
    let (number, unit) = match text.as_bytes().last() {
        Some(b'k') => (&text[..text.len() - 1], 1e3),
        Some(b'M') => (&text[..text.len() - 1], 1e6),
        _ => (text, 1.0),
    };
    let number = number.parse::<f64>().ok().filter(|number| *number >= 0.0);
    let number = number.context("write a count like 500, 250k or 1.4M")?;
    N::try_from((number * unit).round() as u64).ok().context("that is too many")
}
