//! The subcommands that every application's binary has.

use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::Arc;

use clap::{Parser, Subcommand};
use epochwright_engine::Application;
use tracing_subscriber::EnvFilter;

#[derive(Parser)]
#[command(about = "An Epochwright application, with its runtime")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print the application's version
    Version,
}

/// Runs the subcommand that the command line names.
pub fn main(application: Arc<dyn Application>) -> ExitCode {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into()))
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        .init();
    match run(arguments.command, application) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command, application: Arc<dyn Application>) -> anyhow::Result<()> {
    match command {
        Command::Version => {
            println!("{}", application.version());
            Ok(())
        }
    }
}
