//! The command that starts an application, up to its subcommand.

use std::ffi::OsStr;
use std::process::Command;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

pub(crate) const SOURCES_OPTION: &str = "--sources=";

static OWN: OnceLock<Program> = OnceLock::new();
/// The name and the bytes of a copy of the code that the interpreter has loaded.
pub(crate) static SOURCES: OnceLock<(String, Vec<u8>)> = OnceLock::new();

/// The path of a binary, or of an interpreter with the arguments that name the application.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub path: String,
    pub arguments: Vec<String>,
}

impl Program {
    /// The program that this process is running.
    pub fn own() -> std::io::Result<Self> {
        OWN.get().cloned().map_or_else(|| Ok(Self::from(&std::env::current_exe()?)), Ok)
    }

    /// Sets the program of a process whose executable is an interpreter, with a name for a copy of
    /// its code and that copy's bytes. Only the first call has an effect.
    pub fn set_own(self, sources: Option<(String, Vec<u8>)>) {
        OWN.get_or_init(|| self);
        if let Some(sources) = sources {
            SOURCES.get_or_init(|| sources);
        }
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
