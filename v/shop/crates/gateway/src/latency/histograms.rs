//! The counts behind `/v1/latency`, and the Prometheus histograms of the stages.
//!
//! The library's histogram records one observation at a time, while these record many calls at
//! once.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use serde_json::{Value, json};

use super::STAGES;

/// Eight buckets for each doubling. Prometheus gets every fourth bound, to limit the number of
/// series.
pub(super) const BUCKETS: usize = 136;

/// A bucket's number is a float's exponent and first three mantissa bits, so finding it needs no
/// search.
const SHIFT: u32 = f32::MANTISSA_DIGITS - 1 - 3;
/// The first bucket also counts all shorter times.
const FIRST: u32 = 96_f32.to_bits() >> SHIFT;

pub(super) fn bucket(micros: u64) -> usize {
    (((micros as f32).to_bits() >> SHIFT).saturating_sub(FIRST) as usize).min(BUCKETS - 1)
}

/// The buckets' upper bounds in microseconds, from 0.1 ms to 11 s. The last bucket has none.
pub(super) fn bounds() -> impl Iterator<Item = u64> {
    (1..BUCKETS as u32).map(|index| f32::from_bits((FIRST + index) << SHIFT) as u64)
}

/// Counts since the gateway started. Every call counts in every stage, even if it spent no time
/// there.
#[derive(Clone)]
pub(crate) struct Histograms {
    /// Random, so that a reader can tell whether two readings are of the same process.
    process: u32,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Clone)]
struct Counts {
    /// The number of calls, bucketed by their total time.
    calls: [u64; BUCKETS],
    stages: [Stage; STAGES.len()],
}

#[derive(Clone, Copy)]
struct Stage {
    /// The number of calls, bucketed by their time in this stage.
    calls: [u64; BUCKETS],
    /// The time spent in this stage, bucketed by the call's total time. It shows why slow calls
    /// were slow.
    micros_by_total: [u64; BUCKETS],
}

impl Histograms {
    pub(crate) fn new() -> Self {
        let stage = Stage { calls: [0; BUCKETS], micros_by_total: [0; BUCKETS] };
        let counts = Counts { calls: [0; BUCKETS], stages: [stage; STAGES.len()] };
        Self { process: rand::random(), counts: Arc::new(Mutex::new(counts)) }
    }

    /// Records groups of calls. Each group has its stage times and its number of calls.
    pub(super) fn add(&self, groups: impl Iterator<Item = ([Duration; STAGES.len()], u64)>) {
        let mut counts = self.counts.lock();
        for (times, calls) in groups {
            let times = times.map(|time| time.as_micros() as u64);
            let total = bucket(times.iter().sum());
            counts.calls[total] += calls;
            for (stage, micros) in counts.stages.iter_mut().zip(times) {
                stage.calls[bucket(micros)] += calls;
                stage.micros_by_total[total] += micros * calls;
            }
        }
    }

    /// The body of `/v1/latency`.
    pub(crate) fn json(&self) -> Value {
        let Counts { calls, stages } = self.counts.lock().clone();
        let stages = STAGES.iter().zip(&stages).map(|(name, Stage { calls, micros_by_total })| {
            json!({"name": name, "calls": calls[..], "micros_by_total": micros_by_total[..]})
        });
        json!({
            "process": self.process,
            "bounds_micros": Vec::from_iter(bounds()),
            "calls": calls[..],
            "stages": Vec::from_iter(stages),
        })
    }
}

impl EncodeMetric for Histograms {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let Counts { calls, stages } = self.counts.lock().clone();
        let micros = |stage: &Stage| stage.micros_by_total.iter().sum::<u64>();
        let total = ("total", &calls, stages.iter().map(micros).sum());
        let each = STAGES.iter().zip(&stages).map(|(name, it)| (*name, &it.calls, micros(it)));
        for (name, calls, micros) in each.chain([total]) {
            let bounds = bounds().skip(3).step_by(4).map(|micros| micros as f64 / 1e6);
            let counts = calls.chunks(4).map(|four| four.iter().sum());
            let buckets = Vec::from_iter(bounds.chain([f64::MAX]).zip(counts));
            encoder.encode_family(&[("stage", name)])?.encode_histogram::<NoLabelSet>(
                micros as f64 / 1e6,
                calls.iter().sum(),
                &buckets,
                None,
            )?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

impl fmt::Debug for Histograms {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Histograms").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bound_divides_its_two_buckets() {
        for (index, bound) in bounds().enumerate() {
            assert_eq!([bound - 1, bound].map(bucket), [index, index + 1]);
        }
        assert_eq!([0, u64::MAX].map(bucket), [0, BUCKETS - 1]);
    }
}
