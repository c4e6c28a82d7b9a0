//! `cargo xtask test`: everything that must pass before a change is merged. Also the comparisons
//! and charts of docs/benchmarks/.

mod chart;
mod compare;
mod deploy;
mod figures;
mod fixture;
mod jobs;
mod known_bugs;
mod large;
mod links;
mod mutants;
mod open_bugs;
mod packages;
mod product;
mod programs;
mod python;
mod rescale;
mod suite;
mod tls;
mod tutorial;
mod typescript;

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
struct Arguments {
    #[command(subcommand)]
    task: Task,
    /// What the task needs is built and installed, so it need not wait for cargo's lock
    #[arg(long, hide = true)]
    prepared: bool,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Check formatting, run the lints and run all tests, installing what they need
    Test(suite::Suite),
    /// Run the scripts that show the known issues, which are expected to fail
    KnownBugs {
        /// Numbers such as H30 [default: all]
        bugs: Vec<String>,
    },
    /// Measure the speed targets
    Figures(figures::Figures),
    /// Time this checkout and a baseline in turns, and print a table
    Compare(compare::Comparison),
    /// Measure what large state costs, in parts of a few minutes
    Large(large::Large),
    /// Measure the CPU time that TLS and tokens add to a call
    Tls(tls::Tls),
    /// Draw an SVG from the JSON that `bench` prints
    Chart(chart::Chart),
    /// Check what an application gets with no features: its lints, rustdoc and dependencies
    Product,
    /// Check the links in all documents, and that the known issues list every open bug
    Links,
    /// Install the Python package into .venv, and run only its checks
    Python {
        /// Leave out the slow tests
        #[arg(long)]
        quick: bool,
    },
    /// Take the shop's card payments while nodes are killed and frozen, and check every charge
    Shop,
    /// Follow docs/guide/tutorial.md in an empty folder
    Tutorial,
    /// Check the TypeScript client, and test it against a cluster
    Typescript,
    /// Make the crates, the wheel and the npm package, and use each in an empty folder
    Packages,
    /// Validate the Dockerfiles, the Compose file and the Helm chart, and run their commands
    Deploy,
    /// Time changes in the number of workers during a sale
    Rescale(rescale::Rescale),
    /// Record this release's stored data and wire formats, which later builds are tested against
    Fixture,
    /// Plant known bugs in copies of the sources, and check that the simulator or a test finds each
    Mutants(mutants::Mutants),
}

/// It prints no backtrace, which would push the failed tests' names out of a log's last lines.
fn main() -> ExitCode {
    let Err(error) = run_task() else { return ExitCode::SUCCESS };
    eprintln!("Error: {error:#}");
    ExitCode::FAILURE
}

fn run_task() -> anyhow::Result<()> {
    let Arguments { task, prepared } = Arguments::parse();
    tracing_subscriber::fmt().with_target(false).without_time().init();
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
    if !prepared {
        prepare(&task)?;
    }
    match task {
        Task::Test(suite) => suite.run(),
        Task::KnownBugs { bugs } => known_bugs::run(&bugs),
        Task::Product => product::check(),
        Task::Links => links::check().and_then(|()| open_bugs::check()),
        Task::Python { quick } => python::test(quick),
        Task::Shop => python::shop(),
        Task::Tutorial => tutorial::follow(),
        Task::Typescript => typescript::test(),
        Task::Packages => packages::check(),
        Task::Deploy => deploy::test(),
        Task::Fixture => fixture::record(),
        Task::Mutants(mutants) => mutants.run(),
        Task::Figures(figures) => figures.run(),
        Task::Compare(comparison) => comparison.run(),
        Task::Rescale(rescale) => rescale.run(),
        Task::Large(large) => large.run(),
        Task::Tls(tls) => tls.run(),
        Task::Chart(chart) => chart.draw(),
    }
}

/// Applications are built exactly as the Rust tests build them, so only once.
fn prepare(task: &Task) -> anyhow::Result<()> {
    if matches!(task, Task::KnownBugs { .. } | Task::Shop | Task::Tutorial | Task::Fixture) {
        python::install()?;
    }
    match task {
        Task::KnownBugs { .. } | Task::Typescript => programs::build("--test cluster").map(drop),
        Task::Deploy => programs::build("--test cluster --test upgrades").map(drop),
        _ => Ok(()),
    }
}

/// Where cargo builds, as an absolute path.
fn target_dir() -> anyhow::Result<PathBuf> {
    Ok(std::path::absolute(std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))?)
}

fn cargo(arguments: &str) -> anyhow::Result<()> {
    cargo_in(Path::new("."), arguments)
}

fn cargo_in(folder: &Path, arguments: &str) -> anyhow::Result<()> {
    run(Command::new("cargo").current_dir(folder).args(arguments.split(' ')))
}

fn run(command: &mut Command) -> anyhow::Result<()> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    println!("\n$ {line}");
    let status = without_cargo_variables(command)
        .status()
        .with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` failed");
    Ok(())
}

/// Cargo describes this package to us in these variables. Build scripts that watch them would
/// rebuild their crates whenever someone alternates between this task and plain cargo.
fn without_cargo_variables(command: &mut Command) -> &mut Command {
    for (name, _) in std::env::vars_os() {
        let ours =
            |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        if name.to_str().is_some_and(ours) {
            command.env_remove(name);
        }
    }
    command
}
