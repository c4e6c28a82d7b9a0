//! Runs the tests in `deploy/tests`, in namespaces of their own, after installing what they need.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use epochwright_infra::tools;

use crate::run;

const HELM: &str = "helm.sh/helm/v3/cmd/helm@v3.22.2";
/// The S3 store in `compose.yaml`.
const STORE: &str = "github.com/versity/versitygw/cmd/versitygw@v1.8.0";
/// The receiver of traces. This module has Jaeger 2, which is built on the OpenTelemetry Collector.
const JAEGER: &str = "github.com/jaegertracing/jaeger/cmd/jaeger@v1.75.0";

/// Returns the programs' folders. The first time, Go keeps all cores busy for a minute or more.
pub(crate) fn install() -> anyhow::Result<[PathBuf; 4]> {
    let tools = tools::default_dir();
    tools::program("tini", "tini")?;
    tools::program("ip", "iproute2")?;
    Ok([
        go_program(&tools, HELM)?,
        go_program(&tools, STORE)?,
        go_program(&tools, JAEGER)?,
        tools::unpack(&tools, "prometheus", &["prometheus"])?.join("usr/bin"),
    ])
}

pub(crate) fn test() -> anyhow::Result<()> {
    let venv = std::path::absolute(".venv-deploy")?;
    if !venv.join("bin/pip").exists() {
        run(Command::new("python3").args(["-m", "venv"]).arg(&venv))?;
    }
    let tool = |name: &str| Command::new(venv.join("bin").join(name));
    run(tool("pip").args([
        "install",
        "--quiet",
        "--requirement",
        "deploy/tests/requirements.txt",
    ]))?;
    run(tool("ruff").args(["format", "--check", "deploy"]))?;
    run(tool("ruff").args(["check", "deploy"]))?;

    let folders = [venv.join("bin")].into_iter().chain(install()?);
    let inherited = std::env::var_os("PATH").unwrap_or_default();
    let path = std::env::join_paths(folders.chain(std::env::split_paths(&inherited)))?;

    let mut isolated = Command::new("unshare");
    if !nix::unistd::geteuid().is_root() {
        isolated.arg("--map-root-user");
    }
    run(isolated
        .args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"])
        .args(["pytest", "-p", "no:cacheprovider", "deploy/tests"])
        .env("PATH", path)
        .env("PROGRAMS", crate::target_dir()?.join("debug")))
}

/// Returns the folder that has the program.
fn go_program(tools: &Path, package: &str) -> anyhow::Result<PathBuf> {
    let name = package.rsplit('/').next().unwrap_or(package).replace(['@', '.'], "-");
    tools::install(tools, &name, |folder| {
        // `go install PACKAGE` refuses a module that replaces one of its dependencies.
        let lines =
            [&["mod", "init", "tools"][..], &["get", "-tool", package], &["install", "tool"]];
        lines
            .into_iter()
            .try_for_each(|line| {
                run(Command::new("go").args(line).current_dir(folder).env("GOBIN", folder))
            })
            .context("the tests of deploy/ need Go, to build Helm, Jaeger and an S3 store")
    })
}
