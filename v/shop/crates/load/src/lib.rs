//! Load and fault tests for any application. This is a separate program, and no application links it.
//!
//! A run has four stages. It sends the setup calls. It sends the load at a fixed rate, while another
//! thread injects `faults`. It sends the load's calls once more, with the same IDs. Then it runs the
//! `check`, which needs no model of the application, only the replies and their times.

pub mod chart;
mod check;
mod faults;
mod history;
mod report;
mod send;
mod template;
mod tuning;

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_local::{GatewayArgs, Interrupt};

use crate::faults::{Faults, Target};
use crate::history::HistoryFile;
pub use crate::report::Report;
use crate::send::Sender;
use crate::template::Calls;

/// Send an application's calls at a fixed rate, measure their latency, and check the replies
#[derive(clap::Parser)]
#[command(name = "epochwright-load", version)]
pub struct Load {
    /// A file of batch lines with placeholders such as ${uniform(1,100)}. Lines are drawn at random
    #[arg(long, value_name = "FILE", required_unless_present = "calls")]
    template: Option<PathBuf>,
    /// A file of plain batch lines, which are each sent once, in order
    #[arg(long, value_name = "FILE", conflicts_with_all = ["template", "duration"])]
    calls: Option<PathBuf>,
    /// A template whose lines are sent first, untimed, each as often as its "count" says
    #[arg(long, value_name = "FILE")]
    setup: Option<PathBuf>,
    /// Calls a second
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long to send calls from the template
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    cluster: GatewayArgs,
    /// Kill and freeze nodes with these roles during the load, one at a time
    #[arg(long, value_name = "ROLE,...", value_delimiter = ',', requires = "dir")]
    faults: Vec<Target>,
    /// The time between the end of one fault and the start of the next
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    fault_gap: Duration,
    /// How long to keep retrying a call before it counts as unanswered
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Decides the random calls and the faults [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Draw the latency of each second, and the faults, into this SVG file
    #[arg(long, value_name = "FILE")]
    chart: Option<PathBuf>,
    /// Write each call with its position and its result or abort code into this file, as NDJSON
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Print the report as one line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Load {
    /// Runs the test. Broken promises are listed in the report, and are not an error.
    pub fn run(&self) -> anyhow::Result<Report> {
        let seed = self.seed.unwrap_or_else(rand::random);
        let run = format!("{:08x}", rand::random::<u32>());
        let read = |file, is_template| Calls::read(file, is_template, seed, &run);
        let setup = self.setup.as_deref().map(|file| read(file, true)).transpose()?;
        let file = self.template.as_deref().or(self.calls.as_deref()).context("no calls")?;
        let calls = read(file, self.template.is_some())?;
        let count = match self.template {
            Some(_) => (f64::from(self.rate) * self.duration.as_secs_f64()) as u64,
            None => calls.lines(),
        };
        ensure!(count > 0, "--rate and --duration come to no call at all");
        let faults = self.cluster.dir.as_deref().map(|dir| Faults::new(dir, &self.faults, seed));
        let faults = faults.transpose()?;

        let mut history_file = self.history.as_deref().map(HistoryFile::create).transpose()?;

        let runtime = tokio::runtime::Runtime::new()?;
        let sender = Sender::new(
            runtime.block_on(async { self.cluster.client(self.timeout) })?,
            calls,
            &run,
            history_file.is_some(),
        );
        if let Some(setup) = &setup {
            runtime.block_on(sender.set_up(setup, history_file.as_mut()))?;
        }

        // Until the faults have ended, Ctrl-C must not leave a node frozen.
        let interrupt = Interrupt::catch()?;
        let start = Instant::now();
        let (history, faults) = std::thread::scope(|threads| {
            let (is_sending, sending) = mpsc::channel();
            let injecting =
                faults.map(|it| threads.spawn(move || it.inject(start, self.fault_gap, &sending)));
            let history =
                runtime.block_on(sender.load(start, self.rate, count, &interrupt, is_sending));
            let faults = injecting.map(|thread| thread.join().expect("the thread does not panic"));
            anyhow::Ok((history?, faults.transpose()?.unwrap_or_default()))
        })?;

        if let Some(file) = history_file {
            sender.write(&history, file).context("cannot write the history")?;
        }
        let mut violations = runtime.block_on(sender.repeat(&history, &interrupt))?;
        check::history(&history, |index| sender.id(index), &mut violations);
        let report = Report::new(seed, &sender.names(), &history, faults, violations);
        if let Some(file) = &self.chart {
            report.draw(file).with_context(|| format!("cannot draw {}", file.display()))?;
        }
        Ok(report)
    }
}
