//! Breaks a run's latency down into stages, from the cluster's own measurements.
//!
//! Gateways and workers keep running totals. The breakdown is the difference between a reading at
//! the start of the load and one at its end, so it includes any other client's calls in that time.
//! A node that restarted in between, or that does not answer, is left out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use http_body_util::{BodyExt, Empty};
use hyper::Request;
use hyper::header::AUTHORIZATION;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::target::Target;

const TIMEOUT: Duration = Duration::from_secs(2);
/// The share of calls that count as the slowest.
const SLOWEST: f64 = 0.01;
/// How many of a step's stragglers are reported.
const STRAGGLERS: usize = 3;

#[derive(Clone, Debug, Serialize)]
pub struct Breakdown {
    /// The number of calls that the gateways timed.
    pub calls: u64,
    /// The stages, in the order in which a call passes them.
    pub stages: Vec<Stage>,
    /// A call's whole time in its gateway.
    pub total: Stage,
    /// The mean latency that this client measured, of committed and aborted calls together.
    pub client_mean_ms: f64,
    /// `None` if no worker answered both times.
    pub epochs: Option<Epochs>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Stage {
    pub name: String,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// The mean time in this stage of the 1% of calls with the longest total.
    pub slowest_calls_ms: f64,
    /// For a step: the workers that delayed it most.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stragglers: Vec<Straggler>,
}

/// A worker whose frames arrived last. Where workers share machines, it represents its machine.
#[derive(Clone, Debug, Serialize)]
pub struct Straggler {
    pub worker: String,
    pub address: String,
    /// The fraction of the epochs with this step in which the worker was last.
    pub share: f64,
    /// The mean time by which it was last.
    pub margin_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Epochs {
    /// How many epochs had 1, 2, ... steps. A 32nd entry also counts all longer ones.
    pub by_steps: Vec<u64>,
    pub share_within_4_steps: f64,
    /// How many transactions took 1, 2, ... epochs. An 8th entry also counts all longer ones.
    pub transactions_by_epochs: Vec<u64>,
    pub share_within_4_epochs: f64,
}

/// The cluster's totals at one moment.
#[derive(Default)]
pub(crate) struct Reading {
    /// The gateways' counts, by process.
    gateways: BTreeMap<u32, Latency>,
    members: Vec<Member>,
}

/// The body of `/v1/latency`.
#[derive(Deserialize)]
struct Latency {
    process: u32,
    bounds_micros: Vec<u64>,
    calls: Vec<u64>,
    stages: Vec<StageCounts>,
}

#[derive(Deserialize)]
struct StageCounts {
    name: String,
    calls: Vec<u64>,
    micros_by_total: Vec<u64>,
}

/// The body of `/v1/overview`.
#[derive(Deserialize)]
struct Overview {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    name: String,
    address: String,
    worker_stats: Option<WorkerStats>,
}

#[derive(Deserialize)]
struct WorkerStats {
    epochs_by_steps: Vec<u64>,
    epochs_to_finish: Vec<u64>,
    straggler_steps: Vec<StragglerSteps>,
}

#[derive(Deserialize)]
struct StragglerSteps {
    step: usize,
    peer: String,
    count: u64,
    seconds: f64,
}

impl Reading {
    /// Takes a reading. It is empty if the cluster's version keeps no totals, or the token may not
    /// read them.
    pub(crate) fn take(target: &Target) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let Ok(runtime) = runtime else { return Self::default() };
        let latencies = target.urls.iter().map(|url| get::<Latency>(target, url, "/v1/latency"));
        let overview = async {
            for url in &target.urls {
                if let Some(Overview { members }) = get(target, url, "/v1/overview").await {
                    return members;
                }
            }
            Vec::new()
        };
        let (latencies, members) = runtime.block_on(join(join_all(latencies), overview));
        let gateways = latencies.into_iter().flatten().map(|it| (it.process, it)).collect();
        Self { gateways, members }
    }

    fn worker_stats(&self, name: &str) -> Option<&WorkerStats> {
        self.members.iter().find(|member| member.name == name)?.worker_stats.as_ref()
    }
}

async fn get<T: DeserializeOwned>(target: &Target, url: &str, path: &str) -> Option<T> {
    let mut request = Request::get(format!("{url}{path}"));
    if let Some(token) = &target.token {
        request = request.header(AUTHORIZATION, format!("Bearer {token}"));
    }
    let client = Client::builder(TokioExecutor::new()).build(target.http1.clone());
    let fetch = async {
        let response = client.request(request.body(Empty::<Bytes>::new()).ok()?).await.ok()?;
        serde_json::from_slice(&response.collect().await.ok()?.to_bytes()).ok()
    };
    tokio::time::timeout(TIMEOUT, fetch).await.ok()?
}

impl Breakdown {
    pub(crate) fn between(before: &Reading, after: &Reading, client_mean_ms: f64) -> Option<Self> {
        let gateways = after.gateways.iter();
        let gateways =
            Vec::from_iter(gateways.filter_map(|(id, end)| Some((before.gateways.get(id)?, end))));
        let grown = |of: &dyn Fn(&Latency) -> Option<&Vec<u64>>| {
            sum(gateways.iter().filter_map(|(start, end)| growth(of(start)?, of(end)?)))
        };
        let Latency { bounds_micros, stages, .. } = gateways.first()?.1;
        let by_total = grown(&|latency| Some(&latency.calls));
        let calls = Some(by_total.iter().sum::<u64>()).filter(|calls| *calls > 0)?;
        let slowest = slowest_shares(&by_total);
        let workers = Workers::between(before, after);

        let stage = |name: &str, by_time: &[u64], micros: &[u64]| {
            let slow = micros.iter().zip(&slowest).map(|(micros, share)| *micros as f64 * share);
            let step =
                name.strip_prefix("step_").and_then(|n| n.trim_end_matches('+').parse().ok());
            Stage {
                name: name.into(),
                mean_ms: millis(micros.iter().sum::<u64>() as f64 / calls as f64),
                p50_ms: millis(quantile(bounds_micros, by_time, 0.5)),
                p99_ms: millis(quantile(bounds_micros, by_time, 0.99)),
                slowest_calls_ms: millis(slow.sum::<f64>() / (calls as f64 * SLOWEST)),
                stragglers: step.map(|step| workers.stragglers(step, after)).unwrap_or_default(),
            }
        };
        let micros = |index: usize| grown(&|it| Some(&it.stages.get(index)?.micros_by_total));
        let each = stages.iter().enumerate().map(|(index, StageCounts { name, .. })| {
            stage(name, &grown(&|it| Some(&it.stages.get(index)?.calls)), &micros(index))
        });
        Some(Self {
            calls,
            stages: each.collect(),
            total: stage("total", &by_total, &sum((0..stages.len()).map(micros))),
            client_mean_ms: millis(client_mean_ms * 1e3),
            epochs: workers.epochs(),
        })
    }
}

/// What each worker counted between two readings, by its name.
struct Workers<'a>(Vec<(&'a str, WorkerStats)>);

impl<'a> Workers<'a> {
    fn between(before: &Reading, after: &'a Reading) -> Self {
        let grown = after.members.iter().filter_map(|member| {
            let (start, end) = (before.worker_stats(&member.name)?, member.worker_stats.as_ref()?);
            let straggler_steps = end.straggler_steps.iter().filter_map(
                |StragglerSteps { step, peer, count, seconds }| {
                    let old = start
                        .straggler_steps
                        .iter()
                        .find(|old| (&old.step, &old.peer) == (step, peer));
                    let count = count.checked_sub(old.map_or(0, |old| old.count))?;
                    let seconds = seconds - old.map_or(0.0, |old| old.seconds);
                    (count > 0).then(|| StragglerSteps {
                        step: *step,
                        peer: peer.clone(),
                        count,
                        seconds,
                    })
                },
            );
            let worker_stats = WorkerStats {
                epochs_by_steps: growth(&start.epochs_by_steps, &end.epochs_by_steps)?,
                epochs_to_finish: growth(&start.epochs_to_finish, &end.epochs_to_finish)?,
                straggler_steps: straggler_steps.collect(),
            };
            Some((member.name.as_str(), worker_stats))
        });
        Self(grown.collect())
    }

    fn epochs(&self) -> Option<Epochs> {
        let all_stats = || self.0.iter().map(|(_, worker_stats)| worker_stats);
        // All workers run the same epochs, and each finishes its own transactions.
        let by_steps = all_stats().map(|it| &it.epochs_by_steps);
        let mut by_steps = by_steps.max_by_key(|counts| counts.iter().sum::<u64>())?.clone();
        let mut transactions_by_epochs = sum(all_stats().map(|it| it.epochs_to_finish.clone()));
        let [share_within_4_steps, share_within_4_epochs] =
            [&mut by_steps, &mut transactions_by_epochs].map(|counts| {
                while counts.pop_if(|count| *count == 0).is_some() {}
                counts.iter().take(4).sum::<u64>() as f64 / counts.iter().sum::<u64>().max(1) as f64
            });
        Some(Epochs {
            by_steps,
            share_within_4_steps,
            transactions_by_epochs,
            share_within_4_epochs,
        })
    }

    /// Each straggler's figures are the mean of what the other workers saw, because no worker
    /// reports itself.
    fn stragglers(&self, step: usize, reading: &Reading) -> Vec<Straggler> {
        let stragglers = reading.members.iter().filter_map(|Member { name, address, .. }| {
            let (mut epochs, mut count, mut seconds) = (0, 0, 0.0);
            for (_, worker_stats) in self.0.iter().filter(|(observer, _)| observer != name) {
                let mut seen =
                    worker_stats.straggler_steps.iter().filter(|it| it.peer == *name).peekable();
                // A worker that never names this one does not hear from it directly.
                if seen.peek().is_some() {
                    epochs += worker_stats.epochs_by_steps.iter().skip(step - 1).sum::<u64>();
                }
                if let Some(closed) = seen.find(|closed| closed.step == step) {
                    (count, seconds) = (count + closed.count, seconds + closed.seconds);
                }
            }
            (count > 0 && epochs > 0).then(|| Straggler {
                worker: name.clone(),
                address: address.clone(),
                share: (count as f64 / epochs as f64 * 1e3).round() / 1e3,
                margin_ms: millis(seconds * 1e6 / count as f64),
            })
        });
        let mut stragglers = Vec::from_iter(stragglers);
        stragglers.sort_by_key(|it| Reverse((it.share * it.margin_ms * 1e6) as u64));
        stragglers.truncate(STRAGGLERS);
        stragglers
    }
}

/// The increase of each count, or `None` if any count fell, which shows a restart.
fn growth(before: &[u64], after: &[u64]) -> Option<Vec<u64>> {
    before.iter().zip(after).map(|(before, after)| after.checked_sub(*before)).collect()
}

fn sum(rows: impl Iterator<Item = Vec<u64>>) -> Vec<u64> {
    let add = |all: Vec<u64>, row: Vec<u64>| all.iter().zip(row).map(|(a, b)| a + b).collect();
    rows.reduce(add).unwrap_or_default()
}

/// For each bucket, the share of its calls that are among the slowest of all.
fn slowest_shares(counts: &[u64]) -> Vec<f64> {
    let mut quicker = counts.iter().sum::<u64>() as f64 * (1.0 - SLOWEST);
    let share = |&count: &u64| {
        quicker -= count as f64;
        (-quicker / count.max(1) as f64).clamp(0.0, 1.0)
    };
    counts.iter().map(share).collect()
}

/// Interpolates within a bucket. The first bucket, which has the stages that took no time, counts
/// as 0.
fn quantile(bounds: &[u64], counts: &[u64], share: f64) -> f64 {
    let mut rank = counts.iter().sum::<u64>() as f64 * share - counts[0] as f64;
    for (index, &count) in counts.iter().enumerate().skip(1) {
        if rank > 0.0 && rank <= count as f64 {
            let low = bounds[index - 1] as f64;
            let high = bounds.get(index).map_or(low, |high| *high as f64);
            return low + (high - low) * rank / count as f64;
        }
        rank -= count as f64;
    }
    0.0
}

fn millis(micros: f64) -> f64 {
    micros.round() / 1e3
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "stage, ms         mean      p50      p99  slowest 1%  straggler")?;
        let used = self.stages.iter().filter(|stage| stage.mean_ms > 0.0);
        for stage in used.chain([&self.total]) {
            let Stage { name, mean_ms, p50_ms, p99_ms, slowest_calls_ms, stragglers } = stage;
            write!(
                f,
                "{name:<13} {mean_ms:>8.2} {p50_ms:>8.1} {p99_ms:>8.1} {slowest_calls_ms:>11.1}"
            )?;
            if let Some(Straggler { worker, share, margin_ms, .. }) = stragglers.first() {
                write!(f, "  {worker} in {:.0}%, by {margin_ms:.1} ms", share * 100.0)?;
            }
            writeln!(f)?;
        }
        writeln!(f, "at the client {:>8.2}", self.client_mean_ms)?;
        let Some(epochs) = &self.epochs else { return Ok(()) };
        for (what, unit, share, counts) in [
            ("epochs", "steps", epochs.share_within_4_steps, &epochs.by_steps),
            (
                "transactions",
                "epochs",
                epochs.share_within_4_epochs,
                &epochs.transactions_by_epochs,
            ),
        ] {
            let counts = (1..).zip(counts).filter(|(_, count)| **count > 0);
            let counts =
                Vec::from_iter(counts.map(|(n, count)| format!("{n}: {count}"))).join(", ");
            // Rounded down, so that a miss never looks like a hit.
            let percent = (share * 1e5).floor() / 1e3;
            writeln!(f, "{percent}% of {what} took at most 4 {unit} ({counts}).")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    /// A reading after `n` rounds. Each round has ten epochs, 199 calls of 1 + 2 ms, and one call
    /// of 30 + 2 ms.
    fn reading(n: u64, gateways: &[u32]) -> Reading {
        let latency = |process| {
            json!({
                "process": process,
                "bounds_micros": [100, 4000, 40_000],
                "calls": [0, 199 * n, n, 0],
                "stages": [
                    {"name": "step_5", "calls": [0, 199 * n, n, 0], "micros_by_total": [0, 199_000 * n, 30_000 * n, 0]},
                    {"name": "reply", "calls": [0, 200 * n, 0, 0], "micros_by_total": [0, 398_000 * n, 2000 * n, 0]},
                ],
            })
        };
        let member = |name, peer, count: u64| {
            json!({"name": name, "address": "", "worker_stats": {
                "epochs_by_steps": [0, 0, 0, 6 * n, 4 * n, 0],
                "epochs_to_finish": [99 * n, 0, 0, 0, n],
                "straggler_steps": [{"step": 5, "peer": peer, "count": count * n, "seconds": 0.006 * n as f64}],
            }})
        };
        Reading {
            gateways: gateways.iter().map(|&id| (id, from_value(latency(id)).unwrap())).collect(),
            members: from_value(json!([
                member("a", "c", 3),
                member("b", "c", 3),
                member("c", "a", 0)
            ]))
            .unwrap(),
        }
    }

    #[test]
    fn only_what_happened_between_the_readings_counts() {
        // The second gateway has restarted.
        let (before, after) = (reading(7, &[1, 2]), reading(8, &[1, 3]));
        assert_eq!(
            Breakdown::between(&before, &after, 4.0).unwrap().to_string(),
            "stage, ms         mean      p50      p99  slowest 1%  straggler\n\
             step_5            1.15      2.1      4.0        15.5  c in 75%, by 2.0 ms\n\
             reply             2.00      2.0      4.0         2.0\n\
             total             3.15      2.1      4.0        17.5\n\
             at the client     4.00\n\
             60% of epochs took at most 4 steps (4: 6, 5: 4).\n\
             99% of transactions took at most 4 epochs (1: 297, 5: 3).\n"
        );
        assert!(Breakdown::between(&Reading::default(), &after, 4.0).is_none());
    }
}
