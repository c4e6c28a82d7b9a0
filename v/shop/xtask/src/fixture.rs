//! Records what later builds must stay compatible with. Run it last before a release.
//!
//! It replaces what was recorded for the same release and protocol number. So once a release is out,
//! raise the workspace's version before running it again.

use std::process::Command;

use crate::{python, run};

pub(crate) fn record() -> anyhow::Result<()> {
    let name = [("FIXTURE_NAME", env!("CARGO_PKG_VERSION"))];
    run(tests("stored_data").args(["a_new_", "--ignored"]).envs(name))?;
    let mut in_python = tests("stored_data");
    in_python.env("FIXTURE_PYTHON", python::tool("python")?);
    run(in_python.args(["a_new_fixture", "--ignored"]).envs(name))?;
    run(tests("protocol").arg("the_formats").env("RECORD_PROTOCOL", "1"))?;
    println!("Commit testing/apps/fixture/fixtures and testing/fuzz/tests/protocols.");
    Ok(())
}

fn tests(name: &str) -> Command {
    let mut command = Command::new("cargo");
    command.args(["test", "--workspace", "--locked", "--test", name, "--"]);
    command
}
