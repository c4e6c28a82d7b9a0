//! Named tokens, each with its own limits, and the `token` command that adds and revokes them.
//!
//! They are kept in one file in the credentials folder, which has only their hashes. Nodes reload it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::{Credentials, Reloaded, write_secret};

const FILE: &str = "tokens.json";
/// Leaves room in a request ID for an expiry time and a random part.
const MAX_PREFIX_BYTES: usize = 64;

/// What a named token allows.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Grant {
    /// The functions that it may call and read: TYPE.FUNCTION, TYPE.* or *
    #[arg(long, value_name = "PATTERN,...", value_delimiter = ',', value_parser = function_pattern)]
    pub functions: Vec<String>,
    /// The topics whose events it may read, or *
    #[arg(long, value_name = "TOPIC,...", value_delimiter = ',')]
    pub topics: Vec<String>,
    /// Confine it to request IDs that start with this, after any until:SECONDS:
    #[arg(long, value_name = "PREFIX", value_parser = id_prefix)]
    pub id_prefix: Option<String>,
    /// Allow status, metrics and the console's data
    #[arg(long)]
    pub admin: bool,
    /// Have its calls refused last, or make them give way to all others
    #[arg(long, value_enum)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub priority: Option<TokenPriority>,
    /// Its key in the file.
    #[arg(skip)]
    #[serde(skip)]
    pub name: String,
    /// Tells its calls from those of other tokens. All who load the same file give it the same.
    #[arg(skip)]
    #[serde(skip)]
    pub number: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum TokenPriority {
    Critical,
    Background,
}

impl Grant {
    pub const MAX_NUMBER: u16 = u16::MAX / 2;

    pub fn may_call(&self, entity: &str, function: &str) -> bool {
        self.functions.iter().any(|pattern| match pattern.split_once('.') {
            Some((kind, name)) => kind == entity && (name == function || name == "*"),
            None => pattern == "*",
        })
    }

    pub fn may_read(&self, topic: &str) -> bool {
        self.topics.iter().any(|allowed| allowed == topic || allowed == "*")
    }

    /// A stored reply does not say which function gave it. So a token that is limited to some
    /// functions may look up only the IDs under a prefix of its own.
    pub fn may_look_up(&self) -> bool {
        self.id_prefix.is_some() || self.may_call_all()
    }

    pub fn may_call_all(&self) -> bool {
        self.functions.iter().any(|pattern| pattern == "*")
    }
}

fn function_pattern(text: &str) -> anyhow::Result<String> {
    let is_name = |part: &str| !part.is_empty() && !part.contains('*');
    let is_valid = match text.split_once('.') {
        Some((entity, function)) => is_name(entity) && (is_name(function) || function == "*"),
        None => text == "*",
    };
    ensure!(is_valid, "write TYPE.FUNCTION, TYPE.* or *");
    Ok(text.into())
}

fn id_prefix(text: &str) -> anyhow::Result<String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:/".contains(&byte);
    ensure!(
        (1..=MAX_PREFIX_BYTES).contains(&text.len()) && text.bytes().all(is_allowed),
        "a prefix has 1 to {MAX_PREFIX_BYTES} letters, digits or any of - _ . : /"
    );
    ensure!(!text.starts_with("until:"), "the prefix comes after until:SECONDS:");
    Ok(text.into())
}

/// The named tokens, by the hash of each.
pub type NamedTokens = HashMap<blake3::Hash, Arc<Grant>>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    hash: String,
    allows: Grant,
}

/// Each token gets the first free number from where its hash points, so few change with the file.
fn numbered(entries: impl Iterator<Item = Entry>) -> anyhow::Result<NamedTokens> {
    let (mut tokens, mut taken) = (NamedTokens::new(), BTreeSet::new());
    for Entry { hash, allows } in entries {
        let hash: blake3::Hash = hash.parse()?;
        let [low, high, ..] = *hash.as_bytes();
        if taken.len() == usize::from(Grant::MAX_NUMBER) {
            taken.clear();
        }
        let mut number = u16::from_le_bytes([low, high]) % Grant::MAX_NUMBER + 1;
        while !taken.insert(number) {
            number = number % Grant::MAX_NUMBER + 1;
        }
        tokens.insert(hash, Arc::new(Grant { number, ..allows }));
    }
    Ok(tokens)
}

impl Credentials {
    /// There are none while the file cannot be read, since it may hold a revocation.
    pub fn named_tokens(&self) -> anyhow::Result<Reloaded<NamedTokens>> {
        let folder = self.clone();
        let named = |(name, it): (_, Entry)| Entry { allows: Grant { name, ..it.allows }, ..it };
        let load = move || numbered(folder.entries()?.into_iter().map(named));
        Reloaded::watch_or(vec![self.file(FILE)], load, |error, is_news| {
            if is_news {
                tracing::error!("refusing every named token until this is mended: {error:#}");
            }
            Some(NamedTokens::new())
        })
    }

    fn entries(&self) -> anyhow::Result<BTreeMap<String, Entry>> {
        let file = self.file(FILE);
        let read = || match epochwright_disk::read_unmarked(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            bytes => anyhow::Ok(serde_json::from_slice(&bytes?)?),
        };
        read().with_context(|| format!("cannot read {}", file.display()))
    }

    /// Returns the token, which is stored nowhere.
    pub fn add_token(&self, name: &str, grant: Grant) -> anyhow::Result<String> {
        let [high, low] = rand::random::<[u128; 2]>();
        // Clients read the prefix from the token, so they need no setting for it.
        let start = grant.id_prefix.as_ref().map(|prefix| format!("ids~{prefix}~"));
        let token = format!("{}{high:032x}{low:032x}", start.unwrap_or_default());
        let entry = Entry { hash: blake3::hash(token.as_bytes()).to_string(), allows: grant };
        self.edit(|entries| {
            let is_new = entries.insert(name.into(), entry).is_none();
            ensure!(is_new, "there already is a token named `{name}`");
            Ok(())
        })?;
        Ok(token)
    }

    pub fn revoke_token(&self, name: &str) -> anyhow::Result<()> {
        self.edit(|entries| {
            entries.remove(name).map(drop).with_context(|| format!("no token is named `{name}`"))
        })
    }

    /// Waits for any other `token` command. Fails if the folder has no credentials.
    fn lock(&self) -> anyhow::Result<File> {
        let file = self.authority();
        let lock = File::open(&file).with_context(|| {
            format!("cannot read {}; name the right folder with --credentials", file.display())
        })?;
        lock.lock()?;
        Ok(lock)
    }

    fn edit(
        &self,
        change: impl FnOnce(&mut BTreeMap<String, Entry>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // Without a lock, a concurrent command could bring a revoked token back.
        let _lock = self.lock()?;
        let mut entries = self.entries()?;
        change(&mut entries)?;
        write_secret(&self.file(FILE), &(serde_json::to_string_pretty(&entries)? + "\n"))
    }
}

#[derive(clap::Args)]
pub struct NamedTokenArgs {
    /// The folder that the `credentials` command made
    #[arg(long, global = true, env = "EPOCHWRIGHT_CREDENTIALS", default_value = "credentials")]
    #[arg(value_name = "DIR")]
    credentials: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a token, and print it. It cannot be shown again
    Add {
        /// A name by which to revoke it later
        name: String,
        #[command(flatten)]
        grant: Grant,
    },
    /// Revoke a token
    Revoke { name: String },
    /// List the tokens, and what each allows
    List,
}

impl NamedTokenArgs {
    pub fn run(self) -> anyhow::Result<()> {
        let folder = Credentials::in_folder(self.credentials);
        match self.command {
            Command::Add { name, grant } => {
                ensure!(
                    grant.admin || !grant.functions.is_empty() || !grant.topics.is_empty(),
                    "this token would allow nothing; give --functions, --topics or --admin"
                );
                println!("{}", folder.add_token(&name, grant)?);
            }
            Command::Revoke { name } => folder.revoke_token(&name)?,
            Command::List => {
                let _lock = folder.lock()?;
                for (name, entry) in folder.entries()? {
                    println!("{name}\t{}", serde_json::to_string(&entry.allows)?);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_whose_hashes_begin_alike_get_different_numbers() {
        let entry = |n| Entry { hash: format!("fe7f{n:060x}"), allows: Grant::default() };
        let numbers = numbered((0..3).map(entry)).unwrap().into_values().map(|it| it.number);
        assert_eq!(BTreeSet::from_iter(numbers), [1, 2, Grant::MAX_NUMBER].into());
    }
}
