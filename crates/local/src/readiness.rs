//! Asking a starting cluster whether it is ready.

use std::time::{Duration, Instant};

use serde::Deserialize;
use serde::de::IgnoredAny;

/// Something that must hold before a cluster is announced.
pub(crate) enum Check {
    /// A GET of the URL succeeds.
    Answers { node: String, url: String },
    /// The gateway at the URL sees this many workers owning partitions.
    Workers { gateway: String, count: usize },
}

#[derive(Deserialize)]
struct Status {
    workers: Vec<IgnoredAny>,
}

impl Check {
    pub(crate) fn holds(&self) -> bool {
        match self {
            Self::Answers { url, .. } => get(url).is_some(),
            Self::Workers { gateway, count } => get(&format!("{gateway}/v1/status"))
                .and_then(|body| serde_json::from_str::<Status>(&body).ok())
                .is_some_and(|status| status.workers.len() == *count),
        }
    }

    /// What is being waited for while this does not hold.
    pub(crate) fn subject(&self) -> String {
        match self {
            Self::Answers { node, .. } => format!("{node} to be ready"),
            Self::Workers { count, .. } => format!("{count} workers to own partitions"),
        }
    }
}

/// An HTTP client for nodes on this machine, which no proxy could reach.
pub(crate) fn http_client(timeout: Duration) -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).timeout_global(Some(timeout)).build().into()
}

fn get(url: &str) -> Option<String> {
    http_client(Duration::from_secs(1)).get(url).call().ok()?.body_mut().read_to_string().ok()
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
