//! A runner's Prometheus metrics, and its warnings.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use epochwright_engine::actions::{Counts, Ending};
use parking_lot::Mutex;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::tuning::TUNING;

type Labels<const N: usize> = [(&'static str, String); N];

#[derive(Clone)]
pub(super) struct Metrics {
    attempts: Family<Labels<2>, Counter>,
    attempt_time: Family<Labels<1>, Histogram, fn() -> Histogram>,
    in_flight: Family<Labels<1>, Gauge>,
    aborted: Family<Labels<1>, Counter>,
    actions: Family<Labels<2>, Gauge>,
    overdue: Family<Labels<1>, Gauge<f64, AtomicU64>>,
    warned_at: Arc<Mutex<Option<Instant>>>,
}

impl Default for Metrics {
    fn default() -> Self {
        let (attempts, in_flight, aborted, actions, overdue, warned_at) = Default::default();
        let histogram: fn() -> _ = || Histogram::new(exponential_buckets(0.01, 2.0, 14));
        let attempt_time = Family::new_with_constructor(histogram);
        Self { attempts, attempt_time, in_flight, aborted, actions, overdue, warned_at }
    }
}

fn of(action: &str) -> Labels<1> {
    [("action", action.into())]
}

fn of_both(action: &str, label: &'static str, value: &str) -> Labels<2> {
    [("action", action.into()), (label, value.into())]
}

impl Metrics {
    pub(super) fn attempt_began(&self, action: &str) {
        self.in_flight.get_or_create(&of(action)).inc();
    }

    pub(super) fn attempt_ended(&self, action: &str, ending: &Ending, took: Duration) {
        self.in_flight.get_or_create(&of(action)).dec();
        let ending = match ending {
            Ending::Done(_) => "done",
            Ending::Refused(_) => "refused",
            Ending::TryLater(_) => "try_later",
            Ending::Unknown(_) => "unknown",
            Ending::Skipped => return,
        };
        self.attempts.get_or_create(&of_both(action, "ending", ending)).inc();
        self.attempt_time.get_or_create(&of(action)).observe(took.as_secs_f64());
    }

    pub(super) fn continuation_aborted(&self, action: &str) {
        self.aborted.get_or_create(&of(action)).inc();
    }

    pub(super) fn set_counts(&self, action: &str, counts: &Counts) {
        let Counts { waiting, running, stuck, overdue_millis, .. } = *counts;
        for (state, count) in [("waiting", waiting), ("running", running), ("stuck", stuck)] {
            self.actions.get_or_create(&of_both(action, "state", state)).set(count as i64);
        }
        self.overdue.get_or_create(&of(action)).set(overdue_millis as f64 / 1000.0);
    }

    /// Leaves most warnings out, so that a dead provider does not fill the log.
    pub(super) fn warn(&self, text: std::fmt::Arguments<'_>) {
        let warned_at = &mut *self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() > TUNING.actions.warning_interval) {
            *warned_at = Some(Instant::now());
            tracing::warn!("{text}");
        }
    }

    pub(super) fn render(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry()).expect("a string takes any write");
        text
    }

    fn registry(&self) -> Registry {
        let (mut registry, this) = (Registry::with_prefix("epochwright_runner"), self.clone());
        registry.register("attempts", "Attempts that have ended here", this.attempts);
        registry.register("attempt_seconds", "How long they took", this.attempt_time);
        registry.register("attempts_in_flight", "Attempts that are running here", this.in_flight);
        registry.register("aborted_continuations", "Continuations that aborted", this.aborted);
        registry.register("actions", "The whole cluster's unfinished actions", this.actions);
        registry.register(
            "overdue_seconds",
            "How long the first waiting action has been due",
            this.overdue,
        );
        registry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_metric_is_documented() {
        let metrics = Metrics::default();
        metrics.attempt_ended("charge", &Ending::timed_out(), Duration::ZERO);
        metrics.continuation_aborted("charge");
        metrics.set_counts("charge", &Counts::default());
        crate::documented::assert_documented(&metrics.registry(), "Runner");
    }
}
