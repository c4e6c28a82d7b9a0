//! Unpacking Debian's Ceph packages into the tools folder.

use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::tools;

/// The first three packages depend on the rest, but apt skips those that the machine has, and their
/// plug-ins are needed.
const PACKAGES: [&str; 6] =
    ["ceph-mon", "ceph-osd", "radosgw", "ceph-base", "ceph-common", "librados2"];

/// Returns the root of the unpacked packages, fetching them first if they are missing.
pub fn install(tools: &Path) -> anyhow::Result<PathBuf> {
    tools::unpack(tools, "ceph", &PACKAGES).context(
        "this needs apt-get and Debian's packages; \
         without them, start the nodes by hand on an S3 store of your own",
    )
}
