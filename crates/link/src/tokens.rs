//! Reads bearer tokens from files or the environment, never from the command line.

use std::env::{self, VarError};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use crate::Credentials;

pub(crate) const CALL_FILE: &str = "call.token";
pub(crate) const ADMIN_FILE: &str = "admin.token";
const CALL_VARIABLE: &str = "EPOCHWRIGHT_TOKEN";
const ADMIN_VARIABLE: &str = "EPOCHWRIGHT_ADMIN_TOKEN";

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TokenArgs {
    /// A file with the token for calls [default: that in --credentials, or $EPOCHWRIGHT_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A file with the token that also allows status, metrics and the console
    /// [default: that in --credentials, or $EPOCHWRIGHT_ADMIN_TOKEN]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
}

/// A cluster's tokens. If there is only one, it allows everything.
#[derive(Default)]
pub struct Tokens {
    pub call: Option<String>,
    pub admin: Option<String>,
}

impl Tokens {
    pub fn strongest(&self) -> Option<&str> {
        self.admin.as_deref().or(self.call.as_deref())
    }
}

impl TokenArgs {
    /// Takes these files in place of those that were not given.
    #[must_use]
    pub fn or_files(self, call: Option<PathBuf>, admin: Option<PathBuf>) -> Self {
        Self {
            token_file: self.token_file.or(call),
            admin_token_file: self.admin_token_file.or(admin),
        }
    }

    pub fn read(&self, credentials: Option<&Credentials>) -> anyhow::Result<Tokens> {
        let token = |given: &Option<PathBuf>, name, variable| {
            let file = given.clone().or(credentials.map(|folder| folder.file(name)));
            read(file.as_deref(), variable)
        };
        Ok(Tokens {
            call: token(&self.token_file, CALL_FILE, CALL_VARIABLE)?,
            admin: token(&self.admin_token_file, ADMIN_FILE, ADMIN_VARIABLE)?,
        })
    }
}

/// The token that a client command sends: from `file`, or else from the environment.
pub fn client_token(file: Option<&Path>) -> anyhow::Result<Option<String>> {
    read(file, CALL_VARIABLE)
}

fn read(file: Option<&Path>, variable: &str) -> anyhow::Result<Option<String>> {
    let (text, source) = match (file, env::var(variable)) {
        (Some(file), _) => {
            let text = epochwright_disk::read_text(file)
                .with_context(|| format!("cannot read a token from {}", file.display()))?;
            (text, file.display().to_string())
        }
        (None, Ok(text)) => (text, format!("${variable}")),
        (None, Err(VarError::NotPresent)) => return Ok(None),
        (None, Err(VarError::NotUnicode(_))) => bail!("${variable} must be ASCII"),
    };
    let token = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{source} must hold a token: one word of printable ASCII"
    );
    Ok(Some(token.to_owned()))
}
