//! A store in an S3 bucket. It uses only plain PUT, ranged GET, HEAD, LIST and DELETE.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ClientConfigKey;
use object_store::list::{PaginatedListOptions, PaginatedListStore};

use super::address::Bucket;
use super::failover::{Endpoint, Failover, ListPages, Start};
use super::s3_answers::CheckingConnector;
use super::s3_checksums::Checksums;
use super::s3_keys;
use super::s3_versions::Versions;
use crate::tuning::BACKEND;
use crate::{Error, Listed, ObjectStore};

pub(super) fn open(bucket: &Bucket, patience: Duration) -> Result<Arc<dyn ObjectStore>, String> {
    let gateway = |builder: AmazonS3Builder| -> Result<Endpoint, String> {
        let service = builder.clone().build().map_err(|error| error.to_string())?;
        let store = Checksums::new(service.clone(), builder, &bucket.prefix);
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
    let builder =
        bucket.demands.iter().fold(builder, |all, (name, value)| all.with_config(key(name), value));
    let has = |name| builder.get_config_value(&key(name)).is_some();
    if has("sse_kms_key_id") && !has("server_side_encryption") {
        return Err("sse_kms_key_id needs server_side_encryption=aws:kms".into());
    }
    let idle = format!("{}s", BACKEND.idle_connection.as_secs());
    // `Failover` handles retries and timeouts. The signature covers a PUT's body, so the service refuses
    // one that was damaged on its way.
    let builder = builder
        .with_bucket_name(&bucket.name)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "24h")
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::PoolIdleTimeout), idle)
        .with_unsigned_payload(false)
        .with_http_connector(CheckingConnector)
        .with_disable_bulk_delete(true);

    let style = builder.get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest);
    let is_in_host =
        style.is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()));
    let at = |url: &String| {
        let url = if is_in_host { with_bucket(url, &bucket.name)? } else { url.clone() };
        let builder = builder.clone().with_allow_http(url.starts_with("http://"));
        Ok(builder.with_config(AmazonS3ConfigKey::S3Endpoint, url))
    };
    match &bucket.endpoints[..] {
        [] => {
            let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
            let url = keys.iter().find_map(|key| builder.get_config_value(key));
            Ok(vec![url.as_ref().map_or_else(|| Ok(builder.clone()), at)?])
        }
        endpoints => endpoints.iter().map(at).collect(),
    }
}

fn key(name: &str) -> AmazonS3ConfigKey {
    name.parse().expect("the `object_store` crate has this setting")
}

/// The `object_store` crate takes the endpoint of a virtual host as it is. If that lacked the bucket, the
/// service would take the prefix for one.
fn with_bucket(url: &str, bucket: &str) -> Result<String, String> {
    let refusal =
        || format!("virtual_hosted_style_request needs an endpoint with a host's name, not {url}");
    let (scheme, rest) = url.trim_end_matches('/').split_once("://").ok_or_else(refusal)?;
    let host = rest.split([':', '/']).next().unwrap_or_default();
    if host.starts_with('[') || host.parse::<std::net::Ipv4Addr>().is_ok() {
        return Err(refusal());
    }
    let rest = rest.strip_prefix(&format!("{bucket}.")).unwrap_or(rest);
    Ok(format!("{scheme}://{bucket}.{rest}"))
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

#[test]
fn a_virtual_host_begins_with_its_bucket() {
    let endpoint = |url| {
        let address = format!("s3://sales/a?endpoint={url}&virtual_hosted_style_request=true");
        let super::address::Place::Bucket(bucket) = address.parse::<crate::StoreAddress>()?.0
        else {
            unreachable!("it is no folder");
        };
        builders(&bucket)
            .map(|all| all[0].get_config_value(&AmazonS3ConfigKey::S3Endpoint).unwrap())
    };
    for url in ["https://s3.example:9", "https://sales.s3.example:9/"] {
        assert_eq!(endpoint(url).unwrap(), "https://sales.s3.example:9");
    }
    for url in ["http://127.0.0.1:9", "http://[::1]:9"] {
        assert!(endpoint(url).is_err(), "{url}");
    }
}
