//! The address of a store.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

const FORMS: &str = "a store is /an/absolute/folder or \
    s3://bucket[/prefix][?endpoint=http://host:port,...][&credentials=/a/file]; \
    keys go in that file or in the AWS_* variables. A bucket may also need server_side_encryption, \
    sse_kms_key_id, sse_bucket_key_enabled, request_payer or virtual_hosted_style_request";

/// What a bucket can demand of its clients, by the names that the `object_store` crate has for it.
const DEMANDS: [&str; 5] = [
    "server_side_encryption",
    "sse_kms_key_id",
    "sse_bucket_key_enabled",
    "request_payer",
    "virtual_hosted_style_request",
];

/// `/an/absolute/folder`, or `s3://bucket[/prefix][?endpoint=URL,URL][&credentials=/a/file]`.
///
/// The file has the format of AWS's `credentials` file. Without it, the usual `AWS_*` variables
/// apply. An address cannot contain keys, because anyone can read it in the process list.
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
    /// Gateways to one S3 service. If there are none, the endpoint comes from the environment.
    pub endpoints: Vec<String>,
    pub credentials: Option<PathBuf>,
    /// Some of [`DEMANDS`], with their values.
    pub demands: Vec<(String, String)>,
}

impl StoreAddress {
    /// `None` for a bucket.
    pub fn folder(&self) -> Option<&Path> {
        match &self.0 {
            Place::Folder(path) => Some(path),
            Place::Bucket(_) => None,
        }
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

        let (mut endpoints, mut credentials, mut demands) = (Vec::new(), None, Vec::new());
        for option in query.split('&').filter(|option| !option.is_empty()) {
            match option.split_once('=') {
                Some(("endpoint", list)) => endpoints.extend(list.split(',').map(str::to_owned)),
                Some(("credentials", file)) => credentials = Some(file.into()),
                Some((name, value)) if DEMANDS.contains(&name) => {
                    demands.push((name.into(), value.into()))
                }
                _ => return Err(format!("unknown option: {FORMS}")),
            }
        }
        if !endpoints.iter().all(|url| url.starts_with("http://") || url.starts_with("https://")) {
            return Err("each endpoint must start with http:// or https://".to_owned());
        }
        let (name, prefix) = (name.to_owned(), prefix.trim_matches('/').to_owned());
        let bucket = Bucket { name, prefix, endpoints, credentials, demands };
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
        let endpoints =
            (!bucket.endpoints.is_empty()).then(|| ("endpoint", bucket.endpoints.join(",")));
        let file = bucket.credentials.iter().map(|it| ("credentials", it.display().to_string()));
        let demands = bucket.demands.iter().map(|(name, value)| (&**name, value.clone()));
        for (at, (name, value)) in endpoints.into_iter().chain(file).chain(demands).enumerate() {
            write!(f, "{}{name}={value}", if at == 0 { '?' } else { '&' })?;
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
    fn addresses_survive_printing() {
        for text in [
            "/var/snapshots",
            "s3://sales",
            "s3://sales/a/b?endpoint=http://h:1,https://h:2",
            "s3://sales?endpoint=http://h:1&credentials=/a/b",
            "s3://sales?credentials=/a/b",
            "s3://sales?server_side_encryption=aws:kms&sse_kms_key_id=alias/a&request_payer=true",
        ] {
            let address: StoreAddress = text.parse().unwrap();
            assert_eq!(address.to_string(), text);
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
