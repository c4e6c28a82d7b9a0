//! Runs the scripts that show the open bugs, and expects them to fail: see `testing/known-bugs`.

use std::process::Command;

use crate::jobs::Pool;

/// Above the ports that the other tests lease.
const FIRST_PORT: &str = "18000";
/// The scripts are slow tests, so each takes a slot.
pub(crate) const AT_ONCE: usize = 2;

pub(crate) fn run(bugs: &[String]) -> anyhow::Result<()> {
    let (python, at_once) = (crate::python::tool("python")?, AT_ONCE.min(Pool::Timed.slots()));
    crate::run(
        Command::new(&python)
            .args(["-B", "testing/known-bugs/run.py", FIRST_PORT, &at_once.to_string()])
            .args(bugs)
            .env("LARKSPUR", crate::target_dir()?.join("debug/larkspur"))
            .env("PYTHON", &python),
    )
}
