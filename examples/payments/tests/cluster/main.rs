//! Actions and events on a real cluster.

mod actions;
mod events;
mod hidden_losses;

use std::time::Duration;

use anyhow::Result;
use epochwright::client::Client;
use epochwright_cluster::{ControlLog, ControlRecord, TopicLedger};
use epochwright_infra::Cluster;
use epochwright_log::{Log, LogError, Stream};
use futures::{StreamExt, TryStreamExt};
use tempfile::TempDir;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

const PAYMENTS: &str = env!("CARGO_BIN_EXE_payments");

fn start(options: &[&str]) -> Result<(TempDir, Cluster, Client)> {
    let dir = tempfile::tempdir()?;
    let cluster = block_in_place(|| Cluster::start(PAYMENTS, dir.path(), options))?;
    let client = Client::new(&cluster.manifest().gateways)?;
    Ok((dir, cluster, client))
}

async fn eventually(what: &str, mut is_true: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !is_true().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.unwrap_or_else(|_| panic!("never: {what}"));
}

/// Asks the log until it answers. A request times out after 5 s, which a busy disk can take.
async fn ask_log<T>(ask: impl AsyncFn() -> Result<T, LogError>) -> T {
    let mut answer = None;
    eventually("the log answers", async || {
        answer = match ask().await {
            Err(LogError::Unavailable(_) | LogError::Trimmed { .. }) => None,
            outcome => Some(outcome.unwrap()),
        };
        answer.is_some()
    })
    .await;
    answer.unwrap()
}

/// It starts over if a trim overtakes it.
async fn ledger(log: &dyn Log) -> TopicLedger {
    ask_log(async || {
        let (bounds, mut control) = (log.bounds(Stream::Control).await?, ControlLog::default());
        let mut records = log.read(Stream::Control, bounds.start).take(bounds.count());
        while let Some(record) = records.try_next().await? {
            control.accept(record.offset, &ControlRecord::decode(&record.bytes).unwrap());
        }
        Ok(control.topics().clone())
    })
    .await
}

async fn has_charges(log: &dyn Log) -> bool {
    ask_log(async || log.topics().bounds("charges").await).await.iter().any(|kept| !kept.is_empty())
}

fn metric(url: &str, name: &str) -> Option<f64> {
    let text = block_in_place(|| epochwright_infra::get(url, Duration::from_secs(5))).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}
