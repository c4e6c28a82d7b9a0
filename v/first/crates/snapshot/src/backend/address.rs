//! Where a store is.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

const FORMS: &str = "a store is /an/absolute/folder or \
    s3://bucket[/prefix][?endpoint=http://host:port,...[&access_key=...&secret_key=...]]";

/// `/an/absolute/folder`, or `s3://bucket[/prefix][?endpoint=URL,URL[&access_key=..&secret_key=..]]`.
///
/// Keys in the address are meant for test clusters; without them the usual `AWS_*` variables apply.
/// `Display` and `Debug` leave them out.
#[derive(Clone, PartialEq, Eq)]
pub struct StoreAddress(pub(super) Place);

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Place {
    Folder(PathBuf),
    Bucket(Box<Bucket>),
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Bucket {
    pub name: String,
    pub prefix: String,
    /// Gateways to one service. With none, the environment says where it is.
    pub endpoints: Vec<String>,
    /// The access key and the secret key.
    pub keys: Option<(String, String)>,
}

impl StoreAddress {
    /// The text that parses back to this address, keys included.
    pub fn with_secrets(&self) -> String {
        let Place::Bucket(bucket) = &self.0 else { return self.to_string() };
        let Some((access, secret)) = &bucket.keys else { return self.to_string() };
        let separator = if bucket.endpoints.is_empty() { '?' } else { '&' };
        format!("{self}{separator}access_key={access}&secret_key={secret}")
    }
}

impl FromStr for StoreAddress {
    type Err = String;

    /// Errors never quote the text, which may hold a key.
    fn from_str(text: &str) -> Result<Self, String> {
        if text.starts_with('/') {
            return Ok(Self(Place::Folder(text.into())));
        }
        let rest = text.strip_prefix("s3://").ok_or(FORMS)?;
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
        if name.is_empty() || path.contains(['&', '=', '@']) {
            return Err(format!("bad bucket name or prefix: {FORMS}"));
        }

        let (mut endpoints, mut access, mut secret) = (Vec::new(), None, None);
        for option in query.split('&').filter(|option| !option.is_empty()) {
            match option.split_once('=') {
                Some(("endpoint", list)) => endpoints.extend(list.split(',').map(str::to_owned)),
                Some(("access_key", key)) => access = Some(key.to_owned()),
                Some(("secret_key", key)) => secret = Some(key.to_owned()),
                _ => return Err(format!("unknown option: {FORMS}")),
            }
        }
        if !endpoints.iter().all(|url| url.starts_with("http://") || url.starts_with("https://")) {
            return Err("each endpoint must start with http:// or https://".to_owned());
        }
        if access.is_some() != secret.is_some() {
            return Err("give both access_key and secret_key, or neither".to_owned());
        }
        let (name, prefix) = (name.to_owned(), prefix.trim_matches('/').to_owned());
        let bucket = Bucket { name, prefix, endpoints, keys: access.zip(secret) };
        Ok(Self(Place::Bucket(Box::new(bucket))))
    }
}

impl fmt::Display for StoreAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bucket = match &self.0 {
            Place::Folder(path) => return write!(f, "{}", path.display()),
            Place::Bucket(bucket) => bucket,
        };
        write!(f, "s3://{}", bucket.name)?;
        if !bucket.prefix.is_empty() {
            write!(f, "/{}", bucket.prefix)?;
        }
        if !bucket.endpoints.is_empty() {
            write!(f, "?endpoint={}", bucket.endpoints.join(","))?;
        }
        Ok(())
    }
}

impl fmt::Debug for StoreAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_survive_printing_and_hide_their_keys() {
        for text in [
            "/var/snapshots",
            "s3://sales",
            "s3://sales/a/b?endpoint=http://h:1,https://h:2",
            "s3://sales?endpoint=http://h:1&access_key=hush&secret_key=hush/+=",
            "s3://sales?access_key=hush&secret_key=hush",
        ] {
            let address: StoreAddress = text.parse().unwrap();
            assert_eq!(address.with_secrets(), text);
            assert!(!format!("{address} {address:?}").contains("hush"));
        }
    }

    #[test]
    fn bad_addresses_are_refused_without_being_quoted() {
        for text in [
            "snapshots",
            "s3://",
            "s3://sales&secret_key=hush",
            "s3://sales?secret=hush",
            "s3://sales?secret_key=hush",
            "s3://sales?endpoint=h:1",
        ] {
            assert!(!text.parse::<StoreAddress>().unwrap_err().contains("hush"));
        }
    }
}
