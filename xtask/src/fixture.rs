//! Records what later builds must stay compatible with. Run it last before a release.
//!
//! It replaces what was recorded for the same release and protocol number. So once a release is out,
//! raise the workspace's version before running it again.

use std::process::Command;

use anyhow::ensure;

pub(crate) fn record() -> anyhow::Result<()> {
    let archive = format!("testing/apps/fixture/fixtures/{}.tar.gz", env!("CARGO_PKG_VERSION"));
    let made = Command::new("cargo")
        .args("test -p fixture -p epochwright-fuzz --test stored_data --test protocol".split(' '))
        .args(["--", "a_new_fixture", "the_formats"])
        .env("FIXTURE_ARCHIVE", std::path::absolute(&archive)?)
        .env("RECORD_PROTOCOL", "1")
        .status()?;
    ensure!(made.success(), "the fixture could not be made, or could not be read back");
    println!("Commit {archive} and testing/fuzz/tests/protocols.");
    Ok(())
}
