//! Fetches Kafka's jars with Maven, and Java and Maven themselves where they are missing.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64;

use crate::tools::{self, program, run};

/// Change this whenever pom.xml changes.
const INSTALLATION: &str = "kafka-4.4.0";

/// A Kafka that is ready to run.
pub struct Installation {
    java: PathBuf,
    folder: PathBuf,
}

impl Installation {
    /// The folder whose `libs` has the jars.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// A JVM with Kafka on its class path.
    pub fn java(&self) -> Command {
        let mut java = Command::new(&self.java);
        java.arg("-cp").arg(self.folder.join("libs/*")).stdin(Stdio::null());
        java
    }

    /// Changes when Java or the jars are replaced or moved.
    pub(super) fn fingerprint(&self) -> io::Result<u64> {
        let identify = |path: &Path| Ok((path.canonicalize()?, path.metadata()?.modified()?));
        let both: io::Result<Vec<_>> =
            [&*self.java, &self.folder].into_iter().map(identify).collect();
        Ok(xxh3_64(format!("{:?}", both?).as_bytes()))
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
