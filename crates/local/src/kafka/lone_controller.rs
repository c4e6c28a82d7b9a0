//! A node's controller without its broker: it votes, but can be given no partition.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::bail;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;

use super::Peer;
use crate::folder::tail;

/// Runs only when asked to, and never outlives the launcher.
pub(super) struct LoneController {
    command: Command,
    output: PathBuf,
    child: Option<Child>,
}

impl LoneController {
    /// `command` is the one that starts the whole node.
    #[allow(unsafe_code)]
    pub(super) fn new(mut command: Command, me: &Peer, dir: &Path) -> Self {
        let listener = format!("listeners=CONTROLLER://{}", me.controller());
        for setting in ["process.roles=controller", &listener, &format!("advertised.{listener}")] {
            command.args(["--override", setting]);
        }
        // SAFETY: between fork and exec this makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
        Self { command, output: dir.join("lone-controller.txt"), child: None }
    }

    pub(super) fn keep_running(&mut self) -> anyhow::Result<()> {
        let Some(child) = &mut self.child else {
            let output = File::options().create(true).append(true).open(&self.output)?;
            self.child = Some(self.command.stdout(output.try_clone()?).stderr(output).spawn()?);
            return Ok(());
        };
        if child.try_wait()?.is_some() {
            self.child = None;
            bail!("its controller stopped; {}", tail(&self.output));
        }
        Ok(())
    }

    pub(super) fn stop(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Drop for LoneController {
    fn drop(&mut self) {
        self.stop();
    }
}
