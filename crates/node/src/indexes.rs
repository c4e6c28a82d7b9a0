//! The operator's commands for [indexes](epochwright_engine::indexes).

use std::io::Write;

use epochwright_client::{Client, Error};
use epochwright_engine::indexes::{CATALOG, ListedIndex, TYPE};
use serde_json::json;

use crate::client_commands::Cluster;
use crate::expiring::ExpiringCalls;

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
