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
    /// A file with the bearer token, if the cluster requires one [default: $EPOCHWRIGHT_TOKEN]
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// The certificate to trust for https [default: that of --dir]
    #[arg(long, env = "EPOCHWRIGHT_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,

    /// Calls per second, over all parts. Any count may end in k or M
    #[arg(long, default_value = "10k", value_parser = count::<u64>)]
    pub rate: u64,
    /// Additional reads per second, each of an entity that a call is about to use or has just used
    #[arg(long, default_value = "0", value_parser = count::<u64>)]
    pub read_rate: u64,
    /// How long the load lasts
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Rates that take turns until the duration is over, such as 250k:10s,50k:50s
    #[arg(long, value_delimiter = ',', value_name = "RATE:TIME", conflicts_with = "rate")]
    pub waves: Vec<Wave>,
    /// The seed that determines every call [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How the load is sent; set-up always uses batches
    #[arg(long, default_value = "batch")]
    pub transport: Transport,
    /// Send refused calls again only after the load, and leave them out of the latencies
    #[arg(long)]
    pub defer_refused: bool,
    /// Give the load's calls IDs that expire this long after they are due [default: they never do]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    pub id_lifetime: Option<Duration>,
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
    pub give_up_after: Duration,
    /// Give up on calls that are open this long after the load's end, or after the closing reads
    /// began, even while others are answered [default: never]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    pub finish_within: Option<Duration>,
    /// Bytes of history to keep in memory; the rest goes to a file in TMPDIR
    #[arg(long, default_value = "4000M", value_parser = count::<usize>)]
    pub history_memory: usize,

    /// The prefix of all keys and request IDs; never use one twice on a cluster [default: random]
    #[arg(long, value_name = "NAME")]
    pub run: Option<String>,
    /// Send one share of the run, counted from 0. The parts wait for each other before the load
    #[arg(long, default_value = "0/1", value_name = "I/N")]
    pub part: Part,
    /// Save the history, for `bench check`; without this, only a failed check saves it, in TMPDIR
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// After the set-up, wait until this time before starting the load
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: Option<u64>,
    /// After the set-up, print `Ready.` and start the load when standard input is closed
    #[arg(long, conflicts_with = "start_at")]
    pub start_on_input: bool,

    #[command(flatten)]
    pub scale: Scale,
}

/// The shape of a workload. Each uses the settings that apply to it.
#[derive(Args, Clone)]
#[command(next_help_heading = "Workload")]
pub struct Scale {
    /// Wallets [default: 9M; 10k for transfer, profiles and hold; 200 for mixed]
    #[arg(long, value_parser = count::<u32>)]
    pub fans: Option<u32>,
    /// Fund every fan, not only those whom the run will use
    #[arg(long)]
    pub all_fans: bool,
    /// Give every funded wallet a random profile of this size
    #[arg(long, default_value = "0", value_parser = count::<u32>)]
    pub profile_bytes: u32,
    /// Make each profile of this many copies of one random text, so that the log can compress it
    #[arg(long, default_value = "1", value_parser = clap::value_parser!(u32).range(1..))]
    pub profile_copies: u32,
    /// Use the wallets and profiles that this earlier run has left, and write no profiles in the
    /// set-up. The check trusts the first reply that shows each balance or profile
    #[arg(long, value_name = "RUN")]
    pub wallets_of: Option<String>,
    /// Promoters that the seats are spread over
    #[arg(long, default_value = "1", value_parser = count::<u32>)]
    pub promoters: u32,
    /// sale: seats in each show
    #[arg(long, default_value = "1.4M", value_parser = count::<u32>)]
    pub seats: u32,
    /// sale: this share of the calls, such as 0.01, read or rewrite a profile. They get figures of
    /// their own
    #[arg(long, default_value = "0", value_name = "SHARE")]
    pub profile_share: f64,
    /// sale: this share of the calls to profiles are rewrites
    #[arg(long, default_value = "0.5", value_name = "SHARE")]
    pub profile_rewrites: f64,
    /// best-available: sections on sale at a time
    #[arg(long, default_value = "50", value_parser = count::<u32>)]
    pub sections: u32,
    /// transfer, profiles: skew of the choice of wallets; 0 is uniform
    #[arg(long, default_value = "0", value_name = "EXPONENT")]
    pub zipf: f64,
    /// transfer: start each wallet with about two transfers' worth
    #[arg(long)]
    pub tight_funds: bool,
    /// reports: wallets in each report
    #[arg(long, default_value = "5k", value_parser = count::<u16>)]
    pub report_wallets: u16,
    /// hold: the longest that a hold lasts; lapse: how long each lasts
    #[arg(long, default_value = "6", value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub hold_seconds: u32,
    /// lapse: shorten later holds, so that all lapse in the same second
    #[arg(long)]
    pub together: bool,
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

    /// How many reads the load has.
    pub(crate) fn reads(&self) -> u64 {
        (self.read_rate as f64 * self.duration.as_secs_f64()) as u64
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let Scale { fans, promoters, seats, sections, zipf, profile_bytes, .. } = self.scale;
        ensure!(
            fans != Some(0) && promoters > 0 && sections > 0 && self.threads != Some(0),
            "--fans, --promoters, --sections and --threads must be at least 1"
        );
        ensure!(self.closing_reads > 0, "--closing-reads must be at least 1");
        ensure!(
            self.scale.wallets_of.is_none() || self.part.count == 1,
            "--wallets-of cannot be used with --part"
        );
        ensure!(seats >= 100, "--seats must be at least 100");
        ensure!(zipf >= 0.0, "--zipf must not be negative");
        ensure!(
            [self.scale.profile_share, self.scale.profile_rewrites]
                .iter()
                .all(|share| (0.0..=1.0).contains(share)),
            "--profile-share and --profile-rewrites must be between 0 and 1"
        );
        ensure!(profile_bytes <= 256 * 1024, "--profile-bytes must be at most 262144");
        ensure!(
            self.timeline.is_none_or(|interval| interval.as_millis() >= 10),
            "--timeline must be at least 10ms"
        );
        ensure!(
            (self.run.iter().chain(&self.scale.wallets_of))
                .all(|run| run.chars().all(|c| c.is_ascii_alphanumeric())),
            "--run and --wallets-of must consist of letters and digits"
        );
        ensure!(
            self.part.count == 1
                || (self.run.is_some() && self.seed.is_some() && self.history.is_some()),
            "give every part the same --run and --seed, and a --history file of its own"
        );
        Ok(())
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

/// Parses a count that may end in k or M.
pub fn count<N: TryFrom<u64>>(text: &str) -> anyhow::Result<N> {
    let (number, unit) = match text.as_bytes().last() {
        Some(b'k') => (&text[..text.len() - 1], 1e3),
        Some(b'M') => (&text[..text.len() - 1], 1e6),
        _ => (text, 1.0),
    };
    let number = number.parse::<f64>().ok().filter(|number| *number >= 0.0);
    let number = number.context("write a count like 500, 250k or 1.4M")?;
    N::try_from((number * unit).round() as u64).ok().context("that is too many")
}
