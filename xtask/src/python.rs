//! The Python package's checks, on the package as pip installs it.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;

use crate::jobs::{self, Job, Pool, quick_test_slots, quick_tests_at_once};
use crate::programs::{self, TestProgram};
use crate::run;

const SHOP: &str = "examples/shop";
/// The name of the job that installs the package.
pub(crate) const INSTALL: &str = "python: pip install";

/// A program of the virtual environment.
pub(crate) fn tool(name: &str) -> anyhow::Result<PathBuf> {
    Ok(std::path::absolute(".venv/bin")?.join(name))
}

pub(crate) fn installation() -> anyhow::Result<Job> {
    if !tool("pip")?.exists() {
        run(Command::new("python3").args(["-m", "venv", ".venv"]))
            .context("the Python package needs Python 3.11 or later, with its `venv` module")?;
    }
    let mut job = Job::new(INSTALL, Pool::Apart, tool("pip")?).with("install --quiet .[dev]");
    job.command.env("CARGO_TARGET_DIR", crate::target_dir()?.join("apart/python"));
    let profile = "build-args=--profile=dev --locked";
    job.command.args(["--config-settings", profile]).current_dir("python");
    Ok(job)
}

pub(crate) fn install() -> anyhow::Result<()> {
    run(&mut installation()?.command)
}

pub(crate) fn shop() -> anyhow::Result<()> {
    run(Command::new(tool("python")?).arg("faults.py").current_dir(SHOP))
}

pub(crate) fn test(quick: bool) -> anyhow::Result<()> {
    if !quick {
        crate::typescript::chromium()?;
    }
    // The last two are for the programs `epochwright-infra` and `epochwright-load`.
    let targets = "--test cluster --test stored_data --test ceph --test load_command";
    jobs::run(jobs(&programs::build(targets)?, quick)?)
}

pub(crate) fn jobs(programs: &[TestProgram], quick: bool) -> anyhow::Result<Vec<Job>> {
    let job = |folder: &str, line: &str| {
        let mut words = line.split(' ');
        let program = tool(words.next().unwrap_or_default())?;
        let mut job = Job::new(format!("python: {line} in {folder}"), Pool::Timed, program);
        job.command.args(words).current_dir(folder);
        anyhow::Ok(job.after(INSTALL))
    };
    // Tests in Rust, on the Python version of their application.
    let in_python = |source: &str, variable: &str, value: PathBuf| {
        let program = programs.iter().find(|program| program.source == source);
        let mut job = program.with_context(|| format!("{source} was not built"))?.quick_tests();
        job.name.insert_str(0, "python: ");
        let venv = std::path::absolute(".venv")?;
        let path = format!("{}/bin:{}", venv.display(), std::env::var("PATH")?);
        job.command.env(variable, value).env("PATH", path);
        anyhow::Ok(job.after(INSTALL))
    };

    // A file's tests share clusters, so they stay together and in order.
    let pytest = format!("pytest -n {} --dist loadfile", quick_tests_at_once());
    let mut pytest = job("python", &pytest)?.taking(quick_test_slots());
    pytest.command.args(if quick { ["-m", "not slow"] } else { ["--durations", "10"] });
    let mut all = vec![installation()?, pytest];
    if !quick {
        let larkspur = std::path::absolute("python/examples/larkspur.py")?;
        let stored_data = "testing/apps/fixture/tests/stored_data/main.rs";
        let clients = "tests/test_clients.py tests/test_client_processes.py tests/test_events.py";
        let mut proxied = job("python", "pytest")?.with(clients);
        proxied.name += ", through nginx";
        proxied.command.env("NGINX_PROGRAM", epochwright_infra::tools::nginx()?);
        all.extend([
            proxied,
            in_python("examples/larkspur/tests/cluster/main.rs", "LARKSPUR_PROGRAM", larkspur)?,
            in_python(stored_data, "FIXTURE_PYTHON", tool("python")?)?,
        ]);
    }
    all.push(job(SHOP, if quick { "pytest --ignore tests/test_fans.py" } else { "pytest" })?);
    for folder in ["python", SHOP] {
        for line in ["ruff format --check", "ruff check", "mypy"] {
            all.push(job(folder, line)?);
        }
    }
    Ok(all)
}
