//! The Prometheus metrics of `backup --follow`.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

#[derive(Clone)]
pub(super) struct Metrics {
    pub(super) finished: Counter,
    pub(super) failures: Counter,
    pub(super) copied_bytes: Counter,
    /// The newest backup has every call that was answered before this.
    pub(super) covered: Arc<Mutex<SystemTime>>,
}

impl Metrics {
    pub(super) fn new() -> Self {
        let (finished, failures, copied_bytes) = Default::default();
        Self { finished, failures, copied_bytes, covered: Arc::new(SystemTime::now().into()) }
    }

    pub(super) fn lag(&self) -> Duration {
        self.covered.lock().elapsed().unwrap_or_default()
    }

    pub(super) fn render(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry()).expect("a string takes any write");
        text
    }

    fn registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("epochwright_backup");
        for (name, help, counter) in [
            ("finished", "Backups that were finished", &self.finished),
            ("failures", "Backups, checks and removals that failed", &self.failures),
            ("copied_bytes", "Bytes of the objects that were copied", &self.copied_bytes),
        ] {
            registry.register(name, help, counter.clone());
        }
        let help = "A restore would lose the calls that were answered in this time";
        registry.register("lag_seconds", help, ConstGauge::new(self.lag().as_secs_f64()));
        registry
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_metric_is_documented() {
        crate::documented::assert_documented(&super::Metrics::new().registry(), "Backup");
    }
}
