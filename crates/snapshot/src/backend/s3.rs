//! A store in an S3 bucket. It uses only plain PUT, ranged GET, HEAD, LIST and DELETE.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ClientConfigKey;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::prefix::PrefixStore;

use super::adapter::Adapter;
use super::address::Bucket;
use super::failover::{Endpoint, Failover, ListPages, Start};
use super::s3_answers::CheckingConnector;
use super::s3_keys;
use super::s3_versions::Versions;
use crate::{Error, Listed, ObjectStore};

pub(super) fn open(bucket: &Bucket, patience: Duration) -> Result<Arc<dyn ObjectStore>, String> {
    let gateway = |builder: AmazonS3Builder| -> Result<Endpoint, String> {
        let service = builder.build().map_err(|error| error.to_string())?;
        let store = Adapter(PrefixStore::new(service.clone(), bucket.prefix.as_str()));
        Ok((Arc::new(store), Arc::new(Listing { service, folder: bucket.prefix.as_str().into() })))
    };
    let gateways = builders(bucket)?.into_iter().map(gateway).collect::<Result<_, _>>()?;
    Ok(Arc::new(Failover::new(gateways).with_patience(patience)))
}

/// Uses the first gateway that stays available.
pub(super) async fn remove_old_versions(bucket: &Bucket) -> Result<usize, Error> {
    let mut outcome = Ok(0);
    for builder in builders(bucket).map_err(Error::unavailable)? {
        let versions = Versions::new(builder, &bucket.prefix).map_err(Error::unavailable)?;
        outcome = versions.remove_old().await;
        if !outcome.as_ref().is_err_and(Error::is_transient) {
            break;
        }
    }
    outcome
}

/// One for each gateway.
fn builders(bucket: &Bucket) -> Result<Vec<AmazonS3Builder>, String> {
    let builder = match &bucket.credentials {
        Some(file) => s3_keys::follow(file).map_err(|error| format!("{error:#}"))?,
        None => AmazonS3Builder::from_env(),
    };
    // `Failover` handles retries and timeouts. The signature covers a PUT's body, so the service refuses
    // one that was damaged on its way.
    let builder = builder
        .with_bucket_name(&bucket.name)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "24h")
        .with_unsigned_payload(false)
        .with_http_connector(CheckingConnector)
        .with_disable_bulk_delete(true);

    let at = |url: &String| {
        let builder = builder.clone().with_config(AmazonS3ConfigKey::S3Endpoint, url);
        builder.with_allow_http(url.starts_with("http://"))
    };
    Ok(match &bucket.endpoints[..] {
        [] => {
            let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
            let url = keys.iter().find_map(|key| builder.get_config_value(key));
            vec![url.as_ref().map_or_else(|| builder.clone(), at)]
        }
        endpoints => endpoints.iter().map(at).collect(),
    })
}

struct Listing {
    service: AmazonS3,
    folder: object_store::path::Path,
}

#[async_trait]
impl ListPages for Listing {
    async fn page(&self, start: Start<'_>) -> Result<(Vec<Listed>, Option<String>), Error> {
        let prefix = (!self.folder.as_ref().is_empty()).then(|| format!("{}/", self.folder));
        let (page_token, offset) = match start {
            Start::First => (None, None),
            Start::Token(token) => (Some(token.into()), None),
            Start::After(name) => (None, Some(prefix.clone().unwrap_or_default() + name)),
        };
        let options = PaginatedListOptions {
            delimiter: Some("/".into()),
            page_token,
            offset,
            ..PaginatedListOptions::default()
        };
        let page = self.service.list_paginated(prefix.as_deref(), options).await;
        let page = page.map_err(Error::unavailable)?;
        let listed = page.result.objects.iter().filter_map(|object| {
            Some(Listed { name: object.location.filename()?.into(), bytes: object.size })
        });
        Ok((listed.collect(), page.page_token.filter(|token| !token.is_empty())))
    }
}
