//! The cluster under load: its gateways' addresses and the credentials for them.

use anyhow::ensure;
use epochwright_local::Manifest;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;

use crate::options::Options;

pub(crate) type Connector = HttpsConnector<HttpConnector>;

pub(crate) struct Target {
    pub urls: Vec<String>,
    pub token: Option<String>,
    pub http1: Connector,
    pub http2: Connector,
}

impl Target {
    pub(crate) fn of(options: &Options) -> anyhow::Result<Self> {
        let (gateways, ca) = match &options.dir {
            None => (options.gateways.clone(), None),
            Some(dir) => Manifest::running(dir).map(|it| (it.gateways, it.ca))?,
        };
        let ca = options.ca.clone().or(ca);
        ensure!(!gateways.is_empty(), "name the cluster with --dir or --gateways");
        for url in &gateways {
            let is_tls = url.starts_with("https://");
            let valid = (is_tls || url.starts_with("http://")) && url.parse::<hyper::Uri>().is_ok();
            ensure!(valid, "`{url}` is not a gateway's address, such as http://127.0.0.1:7400");
            ensure!(!is_tls || ca.is_some(), "name the certificate to trust for {url} with --ca");
        }
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.enforce_http(false);
        let tls = epochwright_link::trusting(ca.as_deref())?;
        let either = || HttpsConnectorBuilder::new().with_tls_config(tls.clone()).https_or_http();
        Ok(Self {
            urls: gateways.iter().map(|url| url.trim_end_matches('/').to_owned()).collect(),
            token: epochwright_link::client_token(options.token_file.as_deref())?,
            http1: either().enable_http1().wrap_connector(tcp.clone()),
            http2: either().enable_http2().wrap_connector(tcp),
        })
    }
}
