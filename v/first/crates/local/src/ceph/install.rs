//! Unpacking Debian's Ceph packages into the tools folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use tracing::info;

use super::toolbox::output;
use crate::tools;

/// The first three bring in the rest, but not if the machine has them, and we need their plug-ins.
const PACKAGES: [&str; 6] =
    ["ceph-mon", "ceph-osd", "radosgw", "ceph-base", "ceph-common", "librados2"];

/// Returns the root of the unpacked packages, fetching them first if they are missing.
pub fn install(tools: &Path) -> anyhow::Result<PathBuf> {
    tools::install(tools, "ceph", |root| {
        let apt = root.join("apt");
        for folder in ["lists/partial", "archives/partial"] {
            fs::create_dir_all(apt.join(folder))?;
        }
        info!("installing Ceph (1/3): reading Debian's package lists");
        // One unreachable source fails this, though Ceph may well be in another.
        let updated = output(apt_get(&apt).arg("update"));

        info!("installing Ceph (2/3): downloading about 70 MB");
        let mut download = apt_get(&apt);
        download.args(["install", "--download-only", "--reinstall", "--no-install-recommends"]);
        output(download.args(PACKAGES)).or_else(|error| updated.and(Err(error))).context(
            "this needs apt-get and Debian's packages; \
             without them, start the nodes by hand on an S3 store of your own",
        )?;

        info!("installing Ceph (3/3): unpacking into {}", tools.display());
        for entry in fs::read_dir(apt.join("archives"))? {
            let package = entry?.path();
            if package.extension().is_some_and(|extension| extension == "deb") {
                output(Command::new("dpkg-deb").arg("--extract").arg(package).arg(root))?;
            }
        }
        Ok(fs::remove_dir_all(apt)?)
    })
}

/// An `apt-get` that keeps its lists and downloads in `state`, so it changes nothing on the machine.
fn apt_get(state: &Path) -> Command {
    let mut command = Command::new("apt-get");
    command.args(["--yes", "-o", "Debug::NoLocking=true"]);
    command.arg("-o").arg(format!("Dir::State::Lists={}/lists", state.display()));
    command.arg("-o").arg(format!("Dir::Cache={}", state.display()));
    command.arg("-o").arg(format!("Dir::Cache::Archives={}/archives", state.display()));
    command
}
