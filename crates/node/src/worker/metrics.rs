//! A worker's Prometheus metrics. `docs/operations/metrics.md` describes each.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use epochwright_cluster::worker::Observation;
use epochwright_engine::{FunctionStats, TimerStats};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use super::function_metrics::FunctionMetrics;
use super::timing::Straggler;

const EPOCHS: [&str; 8] = ["1", "2", "3", "4", "5", "6", "7", "8+"];

/// A metric with one label.
type By<M> = Family<[(&'static str, &'static str); 1], M>;
type ByName<M> = Family<[(&'static str, String); 1], M>;

#[derive(Clone)]
pub(super) struct Metrics(Arc<Instruments>);

struct Instruments {
    view: Gauge,
    epoch: Gauge,
    epoch_seconds: Histogram,
    epoch_steps: Histogram,
    step_straggler_seconds: ByName<Histogram>,
    confirm_seconds: Histogram,
    requests: By<Counter>,
    late_records: Counter,
    runs: Counter,
    serial: Counter,
    finished: By<Counter>,
    timers: By<Counter>,
    job_calls: By<Counter>,
    timers_pending: Gauge,
    index_builds: Gauge,
    timer_lateness_seconds: Histogram,
    timer_overdue_seconds: Gauge<f64, AtomicU64>,
    busy: Gauge<f64, AtomicU64>,
    lost_time: Gauge<f64, AtomicU64>,
    work: Gauge<f64, AtomicU64>,
    unsaved_bytes: Gauge,
    live_bytes: Gauge,
    value_bytes: Gauge,
    value_cache_bytes: Gauge,
    values_dropped_bytes: Counter,
    values_fetched_bytes: Counter,
    value_fetch_seconds: Histogram,
    reply_bytes: Gauge,
    disk_bytes: Gauge,
    old_ids: Gauge,
    standbys_assigned: Gauge,
    standbys_ready: Gauge,
    standby_bytes: Gauge,
    memory_bytes: Gauge,
    memory_limit_bytes: Gauge,
    checkpoint_epoch: Gauge,
    checkpoint_time: Gauge<f64, AtomicU64>,
    snapshot_bytes: Counter,
    snapshot_seconds: Histogram,
    compacted_bytes: Counter,
    store_bytes: Gauge,
    store_damage: Counter,
    events_published: Counter,
    publish_seconds: Histogram,
    outbox_bytes: Gauge,
    blocked_topics: Gauge,
    recorded_bytes: Counter,
    recoveries: Counter,
    recovery_seconds: By<Counter<f64, AtomicU64>>,
    diverged: ByName<Counter>,
    functions: FunctionMetrics,
    log_drops: Counter,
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
        let steps = Histogram::new((1..8).map(f64::from).chain(exponential_buckets(8.0, 2.0, 9)));
        let margins: fn() -> _ = || Histogram::new(exponential_buckets(0.000_25, 4.0, 7));
        let mut registry = Registry::with_prefix("epochwright_worker");
        let r = &mut registry;
        Self(Arc::new(Instruments {
            view: new(r, "view", "The number of the newest view"),
            epoch: new(r, "epoch", "The last epoch that ran"),
            epoch_seconds: add(r, "epoch_seconds", "The duration of each epoch", seconds()),
            epoch_steps: add(r, "epoch_steps", "The number of steps in each epoch", steps),
            step_straggler_seconds: add(
                r,
                "step_straggler_seconds",
                "The extra wait for the last peer in a step, by peer",
                Family::new_with_constructor(margins),
            ),
            confirm_seconds: add(
                r,
                "confirm_seconds",
                "The wait for the control log to accept each epoch's cut",
                seconds(),
            ),
            requests: new(r, "requests", "Requests, by outcome"),
            late_records: new(
                r,
                "late_records",
                "Previewed records that were copied into a cut because their append was late",
            ),
            runs: new(r, "runs", "Runs of whole transactions, discarded ones included"),
            serial: new(r, "serial", "Transactions that finished in the serial lane"),
            finished: new(
                r,
                "finished",
                "Finished transactions, by the number of epochs that they took",
            ),
            timers: new(r, "timers", "Timers that have run, by outcome"),
            job_calls: new(r, "job_calls", "Calls that jobs have made, by outcome"),
            index_builds: new(r, "index_builds", "Indexes that are being built or dropped"),
            timers_pending: new(r, "timers_pending", "Timers that have yet to run"),
            timer_lateness_seconds: add(
                r,
                "timer_lateness_seconds",
                "How long each timer had been due when it ran",
                Histogram::new(exponential_buckets(0.001, 2.0, 16)),
            ),
            timer_overdue_seconds: new(
                r,
                "timer_overdue_seconds",
                "How long the oldest pending timer has been due",
            ),
            busy: new(r, "busy", "The fraction of the last second in which the engine was busy"),
            lost_time: new(
                r,
                "lost_time",
                "The recent fraction of the time in which the worker was ready to run, and did not",
            ),
            work: new(
                r,
                "work",
                "Weighted requests, runs and checks per second, which placement balances",
            ),
            unsaved_bytes: new(r, "unsaved_bytes", "Memory held for rollback and checkpoints"),
            live_bytes: new(
                r,
                "live_bytes",
                "The size of the keys and encoded fields of this worker's entities",
            ),
            value_bytes: new(
                r,
                "value_bytes",
                "The size of this worker's large values, in memory or only in the store",
            ),
            value_cache_bytes: new(
                r,
                "value_cache_bytes",
                "The size of the large values in memory that can be dropped",
            ),
            values_dropped_bytes: new(
                r,
                "values_dropped_bytes",
                "Bytes of large values dropped from memory",
            ),
            values_fetched_bytes: new(
                r,
                "values_fetched_bytes",
                "Bytes of large values read from the store",
            ),
            value_fetch_seconds: add(
                r,
                "value_fetch_seconds",
                "The time to fetch a large value from the store",
                seconds(),
            ),
            reply_bytes: new(r, "reply_bytes", "Memory held for recent replies"),
            disk_bytes: new(r, "disk_bytes", "Bytes in use in the file of --data-dir"),
            old_ids: new(r, "old_ids", "Request IDs whose replies are only in the store"),
            standbys_assigned: new(
                r,
                "standbys_assigned",
                "Partitions of which it should keep a standby",
            ),
            standbys_ready: new(
                r,
                "standbys_ready",
                "Those that it could take over without the store",
            ),
            standby_bytes: new(
                r,
                "standby_bytes",
                "An estimate of the memory that its standbys take",
            ),
            memory_bytes: new(r, "memory_bytes", "The process's resident memory"),
            memory_limit_bytes: new(
                r,
                "memory_limit_bytes",
                "The memory limit, near which new calls are refused",
            ),
            checkpoint_epoch: new(
                r,
                "checkpoint_epoch",
                "The epoch of the newest complete checkpoint",
            ),
            checkpoint_time: new(
                r,
                "checkpoint_timestamp_seconds",
                "The Unix time at which the newest checkpoint was announced",
            ),
            snapshot_bytes: new(r, "snapshot_bytes", "Bytes stored for checkpoints"),
            snapshot_seconds: add(r, "snapshot_seconds", "The time to store a snapshot", seconds()),
            compacted_bytes: new(r, "compacted_bytes", "Bytes read by compaction"),
            store_bytes: new(
                r,
                "store_bytes",
                "The size of the whole store at this worker's last clean-up",
            ),
            store_damage: new(r, "store_damage", "Reads that found an object missing or damaged"),
            events_published: new(r, "events_published", "Events put in the log, repeats included"),
            publish_seconds: add(
                r,
                "publish_seconds",
                "From an epoch's end until the log has its events",
                seconds(),
            ),
            outbox_bytes: new(r, "outbox_bytes", "Events that the log does not have yet"),
            blocked_topics: new(r, "blocked_topics", "Topics whose emitters get retry"),
            recorded_bytes: new(r, "recorded_bytes", "Outputs of epochs, before compression"),
            recoveries: new(r, "recoveries", "Views in which this worker began to run"),
            recovery_seconds: new(r, "recovery_seconds", "Time spent in recovery, by phase"),
            diverged: new(r, "diverged", "Repeated runs that gave a different result, by function"),
            functions: FunctionMetrics::register(r),
            log_drops: new(r, "function_log_drops", "Transactions that lost log lines or spans"),
            registry,
        }))
    }
}

impl Metrics {
    pub(super) fn record(&self, observation: &Observation) {
        let m = &self.0;
        match observation {
            Observation::View(view) => {
                m.view.set(view.number as i64);
                // Clear the series, or every former peer would keep one forever.
                m.step_straggler_seconds.clear();
            }
            Observation::Home(_)
            | Observation::Began { .. }
            | Observation::Step { .. }
            | Observation::Calls(_) => {}
            Observation::Epoch {
                epoch,
                stats,
                took,
                recorded_bytes,
                unsaved_bytes,
                outbox_bytes,
                blocked_topics,
            } => {
                m.outbox_bytes.set(*outbox_bytes as i64);
                m.blocked_topics.set(*blocked_topics as i64);
                m.epoch.set(*epoch as i64);
                m.epoch_seconds.observe(took.as_secs_f64());
                m.epoch_steps.observe(stats.steps.into());
                m.unsaved_bytes.set(*unsaved_bytes as i64);
                m.recorded_bytes.inc_by(*recorded_bytes as u64);
                m.runs.inc_by(stats.runs);
                m.serial.inc_by(stats.serial);
                for (outcome, count) in [
                    ("committed", stats.committed),
                    ("aborted", stats.aborted),
                    ("duplicate", stats.duplicates),
                    ("read", stats.reads),
                    ("shed", stats.shed),
                    ("cold_lookup", stats.cold_lookups),
                    ("parked", stats.parked),
                ] {
                    m.requests.get_or_create(&[("outcome", outcome)]).inc_by(count);
                }
                for (epochs, count) in EPOCHS.into_iter().zip(stats.epochs_to_finish) {
                    m.finished.get_or_create(&[("epochs", epochs)]).inc_by(count);
                }
                self.record_timers(&stats.timers);
            }
            Observation::Load(load) => {
                m.busy.set(load.busy.into());
                m.work.set(load.work.iter().map(|(_, work)| f64::from(*work)).sum());
            }
            Observation::Published { events, waited } => {
                m.events_published.inc_by(*events as u64);
                m.publish_seconds.observe(waited.as_secs_f64());
            }
            Observation::LateRecord => _ = m.late_records.inc(),
            Observation::Confirmed { waited } => m.confirm_seconds.observe(waited.as_secs_f64()),
            Observation::Checkpoint(epoch) => {
                m.checkpoint_epoch.set(*epoch as i64);
                m.checkpoint_time
                    .set(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
            }
            Observation::MemoryUse {
                live_bytes,
                value_bytes,
                cached_bytes,
                reply_bytes,
                disk_bytes,
                old_ids,
                standbys,
                ..
            } => {
                m.value_bytes.set(*value_bytes as i64);
                m.value_cache_bytes.set(*cached_bytes as i64);
                m.live_bytes.set(*live_bytes as i64);
                m.reply_bytes.set(*reply_bytes as i64);
                m.disk_bytes.set(*disk_bytes as i64);
                m.old_ids.set(*old_ids as i64);
                m.standbys_assigned.set(standbys.assigned as i64);
                m.standbys_ready.set(standbys.ready as i64);
                m.standby_bytes.set(standbys.bytes as i64);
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
            Observation::Dropped { bytes } => _ = m.values_dropped_bytes.inc_by(*bytes as u64),
            Observation::AuditFailed { .. } | Observation::ValueUnreadable { .. } => {
                self.found_damage()
            }
        }
    }

    pub(super) fn set_lost_time(&self, share: f32) {
        self.0.lost_time.set(share.into());
    }

    pub(super) fn found_damage(&self) {
        self.0.store_damage.inc();
    }

    pub(super) fn record_straggler(&self, straggler: &Straggler<'_>) {
        let histogram =
            self.0.step_straggler_seconds.get_or_create(&[("peer", straggler.peer.into())]);
        histogram.observe(straggler.margin.as_secs_f64());
    }

    fn record_timers(
        &self,
        TimerStats { lateness, aborted, job_calls, index_builds, pending, overdue, .. }: &TimerStats,
    ) {
        let m = &self.0;
        let committed = lateness.len() as u64 - aborted;
        for (outcome, count) in [("committed", committed), ("aborted", *aborted)] {
            m.timers.get_or_create(&[("outcome", outcome)]).inc_by(count);
        }
        for (outcome, count) in ["committed", "aborted"].into_iter().zip(job_calls) {
            m.job_calls.get_or_create(&[("outcome", outcome)]).inc_by(*count);
        }
        lateness.iter().for_each(|late| m.timer_lateness_seconds.observe(late.as_secs_f64()));
        m.index_builds.set(*index_builds as i64);
        m.timers_pending.set(*pending as i64);
        m.timer_overdue_seconds.set(overdue.as_secs_f64());
    }

    /// Returns how often that function has now diverged.
    pub(super) fn diverged(&self, function: &str) -> u64 {
        self.0.diverged.get_or_create(&[("function", function.into())]).inc() + 1
    }

    pub(super) fn saved(&self, bytes: u64, took: Duration) {
        self.0.snapshot_bytes.inc_by(bytes);
        self.0.snapshot_seconds.observe(took.as_secs_f64());
    }

    pub(super) fn fetched(&self, bytes: usize, took: Duration) {
        self.0.values_fetched_bytes.inc_by(bytes as u64);
        self.0.value_fetch_seconds.observe(took.as_secs_f64());
    }

    pub(super) fn memory(&self, used: u64, limit: u64) {
        self.0.memory_bytes.set(used as i64);
        self.0.memory_limit_bytes.set(limit as i64);
    }

    pub(super) fn compacted(&self, bytes: u64) {
        self.0.compacted_bytes.inc_by(bytes);
    }

    pub(super) fn cleaned(&self, found_bytes: u64) {
        self.0.store_bytes.set(found_bytes as i64);
    }

    pub(super) fn dropped_lines(&self, transactions: usize) {
        self.0.log_drops.inc_by(transactions as u64);
    }

    pub(super) fn render(&self, functions: &[(String, FunctionStats)]) -> String {
        functions.iter().for_each(|(name, stats)| self.0.functions.set(name, stats));
        let mut text = String::new();
        encode(&mut text, &self.0.registry).expect("a string takes any write");
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_metric_is_documented() {
        let metrics = Metrics::default();
        let (stats, took) = (Default::default(), Duration::ZERO);
        metrics.record(&Observation::Epoch {
            epoch: 1,
            stats,
            took,
            recorded_bytes: 0,
            unsaved_bytes: 0,
            outbox_bytes: 0,
            blocked_topics: 0,
        });
        metrics.record(&Observation::Recovered(Default::default()));
        metrics.record_straggler(&Straggler { step: 1, peer: "a", margin: took });
        metrics.diverged("a.b");
        metrics.render(&[("a.b".into(), FunctionStats::default())]);
        crate::documented::assert_documented(&metrics.0.registry, "Worker");
    }
}
