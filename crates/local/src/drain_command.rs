//! Drains a cluster of another program with that program's own command, since the two may speak
//! different protocols.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Child;

use crate::{Process, Program};

/// What `drain` prints, in every release, once the workers have taken their last checkpoint.
pub const QUIESCED: &str = "The workers have quiesced";

pub(crate) struct DrainCommand {
    child: Child,
    /// It is beside the nodes' logs, so the next `up` ends a command that was left behind.
    output: PathBuf,
}

impl DrainCommand {
    pub(crate) fn start(program: &Program, worker: &Process) -> anyhow::Result<Self> {
        let output = worker.log_file.with_file_name("drain.log");
        let (file, mut command) = (File::create(&output)?, program.command());
        command.arg("drain").stdout(file.try_clone()?).stderr(file);
        for option in ["--log", "--store", "--credentials"] {
            command.args(worker.option(option).map(|value| format!("{option}={value}")));
        }
        Ok(Self { child: command.spawn()?, output })
    }

    /// Whether it has succeeded, or `None` while it is trying.
    pub(crate) fn outcome(&mut self) -> anyhow::Result<Option<bool>> {
        if fs::read_to_string(&self.output)?.contains(QUIESCED) {
            return Ok(Some(true));
        }
        Ok(self.child.try_wait()?.map(|_| false))
    }
}

impl Drop for DrainCommand {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}
