//! The command that starts an application, up to its subcommand.

use std::collections::BTreeMap;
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

    /// For a program that may be of an earlier release. Removes from its commands each `--option=value` that
    /// its help does not list. So an option that a node cannot do without must be given as two words.
    pub(crate) fn omit_unknown_options<'a>(
        &self,
        commands: impl IntoIterator<Item = &'a mut Vec<String>>,
    ) {
        let (own, mut helps) = (self.words(), BTreeMap::new());
        for command in commands.into_iter().filter(|it| it.starts_with(&own)) {
            let mut words = command.split_off(own.len());
            let help = helps.entry(words[0].clone()).or_insert_with_key(|it| self.help(it));
            if let Some(help) = help {
                words.retain(|word| {
                    let option = word.split_once('=').filter(|_| word.starts_with("--"));
                    option.is_none_or(|(name, _)| help.split_whitespace().any(|it| it == name))
                });
            }
            command.append(&mut words);
        }
    }

    fn help(&self, subcommand: &str) -> Option<String> {
        let help = self.command().args([subcommand, "--help"]).output().ok()?;
        help.status.success().then(|| String::from_utf8_lossy(&help.stdout).into())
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
            let words = ["worker", "--store", "s3://a?b=c", "--store-limit=1"].map(String::from);
            let all = [program.words(), words.to_vec()].concat();
            let (mut own, mut another) = (all.clone(), [&["launcher".into()], &words[..]].concat());
            program.omit_unknown_options([&mut own, &mut another]);
            assert!(all.starts_with(&own) && own.len() >= all.len() - 1);
            assert!(another.ends_with(&words));
            own != all
        };
        assert_eq!(
            ["echo --store", "echo --store-limit", "exit 1"].map(lacks),
            [true, false, false]
        );
    }
}
