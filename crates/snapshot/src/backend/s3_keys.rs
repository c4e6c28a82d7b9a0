//! Reads a file in the format of AWS's `credentials`, and reads its keys again whenever it changes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::anyhow;
use async_trait::async_trait;
use epochwright_link::Reloaded;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use parking_lot::Mutex;

/// The file's settings, with keys that follow it.
pub(super) fn follow(file: &Path) -> anyhow::Result<AmazonS3Builder> {
    // A worker opens its store several times, and one thread watches the file for all of those.
    static FOLLOWED: Mutex<BTreeMap<PathBuf, Arc<Keys>>> = Mutex::new(BTreeMap::new());
    let path = file.to_owned();
    let load = move || {
        let settings = read(&path, &AmazonS3Builder::from_env());
        settings.map_err(|reason| anyhow!("{}: {reason}", path.display()))
    };
    let (settings, mut followed) = (load()?, FOLLOWED.lock());
    if !followed.contains_key(file) {
        let keys = Reloaded::watch(vec![file.into()], move || load().map(|it| keys_of(&it)))?;
        followed.insert(file.into(), Arc::new(Keys(keys)));
    }
    Ok(settings.with_credentials(followed[file].clone()))
}

fn keys_of(settings: &AmazonS3Builder) -> AwsCredential {
    let value = |key| settings.get_config_value(&key);
    AwsCredential {
        key_id: value(AmazonS3ConfigKey::AccessKeyId).unwrap_or_default(),
        secret_key: value(AmazonS3ConfigKey::SecretAccessKey).unwrap_or_default(),
        token: value(AmazonS3ConfigKey::Token),
    }
}

struct Keys(Reloaded<AwsCredential>);

#[async_trait]
impl CredentialProvider for Keys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(Arc::clone(&self.0.get()))
    }
}

impl std::fmt::Debug for Keys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Keys")
    }
}

/// Reads the profile `default`, or the lines before any profile. Of the `environment` only the region
/// counts, if the file names none. A session token or an endpoint there belongs to other keys.
fn read(file: &Path, environment: &AmazonS3Builder) -> Result<AmazonS3Builder, String> {
    let text = epochwright_disk::read_text(file).map_err(|error| error.to_string())?;
    let (mut builder, mut is_default) = (AmazonS3Builder::new(), true);
    for line in text.lines().map(|line| without_comment(line).trim()) {
        if let Some(profile) = line.strip_prefix('[') {
            is_default = profile.trim_end_matches(']').trim() == "default";
        } else if let Some((name, value)) = line.split_once('=').filter(|_| is_default)
            && let Ok(name) = name.trim_end().to_ascii_lowercase().parse()
        {
            builder = builder.with_config(name, unquoted(value.trim_start()));
        }
    }
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    if keys.iter().any(|key| builder.get_config_value(key).is_none()) {
        return Err("it must set aws_access_key_id and aws_secret_access_key".into());
    }
    let region = |of: &AmazonS3Builder| of.get_config_value(&AmazonS3ConfigKey::Region);
    Ok(match region(&builder).or_else(|| region(environment)) {
        Some(region) => builder.with_region(region),
        None => builder,
    })
}

/// A key may contain or begin with `#`, so a comment's mark must stand alone.
fn without_comment(line: &str) -> &str {
    [" # ", " ; "].iter().fold(line, |line, mark| line.split_once(mark).map_or(line, |it| it.0))
}

fn unquoted(value: &str) -> &str {
    let within = |quote| value.strip_prefix(quote)?.strip_suffix(quote);
    within('"').or_else(|| within('\'')).unwrap_or(value)
}

#[cfg(test)]
mod tests {
    use AmazonS3ConfigKey::{AccessKeyId, Region, SecretAccessKey, Token};

    use super::*;

    fn settings(text: &str) -> [String; 4] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let environment = AmazonS3Builder::new().with_region("eu-west-1").with_token("another's");
        let builder = read(file.path(), &environment).unwrap();
        [AccessKeyId, SecretAccessKey, Region, Token]
            .map(|key| builder.get_config_value(&key).unwrap_or_default())
    }

    #[test]
    fn a_file_as_people_write_it_gives_its_keys_and_hides_no_region() {
        for text in [
            "aws_access_key_id=a\naws_secret_access_key=#b=",
            "\u{feff}aws_access_key_id = \"a\"\r\naws_secret_access_key = '#b='\r\n",
            "\u{feff}[other]\nregion=x\n[ default ] # ours\nAWS_ACCESS_KEY_ID = a ; new\n\
             aws_secret_access_key = #b=\n# region = y",
        ] {
            assert_eq!(settings(text), ["a", "#b=", "eu-west-1", ""], "{text}");
        }
        let text = "aws_access_key_id=a\naws_secret_access_key=b\"\nregion=own";
        assert_eq!(settings(text), ["a", "b\"", "own", ""]);
    }
}
