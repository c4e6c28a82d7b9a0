//! The TypeScript client's checks, against the Larkspur that the Rust tests have built.

use std::path::PathBuf;
use std::process::Command;

use epochwright_infra::{Lease, tools};

use crate::run;

fn npm() -> anyhow::Result<Command> {
    let mut npm = Command::new(tools::program("npm", "npm")?);
    npm.current_dir("clients/typescript");
    Ok(npm)
}

pub(crate) fn chromium() -> anyhow::Result<PathBuf> {
    match std::env::var_os("CHROMIUM") {
        Some(path) => Ok(path.into()),
        None => tools::program("chromium", "chromium"),
    }
}

pub(crate) fn test() -> anyhow::Result<()> {
    run(npm()?.args(["ci", "--loglevel=error"]))?;
    run(npm()?.args(["run", "lint"]))?;
    run(npm()?.args(["run", "build"]))?;
    let ports = Lease::acquire()?;
    let mut tests = npm()?;
    tests
        .arg("test")
        .env("LARKSPUR", crate::target_dir()?.join("debug/larkspur"))
        .env("CHROMIUM", chromium()?)
        .env("PORT", ports.first.to_string());
    run(&mut tests)?;
    run(tests.env("NGINX_PROGRAM", tools::nginx()?))
}
