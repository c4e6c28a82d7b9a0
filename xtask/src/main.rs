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
mod packages;
mod product;
mod python;
mod rescale;
mod tls;
mod tutorial;
mod typescript;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};
use clap::Parser;
use epochwright_infra::{ceph, kafka, tools};

use crate::jobs::Job;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check formatting, run the lints and run all tests, installing what they need
    Test {
        /// Leave out the slow tests, and with them Kafka and Ceph
        #[arg(long)]
        quick: bool,
    },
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
    /// Check the links in all documents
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

/// A slow test runs a cluster, often with Kafka and Ceph, and needs about this many cores to keep
/// its failure detectors from firing.
const CORES_PER_SLOW_TEST: usize = 8;

fn main() -> anyhow::Result<()> {
    let task = Task::parse();
    tracing_subscriber::fmt().with_target(false).without_time().init();
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
    match task {
        Task::Test { quick } => test(quick),
        Task::KnownBugs { bugs } => known_bugs::run(&bugs),
        Task::Product => product::check(),
        Task::Links => links::check(),
        Task::Python { quick } => python::test(quick),
        Task::Shop => python::install().and_then(|venv| python::shop(&venv)),
        Task::Tutorial => python::install().and_then(|_| tutorial::follow()),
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

fn test(quick: bool) -> anyhow::Result<()> {
    let started = Instant::now();

    require_component("fmt", "rustfmt")?;
    require_component("clippy", "clippy")?;
    cargo("fmt --all --check")?;
    links::check()?;
    cargo("clippy --workspace --all-targets --locked -- -D warnings")?;
    product::check()?;
    let programs = Job::test_programs()?;
    let mut all = vec![Job::tasks(&[if quick { "python --quick" } else { "python" }])?];
    if !quick {
        let tools = tools::default_dir();
        kafka::install(&tools)?;
        ceph::install(&tools)?;
        // Both use the same npm folder.
        all.push(Job::tasks(&["packages", "typescript"])?);
        all.push(Job::tasks(&["deploy"])?);
    }
    all.extend(programs);
    all.push(Job::doc_tests());
    let at_once = slow_tests_at_once()?;
    jobs::run(all, at_once)?;
    if !quick {
        tutorial::follow()?;
        // The slow tests time faults on Kafka and Ceph, so nothing else runs beside them.
        cargo(&format!(
            "test --workspace --locked --no-fail-fast --tests -- --ignored --test-threads {at_once}"
        ))?;
        known_bugs::run(&[])?;
    }
    println!("All checks passed in {:.0?}.", started.elapsed());
    Ok(())
}

fn slow_tests_at_once() -> anyhow::Result<usize> {
    Ok(std::thread::available_parallelism()?.get().div_ceil(CORES_PER_SLOW_TEST))
}

fn require_component(subcommand: &str, component: &str) -> anyhow::Result<()> {
    let mut probe = Command::new("cargo");
    probe.args([subcommand, "--version"]).stdout(Stdio::null()).stderr(Stdio::null());
    if probe.status()?.success() {
        return Ok(());
    }
    let added = Command::new("rustup").args(["component", "add", component]).status();
    ensure!(
        added.is_ok_and(|status| status.success()),
        "`cargo {subcommand}` is missing and rustup could not add it; install {component}"
    );
    Ok(())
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
