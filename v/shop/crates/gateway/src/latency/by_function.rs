//! The latency of each function's calls and reads, and the warning about a slow one.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochwright_engine::{Answer, Function, FunctionId};
use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use super::histograms::{BUCKETS, bounds, bucket};
use crate::tuning::TUNING;

/// By function ID.
#[derive(Clone)]
pub(crate) struct FunctionLatency(Arc<[OfFunction]>);

struct OfFunction {
    name: String,
    is_internal: bool,
    calls: [AtomicU64; BUCKETS],
    micros: AtomicU64,
    /// The counts as they were at the start of the last window and of the current one.
    earlier: Mutex<[[u64; BUCKETS]; 2]>,
    /// When a slow call was last logged, and how many were left out since.
    warned: Mutex<(Option<Instant>, u64)>,
}

impl FunctionLatency {
    pub(crate) fn new(functions: &[Function]) -> Self {
        let new = |function: &Function| OfFunction {
            name: function.to_string(),
            is_internal: function.internal,
            calls: [const { AtomicU64::new(0) }; BUCKETS],
            micros: AtomicU64::new(0),
            earlier: Mutex::new([[0; BUCKETS]; 2]),
            warned: Mutex::default(),
        };
        Self(functions.iter().map(new).collect())
    }

    /// Counts a call if its answer is final.
    #[inline]
    pub(crate) fn record(&self, function: FunctionId, id: &str, answer: &Answer, took: Duration) {
        if matches!(answer, Answer::Committed { .. } | Answer::Aborted { .. }) {
            let (function, micros) = (&self.0[usize::from(function.0)], took.as_micros() as u64);
            function.calls[bucket(micros)].fetch_add(1, Relaxed);
            function.micros.fetch_add(micros, Relaxed);
            if took > TUNING.functions.slow_call {
                function.warn(id, Duration::from_millis(micros / 1000));
            }
        }
    }

    /// Starts a new window now and then. Never returns.
    pub(crate) async fn turn_windows(self) {
        loop {
            tokio::time::sleep(TUNING.functions.window).await;
            for function in &*self.0 {
                let mut earlier = function.earlier.lock();
                *earlier = [earlier[1], function.counts()];
            }
        }
    }

    /// The latency in seconds that this share of the function's recent calls stayed below.
    pub(crate) fn quantile(&self, name: &str, share: f64) -> Option<f64> {
        let function = self.0.iter().find(|function| function.name == name)?;
        let before = function.earlier.lock()[0];
        let recent =
            Vec::from_iter(function.counts().iter().zip(before).map(|(now, then)| now - then));
        let (wanted, mut below) = (recent.iter().sum::<u64>() as f64 * share, 0);
        let index = recent.iter().position(|count| {
            below += count;
            below > 0 && below as f64 >= wanted
        })?;
        Some(bounds().take(index + 1).last()? as f64 / 1e6)
    }
}

impl OfFunction {
    fn counts(&self) -> [u64; BUCKETS] {
        self.calls.each_ref().map(|count| count.load(Relaxed))
    }

    #[cold]
    fn warn(&self, request: &str, took: Duration) {
        let mut warned = self.warned.lock();
        if warned.0.is_some_and(|at| at.elapsed() < TUNING.functions.warning_interval) {
            warned.1 += 1;
        } else {
            let (_, unreported) = std::mem::replace(&mut *warned, (Some(Instant::now()), 0));
            tracing::warn!(request, function = self.name, ?took, unreported, "a call was slow");
        }
    }
}

/// Prometheus gets one bound for each doubling, since every function has its own series.
impl EncodeMetric for FunctionLatency {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        for function in self.0.iter().filter(|function| !function.is_internal) {
            let (calls, seconds) = (function.counts(), function.micros.load(Relaxed) as f64 / 1e6);
            let bounds = bounds().skip(7).step_by(8).map(|micros| micros as f64 / 1e6);
            let counts = calls.chunks(8).map(|eight| eight.iter().sum());
            let buckets = Vec::from_iter(bounds.chain([f64::MAX]).zip(counts));
            let labels = [("function", function.name.as_str())];
            let mut series = encoder.encode_family(&labels)?;
            series.encode_histogram::<NoLabelSet>(seconds, calls.iter().sum(), &buckets, None)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

impl fmt::Debug for FunctionLatency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("FunctionLatency").finish_non_exhaustive()
    }
}
