//! Watches `/v1/status` and the workers' load, as an operator would.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use epochwright_local::{Manifest, Role, http_client};
use parking_lot::Mutex;
use serde::Deserialize;

const EVERY: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(1);
const LOAD_EVERY: Duration = Duration::from_secs(1);
/// Placement by load is allowed only while an engine is this busy, and for `BUSY_LATELY`
/// afterwards.
const BUSY: f64 = 0.75;
const BUSY_LATELY: Duration = Duration::from_secs(40);

#[derive(Clone, Debug, Default, Deserialize)]
pub(crate) struct Status {
    pub view: u64,
    pub checkpoint_epoch: u64,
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

    pub(crate) fn is_even_among(&self, workers: usize) -> bool {
        let [fewest, most] = self.balance();
        self.workers.len() == workers && most - fewest <= 1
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
    /// When some engine was last seen to be busy.
    busy: Option<Instant>,
}

/// Polls every gateway until it is dropped, and uses the most recent status.
pub(crate) struct Observer(Arc<Mutex<Seen>>);

impl Observer {
    pub(crate) fn start(manifest: &Manifest) -> Self {
        let seen = Arc::default();
        let watch = |url: String, every, note: fn(&str, &mut Seen) -> Option<()>| {
            let seen = Arc::downgrade(&seen);
            thread::spawn(move || poll(&url, every, &seen, note));
        };
        for gateway in &manifest.gateways {
            watch(format!("{gateway}/v1/status"), EVERY, note_status);
        }
        for metrics in manifest.with_role(Role::Worker).filter_map(|worker| worker.metrics.clone())
        {
            watch(metrics, LOAD_EVERY, note_load);
        }
        Self(seen)
    }

    /// Whether partition counts are within one of each other. Only a cluster with a busy engine may
    /// place by load instead, and even then no worker owns more than 20% above the mean.
    pub(crate) fn shares_are_fair(&self) -> bool {
        let Seen { newest, busy, .. } = &*self.0.lock();
        let [fewest, most] = newest.balance();
        let all: u32 = newest.workers.iter().map(|worker| worker.partitions).sum();
        let mean = f64::from(all) / newest.workers.len() as f64;
        let was_busy = busy.is_some_and(|at| at.elapsed() < BUSY_LATELY);
        most - fewest <= 1 || (was_busy && f64::from(most) <= (1.2 * mean).max(mean.ceil()))
    }

    pub(crate) fn status(&self) -> Status {
        self.0.lock().newest.clone()
    }

    /// The views after `view`, except any that lasted too briefly to be seen.
    pub(crate) fn views_after(&self, view: u64) -> Vec<(SystemTime, Status)> {
        self.0.lock().views.iter().filter(|(_, status)| status.view > view).cloned().collect()
    }
}

fn poll(
    url: &str,
    every: Duration,
    seen: &Weak<Mutex<Seen>>,
    note: fn(&str, &mut Seen) -> Option<()>,
) {
    let client = http_client(TIMEOUT);
    let ask = || client.get(url).send().ok()?.error_for_status().ok()?.text().ok();
    while let (body, Some(seen)) = (ask(), seen.upgrade()) {
        body.and_then(|body| note(&body, &mut seen.lock()));
        drop(seen);
        thread::sleep(every);
    }
}

fn note_status(body: &str, Seen { newest, views, .. }: &mut Seen) -> Option<()> {
    let status: Status = serde_json::from_str(body).ok()?;
    if status.view > newest.view {
        views.push((SystemTime::now(), status.clone()));
    }
    if (status.view, status.checkpoint_epoch) > (newest.view, newest.checkpoint_epoch) {
        *newest = status;
    }
    Some(())
}

fn note_load(metrics: &str, seen: &mut Seen) -> Option<()> {
    let busy = metrics.lines().find_map(|line| line.strip_prefix("epochwright_worker_busy "))?;
    if busy.parse::<f64>().ok()? >= BUSY {
        seen.busy = Some(Instant::now());
    }
    Some(())
}
