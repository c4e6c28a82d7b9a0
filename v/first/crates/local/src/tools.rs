//! The git-ignored folder that Kafka and Ceph are installed into.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tracing::info;

#[derive(Clone, clap::Args)]
pub struct Tools {
    /// Where to install Kafka and Ceph
    #[arg(long = "tools", id = "tools", value_name = "DIR", env = "EPOCHWRIGHT_TOOLS", default_value_os_t = default_dir())]
    pub dir: PathBuf,
}

/// `.tools` in the checkout that the running program lies in, or else in the one that built it.
pub fn default_dir() -> PathBuf {
    let program = std::env::current_exe().unwrap_or_default();
    let built_in = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut folders = program.ancestors().chain(built_in.ancestors());
    match folders.find(|folder| folder.join("Cargo.lock").is_file()) {
        Some(checkout) => checkout.join(".tools"),
        None => std::env::temp_dir().join("epochwright-tools"),
    }
}

/// Returns the folder `name` under `tools`, first having `fill` make it if it is missing.
///
/// Any number of processes may ask at once. The folder appears whole or not at all.
pub fn install(
    tools: &Path,
    name: &str,
    fill: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let home = std::path::absolute(tools.join(name))?;
    if home.is_dir() {
        return Ok(home);
    }
    fs::create_dir_all(tools)
        .with_context(|| format!("cannot create {}; choose another --tools", tools.display()))?;
    let lock = File::create(home.with_added_extension("lock"))?;
    if lock.try_lock().is_err() {
        info!("waiting for another process to install {name}");
        lock.lock()?;
    }
    if !home.is_dir() {
        let staging = home.with_added_extension("partial");
        if staging.exists() {
            fs::remove_dir_all(&staging)?;
        }
        fs::create_dir(&staging)?;
        fill(&staging)
            .with_context(|| format!("cannot install {name} into {}", tools.display()))?;
        fs::rename(staging, &home)?;
    }
    Ok(home)
}
