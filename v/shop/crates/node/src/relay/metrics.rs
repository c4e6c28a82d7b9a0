//! A webhook's or a forwarder's Prometheus metrics.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::tuning::TUNING;

#[derive(Clone, Default)]
pub(super) struct Metrics {
    prefix: &'static str,
    pub(super) delivered: Counter,
    pub(super) failures: Counter,
    pub(super) gaps: Counter,
    pub(super) backlog: Gauge,
    waiting_since: Arc<Mutex<Option<Instant>>>,
    warned_at: Arc<Mutex<Option<Instant>>>,
}

impl Metrics {
    pub(super) fn new(prefix: &'static str) -> Self {
        Self { prefix, ..Self::default() }
    }

    pub(super) fn waiting_since(&self, oldest: Option<Instant>) {
        *self.waiting_since.lock() = oldest;
    }

    /// Keeps a dead receiver from filling the log with warnings.
    pub(super) fn may_warn(&self) -> bool {
        let warned_at = &mut *self.warned_at.lock();
        warned_at.take_if(|at| at.elapsed() > TUNING.webhook.warning_interval);
        warned_at.is_none() && warned_at.replace(Instant::now()).is_none()
    }

    pub(super) fn render(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry()).expect("a string takes any write");
        text
    }

    fn registry(&self) -> Registry {
        let mut registry = Registry::with_prefix(self.prefix);
        for (name, help, counter) in [
            ("delivered", "Events that the receiver has accepted", &self.delivered),
            ("failures", "Requests that the receiver did not accept", &self.failures),
            ("gaps", "Times that events expired before they were posted", &self.gaps),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("backlog_events", "Events after the cursor", self.backlog.clone());
        let stalled = self.waiting_since.lock().map_or(0.0, |since| since.elapsed().as_secs_f64());
        let help = "How long the event at the cursor has waited since it was read";
        registry.register("stalled_seconds", help, ConstGauge::new(stalled));
        registry
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_metric_is_documented() {
        crate::documented::assert_documented(
            &super::Metrics::new("epochwright_webhook").registry(),
            "Webhook",
        );
    }
}
