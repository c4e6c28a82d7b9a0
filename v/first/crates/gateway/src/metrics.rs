//! What `/metrics` shows.

use hyper::StatusCode;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::admission::Admission;
use crate::control::Status;
use crate::outcome::Outcome;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) struct Metrics {
    replies: Family<[(&'static str, &'static str); 1], Counter>,
    /// The members of `replies`, so that counting one takes no lookup.
    by_outcome: [Counter; 4],
    pub(crate) appended_calls: Counter,
    pub(crate) appended_bytes: Counter,
    pub(crate) resent_calls: Counter,
    pub(crate) failed_appends: Counter,
    pub(crate) append_seconds: Histogram,
    pub(crate) submission_seconds: Histogram,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let replies = Family::<_, Counter>::default();
        let member = |outcome: Outcome| replies.get_or_create_owned(&[("outcome", outcome.name())]);
        let seconds = || Histogram::new(exponential_buckets(0.0005, 2.0, 15));
        Self {
            by_outcome: Outcome::ALL.map(member),
            replies,
            appended_calls: Counter::default(),
            appended_bytes: Counter::default(),
            resent_calls: Counter::default(),
            failed_appends: Counter::default(),
            append_seconds: seconds(),
            submission_seconds: seconds(),
        }
    }

    pub(crate) fn replied(&self, status: StatusCode, replies: u64) {
        self.by_outcome[Outcome::of(status) as usize].inc_by(replies);
    }

    pub(crate) fn render(&self, admission: &Admission, status: &Status) -> String {
        let mut registry = Registry::with_prefix("epochwright");
        for (name, help, value) in [
            ("epoch", "The newest epoch", status.epoch),
            ("checkpoint_epoch", "The newest complete checkpoint", status.checkpoint_epoch),
            ("view", "The number of the newest view", status.view),
            ("workers", "Workers that own partitions", status.workers.len() as u64),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }

        let gateway = registry.sub_registry_with_prefix("gateway");
        gateway.register("replies", "Replies; a batch refused whole is one", self.replies.clone());
        for (name, help, counter) in [
            ("appended_calls", "Calls sent to the log, repeats included", &self.appended_calls),
            ("appended_bytes", "Bytes sent to the log", &self.appended_bytes),
            ("resent_calls", "Calls queued for the log again", &self.resent_calls),
            ("append_failures", "Appends whose outcome is unknown", &self.failed_appends),
        ] {
            gateway.register(name, help, counter.clone());
        }
        for (name, help, histogram) in [
            ("append_duration_seconds", "Time to append a record", &self.append_seconds),
            (
                "request_duration_seconds",
                "Time to a request's last reply",
                &self.submission_seconds,
            ),
        ] {
            gateway.register(name, help, histogram.clone());
        }
        for (name, help, value) in [
            ("backlog_calls", "Calls let in and unanswered", admission.backlog_calls.used()),
            ("backlog_limit_calls", "The backlog at which calls are refused", admission.bound()),
            ("backlog_bytes", "Memory held by the backlog", admission.backlog_bytes.used()),
            ("arriving_bytes", "Memory held by request bodies", admission.arriving_bytes.used()),
            ("unread_bytes", "Memory held by unread replies", admission.unread_bytes.used()),
        ] {
            gateway.register(name, help, ConstGauge::new(value as u64));
        }

        let mut text = String::new();
        encode(&mut text, &registry).expect("a string takes any write");
        text
    }
}
