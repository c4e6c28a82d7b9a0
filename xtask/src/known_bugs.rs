//! Runs the scripts that show the open bugs, and expects them to fail: see `testing/known-bugs`.

use std::process::Command;

/// Above the ports that the other tests lease.
const FIRST_PORT: &str = "18000";

pub(crate) fn run(bugs: &[String]) -> anyhow::Result<()> {
    let python = crate::python::install()?.join("bin/python");
    // Builds `larkspur` exactly as the Rust tests do, so only once.
    crate::cargo("test --workspace --locked --no-run --test cluster")?;
    let at_once = crate::slow_tests_at_once()?;
    crate::run(
        Command::new(&python)
            .args(["-B", "testing/known-bugs/run.py", FIRST_PORT, &at_once.to_string()])
            .args(bugs)
            .env("LARKSPUR", crate::target_dir()?.join("debug/larkspur"))
            .env("PYTHON", &python),
    )
}
