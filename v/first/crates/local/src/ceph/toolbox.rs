//! Running the unpacked Ceph programs against one store.

use std::collections::HashMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tracing::info;
use uuid::Uuid;

use super::REPLICAS;

/// How long one request to the monitors may take before it is sent again.
const REQUEST_SECONDS: &str = "10";

/// Ceph's programs, set up for one store and one node's folder.
pub(crate) struct Toolbox {
    root: PathBuf,
    pub(super) dir: PathBuf,
    pub(super) store_id: Uuid,
}

#[derive(Deserialize)]
struct OsdMap {
    osds: Vec<Osd>,
}

#[derive(Deserialize)]
struct Osd {
    osd: u32,
    up: u8,
}

impl Toolbox {
    /// Installs Ceph if needed, and writes its configuration into `dir`.
    pub(crate) fn open(tools: &Path, dir: &Path, monitors: &[SocketAddr]) -> anyhow::Result<Self> {
        let root = super::install(tools)?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let monitors: Vec<_> = monitors.iter().map(|address| format!("[v2:{address}]")).collect();
        let monitors = monitors.join(",");
        // Derived, so that nodes on different machines agree on it without being told.
        let store_id = Uuid::from_u128(xxhash_rust::xxh3::xxh3_128(monitors.as_bytes()));
        let toolbox = Self { root, dir: dir.canonicalize()?, store_id };

        let (libraries, dir) = (toolbox.libraries("usr/lib"), toolbox.dir.display());
        let libraries = libraries.display();
        let config = format!(
            "{}\n\
             fsid = {store_id}\n\
             mon_host = {monitors}\n\
             run_dir = {dir}\n\
             crash_dir = {dir}/crash\n\
             plugin_dir = {libraries}/ceph\n\
             erasure_code_dir = {libraries}/ceph/erasure-code\n\
             osd_class_dir = {libraries}/rados-classes\n",
            include_str!("ceph.conf")
        );
        fs::write(toolbox.config(), config)?;
        Ok(toolbox)
    }

    /// One of Ceph's compiled programs.
    pub(super) fn program(&self, name: &str) -> Command {
        let mut command = self.with_libraries(&self.root.join("usr/bin").join(name));
        command.arg("--conf").arg(self.config());
        command
    }

    /// Runs `ceph WORDS...` once, and returns what it printed.
    pub(super) fn try_ask(&self, words: &[&str]) -> anyhow::Result<String> {
        // It was unpacked with the rest only if the machine had none.
        let python = Some(self.root.join("usr/bin/python3")).filter(|python| python.exists());
        let mut command = self.with_libraries(&python.unwrap_or_else(|| "/usr/bin/python3".into()));
        command.env("PYTHONPATH", self.root.join("usr/lib/python3/dist-packages"));
        command.arg(self.root.join("usr/bin/ceph")).arg("--conf").arg(self.config());
        command.args(["--connect-timeout", REQUEST_SECONDS]);
        command.args(["--rados-mon-op-timeout", REQUEST_SECONDS]);
        command.args(["--rados-osd-op-timeout", REQUEST_SECONDS]);
        output(command.args(["--format", "json"]).args(words))
    }

    /// Runs an idempotent `ceph WORDS...` until the monitors carry it out.
    pub(super) fn ask(&self, words: &[&str]) -> String {
        loop {
            match self.try_ask(words) {
                Ok(answer) => return answer,
                Err(error) => info!("waiting for the monitors: {error:#}"),
            }
            std::thread::sleep(Duration::from_millis(500));
        }
    }

    /// Reads a value of ours from the monitors' replicated map.
    pub(super) fn recall<T: DeserializeOwned>(&self, key: &str) -> anyhow::Result<Option<T>> {
        // Unlike `get`, `dump` does not report a missing key as a failure.
        let found = self.ask(&["config-key", "dump", key]);
        let found: HashMap<String, String> = serde_json::from_str(&found)?;
        Ok(found.get(key).map(|value| serde_json::from_str(value)).transpose()?)
    }

    pub(super) fn remember(&self, key: &str, value: &impl Serialize) -> anyhow::Result<()> {
        self.ask(&["config-key", "set", key, &serde_json::to_string(value)?]);
        Ok(())
    }

    /// The ids of the OSDs, if all the replicas are up.
    pub(crate) fn all_replicas(&self) -> Option<Vec<u32>> {
        let map: OsdMap = serde_json::from_str(&self.try_ask(&["osd", "dump"]).ok()?).ok()?;
        let up: Vec<_> = map.osds.iter().filter(|osd| osd.up == 1).map(|osd| osd.osd).collect();
        (up.len() >= REPLICAS).then_some(up)
    }

    fn with_libraries(&self, program: &Path) -> Command {
        let (usr, lib) = (self.libraries("usr/lib"), self.libraries("lib"));
        let path = format!("{0}:{0}/ceph:{1}", usr.display(), lib.display());
        let mut command = Command::new(program);
        command.env("LD_LIBRARY_PATH", path).env_remove("CEPH_ARGS").stdin(Stdio::null());
        command
    }

    fn libraries(&self, prefix: &str) -> PathBuf {
        self.root.join(prefix).join(format!("{}-linux-gnu", std::env::consts::ARCH))
    }

    fn config(&self) -> PathBuf {
        self.dir.join("ceph.conf")
    }
}

/// Runs a command to its end, and returns its standard output or an error with its last words.
pub(super) fn output(command: &mut Command) -> anyhow::Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed ({}): {}", output.status, complaint.trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
