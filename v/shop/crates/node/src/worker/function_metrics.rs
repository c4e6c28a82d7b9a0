//! The Prometheus metrics of each function. They are copied from the worker's totals at each scrape.

use std::sync::atomic::{AtomicU64, Ordering};

use epochwright_engine::FunctionStats;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

/// Its labels are `function`, and for some metrics one more.
type Counters<N = u64> = Family<Vec<(&'static str, String)>, Counter<N, AtomicU64>>;

#[derive(Default)]
pub(super) struct FunctionMetrics {
    calls: Counters,
    aborts: Counters,
    deferred: Counters,
    serial: Counters,
    runs: Counters,
    checks: Counters,
    cpu_seconds: Counters<f64>,
}

impl FunctionMetrics {
    pub(super) fn register(registry: &mut Registry) -> Self {
        let (metrics, registry) = (Self::default(), registry.sub_registry_with_prefix("function"));
        for (name, help, counters) in [
            ("calls", "Transactions, by function and outcome", &metrics.calls),
            ("aborts", "Aborts, by function and code", &metrics.aborts),
            ("deferred", "Finished transactions that took more than one epoch", &metrics.deferred),
            ("serial", "Transactions that finished in the serial lane", &metrics.serial),
            ("runs", "Runs of whole transactions, discarded ones included", &metrics.runs),
            ("checks", "Runs of one function alone, by its entity's owner", &metrics.checks),
        ] {
            registry.register(name, help, counters.clone());
        }
        let help = "The engine's time in runs and checks";
        registry.register("cpu_seconds", help, metrics.cpu_seconds.clone());
        metrics
    }

    pub(super) fn set(&self, function: &str, stats: &FunctionStats) {
        let labels = |more: Option<(&'static str, &str)>| {
            let all = [("function", function)].into_iter().chain(more);
            Vec::from_iter(all.map(|(name, value)| (name, value.to_owned())))
        };
        // Two scrapes may overlap, and a counter must not go back.
        let set = |counters: &Counters, more, count| {
            counters.get_or_create(&labels(more)).inner().fetch_max(count, Ordering::Relaxed);
        };
        set(&self.calls, Some(("outcome", "committed")), stats.committed);
        set(&self.calls, Some(("outcome", "aborted")), stats.aborted());
        set(&self.calls, Some(("outcome", "read")), stats.reads);
        set(&self.calls, Some(("outcome", "shed")), stats.shed);
        set(&self.aborts, Some(("code", FunctionStats::OTHER_CODE)), 0);
        for (code, count) in &stats.aborts {
            set(&self.aborts, Some(("code", code)), *count);
        }
        set(&self.deferred, None, stats.deferred);
        set(&self.serial, None, stats.serial);
        set(&self.runs, None, stats.runs);
        set(&self.checks, None, stats.checks);
        // The bits of positive floats are in the same order as their values.
        let seconds = stats.time.as_secs_f64().to_bits();
        self.cpu_seconds.get_or_create(&labels(None)).inner().fetch_max(seconds, Ordering::Relaxed);
    }
}
