//! A store in an S3 bucket. It uses only plain PUT, ranged GET, HEAD, LIST and DELETE.

use std::sync::Arc;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ClientConfigKey;
use object_store::prefix::PrefixStore;

use super::adapter::Adapter;
use super::address::Bucket;
use super::failover::Failover;
use crate::ObjectStore;

pub(super) fn open(bucket: &Bucket) -> object_store::Result<Arc<dyn ObjectStore>> {
    let builder = match &bucket.keys {
        Some((access, secret)) => {
            AmazonS3Builder::new().with_access_key_id(access).with_secret_access_key(secret)
        }
        None => AmazonS3Builder::from_env(),
    };
    // Retries and time limits are `Failover`'s. Blocks have checksums of their own, so hashing
    // each body again for its signature would only cost time.
    let builder = builder
        .with_bucket_name(&bucket.name)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
        .with_unsigned_payload(true)
        .with_disable_bulk_delete(true);

    let gateway = |builder: AmazonS3Builder| -> object_store::Result<Arc<dyn ObjectStore>> {
        Ok(Arc::new(Adapter(PrefixStore::new(builder.build()?, bucket.prefix.as_str()))))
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
