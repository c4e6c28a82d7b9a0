//! Makes what a release would publish, and uses each package in an empty folder, as a user would.
//! Also installs all three from a git URL.
//!
//! The steps are in `xtask/packages.sh`. They build without optimization, which is soonest.

use std::process::Command;

use epochwright_infra::{Lease, tools};

use crate::run;

pub(crate) fn check() -> anyhow::Result<()> {
    tools::program("npm", "npm")?;
    let (home, ports) = (tempfile::tempdir()?, Lease::acquire()?);
    run(Command::new("bash")
        .arg("xtask/packages.sh")
        .arg(home.path())
        .arg(ports.first.to_string())
        .env("CARGO_TARGET_DIR", crate::target_dir()?))
}
