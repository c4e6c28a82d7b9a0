//! Fetches Kafka's jars with Maven, and Java and Maven themselves where they are missing.

use std::env;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use tracing::info;

use crate::tools;

/// Change this whenever pom.xml changes.
const INSTALLATION: &str = "kafka-4.4.0";

/// A Kafka that is ready to run.
pub struct Installation {
    java: PathBuf,
    home: PathBuf,
}

impl Installation {
    /// A JVM with Kafka on its class path.
    pub(super) fn java(&self) -> Command {
        let mut java = Command::new(&self.java);
        java.arg("-cp").arg(self.home.join("libs/*")).stdin(Stdio::null());
        java
    }
}

/// Installs Kafka under `tools` unless it is there. Any number of processes may ask at once.
pub fn install(tools: &Path) -> anyhow::Result<Installation> {
    let home = tools::install(tools, INSTALLATION, |staging| {
        java()?;
        let mut maven = Command::new(program("mvn", "maven")?);
        fs::write(staging.join("pom.xml"), include_str!("pom.xml"))?;
        maven.args(["--batch-mode", "dependency:copy-dependencies", "-DoutputDirectory=libs"]);
        run("downloading Kafka (55 MB)", maven.current_dir(staging))
    })?;
    Ok(Installation { java: java()?, home })
}

fn java() -> anyhow::Result<PathBuf> {
    program("java", "default-jre-headless")
}

/// Finds a program, installing its Debian package if need be.
fn program(name: &str, package: &str) -> anyhow::Result<PathBuf> {
    let find = || {
        // A node must also start with an empty environment.
        let path = env::var_os("PATH").unwrap_or_default();
        let folders = env::split_paths(&path).chain(["/usr/local/bin".into(), "/usr/bin".into()]);
        folders.map(|folder| folder.join(name)).find(|candidate| candidate.is_file())
    };
    let advice = || format!("Kafka needs Java 17 or later, and Maven: install {package}");
    if find().is_none() {
        for arguments in
            [&["update"][..], &["install", "--yes", "--no-install-recommends", package]]
        {
            let mut apt = Command::new("apt-get");
            apt.env("DEBIAN_FRONTEND", "noninteractive").args(["-o", "DPkg::Lock::Timeout=300"]);
            run(&format!("installing {package}"), apt.args(arguments)).with_context(advice)?;
        }
    }
    find().with_context(advice)
}

/// Runs `command`, showing its newest line of output, and its last ones if it fails.
fn run(what: &str, command: &mut Command) -> anyhow::Result<()> {
    info!("{what}");
    let progress = ProgressBar::new_spinner();
    progress.enable_steady_tick(Duration::from_millis(100));
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let output = child.stdout.take().expect("stdout is piped");
    let lines: Vec<_> = (BufReader::new(output).lines().map_while(Result::ok))
        .inspect(|line| progress.set_message(line.chars().take(76).collect::<String>()))
        .collect();
    progress.finish_and_clear();
    let last = &lines[lines.len().saturating_sub(20)..];
    ensure!(child.wait()?.success(), "{what} failed:\n{}", last.join("\n"));
    Ok(())
}
