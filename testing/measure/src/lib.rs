//! Shows where a benchmark's time goes, beside the least time that its machines could need.
//! `docs/benchmarks/where-the-time-goes.md` explains the tables.
//!
//! `run` starts `larkspur bench`, and gathers a [`Recording`]: the benchmark's report, the workers' traces,
//! the machines' counters, and the limit before and after. `analysis` and `report` read only that.

mod analysis;
mod counters;
mod limit;
mod recording;
mod report;
mod run;

use std::path::PathBuf;

use anyhow::Context;

use crate::recording::Recording;

/// Shows where a benchmark's time goes, beside the least time that its machines could need
#[derive(clap::Parser)]
#[command(name = "epochwright-measure")]
pub enum Command {
    /// Run `larkspur bench` and measure the limit, and print the tables in Markdown
    Run(run::Run),
    /// Print the tables again, from the file that `run --save` wrote
    Report {
        file: PathBuf,
        /// List every epoch instead
        #[arg(long)]
        epochs: bool,
    },
    /// Play this machine's part in the limit, and report its counters. Nothing is authenticated
    Node {
        #[arg(long, value_name = "HOST:PORT")]
        listen: String,
        /// An existing folder on the disk that the log uses
        #[arg(long)]
        dir: PathBuf,
    },
}

impl Command {
    /// Returns what to print.
    pub fn run(self) -> anyhow::Result<String> {
        match self {
            Self::Run(run) => report::tables(&run.record()?),
            Self::Report { file, epochs: false } => report::tables(&Recording::read(&file)?),
            Self::Report { file, epochs: true } => report::epochs(&Recording::read(&file)?),
            Self::Node { listen, dir } => {
                let listener = std::net::TcpListener::bind(&listen)
                    .with_context(|| format!("cannot listen on {listen}"))?;
                limit::Node::new(listener, &dir)?.serve().map(|()| String::new())
            }
        }
    }
}
