//! A standalone launcher, for any application's `up --replicated --launcher`.

use std::io::IsTerminal;
use std::path::PathBuf;

use clap::Parser;
use epochwright_infra::Launcher;
use tracing_subscriber::EnvFilter;

#[derive(Parser)]
#[command(about = "Runs Ceph for tests; give its path to `up --replicated --launcher`")]
struct Arguments {
    #[command(subcommand)]
    command: Launcher,
    /// Append all output to this file
    #[arg(long, global = true, value_name = "FILE")]
    log_file: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let Arguments { command, log_file } = Arguments::parse();
    log_file.as_deref().map_or(Ok(()), epochwright_local::processes::redirect_output)?;
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into()))
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        // Reporting a failed write, for example on a full disk, would panic.
        .log_internal_errors(false)
        .init();
    command.run()
}
