//! The program that runs Ceph for `up --replicated`.
//!
//! A replicated cluster on one machine is only for tests and benchmarks, so applications do not
//! include the code that installs and starts Ceph. A separate program does that; this repository has
//! one in `testing/infra`. `up` chooses the addresses, supervises the launcher's `ceph`
//! subcommands like any other node, and sends it [`LauncherRequest`]s.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::Program;
use crate::readiness::Check;

/// An OSD listens on four ports, and moves to others when it was wrongly declared dead.
pub const OSD_PORTS: u16 = 10;

/// The size of a store replica. It holds 12 GB of live data, which can double during compaction.
pub const DEFAULT_STORE_GIB: u32 = 32;

/// How much the OSD in `dir` holds with all its reserve, which ends at nine tenths of its data file. A new one gets a
/// file of twice `gib`, and an existing one keeps its own.
pub(crate) fn osd_mib(dir: &Path, gib: u32) -> u64 {
    let existing = dir.join("data/block").metadata().map(|file| file.len() >> 30);
    // A file that is cut short will be replaced.
    let file_gib = existing.ok().filter(|it| *it > 0).unwrap_or(2 * u64::from(gib));
    // Its database takes some, also for each object.
    file_gib * 1024 * 88 / 100 - 100
}

/// The subcommand that takes a [`LauncherRequest`] as JSON. A program that has it is its own
/// launcher.
pub const SUBCOMMAND: &str = "replicas";

const ADVICE: &str = "\
--replicated starts a Ceph for tests, and this program has no launcher for it. Either
  - leave out --replicated, to use the embedded log and a folder as the store; or
  - run `cargo build --release -p epochwright-infra` in a clone of Epochwright, and add
    `--launcher CLONE/target/release/epochwright-infra`; or
  - start the roles yourself, with your own S3, as docs/operations/deploying.md describes.
For the last two, a Rust application needs the feature `s3` of `epochwright`";

/// A request from `up` to a launcher. An exit status of zero means yes, or done.
#[derive(Serialize, Deserialize)]
pub enum LauncherRequest {
    /// Install Ceph if it is missing, and print a [`Prepared`] as JSON.
    Prepare {
        /// Where to install it, if not in the launcher's default folder.
        tools: Option<String>,
        /// The cluster's folder.
        dir: PathBuf,
        /// Where the S3 gateways will listen.
        gateways: Vec<SocketAddr>,
        /// The file with the store's keys, if it needs authentication.
        key_file: Option<PathBuf>,
    },
    /// Are all the store's replicas up?
    IsStoreComplete {
        /// Where Ceph is installed.
        tools: PathBuf,
        /// The cluster's folder.
        dir: PathBuf,
        /// Where Ceph's monitors listen.
        monitors: Vec<SocketAddr>,
        /// The file with the store's keys, if it needs authentication.
        key_file: Option<PathBuf>,
    },
}

/// The answer to [`LauncherRequest::Prepare`].
#[derive(Serialize, Deserialize)]
pub struct Prepared {
    /// The absolute path of the folder that Ceph is installed in.
    pub tools: String,
    /// The store's address, for a worker's `--store`.
    pub store: String,
}

/// What the application's program was built with.
#[derive(Clone, Copy)]
pub struct Build {
    /// Whether it has the launcher's subcommands.
    pub is_launcher: bool,
    /// Whether it has the feature `s3`.
    pub s3: bool,
    /// Whether the application has actions, and so needs runners.
    pub has_actions: bool,
}

#[derive(Clone)]
pub(crate) struct Launcher(pub Program);

impl Launcher {
    /// Finds the launcher that was `named`, or else this program. Fails if this program lacks the
    /// feature `s3`.
    pub(crate) fn find(named: Option<&Path>, build: Build) -> anyhow::Result<Self> {
        let program = match named {
            Some(path) => Program::from(&path.canonicalize().with_context(|| {
                format!("cannot find the launcher {}; give its path", path.display())
            })?),
            None if build.is_launcher => Program::own()?,
            None => bail!(ADVICE),
        };
        ensure!(
            build.s3,
            "this program was built without the feature `s3`; for --replicated, give `epochwright` \
             `features = [\"s3\"]` in Cargo.toml"
        );
        Ok(Self(program))
    }

    pub(crate) fn prepare(
        &self,
        tools: Option<String>,
        dir: &Path,
        gateways: &[SocketAddr],
        key_file: Option<PathBuf>,
    ) -> anyhow::Result<Prepared> {
        let request = LauncherRequest::Prepare {
            tools,
            dir: dir.into(),
            gateways: gateways.into(),
            key_file,
        };
        let launcher = &self.0.path;
        let output = self.command(&request).stderr(Stdio::inherit()).output();
        let output = output.with_context(|| format!("cannot run the launcher {launcher}"))?;
        ensure!(output.status.success(), "the launcher {launcher} could not prepare Ceph");
        serde_json::from_slice(&output.stdout)
            .with_context(|| format!("{launcher} is not a launcher: its output cannot be parsed"))
    }

    /// A check that passes once the launcher answers `request` with yes.
    pub(crate) fn check(&self, subject: &str, request: LauncherRequest) -> Check {
        let launcher = self.clone();
        Check::new(subject, move || {
            launcher.command(&request).output().is_ok_and(|output| output.status.success())
        })
    }

    fn command(&self, request: &LauncherRequest) -> Command {
        let mut command = self.0.command();
        let request = serde_json::to_string(request).expect("its paths are UTF-8");
        command.args([SUBCOMMAND, &request]).stdin(Stdio::null());
        command
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_names_what_is_missing() {
        let refusal = |named: Option<&str>, is_launcher, s3| {
            let found =
                Launcher::find(named.map(Path::new), Build { is_launcher, s3, has_actions: false });
            found.err().map(|error| error.to_string())
        };
        assert_eq!(refusal(None, true, true), None);
        assert_eq!(refusal(Some("/bin/sh"), false, true), None);
        for (refusal, reason) in [
            (refusal(None, false, true), "--launcher"),
            (refusal(Some("/no/such"), true, true), "cannot find the launcher /no/such"),
            (refusal(None, true, false), "without the feature `s3`"),
        ] {
            assert!(refusal.as_ref().is_some_and(|text| text.contains(reason)), "{refusal:?}");
        }
    }
}
