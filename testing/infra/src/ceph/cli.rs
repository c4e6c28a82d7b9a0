//! Runs the unpacked Ceph programs against one store.

use std::collections::HashMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use epochwright_link::write_secret;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tracing::info;
use uuid::Uuid;

use super::{Keys, REPLICAS, full_quorum};
use crate::daemon::kill_with_parent;

/// How long one request to the monitors may take before it is sent again.
const REQUEST_SECONDS: &str = "10";

/// The name under which gateways and tools log in.
const ADMIN: &str = "client.admin";

/// Ceph's programs, set up for one store and one node's folder.
#[derive(Clone)]
pub(crate) struct CephCli {
    root: PathBuf,
    pub(super) dir: PathBuf,
    pub(super) store_id: Uuid,
    pub(super) keys: Option<Keys>,
}

#[derive(Deserialize)]
pub(super) struct OsdMap {
    osds: Vec<Osd>,
    pools: Vec<Pool>,
    pub(super) full_ratio: f64,
}

#[derive(Deserialize)]
struct Pool {
    pool: u64,
    pool_name: String,
    min_size: usize,
    pg_num: usize,
}

#[derive(Deserialize)]
struct Osd {
    osd: u32,
    up: u8,
    up_from: u64,
    state: Vec<String>,
}

impl OsdMap {
    pub(super) fn up(&self) -> Vec<u32> {
        self.osds.iter().filter(|osd| osd.up == 1).map(|osd| osd.osd).collect()
    }

    /// Whether OSD `id` is up, and has been since the map of `epoch` or longer.
    pub(super) fn is_up_since(&self, id: u32, epoch: u64) -> bool {
        self.osds.iter().any(|osd| osd.osd == id && osd.up == 1 && osd.up_from <= epoch)
    }

    pub(super) fn is_full(&self) -> bool {
        self.osds.iter().any(|osd| osd.up == 1 && osd.state.iter().any(|it| it == "full"))
    }

    /// Each pool's name, and how many replicas it needs to serve.
    pub(super) fn pools(&self) -> impl Iterator<Item = (&str, usize)> {
        self.pools.iter().map(|pool| (pool.pool_name.as_str(), pool.min_size))
    }

    fn placement_groups(&self) -> impl Iterator<Item = String> {
        let groups = |&Pool { pool, pg_num, .. }| (0..pg_num).map(move |n| format!("{pool}.{n:x}"));
        self.pools.iter().flat_map(groups)
    }
}

impl CephCli {
    /// Installs Ceph if needed, and writes its configuration into `dir`.
    pub(crate) fn open(
        tools: &Path,
        dir: &Path,
        monitors: &[SocketAddr],
        key_file: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let root = super::install(tools)?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let monitors: Vec<_> = monitors.iter().map(|address| format!("[v2:{address}]")).collect();
        let monitors = monitors.join(",");
        // The ID is derived, so that nodes on different machines agree on it without configuration.
        let store_id = Uuid::from_u128(xxhash_rust::xxh3::xxh3_128(monitors.as_bytes()));
        let cli = Self { root, dir: dir.canonicalize()?, store_id, keys: Keys::read(key_file)? };
        let (auth, keyring, mode) = match &cli.keys {
            Some(keys) => {
                write_secret(&cli.keyring(), &keys.keyring(&["mon.", ADMIN]))?;
                ("cephx", cli.keyring(), "secure")
            }
            // Without authentication, radosgw hangs in any other mode.
            None => ("none", "/dev/null".into(), "crc"),
        };

        let (libraries, dir) = (cli.libraries("usr/lib"), cli.dir.display());
        let (libraries, keyring) = (libraries.display(), keyring.display());
        let config = format!(
            "{}\n\
             auth_cluster_required = {auth}\n\
             auth_service_required = {auth}\n\
             auth_client_required = {auth}\n\
             keyring = {keyring}\n\
             ms_mon_client_mode = {mode}\n\
             fsid = {store_id}\n\
             mon_host = {monitors}\n\
             run_dir = {dir}\n\
             crash_dir = {dir}/crash\n\
             plugin_dir = {libraries}/ceph\n\
             erasure_code_dir = {libraries}/ceph/erasure-code\n\
             osd_class_dir = {libraries}/rados-classes\n",
            include_str!("ceph.conf")
        );
        fs::write(cli.config(), config)?;
        Ok(cli)
    }

    /// If the store has keys, this makes the monitors accept them from the tools, and from these `daemons`.
    pub(super) fn register(&self, daemons: &[&str]) -> anyhow::Result<()> {
        let Some(keys) = &self.keys else { return Ok(()) };
        let (ours, file) = (keys.keyring(&[&[ADMIN], daemons].concat()), self.dir.join("new-keys"));
        write_secret(&self.keyring(), &(keys.keyring(&["mon."]) + &ours))?;
        write_secret(&file, &ours)?;
        self.ask(&["--name", "mon.", "auth", "import", "-i", &file.to_string_lossy()]);
        Ok(fs::remove_file(file)?)
    }

    /// One of Ceph's compiled programs.
    pub(super) fn program(&self, name: &str) -> Command {
        let mut command = self.with_libraries(&self.root.join("usr/bin").join(name));
        command.arg("--conf").arg(self.config());
        command
    }

    /// One of Ceph's programs that takes only its own options. `setting` overrides the configuration.
    pub(super) fn tool(&self, name: &str, setting: &str) -> Command {
        let mut command = self.with_libraries(&self.root.join("usr/bin").join(name));
        command.env("CEPH_CONF", self.config()).env("CEPH_ARGS", setting);
        command
    }

    /// Runs `ceph WORDS...` once, and returns what it printed.
    pub(super) fn try_ask(&self, words: &[&str]) -> anyhow::Result<String> {
        let mut command = self.python();
        command.arg(self.root.join("usr/bin/ceph")).arg("--conf").arg(self.config());
        command.args(["--connect-timeout", REQUEST_SECONDS]);
        command.args(["--rados-mon-op-timeout", REQUEST_SECONDS]);
        command.args(["--rados-osd-op-timeout", REQUEST_SECONDS]);
        output(command.args(["--format", "json"]).args(words))
    }

    /// What the primary OSD of each placement group in `map` reports about it.
    pub(super) fn query_groups<T: DeserializeOwned>(&self, map: &OsdMap) -> anyhow::Result<Vec<T>> {
        let mut command = self.python();
        command.args(["-c", include_str!("query_groups.py")]).arg(self.config());
        let reports = output(command.arg(REQUEST_SECONDS).args(map.placement_groups()))?;
        reports.lines().map(|report| Ok(serde_json::from_str(report)?)).collect()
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

    /// Reads one of the launcher's values from the monitors' replicated key-value store.
    pub(super) fn get_value<T: DeserializeOwned>(&self, key: &str) -> anyhow::Result<Option<T>> {
        // Unlike `get`, `dump` does not report a missing key as a failure.
        Ok(self.get_values(key)?.remove(key))
    }

    pub(super) fn get_values<T: DeserializeOwned>(
        &self,
        prefix: &str,
    ) -> anyhow::Result<HashMap<String, T>> {
        let found = self.ask(&["config-key", "dump", prefix]);
        let found: HashMap<String, String> = serde_json::from_str(&found)?;
        found.into_iter().map(|(key, value)| Ok((key, serde_json::from_str(&value)?))).collect()
    }

    pub(super) fn set_value(&self, key: &str, value: &impl Serialize) -> anyhow::Result<()> {
        self.ask(&["config-key", "set", key, &serde_json::to_string(value)?]);
        Ok(())
    }

    /// Whether all the replicas are up, so that one can be lost.
    pub(crate) fn has_all_replicas(&self) -> bool {
        self.osd_map().is_some_and(|map| map.up().len() >= REPLICAS && !full_quorum::is_on(&map))
    }

    pub(super) fn osd_map(&self) -> Option<OsdMap> {
        serde_json::from_str(&self.try_ask(&["osd", "dump"]).ok()?).ok()
    }

    fn python(&self) -> Command {
        // Python was unpacked with the rest only if the machine had none.
        let python = Some(self.root.join("usr/bin/python3")).filter(|python| python.exists());
        let mut command = self.with_libraries(&python.unwrap_or_else(|| "/usr/bin/python3".into()));
        command.env("PYTHONPATH", self.root.join("usr/lib/python3/dist-packages"));
        command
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

    fn keyring(&self) -> PathBuf {
        self.dir.join("ceph.keyring")
    }

    fn config(&self) -> PathBuf {
        self.dir.join("ceph.conf")
    }
}

/// Runs a command to completion. Returns its standard output, or an error with its last output.
pub(super) fn output(command: &mut Command) -> anyhow::Result<String> {
    let program = command.get_program().display().to_string();
    let output =
        kill_with_parent(command).output().with_context(|| format!("cannot run {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed ({}): {}", output.status, complaint.trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
