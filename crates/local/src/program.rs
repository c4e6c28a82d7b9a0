//! The command that starts an application, up to its subcommand.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::folder::{read_json, write_json};

/// In a cluster's folder: the copies that may have run last, the oldest first.
const LAST_FILE: &str = "last-programs.json";
const SOURCES_OPTION: &str = "--sources=";

static OWN: OnceLock<Program> = OnceLock::new();
/// The name and the bytes of a copy of the code that the interpreter has loaded.
static SOURCES: OnceLock<(String, Vec<u8>)> = OnceLock::new();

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

    /// The same, for the nodes of the cluster in `dir`. Source files get edited while those run, so
    /// an interpreter is told to load a copy of them, which this puts there. Data files
    /// are in it too, and may hold secrets.
    pub(crate) fn own_in(dir: &Path) -> anyhow::Result<Self> {
        let mut program = Self::own()?;
        if let Some((name, bytes)) = SOURCES.get() {
            let write = || {
                let path = dir.canonicalize()?.join("sources").join(name);
                epochwright_disk::create_folder_with_mode(&dir.join("sources"), 0o755)?;
                epochwright_disk::replace(&path, bytes, epochwright_disk::PRIVATE)?;
                io::Result::Ok(path)
            };
            let path = write().with_context(|| {
                format!("cannot copy the application's code to {}", dir.display())
            })?;
            program.arguments.push(format!("{SOURCES_OPTION}{}", path.display()));
        }
        Ok(program)
    }

    /// Records that the cluster in `dir` now runs this.
    pub(crate) fn note_in(&self, dir: &Path) {
        self.note_after(Vec::new(), dir);
    }

    /// Records that this is about to start. It may commit calls before `up` hears of that.
    pub(crate) fn note_start_in(&self, dir: &Path) {
        self.note_after(Self::last_in(dir), dir);
    }

    /// Only a copy is sure to stay as it is.
    fn note_after(&self, mut programs: Vec<Self>, dir: &Path) {
        if !programs.contains(self) {
            programs.push(self.clone());
        }
        if self.arguments.iter().any(|it| it.starts_with(SOURCES_OPTION))
            && let Err(error) = write_json(&dir.join(LAST_FILE), &programs)
        {
            warn!("{error:#}");
        }
    }

    pub(crate) fn last_in(dir: &Path) -> Vec<Self> {
        read_json(&dir.join(LAST_FILE)).ok().flatten().unwrap_or_default()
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
