//! Checks on what ships, as an application's author gets it: `epochwright` with no features.

use std::process::Command;

use anyhow::ensure;

use crate::{cargo, run};

/// The test tools, and the dependencies that only the feature `kafka` may bring in.
const UNWANTED: [&str; 6] = [
    "epochwright-infra",
    "epochwright-chaos",
    "epochwright-load",
    "larkspur",
    "rdkafka",
    "openssl-sys",
];

pub(crate) fn check() -> anyhow::Result<()> {
    // The workspace turns every feature on, so this is the only build without them.
    cargo("clippy --package epochwright --locked -- -D warnings")?;

    let document = "doc --no-deps --locked --package epochwright --package epochwright-client";
    run(Command::new("cargo").args(document.split(' ')).env("RUSTDOCFLAGS", "-D warnings"))?;

    let tree = "tree --package epochwright --locked --edges normal,build --prefix none";
    let tree = Command::new("cargo").args(tree.split(' ')).output()?;
    ensure!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    for line in String::from_utf8(tree.stdout)?.lines() {
        let is_unwanted = UNWANTED.iter().any(|name| line.starts_with(name));
        ensure!(!is_unwanted, "every application would have to build {line}");
    }

    let search = Command::new("grep").args(["-ril", "larkspur", "crates"]).output()?;
    let files = String::from_utf8(search.stdout)?;
    ensure!(files.is_empty(), "crates/ must not mention the example application:\n{files}");
    Ok(())
}
