//! How to start an application: the words that come before a subcommand.

use std::ffi::OsStr;
use std::process::Command;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

static OWN: OnceLock<Program> = OnceLock::new();

/// A binary's path, or an interpreter's with what it needs to find the application.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    pub path: String,
    pub arguments: Vec<String>,
}

impl Program {
    /// Starts the application that this process runs.
    pub fn own() -> std::io::Result<Self> {
        OWN.get().cloned().map_or_else(|| Ok(Self::from(&std::env::current_exe()?)), Ok)
    }

    /// For a process whose executable is only an interpreter. The first call counts.
    pub fn set_own(self) {
        OWN.get_or_init(|| self);
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.path);
        command.args(&self.arguments);
        command
    }

    pub(crate) fn words(&self) -> Vec<String> {
        [&self.path].into_iter().chain(&self.arguments).cloned().collect()
    }
}

impl<P: AsRef<OsStr> + ?Sized> From<&P> for Program {
    fn from(path: &P) -> Self {
        Self { path: path.as_ref().to_string_lossy().into(), arguments: Vec::new() }
    }
}
