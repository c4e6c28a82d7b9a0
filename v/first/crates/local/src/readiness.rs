//! Asking a starting cluster whether it is ready.

use std::time::{Duration, Instant};

use rdkafka::config::{ClientConfig, RDKafkaLogLevel};
use rdkafka::producer::{BaseProducer, Producer};
use serde::Deserialize;
use serde::de::IgnoredAny;

const TIMEOUT: Duration = Duration::from_secs(1);

/// Something that must hold before a cluster is announced.
pub(crate) struct Check {
    /// What is being waited for while it does not.
    pub subject: String,
    probe: Box<dyn Fn() -> bool>,
}

#[derive(Deserialize)]
struct Status {
    workers: Vec<IgnoredAny>,
}

impl Check {
    pub(crate) fn new(subject: impl Into<String>, probe: impl Fn() -> bool + 'static) -> Self {
        Self { subject: subject.into(), probe: Box::new(probe) }
    }

    /// A GET of `url` succeeds.
    pub(crate) fn answers(node: &str, url: String) -> Self {
        Self::new(format!("{node} to be ready"), move || get(&url).is_some())
    }

    /// The gateway at `url` sees `count` workers owning partitions.
    pub(crate) fn workers(url: &str, count: usize) -> Self {
        let url = format!("{url}/v1/status");
        Self::new(format!("{count} workers to own partitions"), move || {
            let status = get(&url).and_then(|body| serde_json::from_str::<Status>(&body).ok());
            status.is_some_and(|status| status.workers.len() == count)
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

fn get(url: &str) -> Option<String> {
    http_client(TIMEOUT).get(url).call().ok()?.body_mut().read_to_string().ok()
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
