//! The subcommands that every application's binary has.

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use clap::{Parser, Subcommand};
use epochwright_engine::{Application, version_hash};
use epochwright_local::launcher::{self, Build};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::Subcommands;
use crate::tuning::TUNING;

#[derive(Parser)]
#[command(about = "An Epochwright application, with its runtime")]
struct Arguments<S: Subcommands> {
    #[command(subcommand)]
    command: Command<S>,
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
enum Command<S: Subcommands> {
    /// Run a whole cluster on this machine
    Up(epochwright_local::up::UpArgs),
    /// Change the number of workers of a cluster that `up` is running
    Scale(epochwright_local::scale::ScaleArgs),
    /// Upgrade a running cluster to this version of the application
    Upgrade(crate::upgrade::Args),
    /// Make a call of each row of a CSV or NDJSON file, exactly once
    Import(crate::intake::import::Args),
    /// Make a call of each message of a Kafka topic, exactly once
    Feed(crate::intake::feed::Args),
    /// Print all entities of some types, from a running cluster's store
    Export(crate::export::Args),
    /// Make calls wait and the workers take a last checkpoint, so that they can be stopped
    Drain(crate::remote::ClusterArgs),
    /// Confirm that the clocks are right, so that a cluster's time that stands still moves again
    ConfirmTime(crate::confirm_time::Args),
    /// Remove deleted and overwritten data from a running cluster's log and store
    Purge(crate::purge::Args),
    /// Let a topic go on without the events that the log has lost
    AcceptLoss(crate::topics::accept_loss::Args),
    /// Back up a running cluster, or list or verify backups
    Backup(crate::backup::Args),
    /// Make a new cluster from a backup
    Restore(crate::backup::restore::Args),
    /// Move a stopped cluster from one log to another, with its events and cursors
    MoveLog(crate::move_log::Args),
    /// Make a cluster's certificates and tokens, or renew the certificates
    Credentials(epochwright_link::IssueArgs),
    /// Add, revoke or list named tokens
    Token(epochwright_link::NamedTokenArgs),
    /// Run the embedded log's server, alone or as one of three replicas
    Log(epochwright_log::embedded::ServerArgs),
    /// Succeed if all three replicas of the embedded log are up to date
    CheckLog(crate::check_log::Args),
    /// Serve the HTTP API
    Gateway(epochwright_gateway::Args),
    /// Run a worker, which holds partitions and runs their functions
    Worker(crate::worker::WorkerArgs),
    /// Watch the workers and decide who owns which partitions
    Coordinator(crate::coordinator::Args),
    /// Run the application's actions. It needs the administration token, if there is one
    Runner(crate::actions::runner::Args),
    /// List, retry or give up actions
    #[command(subcommand)]
    Actions(crate::actions::commands::Command),
    /// Fail unless the application has actions. `up` asks that of the program that it upgrades to
    #[command(hide = true)]
    HasActions,
    #[command(flatten)]
    Ask(crate::client_commands::ClientCommand),
    /// Post a topic's events to a URL, each at least once
    Webhook(crate::relay::webhook::Args),
    /// Publish a topic's events to any Kafka, each at least once
    Forward(crate::relay::kafka::Args),
    /// Print the application's HTTP API as an OpenAPI document
    Openapi,
    /// Print the application's version
    Version,
    #[command(flatten)]
    Own(S),
}

/// Runs the subcommand that the command line names, which may be one of the application's own, `S`.
pub fn main<S: Subcommands>(application: Arc<dyn Application>) -> ExitCode {
    main_with::<S>(application, std::env::args_os())
}

/// Like [`main`], for a process that runs in an interpreter. The first word is the program's name.
pub fn main_with<S: Subcommands>(
    application: Arc<dyn Application>,
    command_line: impl IntoIterator<Item = OsString>,
) -> ExitCode {
    let arguments = Arguments::<S>::parse_from(command_line);
    let application = epochwright_engine::actions::install(application);
    if let Some(file) = &arguments.log_file
        && let Err(error) = epochwright_local::processes::redirect_output(file)
    {
        eprintln!("error: cannot write to {}: {error}", file.display());
        return ExitCode::FAILURE;
    }
    let outcome = run(arguments, application);
    crate::logging::flush();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run<S: Subcommands>(
    arguments: Arguments<S>,
    application: Arc<dyn Application>,
) -> anyhow::Result<()> {
    let command = arguments.command;
    if matches!(command, Command::Worker(_)) {
        crate::worker::mark_runtime_threads();
    }
    let may_fork = matches!(command, Command::Own(_));
    crate::logging::start(application.clone(), arguments.log_json, may_fork)?;
    raise_open_file_limit();
    match &command {
        Command::Worker(args) => args.memory_limit().into_iter().for_each(crate::heap::set_limit),
        // A gateway's only state is the calls in flight.
        Command::Gateway(_) => crate::heap::set_expected_bytes(TUNING.heap.slack_bytes),
        Command::Log(_) => crate::heap::keep_freed_pages_awhile(),
        _ => {}
    }
    if matches!(command, Command::Worker(_) | Command::Gateway(_))
        || matches!(&command, Command::Own(own) if own.keeps_memory_reserve())
    {
        crate::heap::start_maintenance(u64::from(arguments.memory_reserve) << 20)?;
    }
    match command {
        Command::Up(args) => {
            let build = Build {
                is_launcher: S::has_subcommand(launcher::SUBCOMMAND),
                s3: cfg!(feature = "s3"),
                has_actions: !application.actions().is_empty(),
            };
            let operations = epochwright_local::up::Operations {
                finish_restore: crate::backup::restore::finish_for_up,
                drain: crate::upgrade::drain_for_shutdown,
                surviving_version: crate::upgrade::surviving_version,
            };
            epochwright_local::up::run(
                &args,
                build,
                operations,
                version_hash(application.version()),
            )
        }
        Command::Import(args) => crate::intake::import::run(args, &*application),
        Command::Feed(args) => crate::intake::feed::run(args, application),
        Command::Export(args) => crate::export::run(args, application),
        Command::Upgrade(args) => crate::upgrade::run(args, &application),
        Command::Drain(args) => crate::upgrade::drain(args),
        Command::ConfirmTime(args) => crate::confirm_time::run(args),
        Command::Purge(args) => crate::purge::run(args),
        Command::AcceptLoss(args) => crate::topics::accept_loss::run(args),
        Command::Backup(args) => crate::backup::run(args),
        Command::Restore(args) => crate::backup::restore::run(args, &*application),
        Command::MoveLog(args) => crate::move_log::run(args),
        Command::Scale(args) => epochwright_local::scale::run(&args),
        Command::Credentials(args) => args.run(),
        Command::Token(args) => args.run(),
        Command::Log(args) => epochwright_log::embedded::serve(args),
        Command::CheckLog(args) => crate::check_log::run(args),
        Command::Gateway(args) => args.run(application),
        Command::Worker(args) => crate::worker::run(args, application),
        Command::Coordinator(args) => crate::coordinator::run(args),
        Command::Runner(args) => crate::actions::runner::run(args, application),
        Command::Actions(command) => command.run(),
        Command::HasActions => {
            anyhow::ensure!(!application.actions().is_empty(), "the application has no actions");
            Ok(())
        }
        Command::Ask(question) => question.run(),
        Command::Webhook(args) => crate::relay::webhook::run(args),
        Command::Forward(args) => crate::relay::kafka::run(args),
        Command::Own(own) => own.run(),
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

/// The usual soft limit is 1,024. A gateway needs a file for each client, a worker for each peer, and
/// the embedded log for each reader of events.
fn raise_open_file_limit() {
    let raise = |(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard);
    if let Err(error) = getrlimit(Resource::RLIMIT_NOFILE).and_then(raise) {
        tracing::warn!(%error, "cannot raise the limit on open files; see `ulimit -n`");
    }
}
