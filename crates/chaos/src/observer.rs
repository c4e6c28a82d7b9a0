//! Watching `/v1/status`, as an operator would.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use serde::Deserialize;

const EVERY: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Deserialize)]
pub(crate) struct Status {
    pub view: u64,
    pub checkpoint_epoch: u64,
    pub busy_workers: f64,
    pub workers: Vec<Share>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Share {
    pub name: String,
    pub partitions: u32,
}

impl Status {
    /// The fewest and the most partitions that a worker owns.
    pub(crate) fn balance(&self) -> [u32; 2] {
        let shares = || self.workers.iter().map(|worker| worker.partitions);
        [shares().min(), shares().max()].map(Option::unwrap_or_default)
    }

    /// Counts are within one of each other. Only a busy cluster may place by load instead, and even
    /// then nobody owns more than a fifth above the mean.
    pub(crate) fn is_fair(&self) -> bool {
        let [fewest, most] = self.balance();
        let all: u32 = self.workers.iter().map(|worker| worker.partitions).sum();
        let mean = f64::from(all) / self.workers.len() as f64;
        most - fewest <= 1
            || (self.busy_workers >= 0.25 && f64::from(most) <= (1.2 * mean).max(mean.ceil()))
    }

    pub(crate) fn lists(&self, worker: &str) -> bool {
        self.workers.iter().any(|share| share.name == worker)
    }
}

#[derive(Default)]
struct Seen {
    newest: Status,
    /// The first sighting of each view.
    views: Vec<(SystemTime, Status)>,
}

/// Asks every gateway until dropped, and believes the one that knows most.
pub(crate) struct Observer(Arc<Mutex<Seen>>);

impl Observer {
    pub(crate) fn start(gateways: &[String]) -> Self {
        let seen = Arc::default();
        for gateway in gateways {
            let (url, seen) = (format!("{gateway}/v1/status"), Arc::downgrade(&seen));
            thread::spawn(move || poll(&url, &seen));
        }
        Self(seen)
    }

    pub(crate) fn status(&self) -> Status {
        self.0.lock().newest.clone()
    }

    /// The views after `view`, except any that lasted too briefly to be seen.
    pub(crate) fn views_after(&self, view: u64) -> Vec<(SystemTime, Status)> {
        self.0.lock().views.iter().filter(|(_, status)| status.view > view).cloned().collect()
    }
}

fn poll(url: &str, seen: &Weak<Mutex<Seen>>) {
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT));
    let client: ureq::Agent = config.build().into();
    let ask = || {
        let body = client.get(url).call().ok()?.body_mut().read_to_string().ok()?;
        serde_json::from_str::<Status>(&body).ok()
    };
    while let (status, Some(seen)) = (ask(), seen.upgrade()) {
        if let Some(status) = status {
            let Seen { newest, views } = &mut *seen.lock();
            if status.view > newest.view {
                views.push((SystemTime::now(), status.clone()));
            }
            if (status.view, status.checkpoint_epoch) > (newest.view, newest.checkpoint_epoch) {
                *newest = status;
            }
        }
        drop(seen);
        thread::sleep(EVERY);
    }
}
