//! Fetches Kafka's jars with Maven, and Java and Maven themselves where they are missing.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, io};

use crate::tools::{self, program, run};

/// Change this whenever pom.xml changes.
const INSTALLATION: &str = "kafka-4.4.0";

/// A Kafka that is ready to run.
pub struct Installation {
    java: PathBuf,
    folder: PathBuf,
}

impl Installation {
    /// A JVM with Kafka on its class path. It is tuned to start quickly, not to run fast.
    pub fn java(&self) -> Command {
        let mut java = Command::new(&self.java);
        java.args(["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]);
        java.arg("-cp").arg(self.folder.join("libs/*")).stdin(Stdio::null());
        java
    }

    /// Runs a broker with these settings.
    pub fn broker(&self, properties: &Path) -> io::Result<Command> {
        let (mut java, logging) = (self.java(), properties.with_extension("log4j2.properties"));
        fs::write(&logging, include_str!("log4j2.properties"))?;
        java.arg(format!("-Dlog4j2.configurationFile={}", logging.display()));
        java.args(["-Xmx512m", "-XX:+ExitOnOutOfMemoryError", "kafka.Kafka"]).arg(properties);
        Ok(java)
    }
}

/// Installs Kafka under `tools` unless it is there. Any number of processes may ask at once.
pub fn install(tools: &Path) -> anyhow::Result<Installation> {
    let folder = tools::install(tools, INSTALLATION, |staging| {
        java()?;
        let mut maven = Command::new(program("mvn", "maven")?);
        fs::write(staging.join("pom.xml"), include_str!("pom.xml"))?;
        maven.args(["--batch-mode", "dependency:copy-dependencies", "-DoutputDirectory=libs"]);
        run("downloading Kafka (55 MB)", maven.current_dir(staging))
    })?;
    Ok(Installation { java: java()?, folder })
}

fn java() -> anyhow::Result<PathBuf> {
    program("java", "default-jre-headless")
}
