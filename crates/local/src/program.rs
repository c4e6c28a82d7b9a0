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

    /// Whether it is of a release that lacks this option of a command.
    pub(crate) fn lacks_option(&self, command: &str, option: &str) -> bool {
        let help = self.command().args([command, "--help"]).output();
        help.is_ok_and(|it| {
            it.status.success() && !String::from_utf8_lossy(&it.stdout).contains(option)
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_help_text_without_an_option_shows_that_a_program_lacks_it() {
        let lacks = |script| {
            let program =
                Program { path: "sh".into(), arguments: ["-c", script].map(String::from).into() };
            program.lacks_option("worker", "--store-limit")
        };
        assert_eq!(
            ["echo --store", "echo --store-limit", "exit 1"].map(lacks),
            [true, false, false]
        );
    }
}
