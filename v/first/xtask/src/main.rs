//! `cargo xtask test`: everything that must pass before a change is merged.

mod mutants;

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};
use clap::Parser;
use epochwright_local::{ceph, kafka, tools};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check formatting, run the lints and run all tests, installing what they need
    Test {
        /// Leave out the slow tests, and with them Kafka and Ceph
        #[arg(long)]
        quick: bool,
    },
    /// Plant protocol bugs in a copy of the sources, and check that the simulator finds each
    Mutants,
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
        Task::Mutants => mutants::run(),
    }
}

fn test(quick: bool) -> anyhow::Result<()> {
    let started = Instant::now();

    require_component("fmt", "rustfmt")?;
    require_component("clippy", "clippy")?;
    cargo("fmt --all --check")?;
    cargo("clippy --workspace --all-targets --locked -- -D warnings")?;
    // Cargo runs one test program at a time, so only tests within a program compete.
    cargo("test --workspace --locked --no-fail-fast")?;
    if !quick {
        let tools = tools::default_dir();
        kafka::install(&tools)?;
        ceph::install(&tools)?;
        let at_once = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_SLOW_TEST);
        cargo(&format!(
            "test --workspace --locked --no-fail-fast --tests -- --ignored --test-threads {at_once}"
        ))?;
    }
    println!("All checks passed in {:.0?}.", started.elapsed());
    Ok(())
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

fn cargo(arguments: &str) -> anyhow::Result<()> {
    println!("\n$ cargo {arguments}");
    let mut command = Command::new("cargo");
    command.args(arguments.split(' '));
    // Cargo describes this package to us in these variables. Build scripts that watch them would
    // rebuild their crates whenever someone alternates between this task and plain cargo.
    for (name, _) in std::env::vars_os() {
        let ours =
            |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        if name.to_str().is_some_and(ours) {
            command.env_remove(name);
        }
    }
    let status = command.status().context("cannot run cargo")?;
    ensure!(status.success(), "`cargo {arguments}` failed");
    Ok(())
}
