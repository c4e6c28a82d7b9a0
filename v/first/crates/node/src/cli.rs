//! The subcommands that every application's binary has.

use std::io::IsTerminal;
use std::path::PathBuf;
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
    /// Append all output to this file
    #[arg(long, global = true, value_name = "FILE")]
    log_file: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a short, checked ticket sale on a throwaway cluster
    Demo(crate::demo::Args),
    /// Run a whole cluster on this machine
    Up(epochwright_local::up::UpArgs),
    /// Run the embedded log's server
    Log(epochwright_log::embedded::ServerArgs),
    /// Serve the HTTP API
    Gateway(epochwright_gateway::Args),
    /// Run one node of a Ceph store for tests and benchmarks, installing Ceph if needed
    #[command(subcommand)]
    Ceph(epochwright_local::ceph::CephNode),
    /// Run a worker, which holds partitions and runs their functions
    Worker(crate::worker::WorkerArgs),
    /// Watch the workers and decide who owns which partitions
    Coordinator(crate::coordinator::Args),
    /// Run one node of a three-node Kafka cluster
    Kafka(epochwright_local::kafka::KafkaArgs),
    /// Send load to a Larkspur cluster, time it and check every reply
    Bench(Box<epochwright_bench::BenchArgs>),
    /// Print the application's version
    Version,
}

/// Runs the subcommand that the command line names.
pub fn main(application: Arc<dyn Application>) -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(file) = &arguments.log_file
        && let Err(error) = epochwright_local::redirect_output(file)
    {
        eprintln!("error: cannot write to {}: {error}", file.display());
        return ExitCode::FAILURE;
    }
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
        Command::Demo(args) => crate::demo::run(&args, &*application),
        Command::Ceph(node) => epochwright_local::ceph::run(&node),
        Command::Up(args) => epochwright_local::up::run(&args),
        Command::Log(args) => Ok(epochwright_log::embedded::serve(args)?),
        Command::Gateway(args) => args.run(application),
        Command::Worker(args) => crate::worker::run(args, application),
        Command::Coordinator(args) => crate::coordinator::run(args),
        Command::Kafka(args) => match epochwright_local::kafka::run(args)? {},
        Command::Bench(args) => args.run(),
        Command::Version => {
            println!("{}", application.version());
            Ok(())
        }
    }
}
