//! A store in an S3 bucket. It uses only plain PUT, ranged GET, HEAD, LIST and DELETE.

use std::path::Path;
use std::sync::Arc;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ClientConfigKey;
use object_store::prefix::PrefixStore;

use super::adapter::Adapter;
use super::address::Bucket;
use super::failover::Failover;
use crate::ObjectStore;

pub(super) fn open(bucket: &Bucket) -> Result<Arc<dyn ObjectStore>, String> {
    let builder = match &bucket.credentials {
        Some(file) => with_keys(file).map_err(|reason| format!("{}: {reason}", file.display()))?,
        None => AmazonS3Builder::from_env(),
    };
    // `Failover` handles retries and timeouts. Blocks have their own checksums, so hashing each
    // body again for its signature would only cost time.
    let builder = builder
        .with_bucket_name(&bucket.name)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
        .with_unsigned_payload(true)
        .with_disable_bulk_delete(true);

    let gateway = |builder: AmazonS3Builder| -> Result<Arc<dyn ObjectStore>, String> {
        let service = builder.build().map_err(|error| error.to_string())?;
        Ok(Arc::new(Adapter(PrefixStore::new(service, bucket.prefix.as_str()))))
    };
    let at = |url: &String| {
        let builder = builder.clone().with_config(AmazonS3ConfigKey::S3Endpoint, url);
        gateway(builder.with_allow_http(url.starts_with("http://")))
    };
    let gateways = match &bucket.endpoints[..] {
        [] => vec![gateway(builder.clone())?],
        endpoints => endpoints.iter().map(at).collect::<Result<_, _>>()?,
    };
    Ok(Arc::new(Failover::new(gateways)))
}

/// Reads the profile `default`, or the lines before any profile.
fn with_keys(file: &Path) -> Result<AmazonS3Builder, String> {
    let text = std::fs::read_to_string(file).map_err(|error| error.to_string())?;
    let (mut builder, mut is_default) = (AmazonS3Builder::new(), true);
    for line in text.lines().map(str::trim) {
        if line.starts_with('[') {
            is_default = line == "[default]";
        } else if let Some((name, value)) = line.split_once('=').filter(|_| is_default)
            && let Ok(name) = name.trim_end().parse()
        {
            builder = builder.with_config(name, value.trim_start());
        }
    }
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    if keys.iter().any(|key| builder.get_config_value(key).is_none()) {
        return Err("it must set aws_access_key_id and aws_secret_access_key".into());
    }
    Ok(builder)
}
