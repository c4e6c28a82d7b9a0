//! The operator's commands for [indexes](epochwright_engine::indexes).

use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use epochwright_client::{Client, Error};
use epochwright_cluster::View;
use epochwright_engine::indexes::{CATALOG, ListedIndex, TYPE, catalog_partition, stale_indexes};
use epochwright_snapshot::Snapshots;
use serde_json::json;

use crate::client_commands::Cluster;
use crate::expiring::ExpiringCalls;
use crate::remote::{self, with_retries};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print each index with its state, its size and any duplicates, one JSON object a line
    List {
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Empty an index and build it again. Its queries get `retry` meanwhile
    Rebuild {
        /// As in order.by_show
        index: String,
        #[command(flatten)]
        cluster: Cluster,
    },
}

impl Command {
    pub(crate) async fn ask(self) -> anyhow::Result<()> {
        match self {
            Self::List { cluster } => {
                for index in list(&cluster.client()?).await? {
                    writeln!(std::io::stdout(), "{}", serde_json::to_string(&index)?)?;
                }
            }
            Self::Rebuild { index, cluster } => {
                let client = cluster.client()?;
                let call = client.prepare(TYPE, CATALOG, "rebuild", &json!({"index": index}))?;
                ExpiringCalls::default().send::<()>(&client, call).await?;
                println!("The build has begun. `indexes list` shows its progress.");
            }
        }
        Ok(())
    }
}

async fn list(client: &Client) -> Result<Vec<ListedIndex>, Error> {
    client.read(TYPE, CATALOG, "list", &json!({})).await
}

/// For `status`: a line for each index that needs attention or patience.
pub(crate) async fn summary(client: &Client) -> Result<Vec<String>, Error> {
    let line = |ListedIndex { name, state, entries, duplicates, .. }| match duplicates {
        _ if state != "ready" => {
            Some(format!("The index {name} is {state}, and has {entries} entries."))
        }
        0 => None,
        _ => Some(format!(
            "The unique index {name} has {duplicates} duplicated values; see `indexes list`."
        )),
    };
    Ok(list(client).await?.into_iter().filter_map(line).collect())
}

/// For a purge: waits while an index is dropped or rebuilt, since it may hold deleted values until then.
pub(crate) async fn await_stale(
    cluster: &remote::Cluster,
    snapshots: &Snapshots,
) -> anyhow::Result<()> {
    let mut reported = Vec::new();
    loop {
        let reading = cluster.read_pinned(async |checkpoint, control| {
            let View { placement, secret, .. } = &checkpoint.view;
            let id = [catalog_partition(placement, secret)];
            let loaded = with_retries(|| snapshots.load_without_values(checkpoint, &id)).await?;
            Ok((stale_indexes(&loaded[0], secret), control.time().standstill.is_some()))
        });
        let (stale, stands_still) = reading.await?;
        if stale.is_empty() {
            return Ok(());
        }
        let names = stale.join(", ");
        ensure!(
            !stands_still,
            "old entries of {names} stay for as long as the cluster's time stands still"
        );
        if reported != stale {
            eprintln!("Indexes: waiting until the old entries of {names} are gone.");
            reported = stale;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
