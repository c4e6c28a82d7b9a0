//! Runs the scripts that show the open bugs, and expects them to fail: see `testing/known-bugs`.

use std::process::Command;

use epochwright_infra::Lease;

/// Their 250 ports each fit in one lease.
const MAX_AT_ONCE: usize = 4;

pub(crate) fn run(bugs: &[String]) -> anyhow::Result<()> {
    let python = crate::python::install()?.join("bin/python");
    // Builds `larkspur` exactly as the Rust tests do, so only once.
    crate::cargo("test --workspace --locked --no-run --test cluster")?;
    let (ports, at_once) = (Lease::acquire()?, crate::slow_tests_at_once()?.min(MAX_AT_ONCE));
    crate::run(
        Command::new(&python)
            .args([
                "-B",
                "testing/known-bugs/run.py",
                &ports.first.to_string(),
                &at_once.to_string(),
            ])
            .args(bugs)
            .env("LARKSPUR", crate::target_dir()?.join("debug/larkspur"))
            .env("PYTHON", &python),
    )
}
