//! The Python package's checks, on the package as pip installs it.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;

use crate::run;

const SHOP: &str = "examples/shop";

/// Returns the virtual environment.
pub(crate) fn install() -> anyhow::Result<PathBuf> {
    let venv = std::path::absolute(".venv")?;
    if !venv.join("bin/pip").exists() {
        run(Command::new("python3").args(["-m", "venv"]).arg(&venv))
            .context("the Python package needs Python 3.11 or later, with its `venv` module")?;
    }
    // Use the same profile as the Rust tests, so that most of their build is reused.
    let profile = "build-args=--profile=dev --locked";
    run_from(
        &venv,
        "python",
        &["pip", "install", "--quiet", ".[dev]", "--config-settings", profile],
    )?;
    Ok(venv)
}

fn run_from(venv: &Path, folder: &str, line: &[&str]) -> anyhow::Result<()> {
    run(Command::new(venv.join("bin").join(line[0])).args(&line[1..]).current_dir(folder))
}

pub(crate) fn shop(venv: &Path) -> anyhow::Result<()> {
    run_from(venv, SHOP, &["python", "faults.py"])
}

pub(crate) fn test(quick: bool) -> anyhow::Result<()> {
    let venv = install()?;
    let tool = |line: &[&str]| run_from(&venv, "python", line);
    for folder in ["python", SHOP] {
        run_from(&venv, folder, &["ruff", "format", "--check"])?;
        run_from(&venv, folder, &["ruff", "check"])?;
        run_from(&venv, folder, &["mypy"])?;
    }
    // Builds `larkspur`, `epochwright-infra` and `epochwright-load` exactly as the Rust tests do,
    // so only once.
    crate::cargo(
        "test --workspace --locked --no-run --test cluster --test ceph --test load_command",
    )?;
    run_from(&venv, SHOP, &["pytest"])?;
    if quick {
        return tool(&["pytest", "-m", "not slow"]);
    }
    if std::env::var_os("CHROMIUM").is_none() {
        epochwright_infra::tools::program("chromium", "chromium")?;
    }
    tool(&["pytest"])?;
    run(&mut crate::fixture::tests_in_python(&venv))?;

    let path = format!("{}/bin:{}", venv.display(), std::env::var("PATH")?);
    run(Command::new("cargo")
        .args(["test", "--workspace", "--locked", "--test", "cluster"])
        .env("LARKSPUR_PROGRAM", std::path::absolute("python/examples/larkspur.py")?)
        .env("PATH", path))
}
