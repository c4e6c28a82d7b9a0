//! Checks whether a starting cluster is ready.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use reqwest::blocking::{Client, ClientBuilder, RequestBuilder};
use serde::Deserialize;

use crate::tuning::TUNING;

/// A condition that must hold before a cluster is announced as ready.
pub(crate) struct Check {
    /// What `up` reports that it is waiting for.
    pub subject: String,
    /// It speaks the protocol between nodes, so it never holds for those of another release.
    pub needs_own_release: bool,
    probe: Box<dyn Fn() -> bool>,
}

/// The body of a gateway's `/v1/status`.
#[derive(Deserialize)]
pub(crate) struct Status {
    pub epoch: u64,
    /// The hash of the version that ran it.
    pub version: Option<String>,
    pub partitions: usize,
    pub busy_workers: f64,
    /// The owners.
    workers: Vec<Worker>,
    /// Earlier releases have neither of these two.
    #[serde(default)]
    members: Vec<Worker>,
    handover: Option<String>,
    pub time_standstill: Option<Standstill>,
}

#[derive(Deserialize)]
pub(crate) struct Standstill {
    pub code: String,
    pub message: String,
}

#[derive(Deserialize)]
struct Worker {
    name: String,
}

/// An HTTP client for gateways, with the cluster's certificate and token.
#[derive(Clone)]
pub(crate) struct StatusClient {
    http: Client,
    /// It may be replaced, so each request reads it anew.
    ca: Option<PathBuf>,
    token: Option<String>,
}

impl StatusClient {
    pub(crate) fn new(ca: Option<&Path>, token: Option<&str>) -> anyhow::Result<Self> {
        Ok(Self {
            http: client_trusting(ca, TUNING.startup.check_timeout)?,
            ca: ca.map(Path::to_owned),
            token: token.map(str::to_owned),
        })
    }

    pub(crate) fn status(&self, gateway: &str) -> Option<Status> {
        serde_json::from_str(&self.get(&format!("{gateway}/v1/status"))?).ok()
    }

    fn get(&self, url: &str) -> Option<String> {
        let renewed = self
            .ca
            .as_deref()
            .and_then(|ca| client_trusting(Some(ca), TUNING.startup.check_timeout).ok());
        let request = self
            .token
            .iter()
            .fold(renewed.as_ref().unwrap_or(&self.http).get(url), RequestBuilder::bearer_auth);
        request.send().ok()?.error_for_status().ok()?.text().ok()
    }
}

impl Status {
    /// The workers that own partitions, or that stand by since a handover.
    fn holders(&self) -> &[Worker] {
        if self.handover.is_some() { &self.members } else { &self.workers }
    }

    pub(crate) fn worker_count(&self) -> usize {
        self.holders().len()
    }

    pub(crate) fn has_worker(&self, name: &str) -> bool {
        self.holders().iter().any(|worker| worker.name == name)
    }
}

impl Check {
    pub(crate) fn new(subject: impl Into<String>, probe: impl Fn() -> bool + 'static) -> Self {
        Self { subject: subject.into(), needs_own_release: false, probe: Box::new(probe) }
    }

    /// Passes if a GET of `url` succeeds without a token.
    pub(crate) fn answers(node: &str, url: String) -> Self {
        let status_client =
            StatusClient { http: http_client(TUNING.startup.check_timeout), ca: None, token: None };
        Self::new(format!("{node} to be ready"), move || status_client.get(&url).is_some())
    }

    /// Passes if calls to the gateway at `url` can commit.
    pub(crate) fn ready(status_client: &StatusClient, node: &str, url: &str) -> Self {
        let (status_client, url) = (status_client.clone(), format!("{url}/readyz"));
        Self::new(format!("{node} to be ready"), move || status_client.get(&url).is_some())
    }

    /// Passes if the gateway at `url` reports `count` workers that own partitions or stand by.
    pub(crate) fn workers(status_client: &StatusClient, url: &str, count: usize) -> Self {
        let (status_client, url) = (status_client.clone(), url.to_owned());
        Self::new(format!("{count} workers to own partitions"), move || {
            status_client.status(&url).is_some_and(|status| status.worker_count() == count)
        })
    }

    pub(crate) fn holds(&self) -> bool {
        (self.probe)()
    }
}

/// A plain HTTP client for nodes on this machine, which ignores proxy settings. The timeout covers
/// the whole request, including the response's body.
pub fn http_client(timeout: Duration) -> Client {
    client_trusting(None, timeout).expect("a client without certificates reads no file")
}

fn client_trusting(ca: Option<&Path>, timeout: Duration) -> anyhow::Result<Client> {
    // The blocking builder's own timeout would restart for the body.
    let http = ClientBuilder::from(reqwest::Client::builder().timeout(timeout)).timeout(None);
    Ok(http.no_proxy().tls_backend_preconfigured(epochwright_link::trusting(ca)?).build()?)
}

/// Polls `condition` until it holds or `timeout` has passed. Returns whether it held.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() >= timeout {
            return false;
        }
        std::thread::sleep(TUNING.startup.poll_interval);
    }
    true
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_worker_that_stands_by_is_not_waited_for() {
        let status = json!({
            "epoch": 1, "partitions": 8, "busy_workers": 0, "handover": "b is slow",
            "workers": [{"name": "a"}], "members": [{"name": "a"}, {"name": "b"}],
        });
        let status: Status = serde_json::from_value(status).unwrap();
        assert_eq!(status.worker_count(), 2);
        assert!(status.has_worker("b") && !status.has_worker("c"));
    }
}
