//! Sends calls open-loop, and counts each from the time at which it was due.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::select_all;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Runtime};

use super::CALL_BYTES;
use super::wire::{self, Batch, Message, PATIENCE, Part};
use crate::analysis::quantile;
use crate::counters::Counters;

/// Calls leave together at these intervals, as those of `larkspur bench` do.
const TICK: Duration = Duration::from_millis(1);
/// The calls of these first ticks do not count, since TCP is still finding its pace.
const WARM_UP_TICKS: u32 = 500;

/// The addresses of the nodes that play each part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Route {
    pub(crate) gateways: Vec<String>,
    pub(crate) workers: Vec<String>,
    pub(crate) replicas: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Latency {
    pub(crate) calls: usize,
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
}

fn runtime() -> std::io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

pub(crate) fn measure(route: &Route, rate: u64, length: Duration) -> anyhow::Result<Latency> {
    let runtime = runtime()?;
    let links = route.gateways.iter().map(|it| wire::connect(it, Part::Gateway(route.clone())));
    let (replies, mut gateways): (Vec<_>, Vec<_>) =
        runtime.block_on(try_join_all(links))?.into_iter().unzip();

    // The calls are dealt out evenly over ticks and gateways.
    let lanes = gateways.len() as u32;
    let ticks = WARM_UP_TICKS + length.div_duration_f64(TICK) as u32;
    let before = |slot: u32| ((TICK * slot * rate as u32).as_secs() / u64::from(lanes)) as usize;
    let (start, clock) = (Instant::now(), runtime.handle());
    let send = || {
        for tick in 0..ticks {
            let due = TICK * tick;
            // The runtime's timers are up to a millisecond late.
            std::thread::sleep(due.saturating_sub(start.elapsed()));
            for (slot, gateway) in (tick * lanes..).zip(&mut gateways) {
                let calls = before(slot + 1) - before(slot);
                if calls > 0 {
                    let frame =
                        Message::Calls(vec![Batch { due, calls }]).frame(calls * CALL_BYTES);
                    let write =
                        async { tokio::time::timeout(PATIENCE, gateway.write_all(&frame)).await };
                    clock.block_on(write)??;
                }
            }
        }
        anyhow::Ok(())
    };
    let receive = async {
        let (mut replies, mut unanswered) = (select_all(replies), before(ticks * lanes));
        let (mut latencies, mut calls) = (Vec::new(), 0);
        while unanswered > 0 {
            let batches = match tokio::time::timeout(PATIENCE, replies.next()).await {
                Ok(Some(Message::Calls(batches))) => batches,
                Ok(Some(Message::Failed(reason))) => bail!(reason),
                _ => bail!("{unanswered} calls got no reply"),
            };
            let now = start.elapsed();
            for batch in batches {
                unanswered -= batch.calls;
                if batch.due >= TICK * WARM_UP_TICKS {
                    // Batches differ by at most one call, so they need no weights.
                    latencies.push((now - batch.due).as_secs_f64() * 1e3);
                    calls += batch.calls;
                }
            }
        }
        Ok(Latency { calls, p50_ms: quantile(&latencies, 0.5), p99_ms: quantile(&latencies, 0.99) })
    };
    let measured = std::thread::scope(|scope| {
        let sender = scope.spawn(send);
        let latency = runtime.block_on(async {
            let latency = receive.await;
            // The sender's sockets and timeouts need this thread to poll for them.
            while !sender.is_finished() {
                tokio::time::sleep(TICK).await;
            }
            latency
        })?;
        sender.join().expect("the sender does not panic").map(|()| latency)
    });
    measured.context("cannot measure the limit")
}

/// Returns a machine's counters from now until `is_done`, or until the machine goes silent.
pub(crate) fn watch_counters(
    address: &str,
    is_done: impl Fn() -> bool,
) -> anyhow::Result<Vec<Counters>> {
    runtime()?.block_on(async {
        let (mut incoming, _open) = wire::connect(address, Part::ReportCounters).await?;
        let mut readings = Vec::new();
        while !is_done()
            && let Ok(Some(Message::Counters(it))) =
                tokio::time::timeout(PATIENCE, incoming.next()).await
        {
            readings.push(it);
        }
        Ok(readings)
    })
}
