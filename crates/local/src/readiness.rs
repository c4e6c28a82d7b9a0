//! Asking a starting cluster whether it is ready.

use std::path::Path;
use std::time::{Duration, Instant};

use rdkafka::config::{ClientConfig, RDKafkaLogLevel};
use rdkafka::producer::{BaseProducer, Producer};
use reqwest::blocking::RequestBuilder;
use serde::Deserialize;

const TIMEOUT: Duration = Duration::from_secs(1);

/// Something that must hold before a cluster is announced.
pub(crate) struct Check {
    /// What is being waited for while it does not.
    pub subject: String,
    probe: Box<dyn Fn() -> bool>,
}

/// What a gateway says at `/v1/status`.
#[derive(Deserialize)]
pub(crate) struct Status {
    pub epoch: u64,
    pub view: u64,
    pub partitions: usize,
    pub busy_workers: f64,
    pub workers: Vec<Owner>,
}

#[derive(Deserialize)]
pub(crate) struct Owner {
    name: String,
}

/// Asks gateways, with whatever they want to see.
#[derive(Clone)]
pub(crate) struct Inquirer {
    http: reqwest::blocking::Client,
    token: Option<String>,
}

impl Inquirer {
    pub(crate) fn new(ca: Option<&Path>, token: Option<&str>) -> anyhow::Result<Self> {
        let http = reqwest::blocking::Client::builder().no_proxy().timeout(TIMEOUT);
        let http = http.tls_backend_preconfigured(epochwright_link::trusting(ca)?);
        Ok(Self { http: http.build()?, token: token.map(str::to_owned) })
    }

    pub(crate) fn status(&self, gateway: &str) -> Option<Status> {
        serde_json::from_str(&self.get(&format!("{gateway}/v1/status"))?).ok()
    }

    fn get(&self, url: &str) -> Option<String> {
        let request = self.token.iter().fold(self.http.get(url), RequestBuilder::bearer_auth);
        request.send().ok()?.error_for_status().ok()?.text().ok()
    }
}

impl Status {
    pub(crate) fn has_worker(&self, name: &str) -> bool {
        self.workers.iter().any(|worker| worker.name == name)
    }
}

impl Check {
    pub(crate) fn new(subject: impl Into<String>, probe: impl Fn() -> bool + 'static) -> Self {
        Self { subject: subject.into(), probe: Box::new(probe) }
    }

    /// A GET of `url` succeeds.
    pub(crate) fn answers(node: &str, url: String) -> Self {
        Self::new(format!("{node} to be ready"), move || {
            http_client(TIMEOUT).get(&url).call().is_ok()
        })
    }

    /// Calls to the gateway at `url` can commit.
    pub(crate) fn ready(inquirer: &Inquirer, node: &str, url: &str) -> Self {
        let (inquirer, url) = (inquirer.clone(), format!("{url}/readyz"));
        Self::new(format!("{node} to be ready"), move || inquirer.get(&url).is_some())
    }

    /// The gateway at `url` sees `count` workers owning partitions.
    pub(crate) fn workers(inquirer: &Inquirer, url: &str, count: usize) -> Self {
        let (inquirer, url) = (inquirer.clone(), url.to_owned());
        Self::new(format!("{count} workers to own partitions"), move || {
            inquirer.status(&url).is_some_and(|status| status.workers.len() == count)
        })
    }

    /// Kafka has topics, and each of their partitions is complete on three brokers.
    pub(crate) fn kafka_in_sync(brokers: &str) -> Self {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", brokers).set_log_level(RDKafkaLogLevel::Emerg);
        Self::new("all three log replicas", move || {
            let client = config.create::<BaseProducer>();
            let metadata = client.and_then(|kafka| kafka.client().fetch_metadata(None, TIMEOUT));
            metadata.is_ok_and(|metadata| {
                let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
                !metadata.topics().is_empty() && partitions.all(|part| part.isr().len() == 3)
            })
        })
    }

    pub(crate) fn holds(&self) -> bool {
        (self.probe)()
    }
}

/// An HTTP client for nodes on this machine, which no proxy could reach.
pub(crate) fn http_client(timeout: Duration) -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).timeout_global(Some(timeout)).build().into()
}

/// Polls `condition` until it holds or `patience` runs out, and says whether it held.
pub(crate) fn wait_until(patience: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() >= patience {
            return false;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    true
}
