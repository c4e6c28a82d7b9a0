//! The gateway's Prometheus metrics. `docs/operations/metrics.md` describes each.

#[cfg(test)]
mod documented;

use std::sync::atomic::AtomicU64;

use epochwright_engine::Function;
use epochwright_log::ReplicaStatus;
use hyper::StatusCode;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::backpressure::Backpressure;
use crate::control::Status;
use crate::events::Events;
use crate::latency::{FunctionLatency, Histograms};
use crate::outcome::Outcome;
use crate::public::{self, Public};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

/// The labels and the counts of the refused attempts.
type Series = Vec<([(&'static str, String); 3], u64)>;

pub(crate) struct Metrics {
    replies: Labelled,
    /// The series of `replies`, cached so that counting a reply needs no lookup.
    by_outcome: [Counter; 4],
    pub(crate) appended_calls: Counter,
    pub(crate) appended_bytes: Counter,
    resent_calls: Labelled,
    pub(crate) failed_appends: Counter,
    pub(crate) read_runs: Counter,
    pub(crate) watchers: Gauge,
    pub(crate) append_seconds: Histogram,
    pub(crate) submission_seconds: Histogram,
    pub(crate) stages: Histograms,
    pub(crate) functions: FunctionLatency,
}

impl Metrics {
    pub(crate) fn new(functions: &[Function]) -> Self {
        let replies = Labelled::default();
        let member = |outcome: Outcome| replies.get_or_create_owned(&[("outcome", outcome.name())]);
        let seconds = || Histogram::new(exponential_buckets(0.0005, std::f64::consts::SQRT_2, 29));
        Self {
            by_outcome: Outcome::ALL.map(member),
            replies,
            appended_calls: Counter::default(),
            appended_bytes: Counter::default(),
            resent_calls: Labelled::default(),
            failed_appends: Counter::default(),
            read_runs: Counter::default(),
            watchers: Gauge::default(),
            append_seconds: seconds(),
            submission_seconds: seconds(),
            stages: Histograms::new(),
            functions: FunctionLatency::new(functions),
        }
    }

    pub(crate) fn replied(&self, status: StatusCode, replies: u64) {
        self.by_outcome[Outcome::of(status) as usize].inc_by(replies);
    }

    /// Writes each counter at most once, since all threads share them.
    pub(crate) fn replied_all(&self, statuses: impl Iterator<Item = StatusCode>) {
        let mut counts = [0; Outcome::ALL.len()];
        statuses.for_each(|status| counts[Outcome::of(status) as usize] += 1);
        for (counter, count) in self.by_outcome.iter().zip(counts).filter(|(_, count)| *count > 0) {
            counter.inc_by(count);
        }
    }

    pub(crate) fn resent(&self, reason: &'static str, calls: usize) {
        self.resent_calls.get_or_create(&[("reason", reason)]).inc_by(calls as u64);
    }

    pub(crate) fn render(
        &self,
        backpressure: &Backpressure,
        events: &Events,
        status: &Status,
        refused: Series,
        public: Option<&Public>,
    ) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry(backpressure, events, status, refused, public))
            .expect("a string takes any write");
        text
    }

    fn registry(
        &self,
        backpressure: &Backpressure,
        events: &Events,
        status: &Status,
        refused: Series,
        public: Option<&Public>,
    ) -> Registry {
        let mut registry = Registry::with_prefix("epochwright");
        for (name, help, value) in [
            ("epoch", "The newest epoch in the control log", status.epoch),
            (
                "checkpoint_epoch",
                "The epoch of the newest complete checkpoint",
                status.checkpoint_epoch,
            ),
            ("view", "The number of the newest view", status.view),
            ("home_view", "The number of the newest view that is no handover", status.home_view),
            ("members", "Workers that own partitions or stand by", status.members.len() as u64),
            ("workers", "Workers that own partitions", status.workers.len() as u64),
            (
                "time_stands_still",
                "1 while the cluster's time stands still; `status` says what to do",
                status.time_standstill.is_some().into(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let help = "Total busy time of all engines, in seconds per second; use it for autoscaling";
        registry.register("busy_workers", help, ConstGauge::new(status.busy_workers));
        if !status.log_replicas.is_empty() {
            register_log(registry.sub_registry_with_prefix("log"), &status.log_replicas);
        }

        let gateway = registry.sub_registry_with_prefix("gateway");
        public::register(public, gateway);
        register_overload(gateway, status, refused);
        gateway.register(
            "replies",
            "Replies sent, by outcome; a batch that is refused whole counts once",
            self.replies.clone(),
        );
        gateway.register(
            "resent_calls",
            "Calls queued for the log again, by reason",
            self.resent_calls.clone(),
        );
        gateway.register("watchers", "Clients' open watches", self.watchers.clone());
        gateway.register("stage_seconds", "Call latency, by stage", self.stages.clone());
        gateway.register("function_seconds", "Call latency, by function", self.functions.clone());
        for (name, help, counter) in [
            ("appended_calls", "Calls sent to the log, including resends", &self.appended_calls),
            ("appended_bytes", "Bytes sent to the log", &self.appended_bytes),
            ("append_failures", "Appends whose outcome is unknown", &self.failed_appends),
            ("read_runs", "Runs that reads and watches have asked of workers", &self.read_runs),
            ("events_sent", "Events sent to readers", &events.sent),
        ] {
            gateway.register(name, help, counter.clone());
        }
        for (name, help, histogram) in [
            ("append_duration_seconds", "Time to append a record", &self.append_seconds),
            (
                "request_duration_seconds",
                "Time from the arrival of a group of calls to its last reply",
                &self.submission_seconds,
            ),
        ] {
            gateway.register(name, help, histogram.clone());
        }
        for (name, help, value) in [
            (
                "backlog_calls",
                "Calls that were accepted and are not yet answered",
                backpressure.backlog_calls.used(),
            ),
            (
                "throttled_flows",
                "Functions and entities that are throttled because they are overloaded",
                backpressure.throttle.flows(),
            ),
            ("backlog_bytes", "Memory held by the backlog", backpressure.backlog_bytes.used()),
            ("arriving_bytes", "Memory held by request bodies", backpressure.arriving_bytes.used()),
            ("held_bytes", "Memory of replies that await a cut", backpressure.held_bytes.used()),
            ("unread_bytes", "Memory held by unread replies", backpressure.unread_bytes.used()),
            ("event_readers", "Open streams of events", events.readers()),
        ] {
            gateway.register(name, help, ConstGauge::new(value as u64));
        }
        registry
    }
}

fn register_overload(registry: &mut Registry, status: &Status, refused: Series) {
    let attempts = Family::<[(&str, String); 3], Counter>::default();
    for (labels, count) in refused {
        // The encoder writes a label as it is, and a token's name may be any text.
        let escape =
            |it: String| it.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
        attempts.get_or_create(&labels.map(|(name, value)| (name, escape(value)))).inc_by(count);
    }
    registry.register("refused_attempts", "Attempts that were refused for overload", attempts);
    let (wait, calls) = (status.overload.as_ref())
        .map_or((0.0, 0), |it| (it.longest_wait_seconds, it.waiting_calls as u64));
    let help = "In an overload, the longest that a call has waited, through its retries";
    registry.register("longest_wait_seconds", help, ConstGauge::new(wait));
    let help = "About how many refused calls keep coming back";
    registry.register("waiting_calls", help, ConstGauge::new(calls));
}

fn register_log(registry: &mut Registry, replicas: &[ReplicaStatus]) {
    let healthy = replicas.iter().filter(|replica| replica.state.is_healthy()).count() as u64;
    let most = |of: fn(&ReplicaStatus) -> u64| replicas.iter().map(of).max().unwrap_or_default();
    for (name, help, value) in [
        ("healthy_replicas", "Replicas of the log that are up to date", healthy),
        ("term", "The number of the log's newest election", most(|it| it.term)),
        ("entries", "Appends and other commands that the log has received", most(|it| it.entries)),
        (
            "unsynced_bytes",
            "The most bytes that wait for one replica's disk",
            most(|it| it.unsynced_bytes),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    type Labels = [(&'static str, String); 2];
    let passes = Family::<Labels, Counter>::default();
    let seconds = Family::<Labels, Counter<f64>>::default();
    let round_trips = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
    for (number, replica) in replicas.iter().enumerate() {
        if let Some(mean) = replica.round_trip {
            round_trips.get_or_create(&[("replica", number.to_string())]).set(mean.as_secs_f64());
        }
        for (stage, (count, total)) in &replica.stages {
            let labels = [("replica", number.to_string()), ("stage", stage.name().into())];
            passes.get_or_create(&labels).inc_by(*count);
            seconds.get_or_create(&labels).inc_by(total.as_secs_f64());
        }
    }
    registry.register("round_trip_seconds", "From a replica to the next and back", round_trips);
    registry.register("stage_passes", "How often a replica has passed through a stage", passes);
    registry.register("stage_seconds", "The time of all those passes", seconds);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_metric_is_documented() {
        let metrics =
            Metrics::new(&[Function { entity: "a".into(), name: "b".into(), internal: false }]);
        metrics.resent("overdue", 1);
        let backpressure = Backpressure::new(std::time::Instant::now());
        let events = Events::new(tokio::sync::watch::channel(Default::default()).1);
        let (address, state) = (String::new(), epochwright_log::ReplicaState::Leader);
        let stages = [(epochwright_log::Stage::Disk, Default::default())].into();
        let replica = ReplicaStatus {
            address,
            state,
            term: 1,
            entries: 2,
            unsynced_bytes: 0,
            stages,
            round_trip: Some(Default::default()),
        };
        let status = Status::of(&Default::default()).with_log(vec![replica]);
        let refused = vec![(["function", "token", "priority"].map(|it| (it, it.into())), 1)];
        let registry = metrics.registry(&backpressure, &events, &status, refused, None);
        documented::assert_documented(&registry, "Gateway");
    }
}
