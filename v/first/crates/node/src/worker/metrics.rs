//! A worker's Prometheus metrics.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use epochwright_cluster::worker::Observation;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use tokio::net::TcpListener;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const EPOCHS: [&str; 8] = ["1", "2", "3", "4", "5", "6", "7", "8+"];

/// A metric with one label.
type By<M> = Family<[(&'static str, &'static str); 1], M>;

#[derive(Clone)]
pub(super) struct Metrics(Arc<Instruments>);

struct Instruments {
    view: Gauge,
    epoch: Gauge,
    epoch_seconds: Histogram,
    epoch_steps: Histogram,
    confirm_seconds: Histogram,
    requests: By<Counter>,
    runs: Counter,
    serial: Counter,
    finished: By<Counter>,
    unsaved_bytes: Gauge,
    checkpoint_epoch: Gauge,
    checkpoint_time: Gauge<f64, AtomicU64>,
    snapshot_bytes: Counter,
    snapshot_seconds: Histogram,
    compacted_bytes: Counter,
    recoveries: Counter,
    recovery_seconds: By<Counter<f64, AtomicU64>>,
    registry: Registry,
}

impl Default for Metrics {
    fn default() -> Self {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        fn new<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
            add(registry, name, help, M::default())
        }
        let seconds = || Histogram::new(exponential_buckets(0.000_25, 2.0, 16));
        let steps = Histogram::new(exponential_buckets(1.0, 2.0, 12));
        let mut registry = Registry::with_prefix("epochwright_worker");
        let r = &mut registry;
        Self(Arc::new(Instruments {
            view: new(r, "view", "The newest view"),
            epoch: new(r, "epoch", "The last epoch that ran"),
            epoch_seconds: add(r, "epoch_seconds", "The time that each epoch ran", seconds()),
            epoch_steps: add(r, "epoch_steps", "The steps of each epoch", steps),
            confirm_seconds: add(r, "confirm_seconds", "The wait for each cut", seconds()),
            requests: new(r, "requests", "Requests, by outcome"),
            runs: new(r, "runs", "Runs of whole transactions, discarded ones included"),
            serial: new(r, "serial", "Transactions that took the fallback"),
            finished: new(r, "finished", "Transactions, by the epochs that they took"),
            unsaved_bytes: new(r, "unsaved_bytes", "Memory held for rollback and checkpoints"),
            checkpoint_epoch: new(r, "checkpoint_epoch", "The newest complete checkpoint"),
            checkpoint_time: new(r, "checkpoint_timestamp_seconds", "When it was announced"),
            snapshot_bytes: new(r, "snapshot_bytes", "Bytes stored for checkpoints"),
            snapshot_seconds: add(r, "snapshot_seconds", "The time to store each", seconds()),
            compacted_bytes: new(r, "compacted_bytes", "Bytes read by compaction"),
            recoveries: new(r, "recoveries", "Views in which this worker began to run"),
            recovery_seconds: new(r, "recovery_seconds", "The time that took, by phase"),
            registry,
        }))
    }
}

impl Metrics {
    pub(super) fn record(&self, observation: &Observation) {
        let m = &self.0;
        match observation {
            Observation::View(view) => _ = m.view.set(view.number as i64),
            Observation::Epoch { epoch, tally, took, unsaved_bytes } => {
                m.epoch.set(*epoch as i64);
                m.epoch_seconds.observe(took.as_secs_f64());
                m.epoch_steps.observe(tally.steps.into());
                m.unsaved_bytes.set(*unsaved_bytes as i64);
                m.runs.inc_by(tally.runs);
                m.serial.inc_by(tally.serial);
                for (outcome, count) in [
                    ("committed", tally.committed),
                    ("aborted", tally.aborted),
                    ("duplicate", tally.duplicates),
                    ("shed", tally.shed),
                ] {
                    m.requests.get_or_create(&[("outcome", outcome)]).inc_by(count);
                }
                for (epochs, count) in EPOCHS.into_iter().zip(tally.epochs_to_finish) {
                    m.finished.get_or_create(&[("epochs", epochs)]).inc_by(count);
                }
            }
            Observation::Confirmed { waited } => m.confirm_seconds.observe(waited.as_secs_f64()),
            Observation::Checkpoint(epoch) => {
                m.checkpoint_epoch.set(*epoch as i64);
                m.checkpoint_time
                    .set(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
            }
            Observation::Recovered(times) => {
                m.recoveries.inc();
                for (phase, took) in
                    [("rollback", times.rollback), ("load", times.load), ("replay", times.replay)]
                {
                    m.recovery_seconds
                        .get_or_create(&[("phase", phase)])
                        .inc_by(took.as_secs_f64());
                }
            }
        }
    }

    pub(super) fn saved(&self, bytes: u64, took: Duration) {
        self.0.snapshot_bytes.inc_by(bytes);
        self.0.snapshot_seconds.observe(took.as_secs_f64());
    }

    pub(super) fn compacted(&self, bytes: u64) {
        self.0.compacted_bytes.inc_by(bytes);
    }

    pub(super) fn serve(
        &self,
        listener: TcpListener,
    ) -> impl Future<Output = std::io::Result<()>> + Send + use<> {
        let metrics = self.clone();
        let page = async move || {
            let mut text = String::new();
            encode(&mut text, &metrics.0.registry).expect("a string takes any write");
            ([(CONTENT_TYPE, OPEN_METRICS)], text)
        };
        axum::serve(listener, axum::Router::new().route("/metrics", get(page))).into_future()
    }
}
