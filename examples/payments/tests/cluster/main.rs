//! Actions and events on a real cluster.

mod actions;
mod events;
mod hidden_losses;

use std::time::Duration;

use anyhow::Result;
use epochwright::client::Client;
use epochwright_infra::Cluster;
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

fn metric(url: &str, name: &str) -> Option<f64> {
    let text = block_in_place(|| epochwright_infra::get(url, Duration::from_secs(5))).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}
