//! The subcommands that every application's binary has.

use std::ffi::OsString;
use std::io::{IsTerminal, Write};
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
    /// Log one JSON object a line. RUST_LOG sets the level
    #[arg(long, global = true, env = "EPOCHWRIGHT_LOG_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    log_json: bool,
    /// Memory that a worker or a gateway keeps ready for a sudden load
    #[arg(
        long,
        global = true,
        value_name = "MIB",
        env = "EPOCHWRIGHT_MEMORY_RESERVE",
        default_value_t = 160
    )]
    memory_reserve: u32,
}

#[derive(Subcommand)]
enum Command {
    /// Run a short, checked ticket sale on a throwaway cluster
    Demo(crate::demo::Args),
    /// Run a whole cluster on this machine
    Up(epochwright_local::up::UpArgs),
    /// Change the number of workers of a cluster that `up` is running
    Scale(epochwright_local::scale::ScaleArgs),
    /// Have this version of the application take over a running cluster
    Upgrade(crate::upgrade::Args),
    /// Make a cluster's certificates and tokens
    Credentials(epochwright_link::IssueArgs),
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
    /// Harm a throwaway Larkspur cluster under load, and check each promise
    ///
    /// Network faults need root, iproute2 and nftables, and are skipped without them. The other
    /// faults need nothing. One line of JSON goes to stdout.
    Chaos(epochwright_chaos::ChaosArgs),
    #[command(flatten)]
    Ask(crate::ask::Question),
    /// Print the application's HTTP API as an OpenAPI document
    Openapi,
    /// Print the application's version
    Version,
}

/// Runs the subcommand that the command line names.
pub fn main(application: Arc<dyn Application>) -> ExitCode {
    main_with(application, std::env::args_os())
}

/// For a process whose own command line is an interpreter's. The first word is the program's name.
pub fn main_with(
    application: Arc<dyn Application>,
    command_line: impl IntoIterator<Item = OsString>,
) -> ExitCode {
    let arguments = Arguments::parse_from(command_line);
    if let Some(file) = &arguments.log_file
        && let Err(error) = epochwright_local::redirect_output(file)
    {
        eprintln!("error: cannot write to {}: {error}", file.display());
        return ExitCode::FAILURE;
    }
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into()))
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        // Reporting that a line could not be written, as on a full disk, would panic.
        .log_internal_errors(false);
    if arguments.log_json {
        logger.json().flatten_event(true).init();
    } else {
        logger.init();
    }
    match run(arguments, application) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(arguments: Arguments, application: Arc<dyn Application>) -> anyhow::Result<()> {
    let command = arguments.command;
    match &command {
        Command::Worker(args) => args.memory_limit().into_iter().for_each(crate::heap::respect),
        // Its only state is the calls in flight.
        Command::Gateway(_) => crate::heap::expect(crate::heap::SLACK_BYTES),
        _ => {}
    }
    if matches!(command, Command::Worker(_) | Command::Gateway(_) | Command::Bench(_)) {
        crate::heap::tend(u64::from(arguments.memory_reserve) << 20)?;
    }
    match command {
        Command::Demo(args) => crate::demo::run(&args, &*application),
        Command::Ceph(node) => epochwright_local::ceph::run(&node),
        Command::Up(args) => epochwright_local::up::run(&args, crate::upgrade::settle),
        Command::Upgrade(args) => crate::upgrade::run(args, &*application),
        Command::Scale(args) => epochwright_local::scale::run(&args),
        Command::Credentials(args) => args.run(),
        Command::Log(args) => epochwright_log::embedded::serve(args),
        Command::Gateway(args) => args.run(application),
        Command::Worker(args) => crate::worker::run(args, application),
        Command::Coordinator(args) => crate::coordinator::run(args),
        Command::Kafka(args) => match epochwright_local::kafka::run(args)? {},
        Command::Bench(args) => args.run(),
        Command::Chaos(args) => args.run(),
        Command::Ask(question) => question.run(),
        Command::Openapi => {
            let document = epochwright_gateway::openapi(&*application);
            Ok(std::io::stdout().write_all(document.as_bytes())?)
        }
        Command::Version => {
            println!("{}", application.version());
            Ok(())
        }
    }
}
